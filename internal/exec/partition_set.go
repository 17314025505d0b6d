package exec

import (
	"bytes"
	"fmt"
	"sync"

	"tessel/internal/exec/spill"
	"tessel/internal/types"
)

// PartitionSet holds encoded rows by hash partition, in memory or on disk. Once it is
// filled, its exported methods are safe for concurrent use.
type PartitionSet struct {
	mutex sync.Mutex
	// All fields are guarded by mutex. partitions is nil while the set is empty.
	partitions *[PartitionCount]partition
	size       int64
	memory     reservation
	file       spillFile
}

// partition has the chunks in extents, and then those in chunks.
type partition struct {
	extents []spill.Extent
	chunks  [][]byte
}

// newPartitionSet returns a set that must be released.
func (x *execution) newPartitionSet() *PartitionSet {
	return &PartitionSet{memory: x.budget.newReservation("set of partitioned rows")}
}

func (s *PartitionSet) release() {
	s.memory.release()
	s.file.Close()
}

// Size returns the bytes of all partitions.
func (s *PartitionSet) Size() int64 { return s.size }

// add retains a partitioned chunk.
func (s *PartitionSet) add(c chunk) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.partitions == nil {
		s.partitions = new([PartitionCount]partition)
	}
	p := &s.partitions[c.partition]
	p.chunks = append(p.chunks, c.encoded)
	s.size += int64(len(c.encoded))
	if err := s.memory.grow(int64(len(c.encoded))); !s.memory.shouldSpill() {
		return err
	}
	return s.spill()
}

// spill moves every chunk to disk.
func (s *PartitionSet) spill() error {
	for i := range s.partitions {
		if p := &s.partitions[i]; len(p.chunks) > 0 {
			extent, err := s.file.write(s.memory.budget, bytes.Join(p.chunks, nil))
			if err != nil {
				return err
			}
			p.extents, p.chunks = append(p.extents, extent), nil
		}
	}
	s.memory.release()
	return nil
}

func (s *PartitionSet) newWriter(columnTypes []types.Type) *partitionWriter {
	return newPartitionWriter(columnTypes, func(chunks []byte, _ int) error { return visitChunks(chunks, s.add) })
}

func (s *PartitionSet) hasRows(index int) bool {
	return s.partitions != nil && len(s.partitions[index].extents)+len(s.partitions[index].chunks) > 0
}

// visit passes the chunks of one partition to read, in the order of their addition.
func (s *PartitionSet) visit(index int, read func(chunk) error) error {
	if s.partitions == nil {
		return nil
	}
	for _, extent := range s.partitions[index].extents {
		chunks, err := s.file.Read(extent)
		if err != nil {
			return err
		}
		if err := visitChunks(chunks, read); err != nil {
			return err
		}
	}
	for _, chunks := range s.partitions[index].chunks {
		if err := visitChunks(chunks, read); err != nil {
			return err
		}
	}
	return nil
}

// visitBatches is visit for a reader of encoded batches.
func (s *PartitionSet) visitBatches(index int, read func(batches []byte) error) error {
	return s.visit(index, func(c chunk) error { return read(c.batches) })
}

// Read returns the chunks of the partitions [start, end), as an input of Reduce.
func (s *PartitionSet) Read(start, end int) ([]byte, error) {
	if start < 0 || end > PartitionCount {
		return nil, fmt.Errorf("partitions [%d, %d) are not within [0, %d)", start, end, PartitionCount)
	}
	var parts [][]byte
	for index := start; index < end; index++ {
		err := s.visit(index, func(c chunk) error {
			parts = append(parts, c.encoded)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return bytes.Join(parts, nil), nil
}
