package scan

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/plan"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/segment"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	counterRowCount = 10000
	loadTS          = protocol.Timestamp(100)
	laterTS         = protocol.Timestamp(1 << 40)
)

// counters is a table (id, value) in which value initially equals id.
type counters struct {
	*fixture
	options Options
}

func runWithCounters(t *testing.T, memoryLimit int64, test func(t *testing.T, c counters)) {
	synctest.Test(t, func(t *testing.T) {
		table := &schema.Table{ID: keys.FirstUserTableID, PrimaryKey: []int{0}}
		table.AddColumn(schema.Column{Type: types.Int8})
		table.AddColumn(schema.Column{Type: types.Int8})
		f := newFixture(t, segment.Config{MemoryLimit: memoryLimit})
		c := counters{f, Options{Table: table, Columns: []int{1}, Environment: &expr.Environment{}, Segments: f.segments}}
		c.writeRange(loadTS, 0, counterRowCount, 0)
		f.segments.OpenTable(table)
		waitForMaintenance()
		test(t, c)
	})
}

// waitForMaintenance returns after a second, while the background goroutines are asleep.
func waitForMaintenance() {
	time.Sleep(time.Second)
	synctest.Wait()
}

// waitForCheckpoints returns after the current segments are stored, and the files of earlier ones are deleted.
func waitForCheckpoints() {
	time.Sleep(2 * time.Second)
	waitForMaintenance()
}

// writeRange sets the value of each id in [start, end) to id+offset.
func (c counters) writeRange(commitTS protocol.Timestamp, start, end, offset int64) {
	var rows [][]types.Datum
	for id := start; id < end; id++ {
		rows = append(rows, []types.Datum{types.NewInt(id), types.NewInt(id + offset)})
	}
	c.writeRows(c.options.Table, commitTS, rows)
}

func (c counters) readValues(readTS protocol.Timestamp, getBound func() (plan.Bound, bool)) (values []int64, statistics Statistics) {
	statistics, err := runScan(c.options, c.takeTableViews(c.options.Table, readTS), func(scanner *Scanner) { scanner.GetBound = getBound }, func(batch *vector.Batch) (bool, error) {
		values = append(values, batch.Columns[0].Ints...)
		return false, nil
	})
	require.NoError(c, err)
	slices.Sort(values)
	return values, statistics
}

func listRange(start, end int64) (values []int64) {
	for value := start; value < end; value++ {
		values = append(values, value)
	}
	return values
}

func TestStoppedScanResumesExactly(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		c.writeRange(loadTS+10, 4090, 4100, 0)
		for _, test := range []struct {
			isReverse bool
			// A hint selects the row store.
			rowCountHint, maxRowCount int
		}{{false, 700, 700}, {true, 700, 700}, {false, 0, vector.BatchSize}, {true, 0, vector.BatchSize}} {
			isReverse := test.isReverse
			c.options.IsOrdered, c.options.IsReverse, c.options.RowCountHint = true, isReverse, test.rowCountHint
			tableScan := New(c.options)
			scanner := tableScan.NewScanner()
			morsel := tableScan.AppendMorsels(nil, c.takeTableViews(c.options.Table, laterTS)[0].view, nil)[0]
			var values []int64
			for !morsel.Span.IsEmpty() {
				covered, err := scanner.Run(t.Context(), &morsel, func(batch *vector.Batch) (bool, error) {
					require.LessOrEqual(t, batch.RowCount, test.maxRowCount)
					values = append(values, batch.Columns[0].Ints...)
					return true, nil
				})
				require.NoError(t, err)
				if isReverse {
					morsel.Span.End = covered.Start
				} else {
					morsel.Span.Start = covered.End
				}
			}
			require.NoError(t, scanner.Close())
			require.Equal(t, test.rowCountHint == 0, scanner.Statistics.RowStoreRowCount == 0)
			if isReverse {
				slices.Reverse(values)
			}
			require.Equal(t, listRange(0, counterRowCount), values)
		}
	})
}

