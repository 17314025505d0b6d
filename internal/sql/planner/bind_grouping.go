package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// Limits of PostgreSQL.
const (
	maxGroupingSetCount      = 4096
	maxGroupingArgumentCount = 31
)

// grouping collects the GROUP BY clause and the aggregate calls of one SELECT.
type grouping struct {
	isGrouped bool
	// groupKeys holds the distinct grouping expressions, and keyColumns their columns.
	groupKeys, keyColumns []*expr.Expr
	// groupingSets has one element without ROLLUP, CUBE or GROUPING SETS.
	groupingSets []groupingSet
	// hasSets is set with ROLLUP, CUBE or GROUPING SETS. keyOutputs then holds the indexes of the outputs that they refer to.
	hasSets    bool
	keyOutputs []int
	// groupedTables has those whose primary key has added columns to groupKeys.
	groupedTables []QualifiedName
	// callColumns holds the result column of each of calls.
	calls       []plan.AggregateCall
	callColumns []*expr.Expr
	// maskColumns holds the result column of each GROUPING(maskArguments[i]...).
	maskArguments [][]*expr.Expr
	maskColumns   []*expr.Expr
}

// groupingSet holds ascending indexes into grouping.groupKeys.
type groupingSet []int

// crossSets returns the union of each of left with each of right.
func crossSets(left, right []groupingSet) []groupingSet {
	if len(left)*len(right) > maxGroupingSetCount {
		fail(sqlerror.StatementTooComplex, "too many grouping sets present (maximum %d)", maxGroupingSetCount)
	}
	var product []groupingSet
	for _, leftSet := range left {
		for _, rightSet := range right {
			product = append(product, slices.Compact(slices.Sorted(slices.Values(slices.Concat(leftSet, rightSet)))))
		}
	}
	return product
}

func (b *binder) bindGroupBy(s *scope, outputs []namedValue, statement *pg.SelectStmt) {
	state := s.query
	state.isGrouped = state.isGrouped || len(statement.GroupClause) > 0
	state.hasSets = slices.ContainsFunc(statement.GroupClause, func(item *pg.Node) bool { return item.GetGroupingSet() != nil })
	state.groupingSets = b.bindGroupingList(s, outputs, statement.GroupClause)
	if statement.GroupDistinct {
		slices.SortFunc(state.groupingSets, slices.Compare)
		state.groupingSets = slices.CompactFunc(state.groupingSets, slices.Equal)
	}
}

func (b *binder) bindGroupingList(s *scope, outputs []namedValue, items []*pg.Node) []groupingSet {
	sets := []groupingSet{nil}
	for _, item := range items {
		sets = crossSets(sets, b.bindGroupingItem(s, outputs, item))
	}
	return sets
}

func (b *binder) bindGroupingItem(s *scope, outputs []namedValue, item *pg.Node) []groupingSet {
	if row := item.GetRowExpr(); row != nil {
		return b.bindGroupingList(s, outputs, row.Args)
	}
	construct := item.GetGroupingSet()
	if construct == nil {
		return []groupingSet{{b.bindGroupKey(s, outputs, item)}}
	}
	sets := []groupingSet{nil}
	if construct.Kind == pg.GroupingSetKind_GROUPING_SET_SETS {
		sets = nil
	}
	for _, element := range construct.Content {
		elementSets := b.bindGroupingItem(s, outputs, element)
		switch construct.Kind {
		case pg.GroupingSetKind_GROUPING_SET_ROLLUP:
			sets = append(crossSets(sets[:1], elementSets), sets...)
		case pg.GroupingSetKind_GROUPING_SET_CUBE:
			sets = crossSets(sets, append(elementSets, nil))
		default:
			sets = append(sets, elementSets...)
		}
	}
	return sets
}

// bindGroupKey returns the index of a grouping expression. Unlike in ORDER BY, an
// input column takes precedence over an output column of the same name.
func (b *binder) bindGroupKey(s *scope, outputs []namedValue, item *pg.Node) int {
	state := s.query
	namedOutputs := outputs
	if findColumn(s.columns, getBareName(item)) != nil {
		namedOutputs = nil
	}
	key := b.bindOutputReference(s, namedOutputs, item)
	switch used := b.builder.collectInputColumns(key); {
	case used.Intersects(logical.CollectColumns(slices.Concat(state.callColumns, state.maskColumns)...)):
		fail(sqlerror.GroupingError, "aggregate functions are not allowed in GROUP BY")
	case slices.ContainsFunc(state.windows, func(w window) bool { return used.Intersects(logical.CollectColumns(w.columns...)) }):
		fail(sqlerror.WindowingError, "window functions are not allowed in GROUP BY")
	default:
		rejectIf(b.builder.usesSetFunction(state.setFunctions, key), "a set-returning function in GROUP BY")
	}
	if state.hasSets {
		key = b.builder.identifyOutputKey(state, outputs, findOutput(s, namedOutputs, item), key)
	}
	if index := state.findKey(key); index >= 0 {
		return index
	}
	state.groupKeys = append(state.groupKeys, key)
	return len(state.groupKeys) - 1
}

