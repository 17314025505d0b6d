package scan

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/schema/schematest"
	"tessel/internal/segment"
	"tessel/internal/types"
	"tessel/internal/vector"
)

var seedCount = flag.Uint64("seeds", 40, "number of seeds of TestSegmentsAgreeWithRowStore")

// TestSegmentsAgreeWithRowStore runs a random history, and compares random scans of
// the same views with and without segments.
func TestSegmentsAgreeWithRowStore(t *testing.T) {
	var totals coverage
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { newHistory(t, seed, &totals).run() })
		})
	}
	if totals.historyCount == *seedCount {
		require.Greater(t, totals.segmentRowCount.Load(), totals.rowStoreRowCount.Load())
		require.Positive(t, totals.rebuiltRowCount)
		require.Positive(t, totals.restoredRowCount)
		require.Positive(t, totals.deltaCount)
		require.Positive(t, totals.resultHitCount)
		require.Positive(t, totals.largeDeltaCount)
		require.Positive(t, totals.largeLoadedBytes)
		require.Positive(t, totals.loadedBytes)
	}
}

// coverage shows that the histories reached the paths under test.
type coverage struct {
	historyCount                                   uint64
	segmentRowCount, rowStoreRowCount              atomic.Int64
	rebuiltRowCount, restoredRowCount, loadedBytes float64
	deltaCount, resultHitCount                     float64
	// These count only histories whose segments have several blocks.
	largeDeltaCount, largeLoadedBytes float64
}

type history struct {
	*fixture
	random schematest.Random
	totals *coverage
	table  *schema.Table
	// counterOrdinal is the column that takes increments.
	counterOrdinal int
	// rows is the pool from which keys and filter operands are drawn.
	rows [][]types.Datum
	// maxMutationCount bounds the rows of a transaction.
	maxMutationCount int
	// unresolved holds the start_ts of the transactions that may have locks.
	unresolved []protocol.Timestamp
	// lastTS and safePoint change under the fixture's mutex.
	lastTS, safePoint protocol.Timestamp
	savedDisk         *disk
	// repeatedScans are those that use cached results.
	repeatedScans []Options
	// hasCrashed is set once files may be incomplete.
	hasCrashed bool
	// readers are scans that overlap later writes and background work.
	readers sync.WaitGroup
}

func newHistory(t *testing.T, seed uint64, totals *coverage) *history {
	h := &history{random: schematest.NewRandom(seed), totals: totals, maxMutationCount: 15}
	rowCount, config := 600, segment.Config{MemoryLimit: 1 << 30, TargetRowCount: 20 + h.random.IntN(300)}
	switch seed % 8 {
	case 0:
		rowCount, config.TargetRowCount, h.maxMutationCount = 12000, 0, 300
	case 1, 2:
		config.MemoryLimit = 40 << 10
	case 3:
		// Most blocks are read from files, and full overlays are merged into deltas.
		rowCount, config.TargetRowCount, config.MemoryLimit, h.maxMutationCount = 16000, 3*vector.BatchSize, 512<<10, 100
	case 4:
		h.maxMutationCount = 3
	}
	if seed%16 < 8 || seed%8 == 3 {
		config.MaxDeltaPercent = 300
	}
	if seed%3 > 0 {
		config.MeasureRegion = func(id protocol.RegionID) int64 { return int64(id%5) << 18 }
	}
	h.fixture, h.table = newFixture(t, config), h.random.NextTable(keys.FirstUserTableID)
	if seed%8 == 3 {
		// Few distinct keys would make the segments small.
		h.table.PrimaryKey = append(h.table.PrimaryKey, h.table.AddColumn(schema.Column{Type: types.Int8, NotNull: true}))
	}
	h.counterOrdinal = h.table.AddColumn(schema.Column{Type: types.Int8, NotNull: true})
	for range rowCount {
		h.rows = append(h.rows, h.random.NextRow(h.table))
	}
	if seed%8 == 3 {
		// The rows that are not loaded lie above the bounds of the last key column.
		for i, row := range h.rows {
			row[h.counterOrdinal-1] = types.NewInt(int64(i) << 20)
		}
	}
	h.safePoint = h.issueTimestamp()
	h.writeRows(h.table, h.issueTimestamp(), h.rows[:rowCount*3/4])
	h.syncRowStore()
	for range seed % 3 * 4 {
		h.split()
	}
	return h
}

