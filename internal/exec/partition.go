package exec

import (
	"slices"
	"sync"

	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	partitionBitCount = 7
	partitionCount    = 1 << partitionBitCount
	// maxBufferedRowCount and maxBufferedSize bound the rows that a writer sorts by
	// partition at once. They keep the buffer in the cache and the chunks long.
	maxBufferedRowCount = 1 << 15
	maxBufferedSize     = 4 << 20
)

// partitionSet holds rows by the high bits of their hash, in the compact wire format.
type partitionSet struct {
	mutex sync.Mutex
	// chunks and memory are guarded by mutex. chunks is nil until the first flush.
	chunks *[partitionCount][][]byte
	memory reservation
}

func (s *partitionSet) release() { s.memory.release() }

// add stores data, in which the chunk of partition i ends at ends[i].
func (s *partitionSet) add(data []byte, ends *[partitionCount]int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.chunks == nil {
		s.chunks = new([partitionCount][][]byte)
	}
	start := 0
	for partition, end := range ends {
		s.chunks[partition] = append(s.chunks[partition], data[start:end])
		start = end
	}
	return s.memory.grow(int64(len(data)))
}

// drain passes the chunks of one partition to readChunk, after every writer has been flushed.
func (s *partitionSet) drain(partition int, readChunk func([]byte) error) error {
	if s.chunks == nil {
		return nil
	}
	for _, chunk := range s.chunks[partition] {
		if err := readChunk(chunk); err != nil {
			return err
		}
	}
	return nil
}

// partitionWriter adds the rows of one goroutine to a partitionSet. It retains
// their order within each partition.
type partitionWriter struct {
	set *partitionSet
	// buffered holds the rows that are not flushed, and partitions the partition of each.
	buffered   *vector.Batch
	partitions []uint8

	sortedRows []uint32
	gathered   *vector.Batch
	encoded    []byte
	// bufferedSize estimates the bytes of buffered.
	bufferedSize int64
}

func (s *partitionSet) newWriter(columnTypes []types.Type) *partitionWriter {
	return &partitionWriter{set: s, buffered: vector.NewBatch(columnTypes), gathered: vector.NewBatch(columnTypes)}
}

// add buffers the given rows of batch. hashes has one element per row of batch.
func (w *partitionWriter) add(batch *vector.Batch, rows []uint32, hashes []uint64) error {
	w.buffered.AppendRows(batch, rows)
	for _, row := range rows {
		w.partitions = append(w.partitions, uint8(hashes[row]>>(64-partitionBitCount)))
	}
	if w.bufferedSize += batch.MemorySize(); w.buffered.RowCount < maxBufferedRowCount && w.bufferedSize < maxBufferedSize {
		return nil
	}
	return w.flush()
}

// flush moves the buffered rows to the set. w may be nil.
func (w *partitionWriter) flush() error {
	if w == nil || w.buffered.RowCount == 0 {
		return nil
	}
	var offsets [partitionCount + 1]uint32
	w.sortedRows = sortByBucket(w.sortedRows, offsets[:], w.partitions)
	var ends [partitionCount]int
	w.encoded = w.encoded[:0]
	for partition := range ends {
		w.gathered.Gather(w.buffered, w.sortedRows[offsets[partition]:offsets[partition+1]])
		w.encoded = w.gathered.AppendEncoded(w.encoded)
		ends[partition] = len(w.encoded)
	}
	w.buffered.Reset()
	w.partitions, w.bufferedSize = w.partitions[:0], 0
	return w.set.add(slices.Clone(w.encoded), &ends)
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
