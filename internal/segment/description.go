package segment

import (
	"tessel/internal/kernel"
	"tessel/internal/protocol"
	"tessel/internal/vector"
)

func (s *Segment) encodeDescription() ([]byte, error) {
	stored := protocol.StoredSegment{Span: protocol.NewSpan(s.span), BaseTs: uint64(s.baseTS), DeletedRowGaps: s.deleted.ListRows(nil)}
	for i := len(stored.DeletedRowGaps) - 1; i > 0; i-- {
		stored.DeletedRowGaps[i] -= stored.DeletedRowGaps[i-1]
	}
	for _, l := range s.listLayers() {
		stored.Layers = append(stored.Layers, s.table.describeLayer(l))
	}
	return stored.MarshalVT()
}

func (t *Table) describeLayer(l *layer) *protocol.StoredLayer {
	stored := &protocol.StoredLayer{FileNumber: l.file.number, RowCount: uint32(l.rowCount), FirstKeys: l.firstKeys}
	for ordinal := range l.columns {
		c := &l.columns[ordinal]
		column := &protocol.StoredColumn{
			Encoding: uint32(c.encoding), Scale: uint32(c.scale), Size: uint32(c.size), PredictionKind: uint32(c.prediction.Kind),
			PredictionReference: uint32(c.prediction.Reference), PredictionOrigin: c.prediction.Origin, PredictionSlope: c.prediction.Slope,
		}
		for _, b := range c.blocks {
			column.Blocks = append(column.Blocks, &protocol.StoredBlock{
				Minimum: b.minimum, Maximum: b.maximum, NullsOffset: b.nullsOffset, PackedOffset: b.packedOffset,
				TextOffset: b.textOffset, MinLength: b.minLength, Width: uint32(b.width), HasNulls: b.hasNulls, FileEnd: b.fileEnd, Checksum: b.checksum,
			})
		}
		if c.dictionary != nil && !t.hasSharedDictionary(l, ordinal) {
			column.PrivateDictionary = encodeEntries(c.dictionary.getValues(), 0)
		}
		stored.Columns = append(stored.Columns, column)
	}
	return stored
}

// decodeDescription returns a segment that has no column in memory.
func (t *Table) decodeDescription(encoded []byte) (s *Segment, err error) {
	var stored protocol.StoredSegment
	if err := stored.UnmarshalVT(encoded); err != nil || len(stored.Layers) == 0 {
		return nil, errInvalidRecord
	}
	// Every view of this process is later than the segment's source.
	s = &Segment{table: t, span: stored.Span.KeySpan(), baseTS: protocol.Timestamp(stored.BaseTs)}
	if s.base, err = t.decodeLayer(stored.Layers[0]); err == nil && len(stored.Layers) > 1 {
		s.delta, err = t.decodeLayer(stored.Layers[1])
	}
	row := 0
	for _, gap := range stored.DeletedRowGaps {
		if row += int(gap); row >= s.base.rowCount {
			return nil, errInvalidRecord
		}
		s.deleted = addRow(s.deleted, row, kernel.CountGroups(s.base.rowCount))
	}
	return s, err
}

func (t *Table) decodeLayer(stored *protocol.StoredLayer) (layer, error) {
	if len(stored.Columns) != len(t.columns) {
		return layer{}, errInvalidRecord
	}
	l := t.newLayer(int(stored.RowCount))
	l.firstKeys, l.file.number, l.file.isSynced = stored.FirstKeys, stored.FileNumber, true
	for ordinal, column := range stored.Columns {
		c := &l.columns[ordinal]
		c.valueType, c.encoding, c.scale, c.size = t.definition.Columns[ordinal].Type, encoding(column.Encoding), int(column.Scale), int(column.Size)
		c.prediction = prediction{predictionKind(column.PredictionKind), uint16(column.PredictionReference), column.PredictionOrigin, column.PredictionSlope}
		c.blocks, c.fileOffset = vector.ResizeSlice(c.onlyBlock[:0], len(column.Blocks)), uint32(l.file.size)
		for i, b := range column.Blocks {
			c.blocks[i] = block{
				minimum: b.Minimum, maximum: b.Maximum, nullsOffset: b.NullsOffset, packedOffset: b.PackedOffset,
				textOffset: b.TextOffset, minLength: b.MinLength, width: uint8(b.Width), hasNulls: b.HasNulls, fileEnd: b.FileEnd, checksum: b.Checksum,
			}
		}
		l.file.size = c.getFileOffset(len(c.blocks))
		if len(column.PrivateDictionary) > 0 {
			entries, err := decodeEntries(column.PrivateDictionary, c.valueType)
			if err != nil {
				return layer{}, err
			}
			c.dictionary = newDictionary(entries)
		} else if c.encoding == encodingDictionary {
			c.dictionary = &t.columns[ordinal].dictionary.dictionary
		}
	}
	return l, nil
}
