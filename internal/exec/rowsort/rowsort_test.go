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
			columns = append(columns, column)
			keys = append(keys, plan.SortKey{IsDescending: random.IntN(2) == 0, NullsFirst: random.IntN(2) == 0})
		}
		expected, actual := vector.ListRows(nil, rowCount), vector.ListRows(nil, rowCount)
		slices.SortStableFunc(expected, func(a, b uint32) int { return CompareRows(columns, keys, int(a), int(b)) })
		SortRows(actual, columns, keys)
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}
