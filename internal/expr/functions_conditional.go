package expr

import "tessel/internal/types"

func (r *registry) defineConditional() {
	r.define("nullif(anyelement, anyelement) anyelement", func(_ *Call, arguments []datum) (datum, error) {
		if types.Compare(arguments[0], arguments[1]) == 0 {
			return types.Null, nil
		}
		return arguments[0], nil
	}, acceptingNull)
	r.define("greatest(anyelement, anyelement...) anyelement", selectExtreme(Greater), acceptingNull)
	r.define("least(anyelement, anyelement...) anyelement", selectExtreme(Less), acceptingNull)
	r.define("array(anyelement...) anyarray", func(_ *Call, arguments []datum) (datum, error) {
		return types.NewArray(arguments), nil
	}, acceptingNull)
}

// selectExtreme implements GREATEST and LEAST, which ignore NULLs.
func selectExtreme(comparison Comparison) implementation {
	return func(_ *Call, arguments []datum) (datum, error) {
		extreme := types.Null
		for _, argument := range arguments {
			if extreme.IsNull() || compareValues(comparison, argument, extreme).Bool() {
				extreme = argument
			}
		}
		return extreme, nil
	}
}
