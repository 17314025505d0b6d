package window

import (
	"math"
	"sort"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/vector"
)

// bound locates the start or the end of a frame.
type bound struct {
	unit  plan.FrameUnit
	kind  plan.BoundKind
	isEnd bool
	// offset is the signed distance in rows or peer groups.
	offset int
	// keyEvaluator is nil unless this is a RANGE bound with an offset. keys then has
	// the sort key at the bound of each row of the partition.
	keyEvaluator *expr.Evaluator
	keys         *vector.Vector
}

func (b *bound) initialize(unit plan.FrameUnit, definition plan.FrameBound, isEnd bool, environment *expr.Environment) error {
	b.unit, b.kind, b.isEnd = unit, definition.Kind, isEnd
	if b.kind != plan.BoundPreceding && b.kind != plan.BoundFollowing {
		return nil
	}
	if unit == plan.FrameRange {
		b.keyEvaluator = expr.Compile(definition.Offset, environment)
		return nil
	}
	offset, err := definition.Offset.Evaluate(environment, nil)
	switch {
	case err != nil:
		return err
	case offset.IsNull():
		return sqlerror.New(sqlerror.NullValueNotAllowed, "frame offset must not be null")
	case offset.Int() < 0:
		return newNegativeOffsetError()
	}
	// A partition has fewer rows than the cap, which prevents overflow.
	if b.offset = int(min(offset.Int(), math.MaxUint32)); b.kind == plan.BoundPreceding {
		b.offset = -b.offset
	}
	return nil
}

func newNegativeOffsetError() error {
	return sqlerror.New(sqlerror.InvalidPrecedingOrFollowingSize, "frame offset must not be negative")
}

func (b *bound) loadPartition(p *partition) (err error) {
	if b.keyEvaluator == nil {
		return nil
	}
	if b.keys, err = b.keyEvaluator.Evaluate(p.rows); err != nil {
		return err
	}
	for row := range p.rows.RowCount {
		key, own := b.keys.Get(row), p.orderColumns[0].Get(row)
		if key.IsNull() && !own.IsNull() {
			return sqlerror.New(sqlerror.NullValueNotAllowed, "frame offset must not be null")
		}
		if order := p.orderBy[0].Compare(key, own); order != 0 && order > 0 == (b.kind == plan.BoundPreceding) {
			return newNegativeOffsetError()
		}
	}
	return nil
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
	case b.keyEvaluator == nil:
		return p.groupStarts[min(max(group+b.offset+endAdjustment, 0), len(p.groupStarts)-1)]
	}
	key := b.keys.Get(row)
	return sort.Search(rowCount, func(candidate int) bool {
		return p.orderBy[0].Compare(p.orderColumns[0].Get(candidate), key) >= endAdjustment
	})
}
