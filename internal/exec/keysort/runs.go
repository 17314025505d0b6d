package keysort

import (
	"bytes"
	"errors"
	"slices"

	"tessel/internal/exec/spill"
	"tessel/internal/keys"
)

const (
	// blockBytes is the size from which a block of a run ends. A merge holds one block of each run.
	blockBytes = 32 << 10
	// blocksPerSample is the distance of the sampled keys of a run.
	blocksPerSample = 16
)

// ErrFull reports that a run exceeds the limits of a RunSet.
var ErrFull = errors.New("the sorted runs have reached their limit")

// RunSet holds sorted runs in a temporary file. It is not safe for concurrent use, and must be reset after its last use.
type RunSet struct {
	// Directory is nil on a node without a disk, whose set is always full.
	Directory *spill.Directory
	// MaxMergeBytes bounds the memory of a merge, and so the number of runs.
	MaxMergeBytes int

	file *spill.File
	runs [][]spill.Extent
	// mergeBytes is the sum of the largest block of each run.
	mergeBytes int
	// samples has the first key of one in blocksPerSample blocks, of which there are blockCount.
	samples    []keys.Key
	blockCount int
}

// Add writes the sorted buffer as a run. After an error the set has the same runs as before, and Merge can take the buffer instead.
func (s *RunSet) Add(buffer *Buffer) (err error) {
	// Queries need temporary files too.
	if s.Directory == nil || s.mergeBytes >= s.MaxMergeBytes || s.Directory.Size() > s.Directory.Limit/4*3 {
		return ErrFull
	} else if s.file == nil {
		if s.file, err = s.Directory.Create(); err != nil {
			return err
		}
	}
	var run []spill.Extent
	var block []byte
	maxBlockBytes := 0
	for index := 0; index < len(buffer.items); s.blockCount++ {
		if s.blockCount%blocksPerSample == 0 {
			s.samples = append(s.samples, bytes.Clone(buffer.getKey(buffer.items[index])))
		}
		block, index = buffer.appendBlock(block[:0], index)
		extent, err := s.file.Append(block)
		if err != nil {
			return err
		}
		run, maxBlockBytes = append(run, extent), max(maxBlockBytes, len(block))
	}
	s.runs, s.mergeBytes = append(s.runs, run), s.mergeBytes+maxBlockBytes
	return nil
}

// ListQuantiles returns ascending keys that cut the pairs of the runs into parts of about partBytes.
func (s *RunSet) ListQuantiles(partBytes int) (quantiles []keys.Key) {
	slices.SortFunc(s.samples, bytes.Compare)
	step := max(partBytes/(blockBytes*blocksPerSample), 1)
	for i := step; i < len(s.samples); i += step {
		quantiles = append(quantiles, s.samples[i])
	}
	return slices.CompactFunc(quantiles, bytes.Equal)
}

// Reset removes all runs.
func (s *RunSet) Reset() {
	s.file.Close()
	*s = RunSet{Directory: s.Directory, MaxMergeBytes: s.MaxMergeBytes}
}

// cursor is a position in a run or a buffer.
type cursor struct {
	key         keys.Key
	value, rest []byte
	// readBlock returns an empty block at the end.
	readBlock func() ([]byte, error)
}

// advance moves to the next pair, and reports whether there is one.
func (c *cursor) advance() (isValid bool, err error) {
	if len(c.rest) == 0 {
		if c.rest, err = c.readBlock(); err != nil || len(c.rest) == 0 {
			return false, err
		}
	}
	c.key, c.value, c.rest = cutPair(c.rest)
	return true, nil
}

func (s *RunSet) listCursors(buffers []*Buffer) (cursors []*cursor) {
	for _, extents := range s.runs {
		cursors = append(cursors, &cursor{readBlock: func() ([]byte, error) {
			if len(extents) == 0 {
				return nil, nil
			}
			defer func() { extents = extents[1:] }()
			return s.file.Read(extents[0])
		}})
	}
	for _, buffer := range buffers {
		var block []byte
		index := 0
		cursors = append(cursors, &cursor{readBlock: func() ([]byte, error) {
			block, index = buffer.appendBlock(block[:0], index)
			return block, nil
		}})
	}
	return cursors
}

// Merge calls visit for the pairs of the runs and of the sorted buffers, in key order, until it fails. visit must not retain its arguments.
func (s *RunSet) Merge(buffers []*Buffer, visit func(key keys.Key, value []byte) error) error {
	// A sorted slice is a heap.
	var heap []*cursor
	for _, source := range s.listCursors(buffers) {
		if isValid, err := source.advance(); err != nil {
			return err
		} else if isValid {
			heap = append(heap, source)
		}
	}
	slices.SortFunc(heap, func(a, b *cursor) int { return bytes.Compare(a.key, b.key) })
	for len(heap) > 0 {
		if err := visit(heap[0].key, heap[0].value); err != nil {
			return err
		}
		if isValid, err := heap[0].advance(); err != nil {
			return err
		} else if !isValid {
			heap[0], heap = heap[len(heap)-1], heap[:len(heap)-1]
		}
		siftDown(heap)
	}
	return nil
}

// siftDown restores the order of a heap whose root has changed. container/heap would add two indirect calls to each comparison.
func siftDown(heap []*cursor) {
	for parent, child := 0, 1; child < len(heap); parent, child = child, 2*child+1 {
		if child+1 < len(heap) && bytes.Compare(heap[child+1].key, heap[child].key) < 0 {
			child++
		}
		if bytes.Compare(heap[parent].key, heap[child].key) <= 0 {
			return
		}
		heap[parent], heap[child] = heap[child], heap[parent]
	}
}
