package aggregate

import (
	"math"

	"tessel/internal/kernel"
	"tessel/internal/types"
	"tessel/internal/vector"
)

func newExtreme(valueType types.Type, isMaximum bool, meter *types.WorkMeter) accumulator {
	if valueType.Class() == types.ClassInt {
		return &intExtreme{isMaximum: isMaximum}
	}
	extreme := &datumExtreme{meter: meter, valueType: valueType, isMaximum: isMaximum, prefersLast: valueType.Kind != types.KindPaddedChar || valueType.IsArray}
	extreme.combine = func(state, value types.Datum) (types.Datum, error) {
		if extreme.isBetter(value, state) {
			return value.Clone(), nil
		}
		return state, meter.Err
	}
	return extreme
}

// isBetter reports whether value replaces the earlier best. After an error of meter, it compares nothing.
func (a *datumExtreme) isBetter(value, best types.Datum) bool {
	if a.meter.AddValue(value) != nil || a.meter.AddValue(best) != nil {
		return false
	}
	if order := types.CompareWithoutPadding(a.valueType, value, best); order != 0 {
		return order > 0 == a.isMaximum
	}
	return a.prefersLast && value != best
}

// datumExtreme is the minimum or the maximum of any type. If there are few groups, it
// first reduces a batch to one row per group, by comparing physical values.
type datumExtreme struct {
	fold
	valueType types.Type
	isMaximum bool
	// prefersLast chooses among equal values that print differently, such as 1.0 and 1.00, as PostgreSQL does.
	prefersLast bool
	// bestRows has 1 plus the best row of each group in the current batch, or 0.
	bestRows   []uint32
	bestInts   []int64
	words      wideCoefficients
	candidates extremeCandidates
	meter      *types.WorkMeter
}

func (a *datumExtreme) add(groups []uint32, inputs []*vector.Vector, counts []int64) error {
	values := inputs[0]
	if len(a.states) > len(groups) {
		return a.fold.add(groups, inputs, counts)
	}
	a.bestRows = extend(a.bestRows[:0], len(a.states), 0)
	switch values.Storage() {
	case vector.StorageInts:
		if a.loadCoefficients(values.Scale) && a.candidates.selectRows(values.Ints[:len(groups)], a.bestInts, a.isMaximum) {
			return a.addCandidates(groups, values)
		}
		a.findBestInts(groups, values.Ints)
	case vector.StorageDatums:
		a.findBestDatums(groups, values.Datums, values.Type.Class() == types.ClassNumeric)
	case vector.StorageFloats:
		findBestRows(a.bestRows, groups, values.Floats, a.isMaximum)
	default:
		findBestRows(a.bestRows, groups, values.Strings, a.isMaximum)
	}
	for group, reference := range a.bestRows {
		if reference == 0 {
			continue
		}
		if err := a.addValue(uint32(group), values.Get(int(reference-1))); err != nil {
			return err
		}
	}
	return a.meter.Err
}

// loadCoefficients sets bestInts to the states, and reports whether each is a fixed-point numeric of scale.
func (a *datumExtreme) loadCoefficients(scale int) bool {
	a.bestInts = a.bestInts[:0]
	for _, state := range a.states {
		coefficient, stateScale, isFixed := state.Numeric().Fixed()
		if state.IsNull() || !isFixed || stateScale != scale {
			return false
		}
		a.bestInts = append(a.bestInts, coefficient)
	}
	return true
}

func (a *datumExtreme) addCandidates(groups []uint32, values *vector.Vector) error {
	for _, row := range a.candidates {
		if err := a.addValue(groups[row], values.Get(int(row))); err != nil {
			return err
		}
	}
	return nil
}

// getMask returns the word whose XOR makes the best integer the least. The complement reverses the order.
func (a *datumExtreme) getMask() int64 {
	if a.isMaximum {
		return -1
	}
	return 0
}

