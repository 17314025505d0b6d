package store

import (
	"context"
	"maps"
	"sync"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

// liveWriterTable has the transactions whose gateways have shown, within timeouts.LockTTL, that they are
// still committing. It only delays their expiry. The zero value is empty.
//
// It counts its own intervals instead of reading a clock, so that a store that is starved of CPU, or a
// jump of the oracle's time, does not pass for the silence of a gateway.
type liveWriterTable struct {
	mutex sync.Mutex
	// elapsed is the sum of the intervals that runExpiry has counted.
	elapsed time.Duration
	// noticeTimes has, by start_ts, the value of elapsed at the last notice.
	noticeTimes map[protocol.Timestamp]time.Duration
}

func (t *liveWriterTable) add(startTimestamps ...uint64) {
	if len(startTimestamps) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.noticeTimes == nil {
		t.noticeTimes = map[protocol.Timestamp]time.Duration{}
	}
	for _, startTS := range startTimestamps {
		t.noticeTimes[protocol.Timestamp(startTS)] = t.elapsed
	}
}

func (t *liveWriterTable) contains(startTS protocol.Timestamp) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isLive := t.noticeTimes[startTS]
	return isLive
}

// runExpiry removes the expired notices, until ctx ends.
func (t *liveWriterTable) runExpiry(ctx context.Context) {
	for timeutil.Sleep(ctx, timeouts.LockResolverInterval) {
		t.mutex.Lock()
		t.elapsed += timeouts.LockResolverInterval
		maps.DeleteFunc(t.noticeTimes, func(_ protocol.Timestamp, noticeTime time.Duration) bool {
			return t.elapsed-noticeTime >= timeouts.LockTTL
		})
		t.mutex.Unlock()
	}
}
