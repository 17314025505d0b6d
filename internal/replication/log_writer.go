package replication

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/replication/raftlog"
	"tessel/internal/syncutil"
)

// logWriter is the group commit of all Raft logs. Workers add to a shared batch and continue; one
// goroutine syncs the batch and then releases the messages that depend on it.
//
// Logs and applied data share the engine's write-ahead log, and an entry is applied only after it was
// synced. So a crash keeps a prefix of the applied batches, and the log of everything after it.
type logWriter struct {
	host            *Host
	nonEmpty        syncutil.Signal
	isCheckpointDue syncutil.Signal
	// syncStart is the tick at which the current sync began, or 0.
	syncStart atomic.Int64
	// lastSyncStart and previousSyncStart are the ticks at which the latest two syncs began.
	lastSyncStart, previousSyncStart atomic.Int64
	// lastSyncDuration is the time.Duration of the last completed sync.
	lastSyncDuration atomic.Int64

	mutex       sync.Mutex
	batch       *pebble.Batch
	completions []logCompletion
	journal     raftlog.Journal[*Replica]
}

// logCompletion is what happens after a write and all earlier ones are durable. All fields are optional.
type logCompletion struct {
	remote []envelope
	// replica is told of the completion, and receives local.
	replica *Replica
	local   []*raftpb.Message
	done    syncutil.Signal
	// isPassive lets the write wait for the next sync, instead of starting one.
	isPassive bool
	// entrySize is the write's part of Host.appendBacklogSize.
	entrySize int64
}

func (w *logWriter) initialize(host *Host, sequences []raftlog.Sequence) {
	w.host, w.nonEmpty, w.isCheckpointDue, w.batch = host, syncutil.NewSignal(), syncutil.NewSignal(), host.config.Engine.NewBatch()
	w.journal = raftlog.NewJournal[*Replica](host.incarnation, sequences, host.entryFiles)
}

// finishRecordLocked moves the next record into the batch.
func (w *logWriter) finishRecordLocked() {
	isCheckpointDue, err := w.journal.FinishRecord(w.batch)
	if mustSucceed(err, "write a journal record"); isCheckpointDue {
		w.isCheckpointDue.Notify()
	}
}

// startRecord returns a sequence that is above those of all earlier appends, and at most those of later ones.
func (w *logWriter) startRecord() raftlog.Sequence {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.finishRecordLocked()
	return w.journal.GetNextSequence()
}

// takeCheckpoint returns the part of the journal since the last call.
func (w *logWriter) takeCheckpoint() checkpoint {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.finishRecordLocked()
	select {
	case <-w.isCheckpointDue:
	default:
	}
	return w.journal.TakeCheckpoint()
}

// write calls addWrites with the mutex held.
func (w *logWriter) write(addWrites func(*logWriter), completion logCompletion) {
	w.mutex.Lock()
	addWrites(w)
	w.completions = append(w.completions, completion)
	w.mutex.Unlock()
	if !completion.isPassive {
		w.nonEmpty.Notify()
	}
}

// requestSync starts a sync even if there is nothing to write. done may be nil.
func (w *logWriter) requestSync(done syncutil.Signal) {
	w.write(func(w *logWriter) { mustSucceed(w.batch.LogData(nil, nil), "request a sync") }, logCompletion{done: done})
}

// sync waits until all earlier log writes and all batches committed to the engine are durable.
func (w *logWriter) sync(ctx context.Context) error {
	done := syncutil.NewSignal()
	w.requestSync(done)
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-w.host.ctx.Done():
		return errClosed
	}
}

// isBusy reports whether syncs are so frequent that a background write can expect one before the next tick.
func (w *logWriter) isBusy(now tick) bool {
	return tick(w.lastSyncStart.Load()) >= now-1 && tick(w.previousSyncStart.Load()) >= now-2
}

// getSyncTicks returns the duration of the current sync, or 0.
func (w *logWriter) getSyncTicks(now tick) tick {
	if start := tick(w.syncStart.Load()); start != 0 {
		return now - start
	}
	return 0
}

// estimateSyncTicks returns the whole ticks of syncCount syncs as long as the last or the current one, each up to diskStallTicks.
func (w *logWriter) estimateSyncTicks(now tick, syncCount int64) tick {
	lastTicks := tick(time.Duration(syncCount*w.lastSyncDuration.Load()) / tickInterval)
	return min(max(lastTicks, tick(syncCount)*(w.getSyncTicks(now)-1)), tick(syncCount)*diskStallTicks)
}

func (w *logWriter) isStalled(now tick) bool { return w.getSyncTicks(now) > diskStallTicks }

func (w *logWriter) run() {
	h := w.host
	output := dispatcher{host: h}
	var completions []logCompletion
	for w.nonEmpty.Wait(h.ctx) {
		batch := h.config.Engine.NewBatch()
		w.mutex.Lock()
		w.finishRecordLocked()
		var syncCount uint64
		if !w.batch.Empty() {
			var err error
			syncCount, err = h.disk.CountSync(w.batch)
			mustSucceed(err, "count a sync")
		}
		batch, w.batch = w.batch, batch
		completions, w.completions = w.completions, completions[:0]
		w.mutex.Unlock()

		isEmpty, start := batch.Empty(), time.Now()
		if w.syncStart.Store(int64(h.getTick())); !isEmpty {
			w.previousSyncStart.Store(w.lastSyncStart.Swap(w.syncStart.Load()))
		}
		h.config.Engine.WaitBeforeSync()
		commitBatch(batch, pebble.Sync)
		if w.syncStart.Store(0); !isEmpty {
			mustSucceed(h.disk.WriteSyncCounter(syncCount), "write the shared-memory sync counter")
			duration := time.Since(start)
			w.lastSyncDuration.Store(int64(duration))
			h.metrics.syncSeconds.Observe(duration.Seconds())
		}

		var entrySize int64
		for _, completion := range completions {
			entrySize += completion.entrySize
			for i := range completion.remote {
				output.send(&completion.remote[i])
			}
			if replica := completion.replica; replica != nil && replica.inbox.pushLogCompletion(completion.local) {
				output.schedule(replica)
			}
			completion.done.Notify()
		}
		h.appendBacklogSize.Add(-entrySize)
		clear(completions)
		output.flush()
	}
}