func (a *datumExtreme) findBestInts(groups []uint32, values []int64) {
	a.bestInts = extend(a.bestInts[:0], len(a.states), math.MaxInt64)
	bestInts, mask := a.bestInts, a.getMask()
	for row, value := range values[:len(groups)] {
		if group := groups[row]; value^mask <= bestInts[group] {
			bestInts[group], a.bestRows[group] = value^mask, uint32(row+1)
		}
	}
}

func (a *datumExtreme) findBestDatums(groups []uint32, values []types.Datum, isNumeric bool) {
	// The high words of wide numerics decide almost every comparison.
	hasWords := isNumeric && a.words.split(values[:len(groups)], values[0].Numeric().Scale())
	highWords, mask := a.words.high, a.getMask()
	for row, group := range groups {
		if reference := a.bestRows[group]; reference != 0 {
			if hasWords && highWords[row]^mask > highWords[reference-1]^mask {
				continue
			}
			if !a.isBetter(values[row], values[reference-1]) {
				continue
			}
		}
		a.bestRows[group] = uint32(row + 1)
	}
}

func findBestRows[T float64 | string](bestRows, groups []uint32, values []T, isMaximum bool) {
	for row, group := range groups {
		if reference := bestRows[group]; reference != 0 {
			low, high := values[row], values[reference-1]
			if isMaximum {
				low, high = high, low
			}
			// NaN, the only value that differs from itself, is the greatest. Of 0 and -0, the last counts.
			if isAtMost := low <= high || high != high; !isAtMost { //nolint:gocritic // Tests for NaN.
				continue
			}
		}
		bestRows[group] = uint32(row + 1)
	}
}

// minRowsPerCandidate is the ratio of rows to groups, and to candidates, from which extremeCandidates pays.
const minRowsPerCandidate = 16

// extremeCandidates is the rows of a batch that are better than the extreme of some group. Unless
// the input is sorted, there are soon almost none.
type extremeCandidates []uint32

// selectRows finds the candidates among values in one SIMD pass, and reports whether they are few.
func (c *extremeCandidates) selectRows(values, extremes []int64, isMaximum bool) (areFew bool) {
	maxCount := len(values) / minRowsPerCandidate
	if len(extremes) > maxCount {
		return false
	}
	least, greatest := vector.FindBounds(extremes)
	switch rows := vector.ResizeSlice(*c, len(values)); {
	case isMaximum && least < math.MaxInt64:
		*c = kernel.SelectInRange(rows, values, least+1, math.MaxInt64)
	case !isMaximum && greatest > math.MinInt64:
		*c = kernel.SelectInRange(rows, values, math.MinInt64, greatest-1)
	default:
		*c = rows[:0]
	}
	return len(*c) <= maxCount
}

// intExtreme is the minimum or the maximum of integers.
type intExtreme struct {
	isMaximum  bool
	extremes   []int64
	candidates extremeCandidates
}

func (a *intExtreme) resize(groupCount int) {
	initial := int64(math.MaxInt64)
	if a.isMaximum {
		initial = math.MinInt64
	}
	a.extremes = extend(a.extremes, groupCount, initial)
}

func (a *intExtreme) add(groups []uint32, inputs []*vector.Vector, _ []int64) error {
	extremes, isMaximum, values := a.extremes, a.isMaximum, inputs[0].Ints[:len(groups)]
	addRow := func(row int, value int64) {
		if extreme := &extremes[groups[row]]; isMaximum && value > *extreme || !isMaximum && value < *extreme {
			*extreme = value
		}
	}
	switch {
	case len(extremes) == 1 && len(values) > 2:
		minimum, maximum := vector.FindBounds(values)
		addRow(0, minimum)
		addRow(0, maximum)
	case a.candidates.selectRows(values, extremes, isMaximum):
		for _, row := range a.candidates {
			addRow(int(row), values[row])
		}
	default:
		for row, value := range values {
			addRow(row, value)
		}
	}
	return nil
}

func (a *intExtreme) getResult(group int, _ int64) (types.Datum, error) {
	return types.NewInt(a.extremes[group]), nil
}

func (a *intExtreme) getInts() ([]int64, int, bool) { return a.extremes, 0, true }

func (a *intExtreme) getMemorySize() int64 { return 8 * int64(cap(a.extremes)) }