// memoryRecorder is a types.Monitor that records the largest size of the results of expressions.
type memoryRecorder struct{ sizeBytes, maxSizeBytes int64 }

func (r *memoryRecorder) Report(growth int64) error {
	r.sizeBytes += growth
	r.maxSizeBytes = max(r.maxSizeBytes, r.sizeBytes)
	return nil
}

func TestLargeOverlayIsFilteredAndDeliveredInBatches(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		const rowCount = 6 * counterRowCount
		c.writeRange(loadTS+10, counterRowCount, rowCount, 0)
		resolver := &expr.Resolver{}
		text, err := resolver.Call("concat", expr.NewColumn(1, types.Int8), expr.NewColumn(0, types.Int8))
		require.NoError(t, err)
		c.options.Filter = expr.NewCompare(expr.NotEqual, text, expr.NewConstant(types.NewString("5999959999"), types.Text))
		for _, c.options.IsOrdered = range []bool{false, true} {
			var values []int64
			recorder := &memoryRecorder{}
			c.options.Environment = &expr.Environment{Monitor: recorder}
			statistics, err := runScan(c.options, c.takeTableViews(c.options.Table, laterTS), nil, func(batch *vector.Batch) (bool, error) {
				require.LessOrEqual(t, batch.RowCount, vector.BatchSize)
				values = append(values, batch.Columns[0].Ints...)
				return true, nil
			})
			require.NoError(t, err)
			if !c.options.IsOrdered {
				slices.Sort(values)
			}
			require.Equal(t, listRange(0, rowCount-1), values)
			require.Equal(t, Statistics{SegmentRowCount: rowCount}, statistics)
			require.Zero(t, recorder.maxSizeBytes)
		}
	})
}

func TestConcurrentScansShareOneBuild(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		const splitID = 4000
		tableSpan := keys.TableSpan(c.options.Table.ID)
		splitKey := rowcodec.New(c.options.Table).AppendKey(nil, []types.Datum{types.NewInt(splitID), {}})
		c.splitAt(splitKey)
		// Virtual time does not advance from here on, so the background builder does not run.
		c.invalidateSpan(tableSpan)
		initialRowCount := c.getMetric("built_rows_total")
		buildConcurrently := func(options Options, span keys.Span) (builtRowCount int) {
			var scans sync.WaitGroup
			for range 8 {
				scans.Go(func() { New(options).BuildSegments(t.Context(), []keys.Span{span}, 2) })
			}
			scans.Wait()
			return int(c.getMetric("built_rows_total") - initialRowCount)
		}
		limited := c.options
		limited.RowCountHint = 10
		require.Zero(t, buildConcurrently(limited, tableSpan))
		// The span includes only one key of the second region.
		require.Equal(t, splitID, buildConcurrently(c.options, keys.Span{Start: tableSpan.Start, End: keys.Next(splitKey)}))
		require.Equal(t, counterRowCount, buildConcurrently(c.options, tableSpan))

		values, statistics := c.readValues(laterTS, nil)
		require.Equal(t, listRange(0, counterRowCount), values)
		require.Equal(t, Statistics{SegmentRowCount: counterRowCount}, statistics)
	})
}

func TestCanceledScanFailsH41(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		tableScan := New(c.options)
		scanner := tableScan.NewScanner()
		morsels := tableScan.AppendMorsels(nil, c.takeTableViews(c.options.Table, laterTS)[0].view, nil)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := scanner.Run(ctx, &morsels[0], nil)
		require.ErrorIs(t, err, context.Canceled)
		require.NoError(t, scanner.Close())
	})
}

