package txn

import (
	"bytes"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// stagedChunkBytes is the size of the rows in one request of a staging, which a store may ingest as one file.
const stagedChunkBytes = 8 << 20

// stagedRun is inserts that are sorted together. It holds no pointer for a row.
type stagedRun struct {
	rows []stagedRow
	// data has the key and the value of each row.
	data []byte
	// isUnsorted is set if a key is not above the one before it.
	isUnsorted bool
}

type stagedRow struct {
	keyOffset, valueOffset, endOffset uint32
	hasRowLock                        bool
	position                          int64
}

// stagedRowBytes is the size of a stagedRow.
const stagedRowBytes = 24

func (r *stagedRun) getKey(row stagedRow) keys.Key { return r.data[row.keyOffset:row.valueOffset] }
func (r *stagedRun) getValue(row stagedRow) []byte { return r.data[row.valueOffset:row.endOffset] }
func (r *stagedRun) getSizeBytes() int             { return len(r.data) + len(r.rows)*stagedRowBytes }

// addRow copies key and value, and sets the offsets of row.
func (r *stagedRun) addRow(key keys.Key, value []byte, row stagedRow) {
	if !r.isUnsorted && len(r.rows) > 0 {
		r.isUnsorted = bytes.Compare(r.getKey(r.rows[len(r.rows)-1]), key) >= 0
	}
	row.keyOffset, row.valueOffset = uint32(len(r.data)), uint32(len(r.data)+len(key))
	r.data = append(append(r.data, key...), value...)
	row.endOffset = uint32(len(r.data))
	r.rows = append(r.rows, row)
}

func (r *stagedRun) reset() { *r = stagedRun{rows: r.rows[:0], data: r.data[:0]} }

// sortRows fails if two rows have one key.
func (r *stagedRun) sortRows() error {
	if !r.isUnsorted {
		return nil
	}
	slices.SortFunc(r.rows, func(a, b stagedRow) int { return bytes.Compare(r.getKey(a), r.getKey(b)) })
	for i := 1; i < len(r.rows); i++ {
		if previous, row := r.rows[i-1], r.rows[i]; bytes.Equal(r.getKey(previous), r.getKey(row)) {
			row.position = max(row.position, previous.position)
			return r.newDuplicateError(row)
		}
	}
	return nil
}

func (r *stagedRun) newDuplicateError(row stagedRow) error {
	return &StagedDuplicateError{DuplicateKeyError{Key: bytes.Clone(r.getKey(row))}, bytes.Clone(r.getValue(row)), row.position}
}

// searchRows returns the index of the first of the sorted rows at or after key.
func (r *stagedRun) searchRows(key keys.Key) int {
	index, _ := slices.BinarySearchFunc(r.rows, key, func(row stagedRow, key keys.Key) int { return bytes.Compare(r.getKey(row), key) })
	return index
}

// cutChunks cuts the rows into equal parts of about stagedChunkBytes at most.
func (r *stagedRun) cutChunks() (chunks [][]stagedRow) {
	chunkBytes := len(r.data)/(len(r.data)/stagedChunkBytes+1) + 1
	for start, sizeBytes, i := 0, 0, 0; i < len(r.rows); i++ {
		if sizeBytes += int(r.rows[i].endOffset - r.rows[i].keyOffset); sizeBytes >= chunkBytes || i == len(r.rows)-1 {
			chunks, start, sizeBytes = append(chunks, r.rows[start:i+1]), i+1, 0
		}
	}
	return chunks
}

// encodeRows returns the mvcc.MutationList of the sorted rows.
func (r *stagedRun) encodeRows(rows []stagedRow, versionTS protocol.Timestamp) []byte {
	const typicalOverheadBytes = 14
	sizeBytes := 0
	for _, row := range rows {
		sizeBytes += int(row.endOffset-row.keyOffset) + typicalOverheadBytes
	}
	encoded := make([]byte, 0, sizeBytes)
	for _, row := range rows {
		encoded = mvcc.AppendMutation(encoded, mvcc.Mutation{
			Key: r.getKey(row), Value: r.getValue(row), MustNotExist: true, HasRowLock: row.hasRowLock, ReadTS: versionTS,
		})
	}
	return encoded
}
