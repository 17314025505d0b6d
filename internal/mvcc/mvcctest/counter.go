// Package mvcctest encodes rows of one integer, for tests of increments.
package mvcctest

import (
	"tessel/internal/keys"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/types"
)

const counterOrdinal = 1

// CounterCodec encodes the values of a table (id bigint PRIMARY KEY, counter bigint).
type CounterCodec struct {
	codec *rowcodec.Codec
	key   keys.Key
}

// NewCounterCodec returns the codec.
func NewCounterCodec() CounterCodec {
	table := &schema.Table{ID: keys.FirstUserTableID, Name: "counters", PrimaryKey: []int{0}}
	table.AddColumn(schema.Column{Name: "id", Type: types.Int8, NotNull: true})
	table.AddColumn(schema.Column{Name: "counter", Type: types.Int8})
	codec := rowcodec.New(table)
	return CounterCodec{codec: codec, key: codec.AppendKeyPrefix(nil, []types.Datum{types.NewInt(0)})}
}

// EncodeRow returns the value of a row.
func (c CounterCodec) EncodeRow(counter int64) []byte {
	return c.codec.AppendValue(nil, []types.Datum{types.NewInt(0), types.NewInt(counter)})
}

// EncodeDeltas returns an increment by amount.
func (c CounterCodec) EncodeDeltas(amount int64) []byte {
	return c.codec.AppendDeltas(nil, []int{counterOrdinal}, []types.Datum{types.NewInt(amount)})
}

// EncodeGuardedDeltas returns an increment by amount whose guard requires a result of at least 0.
func (c CounterCodec) EncodeGuardedDeltas(amount int64) []byte {
	deltas, _ := rowcodec.DecodeDeltas(nil, c.EncodeDeltas(amount))
	guard := deltas[0]
	guard.Amount, guard.Bound = types.NewInt(0), rowcodec.BoundAtLeast
	return rowcodec.EncodeDeltas(nil, append(deltas, guard))
}

// DecodeRow returns the counter of a row value. It panics if the value is not one.
func (c CounterCodec) DecodeRow(value []byte) int64 {
	row, err := c.codec.DecodeRow(c.key, value)
	if err != nil {
		panic(err)
	}
	return row[counterOrdinal].Int()
}
