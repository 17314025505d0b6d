package scan

import (
	"bytes"
	"context"

	"tessel/internal/keys"
	"tessel/internal/vector"
)

// maxDeletionCount consecutive deleted rows end a batch. They take about as long to pass as a block of a segment to read.
const maxDeletionCount = 1024

func (s *Scanner) runRowStore(ctx context.Context, morsel *Morsel, consume Consumer) (keys.Span, error) {
	options := &s.scan.options
	if morsel.view == nil {
		s.iterator.ResetToRows(morsel.patches)
	} else {
		s.iterator.Reset(morsel.view, morsel.Span, morsel.patches, options.IsReverse)
	}
	batchSize := vector.BatchSize
	if options.RowCountHint > 0 {
		batchSize = min(options.RowCountHint, batchSize)
	}
	for ; ctx.Err() == nil; batchSize = min(2*batchSize, vector.BatchSize) {
		isExhausted, err := s.decodeBatch(batchSize)
		if err != nil {
			return keys.Span{}, err
		}
		s.Statistics.RowStoreRowCount += int64(s.decoder.RowCount())
		shouldStop, err := s.filterAndDeliver(s.decoder.Finish(), consume)
		switch shouldStop = shouldStop || !isExhausted && s.iterator.IsDeletion() && s.switchToSegments() || s.isPastDeadline(); {
		case err != nil:
			return keys.Span{}, err
		case isExhausted:
			return morsel.Span, nil
		case shouldStop && options.IsReverse:
			return keys.Span{Start: bytes.Clone(s.iterator.Key()), End: morsel.Span.End}, nil
		case shouldStop:
			return keys.Span{Start: morsel.Span.Start, End: keys.Next(s.iterator.Key())}, nil
		}
	}
	return keys.Span{}, context.Cause(ctx)
}

// switchToSegments makes the further morsels of a short scan read segments, which hold no deleted rows. In
// the row store, the first row of a queue lies behind every row that was deleted within the retention.
func (s *Scanner) switchToSegments() (isSwitched bool) {
	if isSwitched = s.scan.isShort; isSwitched {
		switched := *s.scan
		switched.isShort, switched.segments = false, switched.options.Segments.OpenTable(switched.options.Table)
		s.scan = &switched
	}
	return isSwitched
}

// decodeBatch decodes the next rows. Unless isExhausted is set, the iterator
// remains on the last of them.
func (s *Scanner) decodeBatch(batchSize int) (isExhausted bool, err error) {
	s.decoder.Reset()
	missingBytes := s.scan.options.Table.MeasureMissingValues(s.scan.ordinals)
	for byteCount := 0; s.decoder.RowCount() < batchSize && byteCount < vector.MaxBatchBytes; byteCount += missingBytes {
		if !s.iterator.Next() {
			return true, s.iterator.Err()
		}
		if s.iterator.IsDeletion() {
			break
		}
		key, value := s.iterator.Key(), s.iterator.Value()
		if err := s.decoder.AppendRow(key, value); err != nil {
			return false, err
		}
		byteCount += len(key) + len(value)
	}
	return false, nil
}
