package scan

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"tessel/internal/segment"
)

// readAheadCount is the number of segments by which the reads of the disk precede a scan.
const readAheadCount = 16

// Queue hands the morsels of a scan to its workers. It is safe for concurrent use.
//
// Each morsel that has waited for the disk queues the reads of the following ones, so a scan of cached files queues none.
// A scan that may choose its order starts where another one is reading the disk, and the two share those reads.
type Queue struct {
	morsels []Morsel
	// firstIndex is that of the morsel at position 0. The positions wrap around.
	firstIndex   int
	nextPosition atomic.Int64
	// hasReadAhead is set before reads gets its first entry.
	hasReadAhead atomic.Bool

	mutex sync.Mutex
	// reads has those of the positions that are not taken, all below plannedCount.
	reads        map[int]*segment.PendingRead
	plannedCount int
}

// NewQueue returns a queue of morsels, which the caller must no longer change.
func (s *Scan) NewQueue(morsels []Morsel) *Queue {
	q := &Queue{morsels: morsels}
	if options := &s.options; len(morsels) > 1 && s.UsesSegments() && !options.IsOrdered && !options.IsReverse && options.RowCountHint <= 0 {
		q.firstIndex = options.Segments.FindPendingRead(len(morsels), func(index int) *segment.Segment { return morsels[index].segment })
	}
	return q
}

func (q *Queue) getMorsel(position int) *Morsel {
	return &q.morsels[(q.firstIndex+position)%len(q.morsels)]
}

// IsEmpty reports whether all morsels are taken.
func (q *Queue) IsEmpty() bool { return q.nextPosition.Load() >= int64(len(q.morsels)) }

// Take returns the next morsel, or nil. scanner is that of the calling worker, or nil before its first morsel.
func (q *Queue) Take(scanner *Scanner) *Morsel {
	if scanner != nil && scanner.getCurrent().hasWaitedForDisk {
		q.readAhead(scanner.getCurrent())
	}
	position := int(q.nextPosition.Add(1) - 1)
	if position >= len(q.morsels) {
		return nil
	}
	morsel := q.getMorsel(position)
	if q.hasReadAhead.Load() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		morsel.read = q.reads[position]
		delete(q.reads, position)
	}
	return morsel
}

func (q *Queue) readAhead(scanner *Scanner) {
	hints := scanner.getReadHints()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.hasReadAhead.Swap(true) {
		q.reads = map[int]*segment.PendingRead{}
	}
	for q.plannedCount = max(q.plannedCount, int(q.nextPosition.Load())); q.plannedCount < len(q.morsels) && len(q.reads) < readAheadCount; q.plannedCount++ {
		if morsel := q.getMorsel(q.plannedCount); morsel.segment != nil {
			if read := scanner.blocks.reader.ReadAhead(morsel.segment, morsel.Span, &hints); read != nil {
				q.reads[q.plannedCount] = read
			}
		}
	}
}

func (s *Scanner) getReadHints() segment.ReadHints {
	hints := segment.ReadHints{OutputCount: len(s.scan.options.Columns), ExpectsResults: s.hasFoundResult}
	for _, p := range s.blocks.predicates {
		if p.form == formCompare {
			hints.Conditions = append(hints.Conditions, p.getCondition())
		}
	}
	if s.GetBound != nil {
		if bound, isPresent := s.GetBound(); isPresent {
			hints.Conditions = slices.Insert(hints.Conditions, 0, segment.Condition{Column: bound.Column, Comparison: bound.Comparison, Operand: bound.Value})
		}
	}
	return hints
}

// IsBeingRead reports whether running m now would wait for a queued read.
func (m *Morsel) IsBeingRead() bool {
	if m.read == nil {
		return false
	}
	select {
	case <-m.read.Done():
		return false
	default:
		return true
	}
}

// WaitForRead lets a worker wait for the disk without a thread of the scheduler. m must have had IsBeingRead.
func (m *Morsel) WaitForRead(ctx context.Context) error {
	select {
	case <-m.read.Done():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (m *Morsel) hasWaitedForRead() bool {
	return m.read != nil && (m.IsBeingRead() || m.read.WasSlow())
}
