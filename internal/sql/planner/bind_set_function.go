package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// bindSetFunction binds a set-returning function in a select list. Its node defines the value and its position.
func (b *binder) bindSetFunction(s *scope, call *pg.FuncCall) *logical.Node {
	rejectIf(!s.allows(setFunctions), "a set-returning function in "+s.clause.name)
	node := b.bindTableFunction(s.enterClause("the arguments of another", s.clause.allows&^setFunctions), call, true)
	// An argument without columns would be evaluated once for all rows, and before any of them.
	node = logical.New(node.Operator.MapExpressions(b.calls.deferVolatile), node.Defined)
	current := node.Operator.(logical.TableFunction)
	for _, earlier := range s.query.setFunctions {
		function := earlier.Operator.(logical.TableFunction)
		if function.Function == current.Function && slices.EqualFunc(function.Arguments, current.Arguments, (*expr.Expr).Equal) {
			return earlier
		}
	}
	s.query.setFunctions = append(s.query.setFunctions, node)
	return node
}

// usesSetFunction reports whether any of expressions needs the result of one of functions.
func (pb *planBuilder) usesSetFunction(functions []*logical.Node, expressions ...*expr.Expr) bool {
	used := pb.collectInputColumns(expressions...)
	return slices.ContainsFunc(functions, func(function *logical.Node) bool { return used.Intersects(function.Outputs) })
}

// joinSetFunctions expands each row of input by the results of functions, which may be empty.
func (pb *planBuilder) joinSetFunctions(input *logical.Node, functions []*logical.Node) *logical.Node {
	if len(functions) == 0 {
		return input
	}
	zipped, _ := zipSetFunctions(functions)
	if !input.HasAtMostOneRow && !zipped.Outer.Intersects(input.Outputs) && containsOperator(input, definesOrder) {
		// An argument from input makes the join lateral, which keeps the order of its rows.
		first := functions[0].Operator.MapExpressions(func(argument *expr.Expr) *expr.Expr {
			return pb.deferColumn(argument.Type, deferredColumn{value: argument})
		})
		zipped, _ = zipSetFunctions(append([]*logical.Node{logical.New(first, functions[0].Defined)}, functions[1:]...))
	}
	return logical.NewJoin(plan.InnerJoin, pb.attachDeferred(input, zipped.Outer), zipped)
}

func definesOrder(operator logical.Operator) bool {
	switch operator.(type) {
	case logical.Sort, logical.Values, logical.TableFunction, logical.WorkTable:
		return true
	default:
		return false
	}
}

// zipSetFunctions joins the results of functions by position, and pads the shorter ones with NULL.
func zipSetFunctions(functions []*logical.Node) (zipped *logical.Node, position *expr.Expr) {
	zipped, position = functions[0], functions[0].Defined[1]
	for _, function := range functions[1:] {
		zipped = logical.NewJoin(plan.FullJoin, zipped, function, expr.NewCompare(expr.Equal, position, function.Defined[1]))
		position = &expr.Expr{Kind: expr.KindCoalesce, Type: types.Int8, Arguments: []*expr.Expr{position, function.Defined[1]}}
	}
	return zipped, position
}

// expandedElementFields names the fields of types.ExpandedElement.
var expandedElementFields = []string{"x", "n"}

// bindExpandArray binds information_schema._pg_expandarray, which JDBC calls on arrays of column numbers.
func (b *binder) bindExpandArray(s *scope, call *pg.FuncCall) *expr.Expr {
	requireScalarSyntax("_pg_expandarray", call)
	unnest := b.bindSetFunction(s, &pg.FuncCall{Funcname: []*pg.Node{pg.MakeStrNode(string(plan.Unnest))}, Args: call.Args})
	rejectIf(!unnest.Defined[0].Type.IsInteger(), "_pg_expandarray of an array other than one of integers")
	fields := must(b.resolver.Array(types.Int4, mapSlice(unnest.Defined, func(column *expr.Expr) *expr.Expr {
		return must(b.resolver.Coerce(column, types.Int4, expr.Assignment))
	})...))
	return must(b.resolver.Coerce(fields, types.ExpandedElement, expr.Explicit))
}

// bindField binds (value).name.
func (vr *valueResolver) bindField(value *expr.Expr, name string) *expr.Expr {
	index := slices.Index(expandedElementFields, name)
	rejectIf(value.Type != types.ExpandedElement || index < 0, "field selection")
	return must(vr.resolver.Call("subscript", value, newInteger(int64(index)+1)))
}
