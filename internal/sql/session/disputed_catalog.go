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
	return x.Cluster().Router.CheckUndisputed(catalogSpan)
}
