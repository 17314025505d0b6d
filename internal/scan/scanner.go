package scan

import (
	"context"
	"time"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/plan"
	"tessel/internal/rowcodec"
	"tessel/internal/vector"
)

// Consumer receives a batch that is not empty and is valid until it returns. It
// sets shouldStop to end the morsel early.
type Consumer func(batch *vector.Batch) (shouldStop bool, err error)

// Statistics counts the rows that a scanner has read, before the filter.
type Statistics struct {
	RowStoreRowCount int64
	SegmentRowCount  int64
}

// Scanner runs the morsels of one Scan, one at a time.
type Scanner struct {
	Statistics Statistics
	// GetBound, if not nil, is called before each block of a segment. The scanner
	// may omit the rows that fail the bound that it returns.
	GetBound func() (bound plan.Bound, isPresent bool)
	// KeyFilters is set before the first morsel. The scanner may omit the rows that fail one.
	KeyFilters []plan.KeyFilter
	// Ranking, if not nil, lets an unordered scan defer rows. See TakeDeferred.
	Ranking *plan.Ranking
	// Recorder belongs to the consumer. See Options.IdentifyResult.
	Recorder ResultRecorder
	// Deadline, if not zero, ends a morsel early, as if the consumer had stopped it.
	Deadline time.Time

	scan     *Scan
	iterator mvcc.Iterator
	decoder  *rowcodec.Decoder
	// filter is nil if the scan has none.
	filter *expr.Evaluator
	// gathered holds the rows that passed the filter; unfiltered only references vectors.
	gathered   *vector.Batch
	unfiltered vector.Batch
	// blocks is nil until the first segment.
	blocks *blockScanner
	// found is nil unless the scan may use cached results.
	found *foundResults
	// deferred is nil until it is needed.
	deferred *deferredList
	// hasWaitedForDisk describes the last morsel. hasFoundResult is set once a cached result has replaced a layer.
	hasWaitedForDisk, hasFoundResult bool
	// merger is nil until the first ordered block.
	merger *blockMerger
	// partitioned replaces all the state above if the table is partitioned.
	partitioned *partitionScanner
}

// NewScanner returns a scanner, which must be closed before the views that it has read.
func (s *Scan) NewScanner() (scanner *Scanner) {
	if s.partitions != nil {
		scanner = &Scanner{scan: s, partitioned: &partitionScanner{}}
	} else {
		scanner = s.newTableScanner()
	}
	if s.found != nil && s.options.Segments != nil {
		scanner.found = s.found
		s.found.addScanner()
	}
	return scanner
}

func (s *Scan) newTableScanner() *Scanner {
	scanner := &Scanner{scan: s, decoder: s.codec.NewDecoder(s.ordinals), iterator: mvcc.Iterator{MaxDeletionCount: maxDeletionCount}}
	if s.filter != nil {
		scanner.filter = expr.Compile(s.filter, s.options.Environment)
		scanner.gathered = vector.NewBatch(s.options.Table.ListTypes(s.options.Columns))
	}
	return scanner
}

// Run delivers the rows of morsel that pass the filter, and returns the span that
// it has covered. That is morsel.Span unless consume stopped it; then it may be a
// non-empty prefix of that span, or a suffix in a reverse scan. An unordered morsel
// that reads a segment is short and always runs to its end.
func (s *Scanner) Run(ctx context.Context, morsel *Morsel, consume Consumer) (covered keys.Span, err error) {
	if s.partitioned != nil {
		return s.runPartition(ctx, morsel, consume)
	}
	if s.hasWaitedForDisk = false; morsel.IsDeferred() {
		return morsel.Span, s.runDeferred(morsel.block, consume)
	}
	if s.scan.segments != nil && s.scan.options.IsOrdered {
		return s.runOrdered(ctx, morsel, consume)
	}
	if s.openSegment(ctx, morsel) {
		return morsel.Span, s.runSegment(morsel, consume)
	}
	return s.runRowStore(ctx, morsel, consume)
}

// getCurrent returns the scanner that has run the last morsel: s itself, or that of a partition.
func (s *Scanner) getCurrent() *Scanner {
	if s.partitioned != nil && s.partitioned.current != nil {
		return s.partitioned.current
	}
	return s
}

func (s *Scanner) isPastDeadline() bool { return !s.Deadline.IsZero() && time.Now().After(s.Deadline) }

// Close releases the scanner's hold on the views that it has read.
func (s *Scanner) Close() error {
	if s.partitioned != nil && s.partitioned.current != nil {
		return s.partitioned.current.Close()
	}
	s.releaseBlocks()
	return s.iterator.Close()
}

// releaseBlocks drops the state that belongs to the segments of one table.
func (s *Scanner) releaseBlocks() {
	if s.blocks != nil {
		decodedPool.Put(s.blocks.decoded)
		s.blocks, s.hasWaitedForDisk = nil, false
	}
}

// filterAndDeliver passes the rows of batch that satisfy the filter to consume.
// batch has the columns Scan.ordinals.
func (s *Scanner) filterAndDeliver(batch *vector.Batch, consume Consumer) (shouldStop bool, err error) {
	if batch.RowCount == 0 {
		return false, nil
	}
	s.unfiltered = vector.Batch{Columns: batch.Columns[:len(s.scan.options.Columns)], RowCount: batch.RowCount}
	if s.filter == nil {
		return consume(&s.unfiltered)
	}
	rows, err := s.filter.Select(batch, nil)
	switch {
	case err != nil || len(rows) == 0:
		return false, err
	case len(rows) == batch.RowCount:
		return consume(&s.unfiltered)
	}
	s.gathered.Gather(&s.unfiltered, rows)
	return consume(s.gathered)
}
