package exec

import (
	"slices"
	"sync"

	"tessel/internal/exec/keytable"
	"tessel/internal/exec/rowsort"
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
	// bufferedValueSize is the bytes of a buffered value apart from its text.
	bufferedValueSize = 8
	// minMeanRunLength is the length from which rows that are already together are not buffered.
	minMeanRunLength = 32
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
	budget                *Budget
	monitor               types.Monitor
}

// partitionBuffers is pooled, because first touching its memory costs more than filling it.
type partitionBuffers struct {
	// buffered holds the rows that are not flushed, and partitions the partition of each.
	buffered   vector.Batch
	partitions []uint8

	gathered        vector.Batch
	hashes          []uint64
	entryPartitions []uint8
	sortedRows      []uint32
	encoded         []byte
}

var partitionBufferPool = sync.Pool{New: func() any { return new(partitionBuffers) }}

func (x *execution) newPartitioner(columnTypes []types.Type, output partitioning, emit func(chunks []byte) error) *partitioner {
	buffers, _ := partitionBufferPool.Get().(*partitionBuffers)
	buffers.buffered.ResetTypes(columnTypes)
	buffers.gathered.ResetTypes(columnTypes)
	buffers.partitions = buffers.partitions[:0]
	return &partitioner{
		partitioning: output, keys: expr.CompileAll(output.Keys, x.environment), shift: uint(64 - partitionBitCount*(x.partitionLevel+1)), emit: emit,
		partitionBuffers: buffers, maxSize: min(maxBufferedSize, x.budget.limit/4), budget: x.budget, monitor: x.environment.Monitor,
	}
}

// add buffers every row of batch, whose MeasureValues is valueBytes.
func (p *partitioner) add(batch *vector.Batch, valueBytes int64) error {
	keys, err := p.keys.Evaluate(batch)
	if err != nil {
		return err
	}
	if len(p.Boundaries) > 0 {
		return p.addByRange(batch, keys[0])
	}
	start := len(p.partitions)
	p.partitions = vector.ResizeSlice(p.partitions, start+batch.RowCount)
	partitions, dictionary := p.partitions[start:], keys[0].Dictionary
	if len(keys) > 1 || dictionary == nil || dictionary.Length > batch.RowCount/2 {
		if err := p.computePartitions(partitions, keys); err != nil {
			return err
		}
		return p.buffer(batch, valueBytes)
	}
	p.entryPartitions = vector.ResizeSlice(p.entryPartitions, dictionary.Length)
	entryPartitions := p.entryPartitions
	if err := p.computePartitions(entryPartitions, []*vector.Vector{dictionary}); err != nil {
		return err
	}
	for row, code := range keys[0].Codes[:len(partitions)] {
		partitions[row] = entryPartitions[code]
	}
	return p.buffer(batch, valueBytes)
}

// computePartitions fills partitions with the hash partition of each row of keys.
func (p *partitioner) computePartitions(partitions []uint8, keys []*vector.Vector) error {
	p.hashes = vector.ResizeSlice(p.hashes, len(partitions))
	if err := keytable.HashKeys(p.hashes, keys, p.monitor); err != nil {
		p.partitions = p.partitions[:p.buffered.RowCount]
		return err
	}
	shift := p.shift & 63
	for row, hash := range p.hashes[:len(partitions)] {
		partitions[row] = uint8(hash >> shift)
	}
	return nil
}

// addByRange emits each run of rows in one partition as a chunk. Once the runs are too short, it buffers the rest.
func (p *partitioner) addByRange(batch *vector.Batch, key *vector.Vector) error {
	bufferedCount := len(p.partitions)
	p.encoded = p.encoded[:0]
	for start, runCount := 0, 0; start < batch.RowCount; runCount++ {
		partition, end := p.findRun(key, start)
		if runCount <= start/minMeanRunLength+1 && len(p.partitions) == bufferedCount && batch.RowCount >= minMeanRunLength {
			p.encoded = appendChunk(p.encoded, partition, batch.Slice(start, end))
		} else {
			for range end - start {
				p.partitions = append(p.partitions, uint8(partition))
			}
		}
		start = end
	}
	if err := p.emit(slices.Clone(p.encoded)); err != nil || len(p.partitions) == bufferedCount {
		return err
	}
	rest := batch.Slice(batch.RowCount-(len(p.partitions)-bufferedCount), batch.RowCount)
	return p.buffer(rest, rest.MeasureValues())
}

// buffer adds rows whose partitions have been appended.
func (p *partitioner) buffer(batch *vector.Batch, valueBytes int64) error {
	// A dictionary is encoded with each chunk, which pays only if it is short.
	p.buffered.AppendCoded(batch, maxBufferedRowCount/PartitionCount)
	growth := valueBytes + int64(batch.RowCount*len(batch.Columns))*bufferedValueSize
	p.bufferedSize += growth
	if p.budget.AddBuffer(growth) == nil && p.buffered.RowCount < maxBufferedRowCount && p.bufferedSize < p.maxSize {
		return nil
	}
	return p.flush()
}

func (p *partitioner) flush() error {
	if p.buffered.RowCount == 0 {
		return nil
	}
	var offsets [PartitionCount + 1]uint32
	p.sortedRows, p.encoded = rowsort.SortByBucket(p.sortedRows, offsets[:], p.partitions), p.encoded[:0]
	for partition := range PartitionCount {
		if rows := p.sortedRows[offsets[partition]:offsets[partition+1]]; len(rows) > 0 {
			p.gathered.Gather(&p.buffered, rows)
			p.encoded = appendChunk(p.encoded, partition, &p.gathered)
		}
	}
	p.buffered.Reset()
	_ = p.budget.AddBuffer(-p.bufferedSize) // Only growth fails.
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
