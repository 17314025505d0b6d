package plan

import (
	"slices"

	"tessel/internal/expr"
)

// KeyTarget is a Gather that need not return the rows in which Key has none of a set of values.
type KeyTarget struct {
	// Scan identifies the Gather, also in the result of ReplaceBroadcast.
	Scan *Scan
	// Key is a column of the scan, unless IsOnOutput makes it an expression over the output of the fragment.
	Key        *expr.Expr
	IsOnOutput bool
}

// KeyFlow states that the values of Key, over the rows of one input of a Gather or a Stage, are the
// only ones that the joins of its fragment need from Targets, which run later.
//
//	Stage
//	  Join on order_id
//	    Aggregate by order_id
//	      Exchange 1
//	    Broadcast 0
//	  Gather of 200 orders           the source
//	  Gather
//	    Aggregate (partial)
//	      Scan of all order lines    the target
type KeyFlow struct {
	Key     *expr.Expr
	Targets []KeyTarget
}

// ListKeyFlows returns the flows from the input of the Gather or Stage n whose leaf has index.
func (n *Node) ListKeyFlows(index int) []KeyFlow {
	n.fragment.flowsOnce.Do(func() {
		n.fragment.flows = make([][]KeyFlow, len(n.Inputs)-1)
		for _, node := range n.Inputs[0].ListNodes() {
			if node.Kind != KindJoin || node.Join.IsNullAware {
				continue
			}
			join, left, right := node.Join, node.Inputs[0], node.Inputs[1]
			for i := range join.LeftKeys {
				if join.Kind.NeedsRightRows() {
					// A fragment applies a single key to its own scan by itself.
					n.addKeyFlows(traceKey(right, join.RightKeys[i]), traceKey(left, join.LeftKeys[i]), len(join.LeftKeys) > 1)
				}
				if join.Kind.CanBroadcast() {
					n.addKeyFlows(traceKey(left, join.LeftKeys[i]), traceKey(right, join.RightKeys[i]), false)
				}
			}
		}
	})
	return n.fragment.flows[index]
}

func (n *Node) addKeyFlows(sources, destinations []tracedKey, includesOwnScan bool) {
	isInput := func(traced tracedKey) bool {
		return traced.node.Kind == KindExchange || traced.node.Kind == KindBroadcast
	}
	for _, source := range sources {
		for _, destination := range destinations {
			isLater := isInput(destination) && destination.node.Index > source.node.Index
			if !isInput(source) || !CanPartitionBy([]*expr.Expr{source.key}) || !isLater && (!includesOwnScan || destination.node.Kind != KindScan) {
				continue
			}
			flows := &n.fragment.flows[source.node.Index]
			index := slices.IndexFunc(*flows, func(flow KeyFlow) bool { return flow.Key.Equal(source.key) })
			if index < 0 {
				index, *flows = len(*flows), append(*flows, KeyFlow{Key: source.key})
			}
			(*flows)[index].addTargets(n.resolveLeaf(destination))
		}
	}
}

func (f *KeyFlow) addTargets(targets []KeyTarget) {
	for _, target := range targets {
		if !slices.ContainsFunc(f.Targets, func(known KeyTarget) bool {
			return known.Scan == target.Scan && known.IsOnOutput == target.IsOnOutput && known.Key.Equal(target.Key)
		}) {
			f.Targets = append(f.Targets, target)
		}
	}
}

// ListKeyTargets returns the Gathers that may drop rows if only some values of key, an expression over
// the output of the gateway plan n, are needed. Each may do so whether or not the others do.
func (n *Node) ListKeyTargets(key *expr.Expr) (targets []KeyTarget) {
	for _, traced := range traceKey(n, key) {
		owner := traced.node
		if owner.Kind != KindGather && owner.Kind != KindStage {
			continue
		}
		countBefore := len(targets)
		for _, leaf := range traceKey(owner.Inputs[0], traced.key) {
			targets = append(targets, owner.resolveLeaf(leaf)...)
		}
		// A Gather with a broadcast may be replaced by one of the same Scan with another output.
		if len(targets) == countBefore && owner.Kind == KindGather && len(owner.Inputs) == 1 && CanPartitionBy([]*expr.Expr{traced.key}) {
			targets = append(targets, KeyTarget{Scan: owner.FindScan(), Key: traced.key, IsOnOutput: true})
		}
	}
	return targets
}

// resolveLeaf returns the targets at or behind a node of the fragment of the Gather or Stage n.
func (n *Node) resolveLeaf(leaf tracedKey) []KeyTarget {
	switch {
	case leaf.node.Kind == KindExchange || leaf.node.Kind == KindBroadcast:
		return n.Inputs[leaf.node.Index+1].ListKeyTargets(leaf.key)
	case leaf.node.Kind == KindScan && leaf.key.Kind == expr.KindColumn:
		return []KeyTarget{{Scan: leaf.node.Scan, Key: leaf.key}}
	default:
		return nil
	}
}

// tracedKey is an expression over the output of node.
type tracedKey struct {
	node *Node
	key  *expr.Expr
}

// traceKey follows key, over the output of node, down to the nodes that supply its values. Removing
// all rows with one value from any of those removes only rows with that value from node, and changes no other.
func traceKey(node *Node, key *expr.Expr) []tracedKey {
	if key.Kind != expr.KindColumn || !node.IsSerializable() {
		return []tracedKey{{node, key}}
	}
	switch {
	case node.Kind == KindProject:
		return traceKey(node.Inputs[0], node.Expressions[key.Index])
	case node.Kind == KindAggregate && key.Index < len(node.Aggregate.GroupBy):
		return traceKey(node.Inputs[0], node.Aggregate.GroupBy[key.Index])
	case node.Kind == KindFilter, node.Kind == KindInitPlan, node.Kind == KindSort && node.Limit == nil,
		node.Kind == KindDistinct && containsColumn(node.Expressions, key), node.Kind == KindWindow && containsColumn(node.Window.PartitionBy, key):
		return traceKey(node.Inputs[0], key)
	case node.Kind == KindUnionAll:
		var traced []tracedKey
		for _, input := range node.Inputs {
			traced = append(traced, traceKey(input, expr.NewColumn(key.Index, input.Types[key.Index]))...)
		}
		return traced
	case node.Join != nil && node.Join.Kind.CanBroadcast():
		return traceJoinKey(node, key)
	default:
		return []tracedKey{{node, key}}
	}
}

func containsColumn(expressions []*expr.Expr, column *expr.Expr) bool {
	return slices.ContainsFunc(expressions, func(e *expr.Expr) bool { return isOneOfColumns(e, []int{column.Index}) })
}

// traceJoinKey also follows the equalities of an inner or a semi join to its other input.
func traceJoinKey(node *Node, key *expr.Expr) (traced []tracedKey) {
	join, leftCount := node.Join, len(node.Inputs[0].Types)
	keys, side := [2][]*expr.Expr{join.LeftKeys, join.RightKeys}, 0
	canTrace := [2]bool{true, node.Kind == KindJoin && !join.IsLookup() && join.Kind.NeedsRightRows()}
	if key.Index >= leftCount {
		if key, side = expr.NewColumn(key.Index-leftCount, key.Type), 1; join.Kind != InnerJoin {
			return nil
		}
	}
	if canTrace[side] {
		traced = traceKey(node.Inputs[side], key)
	}
	for i, other := range keys[1-side] {
		if canTrace[1-side] && isOneOfColumns(keys[side][i], []int{key.Index}) {
			traced = append(traced, traceKey(node.Inputs[1-side], other)...)
		}
	}
	return traced
}
