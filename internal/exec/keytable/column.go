package keytable

import (
	"math"
	"math/bits"

	"tessel/internal/kernel"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// absentWord is the word of a string or datum that the table has never seen.
	absentWord = math.MaxInt64
	// firstDatumWord is the word of the first interned datum. A numeric whose coefficient
	// at the column's scale has a smaller magnitude is not interned: that is its word.
	firstDatumWord = 1 << 62
	// internedEntrySize estimates the bytes of a map entry, without its text.
	internedEntrySize = 64
)

// column holds one component of every key of a Table.
type column struct {
	valueType types.Type
	// words has the word of each ID.
	words vector.Vector
	// values has the value of each ID, for the types whose equal values may differ
	// in representation (1.0 and 1.00).
	values vector.Vector

	strings      stringIndex
	datumWords   map[types.Datum]int64
	internedSize int64
	// scale is that of the first vector that was inserted, if hasScale.
	scale    int
	hasScale bool

	// extent contains every word that the table had at its last rebuild, with little
	// excess. packing contains extent. A word is packed as its offset << shift.
	extent, packing wordRange
	shift           int
}

// wordRange is the words whose offset from base, modulo 2^64, is below nullOffset(),
// which stands for NULL. The zero value is empty.
type wordRange struct {
	base     int64
	bitCount int
}

func (c *column) reset() {
	c.words.Reset(types.Int8)
	c.values.Reset(c.valueType)
	c.strings.reset()
	clear(c.datumWords)
	c.hasScale = false
	c.internedSize, c.extent = 0, wordRange{}
}

func (r wordRange) nullOffset() uint64 { return 1<<r.bitCount - 1 }

// widen returns the range with extraBitCount more bits and the same center.
func (r wordRange) widen(extraBitCount int) wordRange {
	wide := wordRange{bitCount: r.bitCount + extraBitCount}
	wide.base = r.base - int64((wide.nullOffset()-r.nullOffset())/2)
	return wide
}

func (c *column) retainsValues() bool {
	return c.valueType.Class() == types.ClassNumeric || c.valueType.Class() == types.ClassDatum
}

// convertToWords returns the words of the flat vector source, which are source
// itself for integers and otherwise in scratch. It modifies c only if shouldIntern.
func (c *column) convertToWords(source, scratch *vector.Vector, shouldIntern bool, monitor types.Monitor) (*vector.Vector, error) {
	class := c.valueType.Class()
	if class == types.ClassInt {
		return source, nil
	}
	scratch.Reset(types.Int8)
	scratch.Resize(source.Length)
	if source.Nulls != nil {
		copy(scratch.EnsureNulls(), source.Nulls)
	}
	if class == types.ClassString {
		c.strings.findWords(scratch.Ints, source, shouldIntern)
		return scratch, nil
	}
	if shouldIntern && !c.hasScale {
		c.scale, c.hasScale = source.Scale, true
	}
	hasColumnScale := source.Storage() == vector.StorageInts && source.Scale == c.scale
	if hasColumnScale && source.Length > 0 {
		if minimum, maximum := kernel.FindIntBounds(source.Ints); isNumericWord(minimum) && isNumericWord(maximum) {
			copy(scratch.Ints, source.Ints)
			return scratch, nil
		}
	}
	meter := types.WorkMeter{Monitor: monitor}
	for row := range scratch.Ints {
		switch {
		case source.Nulls != nil && source.Nulls[row]:
		case hasColumnScale && isNumericWord(source.Ints[row]):
			scratch.Ints[row] = source.Ints[row]
		case class == types.ClassFloat:
			scratch.Ints[row] = getFloatWord(source.Floats[row])
		default:
			value := source.Get(row)
			if err := meter.AddValue(value); err != nil {
				return nil, err
			}
			scratch.Ints[row] = c.getDatumWord(value.Normalize(), shouldIntern)
		}
	}
	return scratch, nil
}

func isNumericWord(coefficient int64) bool {
	return coefficient > -firstDatumWord && coefficient < firstDatumWord
}

func getFloatWord(value float64) int64 {
	return int64(math.Float64bits(types.NewFloat(value).Normalize().Float()))
}

