package distributor

import (
	"fmt"
	"sync"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// statistics sums the responses of one gather, for EXPLAIN ANALYZE. It is safe for concurrent use.
type statistics struct {
	mutex sync.Mutex
	// stores is nil unless the statistics are requested.
	stores       map[protocol.NodeID]struct{}
	requestCount int
	// retryCount counts the requests that failed or were rejected in part, and hedgeCount those that a hedge replaced.
	retryCount, hedgeCount int
	coordinatedCount       int
	totals                 protocol.FragmentStatistics
}

func (s *statistics) record(group routing.SpanGroup, response *protocol.FragmentStatistics, isRetried bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stores == nil {
		return
	}
	for _, batch := range group.Batches {
		s.stores[batch.Store.ID] = struct{}{}
	}
	s.requestCount++
	if isRetried {
		s.retryCount++
	}
	if group.IsDelegated() {
		s.coordinatedCount++
	}
	s.totals.Add(response)
}

func (s *statistics) recordHedge() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hedgeCount++
}

func (s *statistics) annotate(addLine func(string)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	totals := &s.totals
	addLine(fmt.Sprintf("Regions: %d  Stores: %d  Requests: %d  Epoch retries: %d", totals.RegionCount, len(s.stores), s.requestCount, s.retryCount))
	if s.coordinatedCount+s.hedgeCount > 0 {
		addLine(fmt.Sprintf("Requests to coordinators: %d  Replaced by hedges: %d  Deferred rows: %d", s.coordinatedCount, s.hedgeCount, totals.DeferredRowCount))
	}
	addLine(fmt.Sprintf("Locks met: %d  Barrier wait: %.3f ms", totals.LockCount, time.Duration(totals.BarrierWaitNanoseconds).Seconds()*1000))
	addLine(fmt.Sprintf("Rows from segments: %d  Rows from row store: %d", totals.SegmentRowCount, totals.RowStoreRowCount))
}