func (h *history) run() {
	defer h.readers.Wait()
	frequentSteps := []func(){h.beginTransaction, h.beginIncrements, h.commitTransaction, h.resolveTransaction, h.sleep, h.startScan}
	rareSteps := []func(){h.split, h.merge, h.collectGarbage, h.reloadReplica, h.addColumn, h.saveDisk, h.crash, h.crash}
	if h.config.MaxDeltaPercent > 0 {
		frequentSteps = append(frequentSteps, h.commitDirectly, h.startScan)
	}
	for range 480 {
		steps := frequentSteps
		if h.random.IntN(25) == 0 {
			steps = rareSteps
		}
		steps[h.random.IntN(len(steps))]()
	}
	h.totals.historyCount++
	h.addMetrics()
}

func (h *history) addMetrics() {
	if !h.hasCrashed {
		require.Zero(h, h.getMetric("failures_total"))
	}
	h.totals.rebuiltRowCount += h.getMetric("rebuilt_rows_total")
	h.totals.restoredRowCount += h.getMetric("restored_rows_total")
	h.totals.loadedBytes += h.getMetric("loaded_bytes_total")
	h.totals.resultHitCount += h.getMetric("result_hits_total")
	h.totals.deltaCount += h.getMetric("delta_merges_total")
	if len(h.rows) > 2*vector.BatchSize {
		h.totals.largeDeltaCount += h.getMetric("delta_merges_total")
		h.totals.largeLoadedBytes += h.getMetric("loaded_bytes_total")
	}
}

func (h *history) issueTimestamp() protocol.Timestamp {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lastTS = max(h.lastTS+2, protocol.NewTimestamp(time.Now()))
	return h.lastTS
}

// sleep ends at a multiple of the maintenance interval, so that the next steps race with maintenance.
func (h *history) sleep() { time.Sleep(time.Duration(1+h.random.IntN(8)) * 100 * time.Millisecond) }

func (h *history) pickRow() []types.Datum {
	const hotRowCount = 8
	if h.random.IntN(8) == 0 {
		return h.rows[h.random.IntN(hotRowCount)]
	}
	return h.rows[h.random.IntN(len(h.rows))]
}

func (h *history) generateMutations() []mvcc.Mutation {
	codec, mutations := rowcodec.New(h.table), make([]mvcc.Mutation, 1+h.random.IntN(h.maxMutationCount))
	for i := range mutations {
		row, keyRow := h.random.NextRow(h.table), h.pickRow()
		for _, ordinal := range h.table.PrimaryKey {
			row[ordinal] = keyRow[ordinal]
		}
		mutations[i] = mvcc.Mutation{Key: codec.AppendKey(nil, row), Value: codec.AppendValue(nil, row)}
		if h.random.IntN(4) == 0 {
			mutations[i].Kind, mutations[i].Value = mvcc.KindDelete, nil
		}
	}
	return mutations
}

func (h *history) beginTransaction() {
	if startTS := h.issueTimestamp(); h.prewrite(startTS, h.generateMutations()) {
		h.unresolved = append(h.unresolved, startTS)
	} else {
		h.resolve(startTS)
		h.commitTransaction()
		h.resolveTransaction()
	}
}

