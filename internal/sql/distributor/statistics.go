package distributor

import (
	"fmt"
	"sync"
	"time"

	"tessel/internal/protocol"
)

// statistics sums the responses of one gather, for EXPLAIN ANALYZE. It is safe for concurrent use.
type statistics struct {
	mutex        sync.Mutex
	stores       map[protocol.NodeID]struct{}
	requestCount int
	// retryCount counts the requests that failed or were rejected in part.
	retryCount         int
	regionCount        int64
	lockCount          int64
	longestBarrierWait time.Duration
	segmentRowCount    int64
	rowStoreRowCount   int64
}

func (s *statistics) record(store protocol.NodeID, response *protocol.FragmentStatistics, isRetried bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stores == nil {
		s.stores = map[protocol.NodeID]struct{}{}
	}
	s.stores[store] = struct{}{}
	s.requestCount++
	if isRetried {
		s.retryCount++
	}
	s.regionCount += response.GetRegionCount()
	s.lockCount += response.GetLockCount()
	s.longestBarrierWait = max(s.longestBarrierWait, time.Duration(response.GetBarrierWaitNanoseconds()))
	s.segmentRowCount += response.GetSegmentRowCount()
	s.rowStoreRowCount += response.GetRowStoreRowCount()
}

func (s *statistics) annotate(addLine func(string)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	addLine(fmt.Sprintf("Regions: %d  Stores: %d  Requests: %d  Epoch retries: %d", s.regionCount, len(s.stores), s.requestCount, s.retryCount))
	addLine(fmt.Sprintf("Locks met: %d  Barrier wait: %.3f ms", s.lockCount, s.longestBarrierWait.Seconds()*1000))
	addLine(fmt.Sprintf("Rows from segments: %d  Rows from row store: %d", s.segmentRowCount, s.rowStoreRowCount))
}
