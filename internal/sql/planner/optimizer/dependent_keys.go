package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
)

// dependency states that rows with equal determinants have equal dependents, with NULL equal to NULL.
type dependency struct{ determinants, dependents logical.ColumnSet }

// appendDependencies appends those of the primary keys and inner joins in node. They also hold for the rows that an outer join adds.
func appendDependencies(dependencies []dependency, node *logical.Node) []dependency {
	switch operator := node.Operator.(type) {
	case logical.Scan:
		if operator.VirtualSchema == "" {
			return append(dependencies, dependency{logical.CollectColumns(node.ListKeyColumns()...), node.Outputs})
		}
	case logical.Join:
		leftKeys, rightKeys, _ := logical.SplitEqualities(operator.Condition.Conjuncts(), node.Inputs[0].Outputs, node.Inputs[1].Outputs)
		for i := 0; i < len(leftKeys) && operator.Kind == plan.InnerJoin; i++ {
			if leftKeys[i].Kind == expr.KindColumn && rightKeys[i].Kind == expr.KindColumn {
				left, right := logical.CollectColumns(leftKeys[i]), logical.CollectColumns(rightKeys[i])
				dependencies = append(dependencies, dependency{left, right}, dependency{right, left})
			}
		}
		if dependencies = appendDependencies(dependencies, node.Inputs[0]); operator.Kind.HasRightColumns() {
			return appendDependencies(dependencies, node.Inputs[1])
		}
	case logical.Filter, logical.Project, logical.Sort, logical.Limit, logical.Window, logical.Barrier:
		return appendDependencies(dependencies, node.Inputs[0])
	}
	return dependencies
}

// findDetermined returns all columns that columns determine.
func findDetermined(columns logical.ColumnSet, dependencies []dependency) logical.ColumnSet {
	for hasGrown := true; hasGrown; {
		hasGrown = false
		for _, d := range dependencies {
			if d.determinants.Subtract(columns).IsEmpty() && !d.dependents.Subtract(columns).IsEmpty() {
				columns, hasGrown = columns.Union(d.dependents), true
			}
		}
	}
	return columns
}

// splitDependentKeys separates the grouping keys that the others determine, as a primary key does the
// rest of its row. They need not be hashed and compared.
func splitDependentKeys(keys []*expr.Expr, input *logical.Node) (kept, dependent []*expr.Expr) {
	if len(keys) < 2 {
		return keys, nil
	}
	dependencies := appendDependencies(nil, input)
	kept = slices.Clone(keys)
	for i, key := range slices.Backward(keys) {
		others := slices.Delete(slices.Clone(kept), i, i+1)
		if columns := logical.CollectColumns(others...); !columns.Contains(key.Index) && findDetermined(columns, dependencies).Contains(key.Index) {
			kept, dependent = others, append(dependent, key)
		}
	}
	return kept, dependent
}