// identifyOutputKey returns the grouping expression for outputs[index], or if index is -1 for the first output that equals
// key. Grouping sets replace each output with NULL on its own, so one that equals the key of another becomes a copy.
func (pb *planBuilder) identifyOutputKey(state *queryState, outputs []namedValue, index int, key *expr.Expr) *expr.Expr {
	if index < 0 {
		if index = slices.IndexFunc(listValues(outputs), key.Equal); index < 0 {
			return key
		}
	}
	if !slices.Contains(state.keyOutputs, index) {
		if state.keyOutputs = append(state.keyOutputs, index); state.findKey(key) >= 0 {
			outputs[index].value = pb.deferColumn(key.Type, deferredColumn{value: key})
		}
	}
	return outputs[index].value
}

// findKey returns the index of the grouping expression e, or -1. A constant key stands only
// for the output that GROUP BY refers to, and not for other constants with its value.
func (g *grouping) findKey(e *expr.Expr) int {
	if e.Kind == expr.KindConstant {
		return slices.Index(g.groupKeys, e)
	}
	return slices.IndexFunc(g.groupKeys, e.Equal)
}

// findAggregatingQuery returns the query that an aggregate over inputs belongs to:
// the innermost one that supplies any of them.
func (pb *planBuilder) findAggregatingQuery(s *scope, construct string, inputs []*expr.Expr) *queryState {
	used, owner := pb.collectInputColumns(inputs...), s
	for enclosing := s; enclosing != nil; enclosing = enclosing.parent {
		if enclosing.collectColumns().Intersects(used) {
			owner = enclosing
			break
		}
	}
	if !owner.allows(aggregates) {
		fail(sqlerror.GroupingError, "%s are not allowed in %s", construct, owner.clause.name)
	}
	if used.Intersects(logical.CollectColumns(owner.query.callColumns...)) {
		fail(sqlerror.GroupingError, "aggregate function calls cannot be nested")
	}
	owner.query.isGrouped = true
	return owner.query
}

// addAggregate returns the result column of call.
func (pb *planBuilder) addAggregate(s *scope, call plan.AggregateCall) *expr.Expr {
	inputs := slices.Concat(call.Arguments, listSortExpressions(call.OrderBy), []*expr.Expr{call.Filter})
	state := pb.findAggregatingQuery(s, "aggregate functions", inputs)
	index := slices.IndexFunc(state.calls, func(other plan.AggregateCall) bool { return isSameCall(call, other) })
	if index < 0 || slices.ContainsFunc(inputs, (*expr.Expr).IsVolatile) {
		index = len(state.calls)
		state.calls, state.callColumns = append(state.calls, call), append(state.callColumns, pb.columns.NewColumn(call.Type))
	}
	return state.callColumns[index]
}

func isSameCall(a, b plan.AggregateCall) bool {
	return a.Function == b.Function && a.IsDistinct == b.IsDistinct && a.Filter.Equal(b.Filter) &&
		slices.EqualFunc(a.Arguments, b.Arguments, (*expr.Expr).Equal) && slices.EqualFunc(a.OrderBy, b.OrderBy, isSameSortKey)
}

func isSameSortKey(a, b plan.SortKey) bool {
	return a.IsDescending == b.IsDescending && a.NullsFirst == b.NullsFirst && a.Expr.Equal(b.Expr)
}

func (b *binder) bindGroupingFunction(s *scope, node *pg.GroupingFunc) *expr.Expr {
	rejectIf(len(node.Args) > maxGroupingArgumentCount, "GROUPING with more than 31 arguments")
	arguments := b.bindExpressions(s, node.Args)
	state := b.builder.findAggregatingQuery(s, "grouping operations", arguments)
	index := slices.IndexFunc(state.maskArguments, func(other []*expr.Expr) bool { return slices.EqualFunc(arguments, other, (*expr.Expr).Equal) })
	if index < 0 {
		index = len(state.maskColumns)
		state.maskArguments, state.maskColumns = append(state.maskArguments, arguments), append(state.maskColumns, b.builder.columns.NewColumn(types.Int4))
	}
	return state.maskColumns[index]
}

func (pb *planBuilder) projectGroupKeys(state *queryState, input *logical.Node) *logical.Node {
	input, state.keyColumns = pb.project(input, state.groupKeys)
	return input
}