func TestShortScanPassesDeletedRowsThroughSegments(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		const firstLive, lastLive = 4000, 4009
		var deletions []mvcc.Mutation
		for id := range int64(counterRowCount) {
			if id < firstLive || id > lastLive {
				key := rowcodec.New(c.options.Table).AppendKeyPrefix(nil, []types.Datum{types.NewInt(id)})
				deletions = append(deletions, mvcc.Mutation{Key: key, Kind: mvcc.KindDelete})
			}
		}
		require.True(t, c.prewrite(loadTS+1, deletions))
		c.commitTimestamps[loadTS+1] = loadTS + 2
		c.resolve(loadTS + 1)
		waitForMaintenance()
		for _, segments := range []*segment.Store{c.segments, nil} {
			for _, isReverse := range []bool{false, true} {
				c.options.IsOrdered, c.options.IsReverse, c.options.RowCountHint, c.options.Segments = true, isReverse, 1, segments
				values, statistics := c.readValues(laterTS, nil)
				require.Equal(t, listRange(firstLive, lastLive+1), values)
				require.Equal(t, segments != nil, statistics.RowStoreRowCount == 0, "%+v, reverse: %t", statistics, isReverse)
			}
		}
	})
}

func TestBoundOmitsOnlyFailingRows(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		values, _ := c.readValues(laterTS, func() (plan.Bound, bool) {
			return plan.Bound{Comparison: expr.GreaterOrEqual, Value: types.NewInt(9000)}, true
		})
		require.Equal(t, listRange(9000, counterRowCount), values)
	})
}

func TestReadOlderThanSegmentUsesRowStore(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		c.writeRange(loadTS+10, 0, counterRowCount, 5)
		c.readValues(laterTS, nil)
		waitForMaintenance()
		require.EqualValues(t, counterRowCount, c.getMetric("rebuilt_rows_total"))
		require.Zero(t, c.getMetric("overlay_bytes"))

		values, statistics := c.readValues(loadTS+9, nil)
		require.Equal(t, listRange(0, counterRowCount), values)
		require.Equal(t, Statistics{RowStoreRowCount: counterRowCount}, statistics)
		values, statistics = c.readValues(loadTS+10, nil)
		require.Equal(t, listRange(5, counterRowCount+5), values)
		require.Equal(t, Statistics{SegmentRowCount: counterRowCount}, statistics)
	})
}

func TestSegmentBuiltAfterCollectionDoesNotServeEarlierViewH18(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		views := c.takeTableViews(c.options.Table, loadTS)
		key := rowcodec.New(c.options.Table).AppendKeyPrefix(nil, []types.Datum{types.NewInt(0)})
		require.True(t, c.prewrite(loadTS+1, []mvcc.Mutation{{Key: key, Kind: mvcc.KindDelete}}))
		c.commitTimestamps[loadTS+1] = loadTS + 2
		c.resolve(loadTS + 1)
		c.collectVersions(loadTS + 3)
		c.invalidateSpan(keys.FullSpan())
		waitForMaintenance()
		rows, _, err := readRows(c.options, views)
		require.NoError(t, err)
		require.Equal(t, counterRowCount, len(rows))
	})
}

func TestLateVersionsKeepCommitOrder(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		codec := rowcodec.New(c.options.Table)
		newVersion := func(commitTS protocol.Timestamp, value int64) mvcc.Version {
			row := []types.Datum{types.NewInt(0), types.NewInt(value)}
			return mvcc.Version{Key: codec.AppendKey(nil, row), Value: codec.AppendValue(nil, row), CommitTS: commitTS}
		}
		c.reportVersions(newVersion(130, -1), newVersion(150, -2))
		c.reportVersions(newVersion(150, -12), newVersion(120, -10), newVersion(130, -11))
		for readTS, expected := range map[protocol.Timestamp]int64{119: 0, 120: -10, 149: -11, 150: -12} {
			values, _ := c.readValues(readTS, nil)
			require.Equal(t, append([]int64{expected}, listRange(1, counterRowCount)...), values)
		}
	})
}

