package planner

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
)

const regressionAggregates = "corr covar_pop covar_samp regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy"

func isRegressionAggregate(name string) bool {
	return slices.Contains(strings.Fields(regressionAggregates), name)
}

// bindRegression binds an aggregate of the pairs (y, x) as a function of their moments, which the stores can compute.
func (b *binder) bindRegression(s *scope, name string, call *pg.FuncCall) *expr.Expr {
	if len(call.Args) != 2 {
		fail(sqlerror.UndefinedFunction, "function %s takes 2 arguments, not %d", name, len(call.Args))
	}
	return must(b.resolver.CallInternal(name, b.bindFunction(s, replaceFunction(call, plan.PairMoments, call.Args...))))
}
