package exec_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/exec"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	benchmarkStoreCount = 6
	benchmarkPageSize   = 4 << 20
	batchesPerMorsel    = 8
)

// decodedTables serves fragments from decoded batches, so that a benchmark measures
// only the operators. Each simulated store has a contiguous part of a table.
type decodedTables struct {
	exec.TableReader
	batches map[keys.TableID][]*vector.Batch
}

func (d *decodedTables) addTable(rowCount int, columnTypes []types.Type, newRow func(index int64) row) *schema.Table {
	table := newTable(keys.TableID(100+len(d.batches)), 1, columnTypes...)
	var batch *vector.Batch
	for index := range rowCount {
		if index%vector.BatchSize == 0 {
			batch = vector.NewBatch(columnTypes)
			d.batches[table.ID] = append(d.batches[table.ID], batch)
		}
		batch.AppendRow(newRow(int64(index)))
	}
	return table
}

func (d *decodedTables) Gather(ctx context.Context, request *exec.GatherRequest, deliver func([]byte) error) error {
	batches := d.batches[request.Table.ID]
	var stores errgroup.Group
	var mutex sync.Mutex
	for store := range benchmarkStoreCount {
		remaining := batches[store*len(batches)/benchmarkStoreCount : (store+1)*len(batches)/benchmarkStoreCount]
		stores.Go(func() (err error) {
			for len(remaining) > 0 && err == nil {
				var page []byte
				if page, remaining, err = runPage(ctx, request, remaining); err == nil {
					mutex.Lock()
					err = deliver(page)
					mutex.Unlock()
				}
			}
			return err
		})
	}
	return stores.Wait()
}

