package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// The plan decides how often and in which order conditions, subqueries and FROM items run, here as in PostgreSQL. Only
// a list of outputs has a defined order: row by row, from left to right. So the binder refuses a statement in which
// the plan could decide a result, and the optimizer may run a subquery early or late. See journal/side-effect-order.md.

const (
	settingsTableName = "pg_settings"

	separateStatementHint = "Call it in the select list of a statement of its own, such as SELECT setval('s', (SELECT max(id) FROM t))."
	sameListHint          = "Put both calls directly in one select list or VALUES, or run them in separate statements."
	withItemHint          = "Call the function without a subquery, or in a WITH item to get one value for all rows."
)

// listClauseNames holds the clauses whose expressions belong to the callList of their query.
var listClauseNames = []string{"SELECT", "VALUES", "UPDATE", "RETURNING", "ON CONFLICT", "DEFAULT expressions", "functions in FROM"}

// callTracker owns the stateful calls of a statement, and refuses those without a defined order.
type callTracker struct {
	*environment
	values  *valueResolver
	builder *planBuilder
	// statefulCalls holds the calls that checkStatefulCalls examines, and callList is the list of the query being bound.
	statefulCalls []statefulCall
	callList      *callList
	// outputSource is the last FROM item whose every row the output of the statement reads.
	outputSource *pg.Node
}

// callList identifies expressions that run row by row, from left to right: a select list or VALUES. The operands of
// a UNION share one, and so do the query, assignments, defaults and RETURNING of a write.
type callList struct {
	// isOutput is set if no plan can skip or repeat a row: the list is that of the statement, or of its unfiltered only FROM item.
	isOutput bool
	// enclosing is nil for the list of the statement.
	enclosing *callList
	// detachedEnds holds, by function name, the index in callTracker.statefulCalls below which its calls have left the list.
	detachedEnds map[string]int
}

func (l *callList) detach(name string, endIndex int) {
	if l.detachedEnds == nil {
		l.detachedEnds = map[string]int{}
	}
	l.detachedEnds[name] = endIndex
}

// applyDetachments clears the list of each call from startIndex on that has left it.
func (ct *callTracker) applyDetachments(startIndex int) {
	for i := startIndex; i < len(ct.statefulCalls); i++ {
		if call := &ct.statefulCalls[i]; call.list != nil && i < call.list.detachedEnds[call.name] {
			call.list = nil
		}
	}
}

// callPosition holds the lengths of callTracker.statefulCalls and planBuilder.initPlans.
type callPosition struct{ callIndex, initPlanIndex int }

// statefulCall is a call that reads or changes the state of the session, or a scan of pg_settings.
type statefulCall struct {
	name string
	// call is nil for a scan.
	call *expr.Expr
	// list is nil if the call runs apart from the outputs, as in a condition, a sort key or an aggregate.
	list *callList
	// isInSubquery is set within the subquery of an expression, unless that is inlined.
	isInSubquery bool
	// What was bound from start to end precedes the call: its arguments, if it runs once, and otherwise nothing.
	start, end callPosition
}

func (c statefulCall) isSetConfig() bool { return c.name == "set_config" }

func (c statefulCall) isRead() bool {
	return c.name == "currval" || c.name == "current_setting" || c.name == settingsTableName
}

func hasSideEffect(e *expr.Expr) bool {
	return e.IsStatefulCall() && !statefulCall{name: e.Function.Name}.isRead()
}

func (ct *callTracker) getCallPosition() callPosition {
	return callPosition{len(ct.statefulCalls), len(ct.builder.initPlans)}
}

// enterCallList starts a new callList, and returns the function that restores the current one.
func (ct *callTracker) enterCallList(isOutput bool) (leave func()) {
	enclosing := ct.callList
	ct.callList = &callList{isOutput: isOutput, enclosing: enclosing}
	return func() { ct.callList = enclosing }
}

// isEvaluatedOnce reports whether the expressions of s belong to a list with one row and without outer rows.
func (s *scope) isEvaluatedOnce() bool {
	if !slices.Contains(listClauseNames, s.clause.name) || s.clause.name == "DEFAULT expressions" {
		return false
	}
	for ; s != nil; s = s.parent {
		if len(s.entries) > 0 || s.commonTable != nil && s.commonTable.recursion != nil {
			return false
		}
	}
	return true
}

// isWithinConditional reports whether s or an enclosing scope is within CASE or COALESCE.
func (s *scope) isWithinConditional() bool {
	return s != nil && (s.isConditional || s.parent.isWithinConditional())
}

// recordCall records call if it is stateful. start is the position before its arguments.
func (ct *callTracker) recordCall(s *scope, call *expr.Expr, start callPosition) {
	if !call.IsStatefulCall() {
		return
	}
	recorded := statefulCall{name: call.Function.Name, call: call, start: ct.getCallPosition(), end: ct.getCallPosition()}
	if slices.Contains(listClauseNames, s.clause.name) {
		recorded.list = ct.callList
	}
	if s.isEvaluatedOnce() {
		recorded.start = start
	}
	ct.statefulCalls = append(ct.statefulCalls, recorded)
}

