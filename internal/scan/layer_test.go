package scan

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/segment"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	eventRowCount = 8 * vector.BatchSize
	// eventMemoryLimit holds an overlay of about 500 versions, and no column of the base but the first.
	eventMemoryLimit = 256 << 10

	ownerOrdinal, timeOrdinal, amountOrdinal, noteOrdinal = 0, 1, 2, 3
)

// events is a table (owner, time, amount, note) with the key (owner, time), in one segment that does not fit in memory.
type events struct {
	*fixture
	table  *schema.Table
	random *rand.Rand
	// rows has every row that was inserted, in the order of their times.
	rows   [][]types.Datum
	lastTS protocol.Timestamp
}

func runWithEvents(t *testing.T, test func(t *testing.T, e *events)) {
	synctest.Test(t, func(t *testing.T) {
		e := &events{table: &schema.Table{ID: keys.FirstUserTableID, PrimaryKey: []int{ownerOrdinal, timeOrdinal}}, random: rand.New(rand.NewPCG(1, 1))}
		for _, columnType := range []types.Type{types.Int8, types.Int8, types.Int8, types.Text} {
			e.table.AddColumn(schema.Column{Type: columnType})
		}
		e.fixture = newFixture(t, segment.Config{MemoryLimit: eventMemoryLimit, TargetRowCount: eventRowCount})
		e.insertRows(eventRowCount)
		e.segments.OpenTable(e.table)
		waitForCheckpoints()
		test(t, e)
	})
}

func (e *events) issueTimestamp() protocol.Timestamp {
	e.lastTS = max(e.lastTS+2, protocol.NewTimestamp(time.Now()))
	return e.lastTS
}

// insertRows adds rows with new times and random owners, so that their keys are scattered.
func (e *events) insertRows(count int) {
	for range count {
		e.rows = append(e.rows, []types.Datum{
			types.NewInt(e.random.Int64N(4000)), types.NewInt(int64(len(e.rows)) << 48 >> 2), types.NewInt(int64(e.random.Uint64())),
			types.NewString(strconv.FormatUint(e.random.Uint64(), 16)),
		})
	}
	e.writeRows(e.table, e.issueTimestamp(), e.rows[len(e.rows)-count:])
}

// changeRows updates or deletes count rows, half of them among the newest.
func (e *events) changeRows(count int) {
	codec, mutations := rowcodec.New(e.table), make([]mvcc.Mutation, count)
	for i := range mutations {
		row := e.rows[len(e.rows)-1-e.random.IntN([]int{len(e.rows), 500}[i%2])]
		row[amountOrdinal] = types.NewInt(int64(e.random.Uint64()))
		if mutations[i] = (mvcc.Mutation{Key: codec.AppendKey(nil, row), Kind: mvcc.KindDelete}); e.random.IntN(2) == 0 {
			mutations[i] = mvcc.Mutation{Key: mutations[i].Key, Value: codec.AppendValue(nil, row)}
		}
	}
	startTS := e.issueTimestamp()
	require.True(e, e.prewrite(startTS, mutations))
	e.commitTimestamps[startTS] = e.issueTimestamp()
	e.resolve(startTS)
}

// readSpan requires that segments alone give the rows of the row store, and returns the bytes that they read from files.
func (e *events) readSpan(options Options, span keys.Span) (loadedBytes float64) {
	views, release := e.takeViews(span, e.issueTimestamp)
	defer release()
	options.Table, options.Environment = e.table, &expr.Environment{}
	expected, _, err := readRows(options, views)
	require.NoError(e, err)
	options.Segments, options.LoadsOnDemand, loadedBytes = e.segments, true, e.getMetric("loaded_bytes_total")
	actual, statistics, err := readRows(options, views)
	require.NoError(e, err)
	require.True(e, slices.Equal(expected, actual), "%d rows, expected %d", len(actual), len(expected))
	require.Zero(e, statistics.RowStoreRowCount)
	return e.getMetric("loaded_bytes_total") - loadedBytes
}

