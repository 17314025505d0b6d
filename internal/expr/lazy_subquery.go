package expr

import "tessel/internal/types"

// lazySubquery is a stateful call, so it is evaluated at the gateway, and only for rows.
var lazySubquery = &Function{
	Name: "subquery_result", Volatility: Volatile, AcceptsNull: true,
	Evaluate: func(call *Call, arguments []types.Datum) (types.Datum, error) {
		if parameter := call.Expr.Arguments[0]; parameter.Kind == KindParameter && call.Environment.LazyParameters[parameter.Index] != nil {
			return call.Environment.LazyParameters[parameter.Index]()
		}
		return arguments[0], nil
	},
}

// NewLazySubquery returns an expression with the value of result, which is or becomes a parameter that may be among Environment.LazyParameters.
func NewLazySubquery(result *Expr) *Expr {
	return &Expr{Kind: KindCall, Function: lazySubquery, Type: result.Type, Arguments: []*Expr{result}}
}
