package scan

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tessel/internal/expr"
	"tessel/internal/kernel"
	"tessel/internal/plan"
	"tessel/internal/segment"
	"tessel/internal/vector"
)

func (s *Scanner) openSegment(ctx context.Context, morsel *Morsel) (isReadable bool) {
	if morsel.segment == nil || ctx.Err() != nil {
		return false
	}
	reader := s.getBlockScanner().reader
	reader.Prefetch(morsel.following[0], morsel.following[1])
	return reader.Open(morsel.segment, morsel.Span, morsel.view.ReadTS, morsel.patches)
}

func (s *Scanner) getBlockScanner() *blockScanner {
	if s.blocks == nil {
		s.blocks = s.scan.newBlockScanner()
		for _, filter := range s.KeyFilters {
			s.blocks.keyFilters = append(s.blocks.keyFilters, keyFilter{KeyFilter: filter})
		}
	}
	return s.blocks
}

// runSegment delivers the rows of the open segment, which it closes: its layers, its overlay, and the patches.
func (s *Scanner) runSegment(morsel *Morsel, consume Consumer) error {
	reader := s.blocks.reader
	defer reader.Close()
	for reader.NextLayer() {
		if err := s.runLayerWithCache(morsel, consume); err != nil {
			return err
		}
	}
	s.hasWaitedForDisk = reader.HasWaitedForDisk() || morsel.hasWaitedForRead()
	if err := s.deliverSegmentRows(reader.GetOverlayRows(), consume); err != nil || len(morsel.patches) == 0 {
		return err
	}
	if err := s.decodePatches(morsel); err != nil {
		return err
	}
	return s.deliverSegmentRows(s.decoder.Finish(), consume)
}

// runLayer delivers or defers the rows of one part of the reader's current layer.
func (s *Scanner) runLayer(morsel *Morsel, part layerPart, consume Consumer) error {
	for s.blocks.reader.RewindLayer(); s.blocks.reader.NextBlock(); {
		s.blocks.selectPart(part)
		if err := s.runBlock(morsel, consume); err != nil {
			return err
		}
	}
	return nil
}

func (s *Scanner) runBlock(morsel *Morsel, consume Consumer) error {
	if hasRows, err := s.filterBlock(); !hasRows {
		return err
	}
	if isDeferred, err := s.deferBlock(morsel); isDeferred || err != nil {
		return err
	}
	return s.blocks.deliverOutput(consume)
}

// filterBlock reduces the selection of the reader's block to the rows that pass the filter.
func (s *Scanner) filterBlock() (hasRows bool, err error) {
	s.Statistics.SegmentRowCount += int64(s.blocks.reader.CountSelected())
	hasRows, err = s.blocks.filterBlock(s.GetBound)
	err = cmp.Or(s.blocks.reader.Err(), err)
	return hasRows && err == nil, err
}

