package expr

import (
	"slices"
	"time"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// Resolver builds typed expressions for one statement, and infers the types of
// its parameters. The zero value is ready to use.
//
// It evaluates nothing that depends on an Environment, so its results can be
// cached across executions and time zones.
type Resolver struct {
	// ParameterTypes starts with the types that the client declared. An entry is
	// types.Unknown until a coercion determines it.
	ParameterTypes []types.Type
	// Functions adds overloads by name, such as those that read the session or the
	// catalog. "regclass"(text) and "text"(regclass) also implement those casts,
	// and likewise for regnamespace.
	Functions map[string][]*Function
	// Monitor, unless nil, bounds the casts of constants.
	Monitor types.Monitor
	// DeferredLiteralCasts receives the casts of literals that depend on the Environment.
	DeferredLiteralCasts []*Expr
	// CheckedLiteralCasts receives those of them that are invalid in some date order.
	CheckedLiteralCasts []*Expr
	// IgnoresDateOrder, unless nil, reports whether ambiguous dates in literals are month first in every Environment.
	IgnoresDateOrder func() bool
	// VisitLiteralCast, unless nil, receives every cast of a literal of unknown type.
	VisitLiteralCast func(cast *Expr)
	// ResolveRelationLiteral, unless nil, may replace each literal that is read as a regclass.
	ResolveRelationLiteral func(literal *Expr) *Expr
	// labelTargets has, by index, the type in which each parameter of types.KindEnumLabel is read.
	labelTargets map[int]types.Type
}

// Parameter returns a reference to parameter $(index+1).
func (r *Resolver) Parameter(index int) *Expr {
	for len(r.ParameterTypes) <= index {
		r.ParameterTypes = append(r.ParameterTypes, types.Unknown)
	}
	if declared := r.ParameterTypes[index]; declared.Kind == types.KindEnumLabel {
		if target, isKnown := r.labelTargets[index]; isKnown {
			return &Expr{Kind: KindCast, Type: target, Arguments: []*Expr{NewParameter(index, declared)}}
		}
		return NewParameter(index, types.Unknown)
	}
	r.ParameterTypes[index] = r.ParameterTypes[index].WithPadding()
	return NewParameter(index, r.ParameterTypes[index])
}

// getType returns the type of e, which for a parameter may have been inferred
// after e was built.
func (r *Resolver) getType(e *Expr) types.Type {
	if e.Kind == KindParameter && isUnknown(e.Type) {
		return r.Parameter(e.Index).Type
	}
	return e.Type
}

// ResolveUnknown gives an unknown literal or parameter the type text, as an
// output column requires. It returns other expressions unchanged.
func (r *Resolver) ResolveUnknown(e *Expr) (*Expr, error) {
	if known := r.getType(e); !isUnknown(known) {
		return r.Coerce(e, known, Implicit)
	}
	return r.Coerce(e, types.Text, Implicit)
}

// Coerce returns e converted to target, including its modifier. If context allows
// no such cast, the code is CannotCoerce for Explicit and otherwise DatatypeMismatch.
func (r *Resolver) Coerce(e *Expr, target types.Type, context CastContext) (*Expr, error) {
	if context == Explicit && e.Type != target {
		target = target.WithPadding()
	}
	if e.Kind == KindParameter && isUnknown(e.Type) {
		if isUnknown(r.getType(e)) {
			r.inferParameterType(e.Index, target.WithoutModifier())
		}
		e = r.Parameter(e.Index)
	}
	if e.Type == target {
		return e, nil
	}
	if !CanCast(e.Type, target, context) {
		if context == Explicit {
			return nil, sqlerror.New(sqlerror.CannotCoerce, "cannot cast type %s to %s", e.Type.WithoutModifier(), target.WithoutModifier())
		}
		return nil, sqlerror.New(sqlerror.DatatypeMismatch, "expected type %s but expression is of type %s", target, e.Type)
	}
	if IsCatalogReference(target.Element()) && target.IsArray && isTextual(e.Type) {
		names, err := r.Coerce(e, types.Text.Array(), Explicit)
		if err != nil {
			return nil, err
		}
		e = names
	}
	if name := target.Element().CatalogName(); IsCatalogReference(target.Element()) && isTextual(e.Type.Element()) && r.Functions[name] != nil {
		if target == types.RegClass && e.Kind == KindConstant && isUnknown(e.Type) && !e.Value.IsNull() && r.ResolveRelationLiteral != nil {
			e = r.ResolveRelationLiteral(e)
		}
		return r.callCatalogFunction(name, e)
	}
	if IsCatalogReference(e.Type.Element()) && isTextual(target.Element()) && r.Functions["text"] != nil {
		name, err := r.ResolveCatalogNames(e)
		if err != nil {
			return nil, err
		}
		return r.Coerce(name, target, context)
	}
	return r.foldCast(&Expr{Kind: KindCast, Type: target, Arguments: []*Expr{e}, IsExplicit: context == Explicit && target.MaxLength() > 0})
}

// InferParameterModifier gives e the type target if it is a parameter without a type and target has a modifier. As for a domain,
// the value is then rounded when it is bound, or refused if it is too long. An explicit cast would truncate it.
func (r *Resolver) InferParameterModifier(e *Expr, target types.Type) {
	if e.Kind == KindParameter && target.Modifier != 0 && isUnknown(r.getType(e)) && isUnknown(r.ParameterTypes[e.Index]) {
		r.ParameterTypes[e.Index] = target
	}
}

func (r *Resolver) inferParameterType(index int, target types.Type) {
	switch declared := &r.ParameterTypes[index]; {
	case target.Kind == types.KindEnum || declared.Kind == types.KindEnumLabel:
		if r.labelTargets == nil {
			r.labelTargets = map[int]types.Type{}
		}
		if r.labelTargets[index] = target; isUnknown(*declared) {
			*declared = types.Type{Kind: types.KindEnumLabel, IsArray: target.IsArray}
		}
	case IsCatalogReference(target.Element()):
		// Only a function with access to the catalog can read the name.
		*declared = types.Type{Kind: types.KindText, IsArray: target.IsArray}
	default:
		*declared = target
	}
}

// foldCast replaces the cast of a constant by its result, unless that depends on
// the Environment. Only an invalid literal is an error here, because other casts
// may be guarded by a CASE.
func (r *Resolver) foldCast(cast *Expr) (*Expr, error) {
	source := cast.Arguments[0]
	if source.Kind != KindConstant {
		return cast, nil
	}
	if r.VisitLiteralCast != nil && isUnknown(source.Type) {
		r.VisitLiteralCast(cast)
	}
	value, err := cast.Evaluate(&Environment{Monitor: r.Monitor}, nil)
	if source.Type.Element().Category() == types.CategoryDateTime || cast.Type.Element().Category() == types.CategoryDateTime {
		// A cast of a timestamptz to a date could agree in all environments by chance.
		if differs, mayFail := r.compareEnvironments(cast, value, err != nil); differs || source.Type.Kind == types.KindTimestampTZ {
			if isUnknown(source.Type) {
				if r.DeferredLiteralCasts = append(r.DeferredLiteralCasts, cast); mayFail {
					r.CheckedLiteralCasts = append(r.CheckedLiteralCasts, cast)
				}
			}
			return cast, nil
		}
	}
	switch {
	case err == nil:
		return NewConstant(value, cast.Type), nil
	case isUnknown(source.Type):
		return nil, err
	}
	return cast, nil
}

var hourEastOfUTC = TimeZone{Location: time.FixedZone("", 3600)}

// compareEnvironments reports whether another clock, zone or date order changes the outcome of cast, and whether it fails in any.
func (r *Resolver) compareEnvironments(cast *Expr, value types.Datum, hasFailed bool) (differs, mayFail bool) {
	orders := []types.DateOrder{types.DayFirst, types.YearFirst}
	if r.IgnoresDateOrder != nil && r.IgnoresDateOrder() && isUnknown(cast.Arguments[0].Type) {
		orders = []types.DateOrder{types.MonthFirst}
	}
	mayFail = hasFailed
	for _, order := range orders {
		other := Environment{TransactionTime: 3*types.MicrosecondsPerDay + types.MicrosecondsPerHour, TimeZone: hourEastOfUTC, DateOrder: order, Monitor: r.Monitor}
		otherValue, err := cast.Evaluate(&other, nil)
		differs, mayFail = differs || (err != nil) != hasFailed || err == nil && otherValue != value, mayFail || err != nil
	}
	return differs, mayFail
}

// coerceOperand coerces e to the declared type of an argument. It omits a cast
// that would not change any datum, so that columns stay recognizable as keys.
func (r *Resolver) coerceOperand(e *Expr, target types.Type) (*Expr, error) {
	if source := r.getType(e); !isUnknown(source) && isRelabeling(source, target.WithoutModifier()) {
		return r.Coerce(e, source, Implicit)
	}
	return r.Coerce(e, target.WithoutModifier(), Implicit)
}

// CoerceToBool coerces the argument of construct, such as "WHERE", to boolean.
func (r *Resolver) CoerceToBool(construct string, e *Expr) (*Expr, error) {
	if source := r.getType(e); !CanCast(source, types.Bool, Assignment) {
		return nil, sqlerror.New(sqlerror.DatatypeMismatch, "argument of %s must be type boolean, not type %s", construct, source)
	}
	return r.Coerce(e, types.Bool, Assignment)
}

// CoerceToColumn coerces a value that is assigned to the named column.
func (r *Resolver) CoerceToColumn(e *Expr, columnName string, columnType types.Type) (*Expr, error) {
	if source := r.getType(e); !CanCast(source, columnType, Assignment) {
		return nil, sqlerror.New(sqlerror.DatatypeMismatch, "column %q is of type %s but expression is of type %s",
			columnName, columnType.WithoutModifier(), source.WithoutModifier()).WithHint("Cast the expression to the type of the column.").
			WithRoutine("transformAssignedExpr")
	}
	return r.Coerce(e, columnType, Assignment)
}

// CoerceToCommonType coerces operands to their SelectCommonType.
func (r *Resolver) CoerceToCommonType(construct string, operands ...*Expr) ([]*Expr, types.Type, error) {
	common, err := SelectCommonType(construct, r.getTypes(operands)...)
	if err != nil {
		return nil, common, err
	}
	if slices.ContainsFunc(operands, func(operand *Expr) bool { return operand.Type != common }) {
		common = common.WithPadding()
	}
	coerced, err := mapOperands(operands, func(operand *Expr) (*Expr, error) { return r.Coerce(operand, common, Implicit) })
	return coerced, common, err
}

func (r *Resolver) getTypes(operands []*Expr) []types.Type {
	operandTypes := make([]types.Type, len(operands))
	for i, operand := range operands {
		operandTypes[i] = r.getType(operand)
	}
	return operandTypes
}

func mapOperands(operands []*Expr, convert func(*Expr) (*Expr, error)) ([]*Expr, error) {
	converted := make([]*Expr, len(operands))
	for i, operand := range operands {
		var err error
		if converted[i], err = convert(operand); err != nil {
			return nil, err
		}
	}
	return converted, nil
}

// HasFunction reports whether any scalar function or operator has this name.
func (r *Resolver) HasFunction(name string) bool {
	return builtins.byName[name] != nil || r.Functions[name] != nil
}

// Call resolves a call of the scalar function name, given without a schema.
// Special syntax uses the names of PostgreSQL's parser (extract, timezone, btrim,
// like_escape). There are also greatest, least, current_date, localtimestamp,
// localtime and subscript(array, index [, lastIndex]).
func (r *Resolver) Call(name string, arguments ...*Expr) (*Expr, error) {
	functions := slices.Concat(builtins.byName[name], r.Functions[name])
	if target, isType := types.LookupName(name); len(functions) == 0 && isType && len(arguments) == 1 {
		return r.Coerce(arguments[0], target, Explicit)
	}
	return r.resolveCall(name, functions, arguments)
}

func (r *Resolver) resolveCall(name string, functions []*Function, arguments []*Expr) (*Expr, error) {
	signatures := make([]Signature, len(functions))
	for i, function := range functions {
		signatures[i] = function.Signature
	}
	overload, err := r.SelectOverload(name, signatures, arguments)
	if err != nil {
		return nil, err
	}
	call := &Expr{Kind: KindCall, Type: overload.Result, Function: functions[overload.Index], Arguments: overload.Arguments}
	if err := checkDatumComparisons(call); err != nil {
		return nil, err
	}
	if err := r.nameCatalogArguments(call); err != nil {
		return nil, err
	}
	if len(arguments) == 0 {
		return call, nil
	}
	return call, restorePadding(call, arguments[0])
}

// Operator resolves a prefix or binary operator. A comparison becomes KindCompare.
// LIKE, ILIKE and their negations are ~~, ~~*, !~~ and !~~*.
func (r *Resolver) Operator(name string, operands ...*Expr) (*Expr, error) {
	comparison, isComparison := ParseComparison(name)
	if !isComparison || len(operands) != 2 {
		return r.Call(name, operands...)
	}
	coerced, err := r.coerceForComparison(name, operands)
	if err != nil {
		return nil, err
	}
	for i, operand := range coerced {
		if operand != operands[i] && operand.Kind == KindCast && isDated(operand.Arguments[0].Type) {
			operand.Saturates = true
		}
	}
	return NewCompare(comparison, NewComparisonKey(coerced[0]), NewComparisonKey(coerced[1])), nil
}

// selectComparisonType returns the type in which values of the given types are compared.
func selectComparisonType(operator string, inputs []types.Type) (types.Type, error) {
	common, err := SelectCommonType(operator, inputs...)
	if err != nil || common.Kind == types.KindJSON || common.Kind == types.KindVoid {
		if (slices.Contains(inputs, types.InternalChar)) && !slices.ContainsFunc(inputs, func(input types.Type) bool {
			return !CanCast(input, types.Text, Implicit)
		}) {
			return types.Text, nil
		}
		other := max(slices.IndexFunc(inputs, func(input types.Type) bool { return input.Category() != inputs[0].Category() }), 1)
		return common, newResolutionError(operator, []types.Type{inputs[0], inputs[other]}, false)
	}
	hasKind := func(kinds ...types.Kind) bool {
		return slices.ContainsFunc(inputs, func(input types.Type) bool { return slices.Contains(kinds, input.WithoutPadding().Kind) })
	}
	switch {
	case common.Kind == types.KindFloat4 && hasKind(types.KindInt2, types.KindInt4, types.KindInt8, types.KindNumeric):
		common.Kind = types.KindFloat8
	case common.Category() == types.CategoryString && hasKind(types.KindChar) && !hasKind(types.KindText, types.KindName):
		common.Kind = types.KindChar
	case common.Category() == types.CategoryString && (hasKind(types.KindText, types.KindVarchar, types.KindChar)):
		common.Kind = types.KindText
	}
	return common.WithoutModifier(), CheckComparable(common)
}

func (r *Resolver) coerceForComparison(operator string, operands []*Expr) ([]*Expr, error) {
	common, err := selectComparisonType(operator, r.getTypes(operands))
	if err != nil {
		return nil, err
	}
	return mapOperands(operands, func(operand *Expr) (*Expr, error) { return r.coerceOperand(operand, common) })
}

func (r *Resolver) buildEquality(kind Kind, operands ...*Expr) (*Expr, error) {
	coerced, err := r.coerceForComparison("=", operands)
	if err != nil {
		return nil, err
	}
	for i, operand := range coerced {
		coerced[i] = NewComparisonKey(operand)
	}
	return newPredicate(kind, coerced...), nil
}

// NotDistinct resolves left IS NOT DISTINCT FROM right. It also expresses IS TRUE and IS FALSE.
func (r *Resolver) NotDistinct(left, right *Expr) (*Expr, error) {
	return r.buildEquality(KindNotDistinct, left, right)
}

// In resolves operand IN (list). list must not be empty.
func (r *Resolver) In(operand *Expr, list ...*Expr) (*Expr, error) {
	if len(list) == 1 {
		return r.Operator("=", operand, list[0])
	}
	return r.buildEquality(KindIn, append([]*Expr{operand}, list...)...)
}

// Quantified resolves operand operator ANY (array), or ALL if isAll.
func (r *Resolver) Quantified(operator string, isAll bool, operand, array *Expr) (*Expr, error) {
	arrayType := r.getType(array)
	if !arrayType.IsArray && !isUnknown(arrayType) {
		return nil, sqlerror.New(sqlerror.WrongObjectType, "op ANY/ALL (array) requires array on right side")
	}
	// A NULL of the element type shows which overload applies and how elements are coerced.
	test, err := r.Operator(operator, operand, NewConstant(types.Null, arrayType.Element()))
	if err != nil {
		return nil, err
	}
	elementType := test.Arguments[1].Type
	if test.Arguments[1].Function == builtins.jsonKey {
		return nil, CheckComparable(types.JSONB.Array())
	}
	if test.Type != types.Bool || elementType.IsArray {
		return nil, sqlerror.New(sqlerror.WrongObjectType, "op ANY/ALL (array) requires a boolean operator on scalars")
	}
	if test.Arguments[1], err = r.coerceOperand(array, elementType.Array()); err != nil {
		return nil, err
	}
	if cast := test.Arguments[1]; test.Kind == KindCompare && cast != array && cast.Kind == KindCast && isDated(cast.Arguments[0].Type.Element()) {
		cast.Saturates = true
	}
	test.Kind = KindAny
	if isAll {
		test.Kind = KindAll
	}
	return test, nil
}

// Case resolves a searched CASE. conditions and results have the same length,
// and elseResult may be nil. For a simple CASE, build conditions with Operator.
func (r *Resolver) Case(conditions, results []*Expr, elseResult *Expr) (*Expr, error) {
	if elseResult == nil {
		elseResult = NewConstant(types.Null, types.Unknown)
	}
	// PostgreSQL considers the type of the ELSE result first.
	results, common, err := r.CoerceToCommonType("CASE", append([]*Expr{elseResult}, results...)...)
	if err != nil {
		return nil, err
	}
	var arguments []*Expr
	for i, condition := range conditions {
		if condition, err = r.CoerceToBool("CASE/WHEN", condition); err != nil {
			return nil, err
		}
		arguments = append(arguments, condition, results[i+1])
	}
	return &Expr{Kind: KindCase, Type: common, Arguments: append(arguments, results[0])}, nil
}

// Coalesce resolves COALESCE(operands). operands must not be empty.
func (r *Resolver) Coalesce(operands ...*Expr) (*Expr, error) {
	operands, common, err := r.CoerceToCommonType("COALESCE", operands...)
	if err != nil {
		return nil, err
	}
	return &Expr{Kind: KindCoalesce, Type: common, Arguments: operands}, nil
}

// NullIf resolves NULLIF(left, right).
func (r *Resolver) NullIf(left, right *Expr) (*Expr, error) {
	operands, err := r.coerceForComparison("=", []*Expr{left, right})
	if err != nil {
		return nil, err
	}
	call := &Expr{Kind: KindCall, Type: operands[0].Type, Function: builtins.byName["nullif"][0], Arguments: operands}
	// The result has the left type of PostgreSQL's = operator, which exists for
	// mixed date and timestamp types but not for varchar.
	common, err := selectComparisonType("=", r.getTypes([]*Expr{left, right}))
	switch leftType := r.getType(left); {
	case err != nil:
		return nil, err
	case isDated(leftType) && leftType.Kind != common.Kind:
		return r.CallInternal(nullIfConverted, left, operands[1])
	case isDated(leftType):
		return r.Coerce(call, leftType, Assignment)
	case common == types.Char && (leftType.Kind == types.KindPaddedChar || leftType.Kind == types.KindVarchar) && !leftType.IsArray:
		if operands[0], err = r.Coerce(left, types.Char.WithPadding(), Implicit); err != nil {
			return nil, err
		}
		call.Type = operands[0].Type
	case call.Type.WithoutModifier() == types.Varchar || call.Type.WithoutModifier() == types.Char && common != types.Char:
		return r.Coerce(call, types.Text, Implicit)
	}
	return call, nil
}

// Array resolves ARRAY[elements]. arrayType is the target of a directly
// enclosing cast, or types.Unknown.
func (r *Resolver) Array(arrayType types.Type, elements ...*Expr) (*Expr, error) {
	if slices.ContainsFunc(elements, func(element *Expr) bool { return r.getType(element).IsArray }) {
		return nil, sqlerror.Unsupported("a multidimensional array")
	}
	var err error
	elementType := arrayType.Element().WithPadding()
	switch {
	case arrayType.IsArray:
		elements, err = mapOperands(elements, func(element *Expr) (*Expr, error) { return r.Coerce(element, elementType, Explicit) })
	case len(elements) == 0:
		err = sqlerror.New(sqlerror.IndeterminateDatatype, "cannot determine type of empty array")
	default:
		elements, elementType, err = r.CoerceToCommonType("ARRAY", elements...)
	}
	if err != nil {
		return nil, err
	}
	return &Expr{Kind: KindCall, Type: elementType.Array(), Function: builtins.byName["array"][0], Arguments: elements}, nil
}
