package segment

import (
	"tessel/internal/expr"
	"tessel/internal/types"
)

// RoundCondition divides the range of a column in a layer into roundingStepCount steps, if it has at least minRoundedRange values.
const roundingStepCount, minRoundedRange = 64, 4096

// Condition is "Column Comparison Operand", where Column is an index into the ordinals of a Reader.
type Condition struct {
	Column     int
	Comparison expr.Comparison
	Operand    types.Datum
}

// Verdict is what the bounds of some rows tell about a condition.
type Verdict uint8

const (
	// NotComparable means that the encoding cannot evaluate the condition.
	NotComparable Verdict = iota
	// Undecided means that it must read the rows.
	Undecided
	// HoldsForNone means that no row satisfies it.
	HoldsForNone
	// HoldsForAll means that each row does.
	HoldsForAll
)

// valueBounds describes the packed integers of some rows of a column.
type valueBounds struct {
	// minimum and maximum bound those of the rows that are not NULL.
	minimum, maximum int64
	hasNulls         bool
}

func (b *block) getBounds() valueBounds { return valueBounds{b.minimum, b.maximum, b.hasNulls} }

// joinBounds returns the bounds of blocks, of which there is at least one.
func joinBounds(blocks []block) valueBounds {
	joined := blocks[0].getBounds()
	for i := range blocks {
		b := &blocks[i]
		joined = valueBounds{min(joined.minimum, b.minimum), max(joined.maximum, b.maximum), joined.hasNulls || b.hasNulls}
	}
	return joined
}

func (c *column) checkBounds(bounds valueBounds, condition Condition) Verdict {
	low, high, isComplement, isComparable := c.encodeComparison(bounds.minimum, condition.Comparison, condition.Operand)
	includesAll, includesNone := low <= bounds.minimum && bounds.maximum <= high, bounds.maximum < low || high < bounds.minimum
	if isComplement {
		includesAll, includesNone = includesNone, includesAll
	}
	switch {
	case !isComparable:
		return NotComparable
	case includesNone:
		return HoldsForNone
	case includesAll && !bounds.hasNulls:
		return HoldsForAll
	}
	return Undecided
}

func (r *Reader) getLayerBounds(column int) (*column, valueBounds) {
	c := r.current.columns[column].column
	return c, joinBounds(c.blocks[r.current.startRow/blockSize : countBlocks(r.current.endRow)])
}

// CheckLayer returns the verdict for the rows of the current layer in the span.
func (r *Reader) CheckLayer(condition Condition) Verdict {
	c, bounds := r.getLayerBounds(condition.Column)
	return c.checkBounds(bounds, condition)
}

// RoundCondition returns a slightly stricter condition, which is the same for nearby operands in the current layer. condition
// must be Undecided there. It is rounded only if it is a lower or an upper bound of a time or of an integer with a wide range.
func (r *Reader) RoundCondition(condition Condition) (rounded Condition, isRounded bool) {
	c, bounds := r.getLayerBounds(condition.Column)
	operand, width := condition.Operand.Int(), uint64(bounds.maximum-bounds.minimum)
	if c.valueType.Class() != types.ClassInt || width < minRoundedRange || operand < bounds.minimum || operand > bounds.maximum {
		return condition, false
	}
	step := width/roundingStepCount + 1
	offset := uint64(operand-bounds.minimum) / step * step
	switch condition.Comparison {
	case expr.Less, expr.LessOrEqual:
		return Condition{condition.Column, expr.Less, types.NewInt(bounds.minimum + int64(offset))}, true
	case expr.Greater, expr.GreaterOrEqual:
		return Condition{condition.Column, expr.Greater, types.NewInt(bounds.minimum + int64(offset+min(step-1, width-offset)))}, true
	}
	return condition, false
}
