package logical

import (
	"slices"
	"strings"

	"tessel/internal/expr"
	"tessel/internal/types"
)

// totalFunctions accept every value of a column, except at the limits of dates and numerics.
var totalFunctions = strings.Fields(`|| -> ->> #> #>> @> <@ ? ?| ?& && lower upper length char_length btrim ltrim rtrim left right
	starts_with strpos position replace concat md5 nullif greatest least round floor ceil cardinality array_length subscript array
	jsonb_extract_path jsonb_typeof`)

// functionsOfOneValue are total in the argument at the given index. The others are patterns, divisors, lengths or units.
var functionsOfOneValue = map[string]int{
	"~~": 0, "!~~": 0, "~~*": 0, "!~~*": 0, "~": 0, "!~": 0, "~*": 0, "!~*": 0, "/": 0, "%": 0, "mod": 0, "substr": 0, "substring": 0,
	"split_part": 0, "to_char": 0, "extract": 1, "date_part": 1, "date_trunc": 1, "timezone": 1,
}

// NeedsGuard reports whether e may fail for some values of columns and not for others.
func NeedsGuard(e *expr.Expr, columns ColumnSet) bool {
	return e.Contains(func(node *expr.Expr) bool { return rejectsSomeValues(node, columns.IsUsedBy) && columns.IsUsedBy(node) })
}

// MayRejectOperands reports whether the root of e may fail for some values of columns and parameters, and not for others.
func MayRejectOperands(e *expr.Expr) bool {
	isVarying := func(operand *expr.Expr) bool {
		return operand.Contains(func(node *expr.Expr) bool { return node.Kind == expr.KindColumn || node.Kind == expr.KindParameter })
	}
	return rejectsSomeValues(e, isVarying) && isVarying(e)
}

func rejectsSomeValues(e *expr.Expr, isVarying func(*expr.Expr) bool) bool {
	switch {
	case e.Kind == expr.KindCast:
		source := e.Arguments[0].Type
		isBetweenDates := source.Category() == types.CategoryDateTime && e.Type.Category() == types.CategoryDateTime
		return !isBetweenDates && e.Type != types.Text && (e.Type.Modifier != 0 || !expr.CanCast(source, e.Type, expr.Implicit))
	case e.Function == nil:
		return false
	case slices.Contains([]string{"+", "-", "*", "abs"}, e.Function.Name):
		return e.Type.IsInteger() || e.Type.Class() == types.ClassFloat
	}
	if index, isListed := functionsOfOneValue[e.Function.Name]; isListed && index < len(e.Arguments) {
		return slices.ContainsFunc(slices.Concat(e.Arguments[:index], e.Arguments[index+1:]), isVarying)
	}
	return !slices.Contains(totalFunctions, e.Function.Name)
}
