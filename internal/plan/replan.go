package plan

import "slices"

// ReplaceBroadcast returns a plan with the result of the Gather or Stage n, in which the join with the
// Broadcast at index partitions its inputs, or else runs at the gateway. Either way it can spill.
func (n *Node) ReplaceBroadcast(index int) *Node {
	var restore func(node *Node) *Node
	restore = func(node *Node) *Node {
		if node.Kind == KindExchange || node.Kind == KindBroadcast {
			return n.Inputs[node.Index+1]
		}
		restored := node.mapInputs(restore)
		if node.Kind != KindJoin || node.Inputs[1].Kind != KindBroadcast || node.Inputs[1].Index != index {
			return restored
		}
		join, inputs := *node.Join, slices.Clone(restored.Inputs)
		if join.HasSmallRightInput = false; n.Kind == KindGather {
			inputs[0] = NewGather(inputs[0])
		}
		return NewJoin(inputs[0], inputs[1], join)
	}
	return Distribute(restore(n.Inputs[0]))
}