func TestCorruptFileIsBypassedAndRebuilt(t *testing.T) {
	const memoryLimit = 8 << 10
	runWithCounters(t, memoryLimit, func(t *testing.T, c counters) {
		require.LessOrEqual(t, c.getMetric("base_bytes"), float64(memoryLimit))
		checkScan := func(expected Statistics) {
			values, statistics := c.readValues(laterTS, nil)
			require.Equal(t, listRange(0, counterRowCount), values)
			require.Equal(t, expected, statistics)
		}
		checkScan(Statistics{SegmentRowCount: counterRowCount})

		names, err := c.config.FS.List(segmentDirectory)
		require.NoError(t, err)
		require.Len(t, names, 1)
		file, err := c.config.FS.OpenReadWrite(c.config.FS.PathJoin(segmentDirectory, names[0]), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), int64(c.getMetric("file_bytes"))-6)
		require.NoError(t, errors.Join(err, file.Close()))
		checkScan(Statistics{RowStoreRowCount: counterRowCount})
		require.EqualValues(t, 1, c.getMetric("failures_total"))

		waitForCheckpoints()
		checkScan(Statistics{SegmentRowCount: counterRowCount})
		newNames, err := c.config.FS.List(segmentDirectory)
		require.NoError(t, err)
		require.NotContains(t, newNames, names[0])
	})
}

func TestOverflowedOverlayIsBypassedAndRebuilt(t *testing.T) {
	runWithCounters(t, 200<<10, func(t *testing.T, c counters) {
		c.writeRange(loadTS+10, 0, counterRowCount, 5)
		for _, expected := range []Statistics{{RowStoreRowCount: counterRowCount}, {SegmentRowCount: counterRowCount}} {
			values, statistics := c.readValues(laterTS, nil)
			require.Equal(t, listRange(5, counterRowCount+5), values)
			require.Equal(t, expected, statistics)
			waitForMaintenance()
		}
		c.invalidateSpan(keys.FullSpan())
		require.Zero(t, c.getMetric("base_bytes")+c.getMetric("overlay_bytes"))
	})
}

func TestDictionariesAndOverlaysStayWithinMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memoryLimit, rowCount, repeatCount = 256 << 10, 40000, 10
		table := &schema.Table{ID: keys.FirstUserTableID, PrimaryKey: []int{0}}
		table.AddColumn(schema.Column{Type: types.Int8})
		table.AddColumn(schema.Column{Type: types.Text})
		f, rows := newFixture(t, segment.Config{MemoryLimit: memoryLimit, TargetRowCount: 1000}), make([][]types.Datum, rowCount)
		for id := range rows {
			// The values are too long for the table's shared dictionary.
			rows[id] = []types.Datum{types.NewInt(int64(id)), types.NewString(fmt.Sprintf("%300d", id/repeatCount))}
		}
		f.writeRows(table, loadTS, rows)
		f.segments.OpenTable(table)
		waitForMaintenance()
		require.EqualValues(t, rowCount, f.getMetric("built_rows_total"))
		require.LessOrEqual(t, f.getMetric("base_bytes"), float64(memoryLimit))

		// Overlays that are each below their threshold are rebuilt once they fill a quarter of the limit.
		var changedRows [][]types.Datum
		for id := 0; id < rowCount; id += 200 {
			changedRows = append(changedRows, rows[id])
		}
		f.writeRows(table, loadTS+10, changedRows)
		require.Greater(t, f.getMetric("overlay_bytes"), float64(memoryLimit/4))
		_, statistics, err := readRows(Options{Table: table, Segments: f.segments}, f.takeTableViews(table, laterTS))
		require.NoError(t, err)
		require.Equal(t, Statistics{SegmentRowCount: rowCount}, statistics)
		waitForMaintenance()
		require.LessOrEqual(t, f.getMetric("overlay_bytes"), float64(memoryLimit/4))
		require.EqualValues(t, rowCount, f.getMetric("built_rows_total"))
	})
}

