package vector

import (
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tessel/internal/types"
)

var testTypes = []types.Type{types.Int8, types.Float8, types.Text, types.NumericType, types.IntervalType}

func drawDatum(t *rapid.T, valueType types.Type) types.Datum {
	number := rapid.Int64().Draw(t, "number")
	switch choice := rapid.IntRange(0, 9).Draw(t, "choice"); {
	case choice == 9:
		return types.Null
	case valueType == types.Int8:
		return types.NewInt(number)
	case valueType == types.Float8:
		return types.NewFloat(float64(number) / 8)
	case valueType == types.Text:
		return types.NewString(rapid.StringN(0, 20, -1).Draw(t, "text"))
	case valueType == types.IntervalType:
		return types.NewInterval(types.Interval{Months: int32(choice), Microseconds: number})
	case choice == 8:
		return types.NewNumeric(types.NumericFromBig(new(big.Int).Lsh(big.NewInt(number), 70), 1))
	default:
		return types.NewNumeric(types.NumericFromFixed(number, 2+choice/7))
	}
}

func drawRows(t *rapid.T, count, limit int) []uint32 {
	return rapid.SliceOfN(rapid.Uint32Range(0, uint32(limit-1)), count, count).Draw(t, "rows")
}

// drawVector returns a vector in a random layout, and its values.
func drawVector(t *rapid.T, valueType types.Type, length int) (*Vector, []types.Datum) {
	layout := rapid.SampledFrom([]string{"flat", "constant", "dictionary"}).Draw(t, "layout")
	flat := New(valueType)
	var values []types.Datum
	for range map[string]int{"flat": length, "constant": 1, "dictionary": 3}[layout] {
		values = append(values, drawDatum(t, valueType))
		flat.AppendDatum(values[len(values)-1])
	}
	if layout == "flat" {
		return flat, values
	}
	codes := drawRows(t, length, len(values))
	if layout == "constant" {
		return NewConstant(valueType, values[0], length), selectValues(values, codes)
	}
	return &Vector{Type: valueType, Length: length, Codes: codes, Dictionary: flat}, selectValues(values, codes)
}

func selectValues(values []types.Datum, rows []uint32) (selected []types.Datum) {
	for _, row := range rows {
		selected = append(selected, values[row])
	}
	return selected
}

func listValues(v *Vector) (values []types.Datum) {
	for row := range v.Length {
		values = append(values, v.Get(row))
	}
	return values
}

func TestCopiesPreserveValues(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		valueType := rapid.SampledFrom(testTypes).Draw(t, "type")
		target, scratch := New(valueType), New(valueType)
		var expected []types.Datum
		for range 4 {
			length := rapid.IntRange(1, 12).Draw(t, "length")
			source, values := drawVector(t, valueType, length)
			require.Equal(t, values, listValues(source.Clone()))
			require.Equal(t, values, listValues(source.Flatten(scratch)))
			view := source.Slice(length/2, length)
			require.Equal(t, values[length/2:], listValues(&view))

			rows := drawRows(t, 5, length)
			scratch.Gather(source, rows)
			require.Equal(t, selectValues(values, rows), listValues(scratch))

			target.AppendRows(source, rows)
			target.AppendRange(source, length/2, length)
			expected = append(append(expected, selectValues(values, rows)...), values[length/2:]...)
			expected[0] = drawDatum(t, valueType)
			target.Set(0, expected[0])
			require.Equal(t, expected, listValues(target))
		}
	})
}

func TestAppendCodedRetainsOnlyACommonDictionary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		valueType := rapid.SampledFrom(testTypes).Draw(t, "type")
		first, firstValues := drawVector(t, valueType, 5)
		second, secondValues := drawVector(t, valueType, 3)
		target := New(valueType)
		target.AppendCoded(first, BatchSize)
		target.AppendCoded(first, BatchSize)
		require.Same(t, first.Dictionary, target.Dictionary)
		target.AppendCoded(second, BatchSize)
		target.AppendCoded(first, BatchSize)
		require.Equal(t, slices.Concat(firstValues, firstValues, secondValues, firstValues), listValues(target))
	})
}

func TestDecodeReusesOnlyAnEqualDictionary(t *testing.T) {
	decoded := NewBatch([]types.Type{types.Text})
	decodeEntry := func(entry types.Datum) *Vector {
		column := &Vector{Type: types.Text, Length: 2, Codes: []uint32{0, 0}, Dictionary: New(types.Text)}
		column.Dictionary.AppendDatum(entry)
		_, err := decoded.Decode((&Batch{Columns: []*Vector{column}, RowCount: 2}).AppendEncoded(nil))
		require.NoError(t, err)
		require.Equal(t, entry, decoded.Columns[0].Get(1))
		return decoded.Columns[0].Dictionary
	}
	require.Same(t, decodeEntry(types.NewString("a")), decodeEntry(types.NewString("a")))
	require.NotSame(t, decodeEntry(types.NewString("")), decodeEntry(types.Null))
}

func TestEncodingRoundTripsAndRejectsDamage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		batch := &Batch{RowCount: rapid.IntRange(1, 20).Draw(t, "rowCount")}
		for _, valueType := range testTypes {
			column, _ := drawVector(t, valueType, batch.RowCount)
			batch.Columns = append(batch.Columns, column)
		}
		encoded := batch.AppendEncoded(nil)
		decoded := NewBatch(testTypes)
		rest, err := decoded.Decode(encoded)
		require.NoError(t, err)
		require.Empty(t, rest)
		for i, column := range batch.Columns {
			require.Equal(t, listValues(column), listValues(decoded.Columns[i]))
		}

		offset := rapid.IntRange(0, len(encoded)-1).Draw(t, "offset")
		_, err = decoded.Decode(encoded[:offset])
		require.Error(t, err)

		encoded[offset] = rapid.Byte().Draw(t, "replacement")
		if _, err := decoded.Decode(encoded); err == nil {
			for _, column := range decoded.Columns {
				require.Len(t, listValues(column), decoded.RowCount)
			}
		}
	})
}
