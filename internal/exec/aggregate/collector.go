package aggregate

import (
	"slices"
	"strings"
	"unsafe"

	"tessel/internal/exec/rowsort"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// collector retains every row, for the aggregates that depend on their order.
type collector struct {
	withoutInts
	call *plan.AggregateCall
	// inputs holds the arguments and then the sort keys of all groups.
	inputs *vector.Batch
	// groupRows holds the rows of inputs that belong to each group.
	groupRows  [][]uint32
	memorySize int64
	meter      *types.WorkMeter
}

func newCollector(call *plan.AggregateCall, meter *types.WorkMeter) accumulator {
	return &collector{call: call, meter: meter, inputs: vector.NewBatch(plan.ListTypes(call.ListInputs()))}
}

func (a *collector) resize(groupCount int) {
	a.groupRows = extend(a.groupRows, groupCount, nil)
	if groupCount == 0 {
		a.inputs.Reset()
		a.memorySize = 0
	}
}

func (a *collector) add(groups []uint32, inputs []*vector.Vector, _ []int64) error {
	for row, group := range groups {
		a.groupRows[group] = append(a.groupRows[group], uint32(a.inputs.RowCount+row))
	}
	added := vector.Batch{Columns: inputs, RowCount: len(groups)}
	a.inputs.Append(&added)
	a.memorySize += added.MemorySize() + 4*int64(len(groups))
	return nil
}

func (a *collector) getMemorySize() int64 {
	return a.memorySize + int64(unsafe.Sizeof([]uint32(nil)))*int64(cap(a.groupRows))
}

func (a *collector) getResult(group int, _ int64) (_ types.Datum, err error) {
	rows, argumentCount := slices.Clone(a.groupRows[group]), len(a.call.Arguments)
	arguments := a.inputs.Columns[:argumentCount]
	if len(a.call.OrderBy) > 0 {
		err = rowsort.SortRows(rows, a.inputs.Columns[argumentCount:], a.call.OrderBy, a.meter)
	} else if a.call.IsDistinct {
		// PostgreSQL removes duplicates by sorting, and applications rely on that order.
		err = rowsort.SortRows(rows, arguments, make([]plan.SortKey, argumentCount), a.meter)
	}
	if err != nil {
		return types.Null, err
	}
	if isRoundedInOrder(a.call) {
		return accumulateRows(newUnorderedAccumulator(a.call, a.meter), arguments, rows)
	}
	var values vector.Vector
	values.Gather(arguments[argumentCount-1], rows)
	switch a.call.Function {
	case plan.StringAgg:
		return concatenate(arguments[0], &values, rows), nil
	case plan.ArrayAgg:
		return types.NewArray(values.ListDatums()), nil
	}
	return findMode(&values), nil
}

// accumulateRows returns the result of a new accumulator for the given rows of arguments, in that order.
func accumulateRows(target accumulator, arguments []*vector.Vector, rows []uint32) (types.Datum, error) {
	inputs := make([]*vector.Vector, len(arguments))
	for i, argument := range arguments {
		var gathered vector.Vector
		gathered.Gather(argument, rows)
		inputs[i] = gathered.Flatten(new(vector.Vector))
	}
	target.resize(1)
	if err := target.add(make([]uint32, len(rows)), inputs, []int64{0}); err != nil {
		return types.Null, err
	}
	return target.getResult(0, int64(len(rows)))
}

// concatenate joins the given rows of texts. delimiters has one value per element of rows.
func concatenate(texts, delimiters *vector.Vector, rows []uint32) types.Datum {
	var result strings.Builder
	for i, row := range rows {
		if i > 0 {
			result.WriteString(delimiters.Get(i).Text())
		}
		result.WriteString(texts.Strings[row])
	}
	return types.NewString(result.String())
}

// findMode returns the first of the most frequent values of a sorted vector.
func findMode(values *vector.Vector) (mode types.Datum) {
	runStart, longestRunLength := 0, 0
	for row := range values.Length {
		if types.CompareWithoutPadding(values.Type, values.Get(row), values.Get(runStart)) != 0 {
			runStart = row
		}
		if runLength := row + 1 - runStart; runLength > longestRunLength {
			mode, longestRunLength = values.Get(runStart), runLength
		}
	}
	return mode
}
