// Package schematest generates random tables and rows for property tests.
package schematest

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"

	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/types"
)

// Random is a seeded generator. Its values often repeat and often are extreme.
type Random struct {
	*rand.Rand
}

// NewRandom returns the generator of seed.
func NewRandom(seed uint64) Random { return Random{rand.New(rand.NewPCG(seed, seed))} }

// ListColumnTypes returns at least one type for each distinct encoding.
func ListColumnTypes() []types.Type {
	money, _ := types.NumericType.WithModifiers(18, 2)
	return []types.Type{
		types.Bool, types.Int2, types.Int8, types.Float8, types.NumericType, money, types.Text, types.Varchar,
		types.Bytea, types.UUID, types.IntervalType, types.Int8.Array(), types.Bytea.Array(),
	}
}

// NextTable returns a table with up to 8 columns, of which up to 3 form the key.
func (r Random) NextTable(id keys.TableID) *schema.Table {
	table, columnTypes := &schema.Table{ID: id, Name: "random"}, ListColumnTypes()
	for ordinal := range 1 + r.IntN(8) {
		table.LastColumnID += schema.ColumnID(r.IntN(2) * r.IntN(40))
		table.AddColumn(schema.Column{
			Name: fmt.Sprintf("c%d", ordinal), Type: columnTypes[r.IntN(len(columnTypes))], NotNull: r.IntN(2) == 0,
		})
	}
	table.PrimaryKey = r.Perm(len(table.Columns))[:1+r.IntN(min(3, len(table.Columns)))]
	for _, ordinal := range table.PrimaryKey {
		table.Columns[ordinal].NotNull = true
	}
	return table
}

// NextRow returns a row of table.
func (r Random) NextRow(table *schema.Table) []types.Datum {
	row := make([]types.Datum, len(table.Columns))
	for ordinal, column := range table.Columns {
		if column.NotNull {
			row[ordinal] = r.NextDatum(column.Type)
		} else {
			row[ordinal] = r.NextNullableDatum(column.Type)
		}
	}
	return row
}

// NextNullableDatum returns a value of valueType or NULL.
func (r Random) NextNullableDatum(valueType types.Type) types.Datum {
	if r.IntN(5) == 0 {
		return types.Null
	}
	return r.NextDatum(valueType)
}

// NextDatum returns a value of one of ListColumnTypes.
func (r Random) NextDatum(valueType types.Type) types.Datum {
	if valueType.IsArray {
		elements := make([]types.Datum, r.IntN(3))
		for i := range elements {
			elements[i] = r.NextNullableDatum(valueType.Element())
		}
		return types.NewArray(elements)
	}
	switch valueType.Kind {
	case types.KindBool:
		return types.NewBool(r.IntN(2) == 0)
	case types.KindInt2:
		return types.NewInt(r.Int64N(200) - 100)
	case types.KindFloat8:
		choices := []float64{0, math.Copysign(0, -1), math.NaN(), math.Inf(1), math.Inf(-1), r.NormFloat64(), float64(r.nextInt())}
		if r.IntN(500) == 0 {
			return types.NewFloat(math.Copysign(math.NaN(), -1))
		}
		return types.NewFloat(choices[r.IntN(len(choices))])
	case types.KindNumeric:
		return types.NewNumeric(r.nextNumeric(valueType))
	case types.KindText:
		return types.NewString(r.nextString("abc", r.IntN(12)))
	case types.KindVarchar:
		return types.NewString(r.nextString("ab", r.IntN(3)))
	case types.KindBytea:
		return types.NewString(r.nextString("\x00\x01\xff", r.IntN(5)))
	case types.KindUUID:
		return types.NewString(r.nextString("\x00\x01\xff", 16))
	case types.KindInterval:
		const microsecondsPerHalfDay = 12 * 3600 * 1e6
		return types.NewInterval(types.Interval{
			Months: r.Int32N(3) - 1, Days: r.Int32N(64) - 32, Microseconds: (r.Int64N(7) - 3) * microsecondsPerHalfDay,
		})
	}
	return types.NewInt(r.nextInt())
}

func (r Random) nextInt() int64 {
	if r.IntN(50) == 0 {
		return math.MaxInt64 + r.Int64N(2) // Wraps to MinInt64 half of the time.
	}
	return int64(r.Uint64()) >> r.IntN(64)
}

func (r Random) nextNumeric(valueType types.Type) types.Numeric {
	if _, scale, hasScale := valueType.PrecisionAndScale(); hasScale {
		return types.NumericFromFixed(r.nextInt()>>20, scale)
	}
	switch r.IntN(10) {
	case 0:
		return types.NumericNaN()
	case 1, 2:
		return types.NumericFromBig(new(big.Int).Lsh(big.NewInt(r.nextInt()), 70), r.IntN(40))
	}
	return types.NumericFromFixed((r.Int64N(41)-20)*types.PowerOfTen(r.IntN(4)), r.IntN(4))
}

func (r Random) nextString(alphabet string, length int) string {
	text := make([]byte, length)
	for i := range text {
		text[i] = alphabet[r.IntN(len(alphabet))]
	}
	return string(text)
}
