package keytable

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tessel/internal/types"
	"tessel/internal/vector"
)

// newSparseBatches returns rowCount keys that are drawn from valueCount values, too sparse for a direct index.
func newSparseBatches(rowCount int, valueCount int64) (batches [][]*vector.Vector) {
	for range rowCount / vector.BatchSize {
		key := vector.New(types.Int8)
		key.Resize(vector.BatchSize)
		for row := range key.Ints {
			key.Ints[row] = rand.Int64N(valueCount) * 257
		}
		batches = append(batches, []*vector.Vector{key})
	}
	return batches
}

func BenchmarkHashedIndex(b *testing.B) {
	for _, rowCount := range []int{1 << 14, 1 << 16, 1 << 19} {
		for _, valueCount := range []int64{int64(rowCount) / 8, int64(rowCount), int64(rowCount) * 16} {
			inserted, probed := newSparseBatches(rowCount, valueCount), newSparseBatches(rowCount, valueCount)
			table := New([]types.Type{types.Int8})
			for _, keys := range inserted {
				insertKeys(b, table, keys, vector.BatchSize)
			}
			run := func(name string, start func(), visit func([]*vector.Vector, int, types.Monitor) ([]uint32, error), batches [][]*vector.Vector) {
				b.Run(fmt.Sprintf("%s/rows=%d/values=%d", name, rowCount, valueCount), func(b *testing.B) {
					for b.Loop() {
						start()
						for _, keys := range batches {
							_, _ = visit(keys, vector.BatchSize, nil) // Only a monitor fails.
						}
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
				})
			}
			prober := table.NewProber()
			run("insert", table.Reset, table.Insert, inserted)
			run("find", prober.Reset, prober.Find, probed)
		}
	}
}
