package planner

import (
	"slices"

	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner/logical"
)

// ListUsedColumns returns the sorted "table.column" names that the SELECT statement refers to, also
// through views. They change if a name in statement resolves to another column of a table.
func ListUsedColumns(catalog Catalog, statement parser.Statement) ([]string, error) {
	return runBinder(catalog, statement.Source, nil, func(b *binder) (names []string) {
		bound := b.bindStatement(statement.Node)
		root, outputs := b.project(bound.root, bound.outputs)
		used, nodes := logical.CollectColumns(outputs...), []*logical.Node{root}
		for _, initPlan := range b.initPlans {
			used, nodes = used.Union(logical.CollectColumns(initPlan.Values...)), append(nodes, initPlan.Root)
		}
		for i := 0; i < len(nodes); i++ {
			used, nodes = used.Union(nodes[i].Used), append(nodes, nodes[i].Inputs...)
		}
		for _, node := range nodes {
			if scan, isScan := node.Operator.(logical.Scan); isScan {
				for ordinal, column := range node.Defined {
					if used.Contains(column.Index) {
						names = append(names, scan.Table.Name+"."+scan.Table.Columns[ordinal].Name)
					}
				}
			}
		}
		slices.Sort(names)
		return names
	})
}
