package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// maxTargetCount limits a select list, as in PostgreSQL.
const maxTargetCount = 1664

// relation is a bound query.
type relation struct {
	node *logical.Node
	// columns are expressions over the outputs of node and over deferred columns. A
	// literal or parameter may still have an unknown type, which UNION or INSERT resolves.
	columns []namedValue
}

// projectStatefulCalls is projectRelation for only the columns with stateful calls or lazy subqueries, or beside set_config for all that may read TimeZone.
func (pb *planBuilder) projectStatefulCalls(query relation) relation {
	values := listValues(query.columns)
	changesSettings := slices.ContainsFunc(values, func(value *expr.Expr) bool {
		return value.Contains(func(e *expr.Expr) bool { return isCallOf(e, "set_config") })
	})
	lazyColumns := findSideEffects(pb.initPlans)
	isOrdered := func(value *expr.Expr) bool {
		return value.HasStatefulCall() || changesSettings && len(value.Arguments) > 0 || !lazyColumns.IsEmpty() && !logical.CollectColumns(value).Intersect(lazyColumns).IsEmpty()
	}
	node, columns := pb.project(query.node, slices.DeleteFunc(slices.Clone(values), func(value *expr.Expr) bool { return !isOrdered(value) }))
	for i, value := range values {
		if isOrdered(value) {
			values[i], columns = columns[0], columns[1:]
		}
	}
	return relation{node, replaceValues(query.columns, values)}
}

// queryState collects what the expressions of one SELECT need from the nodes
// between its FROM clause and its select list.
type queryState struct {
	from source
	// sharedSubqueries is nil without GROUP BY and DISTINCT.
	sharedSubqueries map[subqueryKey]sharedSubquery
	grouping
	windowing
	// setFunctions holds the set-returning functions of the select list, which are joined laterally to its rows.
	setFunctions []*logical.Node
	// hasInlinedSubquery is set once inlineSubquery has relied on the SELECT having one row.
	hasInlinedSubquery bool
}

// selection is a SELECT before DISTINCT, ORDER BY and LIMIT apply.
type selection struct {
	relation
	sortKeys   []plan.SortKey
	distinctOn []*expr.Expr
	isDistinct bool
	// setFunctions holds the set-returning functions of the select list, which node does not include yet.
	setFunctions []*logical.Node
}

// mapExpressions rewrites the expressions of s, but not its node.
func (s *selection) mapExpressions(rewrite logical.Rewriter) {
	s.columns = replaceValues(s.columns, rewrite.ApplyAll(listValues(s.columns)))
	s.distinctOn = rewrite.ApplyAll(s.distinctOn)
	s.sortKeys = rewrite.ApplyToKeys(s.sortKeys)
}

// bindSelect binds a query that is not the statement itself.
func (b *binder) bindSelect(outer *scope, statement *pg.SelectStmt) relation {
	if len(statement.LockingClause) > 0 {
		return b.bindLockingSubquery(outer, statement)
	}
	mayRecheck := b.mayRecheck
	b.mayRecheck = false
	query, _ := b.bindQuery(outer, statement)
	b.mayRecheck = mayRecheck
	return query
}

// bindQuery binds any form of SELECT. state is nil for VALUES and set operations.
func (b *binder) bindQuery(enclosing *scope, statement *pg.SelectStmt) (query relation, state *queryState) {
	b.values.reportGrowth(0)
	b.countRelation()
	rejectIf(statement.IntoClause != nil, "SELECT INTO inside another statement")
	outer := b.bindWith(enclosing, statement)
	var result selection
	switch {
	case statement.Larg != nil:
		result = b.bindResultOrder(outer, b.bindSetOperation(outer, statement), statement.SortClause)
	case len(statement.ValuesLists) > 0:
		result = b.bindResultOrder(outer, b.bindValues(outer, statement.ValuesLists), statement.SortClause)
	default:
		state = &queryState{from: b.bindQuerySource(outer, statement)}
		result = b.bindSimpleSelect(&scope{parent: outer, namespace: state.from.namespace, query: state}, statement)
	}
	return b.builder.finishWith(outer, enclosing, b.finishSelection(outer, result, statement)), state
}

