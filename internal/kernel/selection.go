package kernel

import (
	"math/bits"
	"slices"
)

// GroupSize is the number of rows in one word of a Selection.
const GroupSize = 64

// Selection is a set of row indexes: row i is bit i%64 of word i/64.
type Selection []uint64

// CountGroups returns the number of groups that hold rowCount rows.
func CountGroups(rowCount int) int { return (rowCount + GroupSize - 1) / GroupSize }

// SelectRange returns the selection of the rows [start, end), reusing buffer.
func SelectRange(buffer Selection, start, end int) Selection {
	groupCount := CountGroups(end)
	selection := slices.Grow(buffer[:0], groupCount)[:groupCount]
	firstGroup := start / GroupSize
	clear(selection[:firstGroup])
	for i := firstGroup; i < groupCount; i++ {
		selection[i] = ^uint64(0)
	}
	if firstGroup < groupCount {
		selection[firstGroup] <<= start % GroupSize
		selection[groupCount-1] &= ^uint64(0) >> (groupCount*GroupSize - end)
	}
	return selection
}

// Count returns the number of selected rows.
func (s Selection) Count() int {
	count := 0
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// Contains reports whether row is selected.
func (s Selection) Contains(row int) bool { return s[row/GroupSize]>>(uint(row)%GroupSize)&1 != 0 }

// Add selects row.
func (s Selection) Add(row int) { s[row/GroupSize] |= 1 << (uint(row) % GroupSize) }

// AddIf selects row if condition is true, without a branch.
func (s Selection) AddIf(row int, condition bool) {
	s[uint(row)/GroupSize] |= convertBool(condition) << (uint(row) % GroupSize)
}

// Remove deselects row.
func (s Selection) Remove(row int) { s[row/GroupSize] &^= 1 << (uint(row) % GroupSize) }

// Subtract deselects the rows of other, which has at least as many words as s.
func (s Selection) Subtract(other Selection) {
	for i, word := range other[:len(s)] {
		s[i] &^= word
	}
}

// Keep narrows s to the given ascending indexes into its selected rows.
func (s Selection) Keep(indexes []uint32) {
	next, firstIndex := 0, uint32(0)
	for group, word := range s {
		var kept uint64
		endIndex := firstIndex + uint32(bits.OnesCount64(word))
		for ; next < len(indexes) && indexes[next] < endIndex; next++ {
			kept |= 1 << ((indexes[next] - firstIndex) % GroupSize)
		}
		if word != ^uint64(0) && kept != 0 {
			kept = bestInstructionSet.depositBits(kept, word)
		}
		s[group], firstIndex = kept, endIndex
	}
}

// ListRows returns the selected rows in ascending order, reusing buffer.
func (s Selection) ListRows(buffer []uint32) []uint32 {
	rows := slices.Grow(buffer[:0], len(s)*GroupSize)[:len(s)*GroupSize]
	count := 0
	for group, word := range s {
		for ; word != 0; word &= word - 1 {
			rows[count] = uint32(group*GroupSize + bits.TrailingZeros64(word))
			count++
		}
	}
	return rows[:count]
}
