package session

import (
	"context"

	"tessel/internal/expr"
	"tessel/internal/types"
)

// parseCatalogReference parses a regclass or regnamespace, or an array of them, from names or object IDs.
func (x *execution) parseCatalogReference(valueType types.Type, text string) (types.Datum, error) {
	if value, err := x.environment.GetInputSettings().ParseText(valueType, text); err == nil {
		return value, nil
	}
	if err := types.CheckEncoding(text); err != nil {
		return types.Null, err
	}
	resolver := expr.Resolver{Functions: x.Registry().Functions()}
	cast, err := resolver.Coerce(expr.NewColumn(0, types.Text), valueType, expr.Explicit)
	if err != nil {
		return types.Null, err
	}
	return cast.Evaluate(&x.environment, []types.Datum{types.NewString(text)})
}

// decodeCatalogReference is parseCatalogReference for a parameter, in the catalog that the next statement would see.
func (s *Session) decodeCatalogReference(ctx context.Context, parameterType types.Type, text string) (_ types.Datum, err error) {
	x := s.newExecution(ctx, call{settings: s.settings}, nil)
	if x.snapshot, err = s.getCatalogForPrepare(ctx); err != nil {
		return types.Null, err
	}
	return x.parseCatalogReference(parameterType, text)
}
