package exec

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"tessel/internal/exec/keytable"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// PartitionCount is the number of hash partitions of a large aggregate.
	PartitionCount    = 1 << partitionBitCount
	partitionBitCount = 8
	// maxBufferedRowCount and maxBufferedSize bound the rows that a writer sorts by
	// partition at once. They keep the buffer in the cache and the chunks long.
	maxBufferedRowCount = 1 << 15
	maxBufferedSize     = 4 << 20
)

// PartitionSet holds encoded rows by hash partition. Once it is filled, its exported
// methods are safe for concurrent use.
type PartitionSet struct {
	mutex sync.Mutex
	// chunks and memory are guarded by mutex. chunks is nil while the set is empty.
	chunks *[PartitionCount][][]byte
	memory reservation
}

// newPartitionSet returns a set that must be released.
func (x *execution) newPartitionSet() *PartitionSet {
	return &PartitionSet{memory: x.budget.newReservation("partitioned input of an aggregate")}
}

func (s *PartitionSet) release() { s.memory.release() }

// Size returns the bytes of all partitions.
func (s *PartitionSet) Size() int64 { return s.memory.size }

// add retains a partitioned chunk.
func (s *PartitionSet) add(c chunk) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.chunks == nil {
		s.chunks = new([PartitionCount][][]byte)
	}
	s.chunks[c.partition] = append(s.chunks[c.partition], c.encoded)
	return s.memory.grow(int64(len(c.encoded)))
}

func (s *PartitionSet) newWriter(columnTypes []types.Type) *partitionWriter {
	return newPartitionWriter(columnTypes, func(chunks []byte, _ int) error { return visitChunks(chunks, s.add) })
}

// listPartitions returns the partitions that have rows.
func (s *PartitionSet) listPartitions() (partitions []int) {
	for partition := 0; s.chunks != nil && partition < PartitionCount; partition++ {
		if len(s.chunks[partition]) > 0 {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

// visit passes the chunks of one partition to read, in the order of their addition.
func (s *PartitionSet) visit(partition int, read func(chunk) error) error {
	if s.chunks == nil {
		return nil
	}
	for _, chunks := range s.chunks[partition] {
		if err := visitChunks(chunks, read); err != nil {
			return err
		}
	}
	return nil
}

// Read returns the chunks of the partitions [start, end), as an input of Reduce.
func (s *PartitionSet) Read(start, end int) ([]byte, error) {
	if start < 0 || end > PartitionCount {
		return nil, fmt.Errorf("partitions [%d, %d) are not within [0, %d)", start, end, PartitionCount)
	}
	var parts [][]byte
	for partition := start; partition < end; partition++ {
		err := s.visit(partition, func(c chunk) error {
			parts = append(parts, c.encoded)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return bytes.Join(parts, nil), nil
}

// partitionWriter encodes the rows of one goroutine as partitioned chunks. It retains
// their order within each partition. The partition of a row is the high bits of its hash.
type partitionWriter struct {
	// emit retains chunks, which encode rowCount rows.
	emit func(chunks []byte, rowCount int) error
	*partitionBuffers
	// bufferedSize estimates the bytes of buffered.
	bufferedSize int64
}

// partitionBuffers is pooled, because first touching its memory costs more than filling it.
type partitionBuffers struct {
	// buffered holds the rows that are not flushed, and partitions the partition of each.
	buffered   vector.Batch
	partitions []uint8

	gathered   vector.Batch
	hashes     []uint64
	sortedRows []uint32
	encoded    []byte
}

var partitionBufferPool = sync.Pool{New: func() any { return new(partitionBuffers) }}

func newPartitionWriter(columnTypes []types.Type, emit func(chunks []byte, rowCount int) error) *partitionWriter {
	buffers, _ := partitionBufferPool.Get().(*partitionBuffers)
	buffers.buffered.ResetTypes(columnTypes)
	buffers.gathered.ResetTypes(columnTypes)
	buffers.partitions = buffers.partitions[:0]
	return &partitionWriter{emit: emit, partitionBuffers: buffers}
}

// addByKey buffers every row of batch, whose first keyCount columns are its key.
func (w *partitionWriter) addByKey(batch *vector.Batch, keyCount int) error {
	w.hashes = vector.ResizeSlice(w.hashes, batch.RowCount)
	keytable.HashKeys(w.hashes, batch.Columns[:keyCount])
	return w.add(batch, w.hashes)
}

// add buffers every row of batch, given its hash.
func (w *partitionWriter) add(batch *vector.Batch, hashes []uint64) error {
	start := w.buffered.RowCount
	w.buffered.Append(batch)
	w.partitions = vector.ResizeSlice(w.partitions, w.buffered.RowCount)
	for row, partitions := 0, w.partitions[start:]; row < len(partitions); row++ {
		partitions[row] = uint8(hashes[row] >> (64 - partitionBitCount))
	}
	if w.bufferedSize += batch.MemorySize(); w.buffered.RowCount < maxBufferedRowCount && w.bufferedSize < maxBufferedSize {
		return nil
	}
	return w.flush()
}

func (w *partitionWriter) flush() error {
	rowCount := w.buffered.RowCount
	if rowCount == 0 {
		return nil
	}
	var offsets [PartitionCount + 1]uint32
	w.sortedRows, w.encoded = sortByBucket(w.sortedRows, offsets[:], w.partitions), w.encoded[:0]
	for partition := range PartitionCount {
		if rows := w.sortedRows[offsets[partition]:offsets[partition+1]]; len(rows) > 0 {
			w.gathered.Gather(&w.buffered, rows)
			w.encoded = appendChunk(w.encoded, partition, &w.gathered)
		}
	}
	w.buffered.Reset()
	w.partitions, w.bufferedSize = w.partitions[:0], 0
	return w.emit(slices.Clone(w.encoded), rowCount)
}

// close flushes the buffered rows and ends the use of w, which may be nil.
func (w *partitionWriter) close() error {
	if w == nil {
		return nil
	}
	err := w.flush()
	partitionBufferPool.Put(w.partitionBuffers)
	w.partitionBuffers = nil
	return err
}

// sortByBucket is a stable counting sort of the indexes of buckets, in the capacity
// of buffer. It fills offsets, which is zeroed and has one element more than there
// are buckets, so that bucket i is at [offsets[i], offsets[i+1]) in the result.
func sortByBucket[T uint8 | uint32](buffer, offsets []uint32, buckets []T) []uint32 {
	for _, bucket := range buckets {
		offsets[bucket]++
	}
	for i := 1; i < len(offsets); i++ {
		offsets[i] += offsets[i-1]
	}
	sorted := vector.ResizeSlice(buffer, len(buckets))
	for index := len(buckets) - 1; index >= 0; index-- {
		offset := &offsets[buckets[index]]
		*offset--
		sorted[*offset] = uint32(index)
	}
	return sorted
}
