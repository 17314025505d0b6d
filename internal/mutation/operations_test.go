package mutation

var operationMutations = []mutation{
	{
		"backup reads each file at another time", "backup/backup.go",
		"ReadTs: uint64(readTS)", "ReadTs: uint64(max(readTS, protocol.NewTimestamp(time.Now()).Add(-time.Second)))", "integration/...",
	},
	{
		"backup claims the rows that did not fit into a file", "store/export/export.go",
		"covered.End = bytes.Clone(iterator.Key())", "_ = bytes.Clone(iterator.Key())", "integration/...",
	},
	{
		"backup trusts the stores' directories", "backup/backup.go",
		"j.checkSizes(ctx, destination, manifest); err != nil", "ctx.Err(); err != nil", "integration/...",
	},
	{
		"restore reuses the hidden keys of a gateway's block", "sql/catalog/catalog.go",
		"c.counters.Delete(rowIDCounter)", "", "integration/...",
	},
	{
		"failed restore keeps its rows", "sql/catalog/restoration.go",
		"markDropped(transaction, record.StorageIDs)", "nil", "integration/...",
	},
	{
		"a disputed region goes on answering", "store/dispute.go",
		"return region.IsDisputed && ", "return false && ", "integration/...",
	},
	{
		"a disputed region is moved", "meta/placement/check.go",
		"(state == StoreDown || !region.isDisputed())", "true", "integration/...",
	},
	{
		"verification ignores the rows of an index", "verify/indexes.go",
		"totals[i].HashDifference != 0", "false", "integration/...",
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
		"a repaired region serves a snapshot in which an index differs", "store/read.go",
		"view.read.Region.RepairFence.Refuses(request.ReadTS, view.View.Span)", "false", "integration/recovery TestRepairDisablesIndexes",
	},
	{
		"a deposed meta leader hands out sequence values", "meta/sequences.go",
		"return response, l.confirmTerm(ctx)", "return response, ctx.Err()", "integration/...",
	},
	{
		"a sequence's pool accepts the block of an earlier one", "meta/sequencepool/pools.go",
		"take.PoolId == p.id && ", "", "meta/sequencepool",
	},
	{
		"drain takes a majority", "meta/store_mode.go",
		"2*len(remaining) <= voterCount", "2*len(remaining) < voterCount-1", "integration/...",
	},
	{
		"full disk refuses deletions", "store/prewrite_checks.go",
		"mutation.Kind != mvcc.KindDelete && ", "", "integration/...",
	},
	{
		"stopping gateway interrupts transactions", "pgwire/connection.go",
		"c.session.GetStatus() == session.Idle", "true", "integration/...",
	},
}