// rewriteOverGroups rewrites e, an expression over the FROM clause and the
// aggregates, to one over the grouping keys and the aggregates.
func (pb *planBuilder) rewriteOverGroups(state *queryState, e *expr.Expr) *expr.Expr {
	return e.Rewrite(func(node *expr.Expr) *expr.Expr {
		if index := state.findKey(node); index >= 0 {
			pb.copyOrigin(state.keyColumns[index], node)
			return state.keyColumns[index]
		}
		if node.Kind != expr.KindColumn {
			return nil
		}
		definition, isDeferred := pb.deferred[node.Index]
		if !isDeferred {
			state.requireGrouped(node)
			return node
		}
		definition.value = pb.rewriteOverGroups(state, definition.value)
		pb.deferred[node.Index] = definition
		if definition.subquery != nil {
			for id := range definition.subquery.Outer.All() {
				state.requireGrouped(pb.columns.GetColumn(id))
			}
		}
		return node
	})
}

// requireGrouped fails if column comes from the FROM clause and can vary within a
// group. A column of a table whose primary key is grouped becomes a key itself.
func (q *queryState) requireGrouped(column *expr.Expr) {
	if !q.from.node.Outputs.Contains(column.Index) || logical.FindColumn(q.keyColumns, column.Index) >= 0 {
		return
	}
	name := ""
	for _, entry := range append([]*rangeEntry{{columns: q.from.columns}}, q.from.entries...) {
		index := logical.FindColumn(listValues(entry.columns), column.Index)
		if index < 0 {
			continue
		}
		if name = entry.columns[index].name; entry.name != "" {
			name = entry.name + "." + name
		}
		if entry.table != nil && !slices.ContainsFunc(getDeclaredKey(entry.table, entry.newIndexIDs), func(ordinal int) bool { return !q.isInEverySet(entry.columns[ordinal].value) }) {
			q.groupingSets = crossSets(q.groupingSets, []groupingSet{{len(q.groupKeys)}})
			q.groupKeys, q.keyColumns = append(q.groupKeys, column), append(q.keyColumns, column)
			q.groupedTables = append(q.groupedTables, QualifiedName{entry.table.Schema, entry.table.Name})
			return
		}
	}
	fail(sqlerror.GroupingError, "column %q must appear in the GROUP BY clause or be used in an aggregate function", name)
}

// getDeclaredKey returns the ordinals of the PRIMARY KEY constraint, which ALTER TABLE adds as an index.
func getDeclaredKey(table *schema.Table, newIndexIDs []keys.TableID) []int {
	for _, index := range table.Indexes {
		if index.Origin == schema.OriginPrimaryKey && (!index.IsBuilding || slices.Contains(newIndexIDs, index.ID)) {
			return index.Columns
		}
	}
	return table.PrimaryKey
}

func (g *grouping) isInEverySet(key *expr.Expr) bool {
	index := slices.IndexFunc(g.groupKeys, key.Equal)
	return !slices.ContainsFunc(g.groupingSets, func(set groupingSet) bool { return !slices.Contains(set, index) })
}

// addGrouping aggregates input. Several grouping sets become a union of one
// aggregate for each, all of which the stores compute partially.
func (pb *planBuilder) addGrouping(state *queryState, input *logical.Node) *logical.Node {
	union := logical.SetOperation{Kind: logical.Union, IsAll: true}
	var branches []*logical.Node
	var stored *materialization
	all := pb.addNode(logical.Aggregate{GroupBy: state.keyColumns, Calls: state.calls}, state.callColumns, input)
	if input = all.Inputs[0]; len(state.groupingSets) > 1 && mayVary(input) {
		stored = pb.materialize(input, pb.columns.ListColumns(all.Used.Intersect(input.Outputs)))
		input = logical.New(stored.table, stored.values)
	}
	for _, set := range state.groupingSets {
		aggregate := logical.Aggregate{Calls: state.calls}
		keys := mapSlice(state.keyColumns, func(column *expr.Expr) *expr.Expr { return newNull(column.Type) })
		for _, index := range set {
			keys[index], aggregate.GroupBy = state.keyColumns[index], append(aggregate.GroupBy, state.keyColumns[index])
		}
		masks := mapSlice(state.maskArguments, func(arguments []*expr.Expr) *expr.Expr { return state.computeMask(set, arguments) })
		branch := logical.New(aggregate, state.callColumns, input)
		if len(state.groupingSets) == 1 {
			return logical.NewProject(branch, state.maskColumns, masks)
		}
		pb.values.chargeExpansion(branch.Size)
		branches, union.InputColumns = append(branches, branch), append(union.InputColumns, slices.Concat(keys, state.callColumns, masks))
	}
	return stored.enclose(logical.New(union, slices.Concat(state.keyColumns, state.callColumns, state.maskColumns), branches...))
}

// computeMask returns the value of GROUPING(arguments) for the rows of set.
func (g *grouping) computeMask(set groupingSet, arguments []*expr.Expr) *expr.Expr {
	var mask int64
	for _, argument := range arguments {
		index := slices.IndexFunc(g.groupKeys, argument.Equal)
		if index < 0 {
			fail(sqlerror.GroupingError, "arguments to GROUPING must be grouping expressions of the associated query level")
		}
		if mask <<= 1; !slices.Contains(set, index) {
			mask |= 1
		}
	}
	return newInteger(mask)
}
