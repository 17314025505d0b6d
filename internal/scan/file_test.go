package scan

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/segment"
	"tessel/internal/types"
)

// loadCorrelatedRows writes a table in which each column after the second is about a multiple of the previous one.
func loadCorrelatedRows(f *fixture) *schema.Table {
	table := &schema.Table{ID: keys.FirstUserTableID, PrimaryKey: []int{0}}
	for range 4 {
		table.AddColumn(schema.Column{Type: types.Int8})
	}
	random, rows := rand.New(rand.NewPCG(1, 1)), make([][]types.Datum, counterRowCount)
	for id := range rows {
		amount := random.Int64N(1 << 30)
		total := amount<<12 + random.Int64N(1<<12)
		rows[id] = []types.Datum{types.NewInt(int64(id)), types.NewInt(amount), types.NewInt(total), types.NewInt(-3 * total)}
	}
	f.writeRows(table, loadTS, rows)
	f.segments.OpenTable(table)
	waitForMaintenance()
	return table
}

func (f *fixture) requireAgreement(table *schema.Table, columns []int, expectedStatistics Statistics) {
	options, views := Options{Table: table, Columns: columns}, f.takeTableViews(table, laterTS)
	expected, _, err := readRows(options, views)
	require.NoError(f, err)
	options.Segments = f.segments
	actual, statistics, err := readRows(options, views)
	require.NoError(f, err)
	require.Equal(f, expected, actual, "columns %v", columns)
	require.Equal(f, expectedStatistics, statistics)
}

func TestPredictedColumnsAreReadWithTheirReferences(t *testing.T) {
	for _, memoryLimit := range []int64{8 << 10, 1 << 30} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, segment.Config{MemoryLimit: memoryLimit})
			table := loadCorrelatedRows(f)
			require.Less(t, f.getMetric("file_bytes"), float64(7*counterRowCount), "the rows have 42 random bits")
			waitForCheckpoints()
			f.syncRowStore()
			f.restartOn(f.copyDisk(100))
			for _, columns := range [][]int{{3}, {1}, {3, 2}, {1, 2, 3}, {2, 0, 2}} {
				f.requireAgreement(table, columns, Statistics{SegmentRowCount: counterRowCount})
			}
		})
	}
}

// fullDisk refuses to create the files of segments while isFull is set.
type fullDisk struct {
	vfs.FS
	isFull atomic.Bool
}

func (d *fullDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.isFull.Load() && strings.HasPrefix(path, segmentDirectory) {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(path, category)
}

func TestBuildIsRepeatedAfterFileError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := &fullDisk{FS: vfs.NewMem()}
		files.isFull.Store(true)
		f := newFixture(t, segment.Config{FS: files, MemoryLimit: 1 << 30})
		table := loadCorrelatedRows(f)
		f.requireAgreement(table, []int{1}, Statistics{RowStoreRowCount: counterRowCount})
		files.isFull.Store(false)
		time.Sleep(time.Minute)
		f.requireAgreement(table, []int{1}, Statistics{SegmentRowCount: counterRowCount})
	})
}
