package expr

var lazyReference, lazySideEffectReference = newLazyFunction(), newLazyFunction()

func newLazyFunction() *Function {
	return &Function{Name: "lazy", Evaluate: getFirstArgument}
}

func getFirstArgument(_ *Call, arguments []datum) (datum, error) { return arguments[0], nil }

// NewLazyReference returns a stateful call that reads result, one of Environment.LazyParameters.
// It is not volatile, because only its first evaluation runs the subquery.
func NewLazyReference(result *Expr, hasSideEffect bool) *Expr {
	reference := &Expr{Kind: KindCall, Type: result.Type, Function: lazyReference, Arguments: []*Expr{result}}
	if hasSideEffect {
		reference.Function = lazySideEffectReference
	}
	return reference
}

// IsLazyReference reports whether e is a result of NewLazyReference.
func (e *Expr) IsLazyReference() bool {
	return e.Function == lazyReference || e.Function == lazySideEffectReference
}