func runPage(ctx context.Context, request *exec.GatherRequest, batches []*vector.Batch) (page []byte, rest []*vector.Batch, err error) {
	fragment, err := exec.PrepareFragment(ctx, request.Fragment, exec.NewBudget(0, nil))
	if err != nil {
		return nil, nil, err
	}
	var workers errgroup.Group
	var nextBatch atomic.Int64
	for range max(runtime.GOMAXPROCS(0)/benchmarkStoreCount, 1) {
		workers.Go(func() error {
			worker := fragment.NewWorker()
			for !fragment.IsPageFull(benchmarkPageSize) && int(nextBatch.Load()) < len(batches) {
				end := int(nextBatch.Add(batchesPerMorsel))
				for index := end - batchesPerMorsel; index < min(end, len(batches)); index++ {
					if err := worker.Push(batches[index]); err != nil {
						return err
					}
				}
			}
			return worker.Finish()
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, nil, err
	}
	page, err = fragment.Finish()
	return page, batches[min(int(nextBatch.Load()), len(batches)):], err
}

func getCPUNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

func (d *decodedTables) runBenchmark(b *testing.B, root *plan.Node, rowCount int) {
	b.ReportAllocs()
	root = plan.Distribute(root)
	options := exec.Options{Environment: &expr.Environment{}, Tables: d}
	runtime.GC()
	start := getCPUNanoseconds(b)
	for b.Loop() {
		require.NoError(b, exec.Run(b.Context(), root, options, func(*vector.Batch) error { return nil }))
	}
	b.ReportMetric(float64(getCPUNanoseconds(b)-start)/float64(b.N*rowCount), "cpu-ns/row")
}

func newDecodedTables() (*decodedTables, *rand.Rand) {
	return &decodedTables{batches: map[keys.TableID][]*vector.Batch{}}, rand.New(rand.NewPCG(1, 1))
}

// BenchmarkScatteredGroups groups by a uniform key, and counts the distinct values of a clustered column.
func BenchmarkScatteredGroups(b *testing.B) {
	const rowCount = 20_000_000
	for _, groupCount := range []int64{10_000, 200_000, 2_000_000} {
		tables, random := newDecodedTables()
		scan := newScan(tables.addTable(rowCount, []types.Type{types.Int8, types.Int8}, func(index int64) row {
			return row{types.NewInt(index / 2000), types.NewInt(random.Int64N(groupCount))}
		}))
		columns := scan.ListColumns()
		for _, isDistinct := range []bool{false, true} {
			call := newAggregateCall("count", columns[0])
			call.IsDistinct = isDistinct
			grouped := plan.NewDistributedAggregate(scan, plan.Aggregate{GroupBy: columns[1:], Calls: []plan.AggregateCall{newAggregateCall("count"), call}})
			outputs := grouped.ListColumns()
			root := plan.NewTopN(grouped, []plan.SortKey{{Expr: outputs[1], IsDescending: true}, {Expr: outputs[0]}}, plan.Limit{Count: newInt(100)})
			b.Run(fmt.Sprintf("groups=%d/distinct=%t", groupCount, isDistinct), func(b *testing.B) { tables.runBenchmark(b, root, rowCount) })
		}
	}
}

// BenchmarkClusteredGroups sums by a key prefix, and joins the sums with a table that has one row per key.
func BenchmarkClusteredGroups(b *testing.B) {
	const rowCount, groupCount = 40_000_000, 2_000_000
	tables, random := newDecodedTables()
	pair := []types.Type{types.Int8, types.Int8}
	var key int64
	details := newScan(tables.addTable(rowCount, pair, func(int64) row {
		if random.IntN(rowCount/groupCount) == 0 {
			key++
		}
		return row{types.NewInt(key), types.NewInt(random.Int64N(100_000))}
	}))
	masters := newScan(tables.addTable(groupCount, pair, func(index int64) row { return newIntRow(index, random.Int64N(100_000)) }))
	columns := details.ListColumns()
	sums := plan.NewDistributedAggregate(details, plan.Aggregate{GroupBy: columns[:1], Calls: []plan.AggregateCall{newAggregateCall("sum", columns[1])}})
	joined := plan.NewJoin(plan.NewGather(masters), sums, plan.Join{Kind: plan.LeftJoin, LeftKeys: columns[:1], RightKeys: columns[:1]})
	tables.runBenchmark(b, plan.NewFilter(joined, newOperator("=", joined.ListColumns()[1], joined.ListColumns()[3])), rowCount)
}

// BenchmarkBroadcastJoin groups by a column of a small table that matches half of the rows.
func BenchmarkBroadcastJoin(b *testing.B) {
	const rowCount, keyCount = 20_000_000, 10_000
	tables, random := newDecodedTables()
	facts := newScan(tables.addTable(rowCount, []types.Type{types.Int8, types.Int8}, func(index int64) row {
		return row{types.NewInt(index / (rowCount / keyCount)), types.NewInt(random.Int64N(100_000))}
	}))
	labels := newScan(tables.addTable(keyCount/2, []types.Type{types.Int8, types.Text}, func(index int64) row {
		return row{types.NewInt(2 * index), types.NewString(fmt.Sprint("label ", random.IntN(20)))}
	}))
	key := facts.ListColumns()[:1]
	joined := plan.NewJoin(facts, plan.NewGather(labels), plan.Join{LeftKeys: key, RightKeys: key})
	columns := joined.ListColumns()
	tables.runBenchmark(b, plan.NewDistributedAggregate(joined,
		plan.Aggregate{GroupBy: columns[3:], Calls: []plan.AggregateCall{newAggregateCall("sum", columns[1])}}), rowCount)
}

// BenchmarkSmallAggregate measures the fixed cost of a query with one fragment.
func BenchmarkSmallAggregate(b *testing.B) {
	const rowCount = 20
	tables, _ := newDecodedTables()
	scan := newScan(tables.addTable(rowCount, []types.Type{types.Int8, types.Int8}, func(index int64) row { return newIntRow(index, index%3) }))
	columns := scan.ListColumns()
	tables.runBenchmark(b, sortByAllColumns(plan.NewDistributedAggregate(scan,
		plan.Aggregate{GroupBy: columns[1:], Calls: []plan.AggregateCall{newAggregateCall("sum", columns[0])}})), rowCount)
}
