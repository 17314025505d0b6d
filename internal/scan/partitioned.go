package scan

import (
	"cmp"
	"context"
	"hash/crc32"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/tablepartition"
	"tessel/internal/vector"
)

// PartitionOptions makes Options.Table that of a tablepartition.Set. The views are then those of Stored.
type PartitionOptions struct {
	Stored []tablepartition.Stored
	// RowLimit, if positive, requires Options.IsOrdered. The scan may omit the rows of a partition after that many.
	RowLimit int64
	// ConsecutiveCount is the number of leading partitions whose rows follow each other in the scan's order. They share one RowLimit.
	ConsecutiveCount int
}

// partitionScan is the scan of one partition.
type partitionScan struct {
	scan       Scan
	projection *tablepartition.Projection
	oid        int64
	// rank is the index in PartitionOptions.Stored. Partitions with one limitIndex share the RowLimit.
	rank, limitIndex int
}

// newPartitioned prepares the codec and the filter once for each layout.
func newPartitioned(options Options) *Scan {
	stored := options.Partitions.Stored
	s := &Scan{options: options, partitions: make(map[keys.TableID]*partitionScan, len(stored))}
	if options.IdentifyResult != nil {
		s.found = new(foundResults)
	}
	parts, byLayout := make([]partitionScan, len(stored)), map[int]*partitionScan{}
	for i := range stored {
		part := &parts[i]
		if shared := byLayout[stored[i].LayoutIndex]; shared != nil && shared.projection.IsShared {
			*part = *shared
			if part.scan.options.Table = stored[i].Table; part.scan.options.Segments != nil && !part.scan.isShort {
				part.scan.segments = options.Segments.OpenTable(stored[i].Table)
			}
		} else {
			partOptions := options
			part.projection = new(stored[i].Project(options.Columns, options.Filter))
			partOptions.Table, partOptions.Columns, partOptions.Filter, partOptions.Partitions = stored[i].Table, part.projection.Columns, part.projection.Filter, nil
			part.scan, byLayout[stored[i].LayoutIndex] = *New(partOptions), part
		}
		part.oid, part.rank, part.limitIndex = stored[i].OID, i, max(i, options.Partitions.ConsecutiveCount-1)
		s.partitions[stored[i].Table.ID] = part
		if part.scan.segments != nil {
			s.segmentedPart = &part.scan
		}
	}
	return s
}

// getPart returns the scan that reads span: s itself, or that of a partition.
func (s *Scan) getPart(span keys.Span) *Scan {
	if s.partitions == nil {
		return s
	}
	return &s.findPartition(span).scan
}

func (s *Scan) findPartition(span keys.Span) *partitionScan {
	var prefix [keys.TablePrefixLength]byte
	copy(prefix[:], span.Start)
	return s.partitions[keys.DecodeTableID(prefix[:])]
}

// SplitSpans returns the same keys as spans that each lie within one table, as views must.
func (s *Scan) SplitSpans(spans []keys.Span) []keys.Span {
	if s.partitions == nil {
		return spans
	}
	split := make([]keys.Span, 0, len(spans))
	tablepartition.VisitTableSpans(spans, func(_ keys.TableID, span keys.Span) { split = append(split, span) })
	return split
}

// SortMorsels puts the partitions of morsels in the order that PartitionOptions.RowLimit requires, and keeps the order within each.
func (s *Scan) SortMorsels(morsels []Morsel) {
	if s.partitions != nil && s.options.Partitions.RowLimit > 0 {
		slices.SortStableFunc(morsels, func(a, b Morsel) int { return cmp.Compare(s.findPartition(a.Span).rank, s.findPartition(b.Span).rank) })
	}
}

// GetVersion returns the version of the table, or a hash of the IDs and versions of the partitions that s reads.
func (s *Scan) GetVersion() schema.Version {
	if s.partitions == nil {
		return s.options.Table.Version
	}
	var encoded []byte
	for i := range s.options.Partitions.Stored {
		encoded = tablepartition.AppendStored(encoded, &s.options.Partitions.Stored[i])
	}
	return schema.Version(crc32.ChecksumIEEE(encoded))
}

