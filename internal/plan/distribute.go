package plan

import (
	"slices"

	"tessel/internal/expr"
)

// Distribute returns a plan with the result of root, in which stages run the joins, groupings,
// windows and set operations over the output of the stores, and what can follow them there.
//
// It uses no estimates: a stage whose inputs turn out to be small runs at the gateway.
func Distribute(root *Node) *Node { return distribute(root).collect() }

// placement is a distributed subtree.
type placement struct {
	node *Node
	// isStaged is set while node is a fragment that has no Stage yet.
	isStaged bool
	// keyColumns has an element for each key of the fragment's Exchange leaves: the output
	// columns that equal that key, which may be none.
	keyColumns [][]int
}

// collect returns the gateway plan of p.
func (p placement) collect() *Node {
	if p.isStaged {
		return NewStage(p.node)
	}
	return p.node
}

// isOnStores reports whether stores produce rows of p that the gateway only passes on.
func (p placement) isOnStores() bool {
	if p.node.Kind == KindUnionAll {
		return slices.ContainsFunc(p.node.Inputs, func(input *Node) bool { return placement{node: input}.isOnStores() })
	}
	return p.isStaged || p.node.Kind == KindStage || pushIntoGather(p.node).Kind == KindGather
}

// pushIntoGather moves a Project into the fragment of the Gather below it, if it can.
func pushIntoGather(node *Node) *Node {
	if node.Kind != KindProject || node.Inputs[0].Kind != KindGather || node.Inputs[0].Inputs[0].IsPartial() || !node.IsSerializable() {
		return node
	}
	gather := node.Inputs[0]
	inputs := slices.Concat([]*Node{node.withInputs(gather.Inputs[0])}, gather.Inputs[1:])
	return &Node{Kind: KindGather, Types: node.Types, Inputs: inputs, fragment: &encodedFragment{}}
}

// findKeys returns, for each key by which p is partitioned, the index of an equal element of
// candidates. It returns nil if one has none.
func (p placement) findKeys(candidates []*expr.Expr) (indexes []int) {
	for _, columns := range p.keyColumns {
		index := slices.IndexFunc(candidates, func(e *expr.Expr) bool { return isOneOfColumns(e, columns) })
		if index < 0 {
			return nil
		}
		indexes = append(indexes, index)
	}
	return indexes
}

func isOneOfColumns(e *expr.Expr, columns []int) bool {
	return e.Kind == expr.KindColumn && slices.Contains(columns, e.Index)
}

// partitionBy returns the rows of p partitioned by exactly keys.
func (p placement) partitionBy(keys []*expr.Expr) placement {
	if slices.EqualFunc(keys, p.keyColumns, isOneOfColumns) {
		return p
	}
	input := pushIntoGather(p.collect())
	if input.Kind == KindUnionAll {
		input = input.mapInputs(pushIntoGather)
	}
	result := placement{node: NewExchange(input, keys), isStaged: true, keyColumns: make([][]int, len(keys))}
	for i, key := range keys {
		if key.Kind == expr.KindColumn {
			result.keyColumns[i] = []int{key.Index}
		}
	}
	return result
}

// groupBy returns the rows of p so that those with equal keys are in one partition.
func (p placement) groupBy(keys []*expr.Expr) placement {
	if p.findKeys(keys) != nil {
		return p
	}
	return p.partitionBy(keys)
}

// canGroupBy reports whether a stage may run node, which treats the rows of each value of keys apart.
func (p placement) canGroupBy(node *Node, keys []*expr.Expr) bool {
	return CanPartitionBy(keys) && node.IsSerializable() && p.isOnStores() && (p.isStaged || p.node.IsUnordered())
}

// extend adds node, whose leading output columns are those of its first input, to the fragment of p.
func (p placement) extend(node *Node, otherInputs ...*Node) placement {
	p.node = node.withInputs(append([]*Node{p.node}, otherInputs...)...)
	return p
}

// extendWithOutputs is extend for a node whose leading output columns are outputs.
func (p placement) extendWithOutputs(node *Node, outputs []*expr.Expr) placement {
	keyColumns := make([][]int, len(p.keyColumns))
	for key, columns := range p.keyColumns {
		for column, output := range outputs {
			if isOneOfColumns(output, columns) {
				keyColumns[key] = append(keyColumns[key], column)
			}
		}
	}
	p.keyColumns = keyColumns
	return p.extend(node)
}

func (n *Node) withInputs(inputs ...*Node) *Node {
	if slices.Equal(inputs, n.Inputs) {
		return n
	}
	copied := *n
	copied.Inputs = inputs
	return &copied
}

func (n *Node) mapInputs(rewrite func(*Node) *Node) *Node {
	inputs := make([]*Node, len(n.Inputs))
	for i, input := range n.Inputs {
		inputs[i] = rewrite(input)
	}
	return n.withInputs(inputs...)
}

// placeAtGateway returns node over the collected inputs.
func placeAtGateway(node *Node, inputs ...placement) placement {
	collected := make([]*Node, len(inputs))
	for i, input := range inputs {
		collected[i] = input.collect()
	}
	return placement{node: node.withInputs(collected...)}
}