// detachCalls removes the functions that values call from the current list so far, because those calls run before its other expressions.
func (ct *callTracker) detachCalls(values ...*expr.Expr) {
	for _, value := range values {
		value.Walk(func(node *expr.Expr) bool {
			if node.IsStatefulCall() {
				ct.callList.detach(node.Function.Name, len(ct.statefulCalls))
			}
			return true
		})
	}
}

// bindQuerySource binds the FROM clause of statement. The list of an only item with one row precedes the current list, and so joins it.
// That excludes current_setting, which PostgreSQL may move to its use.
func (b *binder) bindQuerySource(outer *scope, statement *pg.SelectStmt) source {
	if b.calls.callList.isOutput && len(statement.FromClause) == 1 && statement.WhereClause == nil && statement.HavingClause == nil {
		b.calls.outputSource = statement.FromClause[0]
	}
	firstCallIndex := len(b.calls.statefulCalls)
	from := b.bindFrom(outer, source{}, statement.FromClause)
	b.calls.applyDetachments(firstCallIndex)
	for i := firstCallIndex; i < len(b.calls.statefulCalls) && from.node.HasAtMostOneRow; i++ {
		if call := &b.calls.statefulCalls[i]; call.list != nil && call.list.isOutput && call.list.enclosing == b.calls.callList && call.name != "current_setting" {
			call.list = b.calls.callList
		}
	}
	return from
}

// inlineSubquery reports whether the scalar subquery in s is just an expression with stateful calls that runs at most
// once, as in VALUES ((SELECT nextval('s'))). It then moves those of calls that are in list to the current list.
func (ct *callTracker) inlineSubquery(s *scope, subquery relation, list *callList, calls []statefulCall) bool {
	values, isValues := subquery.node.Operator.(logical.Values)
	if len(calls) == 0 || !isValues || len(values.Rows[0]) > 0 || !s.isEvaluatedOnce() || !slices.ContainsFunc(listValues(subquery.columns), (*expr.Expr).HasStatefulCall) {
		return false
	}
	for i := range calls {
		if calls[i].list == list {
			calls[i].list = ct.callList
		}
	}
	if s.query != nil {
		s.query.hasInlinedSubquery = true
	}
	return true
}

func markSubqueryCalls(calls []statefulCall) {
	for i := range calls {
		calls[i].isInSubquery = true
	}
}

// rejectConditionalSubquery refuses a side effect among calls that would ignore the CASE or COALESCE around its subquery.
func rejectConditionalSubquery(calls []statefulCall) {
	for _, call := range calls {
		if call.isInSubquery && !call.isRead() {
			rejectCall(call.name+"() in a subquery within CASE or COALESCE", withItemHint)
		}
	}
}

func rejectCall(construct, hint string) {
	panic(bindFailure{sqlerror.Unsupported("%s", construct).WithHint("%s", hint)})
}

// checkStatefulCalls refuses the bound statement if its plan could decide a result or a lasting change. It accepts that
// nextval runs for a discarded row, which only leaves a gap. It returns logical.Query.HasDependentCalls.
func (ct *callTracker) checkStatefulCalls(bound boundStatement) (hasDependentCalls bool) {
	ct.applyDetachments(0)
	calls := ct.statefulCalls
	for _, call := range calls {
		switch {
		case call.name == "setval" || call.isSetConfig() || IsAdvisoryFunction(call.name):
			if call.list == nil || !call.list.isOutput {
				rejectCall(call.name+"() in a subquery, condition, AND, OR, join, key or aggregate, or beside a set-returning function", separateStatementHint)
			}
		case call.name == "pg_cancel_backend" || call.name == "pg_terminate_backend":
			if call.isInSubquery {
				rejectCall(call.name+"() in a subquery", "Call it in the outermost select list.")
			}
		}
	}
	// Without a query, the rows of VALUES run one by one anyway.
	if len(calls) > 1 && (bound.root != nil || slices.ContainsFunc(calls, func(call statefulCall) bool { return call.list == nil || call.list != calls[0].list })) {
		hasDependentCalls = ct.rejectUnorderedCalls(calls)
	}
	if slices.ContainsFunc(calls, statefulCall.isSetConfig) {
		ct.rejectUnorderedTimeZone(calls, bound)
		return true
	}
	return hasDependentCalls
}

// rejectUnorderedCalls refuses two of calls that may use the same state in no defined order, if one changes it.
// It reports whether two do so in a defined order.
func (ct *callTracker) rejectUnorderedCalls(calls []statefulCall) (hasDependentCalls bool) {
	type listedState struct {
		list  *callList
		state sessionState
	}
	states, isChecked := mapSlice(calls, ct.identifyState), map[listedState]bool{}
	indexesByState := map[sessionState][]int{}
	for i, state := range states {
		indexesByState[state] = append(indexesByState[state], i)
	}
	precedes := func(firstIndex, secondIndex int) bool {
		return calls[secondIndex].start.callIndex <= firstIndex && firstIndex < secondIndex
	}
	for i, writer := range calls {
		key := listedState{writer.list, states[i]}
		if writer.isRead() || states[i].kind == "" || isChecked[key] {
			continue
		}
		isChecked[key] = writer.list != nil && writer.start == writer.end
		ct.values.reportGrowth(0)
		for _, j := range listUsers(indexesByState, states[i]) {
			other := calls[j]
			if i == j {
				continue
			}
			// A scan in FROM reads all its rows before it returns the first.
			hasDependentCalls = writer.list != nil && writer.list == other.list || precedes(i, j) || precedes(j, i) || other.call == nil && !other.isInSubquery
			if !hasDependentCalls {
				rejectCall("the use of one "+states[i].kind+" by "+writer.name+" and "+other.name+" in different parts of a statement", sameListHint)
			}
		}
	}
	return hasDependentCalls
}

