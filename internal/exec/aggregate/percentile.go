package aggregate

import (
	"math"
	"math/rand/v2"
	"slices"
	"unsafe"

	"tessel/internal/exec/rowsort"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// percentile retains every value. It finds numbers by selection, in linear time, and other values by sorting.
type percentile struct {
	withoutInts
	call *plan.AggregateCall
	// fractions has the first argument of each group.
	fractions []types.Datum
	// values, sortKeys and groups have an element for each row. sortKeys is nil if the values are their own keys.
	values, sortKeys *vector.Vector
	groups           []uint32
	valuesSize       int64
	// The rows of a group are rowsByGroup[offsets[group]:offsets[group+1]]. offsets is empty until a result is read.
	offsets, rowsByGroup []uint32
	// groupValues holds the values of one group.
	groupValues vector.Vector
}

func newPercentile(call *plan.AggregateCall) accumulator {
	a := &percentile{call: call, values: vector.New(call.Arguments[1].Type)}
	if key := call.OrderBy[0].Expr; key.Type != a.values.Type {
		a.sortKeys = vector.New(key.Type)
	}
	return a
}

func (a *percentile) resize(groupCount int) {
	a.fractions, a.offsets = extend(a.fractions, groupCount, types.Null), a.offsets[:0]
	if groupCount == 0 {
		a.groups, a.valuesSize = a.groups[:0], 0
		if a.values.Reset(a.values.Type); a.sortKeys != nil {
			a.sortKeys.Reset(a.sortKeys.Type)
		}
	}
}

func (a *percentile) add(groups []uint32, inputs []*vector.Vector, counts []int64) error {
	for row, group := range groups {
		if counts[group] == 0 {
			a.fractions[group] = inputs[0].Get(row).Clone()
		}
	}
	a.groups, a.offsets = vector.ResizeSlice(a.groups, len(a.groups)+len(groups)), a.offsets[:0]
	copy(a.groups[a.values.Length:], groups)
	a.values.Append(inputs[1])
	if a.valuesSize += inputs[1].MemorySize(); a.sortKeys != nil {
		a.sortKeys.Append(inputs[2])
		a.valuesSize += inputs[2].MemorySize()
	}
	return nil
}

// getMemorySize includes what reading the results will take.
func (a *percentile) getMemorySize() int64 {
	return a.valuesSize + 8*int64(len(a.groups)) + int64(unsafe.Sizeof(types.Datum{})+4)*int64(cap(a.fractions))
}

// loadGroup returns the function that gives the value at a position in the order of one group.
func (a *percentile) loadGroup(group int) func(position int) types.Datum {
	if len(a.offsets) == 0 {
		a.offsets = extend(a.offsets, len(a.fractions)+1, 0)
		a.rowsByGroup = rowsort.SortByBucket(a.rowsByGroup, a.offsets, a.groups)
	}
	rows, values := a.rowsByGroup[a.offsets[group]:a.offsets[group+1]], &a.groupValues
	values.Gather(a.values, rows)
	if len(values.Ints)+len(values.Floats) == 0 || slices.ContainsFunc(values.Floats, math.IsNaN) {
		keys := a.sortKeys
		if keys == nil {
			keys = a.values
		}
		rowsort.SortRows(rows, []*vector.Vector{keys}, a.call.OrderBy)
		return func(position int) types.Datum { return a.values.Get(int(rows[position])) }
	}
	return func(position int) types.Datum {
		if a.call.OrderBy[0].IsDescending {
			position = values.Length - 1 - position
		}
		selectElement(values.Ints, position)
		selectElement(values.Floats, position)
		return values.Get(position)
	}
}

// selectElement reorders values, which may be empty, so that the element at position is the one that sorting would put there.
func selectElement[T int64 | float64](values []T, position int) {
	for len(values) > 1 {
		pivot := values[rand.IntN(len(values))]
		lessCount := partitionValues(values, pivot, false)
		if position < lessCount {
			values = values[:lessCount]
			continue
		}
		if lessCount == 0 {
			// The pivot is the minimum, so only the removal of its duplicates makes progress.
			if lessCount = partitionValues(values, pivot, true); position < lessCount {
				return
			}
		}
		values, position = values[lessCount:], position-lessCount
	}
}

// partitionValues moves to the front the values that are less than pivot, or equal to it if includesPivot, and
// returns their number. It has no branch on the values.
func partitionValues[T int64 | float64](values []T, pivot T, includesPivot bool) (count int) {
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

func (a *percentile) getResult(group int, count int64) (types.Datum, error) {
	fraction, getValue := a.fractions[group], a.loadGroup(group)
	if !a.call.Arguments[0].Type.IsArray || fraction.IsNull() {
		return a.findPercentile(getValue, int(count), fraction)
	}
	results := fraction.Elements()
	for i := range results {
		var err error
		if results[i], err = a.findPercentile(getValue, int(count), results[i]); err != nil {
			return types.Null, err
		}
	}
	return types.NewArray(results), nil
}

func (a *percentile) findPercentile(getValue func(position int) types.Datum, count int, fractionDatum types.Datum) (types.Datum, error) {
	fraction := fractionDatum.Float()
	switch {
	case fractionDatum.IsNull():
		return types.Null, nil
	case math.IsNaN(fraction) || fraction < 0 || fraction > 1:
		return types.Null, sqlerror.New(sqlerror.NumericValueOutOfRange, "percentile value %g is not between 0 and 1", fraction)
	case a.call.Function == plan.PercentileDisc:
		return getValue(max(int(math.Ceil(fraction*float64(count)))-1, 0)), nil
	}
	position, weight := math.Modf(fraction * float64(count-1))
	low := getValue(int(position))
	if weight == 0 {
		return low, nil
	}
	high := getValue(int(position) + 1)
	if a.values.Type.Class() == types.ClassFloat {
		return types.NewFloat(low.Float() + weight*(high.Float()-low.Float())), nil
	}
	interpolated, err := interpolateIntervals(low.Interval(), high.Interval(), weight)
	return types.NewInterval(interpolated), err
}

func interpolateIntervals(low, high types.Interval, weight float64) (result types.Interval, err error) {
	if result, err = low.Negate(); err != nil {
		return result, err
	}
	if result, err = high.Add(result); err != nil {
		return result, err
	}
	if result, err = result.Multiply(weight); err != nil {
		return result, err
	}
	return low.Add(result)
}
