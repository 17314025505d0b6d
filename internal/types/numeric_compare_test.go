package types

import (
	"math/big"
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
