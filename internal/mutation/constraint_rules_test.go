package mutation

// constraintMutations break the rules for foreign keys and advisory locks.
var constraintMutations = []mutation{
	{
		"a commit does not verify its references", "sql/session/deferred_constraints.go",
		"VerifyReferences(t.foreignKeys.references)", "VerifyReferences(nil)", "integration/isolation ForeignKey",
	},
	{
		"a deletion misses the references that it has waited for", "sql/session/foreign_keys.go",
		"transaction.IsSnapshotBehind() && hasStatementSnapshots(x.settings)", "false", "integration/isolation ForeignKey",
	},
	{
		"a new foreign key keeps the version of its parent", "sql/session/ddl/foreign_key.go",
		"append(b.newParentIDs, parent.ID)", "append(b.newParentIDs)", "integration/isolation ForeignKey",
	},
	{
		"a commit outlasts its advisory locks", "sql/advisory/lease.go",
		"endTS == 0 || oracleCommitTS.Add(timeouts.CommitCheckValidity) <= endTS", "endTS == 0 || true", "sql/advisory Commit",
	},
}
