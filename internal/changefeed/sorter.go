package changefeed

import (
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"tessel/internal/admission"
	"tessel/internal/exec/spill"
	"tessel/internal/protocol"
)

// spillBlockBytes is the size in which a run is written and read.
const spillBlockBytes = 64 << 10

// phase orders the changes of a transaction, so that a unique value is released before another row takes it.
type phase uint8

const (
	deletePhase phase = iota
	updatePhase
	insertPhase
)

// order sorts the records of a transaction by their source.step, their phase, and a rank in the lower 32 bits.
type order int64

func newOrder(step int, position phase) order { return order(step)<<40 + order(position)<<32 }

func (o order) getPhase() phase { return phase(o >> 32) }

// record is one message of the stream, or other data that a window sorts.
type record struct {
	commitTS   protocol.Timestamp
	order      order
	tableIndex uint32
	// updateNumber, if not 0, is that of a uniqueKeyTracker.
	updateNumber uint32
	message      []byte
}

// noTable is the tableIndex of a record that is no message of the stream. Such records are also sorted by their content.
const noTable = math.MaxUint32

const recordHeaderBytes = 28

func compareRecords(a, b *record) int {
	if a.commitTS != b.commitTS {
		return cmp.Compare(a.commitTS, b.commitTS)
	} else if result := cmp.Or(cmp.Compare(a.order, b.order), cmp.Compare(a.tableIndex, b.tableIndex)); result != 0 || a.tableIndex != noTable {
		return result
	}
	return bytes.Compare(a.message, b.message)
}

func (r *record) appendTo(block []byte) []byte {
	block = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(block, uint64(r.commitTS)), uint64(r.order)), r.tableIndex)
	block = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(block, r.updateNumber), uint32(len(r.message)))
	return append(block, r.message...)
}

// run is a sorted list of records: those of block, and then those at extents.
type run struct {
	block   []byte
	extents []spill.Extent
	current record
}

// advance moves the next record to current.
func (r *run) advance(file *spill.File) (hasRecord bool, err error) {
	if len(r.block) == 0 {
		if len(r.extents) == 0 {
			return false, nil
		} else if r.block, err = file.Read(r.extents[0]); err != nil {
			return false, err
		}
		r.extents = r.extents[1:]
	}
	end := recordHeaderBytes + binary.LittleEndian.Uint32(r.block[24:])
	r.current = record{
		commitTS: protocol.Timestamp(binary.LittleEndian.Uint64(r.block)), order: order(binary.LittleEndian.Uint64(r.block[8:])),
		tableIndex: binary.LittleEndian.Uint32(r.block[16:]), updateNumber: binary.LittleEndian.Uint32(r.block[20:]), message: r.block[recordHeaderBytes:end],
	}
	r.block = r.block[end:]
	return true, nil
}

type runHeap []*run

func (h runHeap) Len() int           { return len(h) }
func (h runHeap) Less(i, j int) bool { return compareRecords(&h[i].current, &h[j].current) < 0 }
func (h runHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(added any)    { *h = append(*h, added.(*run)) }
func (h *runHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// sorter is an external merge sort of records. add is safe for concurrent use. It must be closed.
type sorter struct {
	// directory is nil if the records must fit in memory.
	directory *spill.Directory
	// maxMemoryBytes is the size from which the runs in memory go to directory.
	maxMemoryBytes int64
	memory         admission.MemoryAccount

	mutex                   sync.Mutex
	memoryRuns, spilledRuns []*run
	memoryBytes, totalBytes int64
	file                    *spill.File
}

// add sorts records, and does not retain them.
func (s *sorter) add(records []record) error {
	if len(records) == 0 {
		return nil
	}
	sorted, sizeBytes := make([]*record, len(records)), 0
	for i := range records {
		sorted[i], sizeBytes = &records[i], sizeBytes+recordHeaderBytes+len(records[i].message)
	}
	slices.SortFunc(sorted, compareRecords)
	block := make([]byte, 0, sizeBytes)
	for _, next := range sorted {
		block = next.appendTo(block)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.memoryRuns, s.memoryBytes, s.totalBytes = append(s.memoryRuns, &run{block: block}), s.memoryBytes+int64(sizeBytes), s.totalBytes+int64(sizeBytes)
	if err := s.chargeMemory(); s.directory == nil || err == nil && s.memoryBytes < s.maxMemoryBytes {
		return err
	}
	return s.spillRuns()
}

func (s *sorter) chargeMemory() error {
	return s.memory.Resize(s.memoryBytes + int64(len(s.spilledRuns))*spillBlockBytes)
}

// spillRuns merges the runs in memory into one in the file.
func (s *sorter) spillRuns() (err error) {
	if s.file == nil {
		if s.file, err = s.directory.Create(); err != nil {
			return err
		}
	}
	runs, spilled := s.memoryRuns, &run{}
	s.memoryRuns, s.memoryBytes, s.spilledRuns = nil, 0, append(s.spilledRuns, spilled)
	var block []byte
	writeBlock := func() error {
		extent, err := s.file.Append(block)
		block, spilled.extents = block[:0], append(spilled.extents, extent)
		return err
	}
	err = s.mergeRuns(runs, func(next *record) (err error) {
		if len(block) >= spillBlockBytes {
			err = writeBlock()
		}
		block = next.appendTo(block)
		return err
	})
	if err != nil {
		return err
	}
	return cmp.Or(writeBlock(), s.chargeMemory())
}

func (s *sorter) mergeRuns(runs []*run, visit func(*record) error) error {
	var open runHeap
	for _, next := range runs {
		if _, err := next.advance(s.file); err != nil {
			return err
		}
		heap.Push(&open, next)
	}
	for len(open) > 0 {
		if err := visit(&open[0].current); err != nil {
			return err
		}
		if hasRecord, err := open[0].advance(s.file); err != nil {
			return err
		} else if hasRecord {
			heap.Fix(&open, 0)
		} else {
			heap.Pop(&open)
		}
	}
	return nil
}

// visitSorted may be called once, after the last add. visit may retain a message.
func (s *sorter) visitSorted(visit func(*record) error) error {
	return s.mergeRuns(slices.Concat(s.memoryRuns, s.spilledRuns), visit)
}

// close may be repeated. s may be nil.
func (s *sorter) close() {
	if s != nil {
		s.file.Close()
		s.memory.Clear()
		s.file, s.memoryRuns, s.spilledRuns = nil, nil, nil
	}
}
