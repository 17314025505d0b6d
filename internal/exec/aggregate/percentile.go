package aggregate

import (
	"math"
	"slices"
	"unsafe"

	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// percentile computes percentile_cont and percentile_disc.
type percentile struct {
	withoutInts
	call *plan.AggregateCall
	// fractions has the first argument of each group.
	fractions []types.Datum
	// values is filled by another call if isShared.
	values   *orderedSet
	isShared bool
	// lastFraction is the latest element of fractions, which the following groups share if theirs is equal.
	lastFraction types.Datum
	// fractionBytes is the memory that fractions reference, and maxFractionCount the length of their longest array.
	fractionBytes, maxFractionCount int
	// resultBytes has been reported for the results since releaseResults.
	resultBytes int64
	meter       *types.WorkMeter
}

func newPercentile(call *plan.AggregateCall, meter *types.WorkMeter) accumulator {
	columnTypes := slices.Compact([]types.Type{call.Arguments[1].Type, call.OrderBy[0].Expr.Type})
	return &percentile{call: call, meter: meter, values: &orderedSet{orderBy: call.OrderBy, columnTypes: columnTypes, meter: meter}}
}

// shareValues makes a read the values of one of calls that accumulates the same, if there is one.
func (a *percentile) shareValues(calls []call) {
	value, filter := a.call.Arguments[1], a.call.Filter
	if value.IsVolatile() || filter.IsVolatile() {
		return
	}
	for i := range calls {
		other, isPercentile := calls[i].accumulator.(*percentile)
		if isPercentile && other.call.Arguments[1].Equal(value) && other.call.Filter.Equal(filter) &&
			other.call.OrderBy[0].Expr.Equal(a.call.OrderBy[0].Expr) && other.call.OrderBy[0].IsDescending == a.call.OrderBy[0].IsDescending {
			a.values, a.isShared = other.values, true
			return
		}
	}
}

func (a *percentile) resize(groupCount int) {
	if groupCount == 0 {
		a.lastFraction, a.fractionBytes, a.maxFractionCount = types.Null, 0, 0
	}
	if a.fractions = extend(a.fractions, groupCount, types.Null); !a.isShared {
		a.values.resize(groupCount)
	}
}

func (a *percentile) add(groups []uint32, inputs []*vector.Vector, counts []int64) error {
	if len(counts) > len(groups) || slices.Contains(counts, 0) {
		for row, group := range groups {
			if counts[group] == 0 && a.fractions[group].IsNull() {
				a.fractions[group] = a.retainFraction(inputs[0].Get(row))
			}
		}
	}
	if !a.isShared {
		a.values.add(groups, inputs[1:])
	}
	return nil
}

func (a *percentile) retainFraction(fraction types.Datum) types.Datum {
	if a.call.Arguments[0].Type.IsArray && fraction != a.lastFraction {
		a.fractionBytes, a.maxFractionCount = a.fractionBytes+len(fraction.Text()), max(a.maxFractionCount, fraction.ArrayLength())
	}
	if fraction != a.lastFraction {
		a.lastFraction = fraction.Clone()
	}
	return a.lastFraction
}

func (a *percentile) getMemorySize() int64 {
	size := int64(unsafe.Sizeof(types.Datum{})+4)*int64(cap(a.fractions)) + int64(a.fractionBytes)
	if !a.isShared {
		size += a.values.memorySize
	}
	return size
}

func (a *percentile) getResult(group int, count int64) (types.Datum, error) {
	fraction, getValue := a.fractions[group], func(position int) types.Datum { return a.values.getValue(group, position) }
	if !a.call.Arguments[0].Type.IsArray || fraction.IsNull() {
		return a.findPercentile(getValue, int(count), fraction)
	}
	results, sizeBytes := fraction.Elements(), len(fraction.Text())
	for i := range results {
		var err error
		if results[i], err = a.findPercentile(getValue, int(count), results[i]); err != nil {
			return types.Null, err
		}
		if sizeBytes += len(results[i].Text()); a.meter.Add(int(count)) != nil {
			return types.Null, a.meter.Err
		}
	}
	if sizeBytes > vector.MaxBatchBytes/vector.BatchSize {
		if err := a.reportResults(int64(sizeBytes)); err != nil {
			return types.Null, err
		}
	}
	return types.NewArray(results), nil
}

func (a *percentile) reportResults(growth int64) error {
	if growth == 0 || a.meter.Monitor == nil {
		return nil
	}
	a.resultBytes += growth
	return a.meter.Monitor.Report(growth)
}

func (a *percentile) releaseResults() { _ = a.reportResults(-a.resultBytes) } // The next check reports a cancellation.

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
	if a.call.Arguments[1].Type.Class() == types.ClassFloat {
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
