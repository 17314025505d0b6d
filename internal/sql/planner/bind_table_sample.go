package planner

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// bindTableSample binds TABLESAMPLE as a filter. Both methods select each row independently.
func (b *binder) bindTableSample(outer *scope, sample *pg.RangeTableSample) source {
	if method := getBuiltinName(sample.Method); method != "system" && method != "bernoulli" {
		fail(sqlerror.UndefinedObject, "tablesample method %s does not exist", method)
	}
	if len(sample.Args) != 1 {
		fail(sqlerror.InvalidTablesampleArgument, "a tablesample method takes 1 argument, not %d", len(sample.Args))
	}
	sampled := b.bindRangeVar(outer, sample.Relation.GetRangeVar())
	rejectIf(sampled.entries[0].table == nil, "TABLESAMPLE on a relation other than a table")
	bindArgument := func(node *pg.Node) *expr.Expr {
		argument := b.bindExpression(&scope{parent: outer, clause: clause{"TABLESAMPLE", subqueries}}, node)
		rejectIf(argument.IsVolatile(), "a volatile argument of TABLESAMPLE")
		return must(b.resolver.Coerce(argument, types.Float8, expr.Assignment))
	}
	position := must(b.resolver.Call("random"))
	var seed *expr.Expr
	if sample.Repeatable != nil {
		seed = bindArgument(sample.Repeatable)
	} else if b.mayRecheck { // A recheck must find the same sample.
		row, values := b.builder.project(logical.NewSingleRow(), []*expr.Expr{position})
		seed = b.builder.addInitPlan(plan.InitPlanScalar, types.Float8, row, values[0])
	}
	if seed != nil {
		seedAndKey := append([]*expr.Expr{seed}, sampled.node.ListKeyColumns()...)
		position = must(b.resolver.CallInternal(expr.HashFraction, must(b.resolver.CallInternal(expr.RowKey, seedAndKey...))))
	}
	fraction := must(b.resolver.CallInternal(expr.SampleFraction, bindArgument(sample.Args[0])))
	sampled.node = b.builder.addFilter(sampled.node, expr.NewCompare(expr.Less, position, fraction))
	return sampled
}