func (e *events) readTable(options Options) (loadedBytes float64) {
	return e.readSpan(options, keys.TableSpan(e.table.ID))
}

func newComparison(ordinal int, comparison expr.Comparison, value types.Datum) *expr.Expr {
	return expr.NewCompare(comparison, expr.NewColumn(ordinal, types.Int8), expr.NewConstant(value, types.Int8))
}

func TestScanReadsOnlyTheBlocksThatItNeeds(t *testing.T) {
	runWithEvents(t, func(t *testing.T, e *events) {
		const columnBytes = 8 * eventRowCount
		require.EqualValues(t, columnBytes, e.readTable(Options{Columns: []int{amountOrdinal}}))
		require.Zero(t, e.readTable(Options{Filter: newComparison(timeOrdinal, expr.GreaterOrEqual, types.NewInt(0))}), "the bounds decide")

		noteBytes := e.readTable(Options{Columns: []int{noteOrdinal}})
		oneRow := Options{Columns: []int{noteOrdinal}, Filter: newComparison(amountOrdinal, expr.Equal, e.rows[0][amountOrdinal])}
		require.InDelta(t, columnBytes+noteBytes/8, e.readTable(oneRow), noteBytes/100)
	})
}

func TestScatteredInsertsMakeNoScanReadKeyColumns(t *testing.T) {
	runWithEvents(t, func(t *testing.T, e *events) {
		loadedBytes := e.getMetric("loaded_bytes_total")
		e.insertRows(100)
		e.readTable(Options{})
		require.Equal(t, loadedBytes, e.getMetric("loaded_bytes_total"))
	})
}

func TestCachedResultsServeABoundThatMovesThroughALayer(t *testing.T) {
	runWithEvents(t, func(t *testing.T, e *events) {
		e.config.MemoryLimit = 64 << 20
		e.syncRowStore()
		e.restartOn(e.copyDisk(0))
		options := Options{Columns: []int{ownerOrdinal}, IdentifyResult: func() (shape, bindings []byte, isReusable bool) { return nil, nil, true }}
		byAmount := func(a, b []types.Datum) int { return types.Compare(a[amountOrdinal], b[amountOrdinal]) }
		rows := slices.SortedFunc(slices.Values(e.rows), byAmount)
		for _, comparison := range []expr.Comparison{expr.Less, expr.LessOrEqual, expr.Greater, expr.GreaterOrEqual} {
			// The amounts span all 64 bits.
			for _, index := range []int{0, eventRowCount / 3, eventRowCount - 4} {
				hitCount := e.getMetric("result_hits_total")
				for _, row := range rows[index : index+4] {
					options.Filter = newComparison(amountOrdinal, comparison, row[amountOrdinal])
					e.readTable(options)
				}
				require.Greater(t, e.getMetric("result_hits_total"), hitCount, "%v from index %d", comparison, index)
			}
		}
	})
}

func TestCachedResultOfABaseEndsWithEachMergedDeletion(t *testing.T) {
	runWithEvents(t, func(t *testing.T, e *events) {
		e.config.MemoryLimit = 64 << 20
		e.syncRowStore()
		e.restartOn(e.copyDisk(0))
		options := Options{Columns: []int{amountOrdinal}, IdentifyResult: func() (shape, bindings []byte, isReusable bool) { return nil, nil, true }}
		for round := range 2 {
			e.changeRows(100)
			e.insertRows(1500)
			for range 3 {
				time.Sleep(5 * time.Second)
				e.readTable(Options{}) // A later read lets the versions be merged.
			}
			time.Sleep(time.Minute)
			require.EqualValues(t, round+1, e.getMetric("delta_merges_total"))
			hitCount := e.getMetric("result_hits_total")
			for range 3 {
				e.readTable(options)
			}
			require.Greater(t, e.getMetric("result_hits_total"), hitCount)
		}
	})
}

func TestCachedResultsOfManyLayersAreMergedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentCount, segmentRowCount = 300, 16
		table, rows := &schema.Table{ID: keys.FirstUserTableID, PrimaryKey: []int{0}}, make([][]types.Datum, segmentCount*segmentRowCount)
		table.AddColumn(schema.Column{Type: types.Int8})
		for i := range rows {
			rows[i] = []types.Datum{types.NewInt(int64(i))}
		}
		f := newFixture(t, segment.Config{MemoryLimit: 64 << 20, TargetRowCount: segmentRowCount})
		f.writeRows(table, loadTS, rows)
		f.segments.OpenTable(table)
		waitForCheckpoints()
		scanFrom := func(firstID int) *rowCollector {
			collector, options := new(rowCollector), Options{
				Table: table, Columns: []int{0}, Filter: newComparison(0, expr.GreaterOrEqual, types.NewInt(int64(firstID))), Environment: &expr.Environment{},
				Segments: f.segments, IdentifyResult: func() (shape, bindings []byte, isReusable bool) { return nil, nil, true },
			}
			_, err := runScan(options, f.takeTableViews(table, laterTS), func(scanner *Scanner) { scanner.Recorder = collector }, collector.addBatch)
			require.NoError(t, err)
			require.Len(t, collector.rows, len(rows)-firstID)
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(collector.rows))), len(collector.rows))
			return collector
		}
		require.Zero(t, scanFrom(0).addCount)
		require.Equal(t, segmentCount, scanFrom(0).addCount)
		require.Positive(t, scanFrom(0).mergeCount)
		repeated := scanFrom(0)
		require.Zero(t, repeated.mergeCount)
		require.Less(t, repeated.addCount, segmentCount/16)
		require.Less(t, scanFrom(3*segmentRowCount+1).addCount, segmentCount/3, "only the groups of the first layers change")
	})
}

func TestFullOverlaysAreMergedIntoADelta(t *testing.T) {
	runWithEvents(t, func(t *testing.T, e *events) {
		allColumns, codec := e.table.ListOrdinals(), rowcodec.New(e.table)
		const roundCount, insertCount, changeCount = 30, 200, 60
		for round := range roundCount {
			e.insertRows(insertCount)
			e.changeRows(changeCount)
			span := keys.Span{Start: codec.AppendKey(nil, e.rows[len(e.rows)-1]), End: codec.AppendKey(nil, e.rows[round])}
			if span.IsEmpty() {
				span.Start, span.End = span.End, span.Start
			}
			e.readSpan(Options{Columns: allColumns, IsOrdered: round%3 > 0, IsReverse: round%3 == 2}, span)
			for range 2 {
				waitForCheckpoints()
				e.readSpan(Options{}, keys.Span{Start: span.Start, End: keys.Next(span.Start)}) // A later read lets the versions be merged.
			}
		}
		require.EqualValues(t, eventRowCount, e.getMetric("built_rows_total"))
		require.Greater(t, e.getMetric("delta_merges_total"), float64(roundCount/2))
		require.Less(t, e.getMetric("rebuilt_rows_total"), float64(20*roundCount*(insertCount+changeCount)))
		require.Greater(t, e.getMetric("rebuilt_rows_total"), float64(2*eventRowCount), "the base is replaced too")

		waitForCheckpoints()
		names, err := e.config.FS.List(segmentDirectory)
		require.NoError(t, err)
		require.Len(t, names, 2)
		e.syncRowStore()
		e.restartOn(e.copyDisk(0))
		e.readTable(Options{Columns: allColumns, IsOrdered: true})
		require.Zero(t, e.getMetric("built_rows_total"))

		e.invalidateSpan(keys.FullSpan())
		require.Zero(t, e.getMetric("base_bytes")+e.getMetric("overlay_bytes")+e.getMetric("file_bytes"))
	})
}

