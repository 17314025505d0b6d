package aggregate

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// drawGroupedBatch returns rows of a group number and a value of valueType.
func drawGroupedBatch(random *rand.Rand, valueType types.Type, rightShift int, leftShift uint) *vector.Batch {
	batch := vector.NewBatch([]types.Type{types.Int8, valueType})
	firstGroup, groupCount := random.Int64N(2), []int64{1, 3, 3}[random.IntN(3)]
	scale, hasNaN := 2+random.IntN(8)/7, random.IntN(10) == 0
	for range 1 + random.IntN([]int{5, 2 * minChunkLength}[random.IntN(2)]) {
		number := int64(random.Uint64()) >> rightShift
		value := types.NewInt(number)
		switch {
		case random.IntN(20) == 0:
			value = types.Null
		case valueType == types.Float8 && hasNaN && number%5 == 0:
			value = types.NewFloat(math.NaN())
		case valueType == types.Float8:
			value = types.NewFloat(float64(number))
		case valueType == types.Text:
			value = types.NewString(big.NewInt(number).String())
		case valueType == types.NumericType:
			value = types.NewNumeric(types.NumericFromBig(new(big.Int).Lsh(big.NewInt(number), leftShift), scale))
		}
		batch.AppendRow([]types.Datum{types.NewInt(firstGroup + random.Int64N(groupCount)), value})
	}
	return batch
}

func TestExtremesAndPercentilesAgreeWithSorting(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		value := expr.NewColumn(1, []types.Type{types.Int8, types.Float8, types.Text, types.NumericType, types.NumericType}[seed%5])
		rightShift, leftShift := []int{0, 20, 61}[random.IntN(3)], uint(seed%5/4)*uint(random.IntN(64))
		calls := []plan.AggregateCall{
			{Function: plan.Min, Type: value.Type, Arguments: []*expr.Expr{value}},
			{Function: plan.Max, Type: value.Type, Arguments: []*expr.Expr{value}},
		}
		for range 3 {
			calls = append(calls, plan.AggregateCall{
				Function: plan.PercentileDisc, Type: value.Type, Arguments: []*expr.Expr{expr.NewConstant(types.NewFloat(1-random.Float64()), types.Float8), value},
				OrderBy: []plan.SortKey{{Expr: value, IsDescending: random.IntN(2) == 0}},
			})
		}
		table := NewTable(&plan.Aggregate{GroupBy: []*expr.Expr{expr.NewColumn(0, types.Int8)}, Calls: calls}, &expr.Environment{})
		groupValues := map[int64][]types.Datum{}
		for step := range 3 {
			if step == 2 {
				table.Reset()
				clear(groupValues)
			}
			for range 4 {
				batch := drawGroupedBatch(random, value.Type, rightShift, leftShift)
				require.NoError(t, table.Add(batch))
				for _, row := range batch.Columns[1].SelectNotNull(nil) {
					group := batch.Columns[0].Ints[row]
					groupValues[group] = append(groupValues[group], batch.Columns[1].Get(int(row)))
				}
			}
			require.NoError(t, table.Emit(func(results *vector.Batch) error {
				for row, group := range results.Columns[0].Ints {
					slices.SortFunc(groupValues[group], types.Compare)
					for i, call := range calls {
						expected, actual := findOrderStatistic(call, groupValues[group]), results.Columns[1+i].Get(row)
						require.Zero(t, types.Compare(expected, actual), "seed %d, call %d: expected %v, actual %v", seed, i, expected, actual)
					}
				}
				return nil
			}))
		}
	}
}

func findOrderStatistic(call plan.AggregateCall, sorted []types.Datum) types.Datum {
	if len(sorted) == 0 {
		return types.Null
	}
	position, isDescending := 0, call.Function == plan.Max
	if call.Function == plan.PercentileDisc {
		position, isDescending = int(math.Ceil(call.Arguments[0].Value.Float()*float64(len(sorted))))-1, call.OrderBy[0].IsDescending
	}
	if isDescending {
		position = len(sorted) - 1 - position
	}
	return sorted[position]
}
