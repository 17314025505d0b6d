package segment

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// FuzzDecodeColumn decodes arbitrary bytes as the first block of a compressed column, as if they had passed the checksum.
func FuzzDecodeColumn(f *testing.F) {
	const rowCount = blockSize + 100
	columns := generateColumns(rand.New(rand.NewPCG(1, 0)), rowCount, valueGenerators)
	for ordinal := range columns {
		compressed := new(compressor).appendColumn(nil, columns[:ordinal+1], rowCount)
		f.Add(uint8(ordinal), compressed[:columns[ordinal].getFileOffset(1)])
	}
	f.Fuzz(func(t *testing.T, index uint8, input []byte) {
		ordinal := int(index) % len(columns)
		// A write beyond the column would reach the spare capacity.
		buffer := make([]byte, columns[ordinal].size+64)
		restored := loadedColumn{columns[ordinal].column, buffer[:columns[ordinal].size]}
		_ = new(compressor).decodeBlock(restored, columns[restored.prediction.Reference], 0, rowCount, input)
		require.Equal(t, make([]byte, 64), buffer[len(restored.data):])
	})
}

// FuzzDecodeRecords decodes arbitrary bytes as a journal record and as the entries of a dictionary.
func FuzzDecodeRecords(f *testing.F) {
	f.Add(appendInvalidSpan(appendVersion(nil, &mvcc.Version{Key: []byte("key"), Value: []byte("value"), CommitTS: 7}), keys.TableSpan(100)))
	f.Add(encodeEntries(&vector.Vector{Type: types.Text, Length: 2, Strings: []string{"a", "bc"}}, 0))
	f.Fuzz(func(t *testing.T, record []byte) {
		var changes mvcc.Changes
		if decodeChanges(record, &changes) == nil {
			require.LessOrEqual(t, len(changes.Versions)+len(changes.InvalidSpans), len(record))
		}
		if entries, err := decodeEntries(record, types.Text); err == nil {
			again, err := decodeEntries(encodeEntries(entries, 0), types.Text)
			require.NoError(t, err)
			require.Equal(t, entries.ListDatums(), again.ListDatums())
		}
	})
}
