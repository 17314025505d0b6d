package mutation

// importMutations break the rules for imports.
var importMutations = []mutation{
	{
		"import commits without sealing its rows", "txn/staged_commit.go",
		"c.endStagings(ctx, t.stagingIDs, true)", "c.endStagings(ctx, t.stagingIDs, false)", "integration/queries Import",
	},
	{
		"reads of an own import keep an earlier barrier", "store/read.go",
		"max(barrierTS, protocol.Timestamp(request.StagingIDs[count-1]))", "max(barrierTS, 1)", "integration/queries Import",
	},
	{
		"segments miss the rows of a committed import", "mvcc/staging_commands.go",
		"append(changes.InvalidSpans, m.region.Span)", "append(changes.InvalidSpans)", "integration/queries Import",
	},
	{
		"GC forgets a rolled-back import whose rows stay", "mvcc/garbage.go",
		"isDeletion(stored) || stagings.isRolledBack(stored)", "isDeletion(stored)", "integration/queries Import",
	},
	{
		"GC forgets when an import has committed despite a named snapshot", "mvcc/staging_commands.go",
		"!history.HasSnapshotIn(protocol.Timestamp(entry.VersionTs), commitTS)", "!history.HasSnapshotIn(commitTS, commitTS)", "integration/queries Import",
	},
	{
		"GC deletes the row below a pending change", "mvcc/garbage.go",
		"} else if entry != nil {", "} else if false {", "mvcc UncommittedChange",
	},
	{
		"GC deletes the row below a change before its commit_ts", "mvcc/garbage.go",
		"commitTS = protocol.Timestamp(entry.CommitTs)", "_ = entry", "mvcc RandomHistories",
	},
	{
		"a writer passes a pending change", "mvcc/version_check.go",
		"isDeleted && isStaged(stored) || isStagedChange(stored)", "isDeleted && isStaged(stored)", "mvcc RandomHistories",
	},
	{
		"an increment adds to a discarded change", "mvcc/increment.go",
		"m.getStagings().isDiscardedChange(stored)", "false", "mvcc UncommittedChange",
	},
	{
		"a row lock passes a pending change", "store/row_lock_requests.go",
		"hasStagedWriter || isBlocked(", "hasStagedWriter && false || isBlocked(", "integration/queries StagedChanges",
	},
	{
		"a transaction misses its changes above its snapshot", "mvcc/iterator.go",
		"s.seekTS = protocol.MaxTimestamp", "s.seekTS = s.readTS", "integration/queries StagedChanges",
	},
	{
		"the file of a log entry is not synced into its directory", "replication/raftlog/entry_files.go",
		"storage.SyncDirectory(fs, f.directory))", "nil)", "replication FilesOfEntries",
	},
	{
		"the file of a log entry is removed before the entry", "replication/raftlog/entry_files.go",
		"file.lastSequence >= endSequence || ", "", "replication/raftlog EntryFile",
	},
}