func (s *Scan) buildPartitionSegments(ctx context.Context, spans []keys.Span, workerCount int) (wasMissing bool) {
	tablepartition.VisitTableSpans(spans, func(id keys.TableID, span keys.Span) {
		wasMissing = s.partitions[id].scan.BuildSegments(ctx, []keys.Span{span}, workerCount) || wasMissing
	})
	return wasMissing
}

// partitionScanner is the state of the Scanner of a partitioned table.
type partitionScanner struct {
	// current reads part. It is nil before the first morsel.
	current *Scanner
	part    *partitionScan
	// rowCount is the number of rows that were delivered under the limitIndex of part.
	rowCount int64
}

// runPartition is Run for a partitioned table.
func (s *Scanner) runPartition(ctx context.Context, morsel *Morsel, consume Consumer) (covered keys.Span, err error) {
	p, part, rowLimit := s.partitioned, s.scan.findPartition(morsel.Span), s.scan.options.Partitions.RowLimit
	if p.part != nil && p.part.limitIndex != part.limitIndex {
		p.rowCount = 0
	}
	isSatisfied := func() bool { return rowLimit > 0 && p.rowCount >= rowLimit }
	if isSatisfied() {
		return morsel.Span, nil
	}
	if err := s.switchPartition(part); err != nil {
		return keys.Span{}, err
	}
	p.current.Deadline, p.current.Statistics = s.Deadline, s.Statistics
	covered, err = p.current.Run(ctx, morsel, func(batch *vector.Batch) (bool, error) {
		p.rowCount += int64(batch.RowCount)
		shouldStop, err := consume(part.projection.AddOID(batch, part.oid))
		return shouldStop || isSatisfied(), err
	})
	if s.Statistics = p.current.Statistics; isSatisfied() {
		covered = morsel.Span
	}
	return covered, err
}

// switchPartition keeps the decoder, the filter and the iterator if part has the projection of the previous one.
func (s *Scanner) switchPartition(part *partitionScan) error {
	p := s.partitioned
	switch {
	case p.part == part:
		return nil
	case p.part != nil && p.part.projection == part.projection:
		p.current.releaseBlocks()
		p.current.scan, p.part = &part.scan, part
		return nil
	case p.part != nil:
		if err := p.current.Close(); err != nil {
			return err
		}
	}
	p.current, p.part = part.scan.newTableScanner(), part
	p.current.Recorder, p.current.found = s.Recorder, s.found
	oidIndex := part.projection.OIDIndex
	// translate returns an index of Projection.Columns, or -1 for the object ID.
	translate := func(column int) int {
		if column == oidIndex {
			return -1
		} else if oidIndex >= 0 && column > oidIndex {
			return column - 1
		}
		return column
	}
	for _, filter := range s.KeyFilters {
		if filter.Column = translate(filter.Column); filter.Column >= 0 {
			filter.Bounds = slices.Clone(filter.Bounds)
			for i := range filter.Bounds {
				filter.Bounds[i].Column = filter.Column
			}
			p.current.KeyFilters = append(p.current.KeyFilters, filter)
		}
	}
	if s.Ranking != nil && translate(s.Ranking.Column) >= 0 {
		p.current.Ranking, p.current.deferred = new(*s.Ranking), s.getDeferred()
		p.current.Ranking.Column = translate(s.Ranking.Column)
	}
	// A bound would hide the rows that end a partition.
	if s.GetBound != nil && s.scan.options.Partitions.RowLimit == 0 {
		p.current.GetBound = func() (plan.Bound, bool) {
			bound, isPresent := s.GetBound()
			bound.Column = translate(bound.Column)
			return bound, isPresent && bound.Column >= 0
		}
	}
	return nil
}
