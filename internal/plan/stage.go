package plan

import (
	"slices"

	"tessel/internal/expr"
)

// NewExchange returns a leaf of a stage: the rows of input, which is any gateway plan,
// partitioned by keys. Equal keys, with NULL equal to NULL, are in one partition.
func NewExchange(input *Node, keys []*expr.Expr) *Node {
	return &Node{Kind: KindExchange, Types: input.Types, Inputs: []*Node{input}, Expressions: keys}
}

// newBroadcast returns a leaf of a stage that has all rows of input in every partition.
func newBroadcast(input *Node) *Node {
	return &Node{Kind: KindBroadcast, Types: input.Types, Inputs: []*Node{input}}
}

// NewStage runs fragment on each partition of its Exchange leaves, and returns the union of
// the results. That must not depend on which keys share a partition, except through a
// partial Aggregate, TopN or Limit at the root. The keys of all leaves correspond by position.
//
// NewStage moves the inputs of the leaves to the later inputs of the stage, in the order in
// which they run: the right input of a join before the left, unless that is the small one.
func NewStage(fragment *Node) *Node {
	stage := &Node{Kind: KindStage, Types: fragment.Types, Inputs: []*Node{nil}, fragment: &encodedFragment{}}
	root := stage.extractLeafInputs(fragment)
	stage.Inputs[0] = root
	stage.Index, stage.HasSharedKey = stage.findSharedKey()
	return stage
}

func (n *Node) findSharedKey() (index int, isFound bool) {
	exchanges := slices.DeleteFunc(n.Inputs[0].ListLeaves(), func(leaf *Node) bool { return leaf.Kind != KindExchange })
	for index, first := range exchanges[0].Expressions {
		if !slices.ContainsFunc(exchanges, func(leaf *Node) bool {
			key := leaf.Expressions[index]
			hasSameEncoding := key.Type.Kind == first.Type.Kind || key.Type.IsInteger() && first.Type.IsInteger()
			return !hasSameEncoding || !n.Inputs[leaf.Index+1].isFirstKeyColumn(key)
		}) {
			return index, true
		}
	}
	return 0, false
}

// isFirstKeyColumn reports whether n is a Gather, and e over its output is the first key column of its table.
func (n *Node) isFirstKeyColumn(e *expr.Expr) bool {
	if n.Kind != KindGather {
		return false
	}
	column, isFound := n.Inputs[0].FindScanColumn(e)
	scan := n.FindScan()
	return isFound && scan.Columns[column] == scan.Table.PrimaryKey[0]
}

func (n *Node) extractLeafInputs(node *Node) *Node {
	copied := *node
	if node.Kind == KindExchange || node.Kind == KindBroadcast {
		copied.Index, copied.Inputs = len(n.Inputs)-1, nil
		n.Inputs = append(n.Inputs, node.Inputs[0])
		return &copied
	}
	copied.Inputs = make([]*Node, len(node.Inputs))
	inputs := slices.Backward(node.Inputs)
	if node.Join != nil && node.Join.HasSmallLeftInput {
		inputs = slices.All(node.Inputs)
	}
	for i, input := range inputs {
		copied.Inputs[i] = n.extractLeafInputs(input)
	}
	return &copied
}

// ListNodes returns the nodes of the fragment n, each before its inputs.
func (n *Node) ListNodes() []*Node {
	var nodes []*Node
	for stack := []*Node{n}; len(stack) > 0; {
		node := stack[len(stack)-1]
		nodes, stack = append(nodes, node), stack[:len(stack)-1]
		for _, input := range slices.Backward(node.Inputs) {
			stack = append(stack, input)
		}
	}
	return nodes
}

// ListLeaves returns the Exchange and Broadcast nodes of a stage's fragment n, by Index.
func (n *Node) ListLeaves() []*Node {
	leaves := slices.DeleteFunc(n.ListNodes(), func(node *Node) bool { return len(node.Inputs) > 0 })
	slices.SortFunc(leaves, func(a, b *Node) int { return a.Index - b.Index })
	return leaves
}

// IsPartial reports whether a later operator merges the outputs of n.
func (n *Node) IsPartial() bool {
	return n.Aggregate != nil && n.Aggregate.IsPartial || n.Limit != nil && n.Limit.IsPartial
}

// MayCompareRowOrders reports whether two operators of the subtree n depend on the order of their input, as array_agg
// or LIMIT does. If they read the same stored rows, those must arrive in the same order.
func (n *Node) MayCompareRowOrders() bool { return n.countOrderDependentNodes() > 1 }

func (n *Node) countOrderDependentNodes() (count int) {
	if n.Kind == KindSpeculation && n.Speculation.IsStreamed {
		return n.Inputs[0].countOrderDependentNodes() // The fallback repeats those of the query.
	}
	if n.Kind == KindWindow || n.Kind == KindDistinct || n.Limit != nil && !n.Limit.IsPartial || n.Kind == KindInitPlan && n.InitPlanKind == InitPlanArray ||
		n.Aggregate != nil && slices.ContainsFunc(n.Aggregate.Calls, func(call AggregateCall) bool { return call.MayDependOnRowOrder() }) {
		count++
	}
	for _, input := range n.Inputs {
		count += input.countOrderDependentNodes()
	}
	return count
}

// IsUnordered reports whether no plan can depend on the order of the rows of n.
func (n *Node) IsUnordered() bool {
	switch n.Kind {
	case KindAggregate, KindStage, KindExchange, KindSetOperation:
		return true
	case KindGather:
		return !n.FindScan().IsOrdered && !n.FindScan().IsReverse
	case KindUnionAll:
		return !slices.ContainsFunc(n.Inputs, func(input *Node) bool { return !input.IsUnordered() })
	case KindSpeculation:
		return n.Inputs[1].IsUnordered() || n.Speculation.IsStreamed && n.Inputs[0].IsUnordered()
	case KindApply:
		return !n.Join.KeepsRightOrder && n.Inputs[0].IsUnordered()
	case KindFilter, KindProject, KindJoin, KindInitPlan, KindDistinct:
		return n.Inputs[0].IsUnordered()
	default:
		return false
	}
}

// CanPartitionJoin reports whether the Join n is the union of the joins of the partitions of its inputs.
func (n *Node) CanPartitionJoin() bool {
	return !n.Join.IsLookup() && n.Inputs[0].IsUnordered() && n.HasPartitionKeys()
}

// HasPartitionKeys is CanPartitionJoin if the order of the rows does not matter. n may also be a lookup join or an Apply.
func (n *Node) HasPartitionKeys() bool {
	return !n.Join.IsNullAware && n.IsSerializable() && CanPartitionBy(n.Join.LeftKeys) && CanPartitionBy(n.Join.RightKeys)
}

// CanPartitionBy reports whether there are keys, and each has the same value wherever it is evaluated.
func CanPartitionBy(keys []*expr.Expr) bool {
	return len(keys) > 0 && !slices.ContainsFunc(keys, func(key *expr.Expr) bool { return key.IsVolatile() || !key.IsSerializable() })
}
