package planner

import (
	"tessel/internal/expr"
	"tessel/internal/types"
)

// catalogArrayFunctions maps each set-returning function on the catalog to the session's function that has its rows as an array.
var catalogArrayFunctions = map[string]string{
	"pg_partition_ancestors": "tessel_partition_ancestors", "pg_partition_tree": "tessel_partition_tree", "pg_get_publication_tables": "tessel_publication_tables",
}

func isCatalogSetFunction(name string) bool { return catalogArrayFunctions[name] != "" }

// listPartitionTreeColumns returns the row of relation in pg_partition_tree(start). A tree has two levels, below and at root.
func listPartitionTreeColumns(resolver *expr.Resolver, relation, root, start, isLeaf *expr.Expr) []namedValue {
	differsFrom := func(other *expr.Expr) *expr.Expr {
		return expr.NewCompare(expr.NotEqual, relation, must(resolver.Coerce(other, types.RegClass, expr.Implicit)))
	}
	return []namedValue{
		{name: "relid", value: relation}, {name: "parentrelid", value: expr.NewGuarded(differsFrom(root), root)},
		{name: "isleaf", value: isLeaf}, {name: "level", value: must(resolver.Coerce(differsFrom(start), types.Int4, expr.Explicit))},
	}
}
