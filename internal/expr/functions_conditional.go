package expr

import "tessel/internal/types"

func (r *registry) defineConditional() {
	r.define("nullif(anyelement, anyelement) anyelement", func(call *Call, arguments []datum) (datum, error) {
		if order, err := compareAs(call.Expr.Type, arguments[0], arguments[1]); err != nil || order == 0 {
			return types.Null, err
		}
		return arguments[0], nil
	}, acceptingNull, withKernel(nullifyEqualInts))
	r.define("greatest(anyelement, anyelement...) anyelement", selectExtreme(Greater), acceptingNull, withKernel(newExtremeKernel(true)))
	r.define("least(anyelement, anyelement...) anyelement", selectExtreme(Less), acceptingNull, withKernel(newExtremeKernel(false)))
	r.define("num_nulls num_nonnulls(any, any...) int4", func(call *Call, arguments []datum) (datum, error) {
		var count int64
		for _, argument := range arguments {
			count += toInt(argument.IsNull() == (call.Expr.Function.Name == "num_nulls"))
		}
		return types.NewInt(count), nil
	}, acceptingNull)
	r.define("array(anyelement...) anyarray", func(_ *Call, arguments []datum) (datum, error) {
		return types.NewArray(arguments), nil
	}, acceptingNull)
}

// selectExtreme implements GREATEST and LEAST, which ignore NULLs.
func selectExtreme(comparison Comparison) implementation {
	return func(call *Call, arguments []datum) (datum, error) {
		extreme := types.Null
		for _, argument := range arguments {
			order, err := compareAs(call.Expr.Type, argument, extreme)
			if err != nil {
				return types.Null, err
			}
			if extreme.IsNull() || (!argument.IsNull() && comparison.Holds(order)) {
				extreme = argument
			}
		}
		return extreme, nil
	}
}

func nullifyIfConvertedEquals(call *Call, arguments []datum) (datum, error) {
	cast := Expr{Kind: KindCast, Type: call.Expr.Arguments[1].Type.WithoutModifier(), Arguments: []*Expr{NewColumn(0, call.Expr.Arguments[0].Type)}}
	if converted, err := cast.Evaluate(call.Environment, arguments); err != nil || converted == arguments[1] {
		return types.Null, err
	}
	return arguments[0], nil
}
