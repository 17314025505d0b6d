package statistics

import (
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"strings"

	"tessel/internal/schema"
	"tessel/internal/types"
)

// maxStringBytes is the length above which a string is abbreviated. A suffix with its checksum then follows.
const maxStringBytes, abbreviationSuffixBytes = 64, len("...") + 8

// Table holds the statistics of one table. It is immutable.
type Table struct {
	// RowCount is the number of rows when the sample was taken.
	RowCount float64
	// Columns lacks the columns that were not sampled or were added later.
	Columns map[schema.ColumnID]*Column
}

// Column describes the values of one column. Every fraction is relative to all rows.
type Column struct {
	NullFraction float64
	// DistinctCount excludes NULL, and is at least 1.
	DistinctCount float64
	// CommonValues is sorted by descending frequency.
	CommonValues []CommonValue
	// Bounds is sorted, and divides the other values into buckets with equally many rows.
	Bounds []types.Datum
}

// CommonValue is a value with the fraction of the rows that have it.
type CommonValue struct {
	Value    types.Datum
	Fraction float64
}

// MeasureMemory returns the bytes that t takes.
func (t *Table) MeasureMemory() int64 {
	const tableBytes, columnBytes, fractionBytes = 256, 128, 8
	sizeBytes := tableBytes
	for _, column := range t.Columns {
		sizeBytes += columnBytes
		for _, common := range column.CommonValues {
			sizeBytes += common.Value.MemorySize() + fractionBytes
		}
		for _, bound := range column.Bounds {
			sizeBytes += bound.MemorySize()
		}
	}
	return int64(sizeBytes)
}

// Abbreviate returns value in the form that statistics hold. A long string keeps a prefix,
// which approximates its order, and a checksum, which keeps it distinct.
func Abbreviate(valueType types.Type, value types.Datum) types.Datum {
	if text := value.Text(); valueType.Class() == types.ClassString && len(text) > maxStringBytes {
		return types.NewString(fmt.Sprintf("%s...%08x", strings.ToValidUTF8(text[:maxStringBytes], ""), crc32.ChecksumIEEE([]byte(text))))
	}
	return value
}

// getOtherFraction returns the fraction of the rows whose value is neither NULL nor common.
func (c *Column) getOtherFraction() float64 {
	fraction := 1 - c.NullFraction
	for _, common := range c.CommonValues {
		fraction -= common.Fraction
	}
	return max(fraction, 0)
}

// ListSample returns NULL, the common values and the bounds, each with the fraction of the rows that it stands for.
func (c *Column) ListSample() (values []types.Datum, fractions []float64) {
	values, fractions = []types.Datum{types.Null}, []float64{c.NullFraction}
	for _, common := range c.CommonValues {
		values, fractions = append(values, common.Value), append(fractions, common.Fraction)
	}
	boundFraction := c.getOtherFraction() / float64(len(c.Bounds))
	return append(values, c.Bounds...), append(fractions, slices.Repeat([]float64{boundFraction}, len(c.Bounds))...)
}

// EstimateEqual returns the fraction of the rows that have value, which is abbreviated and not NULL.
func (c *Column) EstimateEqual(value types.Datum) float64 {
	for _, common := range c.CommonValues {
		if types.Compare(common.Value, value) == 0 {
			return common.Fraction
		}
	}
	return c.getOtherFraction() / max(c.DistinctCount-float64(len(c.CommonValues)), 1)
}

// EstimateLess returns the fraction of the rows with a value below limit, which is abbreviated and not NULL.
func (c *Column) EstimateLess(class types.Class, limit types.Datum) (fraction float64) {
	for _, common := range c.CommonValues {
		if types.Compare(common.Value, limit) < 0 {
			fraction += common.Fraction
		}
	}
	switch index, _ := slices.BinarySearchFunc(c.Bounds, limit, types.Compare); index {
	case 0:
		return fraction
	case len(c.Bounds):
		return fraction + c.getOtherFraction()
	default:
		bucketCount := float64(index-1) + interpolate(class, c.Bounds[index-1], c.Bounds[index], limit)
		return fraction + c.getOtherFraction()*bucketCount/float64(len(c.Bounds)-1)
	}
}

// interpolate returns the position of value between low and high, from 0 to 1.
func interpolate(class types.Class, low, high, value types.Datum) float64 {
	const middle = 0.5
	var toFloat func(types.Datum) float64
	switch class {
	case types.ClassInt:
		toFloat = func(value types.Datum) float64 { return float64(value.Int()) }
	case types.ClassFloat:
		toFloat = types.Datum.Float
	case types.ClassNumeric:
		toFloat = func(value types.Datum) float64 { return value.Numeric().Float() }
	default:
		return middle
	}
	if position := (toFloat(value) - toFloat(low)) / (toFloat(high) - toFloat(low)); !math.IsNaN(position) {
		return position
	}
	return middle
}
