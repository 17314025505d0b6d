package optimizer

import (
	"fmt"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// lowering converts logical nodes to physical ones, from the root down.
type lowering struct {
	columns *logical.ColumnAllocator
	// parameters maps each outer column in scope to the parameter that holds it, and
	// each work table to its number, which is unique among the parameters.
	parameters     map[logical.ColumnID]int
	parameterCount int
	// barrierOperands holds the operands of the barriers that have been lowered.
	barrierOperands []*expr.Expr
	hasBarrier      bool
	// speculativeNodes has the speculative version of a node that is not lowered yet, and fallbackNodes its fallback.
	speculativeNodes, fallbackNodes map[*logical.Node]*logical.Node
	speculation                     speculation
	// hasLazyInitPlan rules speculation out, which could run a subquery with side effects that the other plan does not reach.
	hasLazyInitPlan bool
}

// request is what a parent needs from a node.
type request struct {
	// columns may include some that the node does not output.
	columns logical.ColumnSet
	// order is an order of columns that the parent can use, if it is free.
	order []plan.SortKey
	// limit is nil, or a partial limit on the rows that the parent uses if they have order.
	limit *plan.Limit
	// usesTable keeps a scan from choosing an index, after that choice has been made.
	usesTable bool
	// candidateKeys is nil, or has the primary keys of the only rows that the parent needs of a scan below projections.
	candidateKeys *stream
}

// withColumns returns r extended by columns.
func (r request) withColumns(columns logical.ColumnSet) request {
	r.columns = r.columns.Union(columns)
	return r
}

// stream is a lowered node.
type stream struct {
	node *plan.Node
	// layout holds the logical column of each column of node. It includes the requested ones.
	layout []*expr.Expr
	// isFragment is set while node runs on the stores and has no Gather yet.
	isFragment bool
	// isOrdered is set if the rows have the requested order.
	isOrdered bool
}

// gather returns s at the gateway, with only the columns in needed.
func (s stream) gather(needed logical.ColumnSet) stream {
	if s.isFragment {
		s = s.prune(needed)
		s.node, s.isFragment = plan.NewGather(s.node), false
	}
	return s
}

// gatherFor is gather for the columns of r. It also applies the limit of r if it can.
func (s stream) gatherFor(r request) stream {
	if s.isOrdered && r.limit != nil {
		return s.limit(*r.limit, r.columns)
	}
	return s.gather(r.columns)
}

// prune drops the columns that are not in needed.
func (s stream) prune(needed logical.ColumnSet) stream {
	var layout, values []*expr.Expr
	for i, column := range s.layout {
		if needed.Contains(column.Index) && logical.FindColumn(layout, column.Index) < 0 {
			layout, values = append(layout, column), append(values, expr.NewColumn(i, s.node.Types[i]))
		}
	}
	s.node, s.layout = newProject(s.node, values), layout
	return s
}

// newProject is plan.NewProject without redundant nodes.
func newProject(input *plan.Node, values []*expr.Expr) *plan.Node {
	if slices.EqualFunc(values, input.ListColumns(), (*expr.Expr).Equal) {
		return input
	}
	if input.Kind == plan.KindProject && !slices.ContainsFunc(input.Expressions, (*expr.Expr).HasStatefulCall) {
		useCounts, canMerge := make([]int, len(input.Expressions)), true
		merged := logical.Rewriter(func(value *expr.Expr) *expr.Expr {
			return value.Rewrite(func(node *expr.Expr) *expr.Expr {
				if node.Kind != expr.KindColumn {
					return nil
				}
				definition := input.Expressions[node.Index]
				useCounts[node.Index]++
				canMerge = canMerge && (definition.Kind == expr.KindColumn || (node == value && useCounts[node.Index] == 1))
				return definition
			})
		}).ApplyAll(values)
		if canMerge {
			return plan.NewProject(input.Inputs[0], merged)
		}
	}
	return plan.NewProject(input, values)
}

func (l *lowering) addParameter(id logical.ColumnID) {
	l.parameters[id] = l.parameterCount
	l.parameterCount++
}

// newCompiler returns the conversion of logical expressions to ones over a row
// with layout. Any other column is an outer column and becomes a parameter.
func (l *lowering) newCompiler(layout []*expr.Expr) logical.Rewriter {
	return func(e *expr.Expr) *expr.Expr {
		return e.Rewrite(func(node *expr.Expr) *expr.Expr {
			if node.Kind != expr.KindColumn {
				return nil
			}
			if index := logical.FindColumn(layout, node.Index); index >= 0 {
				return expr.NewColumn(index, node.Type)
			}
			index, isOuter := l.parameters[node.Index]
			if !isOuter {
				panic(fmt.Sprintf("column %d of %s is neither in the input %v nor an outer column", node.Index, e, layout))
			}
			return expr.NewParameter(index, node.Type)
		})
	}
}

// compileOperator returns operator with its expressions compiled over layout.
func compileOperator[T logical.Operator](l *lowering, operator T, layout []*expr.Expr) T {
	return operator.MapExpressions(l.newCompiler(layout)).(T)
}

// canRunOnStores reports whether operator calls only functions that the stores have.
func canRunOnStores(operator logical.Operator) bool {
	isSerializable := true
	operator.MapExpressions(func(e *expr.Expr) *expr.Expr {
		isSerializable = isSerializable && e.IsSerializable()
		return e
	})
	return isSerializable
}

// lowerInput lowers the input of the unary node, and gathers it unless the
// operator of node can run on the stores.
func (l *lowering) lowerInput(node *logical.Node, r request) stream {
	r = r.withColumns(node.Used)
	input := l.lower(node.Inputs[0], r)
	if !canRunOnStores(node.Operator) {
		return input.gather(r.columns)
	}
	return input
}

// lowerColumns returns a gateway plan whose columns are exactly values.
func (l *lowering) lowerColumns(node *logical.Node, values []*expr.Expr) *plan.Node {
	needed := logical.CollectColumns(values...)
	result := l.lower(node, request{columns: needed}).gather(needed)
	return newProject(result.node, l.newCompiler(result.layout).ApplyAll(values))
}

func (l *lowering) lower(node *logical.Node, r request) stream {
	if fallbackNode := l.fallbackNodes[node]; fallbackNode != nil {
		return l.lowerFallback(node, fallbackNode, r)
	}
	if speculativeNode := l.speculativeNodes[node]; speculativeNode != nil {
		return l.lowerSpeculation(node, speculativeNode, r)
	}
	if slices.ContainsFunc(r.order, func(key plan.SortKey) bool {
		return key.Expr.Kind != expr.KindColumn || !node.Outputs.Contains(key.Expr.Index)
	}) {
		r.order = nil
	}
	if scan, _ := node.SplitScan(); scan == nil && !keepsEveryRow(node.Operator) {
		r.limit = nil
	}
	result := l.lowerOperator(node, r)
	result.isOrdered = len(r.order) > 0 && (result.isOrdered || node.HasAtMostOneRow)
	return result
}

// keepsEveryRow reports whether operator returns at least one row for each row of its first input.
func keepsEveryRow(operator logical.Operator) bool {
	switch operator := operator.(type) {
	case logical.Project, logical.Barrier:
		return true
	case logical.Join:
		return operator.Kind == plan.LeftJoin || operator.Kind == plan.SingleJoin || operator.Kind == plan.MarkJoin
	default:
		return false
	}
}

func (l *lowering) lowerOperator(node *logical.Node, r request) stream {
	if filter, isFilter := node.Operator.(logical.Filter); isFilter && isConstant(filter.Condition, types.NewBool(false)) {
		layout := l.columns.ListColumns(r.columns.Intersect(node.Outputs))
		return stream{node: plan.NewValues(plan.ListTypes(layout), nil), layout: layout, isOrdered: true}
	}
	if scan, conditions := node.SplitScan(); scan != nil {
		return l.lowerScan(scan, conditions, r)
	}
	switch operator := node.Operator.(type) {
	case logical.Scan:
		ordinals, layout := selectColumns(node.Defined, r.columns)
		return stream{node: plan.NewVirtualScan(operator.VirtualSchema, operator.Table, ordinals), layout: layout}
	case logical.Values:
		return stream{node: plan.NewValues(plan.ListTypes(node.Defined), compileOperator(l, operator, nil).Rows), layout: node.Defined}
	case logical.TableFunction:
		arguments := compileOperator(l, operator, nil).Arguments
		return stream{node: plan.NewTableFunction(operator.Function, arguments, node.Defined[0].Type, len(node.Defined) > 1), layout: node.Defined}
	case logical.WorkTable:
		return stream{node: plan.NewWorkTable(l.parameters[operator.ID.Index], plan.ListTypes(node.Defined)), layout: node.Defined}
	case logical.Filter:
		input := l.lowerInput(node, r)
		condition := compileOperator(l, operator, input.layout).Condition
		input.node = plan.NewFilter(addRankLimit(input.node, condition), condition)
		return input
	case logical.Barrier:
		l.barrierOperands, l.hasBarrier = append(l.barrierOperands, operator.Operands...), true
		return l.lower(node.Inputs[0], r)
	case logical.Project:
		return l.lowerProject(node, operator, r)
	case logical.Join:
		return l.lowerJoin(node, operator, r)
	case logical.Aggregate:
		return l.lowerAggregate(node, operator, r)
	case logical.Window:
		return l.lowerWindow(node, operator, r)
	case logical.Distinct:
		needed := r.columns.Union(node.Used)
		input := l.lower(node.Inputs[0], request{columns: needed}).gather(needed)
		return stream{node: plan.NewDistinct(input.node, compileOperator(l, operator, input.layout).Keys), layout: input.layout}
	case logical.Materialize:
		l.addParameter(operator.ID.Index)
		index, rows := l.parameters[operator.ID.Index], l.lowerColumns(node.Inputs[1], operator.Values)
		result := l.lower(node.Inputs[0], r).gather(r.columns)
		result.node = plan.NewInitPlan(result.node, rows, plan.InitPlanRows, index)
		return result
	case logical.Sort:
		return l.lowerSort(node, nil, r)
	case logical.Limit:
		return l.lowerLimit(node, operator, r)
	case logical.Retry:
		return l.lowerRetry(node, operator, r)
	case logical.LeadingRows:
		return l.lowerLeadingRows(node, operator, r)
	default:
		return l.lowerSetOperation(node, operator.(logical.SetOperation), r)
	}
}

// selectColumns returns the indexes and the elements of columns that are in needed.
func selectColumns(columns []*expr.Expr, needed logical.ColumnSet) (indexes []int, selected []*expr.Expr) {
	for i, column := range columns {
		if needed.Contains(column.Index) {
			indexes, selected = append(indexes, i), append(selected, column)
		}
	}
	return indexes, selected
}

func selectElements[T any](items []T, indexes []int) []T {
	selected := make([]T, len(indexes))
	for i, index := range indexes {
		selected[i] = items[index]
	}
	return selected
}

func (l *lowering) lowerProject(node *logical.Node, project logical.Project, r request) stream {
	for i, value := range project.Values {
		// A function of the session, such as nextval, may have a side effect.
		if value.HasStatefulCall() {
			r = r.withColumns(logical.CollectColumns(node.Defined[i]))
		}
	}
	indexes, defined := selectColumns(node.Defined, r.columns)
	if len(defined) == 0 {
		return l.lower(node.Inputs[0], r)
	}
	// The right input of an anti join below may define the same columns; see convertToAntiJoins.
	project.Values, r.columns = selectElements(project.Values, indexes), r.columns.Subtract(logical.CollectColumns(defined...))
	input := l.lowerInput(logical.New(project, defined, node.Inputs[0]), r)
	_, kept := selectColumns(input.layout, r.columns)
	input.node = newProject(input.node, l.newCompiler(input.layout).ApplyAll(slices.Concat(kept, project.Values)))
	input.layout = slices.Concat(kept, defined)
	return input
}

// minParallelGroupCount is the number of groups from which partitioning by group spreads the work evenly.
const minParallelGroupCount = 1000

func (l *lowering) lowerAggregate(node *logical.Node, aggregate logical.Aggregate, r request) stream {
	if node.HasStatefulCall() {
		r = r.withColumns(node.Outputs)
	}
	indexes, defined := selectColumns(node.Defined, r.columns)
	aggregate.Calls = selectElements(aggregate.Calls, indexes)
	keys, dependentKeys := splitDependentKeys(aggregate.GroupBy, node.Inputs[0])
	_, dependentKeys = selectColumns(dependentKeys, r.columns)
	aggregate.GroupBy, defined = keys, slices.Concat(defined, dependentKeys)
	for _, key := range dependentKeys {
		aggregate.Calls = append(aggregate.Calls, newGroupValue(key))
	}
	layout := slices.Concat(aggregate.GroupBy, defined)
	if len(layout) == 0 {
		return l.lower(logical.NewSingleRow(), request{})
	}
	node = logical.New(aggregate, defined, node.Inputs[0])
	inputRequest := request{columns: node.Used, order: findExtremeOrder(aggregate)}
	if inputRequest.order != nil && isPartitioned(node.Inputs[0]) {
		inputRequest.limit = &plan.Limit{Count: expr.NewBigint(1), IsPartial: true} // Such a scan has no order without a limit.
	}
	input := l.lower(node.Inputs[0], inputRequest)
	if input.isOrdered && input.isFragment {
		input = input.limit(plan.Limit{Count: expr.NewBigint(1)}, node.Used)
	}
	compiled := plan.Aggregate(compileOperator(l, aggregate, input.layout))
	if compiled.HasFewGroups = node.RowCount < minParallelGroupCount; input.isFragment {
		return stream{node: plan.NewDistributedAggregate(input.node, compiled), layout: layout}
	}
	return stream{node: plan.NewAggregate(input.node, compiled), layout: layout}
}

// findExtremeOrder returns the order whose first row determines aggregate, if
// that is just the minimum or maximum of a column.
func findExtremeOrder(aggregate logical.Aggregate) []plan.SortKey {
	if len(aggregate.GroupBy) > 0 || len(aggregate.Calls) != 1 {
		return nil
	}
	call := aggregate.Calls[0]
	if (call.Function != plan.Min && call.Function != plan.Max) || call.Filter != nil || call.Arguments[0].Kind != expr.KindColumn {
		return nil
	}
	return []plan.SortKey{{Expr: call.Arguments[0], IsDescending: call.Function == plan.Max}}
}

func (l *lowering) lowerWindow(node *logical.Node, window logical.Window, r request) stream {
	indexes, defined := selectColumns(node.Defined, r.columns)
	if len(defined) == 0 {
		return l.lower(node.Inputs[0], r)
	}
	window.Calls = selectElements(window.Calls, indexes)
	needed := r.columns.Union(node.Used)
	input := l.lower(node.Inputs[0], request{columns: needed}).gather(needed).prune(needed)
	return stream{node: plan.NewWindow(input.node, plan.Window(compileOperator(l, window, input.layout))), layout: slices.Concat(input.layout, defined)}
}

// lowerSort lowers a Sort node, and then applies limit unless that is nil.
func (l *lowering) lowerSort(node *logical.Node, limit *plan.Limit, r request) stream {
	sort, needed := node.Operator.(logical.Sort), r.columns.Union(node.Used)
	inputRequest := request{columns: needed, order: logical.Rewriter(expr.SkipPaddingCast).ApplyToKeys(sort.Keys)}
	if limit != nil && limit.Count != nil {
		inputRequest.limit = &plan.Limit{Count: limit.Count, Offset: limit.Offset, IsPartial: true}
	}
	result := l.lower(node.Inputs[0], inputRequest)
	switch {
	case result.isOrdered && limit != nil:
		result = result.limit(*limit, r.columns)
	case result.isOrdered:
	case limit != nil && limit.Count != nil:
		result = result.prune(needed)
		keys := compileOperator(l, sort, result.layout).Keys
		result = result.applyTwice(*limit, func(input *plan.Node, limit plan.Limit) *plan.Node { return plan.NewTopN(input, keys, limit) })
	default:
		result = result.prune(needed).gather(needed)
		result.node = plan.NewSort(result.node, compileOperator(l, sort, result.layout).Keys)
		if limit != nil {
			result = result.limit(*limit, r.columns)
		}
	}
	result.isOrdered = len(r.order) <= len(sort.Keys) && slices.Equal(r.order, sort.Keys[:len(r.order)])
	return result
}

func (l *lowering) lowerLimit(node *logical.Node, operator logical.Limit, r request) stream {
	limit := plan.Limit(compileOperator(l, operator, nil))
	if _, isSort := node.Inputs[0].Operator.(logical.Sort); isSort {
		return l.lowerSort(node.Inputs[0], &limit, r)
	}
	return l.lower(node.Inputs[0], request{columns: r.columns}).limit(limit, r.columns)
}

// limit applies limit to the columns of s that are in needed.
func (s stream) limit(limit plan.Limit, needed logical.ColumnSet) stream {
	if s.isFragment {
		s = s.prune(needed)
	}
	return s.applyTwice(limit, plan.NewLimit)
}

// applyTwice applies a limiting operator at the gateway, and before that partially on the stores.
func (s stream) applyTwice(limit plan.Limit, newNode func(*plan.Node, plan.Limit) *plan.Node) stream {
	if s.isFragment && limit.Count != nil && canRunOnStores(logical.Limit(limit)) {
		s.node = newNode(s.node, plan.Limit{Count: limit.Count, Offset: limit.Offset, IsPartial: true})
	}
	if s.isFragment {
		s.node, s.isFragment = plan.NewGather(s.node), false
	}
	s.node = newNode(s.node, limit)
	return s
}

func (l *lowering) lowerSetOperation(node *logical.Node, operator logical.SetOperation, r request) stream {
	if operator.Kind != logical.Union || node.HasStatefulCall() {
		r.columns = node.Outputs // Every column takes part in comparing rows, or may have a side effect.
	}
	if operator.WorkTable != nil {
		l.addParameter(operator.WorkTable.Index)
	}
	indexes, layout := selectColumns(node.Defined, r.columns)
	inputs := make([]*plan.Node, len(node.Inputs))
	for i, input := range node.Inputs {
		inputs[i] = l.lowerColumns(input, selectElements(operator.InputColumns[i], indexes))
	}
	result := stream{layout: layout}
	switch operator.Kind {
	case logical.Union:
		result.node = plan.NewUnionAll(inputs...)
	case logical.Intersect:
		result.node = plan.NewSetOperation(plan.Intersect, operator.IsAll, inputs[0], inputs[1])
	case logical.Except:
		result.node = plan.NewSetOperation(plan.Except, operator.IsAll, inputs[0], inputs[1])
	case logical.RecursiveUnion:
		result.node = plan.NewRecursiveUnion(l.parameters[operator.WorkTable.Index], operator.IsAll, inputs[0], inputs[1])
	}
	return result
}
