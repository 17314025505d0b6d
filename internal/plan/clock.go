package plan

import "tessel/internal/expr"

// ListClockReadings returns the readings that the expressions of n and of its inputs may take. n may be nil.
func (n *Node) ListClockReadings() (readings expr.ClockReading) {
	if n == nil {
		return 0
	}
	for _, node := range n.ListNodes() {
		expressions := node.ListExpressions()
		if node.Scan != nil {
			expressions = append(expressions, node.Scan.Filter)
		}
		if node.Limit != nil {
			expressions = append(expressions, node.Limit.Count, node.Limit.Offset)
		}
		if node.Window != nil {
			expressions = append(expressions, node.Window.RankLimit)
		}
		for _, expression := range expressions {
			readings |= expression.ListClockReadings()
		}
	}
	return readings
}

// ListFragmentClockReadings follows EncodeFragment, and returns ListClockReadings of the fragment.
func (n *Node) ListFragmentClockReadings() expr.ClockReading { return n.fragment.clockReadings }
