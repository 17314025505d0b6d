package window

import (
	"tessel/internal/exec/aggregate"
	"tessel/internal/plan"
)

// listFrameRanges returns the parts of frame that remain after the call's EXCLUDE clause. Some may be empty.
func (c *call) listFrameRanges(p *partition, frame aggregate.RowRange, row, group int) []aggregate.RowRange {
	excluded, kept := aggregate.RowRange{Start: p.groupStarts[group], End: p.groupStarts[group+1]}, aggregate.RowRange{}
	switch current := (aggregate.RowRange{Start: row, End: row + 1}); c.Frame.Exclusion {
	case plan.ExcludeNoOthers:
		c.ranges = append(c.ranges[:0], frame)
		return c.ranges
	case plan.ExcludeCurrentRow:
		excluded = current
	case plan.ExcludeTies:
		kept = current
	}
	clamp := func(start, end int) aggregate.RowRange {
		return aggregate.RowRange{Start: min(max(start, frame.Start), frame.End), End: min(max(end, frame.Start), frame.End)}
	}
	c.ranges = append(c.ranges[:0], clamp(frame.Start, excluded.Start), clamp(kept.Start, kept.End), clamp(excluded.End, frame.End))
	return c.ranges
}
