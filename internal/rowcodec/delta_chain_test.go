package rowcodec_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tessel/internal/rowcodec"
	"tessel/internal/types"
)

func applyAll(value types.Datum, deltas []rowcodec.Delta) (_ types.Datum, err error) {
	for _, delta := range deltas {
		if value, err = delta.Apply(value); err != nil {
			return types.Null, err
		}
	}
	return value, nil
}

func TestChainedDeltasEqualSequentialOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		columnType, limit := types.Int2, int64(math.MaxInt16)
		if rapid.Bool().Draw(t, "isBigint") {
			columnType, limit = types.Int8, math.MaxInt64
		}
		var deltas []rowcodec.Delta
		chained := rowcodec.EncodeDeltas(nil, nil)
		for _, amount := range rapid.SliceOfN(rapid.Int64Range(-limit, limit), 1, 12).Draw(t, "amounts") {
			delta := rowcodec.Delta{Column: 1, Type: columnType, Amount: types.NewInt(amount)}
			next, err := rowcodec.ChainDeltas(chained, rowcodec.EncodeDeltas(nil, []rowcodec.Delta{delta}))
			require.NoError(t, err)
			deltas, chained = append(deltas, delta), next
		}
		shortened, err := rowcodec.DecodeDeltas(nil, chained)
		require.NoError(t, err)
		if columnType == types.Int2 {
			require.LessOrEqual(t, len(shortened), 3)
		}
		value := types.NewInt(rapid.Int64Range(-limit, limit).Draw(t, "value"))
		expected, expectedErr := applyAll(value, deltas)
		actual, actualErr := applyAll(value, shortened)
		require.Equal(t, expectedErr, actualErr)
		require.Equal(t, expected, actual)
	})
}
