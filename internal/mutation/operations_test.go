package mutation

var operationMutations = []mutation{
	{
		"backup reads each file at another time", "backup/backup.go",
		"ReadTs: uint64(readTS)", "ReadTs: uint64(readTS) - uint64(store.ID%500)<<protocol.LogicalBits", "integration/backup BackupIsConsistent",
	},
	{
		"backup claims the rows that did not fit into a file", "store/export/export.go",
		"covered.End = bytes.Clone(iterator.Key())", "_ = bytes.Clone(iterator.Key())", "integration/backup",
	},
	{
		"backup trusts the stores' directories", "backup/backup.go",
		"checkExportedFile(ctx, destination, file); err != nil", "ctx.Err(); err != nil", "integration/backup NotShared",
	},
	{
		"restore reuses the hidden keys of a gateway's block", "sql/catalog/catalog.go",
		"c.Counters.discardRowIDs()", "", "integration/backup",
	},
	{
		"failed restore keeps its rows", "sql/catalog/restoration.go",
		"markDropped(transaction, record.StorageIDs)", "nil", "integration/backup",
	},
	{
		"a disputed region goes on answering", "store/dispute.go",
		"return region.IsDisputed && ", "return false && ", "integration/recovery DivergentLeader",
	},
	{
		"a disputed region is moved", "meta/placement/check.go",
		"index >= 0 && !region.isDisputed()", "index >= 0", "integration/recovery DisputedRegion",
	},
	{
		"verification ignores the rows of an index", "verify/indexes.go",
		"totals[i].HashDifference != 0", "false", "integration/recovery VerifyComparesIndexes",
	},
	{
		"a repaired region serves beside an index that differs", "verify/end_dispute.go",
		"err = v.disableIndexes(ctx, indexes.problems)", "err = ctx.Err()", "integration/recovery TestRepairDisablesIndexes",
	},
	{
		"an earlier snapshot reads a disabled index", "verify/indexes.go",
		"err := v.fenceIndex(ctx, id);", "err := context.Cause(ctx); id == 0 &&", "integration/recovery TestDisabledIndex",
	},
	{
		"a repaired region serves a snapshot in which an index differs", "store/history.go",
		"region.RepairFence.Refuses(readTS, v.View.Span)", "false", "integration/recovery TestRepairDisablesIndexes",
	},
	{
		"a deposed meta leader hands out sequence values", "meta/sequences.go",
		"return response, s.confirmTerm(ctx)", "return response, ctx.Err()", "meta NoSequenceValues",
	},
	{
		"a sequence's pool accepts the block of an earlier one", "meta/sequencepool/pools.go",
		"take.PoolId == p.id && ", "", "meta/sequencepool",
	},
	{
		"drain takes a majority", "meta/store_mode.go",
		"2*len(remaining) <= voterCount", "2*len(remaining) < voterCount-1", "integration/operations Drain",
	},
	{
		"full disk refuses deletions", "store/disk_space.go",
		"mutation.Kind != mvcc.KindDelete && ", "", "integration/operations FullDisk",
	},
	{
		"stopping gateway interrupts transactions", "pgwire/connection.go",
		"c.session.GetStatus() == session.Idle", "true", "integration/operations StoppingGateway",
	},
	{
		"a batch of a subscription overtakes a change of its row", "subscription/apply/table_changes.go",
		"other.lastChanges[string(key)] != nil", "other.lastChanges[string(key)] != nil && false", "subscription/apply DefersTheRows",
	},
	{
		"a batch of a subscription keeps its locks while an earlier one is blocked", "subscription/apply/batch.go",
		"time.After(predecessorTimeout)", "time.After(time.Hour)", "integration/subscription ReleasesItsLocks",
	},
	{
		"a subscription skips the change of a missing row", "subscription/apply/table_statements.go",
		"return rowCount != 1 }", "return rowCount > 1 }", "integration/subscription StopsUntilItsRemedy",
	},
}
