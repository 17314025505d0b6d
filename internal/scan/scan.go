// Package scan reads a table from a store's views and pushes filtered column
// batches to a consumer.
//
// A Scan is prepared once per request. It cuts each view into morsels, which
// workers run in parallel, each with its own Scanner:
//
//	tableScan := scan.New(options)
//	morsels = tableScan.AppendMorsels(morsels, view, patches)
//	queue := tableScan.NewQueue(morsels)
//
//	scanner := tableScan.NewScanner()
//	defer scanner.Close()
//	covered, err := scanner.Run(ctx, queue.Take(scanner), consume)
//	err = scanner.Finish()
//
// Run reports the exact key span whose rows it delivered, so a caller can stop
// between two batches and resume elsewhere without repeating or losing a row.
package scan

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/segment"
)

// maxShortRowCount is the length below which an ordered scan reads the row store.
const maxShortRowCount = 1024

// Options describes what a scan reads.
type Options struct {
	// Table must be valid.
	Table *schema.Table
	// Columns holds the ordinals of the columns of the delivered batches.
	Columns []int
	// Filter, if not nil, selects the rows. Its column indexes are table ordinals,
	// which need not be in Columns.
	Filter      *expr.Expr
	Environment *expr.Environment
	// IsOrdered makes each morsel deliver its rows in key order, which is
	// descending if IsReverse is set. IsReverse implies IsOrdered.
	IsOrdered, IsReverse bool
	// RowCountHint, if positive, is the number of rows after which the consumer
	// expects to stop. It affects only speed.
	RowCountHint int
	// Segments, if not nil, serves the scan wherever it has a segment.
	Segments *segment.Store
	// LoadsOnDemand makes the scan read only those blocks from the files of segments that its filters leave. It can then
	// fail with segment.ErrUnreadable after it has delivered rows. The caller discards those, and scans again without the option.
	LoadsOnDemand bool
	// IdentifyResult, if not nil, is that of the consumer's exec.Fragment. An unordered scan then caches its
	// partial results for the layers of segments, and each scanner needs a Recorder.
	IdentifyResult func() (shape, bindings []byte, isReusable bool)
	// Partitions is nil unless Table is partitioned.
	Partitions *PartitionOptions
}

// Scan is a prepared scan. It is safe for concurrent use.
type Scan struct {
	options Options
	codec   *rowcodec.Codec
	// ordinals is options.Columns followed by the columns that only the filter reads.
	ordinals []int
	// filter is options.Filter with indexes into ordinals.
	filter *expr.Expr
	// segments is nil if the scan reads only the row store.
	segments *segment.Table
	// isShort is set if it could read segments, but expects the row store to be faster.
	isShort bool
	// identity is nil unless the scan may use cached results.
	identity *resultIdentity
	// found is that of the whole table, and unused in a partition.
	found *foundResults
	// partitions is nil for a plain table. Otherwise the scan only delegates to them; segmentedPart is one with segments, or nil.
	partitions    map[keys.TableID]*partitionScan
	segmentedPart *Scan
}

// New prepares a scan.
func New(options Options) *Scan {
	if options.Partitions != nil {
		return newPartitioned(options)
	}
	s := &Scan{options: options, codec: rowcodec.New(options.Table), ordinals: slices.Clone(options.Columns)}
	s.filter = options.Filter.MapColumns(func(ordinal int) int {
		if !slices.Contains(s.ordinals, ordinal) {
			s.ordinals = append(s.ordinals, ordinal)
		}
		return slices.Index(s.ordinals, ordinal)
	})
	s.options.IsOrdered = options.IsOrdered || options.IsReverse
	if options.IdentifyResult != nil {
		s.identity, s.found = new(resultIdentity), new(foundResults)
	}
	// One seek in the row store costs less than decoding and ordering a block.
	if options.Segments != nil && options.Table.ID >= keys.FirstUserTableID {
		if s.isShort = s.options.IsOrdered && options.Filter == nil && options.RowCountHint > 0 && options.RowCountHint < maxShortRowCount; !s.isShort {
			s.segments = options.Segments.OpenTable(options.Table)
		}
	}
	return s
}

// UsesSegments reports whether the scan reads column segments wherever they exist.
func (s *Scan) UsesSegments() bool { return s.segments != nil || s.segmentedPart != nil }

// BuildSegments builds the missing segments of the regions within spans, on up to workerCount
// goroutines. They serve only views that are taken afterwards. It does nothing for a scan that
// is ordered or may stop early, because such a scan reads few of those regions per request.
func (s *Scan) BuildSegments(ctx context.Context, spans []keys.Span, workerCount int) (wasMissing bool) {
	if s.partitions != nil {
		return s.buildPartitionSegments(ctx, spans, workerCount)
	}
	return s.segments != nil && !s.options.IsOrdered && s.options.RowCountHint <= 0 && s.segments.BuildRegions(ctx, spans, workerCount)
}

