package exec

import (
	"slices"
	"sync"

	"tessel/internal/exec/keytable"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// PartitionCount is the number of hash partitions of a large aggregate.
	PartitionCount    = 1 << partitionBitCount
	partitionBitCount = 8
	// keyBlockBitCount is the number of low bits of an integer key that do not affect its partition.
	keyBlockBitCount = 8
	// maxBufferedRowCount and maxBufferedSize bound the rows that a writer sorts by
	// partition at once. They keep the buffer in the cache and the chunks long.
	maxBufferedRowCount = 1 << 15
	maxBufferedSize     = 4 << 20
)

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
	keyBlocks  vector.Vector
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

// addPartialResults buffers every row of batch, which is output of the partial aggregate.
func (w *partitionWriter) addPartialResults(batch *vector.Batch, partial *plan.Aggregate) error {
	w.hashes = vector.ResizeSlice(w.hashes, batch.RowCount)
	if key := batch.Columns[0]; len(partial.GroupBy) == 1 && key.Type.Class() == types.ClassInt {
		// Neighboring keys stay together, so that keys in order keep their memory locality
		// in the writer and in a later join. Each key has few rows, so no partition is large.
		w.keyBlocks.Reset(key.Type)
		w.keyBlocks.Append(key)
		for row := range w.keyBlocks.Ints {
			w.keyBlocks.Ints[row] >>= keyBlockBitCount
		}
		keytable.HashKeys(w.hashes, []*vector.Vector{&w.keyBlocks})
	} else {
		keytable.HashKeys(w.hashes, batch.Columns[:partial.PartitionKeyCount])
	}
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