// decodePatches replaces the decoder's rows with the patches that are not deletions.
func (s *Scanner) decodePatches(morsel *Morsel) error {
	s.decoder.Reset()
	for _, patch := range morsel.patches {
		if !patch.IsDeleted {
			if err := s.decoder.AppendRow(patch.Key, patch.Value); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Scanner) deliverSegmentRows(rows *vector.Batch, consume Consumer) error {
	s.Statistics.SegmentRowCount += int64(rows.RowCount)
	return deliverInBatches(rows, func(batch *vector.Batch) (bool, error) { return s.filterAndDeliver(batch, consume) })
}

// deliverInBatches passes all of rows to consume, vector.BatchSize at a time. An overlay may have any number of rows,
// and each expression holds its results for a whole batch.
func deliverInBatches(rows *vector.Batch, consume Consumer) (err error) {
	for start := 0; start < rows.RowCount && err == nil; start += vector.BatchSize {
		_, err = consume(rows.Slice(start, min(start+vector.BatchSize, rows.RowCount)))
	}
	return err
}

// blockScanner filters the blocks of segments. It evaluates what it can on encoded
// data, and decodes each column only for the rows that remain when it is needed.
type blockScanner struct {
	reader     *segment.Reader
	predicates []*predicate
	keyFilters []keyFilter
	// residual holds the predicates that the current block's encodings cannot evaluate.
	residual []*predicate
	// decoded has the columns Scan.ordinals. Those with isDecoded set hold the selected rows.
	decoded   *vector.Batch
	isDecoded []bool
	// output references the leading vectors of decoded.
	output vector.Batch
	// rounded has the conditions that divide the current layer into the parts of its cached results.
	rounded   []segment.Condition
	outerRows kernel.Selection
	// keyBuffer and outerKeyBuffer hold the input of the keys of those results.
	keyBuffer, outerKeyBuffer []byte
}

// decodedPool saves each worker of each query the allocation of its vectors.
var decodedPool = sync.Pool{New: func() any { return new(vector.Batch) }}

func (s *Scan) newBlockScanner() *blockScanner {
	b := &blockScanner{
		reader:    s.segments.NewReader(s.ordinals),
		decoded:   decodedPool.Get().(*vector.Batch),
		isDecoded: make([]bool, len(s.ordinals)),
	}
	b.reader.LoadsOnDemand = s.options.LoadsOnDemand
	b.decoded.ResetTypes(s.options.Table.ListTypes(s.ordinals))
	b.output.Columns = b.decoded.Columns[:len(s.options.Columns)]
	b.predicates = newPredicates(s.filter, s.options.Environment)
	return b
}

func (b *blockScanner) filterBlock(getBound func() (plan.Bound, bool)) (hasRows bool, err error) {
	var bound plan.Bound
	hasBound := false
	if getBound != nil {
		bound, hasBound = getBound()
		hasBound = hasBound && !b.reader.HasNulls(bound.Column) && !b.reader.FilterCompare(bound.Column, bound.Comparison, bound.Value)
	}
	b.applyKeyBounds()
	// Encoded predicates raise no error, so they may run before earlier conjuncts.
	b.residual = b.residual[:0]
	for _, p := range b.predicates {
		if !b.reader.HasSelected() {
			return false, nil
		}
		if !p.filterEncoded(b.reader) {
			b.residual = append(b.residual, p)
		}
	}
	if hasBound {
		b.reader.FilterCompareBytes(bound.Column, bound.Comparison, bound.Value)
	}
	b.residual = slices.DeleteFunc(b.residual, func(p *predicate) bool {
		return p.form == formCompare && b.reader.FilterCompareBytes(p.columns[0], p.comparison, p.operand)
	})
	b.resetDecoded()
	err = b.applyKeyFilters()
	for i := 0; i < len(b.residual) && b.decoded.RowCount > 0 && err == nil; i++ {
		err = b.filterDecoded(b.residual[i].getEvaluator(), b.residual[i].columns)
	}
	return b.decoded.RowCount > 0, err
}

func (b *blockScanner) resetDecoded() {
	clear(b.isDecoded)
	b.decoded.RowCount = b.reader.CountSelected()
}

func (b *blockScanner) deliverOutput(consume Consumer) error {
	batch, err := b.decodeOutput()
	if err == nil {
		_, err = consume(batch)
	}
	return err
}

// decodeOutput returns the selected rows, of which there must be at least one.
func (b *blockScanner) decodeOutput() (*vector.Batch, error) {
	for column := range b.output.Columns {
		if err := b.decodeColumn(column); err != nil {
			return nil, err
		}
	}
	b.output.RowCount = b.decoded.RowCount
	return &b.output, nil
}

func (b *blockScanner) filterDecoded(evaluator *expr.Evaluator, columns []int) error {
	for _, column := range columns {
		if err := b.decodeColumn(column); err != nil {
			return err
		}
	}
	rows, err := evaluator.Select(b.decoded, nil)
	if err == nil && len(rows) < b.decoded.RowCount {
		b.keepRows(rows)
	}
	return err
}

// keepRows reduces the selection to the given rows of decoded.
func (b *blockScanner) keepRows(rows []uint32) {
	b.reader.KeepRows(rows)
	b.decoded.RowCount = len(rows)
	clear(b.isDecoded)
}

func (b *blockScanner) decodeColumn(column int) error {
	if b.isDecoded[column] {
		return nil
	}
	b.isDecoded[column] = true
	return b.reader.Decode(column, b.decoded.Columns[column])
}