func distribute(node *Node) placement {
	switch node.Kind {
	case KindStage:
		return placement{node: node}
	case KindFilter, KindProject, KindSort, KindLimit:
		return distributeUnary(node, distribute(node.Inputs[0]))
	case KindAggregate:
		return distributeAggregate(node, distribute(node.Inputs[0]))
	case KindJoin:
		return distributeJoin(node, distribute(node.Inputs[0]), distribute(node.Inputs[1]))
	case KindWindow:
		input := distribute(node.Inputs[0])
		if input.canGroupBy(node, node.Window.PartitionBy) {
			return input.groupBy(node.Window.PartitionBy).extend(node)
		}
		return placeAtGateway(node, input)
	case KindDistinct:
		return distributeDistinct(node)
	case KindSetOperation:
		// Inputs at the gateway are partitioned too, which lets them spill.
		left, right := distribute(node.Inputs[0]), distribute(node.Inputs[1])
		if len(node.Types) == 0 {
			return placeAtGateway(node, left, right)
		}
		return left.partitionBy(expr.ListComparisonKeys(left.node.Types)).extend(node, right.partitionBy(expr.ListComparisonKeys(right.node.Types)).node)
	case KindGather:
		broadcasts := node.withInputs(node.Inputs[1:]...).mapInputs(Distribute).Inputs
		return placement{node: node.withInputs(slices.Concat(node.Inputs[:1], broadcasts)...)}
	default:
		return placement{node: node.mapInputs(Distribute)}
	}
}

func distributeUnary(node *Node, input placement) placement {
	switch limit := node.Limit; {
	case !input.isStaged || !node.IsSerializable():
	case node.Kind == KindFilter:
		return input.extend(node)
	case node.Kind == KindProject:
		return input.extendWithOutputs(node, node.Expressions)
	case limit != nil && limit.Count != nil && limit.Count.IsSerializable() && limit.Offset.IsSerializable():
		partial := *node
		partial.Limit = &Limit{Count: limit.Count, Offset: limit.Offset, IsPartial: true}
		input = input.extend(&partial)
	}
	return placeAtGateway(node, input)
}

func distributeAggregate(node *Node, input placement) placement {
	keys := node.Aggregate.GroupBy
	if input.isStaged && input.findKeys(keys) == nil {
		return distribute(splitAggregate(input.node, *node.Aggregate, NewStage))
	}
	if !input.canGroupBy(node, keys) {
		return placeAtGateway(node, input)
	}
	return input.groupBy(keys).extendWithOutputs(node, keys)
}

// distributeDistinct sorts each partition for DISTINCT ON, and then only the remaining rows at the gateway.
func distributeDistinct(node *Node) placement {
	sort := node.Inputs[0]
	if sort.Kind != KindSort || sort.Limit != nil || !CanPartitionBy(ListSortExpressions(sort.SortKeys)) {
		input := distribute(sort)
		if input.canGroupBy(node, node.Expressions) {
			return input.groupBy(node.Expressions).extend(node)
		}
		return placeAtGateway(node, input)
	}
	input := distribute(sort.Inputs[0])
	if input.canGroupBy(node, node.Expressions) {
		return placeAtGateway(sort, input.groupBy(node.Expressions).extend(sort).extend(node))
	}
	return placeAtGateway(node, placeAtGateway(sort, input))
}

func distributeJoin(node *Node, left, right placement) placement {
	join := node.Join
	switch {
	case join.HasSmallRightInput && left.isStaged && node.IsSerializable():
		return left.extend(node, newBroadcast(right.collect()))
	case join.HasSmallRightInput || !left.isOnStores() && !right.isOnStores() || !node.CanPartitionJoin():
		return placeAtGateway(node, left, right)
	}
	// An input that is already partitioned by some of the keys stays where it is.
	leftKeys, rightKeys := join.LeftKeys, join.RightKeys
	if indexes := left.findKeys(leftKeys); indexes != nil {
		leftKeys, rightKeys = selectKeys(leftKeys, indexes), selectKeys(rightKeys, indexes)
	} else if indexes := right.findKeys(rightKeys); indexes != nil {
		leftKeys, rightKeys = selectKeys(leftKeys, indexes), selectKeys(rightKeys, indexes)
	}
	left, right = left.partitionBy(leftKeys), right.partitionBy(rightKeys)
	result := left.extend(node, right.node)
	result.keyColumns = make([][]int, len(leftKeys))
	for key := range leftKeys {
		// A column that the join extends with NULLs no longer equals the key.
		if join.Kind.CanBroadcast() {
			result.keyColumns[key] = slices.Clone(left.keyColumns[key])
		}
		if join.Kind == InnerJoin || join.Kind == RightJoin {
			for _, column := range right.keyColumns[key] {
				result.keyColumns[key] = append(result.keyColumns[key], len(left.node.Types)+column)
			}
		}
	}
	return result
}

func selectKeys(keys []*expr.Expr, indexes []int) []*expr.Expr {
	selected := make([]*expr.Expr, len(indexes))
	for i, index := range indexes {
		selected[i] = keys[index]
	}
	return selected
}
