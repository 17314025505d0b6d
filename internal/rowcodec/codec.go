// Package rowcodec converts rows to and from the keys and values of the row store.
//
// A key is the table prefix followed by the primary key columns. Keys compare as
// their columns do in SQL, so values that are equal have one
// key: 1.0 and 1.00, 0 and -0, '1 day' and '24 hours', the bpchar 'a' and 'a '.
// A key column of such a type is therefore stored in the value too, and read from
// there. Release 0.1.0 stored a bpchar only in the key.
//
// A value is a version byte followed by fields that are tagged with column IDs.
// A reader skips the fields of dropped columns, and substitutes the column's
// MissingValue, normally NULL, for an absent field. The version byte also covers
// the format of the row's key.
package rowcodec

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// Codec encodes the rows of one version of a table. It is immutable.
type Codec struct {
	table    *schema.Table
	keyTypes []types.Type
	// valueOrdinals lists the columns that values store, by ascending column ID.
	valueOrdinals []int
}

// New returns the codec of table, which must be valid, except that its columns may be in any order.
func New(table *schema.Table) *Codec {
	c := &Codec{
		table:         table,
		keyTypes:      table.ListTypes(table.PrimaryKey),
		valueOrdinals: make([]int, 0, len(table.Columns)),
	}
	for ordinal := range table.Columns {
		if c.isStoredInValue(ordinal) {
			c.valueOrdinals = append(c.valueOrdinals, ordinal)
		}
	}
	slices.SortFunc(c.valueOrdinals, func(a, b int) int { return cmp.Compare(table.Columns[a].ID, table.Columns[b].ID) })
	return c
}

// Table returns the definition that c was created from.
func (c *Codec) Table() *schema.Table { return c.table }

func (c *Codec) isStoredInValue(ordinal int) bool {
	columnType := c.table.Columns[ordinal].Type
	class := columnType.Class()
	return (class != types.ClassInt && class != types.ClassString) || columnType.Kind == types.KindPaddedChar || !c.table.IsKeyColumn(ordinal)
}

// AppendKey appends the key of row, which has one datum per column of the table.
func (c *Codec) AppendKey(buffer []byte, row []types.Datum) keys.Key {
	buffer = keys.AppendTablePrefix(buffer, c.table.ID)
	for i, ordinal := range c.table.PrimaryKey {
		buffer = AppendKeyDatum(buffer, c.keyTypes[i], row[ordinal])
	}
	return buffer
}

// AppendKeyPrefix appends the prefix of the keys whose leading columns equal
// keyValues. With a value for every key column, that is the key itself.
func (c *Codec) AppendKeyPrefix(buffer []byte, keyValues []types.Datum) keys.Key {
	buffer = keys.AppendTablePrefix(buffer, c.table.ID)
	for i, value := range keyValues {
		buffer = AppendKeyDatum(buffer, c.keyTypes[i], value)
	}
	return buffer
}

// AppendValue appends the value of row, which has one datum per column of the
// table. A value is never empty.
func (c *Codec) AppendValue(buffer []byte, row []types.Datum) []byte {
	writer := newFieldWriter(buffer)
	for _, ordinal := range c.valueOrdinals {
		writer.writeColumn(&c.table.Columns[ordinal], row[ordinal])
	}
	return writer.buffer
}

// EncodeBatchRow appends the key and the value of one row of batch, which has
// every column of the table.
func (c *Codec) EncodeBatchRow(batch *vector.Batch, row int, keyBuffer, valueBuffer []byte) (keys.Key, []byte) {
	var stackBuffer [32]types.Datum
	values := batch.GetRow(row, stackBuffer[:0])
	return c.AppendKey(keyBuffer, values), c.AppendValue(valueBuffer, values)
}

// DecodeRow returns one datum per column of the table. The result shares no
// memory with key or value. Use a Decoder for many rows.
func (c *Codec) DecodeRow(key keys.Key, value []byte) ([]types.Datum, error) {
	keyValues, rest := c.decodeKeyPrefix(key)
	if len(keyValues) != len(c.keyTypes) || len(rest) != 0 {
		return nil, c.newCorruptRowError()
	}
	row := make([]types.Datum, len(c.table.Columns))
	for i, ordinal := range c.table.PrimaryKey {
		row[ordinal] = keyValues[i]
	}
	reader := newFieldReader(value)
	for _, ordinal := range c.valueOrdinals {
		column := &c.table.Columns[ordinal]
		if reader.seek(column.ID) {
			row[ordinal] = reader.getDatum()
		} else {
			row[ordinal] = c.getAbsentValue(ordinal, key)
		}
	}
	if reader.isCorrupt {
		return nil, c.newCorruptRowError()
	}
	return row, nil
}

// getAbsentValue returns the column at ordinal of the row with key, whose value has no field for it.
func (c *Codec) getAbsentValue(ordinal int, key keys.Key) types.Datum {
	column := &c.table.Columns[ordinal]
	if column.Type.Kind == types.KindPaddedChar && c.table.IsKeyColumn(ordinal) {
		if keyValues, _ := c.decodeKeyPrefix(key); len(keyValues) == len(c.keyTypes) {
			return keyValues[slices.Index(c.table.PrimaryKey, ordinal)]
		}
	}
	return column.MissingValue
}

// decodeKeyPrefix returns the complete leading columns of key and the bytes after them.
func (c *Codec) decodeKeyPrefix(key keys.Key) (keyValues []types.Datum, rest []byte) {
	if keys.DecodeTableID(key) != c.table.ID {
		return nil, key
	}
	keyValues, rest = make([]types.Datum, 0, len(c.keyTypes)), key[keys.TablePrefixLength:]
	for _, keyType := range c.keyTypes {
		value, size := DecodeKeyDatum(rest, keyType)
		if size == 0 {
			break
		}
		keyValues, rest = append(keyValues, value), rest[size:]
	}
	return keyValues, rest
}

// FormatKey renders a key or a key prefix of the table as its column values,
// such as "(7, 2027-01-08)". It renders any other key as keys.Format does.
func (c *Codec) FormatKey(key keys.Key) string {
	keyValues, rest := c.decodeKeyPrefix(key)
	if len(keyValues) == 0 || len(rest) != 0 {
		return keys.Format(key)
	}
	texts := make([]string, len(keyValues))
	for i, value := range keyValues {
		if texts[i] = "null"; !value.IsNull() {
			texts[i] = types.FormatForMessage(c.keyTypes[i], value, time.UTC)
		}
	}
	return "(" + strings.Join(texts, ", ") + ")"
}

func (c *Codec) newCorruptRowError() error {
	return sqlerror.New(sqlerror.DataCorrupted, "a stored row of table %q has an invalid encoding", c.table.Name)
}
