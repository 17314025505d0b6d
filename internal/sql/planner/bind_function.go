package planner

import (
	"cmp"
	_ "embed"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// postgreSQLFunctions lists the names in PostgreSQL 15's pg_proc, except those that
// implement operators, types, aggregates and index methods.
//
//go:embed postgresql_functions.txt
var postgreSQLFunctions string

// rejectMissingFunction tells a function that Tessel lacks (0A000) from a misspelled one (42883).
func (vr *valueResolver) rejectMissingFunction(name string) {
	if vr.resolver.HasFunction(name) || plan.IsAggregate(name) || plan.IsWindowFunction(name) || isSetFunction(name) || isArrayAggregate(name) {
		return
	}
	_, isCast := types.LookupName(name)
	rejectIf(!isCast && slices.Contains(strings.Fields(postgreSQLFunctions), name), "function "+name)
}

func (b *binder) bindFunction(s *scope, call *pg.FuncCall) *expr.Expr {
	rejectIf(call.FuncVariadic, "VARIADIC")
	if slices.Equal(parser.ListNames(call.Funcname), []string{"information_schema", "_pg_expandarray"}) {
		return b.bindExpandArray(s, call)
	}
	name := getBuiltinName(call.Funcname)
	if s = s.allowRowArgument(name, call); name == "row_to_json" && s.hasJSONRow() {
		name = "to_json"
	}
	switch {
	case isRegressionAggregate(name):
		return b.bindRegression(s, name, call)
	case name == "pg_typeof" && len(call.Args) == 1:
		requireScalarSyntax(name, call)
		b.values.hasFoldedType = true
		typeName := expr.NewConstant(types.NewString(b.values.formatTypeOf(b.bindExpression(s, call.Args[0]))), types.Text)
		return b.values.declareType(typeName, DeclaredType{Type: types.RegType})
	case slices.Contains(enumFunctions, name) && len(call.Args) == 1:
		requireScalarSyntax(name, call)
		b.values.hasFoldedType = true
		return bindEnumFunction(name, b.bindExpression(s, call.Args[0]).Type)
	}
	b.values.rejectMissingFunction(name)
	if call.AggStar && name != string(plan.Count) && plan.IsAggregate(name) {
		fail(sqlerror.UndefinedFunction, "function %s() does not exist", name)
	}
	if name == string(plan.Count) && len(call.Args) == 0 && !call.AggStar {
		fail(sqlerror.WrongObjectType, "count(*) must be used to call a parameterless aggregate function")
	}
	switch {
	case isArrayAggregate(name):
		return b.bindArrayAggregate(s, name, call)
	case call.Over != nil:
		return b.bindWindowCall(s, name, call)
	case plan.IsAggregate(name):
		return b.bindAggregate(s, name, call)
	case plan.IsWindowFunction(name):
		rejectIf(call.AggWithinGroup, "the hypothetical-set aggregate "+name)
		fail(sqlerror.WrongObjectType, "window function %s requires an OVER clause", name)
	case isSetFunction(name):
		return b.values.convertSetElement(name, b.bindSetFunction(s, call).Defined[0])
	}
	start := b.calls.getCallPosition()
	arguments := b.bindExpressions(s, orderNamedArguments(name, call.Args))
	if name == "substring" && parser.HasEscapeBetweenParameters(b.source, call) {
		arguments[1] = b.values.resolveUnknown(arguments[1])
	}
	result := b.values.callFunction(name, arguments)
	requireScalarSyntax(name, call)
	b.calls.recordCall(s, result, start)
	return b.values.declareElementDomain(result, name, arguments)
}

// orderNamedArguments returns the arguments of make_interval by position. No other function takes named ones.
func orderNamedArguments(name string, arguments []*pg.Node) []*pg.Node {
	firstNamedIndex := slices.IndexFunc(arguments, func(argument *pg.Node) bool { return argument.GetNamedArgExpr() != nil })
	if name != "make_interval" || firstNamedIndex < 0 {
		return arguments
	}
	parameterNames := []string{"years", "months", "weeks", "days", "hours", "mins", "secs"}
	ordered := make([]*pg.Node, len(parameterNames))
	copy(ordered, arguments[:firstNamedIndex])
	for _, argument := range arguments[firstNamedIndex:] {
		named := argument.GetNamedArgExpr()
		index := slices.Index(parameterNames, named.GetName())
		if index < 0 || ordered[index] != nil {
			fail(sqlerror.UndefinedFunction, "the named arguments of make_interval must come last, and be distinct ones of %v", parameterNames)
		}
		ordered[index] = named.Arg
	}
	return mapSlice(ordered, func(argument *pg.Node) *pg.Node { return cmp.Or(argument, pg.MakeAConstIntNode(0, -1)) })
}

func isString(e *expr.Expr) bool {
	return e.Type == types.Unknown || e.Type.Category() == types.CategoryString
}

func isUntypedParameter(e *expr.Expr) bool {
	return e.Kind == expr.KindParameter && e.Type == types.Unknown
}

// requireScalarSyntax rejects the parts of a call that only an aggregate may have.
func requireScalarSyntax(name string, call *pg.FuncCall) {
	if call.AggStar || call.AggDistinct || call.AggFilter != nil || len(call.AggOrder) > 0 || call.Over != nil {
		fail(sqlerror.WrongObjectType, "*, DISTINCT, ORDER BY, FILTER or OVER specified, but %s is not an aggregate function", name)
	}
}

const aggregateArguments = "the arguments of an aggregate function"

func (b *binder) bindAggregate(s *scope, name string, node *pg.FuncCall) *expr.Expr {
	inner := s.enterClause(aggregateArguments, s.clause.allows&subqueries)
	arguments := b.bindExpressions(inner, node.Args)
	filter := b.bindAggregateFilter(s.enterClause("FILTER", inner.clause.allows), node.AggFilter)
	// Partial states, sort keys and grouping sets repeat the inputs, so each volatile one is computed beforehand.
	original := arguments
	if !node.AggWithinGroup {
		arguments = mapSlice(arguments, func(argument *expr.Expr) *expr.Expr { return b.calls.deferFilteredVolatile(filter, argument) })
	}
	orderBy := b.bindSortKeys(node.AggOrder, func(keyNode *pg.Node) *expr.Expr {
		return s.bindSharedClause(keyNode, func() *expr.Expr {
			key := b.bindTyped(inner, keyNode)
			if index := slices.IndexFunc(original, key.Equal); index >= 0 && !node.AggWithinGroup {
				return arguments[index]
			}
			return b.calls.deferFilteredVolatile(filter, key)
		})
	})
	if node.AggWithinGroup != plan.AggregateFunction(name).IsOrderedSet() {
		fail(sqlerror.WrongObjectType, "WITHIN GROUP is required for ordered-set aggregates and not allowed for others, such as in this call of %s", name)
	}
	if node.AggWithinGroup {
		arguments = append(arguments, listSortExpressions(orderBy)...)
	}
	if node.AggDistinct {
		requireComparable(arguments...)
		for _, key := range orderBy {
			if !slices.ContainsFunc(arguments, key.Expr.Equal) {
				fail(sqlerror.InvalidColumnReference, "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list")
			}
		}
	}
	call, convertResult := b.values.resolveAggregate(name, arguments)
	if call.Function == plan.Mode || (node.AggDistinct && call.Function != plan.Count) {
		rejectComparisonKeys(name, arguments)
	}
	if node.AggDistinct && len(orderBy) == 0 && call.Type.Kind == types.KindPaddedChar {
		orderBy = []plan.SortKey{{Expr: call.Arguments[0]}} // The implicit order of DISTINCT would compare the padding.
	}
	call.IsDistinct, call.OrderBy, call.Filter = node.AggDistinct, orderBy, filter
	return b.values.declareResultType(convertResult(b.builder.addAggregate(s, call)), name, arguments)
}

// bindAggregateFilter binds a FILTER clause, which may be nil, to a condition that is not volatile.
func (b *binder) bindAggregateFilter(s *scope, node *pg.Node) *expr.Expr {
	return s.bindSharedClause(node, func() *expr.Expr { return b.calls.deferVolatile(b.bindCondition(s, "FILTER", node)) })
}

// deferFilteredVolatile is deferVolatile for a value that only the rows that pass filter, which may be nil, evaluate.
func (ct *callTracker) deferFilteredVolatile(filter, value *expr.Expr) *expr.Expr {
	if value.IsVolatile() {
		return ct.deferVolatile(expr.NewGuarded(filter, value))
	}
	return value
}

// bindSharedClause returns the result of bind, or with sharedClauses its first result for node.
func (s *scope) bindSharedClause(node *pg.Node, bind func() *expr.Expr) *expr.Expr {
	if s.sharedClauses == nil {
		return bind()
	}
	if s.sharedClauses[node] == nil {
		s.sharedClauses[node] = bind()
	}
	return s.sharedClauses[node]
}

// resolveAggregate returns the call of a plain or window aggregate, and the conversion that its result column needs.
func (vr *valueResolver) resolveAggregate(name string, arguments []*expr.Expr) (call plan.AggregateCall, convertResult logical.Rewriter) {
	if (name == "min" || name == "max") && len(arguments) == 1 && arguments[0].Type == (types.Type{Kind: types.KindPaddedChar}) {
		return must(plan.ResolveAggregate(vr.resolver, name, []*expr.Expr{expr.MarkPadding(arguments[0])})), expr.UnmarkPadding
	}
	if call = must(plan.ResolveAggregate(vr.resolver, name, arguments)); call.Function == plan.Min || call.Function == plan.Max {
		rejectComparisonKeys(name, call.Arguments)
	}
	if call.Type.Kind == types.KindChar {
		call.Type.Modifier = call.Arguments[len(call.Arguments)-1].Type.Modifier // The length determines the padding.
	}
	return call, func(result *expr.Expr) *expr.Expr { return result }
}

// isArrayAggregate reports whether name is an aggregate with an array form.
func isArrayAggregate(name string) bool {
	return slices.Contains([]string{"json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg"}, name)
}

// bindArrayAggregate applies the array form of an aggregate to the array_agg of each argument.
// The arrays correspond, because one aggregate node sees each row once for all its calls.
func (b *binder) bindArrayAggregate(s *scope, name string, call *pg.FuncCall) *expr.Expr {
	b.values.chargeExpansion(proto.Size(call))
	rejectIf(call.AggDistinct && len(call.Args) > 1, "DISTINCT in "+name)
	if name == "json_agg" && s.hasJSONRow() {
		name = expr.RowsJSON
	}
	s = new(*s)
	s.sharedClauses = map[*pg.Node]*expr.Expr{}
	return must(b.resolver.CallInternal(name, mapSlice(call.Args, func(argument *pg.Node) *expr.Expr {
		return b.bindFunction(s, replaceFunction(call, plan.ArrayAgg, argument))
	})...))
}

// replaceFunction returns a call of function with the DISTINCT, ORDER BY, FILTER and OVER clauses of call.
func replaceFunction(call *pg.FuncCall, function plan.AggregateFunction, arguments ...*pg.Node) *pg.FuncCall {
	return &pg.FuncCall{
		Funcname: []*pg.Node{pg.MakeStrNode(string(function))}, Args: arguments, Location: call.Location,
		AggDistinct: call.AggDistinct, AggOrder: call.AggOrder, AggWithinGroup: call.AggWithinGroup, AggFilter: call.AggFilter, Over: call.Over,
	}
}

// isSetFunction reports whether name is a set-returning function, of the executor or with an array form.
func isSetFunction(name string) bool {
	return plan.IsTableFunction(name) || isJSONFunction(name, "array_elements", "array_elements_text", "object_keys") ||
		slices.Contains([]string{"string_to_table", "regexp_split_to_table", "regexp_matches"}, name) || isCatalogSetFunction(name)
}

// convertSetElement returns the result of a set-returning function, given an element of its array form.
func (vr *valueResolver) convertSetElement(name string, element *expr.Expr) *expr.Expr {
	if name == "regexp_matches" {
		return must(vr.resolver.Coerce(element, types.Text.Array(), expr.Explicit))
	}
	return element
}

// bindTableFunction binds a call of a set-returning function to a node without inputs.
func (b *binder) bindTableFunction(s *scope, call *pg.FuncCall, hasOrdinality bool) *logical.Node {
	name := getBuiltinName(call.Funcname)
	rejectIf(call.FuncVariadic, "VARIADIC")
	rejectIf(name == string(plan.Unnest) && len(call.Args) > 1, "unnest with several arguments outside FROM")
	requireScalarSyntax(name, call)
	arguments := b.bindExpressions(s, call.Args)
	if name == string(plan.GenerateSubscripts) && len(arguments) == 2 && arguments[0].Type == types.Int2Vector {
		name, arguments = string(plan.GenerateSeries), []*expr.Expr{
			b.values.callFunction("array_lower", arguments), b.values.callFunction("array_upper", arguments),
		}
	}
	if isCatalogSetFunction(name) {
		name, arguments = string(plan.Unnest), []*expr.Expr{b.values.callFunction(catalogArrayFunctions[name], arguments)}
	} else if !plan.IsTableFunction(name) {
		elements := must(b.resolver.CallInternal(name, arguments...))
		if isJSONFunction(name, "to_record") {
			// It does not return a set, so NULL has one row too.
			elements = must(b.resolver.Coalesce(elements, expr.NewConstant(types.NewArray([]types.Datum{types.Null}), elements.Type)))
		}
		name, arguments = string(plan.Unnest), []*expr.Expr{elements}
	}
	overload := must(plan.ResolveTableFunction(b.resolver, name, arguments))
	columns := []*expr.Expr{b.values.declareElementDomain(b.builder.columns.NewColumn(overload.Result), name, arguments)}
	if hasOrdinality {
		columns = append(columns, b.builder.columns.NewColumn(types.Int8))
	}
	return logical.New(logical.TableFunction{Function: plan.TableFunction(name), Arguments: overload.Arguments}, columns)
}
