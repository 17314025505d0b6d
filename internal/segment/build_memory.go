package segment

import "tessel/internal/schema"

const (
	// A segment of large rows ends early, at 1/segmentsPerLimit of the memory limit, within these bounds in bytes.
	segmentsPerLimit, minTargetSegmentBytes, maxTargetSegmentBytes = 32, 4 << 20, 16 << 20
	// decodedSlotBytes is what each value takes during a build, even a NULL. Those of one segment take at most
	// 1/decodedSegmentsPerLimit of the memory limit, or minTargetSegmentBytes.
	decodedSlotBytes, decodedSegmentsPerLimit = 16, 16
	// A build holds about buildCopyCount times the target size. Builds for scans take 1/buildDivisor of the limit together.
	buildCopyCount, buildDivisor = 6, 4
	// A merge holds mergedRowBytes for each row, and mergeCopyCount copies of the columns that it writes.
	mergedRowBytes, mergeCopyCount = 96, 3
	// maxMissingBytes bounds the defaults that a segment may repeat for each row, although the row store has them only once.
	maxMissingBytes = 1 << 10
)

// canHaveSegments reports whether the segments of a table would have a size in proportion to its stored rows.
func canHaveSegments(definition *schema.Table) bool {
	return definition.MeasureMissingValues(definition.ListOrdinals()) <= maxMissingBytes
}

func (s *Store) getTargetSegmentBytes() int {
	return int(min(max(s.config.MemoryLimit/segmentsPerLimit, minTargetSegmentBytes), maxTargetSegmentBytes))
}

// getTargetRowCount returns Config.TargetRowCount, or less if the table has too many columns to decode that many rows at once.
func (t *Table) getTargetRowCount() int {
	config := &t.store.config
	decodedBytes := max(config.MemoryLimit/decodedSegmentsPerLimit, minTargetSegmentBytes)
	return int(min(int64(config.TargetRowCount), decodedBytes/int64(decodedSlotBytes*len(t.columns))))
}

func (s *Store) estimateBuildBytes() int64 {
	return min(int64(buildCopyCount*s.getTargetSegmentBytes()), s.config.MemoryLimit/buildDivisor)
}

// limitBuildWorkers lowers workerCount to the number of builds whose buffers fit in their share.
func (s *Store) limitBuildWorkers(workerCount int) int {
	return int(max(min(int64(workerCount), s.config.MemoryLimit/buildDivisor/int64(buildCopyCount*s.getTargetSegmentBytes())), 1))
}

// chargeBuffers evicts columns to make room for sizeBytes of buffers, until release.
func (s *Store) chargeBuffers(sizeBytes int64) (release func()) {
	s.bufferBytes.Add(sizeBytes)
	s.evictExcess()
	return func() { s.bufferBytes.Add(-sizeBytes) }
}

// chargeMerge is chargeBuffers for a merge of rowCount rows, whose columns take sizeBytes.
func (s *Store) chargeMerge(rowCount, sizeBytes int) (release func()) {
	return s.chargeBuffers(min(int64(mergedRowBytes*rowCount+mergeCopyCount*sizeBytes), s.estimateBuildBytes()))
}
