package expr

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/types"
)

func TestWideNumericKernelsAgreeWithRows(t *testing.T) {
	s, rowTypes := newSampler(t), []types.Type{types.NumericType, types.NumericType}
	for _, operator := range []string{"+", "-", "*"} {
		e, err := new(Resolver).Operator(operator, newColumns(rowTypes...)...)
		require.NoError(t, err)
		evaluator := Compile(e, &Environment{})
		for range 100 {
			rows := make([][]types.Datum, pick(s, 2, 20, 600))
			for range rowTypes {
				rightShift, leftShift, scale, scaleCount := pick(s, 0, 30, 62), pick[uint](s, 0, 0, 1, 20, 65), pick(s, 0, 2, 20), pick(s, 1, 1, 3)
				for i := range rows {
					coefficient := new(big.Int).Lsh(big.NewInt(int64(s.Uint64())>>rightShift), leftShift)
					value := types.NewNumeric(types.NumericFromBig(coefficient, scale+s.IntN(scaleCount)))
					rows[i] = append(rows[i], pick(s, types.Null, value, value, value, value, value))
				}
			}
			checkEvaluator(t, s, evaluator, rowTypes, rows)
		}
	}
}

func TestMemoizedCallsAgreeWithRows(t *testing.T) {
	s, rowTypes := newSampler(t), []types.Type{types.Date}
	for i := range 6 {
		fieldName, dateCount := []string{"julian", "month"}[i%2], []int64{10, memoSlotCount, 2 * memoWindowSize}[i/2]
		e, err := new(Resolver).Call("extract", NewConstant(types.NewString(fieldName), types.Text), NewColumn(0, types.Date))
		require.NoError(t, err)
		evaluator := Compile(e, &Environment{})
		for range 10 {
			rows := make([][]types.Datum, 4*minMemoizedRowCount)
			for i := range rows {
				rows[i] = []types.Datum{types.NewInt(s.Int64N(dateCount) - dateCount/2)}
			}
			rows[0][0] = pick(s, rows[0][0], types.Null)
			checkEvaluator(t, s, evaluator, rowTypes, rows)
		}
	}
}
