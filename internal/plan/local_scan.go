package plan

import "slices"

// IsPlainGather reports whether n is a Gather that only filters and projects the rows of its scan, which a gateway can do as well.
func (n *Node) IsPlainGather() bool {
	if n.Kind != KindGather {
		return false
	}
	node := n.Inputs[0]
	for node.Kind == KindFilter || node.Kind == KindProject {
		node = node.Inputs[0]
	}
	return node.Kind == KindScan && (node.Scan.Partitions == nil || node.Scan.Partitions.FirstRows == nil)
}

func (n *Node) gathersAllRows() bool {
	return n.IsPlainGather() && n.FindScan().Filter == nil && !slices.ContainsFunc(n.ListNodes(), func(node *Node) bool { return node.Kind == KindFilter })
}

// ReadsOnlyByKeys reports whether the plan n calls no function of the session, and reads only by Get, by lookups,
// and by scans of key prefixes, all of whose rows go to the gateway.
func (n *Node) ReadsOnlyByKeys() bool {
	switch n.Kind {
	case KindGet:
		return n.Scan.Filter == nil || n.Scan.Filter.IsSerializable()
	case KindGather:
		scan := n.FindScan()
		return n.gathersAllRows() && len(scan.Ranges) > 0 && !slices.ContainsFunc(scan.Ranges, func(keyRange KeyRange) bool { return len(keyRange.Prefix) == 0 })
	case KindJoin:
		if n.Join.LookupKeyCount > 0 && n.Inputs[1].gathersAllRows() {
			return n.IsSerializable() && n.Inputs[0].ReadsOnlyByKeys()
		}
	case KindValues:
		for _, row := range n.Rows {
			if !NewProject(n, row).IsSerializable() {
				return false
			}
		}
	case KindFilter, KindProject, KindSort, KindLimit, KindDistinct, KindAggregate, KindInitPlan:
	default:
		return false
	}
	return n.IsSerializable() && !slices.ContainsFunc(n.Inputs, func(input *Node) bool { return !input.ReadsOnlyByKeys() })
}
