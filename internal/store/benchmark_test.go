package store_test

import (
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/mvcc/mvcctest"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/server"
	"tessel/internal/testcluster"
	"tessel/internal/txn/txntest"
)

const (
	benchmarkTick         = 40 * time.Millisecond
	benchmarkGatewayCount = 20
	// outcomeDelayTicks is the number of requests between a prewrite and its outcome.
	outcomeDelayTicks = 3
	// regionRowCount is the distance between the first rows of two regions.
	regionRowCount = 1 << 32
)

// writeBenchmark sends three stores the requests of their owner.
type writeBenchmark struct {
	*testcluster.Cluster
	mvcctest.CounterCodec
	b      *testing.B
	random *rand.Rand
	// failureCount is not 0 if meta has moved a leader.
	failureCount int
	// pendingBatches has, for each recent tick, the batches without an outcome.
	pendingBatches [][]pendingBatch
}

type pendingBatch struct {
	startTS uint64
	storeID protocol.NodeID
}

// startWriteBenchmark starts a cluster on the real disk. The first row of each region is a counter.
func startWriteBenchmark(b *testing.B, regionCount int) *writeBenchmark {
	// Cleanups run in reverse order, so the directory outlives the nodes.
	directory := b.TempDir()
	cluster := testcluster.Start(b, testcluster.Options{MetaCount: 1, RegionSize: 64 << 30, ConfigureNode: func(config *server.Config) {
		config.FS, config.DataDir, config.MemoryLimit = vfs.Default, filepath.Join(directory, config.Name), 1100<<20
	}})
	w := &writeBenchmark{Cluster: cluster, CounterCodec: mvcctest.NewCounterCodec(), b: b, random: rand.New(rand.NewPCG(1, 2))}
	transaction, err := w.Transactions.Begin(b.Context())
	require.NoError(b, err)
	var firstKeys []keys.Key
	for i := range regionCount {
		firstKeys = append(firstKeys, txntest.EncodeKey(i*regionRowCount))
		require.NoError(b, transaction.Put(firstKeys[i], w.EncodeRow(0)))
	}
	require.NoError(b, w.Meta.SplitAt(b.Context(), firstKeys...))
	_, err = transaction.Commit(b.Context(), nil)
	require.NoError(b, err)
	time.Sleep(3 * time.Second) // Meta balances the leaders.
	return w
}

