// Package snapshot copies the data of a replica to another node. It knows nothing of Raft.
//
// The sender cuts an engine snapshot into chunks with Stream. The receiver writes a single chunk in one batch.
// It passes several to a Stager, which writes sstables for the engine to ingest, so that a large region
// neither fills the memtables nor is written twice. Nothing is visible before the caller installs the whole.
package snapshot

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"tessel/internal/keys"
	"tessel/internal/storage"
)

// ChunkSize is the size in bytes after which a chunk ends.
const ChunkSize = 1 << 20

// Layout holds the engine's key ranges of one region.
type Layout struct {
	Spans   []keys.Span
	Compare func(a, b []byte) int
}

// AppendRecord appends a key of the span with spanIndex, and its value.
func AppendRecord(records []byte, spanIndex int, key, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendBytes(protowire.AppendVarint(records, uint64(spanIndex)), key), value)
}

// Stream calls send with each chunk of the region's data in view, until one call fails. send must not retain records.
func (l Layout) Stream(view pebble.Reader, chunkSize int, send func(records []byte, isLast bool) error) error {
	var records []byte
	for spanIndex, span := range l.Spans {
		err := storage.ScanSpan(view, span, func(key, value []byte) (err error) {
			if records = AppendRecord(records, spanIndex, key, value); len(records) >= chunkSize {
				err, records = send(records, false), records[:0]
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return send(records, true)
}

var errTruncatedRecord = errors.New("a snapshot chunk ends inside a record")

// VisitRecords decodes the records of a chunk, and checks that their keys belong to the region.
func (l Layout) VisitRecords(records []byte, visit func(spanIndex uint64, key, value []byte) error) error {
	for len(records) > 0 {
		spanIndex, length := protowire.ConsumeVarint(records)
		var fields [2][]byte
		for i := 0; i < len(fields) && length > 0; i++ {
			records = records[length:]
			fields[i], length = protowire.ConsumeBytes(records)
		}
		if length <= 0 {
			return errTruncatedRecord
		}
		key, value := fields[0], fields[1]
		if spanIndex >= uint64(len(l.Spans)) || l.Compare(key, l.Spans[spanIndex].Start) < 0 || l.Compare(key, l.Spans[spanIndex].End) >= 0 {
			return fmt.Errorf("snapshot key %s is outside engine span %d", keys.Format(key), spanIndex)
		}
		if err := visit(spanIndex, key, value); err != nil {
			return err
		}
		records = records[length:]
	}
	return nil
}