func TestRetainedFilesOutliveTheirSegment(t *testing.T) {
	runWithEvents(t, func(t *testing.T, e *events) {
		retainer := e.segments.RetainFiles()
		tableScan := New(Options{Table: e.table, Columns: []int{amountOrdinal}, Segments: e.segments, LoadsOnDemand: true})
		morsels := tableScan.AppendMorsels(nil, e.takeTableViews(e.table, e.issueTimestamp())[0].view, nil)
		e.invalidateSpan(keys.FullSpan())
		time.Sleep(time.Minute)
		scanner := tableScan.NewScanner()
		_, err := scanner.Run(t.Context(), &morsels[0], func(*vector.Batch) (bool, error) { return false, nil })
		require.NoError(t, errors.Join(err, scanner.Close()))
		require.Equal(t, Statistics{SegmentRowCount: eventRowCount}, scanner.Statistics)

		retainer.Release()
		waitForCheckpoints()
		names, err := e.config.FS.List(segmentDirectory)
		require.NoError(t, err)
		require.Len(t, names, 1)
	})
}

func TestDamagedBlockFailsAScanThatLoadsOnDemand(t *testing.T) {
	for name, options := range map[string]Options{
		"output":  {Columns: []int{noteOrdinal}},
		"ordered": {Columns: []int{noteOrdinal}, IsOrdered: true},
		"filter":  {Filter: expr.NewCompare(expr.Less, expr.NewColumn(noteOrdinal, types.Text), expr.NewConstant(types.NewString("8"), types.Text))},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEvents(t, func(t *testing.T, e *events) {
				names, err := e.config.FS.List(segmentDirectory)
				require.NoError(t, err)
				file, err := e.config.FS.OpenReadWrite(e.config.FS.PathJoin(segmentDirectory, names[0]), vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.WriteAt([]byte("damage"), int64(e.getMetric("file_bytes"))-6)
				require.NoError(t, errors.Join(err, file.Close()))

				options.Table, options.Environment, options.Segments, options.LoadsOnDemand = e.table, &expr.Environment{}, e.segments, true
				_, _, err = readRows(options, e.takeTableViews(e.table, e.issueTimestamp()))
				require.ErrorIs(t, err, segment.ErrUnreadable)
				require.EqualValues(t, 1, e.getMetric("failures_total"))
				require.Zero(t, e.getMetric("buffer_bytes"))
				waitForMaintenance()
				options.Segments = nil
				e.readTable(options)
			})
		})
	}
}

func TestOnlyARepeatedScanDisplacesColumns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, columnCount, columnBytes = 4 * vector.BatchSize, 3, 8 * 4 * vector.BatchSize
		table, random, rows := &schema.Table{ID: keys.FirstUserTableID, PrimaryKey: []int{0}}, rand.New(rand.NewPCG(1, 1)), make([][]types.Datum, rowCount)
		for range columnCount {
			table.AddColumn(schema.Column{Type: types.Int8})
			for i := range rows {
				rows[i] = append(rows[i], types.NewInt(int64(random.Uint64())))
			}
		}
		// One column fits in memory, and the remainder is less than twice the reserve.
		f := newFixture(t, segment.Config{MemoryLimit: columnBytes * 110 / 100})
		f.writeRows(table, loadTS, rows)
		f.segments.OpenTable(table)
		isCached := func(ordinal int) bool {
			time.Sleep(time.Minute)
			loadedBytes := f.getMetric("loaded_bytes_total")
			_, _, err := readRows(Options{Table: table, Columns: []int{ordinal}, Segments: f.segments, LoadsOnDemand: true}, f.takeTableViews(table, laterTS))
			require.NoError(t, err)
			return f.getMetric("loaded_bytes_total") == loadedBytes
		}
		require.Equal(t, []bool{true}, []bool{isCached(1), isCached(1), isCached(1), isCached(1)}[3:])
		require.Equal(t, []bool{false, true, false, true}, []bool{isCached(2), isCached(1), isCached(2), isCached(1)}, "alternating scans keep their hits")
		hits := []bool{isCached(2), isCached(2), isCached(2), isCached(2)}
		// The second scan starts the eviction, which may end in time for that scan to keep its column.
		require.Equal(t, []bool{false, false, true}, []bool{hits[0], hits[1], hits[3]})
	})
}