// commitDirectly applies a transaction, and sometimes waits until a rebuild with few versions is due.
func (h *history) commitDirectly() {
	startTS := h.issueTimestamp()
	if h.prewrite(startTS, h.generateMutations()) {
		commitTS := h.issueTimestamp()
		h.mutex.Lock()
		h.commitTimestamps[startTS] = commitTS
		h.mutex.Unlock()
	}
	if h.resolve(startTS); h.random.IntN(3) == 0 {
		time.Sleep(11 * time.Second)
	}
}

// beginIncrements starts transactions that share a few rows, and so resolve out of commit order.
func (h *history) beginIncrements() {
	const sharedRowCount = 3
	codec := rowcodec.New(h.table)
	for range 2 {
		increment := mvcc.Mutation{
			Kind:  mvcc.KindIncrement,
			Key:   codec.AppendKey(nil, h.rows[len(h.rows)/2+h.random.IntN(sharedRowCount)]),
			Value: codec.AppendDeltas(nil, []int{h.counterOrdinal}, []types.Datum{types.NewInt(h.random.Int64N(1000))}),
		}
		if startTS := h.issueTimestamp(); h.prewrite(startTS, []mvcc.Mutation{increment}) {
			h.unresolved = append(h.unresolved, startTS)
		}
	}
}

func (h *history) commitTransaction() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, startTS := range h.unresolved {
		if h.commitTimestamps[startTS] == 0 && h.random.IntN(4) != 0 {
			h.lastTS++
			h.commitTimestamps[startTS] = h.lastTS
		}
	}
}

func (h *history) resolveTransaction() {
	for count := 1 + len(h.unresolved)/3; count > 0 && len(h.unresolved) > 0; count-- {
		i := h.random.IntN(len(h.unresolved))
		h.resolve(h.unresolved[i])
		h.unresolved = slices.Delete(h.unresolved, i, i+1)
	}
}

// pickBound returns a key, a key prefix, or a bound next to one.
func (h *history) pickBound() keys.Key {
	key := rowcodec.New(h.table).AppendKey(nil, h.pickRow())
	prefix := key[:keys.TablePrefixLength+h.random.IntN(len(key)-keys.TablePrefixLength+1)]
	return []keys.Key{key, keys.Next(key), prefix, keys.PrefixEnd(prefix)}[h.random.IntN(4)]
}

func (h *history) split() { h.splitAt(h.pickBound()) }

func (h *history) merge() {
	if i := h.random.IntN(len(h.replicas)); i > 0 {
		left, right := h.replicas[i-1], h.replicas[i]
		h.applyBatch(left, func(batch *replication.ApplyBatch) error {
			left.descriptor = h.newDescriptor(keys.Span{Start: left.descriptor.Span().Start, End: right.descriptor.Span().End})
			h.replicas = slices.Delete(h.replicas, i, i+1)
			return left.machine.Merge(batch, left.descriptor, right.machine)
		})
		h.syncRowStore()
	}
}

func (h *history) collectGarbage() {
	for len(h.unresolved) > 0 {
		h.resolveTransaction()
	}
	h.mutex.Lock()
	h.safePoint = h.lastTS
	h.mutex.Unlock()
	h.collectVersions(h.safePoint)
}

// reloadReplica changes the rows of a region without reporting them, as a Raft snapshot does.
func (h *history) reloadReplica() {
	h.readers.Wait()
	r, observedEngine, all := h.replicas[h.random.IntN(len(h.replicas))], h.engine, h.replicas
	require.NoError(h, r.machine.Discard())
	h.engine, h.replicas = mvcc.NewEngine(h.db, nil), []*replica{r}
	h.loadReplica(r)
	startTS := h.issueTimestamp()
	if h.prewrite(startTS, h.generateMutations()) {
		h.commitTimestamps[startTS] = h.issueTimestamp()
	}
	h.resolve(startTS)
	h.engine, h.replicas = observedEngine, all
	h.loadReplica(r)
}

func (h *history) addColumn() {
	h.table = h.table.Clone()
	h.table.Version++
	h.table.AddColumn(schema.Column{Type: types.Varchar, MissingValue: h.random.NextNullableDatum(types.Varchar)})
}

