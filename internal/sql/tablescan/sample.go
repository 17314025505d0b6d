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
// charges. regions holds the table's regions in key order, and estimatedRowCount may be 0. Its cost is bounded for any table size.
func (s Scanner) Sample(
	ctx context.Context, table *schema.Table, ordinals []int, regions []*protocol.RegionStatus, estimatedRowCount float64, memory *admission.BoundedAccount,
) (*statistics.Sample, error) {
	maxRowCount := int(min(memory.GetLimit()/statistics.EstimateSampledRowBytes(table, ordinals), maxExcessRatio*targetRowCount))
	taken := sampler{
		Scanner: s, sample: &statistics.Sample{Ordinals: ordinals}, scan: plan.Scan{Table: table, Columns: ordinals}, memory: memory,
		rowCount: min(maxRowCount/minExcessRatio, targetRowCount), maxRowCount: maxRowCount,
	}
	var sizeBytes uint64
	for _, region := range regions {
		sizeBytes += region.SizeBytes
	}
	if sizeBytes > maxReadBytes {
		return taken.sample, taken.sampleBlocks(ctx, chooseBlockStarts(regions, sizeBytes), estimatedRowCount)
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
	err = s.Scan(ctx, scan, keys.NewSpanSet(keys.TableSpan(scan.Table.ID)), 0, func(batch *vector.Batch) (err error) {
		if len(rows)+batch.RowCount > s.maxRowCount {
			return errSampleFull
		}
		rows, _, err = s.appendRows(ctx, rows, batch)
		return err
	})
	sample.Blocks, sample.RowCount = slices.Collect(slices.Chunk(rows, 1)), float64(len(rows))/probability
	return err
}

// chooseBlockStarts returns the start keys of up to maxBlockCount regions, at equal distances in bytes.
func chooseBlockStarts(regions []*protocol.RegionStatus, sizeBytes uint64) (starts []keys.Key) {
	stride := sizeBytes/maxBlockCount + 1
	var offset, nextOffset uint64
	for _, region := range regions {
		if offset += region.SizeBytes; offset > nextOffset {
			starts, nextOffset = append(starts, region.Route.Region.StartKey), ((offset-1)/stride+1)*stride
		}
	}
	return starts
}

// sampleBlocks reads the rows after each of starts, and the last rows of the table, which often are the newest.
func (s sampler) sampleBlocks(ctx context.Context, starts []keys.Key, estimatedRowCount float64) error {
	sample, scan := s.sample, s.scan
	tableSpan, blockCount, sampledCount := keys.TableSpan(scan.Table.ID), len(starts)+1, 0
	starts = append(starts, tableSpan.End)
	for i := range blockCount {
		span := keys.Span{Start: starts[min(i, blockCount-2)], End: starts[min(i+1, blockCount-1)]}
		scan.IsOrdered, scan.IsReverse = true, i == blockCount-1
		var block [][]types.Datum
		remainingBytes := maxReadBytes / blockCount
		err := s.Scan(ctx, scan, keys.NewSpanSet(span.Intersect(tableSpan)), int64(max(s.rowCount/blockCount, 1)), func(batch *vector.Batch) (err error) {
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
