package window

import (
	"math"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
)

// bound locates the start or the end of a frame.
type bound struct {
	unit  plan.FrameUnit
	kind  plan.BoundKind
	isEnd bool
	// offset is the signed distance in rows or peer groups.
	offset int
	// distance is nil unless this is a RANGE bound with an offset.
	distance *rangeDistance
}

func (b *bound) initialize(window *plan.Window, unit plan.FrameUnit, definition plan.FrameBound, isEnd bool, environment *expr.Environment) error {
	b.unit, b.kind, b.isEnd = unit, definition.Kind, isEnd
	if b.kind != plan.BoundPreceding && b.kind != plan.BoundFollowing {
		return nil
	}
	offset, err := definition.Offset.Evaluate(environment, nil)
	switch {
	case err != nil:
		return err
	case offset.IsNull():
		return sqlerror.New(sqlerror.NullValueNotAllowed, "frame offset must not be null")
	case unit == plan.FrameRange:
		b.distance, err = newRangeDistance(window.OrderBy[0], expr.NewConstant(offset, definition.Offset.Type), b.kind, environment)
		return err
	case offset.Int() < 0:
		return newInvalidOffsetError()
	}
	// A partition has fewer rows than the cap, which prevents overflow.
	if b.offset = int(min(offset.Int(), math.MaxUint32)); b.kind == plan.BoundPreceding {
		b.offset = -b.offset
	}
	return nil
}

func newInvalidOffsetError() error {
	return sqlerror.New(sqlerror.InvalidPrecedingOrFollowingSize, "frame offset must not be negative or NaN")
}

func (b *bound) loadPartition(p *partition) error {
	if b.distance == nil {
		return nil
	}
	return b.distance.loadKeys(p.orderColumns[0], p.rows.RowCount)
}

// locate returns the first row of the frame of row, or for an end the row after its last.
func (b *bound) locate(p *partition, row, group int) int {
	rowCount, endAdjustment := p.rows.RowCount, 0
	if b.isEnd {
		endAdjustment = 1
	}
	switch {
	case b.kind == plan.BoundUnbounded:
		return endAdjustment * rowCount
	case b.unit == plan.FrameRows:
		return min(max(row+b.offset+endAdjustment, 0), rowCount)
	case b.distance == nil:
		return p.groupStarts[min(max(group+b.offset+endAdjustment, 0), len(p.groupStarts)-1)]
	}
	return b.distance.locate(row, b.isEnd)
}
