package tablescan

import (
	"context"
	"errors"
	"slices"

	"tessel/internal/admission"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/protocol"
	"tessel/internal/schema"
	"tessel/internal/sql/statistics"
	"tessel/internal/tablepartition"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	targetRowCount = 30_000
	// maxReadBytes bounds what one sample reads. A larger table is sampled in blocks.
	maxReadBytes  = 128 << 20
	maxBlockCount = 128
	// A uniform sample that exceeds its target by maxExcessRatio is taken again with a lower probability.
	// The target leaves memory for at least minExcessRatio times as many rows.
	minExcessRatio, maxExcessRatio = 2, 4
)

var errSampleFull = errors.New("the sample has reached its size limit")

// Source is a table to sample.
type Source struct {
	Table *schema.Table
	// Partitions is nil unless Table is its Table.
	Partitions *tablepartition.Set
	// Parts has the regions of Table in key order, or those of each partition.
	Parts [][]*protocol.RegionStatus
}

// getScan returns the scan of the columns at ordinals in the part at index.
func (s Source) getScan(index int, ordinals []int) plan.Scan {
	if s.Partitions == nil {
		return plan.Scan{Table: s.Table, Columns: ordinals}
	}
	member := &s.Partitions.Members[index]
	return plan.Scan{Table: member.Table, Columns: member.Project(ordinals, nil).Columns}
}

// sampler takes one sample.
type sampler struct {
	Scanner
	sample *statistics.Sample
	scan   plan.Scan
	memory *admission.BoundedAccount
	// rowCount is the target, and maxRowCount what fits in memory.
	rowCount, maxRowCount int
}

// Sample reads about targetRowCount rows of the columns at ordinals, or as many as fit in memory, which it
// charges. estimatedRowCount may be 0. Its cost is bounded for any table size.
func (s Scanner) Sample(
	ctx context.Context, source Source, ordinals []int, estimatedRowCount float64, memory *admission.BoundedAccount,
) (*statistics.Sample, error) {
	maxRowCount := int(min(memory.GetLimit()/statistics.EstimateSampledRowBytes(source.Table, ordinals), maxExcessRatio*targetRowCount))
	taken := sampler{
		Scanner: s, sample: &statistics.Sample{Ordinals: ordinals}, scan: plan.Scan{Table: source.Table, Columns: ordinals}, memory: memory,
		rowCount: min(maxRowCount/minExcessRatio, targetRowCount), maxRowCount: maxRowCount,
	}
	if set := source.Partitions; set != nil {
		taken.scan.Partitions = &plan.Partitions{Set: set, Layouts: set.Layouts}
	}
	var sizeBytes uint64
	for _, region := range slices.Concat(source.Parts...) {
		sizeBytes += region.SizeBytes
	}
	if sizeBytes > maxReadBytes {
		return taken.sample, taken.sampleBlocks(ctx, chooseBlocks(source, ordinals, sizeBytes), estimatedRowCount)
	}
	for probability := min(float64(taken.rowCount)/estimatedRowCount, 1); ; probability /= maxExcessRatio {
		if err := taken.sampleUniformly(ctx, probability); !errors.Is(err, errSampleFull) {
			return taken.sample, err
		}
		memory.Clear()
	}
}

// sampleUniformly has the stores select each row with the given probability.
func (s sampler) sampleUniformly(ctx context.Context, probability float64) error {
	sample, scan := s.sample, s.scan
	random, err := new(expr.Resolver).Call("random")
	if err != nil {
		return err
	}
	scan.Filter = expr.NewCompare(expr.Less, random, expr.NewConstant(types.NewFloat(probability), types.Float8))
	var rows [][]types.Datum
	err = s.Scan(ctx, scan, keys.NewSpanSet(keys.FullSpan()), 0, func(batch *vector.Batch) (err error) {
		if len(rows)+batch.RowCount > s.maxRowCount {
			return errSampleFull
		}
		rows, _, err = s.appendRows(ctx, rows, batch)
		return err
	})
	sample.Blocks, sample.RowCount = slices.Collect(slices.Chunk(rows, 1)), float64(len(rows))/probability
	return err
}

// blockRead reads the first rows of a scan within span.
type blockRead struct {
	scan plan.Scan
	span keys.Span
}

// chooseBlocks returns the starts of up to maxBlockCount regions, at equal distances in bytes, and the end of the table, which often has the newest rows.
func chooseBlocks(source Source, ordinals []int, sizeBytes uint64) (blocks []blockRead) {
	stride := sizeBytes/maxBlockCount + 1
	var offset, nextOffset uint64
	for i, regions := range source.Parts {
		scan := source.getScan(i, ordinals)
		scan.IsOrdered = true
		for _, region := range regions {
			if offset += region.SizeBytes; offset <= nextOffset {
				continue
			}
			span := keys.Span{Start: region.Route.Region.StartKey, End: keys.Max}.Intersect(keys.TableSpan(scan.Table.ID))
			if last := len(blocks) - 1; last >= 0 && blocks[last].scan.Table == scan.Table {
				blocks[last].span.End = span.Start
			}
			blocks, nextOffset = append(blocks, blockRead{scan, span}), ((offset-1)/stride+1)*stride
		}
	}
	end := blocks[len(blocks)-1]
	end.scan.IsReverse = true
	return append(blocks, end)
}

func (s sampler) sampleBlocks(ctx context.Context, reads []blockRead, estimatedRowCount float64) error {
	sample, blockCount, sampledCount := s.sample, len(reads), 0
	for _, read := range reads {
		var block [][]types.Datum
		remainingBytes := maxReadBytes / blockCount
		err := s.Scan(ctx, read.scan, keys.NewSpanSet(read.span), int64(max(s.rowCount/blockCount, 1)), func(batch *vector.Batch) (err error) {
			var sizeBytes int
			block, sizeBytes, err = s.appendRows(ctx, block, batch)
			if remainingBytes -= sizeBytes; remainingBytes < 0 && err == nil {
				return errSampleFull
			}
			return err
		})
		if err != nil && !errors.Is(err, errSampleFull) {
			return err
		}
		if sampledCount += len(block); len(block) > 0 {
			sample.Blocks = append(sample.Blocks, block)
		}
	}
	sample.RowCount = max(estimatedRowCount, float64(sampledCount))
	return nil
}

// appendRows appends and charges abbreviated copies of the rows of batch, and returns the size of the originals.
func (s sampler) appendRows(ctx context.Context, rows [][]types.Datum, batch *vector.Batch) (_ [][]types.Datum, sizeBytes int, err error) {
	copiedBytes := batch.RowCount * statistics.RowOverheadBytes
	for index := range batch.RowCount {
		row := batch.GetRow(index, make([]types.Datum, 0, len(s.scan.Columns)))
		for i, value := range row {
			row[i] = statistics.Abbreviate(s.scan.Table.Columns[s.scan.Columns[i]].Type, value).Clone()
			sizeBytes, copiedBytes = sizeBytes+value.MemorySize(), copiedBytes+row[i].MemorySize()
		}
		rows = append(rows, row)
	}
	return rows, sizeBytes, s.memory.Resize(ctx, s.memory.GetUsed()+int64(copiedBytes))
}
