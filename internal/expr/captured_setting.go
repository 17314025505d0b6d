package expr

var capturedSetting = &Function{Name: "captured", Volatility: Volatile, Evaluate: getFirstArgument}

// NewCapturedSetting returns a call that reads value, a lazy parameter with a result of current_setting.
// Like the call that it replaces, it is volatile and stateful, and has no side effect.
func NewCapturedSetting(value *Expr) *Expr {
	return &Expr{Kind: KindCall, Type: value.Type, Function: capturedSetting, Arguments: []*Expr{value}}
}