func (c *column) getDatumWord(value types.Datum, shouldIntern bool) int64 {
	if c.valueType.Class() == types.ClassNumeric {
		if coefficient, ok := value.Numeric().ToFixed(c.scale); ok && isNumericWord(coefficient) {
			return coefficient
		}
	}
	if word, isPresent := c.datumWords[value]; isPresent {
		return word
	}
	if !shouldIntern {
		return absentWord
	}
	if c.datumWords == nil {
		c.datumWords = map[types.Datum]int64{}
	}
	word := firstDatumWord + int64(len(c.datumWords))
	c.datumWords[value] = word
	c.internedSize += internedEntrySize + 2*int64(value.MemorySize())
	return word
}

// readValues replaces result with the values of IDs [start, end).
func (c *column) readValues(result *vector.Vector, start, end int) {
	result.Reset(c.valueType)
	switch {
	case c.retainsValues():
		result.AppendRange(&c.values, start, end)
		return
	case c.valueType.Class() == types.ClassInt:
		result.AppendRange(&c.words, start, end)
		return
	}
	result.Resize(end - start)
	for row, word := range c.words.Ints[start:end] {
		switch {
		case c.words.IsNull(start + row):
			result.SetNull(row)
		case c.valueType.Class() == types.ClassFloat:
			result.Floats[row] = math.Float64frombits(uint64(word))
		default:
			result.Strings[row] = c.strings.strings[word]
		}
	}
}

// findBounds returns the range of the words that are not NULL. minimum exceeds
// maximum if there are none.
func findBounds(words *vector.Vector) (minimum, maximum int64) {
	if words.Nulls == nil && len(words.Ints) > 0 {
		return vector.FindBounds(words.Ints)
	}
	minimum, maximum = math.MaxInt64, math.MinInt64
	for i, word := range words.Ints {
		if !words.Nulls[i] {
			minimum, maximum = min(minimum, word), max(maximum, word)
		}
	}
	return minimum, maximum
}

// updateExtent makes extent contain the stored words and added. If it must grow, it
// gains at least one bit, which bounds the number of rebuilds.
func (c *column) updateExtent(added *vector.Vector) {
	addedMinimum, addedMaximum := findBounds(added)
	storedMinimum, storedMaximum := findBounds(&c.words)
	minimum, maximum := min(addedMinimum, storedMinimum), max(addedMaximum, storedMaximum)
	low, high := uint64(minimum-c.extent.base), uint64(maximum-c.extent.base)
	if minimum > maximum || low <= high && high < c.extent.nullOffset() {
		return
	}
	// The span is capped so that adding the offset of NULL cannot overflow.
	span := min(uint64(maximum-minimum), math.MaxUint64-1)
	c.extent = wordRange{base: minimum, bitCount: max(bits.Len64(span+1), c.extent.bitCount+1)}
	if c.valueType.Class() != types.ClassString {
		// The words of strings only ascend. Others may exceed either end.
		c.extent.base -= int64((c.extent.nullOffset() - 1 - span) / 2)
	}
}

// computeOffsets sets offsets to those of the flat words, and reports whether all are in range and none is NULL.
func (c *column) computeOffsets(offsets []uint32, words *vector.Vector) (isInRange bool) {
	if words.Nulls != nil {
		return false
	}
	nullOffset := uint32(c.packing.nullOffset())
	kernel.ComputeOffsets(offsets, words.Ints[:len(offsets)], c.packing.base, nullOffset)
	_, maxOffset := kernel.FindCodeBounds(offsets)
	return maxOffset < nullOffset
}

// pack merges the packed offset of each flat word into packed, or outOfRange if it
// has none. It returns the bitwise OR of what it merged.
func (c *column) pack(packed []uint64, words *vector.Vector) (union uint64) {
	base, nullOffset, shift := c.packing.base, c.packing.nullOffset(), uint(c.shift)&63
	nulls := words.Nulls
	for i, word := range words.Ints[:len(packed)] {
		offset := uint64(word - base)
		part := offset << shift
		if offset >= nullOffset {
			part = outOfRange
		}
		if nulls != nil {
			// This compiles to a conditional move; a branch would be mispredicted.
			if nullPart := nullOffset << shift; nulls[i] {
				part = nullPart
			}
		}
		packed[i] |= part
		union |= part
	}
	return union
}
