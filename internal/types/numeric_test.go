package types_test

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tessel/internal/types"
)

// drawNumeric favors coefficients near the limits of 64 and 128 bits, where the representation changes.
func drawNumeric(t *rapid.T) types.Numeric {
	coefficient := big.NewInt(rapid.Int64().Draw(t, "coefficient"))
	coefficient.Mul(coefficient, big.NewInt(rapid.SampledFrom([]int64{1, 1, 1, -1, 10, 1e18}).Draw(t, "factor")))
	coefficient.Lsh(coefficient, rapid.SampledFrom([]uint{0, 0, 0, 1, 5, 64, 65}).Draw(t, "shift"))
	return types.NumericFromBig(coefficient, rapid.IntRange(0, 24).Draw(t, "scale"))
}

func toRational(value types.Numeric) *big.Rat {
	rational, _ := new(big.Rat).SetString(value.String())
	return rational
}

func TestNumericArithmeticMatchesRationals(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 50 {
			a, b := drawNumeric(t), drawNumeric(t)
			x, y := toRational(a), toRational(b)
			// Comparing with a parsed value also requires the canonical representation.
			requireRounded := func(exact *big.Rat, scale int, actual types.Numeric) {
				expected, err := types.ParseNumeric(exact.FloatString(scale))
				require.NoError(t, err)
				require.Equal(t, expected, actual, "operands %s and %s", a, b)
			}
			requireRounded(new(big.Rat).Add(x, y), max(a.Scale(), b.Scale()), a.Add(b))
			sum := a
			sum.AddInPlace(b)
			require.Equal(t, a.Add(b), sum)
			requireRounded(new(big.Rat).Sub(x, y), max(a.Scale(), b.Scale()), a.Subtract(b))
			requireRounded(new(big.Rat).Mul(x, y), a.Scale()+b.Scale(), a.Multiply(b))
			requireRounded(x, b.Scale(), a.Round(b.Scale()))
			if b.Sign() != 0 {
				quotient, err := a.Divide(b)
				require.NoError(t, err)
				requireRounded(new(big.Rat).Quo(x, y), quotient.Scale(), quotient)
			}
			require.Equal(t, x.Cmp(y), a.Compare(b))
			require.Equal(t, types.NewNumeric(a).Normalize(), types.NewNumeric(a.Round(a.Scale()+b.Scale())).Normalize())

			scaled := toRational(a.Shift(b.Scale()))
			coefficient, ok := a.ToFixed(b.Scale())
			require.Equal(t, scaled.IsInt() && scaled.Num().IsInt64(), ok, "%s at scale %d", a, b.Scale())
			require.True(t, !ok || scaled.Num().Int64() == coefficient)
		}
	})
}

func TestNumericBatchesMatchSingleValues(t *testing.T) {
	operations := map[types.NumericOperator]func(a, b types.Numeric) types.Numeric{
		types.NumericAdd: types.Numeric.Add, types.NumericSubtract: types.Numeric.Subtract, types.NumericMultiply: types.Numeric.Multiply,
	}
	rapid.Check(t, func(t *rapid.T) {
		for range 50 {
			a, b := drawNumeric(t), drawNumeric(t)
			left, right := []types.Datum{types.NewNumeric(a), types.NewNumeric(b)}, []types.Datum{types.NewNumeric(b), types.NewNumeric(a)}
			for operator, compute := range operations {
				if actual := make([]types.Datum, 2); types.CombineNumerics(operator, actual, left, right) {
					require.Equal(t, []types.Datum{types.NewNumeric(compute(a, b)), types.NewNumeric(compute(b, a))}, actual)
				} else if max(a.Scale()-b.Scale(), b.Scale()-a.Scale()) <= types.MaxFixedScale {
					alignedSum := a.Abs().Add(b.Abs())
					require.Greater(t, max(alignedSum.Coefficient().BitLen(), compute(a, b).Coefficient().BitLen()), 128)
				}
			}
			high, low := make([]int64, 1), make([]uint64, 1)
			require.False(t, types.SplitNumerics(high, low, left[:1], a.Scale()+1))
			fits := types.SplitNumerics(high, low, left[:1], a.Scale())
			require.Equal(t, a.Coefficient().BitLen() <= 120, fits)
			joined := new(big.Int).Lsh(big.NewInt(high[0]), 64)
			require.True(t, !fits || joined.Add(joined, new(big.Int).SetUint64(low[0])).Cmp(a.Coefficient()) == 0, "words of %s", a)
		}
	})
}
