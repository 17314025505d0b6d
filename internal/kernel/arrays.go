package kernel

import (
	"math"
	"math/bits"
	"unsafe"
)

// Each function lets assembly process a prefix of whole registers, and finishes
// with the portable loop. That loop also raises the panic for an index out of range.

// FindIntBounds returns the least and the greatest of values, which is not empty.
func FindIntBounds(values []int64) (minimum, maximum int64) {
	minimum, maximum, done := values[0], values[0], 0
	if accelerated := bestInstructionSet.findIntBounds; accelerated != nil && len(values) >= minReductionLength {
		var lanes [16]int64
		done = accelerated(values, &lanes)
		minimum, maximum = extendBounds(minimum, maximum, lanes[:])
	}
	return extendBounds(minimum, maximum, values[done:])
}

// FindCodeBounds returns the least and the greatest of values, which is not empty.
func FindCodeBounds(values []uint32) (minimum, maximum uint32) {
	minimum, maximum, done := values[0], values[0], 0
	if accelerated := bestInstructionSet.findCodeBounds; accelerated != nil && len(values) >= minReductionLength {
		var lanes [32]uint32
		done = accelerated(values, &lanes)
		minimum, maximum = extendBounds(minimum, maximum, lanes[:])
	}
	return extendBounds(minimum, maximum, values[done:])
}

// minReductionLength is the length from which combining the lanes of a result pays off.
const minReductionLength = 64

func extendBounds[T int64 | uint32](minimum, maximum T, values []T) (T, T) {
	for _, value := range values {
		minimum, maximum = min(minimum, value), max(maximum, value)
	}
	return minimum, maximum
}

// GatherCodes sets output[i] to table[indexes[i]] + addend. output may be indexes.
// It is fastest for a table of up to 16 elements and for nearly consecutive indexes.
func GatherCodes(output, table, indexes []uint32, addend uint32) {
	output = output[:len(indexes)]
	done := 0
	if accelerated := bestInstructionSet.gatherCodes; accelerated != nil && len(table) <= math.MaxInt32 {
		done = accelerated(output, table, indexes, uint64(addend))
	}
	for i := done; i < len(indexes); i++ {
		output[i] = table[indexes[i]] + addend
	}
}

// GatherInts sets output[i] to table[indexes[i]].
func GatherInts(output, table []int64, indexes []uint32) {
	output = output[:len(indexes)]
	done := 0
	if accelerated := bestInstructionSet.gatherInts; accelerated != nil && len(table) <= math.MaxInt32 {
		done = accelerated(output, table, indexes)
	}
	for i := done; i < len(indexes); i++ {
		output[i] = table[indexes[i]]
	}
}

// ComputeOffsets sets output[i] to values[i] - base if that is in [0, limit), and otherwise to limit.
func ComputeOffsets(output []uint32, values []int64, base int64, limit uint32) {
	output = output[:len(values)]
	done := 0
	if accelerated := bestInstructionSet.computeOffsets; accelerated != nil {
		done = accelerated(output, values, base, uint64(limit))
	}
	for i := done; i < len(values); i++ {
		output[i] = uint32(min(uint64(values[i]-base), uint64(limit)))
	}
}

// CombineCodes sets output[i] to high[i]*factor + low[i]. output may be either input.
func CombineCodes(output, high, low []uint32, factor uint32) {
	output, low = output[:len(high)], low[:len(high)]
	done := 0
	if accelerated := bestInstructionSet.combineCodes; accelerated != nil {
		done = accelerated(output, high, low, uint64(factor))
	}
	for i := done; i < len(high); i++ {
		output[i] = high[i]*factor + low[i]
	}
}

// SelectNotEqual returns the indexes of the values that differ from excluded, in
// rows, which must be at least as long as values.
func SelectNotEqual(rows, values []uint32, excluded uint32) []uint32 {
	rows = rows[:len(values)]
	done, count := 0, 0
	if accelerated := bestInstructionSet.selectNotEqual; accelerated != nil {
		done, count = accelerated(rows, values, uint64(excluded))
	}
	for i := done; i < len(values); i++ {
		rows[count] = uint32(i)
		count += int(convertBool(values[i] != excluded))
	}
	return rows[:count]
}

