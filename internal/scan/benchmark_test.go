package scan

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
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
	paymentRowCount = 1 << 20
	sampleInterval  = 8
	paymentPeriod   = int64(30 * 24 * time.Hour / time.Microsecond)
)

// The ordinals of the payments table.
const (
	merchantColumn = iota
	timeColumn
	idColumn
	accountColumn
	amountColumn
	feeColumn
	currencyColumn
	channelColumn
	countryColumn
	riskColumn
	referenceColumn
)

// payments is a table that resembles a ledger's transfers.
type payments struct {
	*fixture
	table  *schema.Table
	random *rand.Rand
	lastTS protocol.Timestamp
	// rows is a sample of the loaded rows.
	rows [][]types.Datum
}

func loadPayments(b *testing.B) *payments {
	p := &payments{
		fixture: newFixture(b, segment.Config{FS: vfs.NewMem(), MemoryLimit: 4 << 30}),
		table:   &schema.Table{ID: keys.FirstUserTableID, PrimaryKey: []int{merchantColumn, timeColumn, idColumn}},
		random:  rand.New(rand.NewPCG(1, 1)),
	}
	for _, columnType := range []types.Type{
		types.Int8, types.TimestampTZ, types.Int8, types.Int8, types.Int8, types.NumericType,
		types.Text, types.Text, types.Text, types.Int2, types.Text,
	} {
		p.table.AddColumn(schema.Column{Type: columnType})
	}
	for range paymentRowCount / vector.BatchSize {
		rows := make([][]types.Datum, vector.BatchSize)
		for i := range rows {
			rows[i] = p.generateRow()
		}
		p.lastTS += 2
		p.writeRows(p.table, p.lastTS, rows)
		p.rows = append(p.rows, rows[:len(rows)/sampleInterval]...)
	}
	require.NoError(b, p.db.Compact(b.Context(), nil, []byte{0xff}, true))
	return p
}

func (p *payments) generateRow() []types.Datum {
	pickText := func(count int) types.Datum { return types.NewString(fmt.Sprint("value", p.random.IntN(count))) }
	amount := int64(3000 * math.Exp(1.2*p.random.NormFloat64()))
	return []types.Datum{
		types.NewInt(int64(math.Exp(6 * p.random.Float64()))), types.NewInt(p.random.Int64N(paymentPeriod)),
		types.NewInt(p.random.Int64N(20e6)), types.NewInt(p.random.Int64N(2e6)), types.NewInt(amount),
		types.NewNumeric(types.NumericFromFixed(amount*290, 4)), pickText(4), pickText(5), pickText(40),
		types.NewInt(min(int64(25*p.random.ExpFloat64()), 100)),
		types.NewString(fmt.Sprintf("%016x%08x", p.random.Uint64(), p.random.Uint32())),
	}
}

// commitChanges commits equal numbers of random inserts, updates and deletes, delay
// after the last commit, and leaves them locked.
func (p *payments) commitChanges(count int, delay time.Duration) {
	codec, mutations := rowcodec.New(p.table), make([]mvcc.Mutation, count)
	for i := range mutations {
		row := p.generateRow()
		if i%3 != 0 {
			copy(row[:idColumn+1], p.rows[p.random.IntN(len(p.rows))])
		}
		mutations[i] = mvcc.Mutation{Key: codec.AppendKey(nil, row), Value: codec.AppendValue(nil, row)}
		if i%3 == 2 {
			mutations[i].Kind, mutations[i].Value = mvcc.KindDelete, nil
		}
	}
	p.lastTS = p.lastTS.Add(delay)
	require.True(p, p.prewrite(p.lastTS-1, mutations))
	p.commitTimestamps[p.lastTS-1] = p.lastTS
}

func (p *payments) buildSegments() {
	p.invalidateSpan(keys.FullSpan())
	tableSpans := []keys.Span{keys.TableSpan(p.table.ID)}
	for New(Options{Table: p.table, Segments: p.segments}).BuildSegments(p.Context(), tableSpans, runtime.GOMAXPROCS(0)) {
		time.Sleep(10 * time.Millisecond)
	}
	p.segments.WaitForSegments(p.Context(), tableSpans[0])
}

func (p *payments) newLowerBound(ordinal int, value int64) *expr.Expr {
	columnType := p.table.Columns[ordinal].Type
	return expr.NewCompare(expr.GreaterOrEqual, expr.NewColumn(ordinal, columnType), expr.NewConstant(types.NewInt(value), columnType))
}

func (p *payments) listScans() map[string]Options {
	newOptions := func(columns []int, filters ...*expr.Expr) Options {
		return Options{Table: p.table, Columns: columns, Filter: expr.NewAnd(filters...), Environment: &expr.Environment{}}
	}
	return map[string]Options{
		"recent": newOptions([]int{currencyColumn, amountColumn}, p.newLowerBound(timeColumn, paymentPeriod/2)),
		"risky": newOptions([]int{channelColumn, countryColumn, amountColumn, riskColumn},
			p.newLowerBound(riskColumn, 40), p.newLowerBound(amountColumn, 3000)),
	}
}

func (p *payments) benchmarkScans(b *testing.B, source string, segments *segment.Store) {
	for name, options := range p.listScans() {
		options.Segments = segments
		b.Run(source+"/"+name, func(b *testing.B) {
			views, release := p.takeViews(keys.TableSpan(p.table.ID), func() protocol.Timestamp { return p.lastTS })
			defer release()
			for b.Loop() {
				_, err := runScan(options, views, nil, func(*vector.Batch) (bool, error) { return false, nil })
				require.NoError(b, err)
			}
			b.ReportMetric(float64(b.N)*paymentRowCount/b.Elapsed().Seconds()/1e6, "Mrows/s")
		})
	}
}

