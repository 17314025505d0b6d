package planner

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/types"
)

// DeclaredType is the type that PostgreSQL gives a value. pg_dump creates a view with these before its query, which must then have the same ones.
// It may have another modifier than the type in which the value is computed, such as the length that pads min() of a char(n), or be a regclass that is sent as text.
type DeclaredType struct {
	Type types.Type
	// Domain is nil, or has Type as its base type.
	Domain *schema.UserType
}

// IsSame reports whether d and other denote one type.
func (d DeclaredType) IsSame(other DeclaredType) bool {
	if d.Domain != nil || other.Domain != nil {
		return d.Domain.IsSame(other.Domain)
	}
	return d.Type == other.Type
}

// ListDeclaredTypes returns the types of the columns of the stored query of a view.
func ListDeclaredTypes(catalog Catalog, query string) ([]DeclaredType, error) {
	return runBinder(catalog, "", nil, func(b *binder) []DeclaredType {
		b.names.isStored, b.values.declaredTypes = true, map[*expr.Expr]DeclaredType{}
		return mapSlice(listValues(b.bindSelect(nil, must(parser.ParseQuery(query)).GetSelectStmt()).columns), b.values.getDeclaredType)
	})
}

func (vr *valueResolver) getDeclaredType(value *expr.Expr) DeclaredType {
	if declared, isRecorded := vr.declaredTypes[value]; isRecorded {
		return declared
	}
	return DeclaredType{vr.resolveUnknown(value).Type.WithoutPadding(), vr.domains[value]}
}

// declareType returns value. It does nothing outside ListDeclaredTypes.
func (vr *valueResolver) declareType(value *expr.Expr, declared DeclaredType) *expr.Expr {
	if vr.declaredTypes != nil {
		vr.declaredTypes[value] = declared
	}
	return value
}

// haveSameDeclaredType is false without values, and if one is nil or has no type yet.
func (vr *valueResolver) haveSameDeclaredType(values []*expr.Expr) bool {
	return len(values) > 0 && !slices.ContainsFunc(values, func(value *expr.Expr) bool {
		return value == nil || value.Type == types.Unknown || !vr.getDeclaredType(value).IsSame(vr.getDeclaredType(values[0]))
	})
}

// declareCommonType gives value the declared type that all of sources have, or else no modifier.
func (vr *valueResolver) declareCommonType(value *expr.Expr, sources ...*expr.Expr) *expr.Expr {
	if vr.declaredTypes == nil {
		return value
	}
	plain := value.Type.WithoutPadding().WithoutModifier()
	if vr.haveSameDeclaredType(sources) && sources[0].Type.WithoutPadding().WithoutModifier() == plain {
		return vr.declareType(value, vr.getDeclaredType(sources[0]))
	}
	return vr.declareType(value, DeclaredType{Type: plain})
}

// domainPreservingFunctions return a value of their first argument, or of their ORDER BY, and are polymorphic in PostgreSQL.
var domainPreservingFunctions = []string{"lag", "lead", "first_value", "last_value", "nth_value", "mode", "percentile_disc"}

// declareResultType takes the result of an aggregate or window function, which has no modifier.
func (vr *valueResolver) declareResultType(result *expr.Expr, name string, arguments []*expr.Expr) *expr.Expr {
	if vr.declaredTypes == nil {
		return result
	}
	declared := DeclaredType{Type: result.Type.WithoutPadding().WithoutModifier()}
	if slices.Contains(domainPreservingFunctions, name) && !result.Type.IsArray {
		source := arguments[0]
		if name == "percentile_disc" {
			source = arguments[1]
		}
		declared.Domain = vr.getDeclaredType(source).Domain
		if (name == "lag" || name == "lead") && len(arguments) == 3 && !declared.Domain.IsSame(vr.getDeclaredType(arguments[2]).Domain) {
			declared.Domain = nil // The result has the common type of the value and the default.
		}
	}
	return vr.declareType(result, declared)
}

// declareModifier takes an element or an array of sources, whose modifier it keeps if they all have the same.
func (vr *valueResolver) declareModifier(value *expr.Expr, sources ...*expr.Expr) *expr.Expr {
	if vr.declaredTypes == nil || !vr.haveSameDeclaredType(sources) {
		return value
	}
	declared := DeclaredType{Type: value.Type.WithoutPadding()}
	declared.Type.Modifier = vr.getDeclaredType(sources[0]).Type.Modifier
	return vr.declareType(value, declared)
}

// declareNullIf takes the result and the first argument of NULLIF. The operator = reduces a domain to a type without a modifier.
func (vr *valueResolver) declareNullIf(result, value *expr.Expr) *expr.Expr {
	if vr.declaredTypes == nil || value.Type == types.Unknown || vr.getDeclaredType(value).Domain == nil {
		return vr.declareCommonType(result, value)
	}
	return vr.declareType(result, DeclaredType{Type: result.Type.WithoutPadding().WithoutModifier()})
}
