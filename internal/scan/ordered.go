package scan

import (
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/segment"
	"tessel/internal/vector"
)

// runOrdered reads a morsel one block at a time, so that it can stop after any of them.
func (s *Scanner) runOrdered(ctx context.Context, morsel *Morsel, consume Consumer) (covered keys.Span, err error) {
	isReverse, shouldStop := s.scan.options.IsReverse, false
	consumeAndRecord := func(batch *vector.Batch) (_ bool, err error) {
		shouldStop, err = consume(batch)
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

// blockMerger puts the rows of one block and the rows that were added to its span in key order.
type blockMerger struct {
	// added has the columns Scan.ordinals: the overlay's rows, then the patches.
	added     *vector.Batch
	positions []segment.Position
	// addedRows holds the rows of added that pass the filter, in key order.
	addedRows []uint32
	// concatenation holds the block's rows and then addedRows; order indexes it.
	concatenation, output *vector.Batch
	order                 []uint32
}

func (s *Scanner) runOrderedBlock(part *Morsel, consume Consumer) error {
	if s.merger == nil {
		table, columns := s.scan.options.Table, s.scan.options.Columns
		s.merger = &blockMerger{
			added:         vector.NewBatch(table.ListTypes(s.scan.ordinals)),
			concatenation: vector.NewBatch(table.ListTypes(columns)), output: vector.NewBatch(table.ListTypes(columns)),
		}
	}
	m, reader := s.merger, s.blocks.reader
	if err := s.selectAddedRows(part); err != nil {
		return err
	}
	m.concatenation.Reset()
	var baseRows []uint32
	if reader.NextBlock() {
		batch, err := s.readBlock()
		if err != nil {
			return err
		}
		if batch != nil {
			m.concatenation.Append(batch)
			baseRows = reader.ListSelectedRows()
		}
	}
	m.concatenation.AppendRows(m.added, m.addedRows)
	if m.concatenation.RowCount == 0 {
		return nil
	}
	if m.computeOrder(baseRows); s.scan.options.IsReverse {
		slices.Reverse(m.order)
	}
	m.output.Gather(m.concatenation, m.order)
	_, err := consume(m.output)
	return err
}

func (s *Scanner) selectAddedRows(part *Morsel) error {
	m, reader := s.merger, s.blocks.reader
	if err := s.decodePatches(part); err != nil {
		return err
	}
	m.added.Reset()
	m.added.Append(reader.GetOverlayRows())
	m.added.Append(s.decoder.Finish())
	s.Statistics.SegmentRowCount += int64(m.added.RowCount)
	m.addedRows = vector.ListRows(m.addedRows, m.added.RowCount)
	if s.filter != nil && m.added.RowCount > 0 {
		rows, err := s.filter.Select(m.added, nil)
		if err != nil {
			return err
		}
		m.addedRows = append(m.addedRows[:0], rows...)
	}
	m.positions = reader.AppendPositions(m.positions[:0])
	slices.SortFunc(m.addedRows, func(a, b uint32) int { return m.positions[a].Compare(m.positions[b]) })
	return nil
}

func (m *blockMerger) computeOrder(baseRows []uint32) {
	m.order = m.order[:0]
	next := 0
	for i, row := range m.addedRows {
		for ; next < len(baseRows) && int(baseRows[next]) < m.positions[row].BaseRow; next++ {
			m.order = append(m.order, uint32(next))
		}
		m.order = append(m.order, uint32(len(baseRows)+i))
	}
	for ; next < len(baseRows); next++ {
		m.order = append(m.order, uint32(next))
	}
}
