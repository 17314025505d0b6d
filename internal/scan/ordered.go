package scan

import (
	"cmp"
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/segment"
	"tessel/internal/vector"
)

// runOrdered reads a morsel one block at a time, so that it can stop after any of them.
func (s *Scanner) runOrdered(ctx context.Context, morsel *Morsel, consume Consumer) (covered keys.Span, err error) {
	isReverse, shouldStop := s.scan.options.IsReverse, false
	consumeAndRecord := func(batch *vector.Batch) (bool, error) {
		isLast, err := consume(batch)
		shouldStop = shouldStop || isLast
		return shouldStop, err
	}
	parts := s.scan.listOrderedParts(morsel)
	covered = morsel.Span
	for i := 0; i < len(parts) && !shouldStop && (i == 0 || !s.isPastDeadline()); i++ {
		partCovered := parts[i].Span
		if s.openSegment(ctx, &parts[i]) {
			err = s.runOrderedBlock(&parts[i], consumeAndRecord)
		} else {
			partCovered, err = s.runRowStore(ctx, &parts[i], consumeAndRecord)
		}
		switch {
		case err != nil:
			return keys.Span{}, err
		case isReverse:
			covered.Start = partCovered.Start
		default:
			covered.End = partCovered.End
		}
	}
	return covered, nil
}

// listOrderedParts cuts morsel at the bounds of segments and blocks, in scan order.
func (s *Scan) listOrderedParts(morsel *Morsel) (parts []Morsel) {
	view := *morsel.view
	view.Span = morsel.Span
	var spans []keys.Span
	s.segments.VisitSegments(&view, func(span keys.Span, source *segment.Segment) {
		if spans = append(spans[:0], span); source != nil {
			spans = source.AppendBlockSpans(spans[:0], span)
		}
		for _, span := range spans {
			parts = append(parts, morsel.selectPart(span, source))
		}
	})
	if s.options.IsReverse {
		slices.Reverse(parts)
	}
	return parts
}

// blockMerger puts the rows of one block of a base and the rows that were added to its span in key order.
type blockMerger struct {
	// decoded has the columns Scan.ordinals: the overlay's rows, then the patches. passedRows are those that pass the filter.
	decoded    *vector.Batch
	passedRows []uint32
	// concatenation holds baseRows of the base, and then the added rows, each of which has an element in positions.
	concatenation *vector.Batch
	baseRows      []uint32
	positions     []segment.Position
	// addedOrder indexes positions, and order indexes concatenation.
	addedOrder, order []uint32
	output            *vector.Batch
}

// runOrderedBlock delivers the rows of the open segment, which it closes.
func (s *Scanner) runOrderedBlock(part *Morsel, consume Consumer) error {
	if s.merger == nil {
		table, columns := s.scan.options.Table, s.scan.options.Columns
		s.merger = &blockMerger{
			decoded:       vector.NewBatch(table.ListTypes(s.scan.ordinals)),
			concatenation: vector.NewBatch(table.ListTypes(columns)), output: vector.NewBatch(table.ListTypes(columns)),
		}
	}
	m, reader := s.merger, s.blocks.reader
	defer reader.Close()
	m.concatenation.Reset()
	m.baseRows, m.positions = m.baseRows[:0], m.positions[:0]
	addBlock := func(batch *vector.Batch) (bool, error) {
		if m.concatenation.Append(batch); reader.IsInDelta() {
			m.positions = reader.AppendSelectedPositions(m.positions)
		} else {
			m.baseRows = append(m.baseRows, reader.ListSelectedRows()...)
		}
		return false, nil
	}
	for reader.NextLayer() {
		if err := s.runLayer(part, wholeLayer, addBlock); err != nil {
			return err
		}
	}
	if err := cmp.Or(s.addDecodedRows(part), reader.Err()); err != nil || m.concatenation.RowCount == 0 {
		return err
	}
	if m.computeOrder(); s.scan.options.IsReverse {
		slices.Reverse(m.order)
	}
	m.output.Gather(m.concatenation, m.order)
	return deliverInBatches(m.output, consume)
}

// addDecodedRows adds the rows of the overlay and the patches that pass the filter to the merger.
func (s *Scanner) addDecodedRows(part *Morsel) error {
	m, reader := s.merger, s.blocks.reader
	if err := s.decodePatches(part); err != nil {
		return err
	}
	m.decoded.Reset()
	m.decoded.Append(reader.GetOverlayRows())
	m.decoded.Append(s.decoder.Finish())
	s.Statistics.SegmentRowCount += int64(m.decoded.RowCount)
	m.passedRows = vector.ListRows(m.passedRows, m.decoded.RowCount)
	if s.filter != nil {
		passedRows := m.passedRows[:0] // It overwrites only the rows that the filter has read.
		for candidates := range slices.Chunk(m.passedRows, vector.BatchSize) {
			rows, err := s.filter.Select(m.decoded, candidates)
			if err != nil {
				return err
			}
			passedRows = append(passedRows, rows...)
		}
		m.passedRows = passedRows
	}
	m.concatenation.AppendRows(m.decoded, m.passedRows)
	m.positions = reader.AppendAddedPositions(m.positions, m.passedRows)
	return nil
}

func (m *blockMerger) computeOrder() {
	m.addedOrder = vector.ListRows(m.addedOrder, len(m.positions))
	slices.SortFunc(m.addedOrder, func(a, b uint32) int { return m.positions[a].Compare(m.positions[b]) })
	m.order = m.order[:0]
	next := 0
	for _, row := range m.addedOrder {
		for ; next < len(m.baseRows) && int(m.baseRows[next]) < m.positions[row].BaseRow; next++ {
			m.order = append(m.order, uint32(next))
		}
		m.order = append(m.order, uint32(len(m.baseRows))+row)
	}
	for ; next < len(m.baseRows); next++ {
		m.order = append(m.order, uint32(next))
	}
}
