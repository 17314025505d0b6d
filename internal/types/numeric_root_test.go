package types

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestIntegerRootIsExactAroundSquares(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		radicand := new(big.Int).SetBytes(rapid.SliceOfN(rapid.Byte(), 0, 40).Draw(t, "root"))
		radicand.Abs(radicand.Add(radicand.Mul(radicand, radicand), big.NewInt(rapid.Int64Range(-2, 2).Draw(t, "offset"))))
		require.Zero(t, new(big.Int).Sqrt(radicand).Cmp(computeIntegerRoot(radicand)), radicand)
	})
}
