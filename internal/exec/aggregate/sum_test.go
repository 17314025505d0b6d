package aggregate

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

func TestExactSumMatchesBigIntegers(t *testing.T) {
	const scale = 4
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		groupCount := 1 + random.IntN(10)
		sum, expected, counts := newSum(types.NumericType, new(types.WorkMeter)), make([]big.Int, groupCount), make([]int64, groupCount)
		sum.resize(groupCount)
		for range 5 {
			values, groups := vector.New(types.NumericType), make([]uint32, 1+random.IntN(300))
			rightShift, leftShift := random.IntN(64), uint(random.IntN(2)*random.IntN(70))
			for row := range groups {
				groups[row] = uint32(random.IntN(groupCount))
				coefficient := big.NewInt(int64(random.Uint64()) >> rightShift)
				coefficient.Lsh(coefficient, leftShift)
				expected[groups[row]].Add(&expected[groups[row]], coefficient)
				values.AppendDatum(types.NewNumeric(types.NumericFromBig(coefficient, scale)))
			}
			require.NoError(t, sum.add(groups, []*vector.Vector{values}, counts))
			for _, group := range groups {
				counts[group]++
			}
		}
		for group, count := range counts {
			if count > 0 {
				actual, err := sum.getResult(group, count)
				require.NoError(t, err)
				require.Equal(t, types.NumericFromBig(&expected[group], scale).String(), actual.Numeric().String())
			}
		}
	})
}

func TestFloatVarianceOfLongBatches(t *testing.T) {
	const offset, rowCount = 1e9, 1000
	variance := newVariance(&plan.AggregateCall{Function: plan.VarPop, Type: types.Float8}, new(types.WorkMeter))
	variance.resize(3)
	for _, shift := range []float64{-3, 3} {
		values, groups := vector.New(types.Float8), make([]uint32, rowCount)
		for row := range groups {
			groups[row] = uint32(row % 2 * 2)
			values.AppendDatum(types.NewFloat(offset + shift + float64(row/2%2*8)))
		}
		require.NoError(t, variance.add(groups, []*vector.Vector{values}, nil))
	}
	for _, group := range []int{0, 2} {
		actual, err := variance.getResult(group, rowCount)
		require.NoError(t, err)
		require.InDelta(t, 3*3+4*4, actual.Float(), 1e-6)
	}
}
