package rowcodec

import (
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/types"
)

// IndexCodec encodes the entries of one secondary index. It is immutable.
type IndexCodec struct {
	Index   *schema.Index
	Entries schema.EntryTable

	rowCodec, entryCodec *Codec
}

// Entry is the stored form of one row in one index.
type Entry struct {
	Key   keys.Key
	Value []byte
	// IsUnique is set if another row with the same indexed values would have the same Key.
	IsUnique bool
}

// NewIndexCodecs returns the codec of each of the table's indexes.
func (c *Codec) NewIndexCodecs() []*IndexCodec {
	codecs := make([]*IndexCodec, len(c.table.Indexes))
	for i := range codecs {
		entries := c.table.NewEntryTable(&c.table.Indexes[i])
		codecs[i] = &IndexCodec{Index: &c.table.Indexes[i], Entries: entries, rowCodec: c, entryCodec: New(entries.Table)}
	}
	return codecs
}

// EncodeEntry returns the entry of a table row, of which it reads only Entries.SourceOrdinals.
// expressionValues holds the value of each of Index.Expressions.
func (c *IndexCodec) EncodeEntry(row []types.Datum, expressionValues ...types.Datum) Entry {
	var stackBuffer [8]types.Datum
	values, isUnique := stackBuffer[:0], c.Index.IsUnique
	for i, ordinal := range c.Entries.SourceOrdinals {
		if ordinal < 0 {
			values = append(values, expressionValues[schema.ToExpressionOrdinal(ordinal)])
		} else {
			values = append(values, row[ordinal])
		}
		isUnique = isUnique && (i >= len(c.Index.Columns) || !values[i].IsNull())
	}
	if isUnique {
		values = append(values, types.NewString(""))
	} else if c.Index.IsUnique {
		values = append(values, types.NewString(string(c.rowCodec.AppendKey(nil, row)[keys.TablePrefixLength:])))
	}
	const typicalEntryBytes = 64
	key := c.entryCodec.AppendKey(make([]byte, 0, typicalEntryBytes), values)
	return Entry{Key: key[:len(key):len(key)], Value: c.entryCodec.AppendValue(key[len(key):], values), IsUnique: isUnique}
}

// DecodeRowKey returns the key of the row that an entry stands for.
func (c *IndexCodec) DecodeRowKey(key keys.Key, value []byte) (keys.Key, error) {
	values, err := c.entryCodec.DecodeRow(key, value)
	if err != nil {
		return nil, err
	}
	row := make([]types.Datum, len(c.rowCodec.table.Columns))
	for i, ordinal := range c.Entries.SourceOrdinals {
		if ordinal >= 0 {
			row[ordinal] = values[i]
		}
	}
	return c.rowCodec.AppendKey(nil, row), nil
}

// IsUniqueKey reports whether key is that of an entry with an empty tiebreaker, which only one row may have.
func (c *IndexCodec) IsUniqueKey(key keys.Key) bool {
	keyValues, _ := c.entryCodec.decodeKeyPrefix(key)
	return c.Index.IsUnique && len(keyValues) > len(c.Index.Columns) && keyValues[len(c.Index.Columns)].Text() == ""
}

// FormatKey renders a key or a key prefix of the index, without an empty tiebreaker.
func (c *IndexCodec) FormatKey(key keys.Key) string {
	if c.IsUniqueKey(key) {
		keyValues, _ := c.entryCodec.decodeKeyPrefix(key)
		key = c.entryCodec.AppendKeyPrefix(nil, keyValues[:len(c.Index.Columns)])
	}
	return c.entryCodec.FormatKey(key)
}
