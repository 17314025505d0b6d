package rowsort

import (
	"math"
	"math/rand/v2"
	"slices"

	"tessel/internal/plan"
	"tessel/internal/vector"
)

const (
	// From minSampledLength values on, the pivot is chosen among pivotSampleLength of them.
	minSampledLength  = 4096
	pivotSampleLength = 256
	// pivotMargin is two standard deviations of the rank of the median in a sample.
	pivotMargin = 16
)

// Number is a physical value that the < operator orders. A float64 must not be NaN.
type Number interface{ int64 | uint64 | float64 }

// SelectElement returns the element that sorting values would put at position, in expected linear time. It reorders values.
func SelectElement[T Number](values []T, position int) T {
	for position > 0 {
		pivot := choosePivot(values, position)
		lessCount := partitionValues(values, pivot, false)
		if position < lessCount {
			values = values[:lessCount]
			continue
		}
		if lessCount <= len(values)/pivotSampleLength {
			// The pivot is near the minimum, so progress may require the removal of its duplicates.
			if lessCount += partitionValues(values[lessCount:], pivot, true); position < lessCount {
				return pivot
			}
		}
		values, position = values[lessCount:], position-lessCount
	}
	return slices.Min(values)
}

// choosePivot returns an element of values. For a long slice its rank is probably between position and the
// median, and near position, so that the part that contains position is short.
func choosePivot[T Number](values []T, position int) T {
	if len(values) < minSampledLength {
		return values[rand.IntN(len(values))]
	}
	var sample [pivotSampleLength]T
	for i := range sample {
		sample[i] = values[rand.IntN(len(values))]
	}
	rank := position * pivotSampleLength / len(values)
	if rank < pivotSampleLength/2 {
		return SelectElement(sample[:], rank+pivotMargin)
	}
	return SelectElement(sample[:], rank-pivotMargin)
}

// partitionValues moves to the front the values that are less than pivot, or equal to it if includesPivot, and
// returns their number. It has no branch on the values.
func partitionValues[T Number](values []T, pivot T, includesPivot bool) (count int) {
	for i, value := range values {
		var increment int
		if includesPivot {
			if value <= pivot {
				increment = 1
			}
		} else if value < pivot {
			increment = 1
		}
		values[i], values[count] = values[count], value
		count += increment
	}
	return count
}

// SelectLeadingRows returns rows of the flat column that include the first limit rows of each group in the order of key.
// Each omitted row sorts strictly after all returned rows of its group, and the rows of a group ascend.
// groups has an ID below groupCount for each row, and limit is positive.
func SelectLeadingRows(column *vector.Vector, key plan.SortKey, groups []uint32, groupCount, limit int) []uint32 {
	column = alignScales(column)
	storage := column.Storage()
	if storage == vector.StorageDatums {
		return vector.ListRows(nil, len(groups))
	}
	inversion, nullPrefix := getInversion(key), uint64(math.MaxUint64)
	if key.NullsFirst {
		nullPrefix = 0
	}
	offsets := make([]uint32, groupCount+1)
	rowsByGroup := SortByBucket(nil, offsets, groups)
	selected := rowsByGroup[:0]
	var prefixes, reordered []uint64
	for group := range groupCount {
		rows := rowsByGroup[offsets[group]:offsets[group+1]]
		if len(rows) <= limit {
			selected = append(selected, rows...)
			continue
		}
		prefixes = vector.ResizeSlice(prefixes, len(rows))
		for i, row := range rows {
			if prefixes[i] = getPrefix(column, storage, row, 0) ^ inversion; column.Nulls != nil && column.Nulls[row] {
				prefixes[i] = nullPrefix
			}
		}
		reordered = append(reordered[:0], prefixes...)
		threshold := SelectElement(reordered, limit-1)
		for i, row := range rows {
			if prefixes[i] <= threshold {
				selected = append(selected, row)
			}
		}
	}
	return selected
}