func (b *binder) bindResultOrder(outer *scope, query relation, sortClause []*pg.Node) selection {
	s := &scope{parent: outer, namespace: namespace{columns: query.columns}, clause: clause{name: "ORDER BY of a set operation or VALUES"}}
	return selection{relation: query, sortKeys: b.bindSortKeys(sortClause, func(node *pg.Node) *expr.Expr {
		return b.bindOutputReference(s, query.columns, node)
	})}
}

func (b *binder) bindSimpleSelect(s *scope, statement *pg.SelectStmt) selection {
	state := s.query
	const allFeatures = subqueries | aggregates | windowFunctions | setFunctions
	if len(statement.GroupClause)+len(statement.DistinctClause) > 0 {
		state.sharedSubqueries = map[subqueryKey]sharedSubquery{}
	}
	b.defineWindows(s, statement.WindowClause)
	var result selection
	result.columns = b.bindTargets(s.enterClause("SELECT", allFeatures), statement.TargetList)
	if len(statement.SortClause)+len(statement.DistinctClause)+len(statement.GroupClause) > 0 {
		separateVolatileOutputs(result.columns)
	}
	result.node = b.builder.addFilter(state.from.node, b.bindCondition(s.enterClause("WHERE", subqueries), "WHERE", statement.WhereClause))
	having := b.bindCondition(s.enterClause("HAVING", subqueries|aggregates), "HAVING", statement.HavingClause)
	b.bindGroupBy(s.enterClause("GROUP BY", subqueries), result.columns, statement)
	result.sortKeys = b.bindSortKeys(statement.SortClause, func(node *pg.Node) *expr.Expr {
		return b.bindOutputReference(s.enterClause("ORDER BY", allFeatures), result.columns, node)
	})
	for _, node := range statement.DistinctClause {
		if node.GetNode() == nil {
			result.isDistinct = true
		} else {
			result.distinctOn = append(result.distinctOn, b.bindOutputReference(s.enterClause("DISTINCT ON", allFeatures), result.columns, node))
		}
	}
	b.calls.detachCalls(slices.Concat(result.listKeys(), state.groupKeys)...)
	if len(b.calls.statefulCalls) > 0 && len(result.listKeys()) > 0 {
		b.calls.callList.detach("current_setting", len(b.calls.statefulCalls)) // PostgreSQL may run it before the sort.
	}
	if len(state.setFunctions) > 0 {
		if state.hasInlinedSubquery {
			rejectCall("a subquery that uses a sequence or a setting beside a set-returning function", withItemHint)
		}
		b.calls.detachCalls(listValues(result.columns)...) // PostgreSQL evaluates them once more than it returns them.
	}

	rewrite := logical.Rewriter(func(e *expr.Expr) *expr.Expr { return e })
	if state.isGrouped = state.isGrouped || having != nil; state.isGrouped {
		rewrite = func(e *expr.Expr) *expr.Expr { return b.builder.rewriteOverGroups(state, e) }
		result.node = b.builder.projectGroupKeys(state, result.node)
		// Rewriting may add columns that depend on a grouped primary key, so it comes first.
		having = rewrite.Apply(having)
		result.mapExpressions(rewrite)
		for _, call := range state.calls {
			if call.Function.IsOrderedSet() {
				rewrite.ApplyAll(call.Arguments[:len(call.Arguments)-1]) // The direct arguments must be grouped.
			}
		}
	}
	for i, window := range state.windows {
		state.windows[i].operator = window.operator.MapExpressions(rewrite).(logical.Window)
	}
	for i, function := range state.setFunctions {
		state.setFunctions[i] = logical.New(function.Operator.MapExpressions(rewrite), function.Defined)
	}

	if state.isGrouped {
		result.node = b.builder.addFilter(b.builder.addGrouping(state, result.node), having)
		b.names.recordGroupedTables(state.groupedTables)
	}
	for _, window := range state.windows {
		result.node = b.builder.addNode(window.operator, window.columns, result.node)
	}
	result.setFunctions = state.setFunctions
	return result
}

