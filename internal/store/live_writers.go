package store

import (
	"maps"
	"sync"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/txn"
)

// liveWriterTable has the transactions whose gateways have said, within txn.LockTTL, that they are
// still committing. It only delays the sweeper. The zero value is empty.
type liveWriterTable struct {
	mutex sync.Mutex
	// noticeTimes is by start_ts.
	noticeTimes map[protocol.Timestamp]time.Time
}

func (t *liveWriterTable) add(startTimestamps []uint64) {
	if len(startTimestamps) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.noticeTimes == nil {
		t.noticeTimes = map[protocol.Timestamp]time.Time{}
	}
	for _, startTS := range startTimestamps {
		t.noticeTimes[protocol.Timestamp(startTS)] = time.Now()
	}
}

func (t *liveWriterTable) contains(startTS protocol.Timestamp) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isLive := t.noticeTimes[startTS]
	return isLive
}

func (t *liveWriterTable) removeExpired() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.noticeTimes, func(_ protocol.Timestamp, noticeTime time.Time) bool { return time.Since(noticeTime) >= txn.LockTTL })
}