func (h *history) copyRandomDisk() *disk {
	if h.random.IntN(3) > 0 {
		h.syncRowStore()
	}
	return h.copyDisk([]int{0, 50, 100, 100, 100}[h.random.IntN(5)])
}

// saveDisk copies the disk for a later crash, in the middle of a batch that background work has overtaken.
func (h *history) saveDisk() {
	h.commitTransaction()
	h.beforePublish = func() {
		time.Sleep(time.Duration(h.random.IntN(25)) * 100 * time.Millisecond)
		h.savedDisk = h.copyRandomDisk()
	}
	h.resolveTransaction()
	h.beforePublish = nil
}

// crash restarts on the saved disk, or else on the current one.
func (h *history) crash() {
	source := h.savedDisk
	if h.savedDisk = nil; source == nil {
		source = h.copyRandomDisk()
	}
	h.readers.Wait()
	h.addMetrics()
	h.restartOn(source)
	h.hasCrashed = true
	// The crash may have undone the resolution of any transaction.
	h.unresolved = nil
	views, release := h.takeViews(keys.FullSpan(), func() protocol.Timestamp { return h.lastTS })
	defer release()
	for _, v := range views {
		v.view.VisitLockHolders(func(holder mvcc.Transaction) { h.unresolved = append(h.unresolved, holder.StartTS) })
	}
	slices.Sort(h.unresolved)
	h.unresolved = slices.Compact(h.unresolved)
	h.startScan()
}

func (h *history) generatePredicate() *expr.Expr {
	ordinal := h.random.IntN(len(h.table.Columns))
	columnType := h.table.Columns[ordinal].Type
	column, operand := expr.NewColumn(ordinal, columnType), expr.NewConstant(h.random.NextNullableDatum(columnType), columnType)
	if row := h.pickRow(); ordinal < len(row) && h.random.IntN(2) == 0 {
		operand.Value = row[ordinal]
	}
	if isNumber := columnType.IsInteger() || columnType.Kind == types.KindNumeric && !columnType.IsArray; isNumber && !operand.Value.IsNull() && h.random.IntN(3) == 0 {
		// The operand may lie between two values of the column.
		number := operand.Value.Numeric()
		if columnType.IsInteger() {
			number = types.NumericFromInt(operand.Value.Int())
			column = &expr.Expr{Kind: expr.KindCast, Type: types.NumericType, Arguments: []*expr.Expr{column}}
		}
		columnType = column.Type
		operand = expr.NewConstant(types.NewNumeric(number.Add(types.NumericFromFixed(h.random.Int64N(3)-1, 20))), types.NumericType)
	}
	switch comparison := expr.Comparison(1 + h.random.IntN(6)); h.random.IntN(12) {
	case 0:
		return expr.NewIsNull(column)
	case 1:
		return expr.NewNot(h.generatePredicate())
	case 2, 3:
		return expr.NewOr(h.generatePredicate(), expr.NewAnd(h.generatePredicate(), h.generatePredicate()))
	case 5:
		other := expr.NewConstant(h.random.NextNullableDatum(columnType), columnType)
		return &expr.Expr{Kind: expr.KindIn, Type: types.Bool, Arguments: []*expr.Expr{column, operand, other}}
	case 4:
		return expr.NewCompare(comparison, operand, column)
	default:
		if columnType == types.Bool && h.random.IntN(2) == 0 {
			return column
		}
		return expr.NewCompare(comparison, column, operand)
	}
}

