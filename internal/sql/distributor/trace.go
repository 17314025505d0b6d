package distributor

import (
	"log/slog"
	"sync"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// Trace tells what the scans of one statement have waited for. The zero value is empty. It is safe for concurrent use.
type Trace struct {
	mutex sync.Mutex
	traceSummary
}

type traceSummary struct {
	requestCount, retryCount, hedgeCount, pageBytes int
	// startTime is that of the first scan. firstRequestTime follows it by the wait for a turn and the grouping of its regions.
	startTime, firstRequestTime, endTime time.Time
	// The rest describes the longest request, with its hedge.
	duration                    time.Duration
	node                        *routing.Store
	timing                      *protocol.FragmentTiming
	lockCount, rowStoreRowCount int64
}

// Reset empties the trace.
func (t *Trace) Reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.traceSummary = traceSummary{}
}

// recordRequest takes the answers to a request to node, which are none after an error. t may be nil.
func (t *Trace) recordRequest(scanStartTime, startTime time.Time, node *routing.Store, answers []*answer, isHedged bool) {
	if t == nil {
		return
	}
	var totals protocol.FragmentStatistics
	isRetried := len(answers) == 0
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, result := range answers {
		totals.Add(result.response.Statistics)
		isRetried = isRetried || len(result.rejected)+len(result.declined) > 0
		t.hedgeCount += len(result.response.HedgedAssignmentIndexes)
		t.pageBytes += len(result.response.Page)
	}
	if t.requestCount++; t.requestCount == 1 {
		t.startTime, t.firstRequestTime = scanStartTime, startTime
	}
	if isRetried {
		t.retryCount++
	}
	if isHedged {
		t.hedgeCount++
	}
	if t.endTime = time.Now(); t.endTime.Sub(startTime) >= t.duration {
		t.duration, t.node, t.timing = t.endTime.Sub(startTime), node, totals.Slowest
		t.lockCount, t.rowStoreRowCount = totals.LockCount, totals.RowStoreRowCount
	}
}

// LogValue implements slog.LogValuer. The group is empty if the statement has scanned nothing.
func (t *Trace) LogValue() slog.Value {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.requestCount == 0 {
		return slog.GroupValue()
	}
	newDuration := func(key string, nanoseconds int64) slog.Attr {
		return slog.Int64(key, time.Duration(nanoseconds).Milliseconds())
	}
	return slog.GroupValue(
		newDuration("total_ms", int64(t.endTime.Sub(t.startTime))), newDuration("queue_ms", int64(t.firstRequestTime.Sub(t.startTime))),
		slog.Int("requests", t.requestCount), slog.Int("retries", t.retryCount), slog.Int("hedges", t.hedgeCount), slog.Int("bytes", t.pageBytes),
		slog.Uint64("node", uint64(t.node.ID)), newDuration("node_ms", int64(t.duration)), newDuration("owner_ms", t.timing.GetCoordinatorNanoseconds()),
		slog.Uint64("store", t.timing.GetStoreId()), newDuration("store_ms", t.timing.GetTotalNanoseconds()),
		newDuration("barrier_ms", t.timing.GetBarrierNanoseconds()), newDuration("outcome_ms", t.timing.GetOutcomeNanoseconds()),
		newDuration("run_ms", t.timing.GetRunNanoseconds()), slog.Int64("locks", t.lockCount), slog.Int64("row_store_rows", t.rowStoreRowCount),
	)
}