// separateVolatileOutputs gives each repetition of a volatile output its own Index, which only Equal reads. Sorting
// and grouping would otherwise take it for the first one, and evaluate both once.
func separateVolatileOutputs(outputs []namedValue) {
	seenByText := map[string][]*expr.Expr{}
	for i, value := range listValues(outputs) {
		if !value.IsVolatile() {
			continue
		}
		if text := value.String(); slices.ContainsFunc(seenByText[text], value.Equal) {
			outputs[i].value = new(*value)
			outputs[i].value.Index = i
		} else {
			seenByText[text] = append(seenByText[text], value)
		}
	}
}

// bindTargets binds a select list or a RETURNING list.
func (b *binder) bindTargets(s *scope, targets []*pg.Node) []namedValue {
	columns := []namedValue{}
	for _, node := range targets {
		target := node.GetResTarget()
		if reference := target.Val.GetColumnRef(); isStar(reference) {
			columns, b.builder.usesAllColumns = append(columns, s.expandStar(reference)...), true
			if target.Name == CopyStarName {
				columns = omitGeneratedColumns(columns, s.entries[0].table)
			}
		} else {
			columns = append(columns, namedValue{value: b.bindExpression(s, target.Val), name: b.nameTarget(target)})
		}
		if len(columns) > maxTargetCount {
			fail(sqlerror.TooManyColumns, "target lists can have at most %d entries", maxTargetCount)
		}
	}
	return columns
}

// getBareName returns the name of an unqualified column reference, or "".
func getBareName(node *pg.Node) string {
	if fields := node.GetColumnRef().GetFields(); len(fields) == 1 {
		return fields[0].GetString_().GetSval()
	}
	return ""
}

// bindOutputReference binds an item of ORDER BY, DISTINCT ON or GROUP BY: the name
// or position of one of outputs, or an expression. If it is an output of unknown
// type, that output becomes text.
func (b *binder) bindOutputReference(s *scope, outputs []namedValue, node *pg.Node) *expr.Expr {
	b.current = node
	index := findOutput(s, outputs, node)
	var value *expr.Expr
	if index < 0 {
		value = b.bindTyped(s, node)
	} else {
		value = b.values.resolveUnknown(outputs[index].value)
		outputs[index].value = value
	}
	requireComparable(value)
	b.current = nil
	return value
}

// findOutput returns the index of the one of outputs whose name or position node is, or -1.
func findOutput(s *scope, outputs []namedValue, node *pg.Node) int {
	index := -1
	if literal := node.GetAConst(); literal != nil {
		if literal.GetIval() == nil {
			fail(sqlerror.SyntaxError, "non-integer constant in %s", s.clause.name)
		}
		if index = int(literal.GetIval().Ival) - 1; index < 0 || index >= len(outputs) {
			fail(sqlerror.InvalidColumnReference, "%s position %d is not in select list", s.clause.name, index+1)
		}
	}
	for i, output := range outputs {
		if output.name == getBareName(node) {
			if index >= 0 && !outputs[index].value.Equal(output.value) {
				fail(sqlerror.AmbiguousColumn, "%s %q is ambiguous", s.clause.name, output.name)
			}
			index = i
		}
	}
	return index
}

// requireComparable rejects values that cannot be sorted or grouped.
func requireComparable(values ...*expr.Expr) {
	for _, value := range values {
		must(value, expr.CheckComparable(value.Type))
	}
}

