package planner

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// valueResolver builds typed expressions, and owns what a statement knows of them beyond their expr.Expr.
type valueResolver struct {
	*environment
	// domains has the bound expressions whose type is a domain.
	domains map[*expr.Expr]*schema.UserType
	// declaredTypes is nil outside ListDeclaredTypes.
	declaredTypes map[*expr.Expr]DeclaredType
	// hasFoldedType is set once a call has become a constant that describes a type, such as the last label of an enum.
	hasFoldedType bool
	// rowTable is the table of BindComputedValues, whose columns have the only user types that it knows.
	rowTable          *schema.Table
	expansionSize     int
	volatileCallCount int
}

// callFunction resolves a scalar function. The bounds of an int2vector are one less than those of an array.
func (vr *valueResolver) callFunction(name string, arguments []*expr.Expr) *expr.Expr {
	if name == "substring" && len(arguments) == 3 && isString(arguments[1]) && isString(arguments[2]) &&
		(!isUntypedParameter(arguments[1]) || !isUntypedParameter(arguments[2])) {
		arguments = []*expr.Expr{arguments[0], must(vr.resolver.Call("similar_to_escape", arguments[1:]...))}
	}
	result := must(vr.resolver.Call(name, arguments...))
	if result.Function != nil && result.Function.Volatility == expr.Volatile {
		vr.volatileCallCount++
	}
	if (name == "array_lower" || name == "array_upper" || name == "array_position" && len(arguments) == 2) && arguments[0].Type == types.Int2Vector {
		return must(vr.resolver.Operator("-", result, newInteger(1)))
	}
	return result
}

func (vr *valueResolver) resolveUnknown(e *expr.Expr) *expr.Expr {
	return must(vr.resolver.ResolveUnknown(e))
}

// recordDomain returns value, which must not be shared yet. domain may be nil.
func (vr *valueResolver) recordDomain(value *expr.Expr, domain *schema.UserType) *expr.Expr {
	if domain != nil {
		if vr.domains == nil {
			vr.domains = map[*expr.Expr]*schema.UserType{}
		}
		vr.domains[value] = domain
	}
	return value
}

// inheritDomain is recordDomain with the domain that all of sources have, if there is one. It includes declareCommonType.
func (vr *valueResolver) inheritDomain(value *expr.Expr, sources ...*expr.Expr) *expr.Expr {
	vr.declareCommonType(value, sources...)
	domain := vr.domains[sources[0]]
	if domain == nil || slices.ContainsFunc(sources, func(source *expr.Expr) bool { return !domain.IsSame(vr.domains[source]) }) {
		return value
	}
	return vr.recordDomain(value, domain)
}

// reportGrowth charges memory that the statement's own text does not explain, and aborts binding after a cancellation.
func (vr *valueResolver) reportGrowth(sizeBytes int64) {
	if monitor := vr.resolver.Monitor; monitor != nil {
		must(0, monitor.Report(sizeBytes))
	}
}

// chargeStoredText precedes the parsing of text, which it returns.
func (vr *valueResolver) chargeStoredText(text string) string {
	vr.reportGrowth(parser.EstimateMemory(text))
	return text
}

// chargeExpansion counts nodeCount duplicated nodes against maxExpansionSize.
func (vr *valueResolver) chargeExpansion(nodeCount int) {
	if vr.expansionSize += nodeCount; vr.expansionSize > maxExpansionSize {
		fail(sqlerror.StatementTooComplex, "statement expands to more than %d nodes", maxExpansionSize)
	}
}

// chargeCopies accounts for copyCount further uses of e.
func (vr *valueResolver) chargeCopies(e *expr.Expr, copyCount int) {
	vr.chargeExpansion((logical.CountNodes(e) - 1) * copyCount)
}

// getParameterTypes returns the inferred parameter types after binding.
func (vr *valueResolver) getParameterTypes() []types.Type {
	for index, parameterType := range vr.resolver.ParameterTypes {
		if parameterType == types.Unknown {
			fail(sqlerror.IndeterminateDatatype, "could not determine data type of parameter $%d", index+1)
		}
	}
	return vr.resolver.ParameterTypes
}