// SelectInRange returns the indexes of the values from first to last inclusive, in rows, which must be
// at least as long as values. If last is below first, the range wraps around.
func SelectInRange(rows []uint32, values []int64, first, last int64) []uint32 {
	rows, extent := rows[:len(values)], uint64(last-first)
	done, count := 0, 0
	if accelerated := bestInstructionSet.selectInRange; accelerated != nil {
		done, count = accelerated(rows, values, uint64(first), extent)
	}
	for i := done; i < len(values); i++ {
		rows[count] = uint32(i)
		count += int(convertBool(uint64(values[i]-first) <= extent))
	}
	return rows[:count]
}

// SelectInBitmap returns the indexes of the values for which the bit value-base of bitmap is set, in rows, which
// must be at least as long as values. The bit at bitCount is 0, and stands for all others outside [0, bitCount).
func SelectInBitmap(rows []uint32, values []int64, bitmap []uint64, base int64, bitCount uint64) []uint32 {
	rows, _ = rows[:len(values)], bitmap[bitCount/64]
	done, count := 0, 0
	if accelerated := bestInstructionSet.selectInBitmap; accelerated != nil && bitCount <= math.MaxUint32 {
		done, count = accelerated(rows, values, &bitmap[0], base, bitCount)
	}
	for i := done; i < len(values); i++ {
		offset := min(uint64(values[i]-base), bitCount)
		rows[count] = uint32(i)
		count += int(bitmap[offset/64] >> (offset % 64) & 1)
	}
	return rows[:count]
}

// MaxFewGroups is the greatest number of groups that SumFewGroups accepts.
const MaxFewGroups = 8

// SumFewGroups sums a prefix of values by group, without the dependency between
// consecutive updates of one sum in memory. Each of groups is below groupCount. It
// returns the length of the prefix, which is 0 if a sum might overflow, if groupCount
// exceeds MaxFewGroups, or if the processor has no instructions for it.
func SumFewGroups(groupCount int, groups []uint32, values []int64) (sums [MaxFewGroups]int64, done int) {
	if groupCount > MaxFewGroups || bestInstructionSet.sumGroups[groupCount] == nil || len(groups) < minReductionLength {
		return sums, 0
	}
	var totals [MaxFewGroups + 1]int64
	done = bestInstructionSet.sumGroups[groupCount](groups, values[:len(groups)], &totals)
	if bits.Len64(uint64(totals[MaxFewGroups]))+bits.Len(uint(done)) > 62 {
		return sums, 0
	}
	return [MaxFewGroups]int64(totals[:]), done
}

// CountGroupRows adds 1 to counts[group] for each of groups.
func CountGroupRows(counts []int64, groups []uint32) {
	if len(counts) == 1 {
		counts[0] += int64(len(groups))
		return
	}
	if len(counts) <= MaxFewGroups && bestInstructionSet.countGroups[len(counts)] != nil && len(groups) >= minReductionLength {
		var totals [MaxFewGroups]uint32
		groups = groups[bestInstructionSet.countGroups[len(counts)](groups[:min(len(groups), math.MaxInt32)], &totals):]
		for group := range counts {
			counts[group] += int64(totals[group])
		}
	}
	for _, group := range groups {
		counts[group]++
	}
}

// SelectFalse returns the indexes of the values that are false, in rows, which must
// be at least as long as values.
func SelectFalse(rows []uint32, values []bool) []uint32 {
	rows = rows[:len(values)]
	done, count := 0, 0
	if accelerated := bestInstructionSet.selectFalse; accelerated != nil {
		done, count = accelerated(rows, values)
	}
	for i := done; i < len(values); i++ {
		rows[count] = uint32(i)
		count += int(convertBool(!values[i]))
	}
	return rows[:count]
}

// ConvertBits sets output[i] to whether bits[i], which is 0 or 1, is 1.
func ConvertBits(output []bool, bits []uint32) {
	output = output[:len(bits)]
	done := 0
	if accelerated := bestInstructionSet.convertBits; accelerated != nil {
		done = accelerated(output, bits)
	}
	for i := done; i < len(bits); i++ {
		output[i] = bits[i] != 0
	}
}

// GatherFloats is GatherInts for floats.
func GatherFloats(output, table []float64, indexes []uint32) {
	viewInts := func(values []float64) []int64 {
		return unsafe.Slice((*int64)(unsafe.Pointer(unsafe.SliceData(values))), len(values))
	}
	GatherInts(viewInts(output), viewInts(table), indexes)
}
