package aggregate

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSelectElementAgreesWithSorting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limit := rapid.SampledFrom([]int64{0, 3, 1 << 62}).Draw(t, "limit")
		values := rapid.SliceOfN(rapid.Int64Range(-limit, limit), 1, 300).Draw(t, "values")
		expected := slices.Sorted(slices.Values(values))
		for position := range values {
			selectElement(values, position)
			require.Equal(t, expected[position], values[position])
		}
		require.Equal(t, expected, slices.Sorted(slices.Values(values)))
	})
}
