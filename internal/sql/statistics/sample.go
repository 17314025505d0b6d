package statistics

import (
	"cmp"
	"slices"

	"golang.org/x/sync/errgroup"

	"tessel/internal/schema"
	"tessel/internal/types"
)

const (
	// maxColumnCount keeps the statistics of a table within the size limit of a row.
	maxColumnCount      = 256
	maxCommonValueCount = 100
	minBucketCount      = 16
	maxBucketCount      = 100
	maxWorkerCount      = 4
	// RowOverheadBytes is the memory of a sampled row beyond its values: its slices, and the sorted copies of the workers.
	RowOverheadBytes = 48 + maxWorkerCount*120
	// A common value occurs minCommonCount times in the sample, and minCommonRatio times as often as the average value.
	minCommonCount = 10
	minCommonRatio = 1.25
)

// Sample holds rows of a table in blocks. The rows of one block are adjacent in the table, so
// their values may be correlated. In a uniform sample, every row is a block.
type Sample struct {
	// Ordinals lists the sampled columns. Each row has an abbreviated value for each of them.
	Ordinals []int
	Blocks   [][][]types.Datum
	// RowCount is the number of rows in the table.
	RowCount float64
}

// ListOrdinals returns the columns of table that get statistics.
func ListOrdinals(table *schema.Table) []int {
	ordinals := slices.DeleteFunc(table.ListOrdinals(), func(ordinal int) bool {
		columnType := table.Columns[ordinal].Type
		return columnType.IsArray || columnType.Kind == types.KindJSON || columnType.Kind == types.KindJSONB
	})
	return ordinals[:min(len(ordinals), maxColumnCount)]
}

// EstimateSampledRowBytes returns the memory of a sampled row whose strings all have the greatest abbreviated length.
func EstimateSampledRowBytes(table *schema.Table, ordinals []int) int64 {
	sizeBytes := RowOverheadBytes + len(ordinals)*types.Null.MemorySize()
	for _, ordinal := range ordinals {
		if table.Columns[ordinal].Type.Class() == types.ClassString {
			sizeBytes += maxStringBytes + abbreviationSuffixBytes
		}
	}
	return int64(sizeBytes)
}

// Summarize returns the statistics of the sampled table.
func (s *Sample) Summarize(table *schema.Table) *Table {
	summary := &Table{RowCount: s.RowCount, Columns: map[schema.ColumnID]*Column{}}
	if len(s.Blocks) == 0 {
		return summary
	}
	columns := make([]*Column, len(s.Ordinals))
	var workers errgroup.Group
	workers.SetLimit(maxWorkerCount)
	for i, ordinal := range s.Ordinals {
		workers.Go(func() error {
			columns[i] = s.summarizeColumn(i, ordinal == table.PrimaryKey[0])
			return nil
		})
	}
	_ = workers.Wait() // No worker fails.
	for i, ordinal := range s.Ordinals {
		summary.Columns[table.Columns[ordinal].ID] = columns[i]
	}
	return summary
}

// valueGroup counts the sampled rows with one value, and the blocks that they are in.
type valueGroup struct {
	value                types.Datum
	rowCount, blockCount int
}

// groupValues returns the groups of the column at index in ascending order, and the number of sampled rows.
func (s *Sample) groupValues(index int) (groups []valueGroup, rowCount int) {
	type occurrence struct {
		value      types.Datum
		blockIndex int
	}
	for _, block := range s.Blocks {
		rowCount += len(block)
	}
	occurrences := make([]occurrence, 0, rowCount)
	for blockIndex, block := range s.Blocks {
		for _, row := range block {
			occurrences = append(occurrences, occurrence{row[index], blockIndex})
		}
	}
	slices.SortFunc(occurrences, func(a, b occurrence) int {
		return cmp.Or(types.Compare(a.value, b.value), cmp.Compare(a.blockIndex, b.blockIndex))
	})
	for i, current := range occurrences {
		isNewValue := i == 0 || types.Compare(occurrences[i-1].value, current.value) != 0
		if isNewValue {
			groups = append(groups, valueGroup{value: current.value})
		}
		group := &groups[len(groups)-1]
		if group.rowCount++; isNewValue || occurrences[i-1].blockIndex != current.blockIndex {
			group.blockCount++
		}
	}
	return groups, rowCount
}

func (s *Sample) summarizeColumn(index int, isFirstKeyColumn bool) *Column {
	groups, sampledCount := s.groupValues(index)
	column := &Column{DistinctCount: 1}
	if last := groups[len(groups)-1]; last.value.IsNull() {
		column.NullFraction, groups = float64(last.rowCount)/float64(sampledCount), groups[:len(groups)-1]
	}
	if len(groups) == 0 {
		return column
	}
	if column.DistinctCount = estimateDistinctCount(groups, float64(sampledCount)/s.RowCount); isFirstKeyColumn && sampledCount > len(s.Blocks) {
		column.DistinctCount = max(float64(len(groups)), s.RowCount*s.measureChangeRate(index))
	}
	minCount := max(minCommonCount, minCommonRatio*float64(sampledCount)/column.DistinctCount)
	if len(groups) <= maxCommonValueCount && column.DistinctCount < float64(len(groups)+1) {
		minCount = 0
	}
	slices.SortStableFunc(groups, func(a, b valueGroup) int { return cmp.Compare(b.rowCount, a.rowCount) })
	var others []types.Datum
	for _, group := range groups {
		// A value that fills one block may be rare in the table.
		if float64(group.rowCount) >= minCount && (minCount == 0 || group.blockCount > 1) && len(column.CommonValues) < maxCommonValueCount {
			column.CommonValues = append(column.CommonValues, CommonValue{group.value, float64(group.rowCount) / float64(sampledCount)})
		} else {
			others = append(others, slices.Repeat([]types.Datum{group.value}, group.rowCount)...)
		}
	}
	slices.SortFunc(others, types.Compare)
	// If the column is correlated with the key, more buckets than blocks would hide the gaps between the blocks.
	bucketCount := min(max(len(s.Blocks)-1, minBucketCount), maxBucketCount, len(others)-1)
	for i := 0; i <= bucketCount; i++ {
		column.Bounds = append(column.Bounds, others[i*(len(others)-1)/max(bucketCount, 1)])
	}
	return column
}

// estimateDistinctCount applies the first-order jackknife estimator, which extrapolates from the values
// that were seen once. It counts blocks: a value that repeats only inside one block was seen once.
func estimateDistinctCount(groups []valueGroup, sampledFraction float64) float64 {
	occurrenceCount, singleCount := 0.0, 0.0
	for _, group := range groups {
		if occurrenceCount += float64(group.blockCount); group.blockCount == 1 {
			singleCount++
		}
	}
	return float64(len(groups)) / (1 - (1-min(sampledFraction, 1))*singleCount/occurrenceCount)
}

// measureChangeRate returns the fraction of the pairs of adjacent rows that differ in the column at index.
func (s *Sample) measureChangeRate(index int) float64 {
	pairCount, changeCount := 0.0, 0.0
	for _, block := range s.Blocks {
		for i := 1; i < len(block); i++ {
			if pairCount++; types.Compare(block[i-1][index], block[i][index]) != 0 {
				changeCount++
			}
		}
	}
	return changeCount / pairCount
}
