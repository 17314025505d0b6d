package planner

import (
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// An enum is a types.Type. A value of a domain has the base type, and only the binder knows its domain, for CREATE TABLE AS and pg_typeof.

// bindUserType returns nil if typeName is no enum or domain.
func (nr *nameResolver) bindUserType(typeName *pg.TypeName) *schema.UserType {
	found := nr.bindUserTypeElement(typeName)
	if found == nil || len(typeName.ArrayBounds) == 0 {
		return found
	}
	rejectIf(found.IsDomain, "an array of a domain")
	return &schema.UserType{Type: found.Type.Array()}
}

// bindUserTypeElement is bindUserType without the array bounds of typeName.
func (nr *nameResolver) bindUserTypeElement(typeName *pg.TypeName) *schema.UserType {
	names := parser.ListNames(typeName.Names)
	schemaName, name := strings.Join(names[:len(names)-1], "."), names[len(names)-1]
	if schemaName == "" && nr.isStored {
		schemaName = publicSchema
	}
	found := nr.values.findUserType(schemaName, name)
	if found == nil {
		return nil
	}
	nr.namedTypes = append(nr.namedTypes, QualifiedName{found.Schema, found.Name})
	if nr.literals != nil && len(names) == 1 && (found.Schema != publicSchema || nr.qualifiesPublic) {
		nr.edits.Types[typeName] = found.Schema
	}
	if len(typeName.Typmods) > 0 {
		fail(sqlerror.SyntaxError, "type modifier is not allowed for type %q", name)
	}
	return found
}

func (vr *valueResolver) findUserType(schemaName, name string) *schema.UserType {
	if userTypes, hasTypes := vr.catalog.(TypeCatalog); hasTypes {
		return userTypes.LookupType(schemaName, name)
	}
	if vr.rowTable == nil {
		return nil
	}
	for _, column := range vr.rowTable.Columns {
		if column.Domain.IsSame(&schema.UserType{Schema: schemaName, Name: name}) {
			return column.Domain
		} else if enum := column.Type.Enum; column.Type.Kind == types.KindEnum && enum.Schema == schemaName && enum.Name == name {
			return &schema.UserType{Schema: schemaName, Name: name, Type: column.Type.Element()}
		}
	}
	panic(newUnsupported(fmt.Sprintf("an index or a generated column that names the type %q, which no column of its table has,", name)))
}

// bindNullOfDomainArray returns nil unless cast is NULL::domain[], with which pg_dump declares the column of a view.
func (b *binder) bindNullOfDomainArray(cast *pg.TypeCast) *expr.Expr {
	if !cast.Arg.GetAConst().GetIsnull() || len(cast.TypeName.ArrayBounds) == 0 {
		return nil
	}
	if _, isBuiltIn := types.LookupName(getBuiltinName(cast.TypeName.Names)); isBuiltIn {
		return nil
	}
	element := b.names.bindUserTypeElement(cast.TypeName)
	if element == nil || !element.IsDomain || element.Type.IsArray {
		return nil
	}
	null := newNull(element.Type.WithoutModifier().Array())
	return b.values.declareType(null, DeclaredType{null.Type, element})
}

// castToDomain completes a cast to declared, which need not be a domain. value has its Type.
func (b *binder) castToDomain(s *scope, value *expr.Expr, declared *schema.UserType) *expr.Expr {
	if !declared.IsDomain {
		if b.values.domains[value] != nil || b.values.declaredTypes != nil {
			return new(*value)
		}
		return value
	}
	if declared.IsSame(b.values.domains[value]) {
		return value
	}
	if declared.HasConstraints() {
		value = b.calls.shareValue(s, value, 2+len(declared.Checks))
	}
	result := new(*value)
	require := func(condition *expr.Expr, violation *sqlerror.Error) {
		result = must(b.resolver.CallInternal(expr.Require, result, condition,
			expr.NewConstant(types.NewString(string(violation.Code)), types.Text), expr.NewConstant(types.NewString(violation.Message), types.Text)))
		result.Type = value.Type
	}
	if declared.NotNull {
		require(expr.NewNot(expr.NewIsNull(value)), NewDomainViolation(declared, ""))
	}
	for _, check := range b.bindDomainChecks(declared, value) {
		require(check.Condition, NewDomainViolation(declared, check.Name))
	}
	return b.values.recordDomain(result, declared)
}

// NewDomainViolation returns the error for the check of domain called checkName, or for its NOT NULL if that is empty.
func NewDomainViolation(domain *schema.UserType, checkName string) *sqlerror.Error {
	violation := sqlerror.New(sqlerror.NotNullViolation, "domain %s does not allow null values", domain.FormatName())
	if checkName != "" {
		violation = sqlerror.New(sqlerror.CheckViolation, "value for domain %s violates check constraint %q", domain.FormatName(), checkName)
	}
	violation.SchemaName, violation.ConstraintName = domain.Schema, checkName
	return violation
}

// bindDomainChecks binds the checks of domain for value.
func (b *binder) bindDomainChecks(domain *schema.UserType, value *expr.Expr) []Check {
	s := &scope{namespace: namespace{columns: []namedValue{{name: schema.DomainColumnName, value: value}}}, clause: clause{name: "check constraints"}}
	return mapSlice(domain.Checks, func(check schema.Check) Check {
		return bindStored(b, func() Check {
			return Check{Name: check.Name, Domain: domain, Condition: b.bindCondition(s, "CHECK", must(parser.ParseExpression(b.values.chargeStoredText(check.Expression))))}
		})
	})
}

// formatTypeOf returns the result of pg_typeof.
func (vr *valueResolver) formatTypeOf(value *expr.Expr) string {
	var schemaName, name, suffix string
	switch domain := vr.domains[value]; {
	case domain != nil:
		schemaName, name = domain.Schema, domain.Name
	case value.Type.Kind != types.KindEnum:
		return value.Type.WithoutModifier().String()
	case value.Type.IsArray:
		schemaName, name, suffix = value.Type.Enum.Schema, value.Type.Enum.Name, "[]"
	default:
		schemaName, name = value.Type.Enum.Schema, value.Type.Enum.Name
	}
	rejectIf(vr.catalog == nil, "pg_typeof of a user type in an index or a generated column")
	if visible := vr.findUserType("", name); visible != nil && visible.Schema == schemaName {
		return expr.QuoteIdentifier(name) + suffix
	}
	return expr.QuoteIdentifier(schemaName) + "." + expr.QuoteIdentifier(name) + suffix
}

// enumFunctions depend only on the type of their argument.
var enumFunctions = []string{"enum_first", "enum_last", "enum_range"}

func bindEnumFunction(name string, enum types.Type) *expr.Expr {
	if enum.Category() != types.CategoryEnum {
		fail(sqlerror.UndefinedFunction, "function %s(%s) does not exist", name, enum)
	}
	values := make([]types.Datum, len(enum.Enum.Labels))
	for i := range values {
		values[i] = types.NewInt(int64(i))
	}
	switch {
	case name == "enum_range":
		return expr.NewConstant(types.NewArray(values), enum.Array())
	case len(values) == 0:
		fail(sqlerror.ObjectNotInPrerequisiteState, "enum %s contains no values", enum)
	case name == "enum_last":
		return expr.NewConstant(values[len(values)-1], enum)
	}
	return expr.NewConstant(values[0], enum)
}

// RegTypeInputFunction names the function of the Catalog that reads a regtype and knows the user types.
const RegTypeInputFunction = "regtypein"

// convertRegType precedes a cast of operand to target. The casts between regtype and text know only the built-in types.
func (vr *valueResolver) convertRegType(operand *expr.Expr, target types.Type) *expr.Expr {
	switch {
	case target.Category() == types.CategoryString:
		return vr.nameRegType(operand)
	case target == types.RegType && (operand.Type == types.Unknown || operand.Type.Category() == types.CategoryString) && vr.hasUserTypes():
		return must(vr.resolver.Call(RegTypeInputFunction, operand))
	default:
		return operand
	}
}

// nameRegType converts value to text if it is a regtype that may be a user type.
func (vr *valueResolver) nameRegType(value *expr.Expr) *expr.Expr {
	if value.Type != types.RegType || !vr.hasUserTypes() {
		return value
	}
	return must(vr.resolver.Call("format_type", value, newNull(types.Int4)))
}

func (vr *valueResolver) hasUserTypes() bool {
	userTypes, hasTypes := vr.catalog.(TypeCatalog)
	return hasTypes && userTypes.HasUserTypes()
}
