package mutation

var operationMutations = []mutation{
	{
		"backup reads each file at another time", "backup/backup.go",
		"ReadTs: uint64(readTS)", "ReadTs: uint64(max(readTS, protocol.NewTimestamp(time.Now()).Add(-time.Second)))", "gateway",
	},
	{
		"backup claims the rows that did not fit into a file", "store/export/export.go",
		"covered.End = bytes.Clone(iterator.Key())", "_ = bytes.Clone(iterator.Key())", "gateway",
	},
	{
		"backup trusts the stores' directories", "backup/backup.go",
		"j.checkSizes(ctx, destination, manifest); err != nil", "ctx.Err(); err != nil", "gateway",
	},
	{
		"restore reuses the hidden keys of a gateway's block", "sql/catalog/catalog.go",
		"c.counters.Delete(rowIDCounter)", "", "gateway",
	},
	{
		"failed restore keeps its rows", "sql/catalog/restoration.go",
		"markDropped(transaction, record.StorageIDs)", "nil", "gateway",
	},
	{
		"verification repairs from a minority", "verify/verify.go",
		"2*counts[string(response.Checksum)] > len(responses)", "true", "gateway",
	},
	{
		"drain takes a majority", "meta/store_mode.go",
		"2*len(remaining) <= voterCount", "2*len(remaining) < voterCount-1", "gateway",
	},
	{
		"full disk refuses deletions", "store/prewrite_checks.go",
		"mutation.Kind != mvcc.KindDelete && ", "", "gateway",
	},
	{
		"stopping gateway interrupts transactions", "pgwire/connection.go",
		"c.session.GetStatus() == session.Idle", "true", "gateway",
	},
}
