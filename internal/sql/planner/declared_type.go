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
	// Domain is nil, or has Type as its base type, or the element of Type for an array of a domain.
	Domain *schema.UserType
}

// IsDomainArray reports whether d is an array of a domain, which Tessel computes as an array of the base type.
func (d DeclaredType) IsDomainArray() bool {
	return d.Domain != nil && d.Type.IsArray && !d.Domain.Type.IsArray
}

// IsSame reports whether d and other denote one type.
func (d DeclaredType) IsSame(other DeclaredType) bool {
	if d.Domain != nil || other.Domain != nil {
		return d.Domain.IsSame(other.Domain) && d.Type.IsArray == other.Type.IsArray
	}
	return d.Type == other.Type
}

// IsReplaceableBy reports whether the column of a view may change from d to other. A base type may become its domain,
// because the dumps of releases up to 0.5.2 declare an array of a domain, and its element, with the base type.
func (d DeclaredType) IsReplaceableBy(other DeclaredType) bool {
	return d.IsSame(other) || d.Domain == nil && other.Domain != nil && d.Type.WithoutModifier() == other.Type.WithoutModifier()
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
	// Unlike a domain, its array is also the type of the literals beside it.
	if typed := listTypedValues(sources); len(typed) > 0 && vr.getDeclaredType(typed[0]).IsDomainArray() {
		sources = typed
	}
	if vr.haveSameDeclaredType(sources) && sources[0].Type.WithoutPadding().WithoutModifier() == plain {
		return vr.declareType(value, vr.getDeclaredType(sources[0]))
	}
	return vr.declareType(value, DeclaredType{Type: plain})
}

func listTypedValues(values []*expr.Expr) []*expr.Expr {
	return slices.DeleteFunc(slices.Clone(values), func(value *expr.Expr) bool { return value == nil || value.Type == types.Unknown })
}

// elementPreservingFunctions return the elements of their arguments, as an array or, for unnest, as rows.
var elementPreservingFunctions = []string{"||", "array_append", "array_prepend", "array_cat", "array_remove", "array_replace", "unnest"}

// declareElementDomain takes the result of the function or operator name. It has the domain that all arguments have, or their elements.
func (vr *valueResolver) declareElementDomain(result *expr.Expr, name string, arguments []*expr.Expr) *expr.Expr {
	if vr.declaredTypes == nil || !slices.Contains(elementPreservingFunctions, name) || !result.Type.IsArray && name != "unnest" {
		return result
	}
	domains := mapSlice(listTypedValues(arguments), func(argument *expr.Expr) *schema.UserType { return vr.getDeclaredType(argument).Domain })
	if len(domains) == 0 || domains[0] == nil || domains[0].Type.IsArray || slices.ContainsFunc(domains, func(domain *schema.UserType) bool { return !domain.IsSame(domains[0]) }) {
		return result
	}
	return vr.declareType(result, DeclaredType{result.Type.WithoutPadding().WithoutModifier(), domains[0]})
}

// domainPreservingFunctions return values of their first argument, or of their ORDER BY, and are polymorphic in PostgreSQL.
var domainPreservingFunctions = []string{"lag", "lead", "first_value", "last_value", "nth_value", "mode", "percentile_disc", "array_agg"}

// declareResultType takes the result of an aggregate or window function, which has no modifier.
func (vr *valueResolver) declareResultType(result *expr.Expr, name string, arguments []*expr.Expr) *expr.Expr {
	if vr.declaredTypes == nil {
		return result
	}
	declared := DeclaredType{Type: result.Type.WithoutPadding().WithoutModifier()}
	if slices.Contains(domainPreservingFunctions, name) || (name == "min" || name == "max") && vr.getDeclaredType(arguments[0]).IsDomainArray() {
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

// declareModifier takes an element or an array of sources, whose modifier and domain it keeps if they all have the same.
func (vr *valueResolver) declareModifier(value *expr.Expr, sources ...*expr.Expr) *expr.Expr {
	if vr.declaredTypes == nil || !vr.haveSameDeclaredType(sources) {
		return value
	}
	declared := DeclaredType{Type: value.Type.WithoutPadding()}
	source := vr.getDeclaredType(sources[0])
	if declared.Type.Modifier = source.Type.Modifier; source.Domain != nil && !source.Domain.Type.IsArray {
		declared.Domain = source.Domain
	}
	return vr.declareType(value, declared)
}

// declareNullIf takes the result and the first argument of NULLIF. The operator = reduces a domain to a type without a modifier.
func (vr *valueResolver) declareNullIf(result, value *expr.Expr) *expr.Expr {
	if vr.declaredTypes == nil || value.Type == types.Unknown || vr.getDeclaredType(value).Domain == nil || vr.getDeclaredType(value).IsDomainArray() {
		return vr.declareCommonType(result, value)
	}
	return vr.declareType(result, DeclaredType{Type: result.Type.WithoutPadding().WithoutModifier()})
}
