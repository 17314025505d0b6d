package storage

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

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
	// eventTime is when Pebble has last reported a change of its memtables or files.
	eventTime timeutil.AtomicTime

	mutex                        sync.Mutex
	sampleTime                   time.Time
	memTableCount, sublevelCount int
}

// listenTo makes listener report the events that change the backlog.
func (b *backlog) listenTo(listener *pebble.EventListener) {
	recordEvent := func() { b.eventTime.Store(time.Now()) }
	listener.WALCreated = func(pebble.WALCreateInfo) { recordEvent() }
	listener.FlushEnd = func(pebble.FlushInfo) { recordEvent() }
	listener.CompactionEnd = func(pebble.CompactionInfo) { recordEvent() }
	listener.TableIngested = func(pebble.TableIngestInfo) { recordEvent() }
}

// WaitForBacklog waits for a bounded time while the backlog is at limit, and reports whether it did.
func (e *Engine) WaitForBacklog(ctx context.Context, limit BacklogLimit) (hasWaited bool) {
	for start := time.Now(); e.isBehind(limit) && time.Since(start) < maxBacklogWait && timeutil.Sleep(ctx, backlogSampleInterval); {
		hasWaited = true
	}
	return hasWaited
}

func (e *Engine) isBehind(limit BacklogLimit) bool {
	b := e.backlog
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A new log precedes its memtable, so one sample after an event would not do.
	if time.Since(b.sampleTime) >= backlogSampleInterval && b.sampleTime.Before(b.eventTime.Load().Add(maxBacklogWait)) {
		metrics := e.Metrics()
		b.sampleTime = time.Now()
		b.memTableCount, b.sublevelCount = int(metrics.MemTable.Size/e.Options.MemTableSize), int(metrics.Levels[0].Sublevels)
		// Pebble compacts by the overlap of files. Ascending keys stack many sublevels that hardly overlap, and no wait would end that.
		if metrics.Compact.NumInProgress == 0 && metrics.Levels[0].FillFactor < 1 {
			b.sublevelCount = 0
		}
	}
	return b.memTableCount >= limit.MemTableCount || b.sublevelCount >= e.getSublevelLimit(limit)
}
