package aggregate

import (
	"math"
	"math/big"
	"math/bits"
	"unsafe"

	"tessel/internal/kernel"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

func newSum(resultType types.Type, meter *types.WorkMeter) accumulator {
	switch resultType.Class() {
	case types.ClassFloat:
		return &floatSum{resultType: resultType}
	case types.ClassDatum:
		return &fold{combine: func(a, b types.Datum) (types.Datum, error) {
			sum, err := a.Interval().Add(b.Interval())
			return types.NewInterval(sum), err
		}}
	default:
		return &exactSum{resultType: resultType, scale: unknownScale, meter: meter}
	}
}

const unknownScale = -1

// wideCoefficients holds a batch of numerics of one scale, as the coefficients high<<64 + low.
type wideCoefficients struct {
	high []int64
	low  []uint64
}

// split replaces the coefficients, and reports whether all values have scale and fit.
func (w *wideCoefficients) split(values []types.Datum, scale int) bool {
	w.high, w.low = vector.ResizeSlice(w.high, len(values)), vector.ResizeSlice(w.low, len(values))
	return types.SplitNumerics(w.high, w.low, values, scale)
}

// exactSum adds integers or numerics without overflow. While all inputs have one
// scale, a sum is the 128-bit coefficient carries<<64 + sums, of which the loop
// touches only the low word unless that overflows.
type exactSum struct {
	// resultType is bigint or numeric.
	resultType types.Type
	scale      int
	sums       []int64
	// carries is nil until a low word overflows.
	carries []int64
	// words has the coefficients of a batch of wide inputs. highWordTotal is at least
	// the sum of the magnitudes of all high words, which bounds the carries.
	words         wideCoefficients
	highWordTotal int64
	// numerics is nil until an input is too wide or has another scale. From then on it
	// holds the sums.
	numerics []types.Numeric
	// datums holds a batch of fixed-point inputs that are added to numerics.
	datums []types.Datum
	// magnitudeBytes is the memory that numerics reference.
	magnitudeBytes int
	meter          *types.WorkMeter
}

func (a *exactSum) resize(groupCount int) {
	a.sums = extendWithZeros(a.sums, groupCount)
	if groupCount == 0 {
		a.scale, a.carries, a.numerics, a.highWordTotal, a.magnitudeBytes = unknownScale, nil, nil, 0, 0
	}
	if a.carries != nil {
		a.carries = extend(a.carries, groupCount, 0)
	}
	if a.numerics != nil {
		a.numerics = extend(a.numerics, groupCount, types.Numeric{})
	}
}

func (a *exactSum) add(groups []uint32, inputs []*vector.Vector, counts []int64) error {
	values := inputs[0]
	if a.scale == unknownScale {
		a.scale = values.Get(0).Numeric().Scale()
	}
	if a.numerics == nil && values.Storage() == vector.StorageDatums && a.splitWords(values.Datums[:len(groups)]) {
		a.addWords(groups)
		return nil
	}
	if a.numerics == nil && values.Storage() == vector.StorageInts && values.Scale == a.scale {
		batchSums, summedCount := kernel.SumFewGroups(len(a.sums), groups, values.Ints)
		if summedCount > 0 {
			var groupIDs [kernel.MaxFewGroups]uint32
			for group := range groupIDs {
				groupIDs[group] = uint32(group)
			}
			a.addInts(groupIDs[:len(a.sums)], batchSums[:])
		}
		a.addInts(groups[summedCount:], values.Ints[summedCount:])
		return nil
	}
	if a.numerics == nil {
		a.convertToNumerics(counts)
	}
	datums := values.Datums
	if values.Storage() != vector.StorageDatums {
		a.datums = values.AppendToDatums(a.datums[:0])
		datums = a.datums
	}
	for row, group := range groups {
		sum := &a.numerics[group]
		previousBytes := sum.GetMagnitudeSize()
		sum.AddInPlace(datums[row].Numeric())
		a.magnitudeBytes += sum.GetMagnitudeSize() - previousBytes
		if err := a.meter.Add(previousBytes + sum.Scale()); err != nil {
			return err
		}
	}
	return nil
}

// splitWords sets words, and reports whether they can be added without overflow.
func (a *exactSum) splitWords(values []types.Datum) (fits bool) {
	const maxHighWordTotal = 1 << 62
	if !a.words.split(values, a.scale) {
		return false
	}
	minimum, maximum := vector.FindBounds(a.words.high)
	growth, fits := types.MultiplyInts(max(maximum, -minimum), int64(len(values)))
	if !fits || growth > maxHighWordTotal-a.highWordTotal {
		return false
	}
	a.highWordTotal += growth
	return true
}

func (a *exactSum) addWords(groups []uint32) {
	if a.carries == nil {
		a.carries = make([]int64, len(a.sums))
	}
	sums, carries, highWords, lowWords := a.sums, a.carries[:len(a.sums)], a.words.high[:len(groups)], a.words.low[:len(groups)]
	for row, group := range groups {
		// Inverting the sign bit adds 2^63, which makes the sum unsigned.
		sum, carry := bits.Add64(uint64(sums[group]^math.MinInt64), lowWords[row], 0)
		sums[group] = int64(sum) ^ math.MinInt64
		carries[group] += highWords[row] + int64(carry)
	}
}

func (a *exactSum) addInts(groups []uint32, values []int64) {
	for len(groups) > 0 {
		addedCount := addUntilOverflow(a.sums, groups, values)
		if addedCount == len(groups) {
			return
		}
		if a.carries == nil {
			a.carries = make([]int64, len(a.sums))
		}
		group, value := groups[addedCount], values[addedCount]
		a.sums[group] += value
		a.carries[group] += value>>63 | 1
		groups, values = groups[addedCount+1:], values[addedCount+1:]
	}
}

// addUntilOverflow adds values to their groups' sums, and returns the index of the
// first value that would overflow, or the number of values.
func addUntilOverflow(sums []int64, groups []uint32, values []int64) int {
	for row, value := range values[:len(groups)] {
		state := &sums[groups[row]]
		sum, ok := types.AddInts(*state, value)
		if !ok {
			return row
		}
		*state = sum
	}
	return len(groups)
}

func (a *exactSum) convertToNumerics(counts []int64) {
	numerics := make([]types.Numeric, len(a.sums))
	for group, count := range counts {
		// A group without rows must not inherit the scale, which is displayed.
		if count > 0 {
			numerics[group] = a.getNumeric(group)
		}
	}
	a.numerics = numerics
}

func (a *exactSum) getNumeric(group int) types.Numeric {
	switch {
	case a.numerics != nil:
		return a.numerics[group]
	case a.carries == nil || a.carries[group] == 0:
		return types.NumericFromFixed(a.sums[group], max(a.scale, 0))
	}
	coefficient := big.NewInt(a.carries[group])
	coefficient.Lsh(coefficient, 64).Add(coefficient, big.NewInt(a.sums[group]))
	return types.NumericFromBig(coefficient, a.scale)
}

func (a *exactSum) getResult(group int, _ int64) (types.Datum, error) {
	sum := a.getNumeric(group)
	if a.resultType.Kind == types.KindNumeric {
		return types.NewNumeric(sum), sum.CheckRange()
	}
	value, _, ok := sum.Fixed()
	if !ok {
		return types.Null, types.NewOutOfRangeError(a.resultType)
	}
	return types.NewInt(value), nil
}

func (a *exactSum) getInts() ([]int64, int, bool) {
	return a.sums, max(a.scale, 0), a.carries == nil && a.numerics == nil
}

func (a *exactSum) getMemorySize() int64 {
	return int64(8*(cap(a.sums)+cap(a.carries)) + int(unsafe.Sizeof(types.Numeric{}))*cap(a.numerics) + a.magnitudeBytes)
}

// floatSum rounds each addition to resultType.
type floatSum struct {
	withoutInts
	resultType types.Type
	sums       []float64
}

// resize starts each sum at -0, which unlike 0 changes no addend.
func (a *floatSum) resize(groupCount int) { a.sums = extend(a.sums, groupCount, math.Copysign(0, -1)) }

func (a *floatSum) add(groups []uint32, inputs []*vector.Vector, _ []int64) error {
	sums, isSingle := a.sums, a.resultType.Kind == types.KindFloat4
	for row, value := range inputs[0].Floats[:len(groups)] {
		state := &sums[groups[row]]
		sum := *state + value
		if isSingle {
			sum = float64(float32(*state) + float32(value))
		}
		if math.Abs(sum) > math.MaxFloat64 && !math.IsInf(*state, 0) && !math.IsInf(value, 0) {
			return newFloatOverflowError()
		}
		*state = sum
	}
	return nil
}

func newFloatOverflowError() error {
	return sqlerror.New(sqlerror.NumericValueOutOfRange, "value out of range: overflow")
}

func (a *floatSum) getResult(group int, _ int64) (types.Datum, error) {
	return types.NewFloat(a.sums[group]), nil
}

func (a *floatSum) getMemorySize() int64 { return 8 * int64(cap(a.sums)) }

// average divides a sum by the row count, or by the sum of partial counts.
type average struct {
	withoutInts
	resultType types.Type
	sums       accumulator
	// counts sums the second argument of MergeAvg, and is nil for Avg.
	counts accumulator
}

func (a *average) resize(groupCount int) {
	a.sums.resize(groupCount)
	if a.counts != nil {
		a.counts.resize(groupCount)
	}
}

func (a *average) add(groups []uint32, inputs []*vector.Vector, counts []int64) error {
	if err := a.sums.add(groups, inputs, counts); err != nil || a.counts == nil {
		return err
	}
	return a.counts.add(groups, inputs[1:], counts)
}

func (a *average) getResult(group int, count int64) (types.Datum, error) {
	sum, err := a.sums.getResult(group, count)
	if err == nil && a.counts != nil {
		var total types.Datum
		total, err = a.counts.getResult(group, count)
		count = total.Int()
	}
	if err != nil {
		return types.Null, err
	}
	switch a.resultType.Class() {
	case types.ClassFloat:
		return types.NewFloat((sum.Float() + 0) / float64(count)), nil // The mean of -0 is 0.
	case types.ClassNumeric:
		quotient, err := sum.Numeric().Divide(types.NumericFromInt(count))
		return types.NewNumeric(quotient), err
	default:
		quotient, err := sum.Interval().Divide(float64(count))
		return types.NewInterval(quotient), err
	}
}

func (a *average) getMemorySize() int64 { return 2 * a.sums.getMemorySize() }
