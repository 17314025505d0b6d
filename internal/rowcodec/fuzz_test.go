package rowcodec

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/schema/schematest"
	"tessel/internal/types"
)

// FuzzDecodeKeyDatum checks that a decoded value is a valid one: its key decodes to an equal value.
func FuzzDecodeKeyDatum(f *testing.F) {
	columnTypes, random := schematest.ListColumnTypes(), schematest.NewRandom(1)
	for i, valueType := range columnTypes {
		f.Add(uint8(i), AppendKeyDatum(nil, valueType, random.NextDatum(valueType)))
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, data []byte) {
		valueType := columnTypes[int(typeIndex)%len(columnTypes)]
		value, size := DecodeKeyDatum(data, valueType)
		if size == 0 {
			return
		}
		require.LessOrEqual(t, size, len(data))
		key := AppendKeyDatum(nil, valueType, value)
		decoded, decodedSize := DecodeKeyDatum(key, valueType)
		require.Equal(t, len(key), decodedSize)
		require.Zero(t, types.Compare(value, decoded))
	})
}

// FuzzDecodeRow passes arbitrary rows and deltas to every decoder of a random table.
func FuzzDecodeRow(f *testing.F) {
	const tableCount = 64
	var codecs [tableCount]*Codec
	for i := range codecs {
		random := schematest.NewRandom(uint64(i))
		codecs[i] = New(random.NextTable(100))
		row := random.NextRow(codecs[i].table)
		deltas := EncodeDeltas(nil, nil)
		for ordinal, value := range row {
			if codecs[i].CanIncrement(ordinal) && !value.IsNull() {
				deltas = codecs[i].AppendDeltas(nil, []int{ordinal}, []types.Datum{value})
			}
		}
		f.Add(uint8(i), codecs[i].AppendKey(nil, row), codecs[i].AppendValue(nil, row), deltas)
	}
	f.Fuzz(func(t *testing.T, tableIndex uint8, key, value, deltas []byte) {
		codec, original := codecs[tableIndex%tableCount], bytes.Clone(value)
		require.NotEmpty(t, codec.FormatKey(key))
		decoder := codec.NewDecoder(codec.table.ListOrdinals())
		if decoder.AppendRow(key, value) == nil {
			require.Len(t, decoder.Finish().GetRow(0, nil), len(codec.table.Columns))
		}
		if row, err := codec.DecodeRow(key, value); err == nil {
			require.Len(t, row, len(codec.table.Columns))
		}
		if sum, err := AddDeltas(nil, value, deltas); err == nil {
			require.NotEmpty(t, sum)
		}
		require.Equal(t, original, value, "a decoder modified its input")
	})
}

func TestKeysOfExtremeIntervalsDecode(t *testing.T) {
	for _, interval := range []types.Interval{
		{Months: math.MinInt32, Days: math.MinInt32, Microseconds: math.MinInt64},
		{Months: math.MaxInt32, Days: math.MaxInt32, Microseconds: math.MaxInt64},
	} {
		value := types.NewInterval(interval)
		decoded, size := DecodeKeyDatum(AppendKeyDatum(nil, types.IntervalType, value), types.IntervalType)
		require.Positive(t, size)
		require.Zero(t, types.Compare(value, decoded))
	}
}
