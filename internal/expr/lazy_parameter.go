package expr

var lazyReference = &Function{Name: "lazy", Evaluate: func(_ *Call, arguments []datum) (datum, error) { return arguments[0], nil }}

// NewLazyReference returns e as an expression that is not serializable, and so may read Environment.LazyParameters.
func NewLazyReference(e *Expr) *Expr {
	return &Expr{Kind: KindCall, Type: e.Type, Function: lazyReference, Arguments: []*Expr{e}}
}
