package tablescan

import (
	"context"
	"errors"
	"slices"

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
	maxExcessRatio = 4
)

var errSampleFull = errors.New("the sample has reached its size limit")

// Sample reads about targetRowCount rows of the columns at ordinals. regions holds the table's
// regions in key order, and estimatedRowCount may be 0. Its cost is bounded for any table size.
func (s Scanner) Sample(
	ctx context.Context, table *schema.Table, ordinals []int, regions []*protocol.RegionStatus, estimatedRowCount float64,
) (*statistics.Sample, error) {
	sample, scan := &statistics.Sample{Ordinals: ordinals}, plan.Scan{Table: table, Columns: ordinals}
	var sizeBytes uint64
	for _, region := range regions {
		sizeBytes += region.SizeBytes
	}
	if sizeBytes > maxReadBytes {
		return sample, s.sampleBlocks(ctx, sample, scan, chooseBlockStarts(regions, sizeBytes), estimatedRowCount)
	}
	for probability := min(targetRowCount/estimatedRowCount, 1); ; probability /= maxExcessRatio {
		if err := s.sampleUniformly(ctx, sample, scan, probability); !errors.Is(err, errSampleFull) {
			return sample, err
		}
	}
}

// sampleUniformly has the stores select each row with the given probability.
func (s Scanner) sampleUniformly(ctx context.Context, sample *statistics.Sample, scan plan.Scan, probability float64) error {
	random, err := new(expr.Resolver).Call("random")
	if err != nil {
		return err
	}
	scan.Filter = expr.NewCompare(expr.Less, random, expr.NewConstant(types.NewFloat(probability), types.Float8))
	var rows [][]types.Datum
	err = s.Scan(ctx, scan, keys.TableSpan(scan.Table.ID), 0, func(batch *vector.Batch) error {
		if rows, _ = appendRows(rows, scan, batch); len(rows) > maxExcessRatio*targetRowCount {
			return errSampleFull
		}
		return nil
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
func (s Scanner) sampleBlocks(ctx context.Context, sample *statistics.Sample, scan plan.Scan, starts []keys.Key, estimatedRowCount float64) error {
	tableSpan, blockCount, sampledCount := keys.TableSpan(scan.Table.ID), len(starts)+1, 0
	starts = append(starts, tableSpan.End)
	for i := range blockCount {
		span := keys.Span{Start: starts[min(i, blockCount-2)], End: starts[min(i+1, blockCount-1)]}
		scan.IsOrdered, scan.IsReverse = true, i == blockCount-1
		var block [][]types.Datum
		remainingBytes := maxReadBytes / blockCount
		err := s.Scan(ctx, scan, span.Intersect(tableSpan), int64(targetRowCount/blockCount), func(batch *vector.Batch) error {
			var sizeBytes int
			block, sizeBytes = appendRows(block, scan, batch)
			if remainingBytes -= sizeBytes; remainingBytes < 0 {
				return errSampleFull
			}
			return nil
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

// appendRows appends abbreviated copies of the rows of batch, and returns the size of the originals.
func appendRows(rows [][]types.Datum, scan plan.Scan, batch *vector.Batch) (_ [][]types.Datum, sizeBytes int) {
	for index := range batch.RowCount {
		row := batch.GetRow(index, make([]types.Datum, 0, len(scan.Columns)))
		for i, value := range row {
			sizeBytes += value.MemorySize()
			row[i] = statistics.Abbreviate(scan.Table.Columns[scan.Columns[i]].Type, value).Clone()
		}
		rows = append(rows, row)
	}
	return rows, sizeBytes
}
