package parser

import pg "github.com/pganalyze/pg_query_go/v6"

// replicatedPersistence is a value of RangeVar.Relpersistence that the grammar never yields. As a part of the tree, it is in each copy of a statement.
const replicatedPersistence = "replicated"

// MarkReplicated notes that node, if it is an UPDATE or TRUNCATE, repeats what another database has accepted.
// It may then assign an identity column, and empty a table to which a foreign key refers.
func MarkReplicated(node *pg.Node) {
	if update := node.GetUpdateStmt(); update != nil {
		update.Relation.Relpersistence = replicatedPersistence
	}
	for _, table := range node.GetTruncateStmt().GetRelations() {
		table.GetRangeVar().Relpersistence = replicatedPersistence
	}
}

// IsReplicated reports whether MarkReplicated has marked the statement whose target is table.
func IsReplicated(table *pg.RangeVar) bool { return table.GetRelpersistence() == replicatedPersistence }