func TestRebuildsAllowForStaleReads(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		const staleness = 5 * time.Second
		for second := range 100 {
			commitTS := laterTS.Add(time.Duration(second) * time.Second)
			c.writeRange(commitTS, 0, 200, 0)
			_, statistics := c.readValues(commitTS.Add(-staleness), nil)
			require.Zero(t, statistics.RowStoreRowCount, "after %d seconds", second)
			waitForMaintenance()
		}
		require.Positive(t, c.getMetric("rebuilt_rows_total"))
	})
}

func TestSmallOverlayIsRebuiltOnlyAfterManyReads(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		const changeCount = 350
		c.writeRange(loadTS+10, 0, changeCount, counterRowCount)
		readRepeatedly := func(scanCount int) {
			for range scanCount {
				values, _ := c.readValues(laterTS, nil)
				require.True(t, slices.Equal(listChangedValues(changeCount), values))
			}
			waitForMaintenance()
		}
		readRepeatedly(10)
		require.Zero(t, c.getMetric("rebuilt_rows_total"))
		readRepeatedly(800)
		require.EqualValues(t, counterRowCount, c.getMetric("rebuilt_rows_total"))
	})
}

func TestSmallRegionsShareASegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const regionCount, rowsPerRegion = 10, counterRowCount / 10
		table := &schema.Table{ID: keys.FirstUserTableID, PrimaryKey: []int{0}}
		table.AddColumn(schema.Column{Type: types.Int8})
		table.AddColumn(schema.Column{Type: types.Int8})
		f := newFixture(t, segment.Config{MemoryLimit: 1 << 30, MeasureRegion: func(protocol.RegionID) int64 { return 30 << 10 }})
		c := counters{f, Options{Table: table, Columns: []int{1}, Environment: &expr.Environment{}, Segments: f.segments}}
		c.writeRange(loadTS, 0, counterRowCount, 0)
		for i := int64(1); i < regionCount; i++ {
			f.splitAt(rowcodec.New(table).AppendKey(nil, []types.Datum{types.NewInt(i * rowsPerRegion), types.NewInt(0)}))
		}
		tableScan := New(c.options)
		waitForMaintenance()
		c.writeRange(loadTS+10, rowsPerRegion-5, rowsPerRegion+5, 0)
		var morsels []Morsel
		for _, v := range c.takeTableViews(table, laterTS) {
			morsels = tableScan.AppendMorsels(morsels, v.view, v.patches)
		}
		require.Len(t, morsels, 1)

		// The regions on both sides of one that is replaced keep the segment, before and after its rebuild.
		replaced := f.replicas[regionCount/2]
		require.NoError(t, replaced.machine.Discard())
		f.loadReplica(replaced)
		for _, expectedRowStoreCount := range []int64{rowsPerRegion, 0} {
			values, statistics := c.readValues(laterTS, nil)
			require.Equal(t, listRange(0, counterRowCount), values)
			require.Equal(t, expectedRowStoreCount, statistics.RowStoreRowCount)
			waitForMaintenance()
		}
	})
}

func TestEmptySegmentsAreJoinedOnceTheirRegionsAreSmall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const regionCount = 5
		table := &schema.Table{ID: keys.FirstUserTableID, PrimaryKey: []int{0}}
		table.AddColumn(schema.Column{Type: types.Int8})
		// Until then, the regions are full of garbage.
		collectionTime := time.Now().Add(10 * time.Second)
		f := newFixture(t, segment.Config{MemoryLimit: 1 << 30, MeasureRegion: func(protocol.RegionID) int64 { return max(int64(time.Until(collectionTime)), 0) }})
		for i := int64(1); i < regionCount; i++ {
			f.splitAt(rowcodec.New(table).AppendKey(nil, []types.Datum{types.NewInt(i)}))
		}
		f.segments.OpenTable(table)
		for _, expectedFileCount := range []int{regionCount, 1} {
			waitForCheckpoints()
			names, err := f.config.FS.List(segmentDirectory)
			require.NoError(t, err)
			require.Len(t, names, expectedFileCount)
			time.Sleep(time.Minute)
		}
	})
}
