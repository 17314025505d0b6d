package mutation

// importMutations break the gateway's rules for imports.
var importMutations = []mutation{
	{
		"import commits without sealing its rows", "txn/staged_commit.go",
		"c.endStagings(ctx, t.stagingIDs, true)", "c.endStagings(ctx, t.stagingIDs, false)", "gateway Import",
	},
}
