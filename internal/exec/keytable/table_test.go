package keytable

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/types"
	"tessel/internal/vector"
)

// generator returns keys from ranges that move and grow, so that a table changes its index.
type generator struct {
	random   *rand.Rand
	keyTypes []types.Type
	center   int64
	bitCount int
	// dictionaries holds the latest dictionary of each column.
	dictionaries [3]*vector.Vector
}

func (g *generator) newValues(valueType types.Type, length int) *vector.Vector {
	values, hasNulls := vector.New(valueType), g.random.IntN(3) == 0
	for range length {
		number := g.center + int64(g.random.Uint64()>>(64-g.bitCount))
		switch {
		case hasNulls && g.random.IntN(4) == 0:
			values.AppendDatum(types.Null)
		case valueType == types.Int8:
			values.AppendDatum(types.NewInt(number))
		case valueType == types.Text:
			values.AppendDatum(types.NewString(fmt.Sprint(number)))
		case valueType == types.Float8:
			values.AppendDatum(types.NewFloat([]float64{0, math.Copysign(0, -1), math.NaN(), float64(number)}[g.random.IntN(4)]))
		default:
			values.AppendDatum(types.NewNumeric(types.NumericFromInt(number).Round(g.random.IntN(2))))
		}
	}
	return values
}

func (g *generator) newBatch() *vector.Batch {
	g.center += g.random.Int64N(21) - 10
	if g.random.IntN(8) == 0 {
		g.bitCount = min(2*g.bitCount, 64)
	}
	batch := &vector.Batch{RowCount: 1 + g.random.IntN(60)}
	for i, keyType := range g.keyTypes {
		column := g.newValues(keyType, batch.RowCount)
		if layout := g.random.IntN(8); layout == 0 {
			column.SetConstant(column.Get(0), batch.RowCount)
		} else if layout < 5 {
			if layout == 1 || g.dictionaries[i] == nil {
				g.dictionaries[i] = g.newValues(keyType, []int{3, smallDictionaryLength + 1}[g.random.IntN(2)])
			}
			column = &vector.Vector{Type: keyType, Length: batch.RowCount, Dictionary: g.dictionaries[i]}
			for range batch.RowCount {
				column.Codes = append(column.Codes, g.random.Uint32N(uint32(column.Dictionary.Length)))
			}
		}
		batch.Columns = append(batch.Columns, column)
	}
	return batch
}

type normalizedKey [3]types.Datum

func normalizeRow(batch *vector.Batch, row int) (key normalizedKey) {
	for i, column := range batch.Columns {
		key[i] = column.Get(row).Normalize()
	}
	return key
}

func TestTableAgreesWithAMap(t *testing.T) {
	indexCounts := map[[2]bool]int{}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		g := generator{random: random, center: []int64{0, math.MaxInt64 - 20}[seed%2], bitCount: 2}
		for range 1 + random.IntN(3) {
			g.keyTypes = append(g.keyTypes, []types.Type{types.Int8, types.Int8, types.Text, types.Float8, types.NumericType}[random.IntN(5)])
		}
		table, ids, hashes := New(g.keyTypes), map[normalizedKey]uint32{}, map[normalizedKey]uint64{}
		for step := range 30 {
			if step == 20 {
				table.Reset()
				clear(ids)
			}
			batch := g.newBatch()
			found, inserted, newRows := []uint32{}, []uint32{}, []uint32{}
			for row := range batch.RowCount {
				id, isPresent := ids[normalizeRow(batch, row)]
				if !isPresent {
					id = NotFound
				}
				found = append(found, id)
			}
			require.Equal(t, found, findKeys(t, table.NewProber(), batch.Columns, batch.RowCount), "seed %d", seed)

			batchHashes := make([]uint64, batch.RowCount)
			require.NoError(t, HashKeys(batchHashes, batch.Columns, nil))
			for row := range batch.RowCount {
				key := normalizeRow(batch, row)
				if _, isPresent := ids[key]; !isPresent {
					ids[key], hashes[key], newRows = uint32(len(ids)), batchHashes[row], append(newRows, uint32(row))
				}
				inserted = append(inserted, ids[key])
				require.True(t, hashes[key] == batchHashes[row], "seed %d", seed)
			}
			require.Equal(t, inserted, insertKeys(t, table, batch.Columns, batch.RowCount), "seed %d", seed)
			require.Equal(t, newRows, append([]uint32{}, table.NewRows()...), "seed %d", seed)
			indexCounts[[2]bool{table.isDirect, table.isWide}]++
		}
		stored := vector.NewBatch(g.keyTypes)
		table.ReadKeys(stored.Columns, 0, table.Count())
		for id := range len(ids) {
			require.True(t, ids[normalizeRow(stored, id)] == uint32(id), "seed %d", seed)
		}
	}
	require.Len(t, indexCounts, 3, "expected the direct, hashed and wide indexes")
}