// rejectComparisonKeys is requireComparable for an operator that does not support the comparison keys of jsonb.
func rejectComparisonKeys(construct string, values []*expr.Expr) {
	requireComparable(values...)
	for _, value := range values {
		rejectIf(value.Type == types.JSONB, construct+" on type "+value.Type.String())
	}
}

func (b *binder) bindSortKeys(items []*pg.Node, bindKey func(*pg.Node) *expr.Expr) []plan.SortKey {
	return mapSlice(items, func(item *pg.Node) plan.SortKey {
		sortBy := item.GetSortBy()
		rejectIf(sortBy.SortbyDir == pg.SortByDir_SORTBY_USING, "ORDER BY ... USING")
		key := plan.SortKey{Expr: bindKey(sortBy.Node), IsDescending: sortBy.SortbyDir == pg.SortByDir_SORTBY_DESC}
		key.NullsFirst = sortBy.SortbyNulls == pg.SortByNulls_SORTBY_NULLS_FIRST ||
			(sortBy.SortbyNulls != pg.SortByNulls_SORTBY_NULLS_LAST && key.IsDescending)
		requireComparable(key.Expr)
		return key
	})
}

func listSortExpressions(keys []plan.SortKey) []*expr.Expr {
	return mapSlice(keys, func(key plan.SortKey) *expr.Expr { return key.Expr })
}

// checkDistinctOrder enforces that ORDER BY agrees with DISTINCT [ON].
func (s *selection) checkDistinctOrder() {
	unsorted := slices.Clone(s.distinctOn)
	for _, key := range listSortExpressions(s.sortKeys) {
		if s.isDistinct && !slices.ContainsFunc(listValues(s.columns), key.Equal) {
			fail(sqlerror.InvalidColumnReference, "for SELECT DISTINCT, ORDER BY expressions must appear in select list")
		}
		if len(unsorted) > 0 && !slices.ContainsFunc(s.distinctOn, key.Equal) {
			fail(sqlerror.InvalidColumnReference, "SELECT DISTINCT ON expressions must match initial ORDER BY expressions")
		}
		unsorted = slices.DeleteFunc(unsorted, key.Equal)
	}
}

func (s *selection) listKeys() []*expr.Expr {
	return slices.Concat(listSortExpressions(s.sortKeys), s.distinctOn)
}

// projectKeys computes keys in the node of s, and replaces the equal expressions of s by their columns.
func (pb *planBuilder) projectKeys(s *selection, keys []*expr.Expr) {
	if len(keys) == 0 {
		return
	}
	var keyColumns []*expr.Expr
	s.node, keyColumns = pb.project(s.node, keys)
	s.mapExpressions(func(e *expr.Expr) *expr.Expr {
		pb.values.reportGrowth(0)
		if index := slices.IndexFunc(keys, e.Equal); index >= 0 {
			return keyColumns[index]
		}
		return e
	})
}

