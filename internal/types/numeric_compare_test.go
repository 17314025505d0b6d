package types

import (
	"math/big"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestApproximateComparisonAgreesWithBigIntegers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 50 {
			coefficient := new(big.Int).Lsh(big.NewInt(rapid.Int64().Draw(t, "coefficient")), rapid.UintRange(0, 400).Draw(t, "shift"))
			value := NumericFromBig(coefficient, rapid.IntRange(0, 110).Draw(t, "scale"))
			neighbor := value.Add(NumericFromFixed(rapid.Int64().Draw(t, "difference"), rapid.IntRange(0, 30).Draw(t, "differenceScale")))
			a, b, _ := alignWide(value, neighbor)
			require.Equal(t, a.Cmp(b), value.Compare(neighbor))
		}
	})
}

func TestWideNumericsCompareAndTrimByTheirDigits(t *testing.T) {
	drawValue := rapid.Custom(func(t *rapid.T) Numeric {
		zeroCount := rapid.IntRange(0, 200).Draw(t, "zeroCount")
		coefficient := shiftLeft(big.NewInt(rapid.Int64().Draw(t, "coefficient")), zeroCount)
		return NumericFromBig(coefficient, max(zeroCount+rapid.IntRange(-20, 20).Draw(t, "addedScale"), 0))
	})
	rapid.Check(t, func(t *rapid.T) {
		for range 50 {
			first, second := drawValue.Draw(t, "first"), drawValue.Draw(t, "second")
			a, b, _ := alignWide(first, second)
			require.Equal(t, a.Cmp(b), first.Compare(second))
			expected := first.String()
			if first.Scale() > 0 {
				expected = strings.TrimSuffix(strings.TrimRight(expected, "0"), ".")
			}
			require.Equal(t, expected, first.TrimScale().String())
		}
	})
}

// The searches of arrays cannot be canceled between their comparisons.
func TestDistantNumericsAreComparedWithoutAligningThem(t *testing.T) {
	large, small := NumericFromInt(1).Shift(130_000), NumericFromFixed(1, 16_000)
	require.Zero(t, testing.AllocsPerRun(100, func() { large.Compare(small) }))
}
