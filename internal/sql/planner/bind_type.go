package planner

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// unsupportedTypes lists built-in types of PostgreSQL that Tessel lacks.
const unsupportedTypes = " bit varbit timetz money cidr macaddr xml point line box circle polygon path" +
	" tsvector tsquery int4range int8range numrange tsrange tstzrange daterange record "

// intervalFields maps the parser's bit mask of INTERVAL '1' DAY to the unit.
var intervalFields = map[int32]string{1 << 1: "month", 1 << 2: "year", 1 << 3: "day", 1 << 10: "hour", 1 << 11: "minute", 1 << 12: "second"}

const allIntervalFields = 0x7FFF

// bindTypeName returns a built-in type, or an array, as a UserType with only a Type.
func (nr *nameResolver) bindTypeName(typeName *pg.TypeName) *schema.UserType {
	rejectIf(typeName.Setof, "SETOF")
	rejectIf(typeName.PctType, "%TYPE")
	name := getBuiltinName(typeName.Names)
	found, exists := types.LookupName(name)
	if !exists {
		if userType := nr.bindUserType(typeName); userType != nil {
			return userType
		}
		rejectIf(strings.Contains(unsupportedTypes, " "+name+" "), "type "+name)
		fail(sqlerror.UndefinedObject, "type %q does not exist", name)
	}
	modifiers := mapSlice(typeName.Typmods, func(node *pg.Node) int32 {
		if node.GetAConst().GetIval() == nil {
			fail(sqlerror.SyntaxError, "type modifiers must be integer constants")
		}
		return node.GetAConst().GetIval().Ival
	})
	if found == types.IntervalType && len(modifiers) > 0 {
		modifiers = modifiers[1:] // The first is the mask of getIntervalField.
	}
	found = must(found.WithModifiers(modifiers...))
	if len(typeName.ArrayBounds) > 0 {
		found = found.Array()
	}
	return &schema.UserType{Type: found}
}

// getIntervalField returns the unit of a type such as INTERVAL DAY.
func getIntervalField(typeName *pg.TypeName) (field string, hasField bool) {
	if len(typeName.Typmods) == 0 || getBuiltinName(typeName.Names) != "interval" {
		return "", false
	}
	mask := typeName.Typmods[0].GetAConst().GetIval().GetIval()
	field, hasField = intervalFields[mask]
	rejectIf(!hasField && mask != allIntervalFields, "an interval type with a range of fields")
	return field, hasField
}

// applyIntervalField binds INTERVAL '3' DAY, in which the literal counts units of field.
func applyIntervalField(operand *expr.Expr, field string) *expr.Expr {
	text := strings.TrimSpace(operand.Value.Text())
	isInteger := operand.Type == types.Unknown && text != "" && strings.Trim(text, "+-0123456789") == ""
	rejectIf(!isInteger, "INTERVAL "+strings.ToUpper(field)+" with a value other than an integer literal")
	return expr.NewConstant(types.NewString(text+" "+field), types.Unknown)
}
