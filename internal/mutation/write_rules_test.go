package mutation

// writeMutations break the rules of batches, owners, outcome hints, row locks and guards.
var writeMutations = []mutation{
	{
		"an unwritten increment is added to a checked version that includes it", "mvcc/machine.go",
		"m.hasUncachedIncrement && command", "false && command", "mvcc",
	},
	{
		"a lock of an excluded member takes effect", "mvcc/member.go",
		" && !members.Contains(m.Member), nil", ", nil", "mvcc Member",
	},
	{
		"a guard is not checked", "mvcc/increment.go",
		"} else if !rowcodec.SatisfiesGuards(extreme, deltas) {", "} else if extreme == nil {", "mvcc Guard",
	},
	{
		"a guard ignores the debits of its own batch", "mvcc/guard.go",
		"isAnyAdded, _ = true, pending.add(deltas)", "isAnyAdded = true", "mvcc",
	},
	{
		"a duplicate prewrite reports refused members as locked", "mvcc/guard.go",
		"if !locked.Contains(member) {", "if locked == \"\" {", "mvcc",
	},
	{
		"a combined increment includes excluded members", "mvcc/member.go",
		"if !members.Contains(member) {", "if member+1 > 0 {", "txn",
	},
	{
		"a batch includes a member whose store has not answered", "txn/batch/batch.go",
		"if result.Status != mvcc.StatusOK {", "if false {", "txn LateMember",
	},
	{
		"a gateway calls a batch pending whose commit is in flight", "txn/outcome/running.go",
		"if !progress.isCommitting.Load() || ", "if true || ", "txn Hints",
	},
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
		"return newResults(len(batch.StoreIds), mvcc.StatusUnavailable)", "return newResults(len(batch.StoreIds), mvcc.StatusOK)", "integration/... SilentOwner",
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
		"a lock without effect counts as a change", "mvcc/member.go",
		"m.Kind != KindLock && ", "", "mvcc Member",
	},
}
