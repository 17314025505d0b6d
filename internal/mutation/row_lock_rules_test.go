package mutation

// rowLockMutations break the gateway's rules for row locks.
var rowLockMutations = []mutation{
	{"FOR UPDATE leaves nothing to verify", "sql/session/dml/buffer.go", "&& options.Mode == protocol.RowLockExclusive:", "&& false:", "integration/isolation LostLock|LostSharedLock|Sharer"},
	{"lock that replaces a lost one hides a write", "txn/row_lock_request.go", "if response.IsOverwritten {", "if false {", "integration/isolation LostLock|LostSharedLock|Sharer"},
	{"lost shared lock passes", "txn/row_lock_check.go", " || a.response.IsOverwritten", "", "integration/isolation LostLock|LostSharedLock|Sharer"},
	{
		"a row is checked at a timestamp that another key has advanced", "txn/row_lock_request.go",
		"recordRead(attempt.key, attempt.readTS,", "recordRead(attempt.key, t.GetLockTS(),", "txn OwnRead",
	},
	{
		"a sharer ignores the pending increment of a writer", "txn/row_lock_check.go",
		"a.response.State == protocol.RowBusy || ", "", "txn Sharer",
	},
	{"a sharer ignores a row that FOR UPDATE has written back", "mvcc/sharer.go", "MutationKind(stored[0]) != KindIncrement", "false", "integration/isolation Sharer"},
	{"a sharer ignores a committed increment", "mvcc/sharer.go", "!bytes.Equal(row, newestRow)", "false", "integration/isolation LostLock|LostSharedLock|Sharer"},
	{
		"a shared lock is not verified after an upgrade", "txn/row_lock.go",
		"if lock.isShared && !t.HasWritten", "if lock.mode == protocol.RowLockShared && !t.HasWritten", "txn LostSharedLock",
	},
	{"a query does not check its row locks", "txn/row_lock_check.go", "group.checkedTS < checkTS", "group.checkedTS < checkTS && false", "integration/isolation NeverMerges"},
	{"a new leader grants before its recovery", "store/concurrency/leadership.go", "return found, found.isReady()", "return found, true", "integration/isolation OneWinner"},
	{"a gateway accepts the grant of a former leader", "txn/row_lock_registry.go", "!version.IsBefore(r.getMinVersionLocked(string(key)))", "true", "integration/isolation GrantThatArrives"},
	{"a finished owner is granted a lock", "store/rowlock/table.go", "if notice.GetHasUnansweredRequest() {", "if false {", "store/rowlock FinishedOwner"},
	{"a drain does not spread", "sql/tablelock/drain.go", "len(status.BlockingTableIds) > 0", "false", "integration/ddl EitherOrder"},
	{"a rerun repeats a sequence value from before a setval", "sql/session/rerun_table_change.go", "{drawn.sequence, sequence}", "{}", "integration/ddl ReturnedSequenceValue"},
	{"a writer that passes a lock leaves its protection", "store/rowlock/admission.go", "t.renewLeaseIDLocked(granted.owner)", "_ = granted", "integration/isolation AnyOfManyLocks"},
	{"a rerun defers a write before a savepoint", "sql/session/rerun.go", "logged.mayDefer && !hasDeferralBegun", "!hasDeferralBegun", "integration/isolation WritesBeforeASavepoint"},
	{"a rerun that has sent rows is repeated", "sql/session/rerun.go", " && log.CanCompareSentResults()", "", "integration/isolation HasSentRows"},
	{"a session outlasts its temporary schema", "sql/session/temporary.go", "!exists && state.exists", "false", "integration/queries DroppedItsTemporaryTables"},
	{"a rerun does not compare the rows", "sql/session/statement_log.go", "o.digest != first.digest", "false", "integration/isolation RerunAfterATableChange"},
}
