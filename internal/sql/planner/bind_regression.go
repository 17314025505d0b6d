package planner

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

const regressionAggregates = "corr covar_pop covar_samp regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy"

func isRegressionAggregate(name string) bool {
	return slices.Contains(strings.Fields(regressionAggregates), name)
}

// bindRegression binds an aggregate of the pairs (y, x) as a function of exact sums, which the stores can compute.
func (b *binder) bindRegression(s *scope, name string, call *pg.FuncCall) *expr.Expr {
	if len(call.Args) != 2 {
		fail(sqlerror.UndefinedFunction, "function %s takes 2 arguments, not %d", name, len(call.Args))
	}
	rejectIf(call.AggDistinct, "DISTINCT in "+name)
	conditions := []*pg.Node{}
	if call.AggFilter != nil {
		conditions = append(conditions, call.AggFilter)
	}
	operands := mapSlice(call.Args, func(argument *pg.Node) *pg.Node {
		value := must(b.resolver.Coerce(b.bindExpression(s, argument), types.Float8, expr.Implicit))
		rejectIf(value.IsVolatile(), "a volatile argument of "+name)
		conditions = append(conditions, &pg.Node{Node: &pg.Node_NullTest{NullTest: &pg.NullTest{Arg: argument, Nulltesttype: pg.NullTestType_IS_NOT_NULL}}})
		return &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: argument, TypeName: &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode("numeric")}}}}}
	})
	aggregate := func(function plan.AggregateFunction, argument *pg.Node) *expr.Expr {
		b.chargeExpansion(proto.Size(call))
		return b.bindFunction(s, &pg.FuncCall{
			Funcname: []*pg.Node{pg.MakeStrNode(string(function))}, Args: []*pg.Node{argument}, Over: call.Over,
			AggFilter: pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, conditions, call.Location),
		})
	}
	multiply := func(left, right *pg.Node) *pg.Node {
		return pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP, []*pg.Node{pg.MakeStrNode("*")}, left, right, call.Location)
	}
	y, x := operands[0], operands[1]
	sums := []*expr.Expr{aggregate(plan.Count, x)}
	if name == "regr_count" {
		return sums[0]
	}
	for _, term := range []*pg.Node{x, y, multiply(x, x), multiply(y, y), multiply(x, y)} {
		sums = append(sums, aggregate(plan.Sum, term))
	}
	return must(b.resolver.CallInternal(name, sums...))
}
