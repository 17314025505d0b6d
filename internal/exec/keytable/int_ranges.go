package keytable

import (
	"slices"

	"tessel/internal/types"
)

// maxSortedKeyCount is the number of keys up to which NewRangeTest sorts them. More have few large gaps.
const maxSortedKeyCount = 4096

// NewRangeTest returns a function that is false only if no key is from low to high, or nil. It is
// safe for concurrent use until t is modified.
func (t *Table) NewRangeTest() func(low, high int64) bool {
	if b := &t.bitmap; b.bitCount > 0 {
		last := b.base + int64(b.bitCount-1)
		return func(low, high int64) bool {
			low, high = max(low, b.base), min(high, last)
			return low <= high && b.findRank(uint64(high-b.base)+1) > b.findRank(uint64(low-b.base))
		}
	}
	if len(t.columns) != 1 || t.columns[0].valueType.Class() != types.ClassInt || t.count > maxSortedKeyCount {
		return nil
	}
	sorted := slices.Clone(t.columns[0].words.Ints)
	slices.Sort(sorted)
	return func(low, high int64) bool {
		index, _ := slices.BinarySearch(sorted, low)
		return index < len(sorted) && sorted[index] <= high
	}
}