// Morsel is the unit of parallel work: the rows of one span of one view, or of adjacent views in one segment.
type Morsel struct {
	Span keys.Span

	// view is the first of the views in Span, and can read the rows of the others. Without it, the patches are all rows.
	// regionBytes is the size of all their regions.
	view        *mvcc.View
	regionBytes int64
	patches     []mvcc.Patch // Those in Span.
	// segment is nil if the rows come from the row store.
	segment *segment.Segment
	// following has the segments of the next two morsels, or nil. It affects only speed.
	following [2]*segment.Segment
	// read is nil unless the blocks that the morsel needs are being read ahead, or have been.
	read *segment.PendingRead
	// block is nil unless the morsel is deferred. It then has neither a view nor a segment.
	block *segment.SavedBlock
}

// LacksSegment reports whether morsel reads the row store although the scan could use segments.
func (s *Scan) LacksSegment(morsel *Morsel) bool {
	return s.getPart(morsel.Span).segments != nil && !s.options.IsOrdered && morsel.segment == nil
}

// EstimateCost returns about the number of bytes of the row store that take as long to
// process as m does.
func (m *Morsel) EstimateCost() int64 {
	const bytesPerSegmentRow = 8
	if m.segment == nil {
		return m.regionBytes
	}
	return min(int64(m.segment.GetRowCount())*bytesPerSegmentRow, m.regionBytes)
}

// EstimateWorkerCost returns, in the unit of EstimateCost, the work that each worker repeats:
// its predicates and operators process every entry of a dictionary once.
func (s *Scan) EstimateWorkerCost() int64 {
	const bytesPerEntry = 256
	if s = cmp.Or(s.segmentedPart, s); s.segments == nil {
		return 0
	}
	return int64(s.segments.CountSharedEntries(s.ordinals)) * bytesPerEntry
}

// AppendMorsels appends morsels that cover the view's span exactly once, in
// ascending key order, and may extend the last of morsels instead of appending the first. An ordered scan has one morsel per view. The view's span
// must lie within the table. patches override the stored rows, and may include
// keys outside the span.
func (s *Scan) AppendMorsels(morsels []Morsel, view *mvcc.View, patches []mvcc.Patch) []Morsel {
	whole := Morsel{Span: view.Span, view: view, regionBytes: view.RegionSizeBytes, patches: mvcc.SelectPatches(patches, view.Span)}
	if s = s.getPart(view.Span); s.segments == nil || s.options.IsOrdered {
		return append(morsels, whole)
	}
	s.segments.VisitSegments(view, func(span keys.Span, source *segment.Segment) {
		if len(morsels) > 0 && source != nil && morsels[len(morsels)-1].extend(whole.selectPart(span, source)) {
			return
		}
		for distance := range min(len(whole.following), len(morsels)) {
			morsels[len(morsels)-1-distance].following[distance] = source
		}
		morsels = append(morsels, whole.selectPart(span, source))
	})
	return morsels
}

// NewRowMorsels returns the morsels of an unordered scan without segments that reads only rows, which are in key order.
func (s *Scan) NewRowMorsels(rows []mvcc.Patch) (morsels []Morsel) {
	for len(rows) > 0 {
		span := keys.TableSpan(keys.DecodeTableID(rows[0].Key))
		patches := mvcc.SelectPatches(rows, span)
		morsels, rows = append(morsels, Morsel{Span: span, patches: patches}), rows[len(patches):]
	}
	return morsels
}

// extend reports whether next continues m in the same segment, and then adds it to m.
func (m *Morsel) extend(next Morsel) bool {
	if m.segment != next.segment || !bytes.Equal(m.Span.End, next.Span.Start) || !m.view.SharesRowsWith(next.view) {
		return false
	}
	if m.Span.End, m.regionBytes = next.Span.End, m.regionBytes+next.regionBytes; len(next.patches) > 0 {
		m.patches = slices.Concat(m.patches, next.patches)
	}
	return true
}

// SelectRemainder returns the part of m that Scanner.Run has not covered.
func (m *Morsel) SelectRemainder(covered keys.Span) Morsel {
	if bytes.Equal(covered.Start, m.Span.Start) {
		return m.selectPart(keys.Span{Start: covered.End, End: m.Span.End}, m.segment)
	}
	return m.selectPart(keys.Span{Start: m.Span.Start, End: covered.Start}, m.segment)
}

func (m *Morsel) selectPart(span keys.Span, source *segment.Segment) Morsel {
	return Morsel{Span: span, view: m.view, regionBytes: m.regionBytes, patches: mvcc.SelectPatches(m.patches, span), segment: source}
}
