package segment

import (
	"bytes"
	"slices"

	"tessel/internal/kernel"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/vector"
)

// mergePlan describes the rows of a segment at one timestamp.
type mergePlan struct {
	// span is the valid span of the segment.
	span keys.Span
	// baseTS is the highest commit_ts that the rows reflect.
	baseTS protocol.Timestamp
	// versionCount is the length of the prefix of the log that was considered.
	versionCount int
	// baseRows and deltaRows are the rows of each layer that remain.
	baseRows, deltaRows kernel.Selection
	// overlayPositions has an element for each of overlayRows.
	overlayRows      *vector.Batch
	overlayPositions []Position
}

func (w *worker) planMerge(s *Segment, mergeTS protocol.Timestamp) (mergePlan, error) {
	o, known := &s.overlay, s.log.getVersions()
	if err := o.catchUpInSteps(known.getPrefix(known.countThrough(mergeTS)), &w.finder); err != nil {
		return mergePlan{}, err
	}
	// The plan must not end inside a report: a late increment reports an old version
	// together with the newer ones that it rewrites, and alone would override them.
	o.mutex.Lock()
	defer o.mutex.Unlock()
	s.table.mutex.Lock()
	versions, span := s.log.getVersions(), s.validSpan
	s.table.mutex.Unlock()
	// The replacements inherit the versions above mergeTS, so those at the end need no decoding here.
	plan := mergePlan{span: span, baseTS: s.baseTS, versionCount: versions.countThrough(mergeTS)}
	err := o.catchUp(versions.getPrefix(plan.versionCount), &w.finder)
	if err == nil {
		plan.baseRows, err = w.finder.base.selectRows(span, s.span)
	}
	if err == nil {
		plan.deltaRows, err = w.finder.delta.selectRows(span, s.span)
	}
	if err != nil {
		return mergePlan{}, err
	}
	if len(s.deleted) > 0 {
		plan.baseRows.Subtract(s.deleted)
	}
	var decodedRows []uint32
	isWhole, deltaOffset := span.Equal(s.span), s.getDeltaOffset()
	for i, entry := range o.entries {
		if entry.commitTS > mergeTS || !isWhole && !span.ContainsKey(o.versions.getKey(i)) {
			continue
		}
		plan.baseTS = max(plan.baseTS, entry.commitTS)
		if row := int(entry.storedRow); row >= deltaOffset {
			plan.deltaRows.Remove(row - deltaOffset)
		} else if row != noIndex {
			plan.baseRows.Remove(row)
		}
		if entry.isLiveAt(mergeTS) {
			decodedRows, plan.overlayPositions = append(decodedRows, uint32(entry.decodedRow)), append(plan.overlayPositions, o.getPosition(i))
		}
	}
	definition := s.table.definition
	plan.overlayRows = vector.NewBatch(definition.ListTypes(definition.ListOrdinals()))
	for ordinal, output := range plan.overlayRows.Columns {
		o.gatherColumn(ordinal, decodedRows, output)
	}
	return plan, nil
}

// selectRows returns the rows in span, which is a part of whole, the span of the layer's segment.
func (f *keyFinder) selectRows(span, whole keys.Span) (kernel.Selection, error) {
	startRow, endRow, err := f.findRows(span, whole)
	return kernel.SelectRange(nil, startRow, endRow), err
}

// merger puts the rows of one or two layers and of an overlay in key order. They are numbered in that sequence.
type merger struct {
	// sources[0] is the layer that the other rows are inserted into.
	sources     []*keyFinder
	overlayRows *vector.Batch
	order       []uint32
}

// addedRow is a row that is not in the first source of a merger.
type addedRow struct {
	Position
	index uint32
}

// orderRows sets order to rows, which are those of the first source, and added.
func (m *merger) orderRows(rows []uint32, added []addedRow) (err error) {
	slices.SortFunc(added, func(a, b addedRow) int { return bytes.Compare(a.Key, b.Key) })
	m.order = make([]uint32, 0, len(rows)+len(added))
	for _, row := range added {
		if row.BaseRow == noIndex {
			if row.BaseRow, _, err = m.sources[0].findRow(row.Key); err != nil {
				return err
			}
		}
		count, _ := slices.BinarySearch(rows, uint32(row.BaseRow))
		m.order, rows = append(append(m.order, rows[:count]...), row.index), rows[count:]
	}
	m.order = append(m.order, rows...)
	return nil
}

// mergeDelta returns a segment with the base of s, and a delta with all other rows of plan.
func (w *worker) mergeDelta(s *Segment, plan *mergePlan) (*Segment, error) {
	m, added := merger{sources: []*keyFinder{&w.finder.delta}, overlayRows: plan.overlayRows}, make([]addedRow, len(plan.overlayPositions))
	for i, position := range plan.overlayPositions {
		added[i] = addedRow{Position{noIndex, position.Key}, uint32(s.delta.rowCount + i)}
	}
	if err := m.orderRows(plan.deltaRows.ListRows(nil), added); err != nil {
		return nil, err
	}
	merged := &Segment{table: s.table, span: s.span, baseTS: plan.baseTS, sourceSequence: s.sourceSequence, branchTS: s.branchTS, base: s.base, delta: s.table.newLayer(len(m.order))}
	if plan.baseRows.Count() < s.base.rowCount {
		merged.deleted = kernel.SelectRange(nil, 0, s.base.rowCount)
		merged.deleted.Subtract(plan.baseRows)
	}
	return merged, w.encodeLayers(s, &m, []*layer{&merged.delta}, false)
}