// repeatScan returns one of a few scans that use cached results, with a bound that is often new. The first calls define them by options.
func (h *history) repeatScan(options Options) Options {
	const scanCount = 3
	index := h.random.IntN(scanCount)
	if index >= len(h.repeatedScans) {
		index, h.repeatedScans = len(h.repeatedScans), append(h.repeatedScans, options)
	}
	options = h.repeatedScans[index]
	options.Table, options.IsOrdered, options.IsReverse = h.table, false, false
	options.IdentifyResult = func() (shape, bindings []byte, isReusable bool) { return fmt.Append(nil, options.Columns), nil, true }
	ordinal := append([]int{h.counterOrdinal}, h.table.PrimaryKey...)[index%2]
	columnType, comparison := h.table.Columns[ordinal].Type, []expr.Comparison{expr.GreaterOrEqual, expr.Less, expr.NotEqual}[index]
	options.Environment = &expr.Environment{Parameters: []types.Datum{h.rows[h.random.IntN(4)][ordinal]}}
	options.Filter = expr.NewAnd(options.Filter, expr.NewCompare(comparison, expr.NewColumn(ordinal, columnType), expr.NewParameter(0, columnType)))
	return options
}

// startScan takes views now, and reads them while the history continues.
func (h *history) startScan() {
	options := Options{Table: h.table, Environment: &expr.Environment{}, LoadsOnDemand: h.random.IntN(4) > 0}
	if h.random.IntN(3) == 0 {
		options.IsOrdered, options.IsReverse = true, h.random.IntN(2) == 0
	}
	for range h.random.IntN(5) {
		options.Columns = append(options.Columns, h.random.IntN(len(h.table.Columns)))
	}
	for range h.random.IntN(3) {
		options.Filter = expr.NewAnd(options.Filter, h.generatePredicate())
	}
	if h.random.IntN(3) == 0 {
		options = h.repeatScan(options)
	}
	span := keys.TableSpan(h.table.ID)
	if h.random.IntN(2) == 0 {
		bounds := []keys.Key{h.pickBound(), h.pickBound()}
		slices.SortFunc(bounds, bytes.Compare)
		span = span.Intersect(keys.Span{Start: bounds[0], End: bounds[1]})
	}
	age := time.Duration(h.random.IntN(2)*h.random.IntN(2)*h.random.IntN(2000)) * time.Millisecond
	h.issueTimestamp()
	views, release := h.takeViews(span, func() protocol.Timestamp { return max(h.lastTS.Add(-age), h.safePoint) })
	if h.random.IntN(4) == 0 {
		h.addOwnWrites(views)
	}
	delay, segments, hasCrashed := time.Duration(h.random.IntN(2)*h.random.IntN(10))*100*time.Millisecond, h.segments, h.hasCrashed
	retainer := segments.RetainFiles()
	h.readers.Go(func() {
		defer release()
		defer retainer.Release()
		if delay > 0 {
			// This build races with the background builder and with the next steps of the history.
			New(Options{Table: options.Table, Segments: segments}).BuildSegments(h.Context(), []keys.Span{span}, 2)
		}
		time.Sleep(delay)
		expected, _, expectedErr := readRows(options, views)
		options.Segments = segments
		actual, statistics, actualErr := readRows(options, views)
		if errors.Is(actualErr, segment.ErrUnreadable) && hasCrashed && options.LoadsOnDemand {
			options.LoadsOnDemand = false
			actual, statistics, actualErr = readRows(options, views)
		}
		assert.NoError(h, expectedErr)
		assert.NoError(h, actualErr)
		assert.True(h, slices.Equal(expected, actual), "filter %v in %v: %d rows, expected %d", options.Filter, span, len(actual), len(expected))
		h.totals.segmentRowCount.Add(statistics.SegmentRowCount)
		h.totals.rowStoreRowCount.Add(statistics.RowStoreRowCount)
	})
}

func (h *history) addOwnWrites(views []regionView) {
	for _, mutation := range h.generateMutations() {
		patch := mvcc.Patch{Key: mutation.Key, Value: mutation.Value, IsDeleted: mutation.Kind == mvcc.KindDelete}
		for i := range views {
			views[i].patches = mvcc.MergePatches(views[i].patches, []mvcc.Patch{patch})
		}
	}
}
