package planner

import (
	"slices"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// planWithLabelParameters returns plan(declaredTypes). An enum is described as text, and some drivers then declare that type.
// So if the types do not fit, each text or text[] parameter that would be inferred as an enum is read as one.
func planWithLabelParameters(declaredTypes []types.Type, plan func([]types.Type) (*Statement, error)) (*Statement, error) {
	isText := func(declared types.Type) bool { return declared.Element() == types.Text }
	planned, err := plan(declaredTypes)
	if code := sqlerror.GetCode(err); code != sqlerror.DatatypeMismatch && code != sqlerror.UndefinedFunction || !slices.ContainsFunc(declaredTypes, isText) {
		return planned, err
	}
	inferred, inferenceErr := plan(mapSlice(declaredTypes, func(declared types.Type) types.Type {
		if isText(declared) {
			return types.Unknown
		}
		return declared
	}))
	if inferenceErr != nil {
		return nil, err
	}
	labelTypes := slices.Clone(declaredTypes)
	for i, declared := range declaredTypes {
		if found := inferred.ParameterTypes[i]; isText(declared) && found.Kind == types.KindEnumLabel && found.IsArray == declared.IsArray {
			labelTypes[i] = found
		}
	}
	return plan(labelTypes)
}
