package catalog

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/types"
)

func newMeasuredTable(columnCount, indexCount int, defaultText, predicate string) *schema.Table {
	table := &schema.Table{ID: 1000, Schema: schema.PublicSchema, Name: "measured", PrimaryKey: []int{0}}
	for i := range columnCount {
		table.AddColumn(schema.Column{Name: fmt.Sprint("column_", i), Type: types.Int8, NotNull: true, Default: defaultText})
	}
	for i := range indexCount {
		table.Indexes = append(table.Indexes, schema.Index{ID: keys.TableID(1001 + i), Name: fmt.Sprint("index_", i), Columns: []int{1}, Predicate: predicate})
	}
	return table
}

func measureHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The first has only moved the contents of each sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestEstimateOfDefinitionsMatchesTheHeap(t *testing.T) {
	for name, table := range map[string]*schema.Table{
		"narrow":       newMeasuredTable(2, 0, "", ""),
		"typical":      newMeasuredTable(20, 3, "", ""),
		"many indexes": newMeasuredTable(2, 30, "", ""),
		"long default": newMeasuredTable(2, 0, strings.Repeat("1", 10_000), ""),
		"expression":   newMeasuredTable(2, 1, "", strings.Repeat("column_0 + 1 > 0 OR ", 30)+"false"),
	} {
		encoded, err := encodeValue(Relation{ID: table.ID, Schema: table.Schema, Name: table.Name, Table: table})
		require.NoError(t, err)
		_, err = decodeRelation(encoded) // This fills the caches of the decoder.
		require.NoError(t, err)
		relations, initialBytes := make([]*Relation, 500), measureHeap()
		for i := range relations {
			relations[i], _ = decodeRelation(encoded)
		}
		heapBytes := (measureHeap() - initialBytes) / int64(len(relations))
		t.Logf("%s: %d bytes stored, %d estimated, %d on the heap", name, len(encoded), relations[0].EstimateMemory(), heapBytes)
		require.InDelta(t, 1.3, float64(relations[0].EstimateMemory())/float64(heapBytes), 0.5, name)
	}
}