// mergeBase returns segments whose bases have the rows of plan.
func (w *worker) mergeBase(s *Segment, plan *mergePlan) ([]*Segment, error) {
	t, m := s.table, merger{sources: []*keyFinder{&w.finder.base, &w.finder.delta}, overlayRows: plan.overlayRows}
	var added []addedRow
	var keyBuffer []byte
	for _, row := range plan.deltaRows.ListRows(nil) {
		start := len(keyBuffer)
		var err error
		if keyBuffer, err = w.finder.delta.appendRowKey(keyBuffer, int(row)); err != nil {
			return nil, err
		}
		added = append(added, addedRow{Position{noIndex, keyBuffer[start:]}, uint32(s.base.rowCount) + row})
	}
	for i, position := range plan.overlayPositions {
		added = append(added, addedRow{position, uint32(s.GetRowCount() + i)})
	}
	if err := m.orderRows(plan.baseRows.ListRows(nil), added); err != nil {
		return nil, err
	}
	repeatedBytes, err := w.measureRepeatedValues(m.sources)
	if err != nil {
		return nil, err
	}
	// Rounding to the nearest count splits a segment at 1.5 times the target size.
	rowCount, targetRowCount, targetBytes := len(m.order), t.getTargetRowCount(), t.store.getTargetSegmentBytes()
	sizeBytes := s.sumColumnSizes() + int(plan.overlayRows.MemorySize()) + repeatedBytes
	count := max((rowCount+targetRowCount/2)/targetRowCount, (sizeBytes+targetBytes/2)/targetBytes)
	merged := make([]*Segment, max(min(count, rowCount), 1))
	layers := make([]*layer, len(merged))
	for i := range merged {
		merged[i] = &Segment{table: t, span: plan.span, baseTS: plan.baseTS, sourceSequence: s.sourceSequence, base: t.newLayer((rowCount + i) / len(merged))}
		layers[i] = &merged[i].base
	}
	retriesDictionaries := rowCount >= 2*s.base.rowCount || s.base.file.number%dictionaryRetryInterval == 0
	if err := w.encodeLayers(s, &m, layers, retriesDictionaries); err != nil {
		return nil, err
	}
	for i := 1; i < len(merged); i++ {
		merged[i].span.Start, merged[i-1].span.End = layers[i].firstKeys[0], layers[i].firstKeys[0]
	}
	return merged, nil
}

// encodeLayers divides the rows of m among layers. Unless retriesDictionaries is set, a column that has no dictionary in the base of s gets none.
func (w *worker) encodeLayers(s *Segment, m *merger, layers []*layer, retriesDictionaries bool) error {
	defer func() { w.encoder.skipsDictionary = false }()
	for ordinal := range s.base.columns {
		if err := w.concatenateColumn(m, ordinal); err != nil {
			return err
		}
		w.encoder.skipsDictionary = s.base.columns[ordinal].encoding == encodingString && !retriesDictionaries
		order := m.order
		for _, l := range layers {
			w.merged.Gather(&w.concatenation, order[:l.rowCount])
			s.table.encodeColumn(&w.encoder, l, ordinal, &w.merged)
			order = order[l.rowCount:]
		}
	}
	for _, l := range layers {
		s.table.setFirstKeys(l)
	}
	return nil
}

// measureRepeatedValues returns the bytes that the columns with long dictionary entries would take without their
// dictionaries, which a rebuild may have to give up.
func (w *worker) measureRepeatedValues(sources []*keyFinder) (sizeBytes int, err error) {
	for _, source := range sources {
		for ordinal := range source.layer.columns {
			if source.layer.columns[ordinal].encoding == encodingDictionary && err == nil {
				err = w.visitBlocks(source, ordinal, func(values *vector.Vector) {
					if size := (&vector.Batch{Columns: []*vector.Vector{values}}).MeasureValues(); size > vector.MaxBatchBytes {
						sizeBytes += int(size)
					}
				})
			}
		}
	}
	return sizeBytes, err
}

// visitBlocks passes the values of each block of a column to visit, in w.merged. They are valid until source is closed.
func (w *worker) visitBlocks(source *keyFinder, ordinal int, visit func(values *vector.Vector)) error {
	if source.layer.rowCount == 0 {
		return nil
	}
	c, err := source.loadColumn(ordinal)
	var selection kernel.Selection
	for i := 0; i < len(c.blocks) && err == nil; i++ {
		selection = kernel.SelectRange(selection, 0, countBlockRows(i, source.layer.rowCount))
		w.decoder.decode(c, &c.blocks[i], selection, &w.merged)
		visit(&w.merged)
	}
	return err
}

// concatenateColumn sets w.concatenation to one column of the rows of m. If they all
// have codes of the shared dictionary, it has too, and no string is hashed again.
func (w *worker) concatenateColumn(m *merger, ordinal int) error {
	all, added := &w.concatenation, m.overlayRows.Columns[ordinal]
	all.Reset(added.Type)
	if added.Dictionary != nil && !slices.ContainsFunc(m.sources, func(source *keyFinder) bool {
		return source.layer.rowCount > 0 && !source.table.hasSharedDictionary(source.layer, ordinal)
	}) {
		all.Dictionary = added.Dictionary
	}
	appendValues := func(values *vector.Vector) {
		if all.Dictionary == nil {
			all.Append(values)
		} else {
			all.Codes, all.Length = append(all.Codes, values.Codes...), all.Length+values.Length
		}
	}
	for _, source := range m.sources {
		if err := w.visitBlocks(source, ordinal, appendValues); err != nil {
			return err
		}
	}
	appendValues(added)
	return nil
}
