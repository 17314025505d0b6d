package scan

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/segment"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	diskSegmentCount, diskSegmentRowCount = 200, 256
	diskLatency                           = time.Millisecond
)

// slowDisk serves one request for the files of segments at a time, each in diskLatency. Its page cache holds whole files, and evicts the oldest.
type slowDisk struct {
	vfs.FS
	mutex          sync.Mutex
	cacheFileCount int
	cachedNames    []string
	// arrivalTimes has the end of the request for each of cachedNames.
	arrivalTimes map[string]time.Time
	idleTime     time.Time
	requestCount int
	maxBacklog   time.Duration
}

type slowFile struct {
	vfs.File
	disk *slowDisk
	name string
}

func (d *slowDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err == nil && strings.HasPrefix(name, segmentDirectory) {
		file = slowFile{file, d, name}
	}
	return file, err
}

// requestFile returns the time from which the page cache has the file.
func (d *slowDisk) requestFile(name string) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, isCached := d.arrivalTimes[name]; !isCached {
		backlog := max(time.Until(d.idleTime), 0) + diskLatency
		d.idleTime, d.maxBacklog = time.Now().Add(backlog), max(d.maxBacklog, backlog)
		d.arrivalTimes[name], d.cachedNames, d.requestCount = d.idleTime, append(d.cachedNames, name), d.requestCount+1
		if len(d.cachedNames) > d.cacheFileCount {
			delete(d.arrivalTimes, d.cachedNames[0])
			d.cachedNames = d.cachedNames[1:]
		}
	}
	return d.arrivalTimes[name]
}

func (f slowFile) Prefetch(int64, int64) error {
	f.disk.requestFile(f.name)
	return nil
}

func (f slowFile) ReadAt(data []byte, offset int64) (int, error) {
	time.Sleep(time.Until(f.disk.requestFile(f.name)))
	return f.File.ReadAt(data, offset)
}

// diskTable is a table (id, amount) in diskSegmentCount segments, none of whose columns fit in memory.
type diskTable struct {
	*fixture
	disk  *slowDisk
	table *schema.Table
	views []regionView
}

func runWithSlowDisk(t *testing.T, cacheFileCount int, test func(t *testing.T, d diskTable)) {
	synctest.Test(t, func(t *testing.T) {
		d := diskTable{table: &schema.Table{ID: keys.FirstUserTableID, PrimaryKey: []int{0}}}
		d.disk = &slowDisk{FS: vfs.NewMem(), cacheFileCount: cacheFileCount, arrivalTimes: map[string]time.Time{}}
		d.fixture = newFixture(t, segment.Config{FS: d.disk, MemoryLimit: 1, TargetRowCount: diskSegmentRowCount})
		d.table.AddColumn(schema.Column{Type: types.Int8})
		d.table.AddColumn(schema.Column{Type: types.Int8})
		random, rows := rand.New(rand.NewPCG(1, 1)), make([][]types.Datum, diskSegmentCount*diskSegmentRowCount)
		for i := range rows {
			rows[i] = []types.Datum{types.NewInt(int64(i)), types.NewInt(random.Int64())}
		}
		d.writeRows(d.table, loadTS, rows)
		d.segments.OpenTable(d.table)
		waitForCheckpoints()
		d.views = d.takeTableViews(d.table, laterTS)
		test(t, d)
	})
}

// scanAmounts requires that one worker delivers each row from firstID on once, and returns the time for which it has blocked in Scanner.Run.
func (d diskTable) scanAmounts(firstID int) (blockedTime time.Duration, err error) {
	tableScan := New(Options{
		Table: d.table, Columns: []int{1}, Filter: newComparison(0, expr.GreaterOrEqual, types.NewInt(int64(firstID))),
		Environment: &expr.Environment{}, Segments: d.segments, LoadsOnDemand: true,
	})
	queue, scanner := tableScan.NewQueue(tableScan.AppendMorsels(nil, d.views[0].view, nil)), tableScan.NewScanner()
	rowCount, amounts := 0, map[int64]bool{}
	for morsel := queue.Take(nil); morsel != nil && err == nil; morsel = queue.Take(scanner) {
		if morsel.IsBeingRead() {
			assert.NoError(d, morsel.WaitForRead(d.Context()))
		}
		startTime := time.Now()
		_, err = scanner.Run(d.Context(), morsel, func(batch *vector.Batch) (bool, error) {
			for _, amount := range batch.Columns[0].Ints {
				rowCount, amounts[amount] = rowCount+1, true
			}
			return false, nil
		})
		blockedTime += time.Since(startTime)
	}
	assert.Equal(d, diskSegmentCount*diskSegmentRowCount-firstID, rowCount)
	assert.Len(d, amounts, rowCount)
	assert.Zero(d, scanner.Statistics.RowStoreRowCount)
	return blockedTime, errors.Join(err, scanner.Close())
}

func TestScanReadsAheadOnlyWhatIsOnTheDiskAndPassesItsBounds(t *testing.T) {
	runWithSlowDisk(t, diskSegmentCount, func(t *testing.T, d diskTable) {
		const firstID = diskSegmentCount * diskSegmentRowCount / 2
		blockedTime, err := d.scanAmounts(firstID)
		require.NoError(t, err)
		require.Equal(t, diskLatency, blockedTime, "only the first read blocks the worker's thread")
		require.Equal(t, diskSegmentCount/2, d.disk.requestCount)

		blockedTime, err = d.scanAmounts(0)
		require.NoError(t, err)
		require.Equal(t, diskLatency, blockedTime)
		require.Equal(t, diskSegmentCount, d.disk.requestCount)
		require.EqualValues(t, diskSegmentCount-2, d.getMetric("disk_reads_total"))
	})
}

func TestConcurrentScansShareTheReadsOfASlowDisk(t *testing.T) {
	runWithSlowDisk(t, diskSegmentCount/4, func(t *testing.T, d diskTable) {
		// Apart, the scans would need four times the disk's throughput.
		const scanCount, passTime = 12, diskSegmentCount * diskLatency
		var scans errgroup.Group
		for range scanCount {
			scans.Go(func() error {
				startTime := time.Now()
				_, err := d.scanAmounts(0)
				assert.Less(t, time.Since(startTime), passTime*5/4)
				return err
			})
			time.Sleep(passTime/4 + diskLatency/2)
		}
		require.NoError(t, scans.Wait())
		require.Less(t, d.disk.requestCount, (scanCount/4+1)*diskSegmentCount)
		require.LessOrEqual(t, d.disk.maxBacklog, 10*diskLatency)
	})
}
