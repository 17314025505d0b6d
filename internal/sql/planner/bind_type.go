package planner

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// unsupportedTypes lists built-in types of PostgreSQL that Tessel lacks.
const unsupportedTypes = " bit varbit timetz money cidr macaddr xml point line box circle polygon path" +
	" tsvector tsquery int4range int8range numrange tsrange tstzrange daterange record "

// intervalFields maps the parser's bit mask of INTERVAL '1' DAY to the unit.
var intervalFields = map[int32]string{1 << 1: "month", 1 << 2: "year", 1 << 3: "day", 1 << 10: "hour", 1 << 11: "minute", 1 << 12: "second"}

const allIntervalFields = 0x7FFF

// bindTypeName resolves a type name other than a domain with constraints.
func (b *binder) bindTypeName(typeName *pg.TypeName) types.Type {
	found := b.resolveTypeName(typeName)
	rejectIf(found.NotNull || len(found.Checks) > 0, "a domain with constraints in this position")
	return found.Type
}

// findUserType returns nil if there is no such enum or domain.
func (b *binder) findUserType(typeName *pg.TypeName) *schema.UserType {
	names := append([]string{""}, parser.ListNames(typeName.Names)...)
	schemaName, name := strings.Join(names[1:len(names)-1], "."), names[len(names)-1]
	if schemaName == "" && b.isStored {
		schemaName = publicSchema
	}
	if b.catalog == nil {
		for i := 0; b.rowTable != nil && i < len(b.rowTable.Columns); i++ {
			if found := b.rowTable.Columns[i].Type; found.Kind == types.KindEnum && found.Enum.Schema == schemaName && found.Enum.Name == name {
				return &schema.UserType{Type: found}
			}
		}
		return nil
	}
	found, foundSchema := b.catalog.LookupType(schemaName, name)
	if found != nil && b.literals != nil && (foundSchema != publicSchema || b.qualifiesPublic) {
		b.edits.Types[typeName] = foundSchema
	}
	if found != nil {
		found = new(*found)
		found.Name = schema.TypeName{Schema: foundSchema, Name: name}
	}
	return found
}

func (b *binder) recordDomain(value *expr.Expr, domain schema.TypeName) {
	if b.domains == nil {
		b.domains = map[*expr.Expr]schema.TypeName{}
	}
	b.domains[value] = domain
}

// bindTypeOf binds pg_typeof. No regtype value stands for an enum or a domain, so their names have the type text.
func (b *binder) bindTypeOf(value *expr.Expr) *expr.Expr {
	name, isUserType := b.domains[value]
	for other := range b.domains {
		// Some expressions, such as COALESCE and UNION, pass a domain on.
		rejectIf(!isUserType && (value.Kind != expr.KindCall || value.Type.IsArray) && other.Type.Kind == value.Type.Kind, "pg_typeof of an expression that may have a domain")
	}
	if !isUserType && value.Type.Kind == types.KindEnum {
		name, isUserType = schema.TypeName{Schema: value.Type.Enum.Schema, Name: value.Type.Enum.Name}, true
	}
	if !isUserType {
		return expr.NewConstant(types.NewInt(int64(value.Type.OID())), types.RegType)
	}
	rejectIf(b.catalog == nil, "pg_typeof in this position")
	text := expr.QuoteIdentifier(name.Name)
	if _, visibleSchema := b.catalog.LookupType("", name.Name); visibleSchema != name.Schema {
		text = expr.QuoteIdentifier(name.Schema) + "." + text
	}
	if value.Type.IsArray && b.domains[value] != name {
		text += "[]"
	}
	return expr.NewConstant(types.NewString(text), types.Text)
}

// checkDomainValue evaluates the constraints of a domain, which a cast can do only for a constant.
func (b *binder) checkDomainValue(domain *schema.UserType, typeName *pg.TypeName, value *expr.Expr) {
	if !domain.NotNull && len(domain.Checks) == 0 {
		return
	}
	rejectIf(value.Kind != expr.KindConstant, "a cast of a value other than a literal to a domain with constraints")
	name := getBuiltinName(typeName.Names)
	if domain.NotNull && value.Value.IsNull() {
		fail(sqlerror.NotNullViolation, "domain %s does not allow null values", name)
	}
	for _, check := range must(BindChecks(b.catalog, domain.ToTable())) {
		if holds := must(check.Condition.Evaluate(&expr.Environment{}, []types.Datum{value.Value})); !holds.IsNull() && !holds.Bool() {
			fail(sqlerror.CheckViolation, "value for domain %s violates check constraint %q", name, check.Name)
		}
	}
}

// resolveTypeName returns a built-in type as a UserType with only a Type.
func (b *binder) resolveTypeName(typeName *pg.TypeName) *schema.UserType {
	rejectIf(typeName.Setof, "SETOF")
	rejectIf(typeName.PctType, "%TYPE")
	name := getBuiltinName(typeName.Names)
	found, exists := types.LookupName(name)
	if !exists {
		if userType := b.findUserType(typeName); userType != nil {
			rejectIf(len(typeName.Typmods) > 0 || userType.IsDomain && len(typeName.ArrayBounds) > 0, "an array of a domain, or a modifier of a user type,")
			if len(typeName.ArrayBounds) > 0 {
				return &schema.UserType{Type: userType.Type.Array()}
			}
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
