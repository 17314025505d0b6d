package exec

import (
	"slices"
	"sync"

	"tessel/internal/exec/keytable"
	"tessel/internal/expr"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// PartitionCount is the number of hash partitions of an exchange.
	PartitionCount    = 1 << partitionBitCount
	partitionBitCount = 8
	// maxPartitionLevel is the last level at which an operator may partition its input. Each
	// level takes the next bits of the hash, from the highest down.
	maxPartitionLevel = 3
	// maxBufferedRowCount and maxBufferedSize bound the rows that a partitioner sorts by
	// partition at once. They keep the buffer in the cache and the chunks long.
	maxBufferedRowCount = 1 << 15
	maxBufferedSize     = 4 << 20
	// minDirectRowCount is the length from which a batch within one partition becomes a chunk at once.
	minDirectRowCount = 64
)

// partitioner encodes the rows of one goroutine as partitioned chunks.
type partitioner struct {
	partitioning
	keys expr.Evaluators
	// shift moves the bits of the partition to the low byte of a hash.
	shift uint
	// emit retains chunks.
	emit func(chunks []byte) error
	*partitionBuffers
	// bufferedSize estimates the bytes of buffered, which is flushed at maxSize.
	bufferedSize, maxSize int64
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

func (x *execution) newPartitioner(columnTypes []types.Type, output partitioning, emit func(chunks []byte) error) *partitioner {
	buffers, _ := partitionBufferPool.Get().(*partitionBuffers)
	buffers.buffered.ResetTypes(columnTypes)
	buffers.gathered.ResetTypes(columnTypes)
	buffers.partitions = buffers.partitions[:0]
	return &partitioner{
		partitioning: output, keys: expr.CompileAll(output.Keys, x.environment), shift: uint(64 - partitionBitCount*(x.partitionLevel+1)), emit: emit,
		partitionBuffers: buffers, maxSize: min(maxBufferedSize, x.budget.limit/4),
	}
}

// add buffers every row of batch.
func (p *partitioner) add(batch *vector.Batch) error {
	keys, err := p.keys.Evaluate(batch)
	if err != nil {
		return err
	}
	if len(p.Boundaries) > 0 && batch.RowCount >= minDirectRowCount {
		if partition, isCommon := p.findCommonRange(keys[0]); isCommon {
			p.encoded = appendChunk(p.encoded[:0], partition, batch)
			return p.emit(slices.Clone(p.encoded))
		}
	}
	start := p.buffered.RowCount
	p.buffered.Append(batch)
	if p.partitions = vector.ResizeSlice(p.partitions, p.buffered.RowCount); len(p.Boundaries) > 0 {
		p.assignRanges(p.partitions[start:], keys[0])
	} else {
		p.assignHashes(p.partitions[start:], keys)
	}
	if p.bufferedSize += batch.MemorySize(); p.buffered.RowCount < maxBufferedRowCount && p.bufferedSize < p.maxSize {
		return nil
	}
	return p.flush()
}

func (p *partitioner) assignHashes(partitions []uint8, keys []*vector.Vector) {
	p.hashes = vector.ResizeSlice(p.hashes, len(partitions))
	keytable.HashKeys(p.hashes, keys)
	shift := p.shift & 63
	for row, hash := range p.hashes[:len(partitions)] {
		partitions[row] = uint8(hash >> shift)
	}
}

func (p *partitioner) flush() error {
	if p.buffered.RowCount == 0 {
		return nil
	}
	var offsets [PartitionCount + 1]uint32
	p.sortedRows, p.encoded = sortByBucket(p.sortedRows, offsets[:], p.partitions), p.encoded[:0]
	for partition := range PartitionCount {
		if rows := p.sortedRows[offsets[partition]:offsets[partition+1]]; len(rows) > 0 {
			p.gathered.Gather(&p.buffered, rows)
			p.encoded = appendChunk(p.encoded, partition, &p.gathered)
		}
	}
	p.buffered.Reset()
	p.partitions, p.bufferedSize = p.partitions[:0], 0
	return p.emit(slices.Clone(p.encoded))
}

// close flushes the buffered rows and ends the use of p.
func (p *partitioner) close() error {
	err := p.flush()
	partitionBufferPool.Put(p.partitionBuffers)
	p.partitionBuffers = nil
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
