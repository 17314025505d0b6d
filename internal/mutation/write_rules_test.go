package mutation

// writeMutations break the rules of batches, owners, outcome hints, row locks, guards, old disks and the order of schema changes.
var writeMutations = []mutation{
	{
		"a retry reuses the start_ts of a failed attempt", "txn/commit.go",
		"a.isStartTSUsed = true; outcome", "a.isStartTSUsed = false; outcome", "txn RetryOfARolledBack",
	},
	{
		"a batch commits a member that has failed its check", "txn/batch/batch.go",
		"candidate.err = candidate.BeforeCommit(ctx, oracleCommitTS)", "_ = candidate.BeforeCommit(ctx, oracleCommitTS)", "txn FailingMembers",
	},
	{
		"an outcome record omits the excluded members", "mvcc/outcome.go",
		"append(encodeTimestamp(outcome.CommitTS), outcome.Excluded...)", "encodeTimestamp(outcome.CommitTS)", "mvcc Member",
	},
	{
		"a store that misses the deadline counts as locked", "txn/link/delivery.go",
		"newResults(count, mvcc.StatusPending)", "newResults(count, mvcc.StatusOK)", "txn LateMember",
	},
	{
		"a silent owner counts as an acknowledgement", "txn/link/links.go",
		"return newResults(len(batch.StoreIds), mvcc.StatusUnavailable)", "return newResults(len(batch.StoreIds), mvcc.StatusOK)", "gateway SilentOwner",
	},
	{
		"a batch is pending while its commit timestamp is on its way", "txn/batch/batch.go",
		"b.progress.BeginCommit()", "defer b.progress.BeginCommit()", "txn Hints",
	},
	{
		"a batch is pending at its own commit timestamp", "txn/outcome/running.go",
		"progress.oracleCommitTS.Load()) > readTS", "progress.oracleCommitTS.Load()) >= readTS", "txn Hints",
	},
	{
		"hints call an unknown outcome pending", "txn/outcome/hints.go",
		"} else if outcome.Status != statusUnknown {", "} else {", "txn Hints",
	},
	{
		"hints call a lone commit pending after it has its timestamp", "txn/lone_commit.go",
		"\tstopTracking()\n\toracleCommitTS", "\toracleCommitTS", "txn Hints",
	},
	{
		"a row is checked at a timestamp that another key has advanced", "txn/row_lock_request.go",
		"recordRead(attempt.key, attempt.readTS,", "recordRead(attempt.key, t.getLockTS(),", "txn RowIsChecked",
	},
	{
		"a sharer ignores the pending increment of a writer", "txn/row_lock_request.go",
		"row.State == protocol.RowBusy || row.IsOverwritten", "row.IsOverwritten", "txn Sharer",
	},
	{
		"a sharer ignores a row that FOR UPDATE has written back", "mvcc/sharer.go",
		"MutationKind(stored[0]) != KindIncrement", "false", "gateway Sharer",
	},
	{
		"a sharer ignores a committed increment", "mvcc/sharer.go", "!bytes.Equal(row, newestRow)", "false", "gateway Lost",
	},
	{
		"a shared lock is not verified after an upgrade", "txn/row_lock.go",
		"return lock.isShared }", "return lock.mode == protocol.RowLockShared }", "gateway Lost",
	},
	{
		"a shared row is incremented without a check", "sql/session/dml/increment.go",
		" || w.Buffer.Transaction.HasSharedRow(key)", "", "gateway Lost",
	},
	{
		"a row lock does not refuse a pipelined write", "store/rowlock/admission.go",
		"return l != nil && (", "return false && (", "store/rowlock",
	},
	{
		"a guard counts the pending credits", "mvcc/increment.go",
		"[][]rowcodec.Delta{total.positive, total.negative}", "[][]rowcodec.Delta{append(total.positive, total.negative...)}", "mvcc Guard",
	},
	{
		"an insert ignores an existing row", "mvcc/version_check.go",
		"case mutation.MustNotExist && !isDeleted:", "case false:", "mvcc Member",
	},
	{
		"a seal is trusted without meta's check of the disk counter", "replication/recovery/proof.go",
		"if !isCounterChecked {", "if false {", "replication/recovery",
	},
	{
		"a fence ends before meta has a higher disk counter", "replication/fence.go",
		" && h.config.RecordDiskCounter(h.ctx) == nil", "", "replication FenceEnds",
	},
	{
		"a recovering replica votes for a shorter log", "replication/recovery/recovery.go",
		"r.isVoting && !position.IsBefore(r.floor)", "r.isVoting", "replication OldDisk",
	},
	{
		"a schema change commits after its table lock has expired", "sql/catalog/change.go",
		"} else if !areHeld {", "} else if !areHeld && false {", "gateway Migration",
	},
	{
		"a commit does not check the definitions of its tables", "sql/session/commit.go",
		"definitions.CheckWrites(ctx, writtenTables, oracleCommitTS)", "definitions.CheckWrites(ctx, writtenTables[:0], oracleCommitTS)", "gateway Change",
	},
}
