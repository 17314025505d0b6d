package rowcodec

import (
	"cmp"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// Decoder decodes chosen columns of stored rows into a batch of flat vectors. It
// is not safe for concurrent use.
type Decoder struct {
	codec *Codec
	batch *vector.Batch
	// keyOutputs[i] holds the vectors of key column i. The last entry is not empty.
	keyOutputs [][]*vector.Vector
	// valueOutputs is sorted by column ID.
	valueOutputs []valueOutput
	texts        vector.TextArena
}

type valueOutput struct {
	ordinal int
	column  *schema.Column
	class   types.Class
	values  *vector.Vector
}

// NewDecoder returns a decoder whose batch has the columns at ordinals.
func (c *Codec) NewDecoder(ordinals []int) *Decoder {
	d := &Decoder{codec: c, batch: vector.NewBatch(c.table.ListTypes(ordinals))}
	for i, ordinal := range ordinals {
		column, values := &c.table.Columns[ordinal], d.batch.Columns[i]
		if c.isStoredInValue(ordinal) {
			d.valueOutputs = append(d.valueOutputs, valueOutput{ordinal, column, column.Type.Class(), values})
			continue
		}
		keyIndex := slices.Index(c.table.PrimaryKey, ordinal)
		for len(d.keyOutputs) <= keyIndex {
			d.keyOutputs = append(d.keyOutputs, nil)
		}
		d.keyOutputs[keyIndex] = append(d.keyOutputs[keyIndex], values)
	}
	slices.SortFunc(d.valueOutputs, func(a, b valueOutput) int { return cmp.Compare(a.column.ID, b.column.ID) })
	return d
}

// Reset removes the decoded rows.
func (d *Decoder) Reset() { d.batch.Reset() }

// RowCount returns the number of rows decoded since Reset.
func (d *Decoder) RowCount() int { return d.batch.RowCount }

// Finish returns the rows decoded since Reset. The batch is valid until the next
// call; its strings are valid forever.
func (d *Decoder) Finish() *vector.Batch { return d.batch }

// AppendRow decodes one row and does not retain key or value. After an error,
// the decoder must be Reset.
func (d *Decoder) AppendRow(key keys.Key, value []byte) error {
	if len(key) < keys.TablePrefixLength || !d.appendKeyColumns(key[keys.TablePrefixLength:]) || !d.appendValueColumns(key, value) {
		return d.codec.newCorruptRowError()
	}
	d.batch.RowCount++
	return nil
}

func (d *Decoder) appendKeyColumns(data []byte) (isValid bool) {
	for i, outputs := range d.keyOutputs {
		var size int
		switch keyType := d.codec.keyTypes[i]; {
		case len(data) > 0 && data[0] == markerNull:
			// Only the keys of an index have NULLs.
			size = 1
			for _, values := range outputs {
				values.AppendDatum(types.Null)
			}
		case keyType.Class() == types.ClassInt:
			var integer int64
			integer, size = decodeKeyInt(data)
			for _, values := range outputs {
				appendInt(values, integer)
			}
		case keyType.Class() == types.ClassString:
			var text []byte
			text, size = decodeKeyString(data, keyType)
			for _, values := range outputs {
				d.appendString(values, text)
			}
		default:
			_, size = DecodeKeyDatum(data, keyType)
		}
		if size == 0 {
			return false
		}
		data = data[size:]
	}
	return true
}

func (d *Decoder) appendValueColumns(key keys.Key, value []byte) (isValid bool) {
	reader := newFieldReader(value)
	for _, output := range d.valueOutputs {
		values := output.values
		switch {
		case !reader.seek(output.column.ID):
			values.AppendDatum(d.codec.getAbsentValue(output.ordinal, key))
		case reader.kind == fieldInt && output.class == types.ClassInt,
			reader.kind == fieldFixedPoint && len(values.Ints) > 0 && reader.scale == values.Scale:
			appendInt(values, reader.getInt())
		case reader.kind == fieldString && output.class == types.ClassString:
			d.appendString(values, reader.getBytes())
		default:
			values.AppendDatum(reader.getDatum())
		}
	}
	return !reader.isCorrupt
}

func appendInt(values *vector.Vector, value int64) {
	values.Ints = append(values.Ints, value)
	finishAppend(values)
}

func (d *Decoder) appendString(values *vector.Vector, text []byte) {
	values.Strings = append(values.Strings, d.texts.AddBytes(text))
	finishAppend(values)
}

func finishAppend(values *vector.Vector) {
	values.Length++
	if values.Nulls != nil {
		values.Nulls = append(values.Nulls, false)
	}
}