// listUsers returns the indexes of the states that may equal state.
func listUsers(indexesByState map[sessionState][]int, state sessionState) (indexes []int) {
	if state.name != "" {
		return slices.Concat(indexesByState[state], indexesByState[sessionState{kind: state.kind}])
	}
	for other, otherIndexes := range indexesByState {
		if other.kind == state.kind {
			indexes = append(indexes, otherIndexes...)
		}
	}
	slices.Sort(indexes)
	return indexes
}

// rejectUnorderedTimeZone refuses a set_config among calls that may change the time zone for a part of bound other than its outputs.
func (ct *callTracker) rejectUnorderedTimeZone(calls []statefulCall, bound boundStatement) {
	index := slices.IndexFunc(calls, func(call statefulCall) bool {
		return call.isSetConfig() && ct.identifyState(call).mayEqual(sessionState{settingKind, "timezone"})
	})
	if index < 0 {
		return
	}
	if bound.isRootInList {
		bound.root, bound.outputs = bound.root.Inputs[0], slices.Concat(bound.root.ListExpressions(), bound.outputs)
	}
	var nodes []*logical.Node
	for i, initPlan := range ct.builder.initPlans {
		if i < calls[index].start.initPlanIndex || i >= calls[index].end.initPlanIndex {
			nodes = append(nodes, initPlan.Root)
		}
	}
	for _, column := range ct.builder.deferred {
		nodes = append(nodes, column.subquery)
	}
	if len(nodes) > 0 || bound.root != nil && containsOperator(bound.root, isSortOrDistinct) {
		// The outputs may include the select list of a subquery, decide early which rows need it, or precede the sort.
		nodes = append(nodes, logical.New(logical.Project{Values: bound.outputs}, nil, logical.NewSingleRow()))
	}
	if mayUseTimeZone(bound.root) || slices.ContainsFunc(nodes, mayUseTimeZone) {
		rejectCall("a set_config() that may change TimeZone in a statement that computes with times and has a subquery, condition or key", separateStatementHint)
	}
}

func isSortOrDistinct(operator logical.Operator) bool {
	switch operator.(type) {
	case logical.Sort, logical.Distinct:
		return true
	default:
		return false
	}
}

// mayUseTimeZone reports whether the subtree node, which may be nil, has a function or a cast of a date or a time.
func mayUseTimeZone(node *logical.Node) bool {
	if node == nil {
		return false
	}
	isDateTime := func(e *expr.Expr) bool { return e.Type.Element().Category() == types.CategoryDateTime }
	_, isFunction := node.Operator.(logical.TableFunction)
	_, isWindow := node.Operator.(logical.Window)
	mayUse := func(e *expr.Expr) bool {
		return e.Contains(func(part *expr.Expr) bool {
			isComputed := isFunction || isWindow || part.Kind == expr.KindCall || part.Kind == expr.KindCast
			return isComputed && (isDateTime(part) || slices.ContainsFunc(part.Arguments, isDateTime))
		})
	}
	return slices.ContainsFunc(node.ListExpressions(), mayUse) || slices.ContainsFunc(node.Inputs, mayUseTimeZone)
}

// deferVolatile returns a column for one evaluation of value per row if it is volatile, and otherwise value.
func (ct *callTracker) deferVolatile(value *expr.Expr) *expr.Expr {
	if !value.IsVolatile() {
		return value
	}
	ct.detachCalls(value)
	return ct.builder.deferColumn(value.Type, deferredColumn{value: value})
}

// deferOperand is deferVolatile for an operand in s, which then runs for every row.
func (ct *callTracker) deferOperand(s *scope, value *expr.Expr) *expr.Expr {
	if value.Contains(hasSideEffect) && s.isWithinConditional() {
		rejectCall("a side effect in the operand of a CASE or of IN (subquery) within CASE or COALESCE", "Compute the operand in a subquery in FROM.")
	}
	return ct.deferVolatile(value)
}

// shareValue returns an expression to use useCount times for one evaluation of value.
func (ct *callTracker) shareValue(s *scope, value *expr.Expr, useCount int) *expr.Expr {
	if useCount > 1 && value.IsVolatile() {
		rejectIf(!s.allows(subqueries), "a volatile CASE operand in "+s.clause.name)
		return ct.deferOperand(s, value)
	}
	ct.values.chargeCopies(value, useCount-1)
	return value
}
