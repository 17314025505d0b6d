package expr

import "tessel/internal/types"

// A regclass or regnamespace is stored as an OID, and only the functions of Resolver.Functions know its name.

// callCatalogFunction applies the one-argument function name to operand, or to each element if it is an array.
func (r *Resolver) callCatalogFunction(name string, operand *Expr) (*Expr, error) {
	if !operand.Type.IsArray {
		return r.Call(name, operand)
	}
	elementCall, err := r.Call(name, NewConstant(types.Null, operand.Type.Element()))
	if err != nil {
		return nil, err
	}
	function := *elementCall.Function
	function.Signature = Signature{Arguments: []types.Type{operand.Type}, Result: elementCall.Type.Array()}
	function.Evaluate = func(call *Call, arguments []datum) (datum, error) {
		return types.MapElements(arguments[0], func(element datum) (datum, error) { return elementCall.Function.Evaluate(call, []datum{element}) })
	}
	return &Expr{Kind: KindCall, Type: function.Result, Function: &function, Arguments: []*Expr{operand}}, nil
}

// ResolveCatalogNames converts a regclass or regnamespace, or an array of them, to text. It returns other expressions unchanged.
func (r *Resolver) ResolveCatalogNames(e *Expr) (*Expr, error) {
	if !IsCatalogReference(e.Type.Element()) || r.Functions["text"] == nil {
		return e, nil
	}
	return r.callCatalogFunction("text", e)
}

// nameCatalogArguments applies ResolveCatalogNames to the arguments that call formats as text or JSON.
func (r *Resolver) nameCatalogArguments(call *Expr) (err error) {
	if call.Type != types.Text && !isJSON(call.Type) {
		return nil
	}
	declared := call.Function.Arguments
	for i := 0; i < len(call.Arguments) && err == nil; i++ {
		if isPolymorphic(declared[min(i, len(declared)-1)]) {
			call.Arguments[i], err = r.ResolveCatalogNames(call.Arguments[i])
		}
	}
	return err
}
