package rowsort

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

func newRandomDatum(random *rand.Rand, valueType types.Type) types.Datum {
	number := int64(random.Uint64()) >> []int{0, 50, 62, 62}[random.IntN(4)]
	switch {
	case random.IntN(10) == 0:
		return types.Null
	case valueType == types.Int8:
		return types.NewInt(number)
	case valueType == types.Float8:
		return types.NewFloat([]float64{math.NaN(), math.Inf(-1), math.Copysign(0, -1), float64(number)}[random.IntN(4)])
	case valueType == types.Text:
		start := strings.Repeat("a", []int{0, 6, 7, 2 * maxStringOffset}[random.IntN(4)])
		return types.NewString(start + []string{"", "\x00", "\x00\x00", "b", "\xff"}[random.IntN(5)])
	default:
		return types.NewNumeric(types.NumericFromFixed(number, random.IntN(2)))
	}
}

func TestSortRowsAgreesWithAComparisonSort(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		rowCount := random.IntN(1000)
		var columns []*vector.Vector
		var keys []plan.SortKey
		for range 1 + random.IntN(3) {
			column := vector.New([]types.Type{types.Int8, types.Float8, types.Text, types.NumericType}[random.IntN(4)])
			for range rowCount {
				column.AppendDatum(newRandomDatum(random, column.Type))
			}
			if column.Type == types.Int8 && random.IntN(2) == 0 {
				column.Nulls = nil
			}
			columns = append(columns, column)
			keys = append(keys, plan.SortKey{IsDescending: random.IntN(2) == 0, NullsFirst: random.IntN(2) == 0})
		}
		expected, actual := vector.ListRows(nil, rowCount), vector.ListRows(nil, rowCount)
		slices.SortStableFunc(expected, func(a, b uint32) (order int) {
			for i := 0; i < len(keys) && order == 0; i++ {
				order = keys[i].Compare(columns[i].Get(int(a)), columns[i].Get(int(b)))
			}
			return order
		})
		require.NoError(t, SortRows(actual, columns, keys, new(types.WorkMeter)))
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}

func TestSelectElementAgreesWithSorting(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		values, shift := make([]int64, 1+random.IntN([]int{10, 300, 3 * minSampledLength}[seed%3])), []int{0, 55, 62, 64}[random.IntN(4)]
		for i := range values {
			values[i] = random.Int64()>>shift - 1
		}
		expected := slices.Sorted(slices.Values(values))
		for _, position := range append(random.Perm(len(values))[:min(len(values), 20)], 0, len(values)-1) {
			require.Equal(t, expected[position], SelectElement(values, position), "seed %d", seed)
		}
		require.True(t, slices.Equal(expected, slices.Sorted(slices.Values(values))), "seed %d", seed)
	}
}

func TestSelectLeadingRowsOmitsOnlyLaterPeerGroups(t *testing.T) {
	omittedCount := 0
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		column := vector.New([]types.Type{types.Int8, types.Float8, types.Text, types.NumericType}[seed%4])
		groups, groupCount, limit := make([]uint32, 1+random.IntN(100)), 1+random.IntN(5), 1+random.IntN(6)
		for row := range groups {
			groups[row] = uint32(random.IntN(groupCount))
			column.AppendDatum(newRandomDatum(random, column.Type))
		}
		key := plan.SortKey{IsDescending: random.IntN(2) == 0, NullsFirst: random.IntN(2) == 0}
		selected := SelectLeadingRows(column, key, groups, groupCount, limit)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(selected))), len(selected))
		for row, group := range groups {
			if slices.Contains(selected, uint32(row)) {
				continue
			}
			predecessors := slices.DeleteFunc(slices.Clone(selected), func(other uint32) bool { return groups[other] != group })
			require.GreaterOrEqual(t, len(predecessors), limit, "seed %d", seed)
			for _, other := range predecessors {
				require.Negative(t, key.Compare(column.Get(int(other)), column.Get(row)), "seed %d", seed)
			}
			omittedCount++
		}
	}
	require.Greater(t, omittedCount, 1000)
}
