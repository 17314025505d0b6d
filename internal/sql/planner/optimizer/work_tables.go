package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
)

// describeWorkTables gives each reader of an InitPlan's rows the estimates of that InitPlan, once it is optimized.
func describeWorkTables(node *logical.Node, initPlans []logical.InitPlan) *logical.Node {
	table, isWorkTable := node.Operator.(logical.WorkTable)
	if !isWorkTable {
		return node.MapInputs(func(input *logical.Node) *logical.Node { return describeWorkTables(input, initPlans) })
	}
	for _, initPlan := range initPlans {
		if initPlan.Column.Index == table.ID.Index {
			table.RowCount, table.Source, table.SourceValues = initPlan.Root.RowCount, initPlan.Root, initPlan.Values
			return logical.New(table, node.Defined)
		}
	}
	return node
}

// listReaderConditions appends, for each reader in node of the rows of initPlan, the conditions on its Values
// that the reader applies at once and that may be evaluated earlier.
func listReaderConditions(readers [][]*expr.Expr, node *logical.Node, initPlan logical.InitPlan) [][]*expr.Expr {
	source, conditions := node, []*expr.Expr(nil)
	if filter, isFilter := node.Operator.(logical.Filter); isFilter {
		source, conditions = node.Inputs[0], filter.Condition.Conjuncts()
	}
	if table, isWorkTable := source.Operator.(logical.WorkTable); !isWorkTable || table.ID.Index != initPlan.Column.Index {
		for _, input := range node.Inputs {
			readers = listReaderConditions(readers, input, initPlan)
		}
		return readers
	}
	conditions, _ = partition(conditions, func(condition *expr.Expr) bool {
		return !canFail(condition) && !condition.IsVolatile() && logical.CollectColumns(condition).Subtract(source.Outputs).IsEmpty()
	})
	return append(readers, logical.Rewriter(func(condition *expr.Expr) *expr.Expr {
		return logical.Substitute(condition, source.Defined, initPlan.Values)
	}).ApplyAll(conditions))
}

// listNeededConditions returns conditions that each row of initPlan satisfies if one of the readers in roots keeps it.
// There is one for each column that all readers filter, so each can move down by itself.
func listNeededConditions(initPlan logical.InitPlan, roots []*logical.Node) (needed []*expr.Expr) {
	if initPlan.Kind != plan.InitPlanRows || initPlan.Root.IsVolatile && !initPlan.AcceptsFilters {
		return nil
	}
	var readers [][]*expr.Expr
	for _, root := range roots {
		readers = listReaderConditions(readers, root, initPlan)
	}
	fallible := collectFallibleColumns(initPlan.Root)
	for _, value := range initPlan.Values {
		if fallible.IsUsedBy(value) {
			continue // The condition would compute it for rows that a join removes.
		}
		var alternatives []*expr.Expr
		for _, conditions := range readers {
			own, _ := partition(conditions, func(condition *expr.Expr) bool {
				return logical.CollectColumns(value).IsUsedBy(condition) && logical.CollectColumns(condition).Subtract(logical.CollectColumns(value)).IsEmpty()
			})
			if alternative := expr.NewAnd(own...); alternative == nil || !slices.ContainsFunc(alternatives, alternative.Equal) {
				alternatives = append(alternatives, alternative)
			}
		}
		if len(alternatives) > 0 && !slices.Contains(alternatives, nil) {
			needed = append(needed, factorDisjunction(alternatives).Conjuncts()...)
		}
	}
	return needed
}
