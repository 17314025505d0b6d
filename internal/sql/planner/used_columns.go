package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/planner/logical"
)

// ListUsedColumns returns the sorted "table.column" names that the stored query of a view refers to, also
// through views. They change if a name in query resolves to another column of a table.
func ListUsedColumns(catalog Catalog, query *pg.Node) ([]string, error) {
	return runBinder(catalog, "", nil, func(b *binder) (names []string) {
		b.names.isStored = true
		bound := b.bindStatement(query)
		root, outputs := b.builder.project(bound.root, bound.outputs)
		used, nodes := logical.CollectColumns(outputs...), []*logical.Node{root}
		for _, initPlan := range b.builder.initPlans {
			used, nodes = used.Union(logical.CollectColumns(initPlan.Values...)), append(nodes, initPlan.Root)
		}
		for i := 0; i < len(nodes); i++ {
			used, nodes = used.Union(nodes[i].Used), append(nodes, nodes[i].Inputs...)
		}
		for _, node := range nodes {
			if scan, isScan := node.Operator.(logical.Scan); isScan {
				for ordinal, column := range node.Defined {
					if used.Contains(column.Index) {
						names = append(names, scan.Table.FormatName()+"."+scan.Table.Columns[ordinal].Name)
					}
				}
			}
		}
		slices.Sort(names)
		return names
	})
}
