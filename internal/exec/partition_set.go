package exec

import (
	"bytes"
	"fmt"
	"sync"

	"tessel/internal/exec/spill"
)

// maxExtentSize bounds the bytes that a set writes, and later reads, at once.
const maxExtentSize = 1 << 20

// PartitionRange is the partitions [Start, End).
type PartitionRange struct{ Start, End int }

// AllPartitions includes the rows that are not partitioned.
func AllPartitions() PartitionRange { return PartitionRange{0, notPartitioned + 1} }

// ListPartitionRanges returns the range of each of partitions, which must be within AllPartitions.
func ListPartitionRanges(partitions []uint32) ([]PartitionRange, error) {
	ranges := make([]PartitionRange, len(partitions))
	for i, partition := range partitions {
		if partition > notPartitioned {
			return nil, fmt.Errorf("partition %d is above the last, %d", partition, notPartitioned)
		}
		ranges[i] = PartitionRange{int(partition), int(partition) + 1}
	}
	return ranges, nil
}

// PartitionSet holds chunks by partition, in memory or on disk. It must be released. Chunks may
// be added concurrently, and read concurrently once they are all added.
type PartitionSet struct {
	mutex sync.Mutex
	// All fields are guarded by mutex. partitions is nil until a chunk is partitioned.
	partitions    *[PartitionCount]partition
	unpartitioned partition
	size          int64
	memory        reservation
	file          spillFile
}

// partition has the chunks in extents, and then those in chunks.
type partition struct {
	extents []spill.Extent
	chunks  [][]byte
	// size is the bytes of both.
	size int64
}

func newPartitionSet(budget *Budget) *PartitionSet {
	return &PartitionSet{memory: budget.newReservation("set of partitioned rows")}
}

// Release frees the memory and the disk space of s.
func (s *PartitionSet) Release() {
	s.memory.release()
	s.file.Close()
	s.file = spillFile{}
}

// Size returns the bytes of all chunks.
func (s *PartitionSet) Size() int64 { return s.size }

// GetRangeSize returns the bytes of the chunks in a valid range.
func (s *PartitionSet) GetRangeSize(partitions PartitionRange) (size int64) {
	for index := partitions.Start; index < partitions.End; index++ {
		if p := s.findPartition(index); p != nil {
			size += p.size
		}
	}
	return size
}

// ListSizes returns the bytes of each partition, without the rows that have none.
func (s *PartitionSet) ListSizes() []int64 {
	sizes := make([]int64, PartitionCount)
	for i := 0; i < len(sizes) && s.partitions != nil; i++ {
		sizes[i] = s.partitions[i].size
	}
	return sizes
}

// findPartition may return nil for an empty partition.
func (s *PartitionSet) findPartition(index int) *partition {
	switch {
	case index == notPartitioned:
		return &s.unpartitioned
	case s.partitions == nil:
		return nil
	}
	return &s.partitions[index]
}

// Add retains a sequence of chunks.
func (s *PartitionSet) Add(chunks []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := visitChunks(chunks, func(c chunk) error {
		if s.partitions == nil && c.partition != notPartitioned {
			s.partitions = new([PartitionCount]partition)
		}
		p := s.findPartition(c.partition)
		p.chunks, p.size = append(p.chunks, c.encoded), p.size+int64(len(c.encoded))
		return nil
	})
	if err != nil {
		return err
	}
	s.size += int64(len(chunks))
	if err := s.memory.grow(int64(len(chunks))); !s.memory.shouldSpill(err) {
		return err
	}
	return s.spill()
}

// MoveTo charges s to another budget, and spills it if that has no room.
func (s *PartitionSet) MoveTo(budget *Budget) error {
	size := s.memory.size
	s.memory.release()
	s.memory.budget = budget
	if err := s.memory.resize(size); err == nil || budget.SpillDirectory == nil {
		return err
	}
	return s.spill()
}

// spill moves every chunk to disk.
func (s *PartitionSet) spill() error {
	var buffer []byte
	for index := range AllPartitions().End {
		for p := s.findPartition(index); p != nil && len(p.chunks) > 0; {
			for buffer = buffer[:0]; len(p.chunks) > 0 && len(buffer) < maxExtentSize; p.chunks = p.chunks[1:] {
				buffer, p.chunks[0] = append(buffer, p.chunks[0]...), nil
			}
			extent, err := s.file.write(s.memory.budget, buffer)
			if err != nil {
				return err
			}
			p.extents = append(p.extents, extent)
		}
	}
	s.memory.release()
	return nil
}

// Visit passes the chunks in a valid range to read, by partition and in the order of their
// addition, as sequences of whole chunks. It omits the first skippedSize bytes, which must be
// sequences of an earlier call.
func (s *PartitionSet) Visit(partitions PartitionRange, skippedSize int64, read func(chunks []byte) error) error {
	for index := partitions.Start; index < partitions.End; index++ {
		if p := s.findPartition(index); p != nil {
			if err := s.visitPartition(p, skippedSize, read); err != nil {
				return err
			}
			skippedSize -= p.size
		}
	}
	return nil
}

func (s *PartitionSet) visitPartition(p *partition, skippedSize int64, read func(chunks []byte) error) error {
	for _, extent := range p.extents {
		if skippedSize -= int64(extent.Length()); skippedSize >= 0 {
			continue
		}
		chunks, err := s.file.Read(extent)
		if err != nil {
			return err
		}
		if err := read(chunks); err != nil {
			return err
		}
	}
	for _, chunks := range p.chunks {
		if skippedSize -= int64(len(chunks)); skippedSize >= 0 {
			continue
		}
		if err := read(chunks); err != nil {
			return err
		}
	}
	return nil
}

// AppendChunks appends the chunks in valid ranges to buffer.
func (s *PartitionSet) AppendChunks(buffer []byte, ranges ...PartitionRange) (_ []byte, err error) {
	parts := [][]byte{buffer}
	for i := 0; i < len(ranges) && err == nil; i++ {
		err = s.Visit(ranges[i], 0, func(chunks []byte) error {
			parts = append(parts, chunks)
			return nil
		})
	}
	return bytes.Join(parts, nil), err
}

// drainUnpartitioned removes the rows that are not partitioned, and passes them to read, which may add to s.
func (s *PartitionSet) drainUnpartitioned(read func(chunks []byte) error) error {
	drained := s.unpartitioned
	s.unpartitioned, s.size = partition{}, s.size-drained.size
	for _, chunks := range drained.chunks {
		_ = s.memory.grow(-int64(len(chunks))) // Only growth fails.
	}
	return s.visitPartition(&drained, 0, read)
}
