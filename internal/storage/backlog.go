package storage

import (
	"context"
	"sync"
	"time"

	"tessel/internal/timeutil"
)

// Pebble stops all writes when its flushes or compactions fall far behind. That stops the Raft log too, so
// the node looks like one with a failed disk. Writers of new data therefore wait earlier.

const (
	// Pebble stops at these counts of full memtables and of sublevels in level 0.
	stopMemTableCount = 6
	stopSublevelCount = 200

	backlogSampleInterval = 20 * time.Millisecond
	// maxBacklogWait keeps a transaction's other locks from expiring, and bounds the delay of a small write.
	maxBacklogWait = time.Second
)

// BacklogLimit is the backlog from which a writer waits.
type BacklogLimit struct {
	MemTableCount, SublevelCount int
	// ValueBytes bounds the size of each value of the write. Large values lower SublevelCount.
	ValueBytes int
}

// getSublevelLimit keeps one value for each sublevel within half the size of the cache. A large value is a block of its
// own, and each iterator and compaction holds a block of every sublevel. Below the threshold, no compaction need be due.
func (e *Engine) getSublevelLimit(limit BacklogLimit) int {
	fittingCount := int(e.Options.CacheSize / 2 / int64(max(limit.ValueBytes, 1)))
	return min(limit.SublevelCount, max(fittingCount, e.Options.L0CompactionThreshold+1))
}

// backlog caches how far the engine is behind, because Pebble's metrics are expensive.
type backlog struct {
	mutex                        sync.Mutex
	sampleTime                   time.Time
	memTableCount, sublevelCount int
}

// WaitForBacklog waits for a bounded time while the backlog is at limit, and reports whether it did.
func (e *Engine) WaitForBacklog(ctx context.Context, limit BacklogLimit) (hasWaited bool) {
	for start := time.Now(); e.isBehind(limit) && time.Since(start) < maxBacklogWait && timeutil.Sleep(ctx, backlogSampleInterval); {
		hasWaited = true
	}
	return hasWaited
}

func (e *Engine) isBehind(limit BacklogLimit) bool {
	b := &e.backlog
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if time.Since(b.sampleTime) >= backlogSampleInterval {
		metrics := e.Metrics()
		b.sampleTime = time.Now()
		b.memTableCount, b.sublevelCount = int(metrics.MemTable.Size/e.Options.MemTableSize), int(metrics.Levels[0].Sublevels)
	}
	return b.memTableCount >= limit.MemTableCount || b.sublevelCount >= e.getSublevelLimit(limit)
}
