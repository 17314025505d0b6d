package expr

var lazyReference = &Function{Name: "lazy", Evaluate: func(_ *Call, arguments []datum) (datum, error) { return arguments[0], nil }}

// NewLazyReference returns e as an expression that is not serializable, and so may read Environment.LazyParameters.
func NewLazyReference(e *Expr) *Expr {
	return &Expr{Kind: KindCall, Type: e.Type, Function: lazyReference, Arguments: []*Expr{e}}
}

// hasLazyReference reports whether evaluating e before a row needs it may have a side effect.
func (e *Expr) hasLazyReference() bool {
	return e.Contains(func(node *Expr) bool { return node.Function == lazyReference })
}
