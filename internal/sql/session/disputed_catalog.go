package session

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/keys"
)

var catalogSpan = keys.CatalogSpan()

// checkCatalogUndisputed fails each statement that the repair does not need while the replicas of the catalog differ.
func (x *execution) checkCatalogUndisputed() error {
	switch x.prepared.statement.Node.GetNode().(type) {
	case nil, *pg.Node_CallStmt, *pg.Node_TransactionStmt, *pg.Node_VariableSetStmt, *pg.Node_VariableShowStmt:
		return nil
	}
	err := x.Cluster().Router.CheckUndisputed(catalogSpan)
	if err != nil && x.readsOnlyClusterState() {
		return nil
	}
	return err
}

// readsOnlyClusterState reports whether the statement is a query of one table such as tessel.nodes.
func (x *execution) readsOnlyClusterState() bool {
	from := x.prepared.statement.Node.GetSelectStmt().GetFromClause()
	if len(from) != 1 || from[0].GetRangeVar().GetSchemaname() != "tessel" {
		return false
	}
	planned, err := x.getPlan()
	return err == nil && len(planned.tableIDs) == 0
}