// finishSelection applies DISTINCT, ORDER BY and LIMIT. Outputs that they do not
// need stay unevaluated, so they are computed only for the rows that remain.
func (b *binder) finishSelection(outer *scope, s selection, statement *pg.SelectStmt) relation {
	if s.isDistinct {
		s.mapExpressions(b.values.resolveUnknown)
		requireComparable(listValues(s.columns)...)
	}
	s.checkDistinctOrder()
	keys := s.listKeys()
	// As in PostgreSQL, a sorted DISTINCT ON selects its rows before the set-returning functions that no key needs.
	expandsLast := len(s.distinctOn) > 0 && len(s.sortKeys) > 0 && len(s.setFunctions) > 0 && !b.builder.usesSetFunction(s.setFunctions, keys...)
	if !expandsLast {
		s.node = b.builder.joinSetFunctions(s.node, s.setFunctions)
	}
	b.builder.projectKeys(&s, s.listKeys())
	if s.isDistinct {
		s.relation = b.builder.projectRelation(s.relation)
		s.node = removeDuplicates(s.node, listValues(s.columns))
	}
	if expandsLast {
		sorted := logical.New(logical.Sort{Keys: s.sortKeys}, nil, s.node)
		s.node = b.builder.joinSetFunctions(logical.New(logical.Distinct{Keys: s.distinctOn}, nil, sorted), s.setFunctions)
		s.distinctOn = nil
	}
	tieKeys := s.sortKeys
	if len(s.sortKeys) > 0 {
		for _, function := range s.setFunctions {
			if !s.isDistinct {
				s.sortKeys = append(s.sortKeys, plan.SortKey{Expr: function.Defined[1]}) // The position breaks ties.
			}
		}
		s.node = logical.New(logical.Sort{Keys: s.sortKeys}, nil, s.node)
	}
	if len(s.distinctOn) > 0 {
		s.node = logical.New(logical.Distinct{Keys: s.distinctOn}, nil, s.node)
	}
	if statement.LimitOffset != nil && statement.LimitOption != pg.LimitOption_LIMIT_OPTION_WITH_TIES {
		s.relation = b.builder.projectStatefulCalls(s.relation) // The skipped rows have their side effects too.
	}
	s.node = b.addLimit(outer, s.node, statement, tieKeys)
	return s.relation
}

func (b *binder) addLimit(outer *scope, input *logical.Node, statement *pg.SelectStmt, sortKeys []plan.SortKey) *logical.Node {
	limit := logical.Limit{
		Offset: b.bindRowCount(&scope{parent: outer, clause: clause{"OFFSET", subqueries}}, statement.LimitOffset),
		Count:  b.bindRowCount(&scope{parent: outer, clause: clause{"LIMIT", subqueries}}, statement.LimitCount),
	}
	if limit == (logical.Limit{}) {
		return input
	}
	// The stores and the gateway each evaluate a limit, so a volatile one is computed once beforehand.
	counts := logical.NewSingleRow()
	limit = limit.MapExpressions(func(count *expr.Expr) *expr.Expr {
		count = b.calls.deferVolatile(count)
		counts = b.builder.attachDeferred(counts, logical.CollectColumns(count))
		return count
	}).(logical.Limit)
	if statement.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES {
		input, limit.Count = b.builder.keepTies(input, limit, sortKeys), nil
	}
	if counts.Size > 1 {
		return logical.NewJoin(plan.InnerJoin, counts, logical.New(limit, nil, input))
	}
	return logical.New(limit, nil, input)
}

// keepTies returns the rows of input up to the end of limit and the peers of the last one, sorted by sortKeys.
func (pb *planBuilder) keepTies(input *logical.Node, limit logical.Limit, sortKeys []plan.SortKey) *logical.Node {
	rank := pb.columns.NewColumn(types.Int8)
	call := must(plan.ResolveWindowCall(pb.resolver, string(plan.Rank), nil))
	ranked := pb.addNode(logical.Window{OrderBy: sortKeys, Calls: []plan.WindowCall{call}}, []*expr.Expr{rank}, input)
	if limit.Offset != nil {
		rank = must(pb.resolver.Operator("-", rank, must(pb.resolver.Coalesce(limit.Offset, expr.NewBigint(0)))))
	}
	count := must(pb.resolver.CallInternal(expr.CheckedRowCount, limit.Count))
	kept := logical.NewFilter(ranked, expr.NewCompare(expr.Greater, count, expr.NewBigint(0)), expr.NewCompare(expr.LessOrEqual, rank, count))
	return logical.New(logical.Sort{Keys: sortKeys}, nil, kept)
}

// bindRowCount binds the argument of LIMIT, OFFSET or a ROWS frame. It returns nil for a nil node.
func (b *binder) bindRowCount(s *scope, node *pg.Node) *expr.Expr {
	if node == nil {
		return nil
	}
	return must(b.resolver.Coerce(b.bindExpression(s, node), types.Int8, expr.Assignment))
}
