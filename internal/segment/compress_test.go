package segment

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/types"
	"tessel/internal/vector"
)

// valueGenerator returns the value of a row, given that of the previous column.
type valueGenerator func(random *rand.Rand, row int, previousColumn int64) int64

var valueGenerators = []valueGenerator{
	func(random *rand.Rand, _ int, _ int64) int64 { return int64(random.Uint64()) },
	func(random *rand.Rand, _ int, _ int64) int64 { return random.Int64N(1 << 41) },
	func(random *rand.Rand, row int, _ int64) int64 { return int64(row)<<20 + random.Int64N(1000) },
	func(_ *rand.Rand, row int, _ int64) int64 { return int64(row / 20) },
	func(random *rand.Rand, _ int, _ int64) int64 { return int64(3000 * math.Exp(random.NormFloat64())) },
	func(_ *rand.Rand, _ int, previous int64) int64 { return -175 * previous },
	func(_ *rand.Rand, _ int, previous int64) int64 { return previous / 129_600 },
}

func encodeVector(values *vector.Vector) loadedColumn {
	c := new(column)
	new(columnEncoder).encode(c, values, &sharedDictionary{budget: &dictionaryBudget{limitBytes: 2 * maxSharedBytes}})
	loaded, _ := c.getResident()
	return loaded
}

// generateColumns returns columns with NULLs and outliers, and finally one of text.
func generateColumns(random *rand.Rand, rowCount int, generators []valueGenerator) (columns []loadedColumn) {
	previous := make([]int64, rowCount)
	for _, generate := range generators {
		values, outlierInterval, nullInterval := vector.New(types.Int8), 1<<(8+random.IntN(20)), 1<<random.IntN(30)
		for row := range previous {
			if previous[row] = generate(random, row, previous[row]); random.IntN(outlierInterval) == 0 {
				previous[row] = []int64{math.MinInt64, math.MaxInt64, 1 << 32}[random.IntN(3)]
			}
			if values.AppendDatum(types.NewInt(previous[row])); random.IntN(nullInterval) == 0 {
				values.SetNull(row)
			}
		}
		columns = append(columns, encodeVector(values))
	}
	texts := vector.New(types.Text)
	for range rowCount {
		texts.AppendDatum(types.NewString(fmt.Sprintf("%x", random.Uint64())))
	}
	return append(columns, encodeVector(texts))
}

// compressLastColumn requires that the last of columns is restored exactly, and returns its size in a file.
func compressLastColumn(t *testing.T, z *compressor, columns []loadedColumn, rowCount int) int {
	c := columns[len(columns)-1]
	compressed := z.appendColumn(nil, columns, rowCount)
	restored := loadedColumn{c.column, make([]byte, c.size)}
	// Each block is decoded by itself.
	for i := range slices.Backward(c.blocks) {
		stored := compressed[c.getFileOffset(i):c.getFileOffset(i+1)]
		require.Equal(t, c.blocks[i].checksum, computeChecksum(stored))
		if data := restored.getBlockData(i); len(stored) == len(data) {
			copy(data, stored)
		} else {
			require.NoError(t, z.decodeBlock(restored, columns[c.prediction.Reference], i, rowCount, stored))
		}
	}
	require.Equal(t, c.data, restored.data)
	return len(compressed)
}

func TestCompressionRestoresColumns(t *testing.T) {
	var z compressor
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		rowCount, generators := 1+random.IntN(3*blockSize), make([]valueGenerator, 6)
		for i := range generators {
			generators[i] = valueGenerators[random.IntN(len(valueGenerators))]
		}
		columns := generateColumns(random, rowCount, generators)
		for ordinal := range columns {
			compressLastColumn(t, &z, columns[:ordinal+1], rowCount)
		}
	}
}

func TestCompressionFindsPredictions(t *testing.T) {
	const rowCount = defaultTargetRowCount
	random, previous := rand.New(rand.NewPCG(1, 0)), make([]int64, rowCount)
	var columns []loadedColumn
	// Generators 3 and 4 stay bit-packed, because compression would save less than minSavedBits.
	for _, test := range []struct{ generatorIndex, maxBitsPerRow int }{{1, 42}, {6, 3}, {2, 13}, {3, 9}, {4, 19}, {5, 1}} {
		for row := range previous {
			previous[row] = valueGenerators[test.generatorIndex](random, row, previous[row])
		}
		columns = append(columns, encodeVector(&vector.Vector{Type: types.Int8, Length: rowCount, Ints: previous}))
		require.Less(t, 8*compressLastColumn(t, new(compressor), columns, rowCount), test.maxBitsPerRow*rowCount, "generator %d", test.generatorIndex)
	}
}
