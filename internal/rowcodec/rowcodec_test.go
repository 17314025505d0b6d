package rowcodec

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/schema/schematest"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

func TestKeyOrderMatchesDatumOrder(t *testing.T) {
	for _, valueType := range schematest.ListColumnTypes() {
		t.Run(valueType.String(), rapid.MakeCheck(func(t *rapid.T) {
			random := schematest.NewRandom(rapid.Uint64().Draw(t, "seed"))
			for range 50 {
				left, right := random.NextNullableDatum(valueType), random.NextNullableDatum(valueType)
				leftKey, rightKey := AppendKeyDatum(nil, valueType, left), AppendKeyDatum(nil, valueType, right)
				require.Equal(t, types.Compare(left, right), bytes.Compare(leftKey, rightKey), "%v and %v", left, right)
				require.Equal(t, bytes.Equal(leftKey, rightKey), bytes.HasPrefix(leftKey, rightKey))

				decoded, size := DecodeKeyDatum(slices.Concat(leftKey, rightKey), valueType)
				require.Equal(t, len(leftKey), size)
				require.Zero(t, types.Compare(left, decoded), "%v decoded as %v", left, decoded)
			}
		}))
	}
}

func TestRowsRoundTripExactly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := schematest.NewRandom(rapid.Uint64().Draw(t, "seed"))
		table := random.NextTable(100)
		codec := New(table)
		ordinals := rapid.SliceOfN(rapid.IntRange(0, len(table.Columns)-1), 0, 8).Draw(t, "ordinals")
		decoder := codec.NewDecoder(ordinals)
		rows := make([][]types.Datum, 20)
		for i := range rows {
			rows[i] = random.NextRow(table)
			key, value := codec.AppendKey(nil, rows[i]), codec.AppendValue(nil, rows[i])
			decoded, err := codec.DecodeRow(key, value)
			require.NoError(t, err)
			require.Equal(t, rows[i], decoded)
			require.NoError(t, decoder.AppendRow(key, value))
			clear(key)
			clear(value)
		}
		for i, row := range rows {
			for column, ordinal := range ordinals {
				require.Equal(t, row[ordinal], decoder.Finish().Columns[column].Get(i))
			}
		}
	})
}

func TestDamagedRowsDoNotPanic(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := schematest.NewRandom(rapid.Uint64().Draw(t, "seed"))
		table := random.NextTable(100)
		codec, row := New(table), random.NextRow(table)
		key, value := codec.AppendKey(nil, row), codec.AppendValue(nil, row)
		for length := range key {
			_, err := codec.DecodeRow(key[:length], value)
			require.Error(t, err)
			require.NotEmpty(t, codec.FormatKey(key[:length]))
		}
		value[random.IntN(len(value))] = byte(random.IntN(256))
		require.NotPanics(t, func() {
			_, _ = codec.DecodeRow(key, value)
			_ = codec.NewDecoder(table.ListOrdinals()).AppendRow(key, value)
		})
	})
}

func newAccountTable() *schema.Table {
	table := &schema.Table{ID: 100, Name: "accounts", PrimaryKey: []int{0, 1}}
	for _, columnType := range []types.Type{types.Int8, types.Text, types.Int4, types.NumericType, types.Int8} {
		table.AddColumn(schema.Column{Type: columnType})
	}
	return table
}

func newAccountRow(count int64, coefficient int64) []types.Datum {
	amount := types.NewNumeric(types.NumericFromFixed(coefficient, 2))
	return []types.Datum{types.NewInt(-7), types.NewString("ab"), types.NewInt(count), amount, types.Null}
}

func TestRowsSurviveAddAndDropColumn(t *testing.T) {
	table, row := newAccountTable(), newAccountRow(1, 250)
	key, value := New(table).AppendKey(nil, row), New(table).AppendValue(nil, row)

	altered := table.Clone()
	altered.Columns = slices.Delete(altered.Columns, 2, 3)
	altered.AddColumn(schema.Column{Type: types.Int4, MissingValue: types.NewInt(9)})
	require.NoError(t, altered.Validate())
	codec := New(altered)
	decoded, err := codec.DecodeRow(key, value)
	require.NoError(t, err)
	require.Equal(t, []types.Datum{row[0], row[1], row[3], types.Null, types.NewInt(9)}, decoded)

	decoded[4] = types.Null
	rewritten, err := codec.DecodeRow(key, codec.AppendValue(nil, decoded))
	require.NoError(t, err)
	require.Equal(t, decoded, rewritten)
	require.False(t, codec.CanIncrement(4))
}

func TestAddDeltas(t *testing.T) {
	codec, row := New(newAccountTable()), newAccountRow(1, 250)
	value := codec.AppendValue(nil, row)
	amounts := []types.Datum{types.NewInt(5), types.NewNumeric(types.NumericFromInt(-3)), types.NewInt(300)}
	sum, err := AddDeltas(nil, value, codec.AppendDeltas(nil, []int{4, 3, 2}, amounts))
	require.NoError(t, err)
	require.Equal(t, codec.AppendValue(nil, newAccountRow(301, -50)), sum)

	_, err = AddDeltas(nil, value, codec.AppendDeltas(nil, []int{2}, []types.Datum{types.NewInt(math.MaxInt32)}))
	var sqlError *sqlerror.Error
	require.ErrorAs(t, err, &sqlError)
	require.Equal(t, sqlerror.NumericValueOutOfRange, sqlError.Code)
}

func TestFormatKey(t *testing.T) {
	codec, row := New(newAccountTable()), newAccountRow(1, 1)
	require.Equal(t, "(-7, ab)", codec.FormatKey(codec.AppendKey(nil, row)))
	require.Equal(t, "(-7)", codec.FormatKey(codec.AppendKeyPrefix(nil, row[:1])))
	require.Equal(t, "/101", codec.FormatKey(keys.TablePrefix(101)))
}