// BenchmarkScan measures one core. The changes are first committed but locked, so
// each scan locates and decodes them again, and then in the overlay.
func BenchmarkScan(b *testing.B) {
	p := loadPayments(b)
	p.benchmarkScans(b, "row_store", nil)
	for _, percent := range []float64{0, 0.1, 1, 10} {
		p.buildSegments()
		if percent == 0 {
			b.Logf("%.1f bytes/row; built at %.0f ns/row", p.getMetric("base_bytes")/paymentRowCount, 1e9*p.getMetric("build_seconds_total")/paymentRowCount)
			p.benchmarkScans(b, "unchanged", p.segments)
			continue
		}
		p.commitChanges(int(percent/100*paymentRowCount), time.Millisecond)
		p.benchmarkScans(b, fmt.Sprintf("patches=%v%%", percent), p.segments)
		p.resolve(p.lastTS - 1)
		time.Sleep(time.Second)
		p.benchmarkScans(b, fmt.Sprintf("overlay=%v%%", percent), p.segments)
	}
}

// BenchmarkSmallRegions measures the fixed cost of a region.
func BenchmarkSmallRegions(b *testing.B) {
	for _, rowCount := range []int{400, 64} {
		b.Run(fmt.Sprintf("rows=%d", rowCount), func(b *testing.B) { benchmarkSmallRegions(b, rowCount/sampleInterval) })
	}
}

func benchmarkSmallRegions(b *testing.B, sampledRowsPerRegion int) {
	p := loadPayments(b)
	var sampledKeys []keys.Key
	for _, row := range p.rows {
		sampledKeys = append(sampledKeys, rowcodec.New(p.table).AppendKey(nil, row))
	}
	slices.SortFunc(sampledKeys, bytes.Compare)
	for regionKeys := range slices.Chunk(sampledKeys, sampledRowsPerRegion) {
		p.splitAt(regionKeys[0])
	}
	p.buildSegments()
	time.Sleep(time.Second)
	b.Logf("%d regions; %.1f bytes/row", len(p.replicas), p.getMetric("base_bytes")/paymentRowCount)
	p.benchmarkColdScan(b, "unchanged")
	p.commitChanges(paymentRowCount/50, time.Millisecond)
	p.resolve(p.lastTS - 1)
	time.Sleep(time.Second)
	p.benchmarkColdScan(b, "overlay=2%")
}

// benchmarkColdScan scans as a busy store does: only the third of its replicas that are leaders,
// and after other work has replaced the contents of the processor's caches.
func (p *payments) benchmarkColdScan(b *testing.B, name string) {
	options, otherData := p.listScans()["recent"], make([]byte, 128<<20)
	options.Segments = p.segments
	views := slices.DeleteFunc(p.takeTableViews(p.table, p.lastTS), func(regionView) bool { return p.random.IntN(3) > 0 })
	b.Run(name, func(b *testing.B) {
		var durations []time.Duration
		for b.Loop() {
			for i := 0; i < len(otherData); i += 64 {
				otherData[i]++
			}
			startTime := time.Now()
			_, err := runScan(options, views, nil, func(*vector.Batch) (bool, error) { return false, nil })
			durations = append(durations, time.Since(startTime))
			require.NoError(b, err)
		}
		slices.Sort(durations)
		b.ReportMetric(float64(durations[len(durations)/2])/float64(len(views)), "median-ns/region")
	})
}

// BenchmarkMaintenance measures the background work that one change causes, and the scans between the
// changes. Each iteration changes 0.25% of the rows, so it takes -benchtime 100x to include enough rebuilds.
func BenchmarkMaintenance(b *testing.B) {
	const changeCount = paymentRowCount / 400
	p := loadPayments(b)
	options := p.listScans()["recent"]
	options.Segments = p.segments
	for _, scanCount := range []int{1, 30, 300} {
		b.Run(fmt.Sprintf("scans=%d", scanCount), func(b *testing.B) {
			p.buildSegments()
			initialIndexSeconds, initialRebuildSeconds := p.getMetric("index_seconds_total"), p.getMetric("rebuild_seconds_total")
			var scanDuration time.Duration
			for b.Loop() {
				p.commitChanges(changeCount, 2*time.Second)
				p.resolve(p.lastTS - 1)
				time.Sleep(120 * time.Millisecond)
				views, release := p.takeViews(keys.TableSpan(p.table.ID), func() protocol.Timestamp { return p.lastTS })
				startTime := time.Now()
				for range scanCount {
					_, err := runScan(options, views, nil, func(*vector.Batch) (bool, error) { return false, nil })
					require.NoError(b, err)
				}
				scanDuration += time.Since(startTime)
				release()
			}
			b.ReportMetric(1e9*(p.getMetric("index_seconds_total")-initialIndexSeconds)/float64(b.N*changeCount), "index-ns/change")
			b.ReportMetric(1e9*(p.getMetric("rebuild_seconds_total")-initialRebuildSeconds)/float64(b.N*changeCount), "rebuild-ns/change")
			b.ReportMetric(float64(scanDuration)/float64(b.N*scanCount)/paymentRowCount, "scan-ns/row")
		})
	}
}
