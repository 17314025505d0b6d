package scan

import "tessel/internal/plan"

const (
	// A key filter pays if at most one row in minKeyFilterRatio passes, because the join tests those again.
	minKeyFilterRatio = 2
	// After a block in which it did not pay, a key filter omits skippedBlockCount blocks.
	skippedBlockCount = 15
)

// keyFilter saves the decoding of the other columns of rows that a join will drop.
type keyFilter struct {
	plan.KeyFilter
	// skipCount is the number of further blocks to omit.
	skipCount int
}

// applyKeyBounds deselects rows without decoding them, and usually whole blocks.
func (b *blockScanner) applyKeyBounds() {
	for _, filter := range b.keyFilters {
		if filter.MayMatchRange != nil {
			b.reader.FilterBlock(filter.Column, filter.MayMatchRange)
		}
		for _, bound := range filter.Bounds {
			b.reader.FilterCompare(bound.Column, bound.Comparison, bound.Value)
		}
	}
}

func (b *blockScanner) applyKeyFilters() error {
	for i := 0; i < len(b.keyFilters) && b.decoded.RowCount > 0 && len(b.decoded.Columns) > 1; i++ {
		filter := &b.keyFilters[i]
		if filter.skipCount > 0 {
			filter.skipCount--
			continue
		}
		if err := b.decodeColumn(filter.Column); err != nil {
			return err
		}
		if rows := filter.Select(b.decoded.Columns[filter.Column]); len(rows)*minKeyFilterRatio <= b.decoded.RowCount {
			b.keepRows(rows)
		} else {
			filter.skipCount = skippedBlockCount
		}
	}
	return nil
}