func TestFilterDoesNotChangeSearches(t *testing.T) {
	const rowCount = 1 << 17
	table := New([]types.Type{types.Int8})
	for _, keys := range newSparseBatches(rowCount, 8*rowCount) {
		insertKeys(t, table, keys, vector.BatchSize)
	}
	probed := newSparseBatches(rowCount, 8*rowCount)
	findAll := func() (ids []uint32) {
		prober := table.NewProber()
		for _, keys := range probed {
			ids = append(ids, findKeys(t, prober, keys, vector.BatchSize)...)
		}
		return ids
	}
	expected := findAll()
	table.BuildFilter()
	require.NotEmpty(t, table.filter)
	require.Equal(t, expected, findAll())

	id := insertKeys(t, table, probed[0], vector.BatchSize)[0]
	require.Equal(t, id, findAll()[0])
}

func TestWideKeysWithEqualHashesStayApart(t *testing.T) {
	// The second word cancels the first in the hash, and the range of the words makes the key wide.
	newKey := func(first int64) []*vector.Vector {
		return []*vector.Vector{
			vector.NewConstant(types.Int8, types.NewInt(first), 1), vector.NewConstant(types.Int8, types.NewInt(int64(mixWord(0, first))), 1),
		}
	}
	table := New([]types.Type{types.Int8, types.Int8})
	for first := range int64(5) {
		require.EqualValues(t, first, insertKeys(t, table, newKey(first), 1)[0])
	}
	require.True(t, table.isWide)
	for first := range int64(5) {
		require.EqualValues(t, first, findKeys(t, table.NewProber(), newKey(first), 1)[0])
	}
	require.EqualValues(t, NotFound, findKeys(t, table.NewProber(), newKey(5), 1)[0])
}

func TestSparseKeysEqualInsertedOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	newKeys := func(count int, base int64) *vector.Vector {
		keys := vector.New(types.Int8)
		for range count {
			keys.AppendDatum(types.NewInt(base + 7*random.Int64N(5000)))
		}
		return keys
	}
	sparse := New([]types.Type{types.Int8})
	for _, base := range []int64{0, -20_000, math.MinInt64 + 700, math.MaxInt64 - 36_000} {
		reference, keys := New([]types.Type{types.Int8}), newKeys(1000, base)
		sparse.Reset()
		ids, isInserted := sparse.InsertSparse(nil, keys, true)
		require.True(t, isInserted)
		require.Equal(t, insertKeys(t, reference, []*vector.Vector{keys}, keys.Length), ids)
		for _, mayContain := range []func(low, high int64) bool{sparse.NewRangeTest(), reference.NewRangeTest()} {
			for low := base - 100; low < base+35_100; low += 97 {
				expected := slices.ContainsFunc(keys.Ints, func(key int64) bool { return low <= key && key <= low+20 })
				require.Equal(t, expected, mayContain(low, low+20), low)
			}
		}
		probes := []*vector.Vector{newKeys(1000, base-700)}
		probes[0].Ints[0] = keys.Ints[0]
		probes[0].SetNull(0)
		require.Equal(t, findKeys(t, reference.NewProber(), probes, 1000), findKeys(t, sparse.NewProber(), probes, 1000))
		expected, expectedErr := reference.NewProber().SelectFound(probes, 1000, nil)
		selected, err := sparse.NewProber().SelectFound(probes, 1000, nil)
		require.NoError(t, errors.Join(expectedErr, err))
		require.Equal(t, expected, selected)
	}
}

func insertKeys(t testing.TB, table *Table, keys []*vector.Vector, rowCount int) []uint32 {
	ids, err := table.Insert(keys, rowCount, nil)
	require.NoError(t, err)
	return ids
}

func findKeys(t testing.TB, prober *Prober, keys []*vector.Vector, rowCount int) []uint32 {
	ids, err := prober.Find(keys, rowCount, nil)
	require.NoError(t, err)
	return ids
}

type canceledMonitor struct{}

func (canceledMonitor) Report(int64) error { return context.Canceled }

func TestCancellationWithinABatchLeavesTheTableValid(t *testing.T) {
	const rowCount = 100
	flat, rows := vector.New(types.NumericType), vector.ListRows(nil, rowCount)
	for i := range int64(rowCount) {
		flat.AppendDatum(types.NewNumeric(types.NumericFromInt(i).Shift(1000)))
	}
	for _, key := range []*vector.Vector{flat, {Type: flat.Type, Length: rowCount, Codes: rows, Dictionary: flat}} {
		keys, table := []*vector.Vector{key}, New([]types.Type{key.Type})
		require.ErrorIs(t, HashKeys(make([]uint64, rowCount), keys, canceledMonitor{}), context.Canceled)

		_, err := table.Insert(keys, rowCount, canceledMonitor{})
		require.ErrorIs(t, err, context.Canceled)
		require.Zero(t, table.Count())
		require.Equal(t, rows, insertKeys(t, table, keys, rowCount))

		prober := table.NewProber()
		_, err = prober.Find(keys, rowCount, canceledMonitor{})
		require.ErrorIs(t, err, context.Canceled)
		require.Equal(t, rows, findKeys(t, prober, keys, rowCount))
	}
}
