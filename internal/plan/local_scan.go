package plan

import (
	"slices"

	"tessel/internal/expr"
)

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

// IsPointQuery reports whether n reads one key of a table without partitions, perhaps then the row of that index entry, and projects the result. It calls no function of the session.
func (n *Node) IsPointQuery() bool {
	switch n.Kind {
	case KindGet:
		scan := n.Scan
		return scan.Partitions == nil && len(scan.Ranges) == 1 && (scan.Filter == nil || scan.Filter.IsSerializable()) &&
			!slices.ContainsFunc(scan.Ranges[0].Prefix, func(value *expr.Expr) bool { return value.Type.IsArray || !value.IsSerializable() })
	case KindProject:
		return n.IsSerializable() && n.Inputs[0].IsPointQuery()
	case KindJoin:
		return n.Join.FetchesRows && n.Inputs[1].Scan.Partitions == nil && n.IsSerializable() && n.Inputs[0].IsPointQuery()
	default:
		return false
	}
}