// sendRequests sends the leader of each list its prewrite, and the outcomes that are due. A list lies in one region.
func (w *writeBenchmark) sendRequests(mutationLists [][]byte) {
	now, err := w.Meta.GetTimestamp(w.b.Context())
	require.NoError(w.b, err)
	requests := map[protocol.NodeID]*protocol.BatchWrites{}
	getRequest := func(storeID protocol.NodeID) *protocol.BatchWrites {
		if requests[storeID] == nil {
			requests[storeID] = &protocol.BatchWrites{TimeoutNanoseconds: int64(10 * time.Second), TickNanoseconds: int64(benchmarkTick)}
		}
		return requests[storeID]
	}
	if len(w.pendingBatches) == outcomeDelayTicks {
		for i, order := range w.random.Perm(len(w.pendingBatches[0])) {
			batch := w.pendingBatches[0][order]
			request := getRequest(batch.storeID)
			request.Outcomes = append(request.Outcomes, &protocol.Resolution{StartTs: batch.startTS, CommitTs: uint64(now) - uint64(i) - 1})
		}
		w.pendingBatches = w.pendingBatches[1:]
	}
	var batches []pendingBatch
	for i, encoded := range mutationLists {
		mutations, err := mvcc.ParseMutationList(encoded)
		require.NoError(w.b, err)
		batch := pendingBatch{startTS: uint64(now) + uint64(i), storeID: w.Router.Snapshot().Find(mutations.GetKey(0)).Leader}
		request := getRequest(batch.storeID)
		batches, request.Prewrites = append(batches, batch), append(request.Prewrites, &protocol.Prewrite{
			StartTs: batch.startTS, Priority: batch.startTS, PrimaryKey: keys.Min, ExpiryTs: uint64(now.Add(time.Minute)), Mutations: encoded,
		})
	}
	w.pendingBatches = append(w.pendingBatches, batches)
	for storeID, request := range requests {
		response, err := routing.Call(w.b.Context(), w.Router.GetStore(storeID), protocol.StoreWriteBatches, request)
		require.NoError(w.b, err)
		for _, result := range response.Results {
			w.failureCount += len(result.Failures)
		}
	}
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// run sends the requests of each tick, and reports the cost of one row on one replica, the client's share included.
func (w *writeBenchmark) run(rowsPerTick int, makeMutationLists func(tickIndex int) [][]byte) {
	var startStats, endStats runtime.MemStats
	runtime.ReadMemStats(&startStats)
	startTime, ticker := getProcessCPUTime(w.b), time.NewTicker(benchmarkTick)
	defer ticker.Stop()
	for i := 0; w.b.Loop(); i++ {
		<-ticker.C
		w.sendRequests(makeMutationLists(i))
	}
	replicaRowCount := float64(3 * rowsPerTick * w.b.N)
	w.b.ReportMetric(float64((getProcessCPUTime(w.b)-startTime).Microseconds())/replicaRowCount, "cpu-µs/replica-row")
	runtime.ReadMemStats(&endStats)
	w.b.ReportMetric(float64(w.failureCount), "failures")
	w.b.ReportMetric(float64(endStats.TotalAlloc-startStats.TotalAlloc)/replicaRowCount, "B/replica-row")
	w.b.ReportMetric(float64(endStats.Mallocs-startStats.Mallocs)/replicaRowCount, "allocs/replica-row")
}

func (w *writeBenchmark) newInsertion(row int) mvcc.Mutation {
	value := make([]byte, 0, 136)
	for len(value) < cap(value) {
		value = append(value, 'a'+byte(len(value)*row%23))
	}
	return mvcc.Mutation{Key: txntest.EncodeKey(row), Value: value, MustNotExist: true, Member: w.random.Uint32N(500)}
}

// BenchmarkHotRegion appends 20,000 rows a second to one region, from batches whose keys interleave.
// Run it with a fixed count, such as -benchtime 250x.
func BenchmarkHotRegion(b *testing.B) {
	const rowsPerTick = 800
	w := startWriteBenchmark(b, 1)
	w.run(rowsPerTick, func(tickIndex int) [][]byte {
		lists := make([][]byte, benchmarkGatewayCount)
		for i := range rowsPerTick {
			list := &lists[w.random.IntN(len(lists))]
			*list = mvcc.AppendMutation(*list, w.newInsertion(1+tickIndex*rowsPerTick+i))
		}
		return lists
	})
}

// BenchmarkHotRow increments one row 20,000 times a second, in one combined lock for each batch.
func BenchmarkHotRow(b *testing.B) {
	w := startWriteBenchmark(b, 1)
	increment, err := mvcc.CombineIncrements(slices.Repeat([]mvcc.Mutation{{Key: txntest.EncodeKey(0), Value: w.EncodeDeltas(1)}}, 40))
	require.NoError(b, err)
	lists := slices.Repeat([][]byte{mvcc.AppendMutation(nil, increment)}, benchmarkGatewayCount)
	w.run(len(lists), func(int) [][]byte { return lists })
}

// BenchmarkColdRegions writes nine insertions and six increments a tick to random regions out of 150.
func BenchmarkColdRegions(b *testing.B) {
	const regionCount, rowsPerTick = 150, 15
	w := startWriteBenchmark(b, regionCount)
	w.run(rowsPerTick, func(tickIndex int) (lists [][]byte) {
		for i, region := range w.random.Perm(regionCount)[:rowsPerTick] {
			mutation := w.newInsertion(region*regionRowCount + 1 + tickIndex)
			if i%5 < 2 {
				mutation = mvcc.Mutation{Key: txntest.EncodeKey(region * regionRowCount), Kind: mvcc.KindIncrement, Value: w.EncodeDeltas(1)}
			}
			lists = append(lists, mvcc.AppendMutation(nil, mutation))
		}
		return lists
	})
}
