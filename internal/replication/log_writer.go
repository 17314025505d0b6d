package replication

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
)

// logWriter is the group commit of all Raft logs. Workers add to a shared batch and continue; one
// goroutine syncs the batch and then releases the messages that depend on it.
//
// Logs and applied data share the engine's write-ahead log, and an entry is applied only after it was
// synced. So a crash keeps a prefix of the applied batches, and the log of everything after it.
type logWriter struct {
	host     *Host
	nonEmpty signal
	// syncStart is the tick at which the current sync began, or 0.
	syncStart atomic.Int64

	mutex       sync.Mutex
	batch       *pebble.Batch
	completions []logCompletion
}

// logCompletion is what happens after a write and all earlier ones are durable. All fields are optional.
type logCompletion struct {
	remote []envelope
	// replica is told of the completion, and receives local.
	replica *Replica
	local   []*raftpb.Message
	done    signal
}

func (w *logWriter) initialize(host *Host) {
	w.host, w.nonEmpty, w.batch = host, newSignal(), host.config.Engine.NewBatch()
}

func (w *logWriter) write(addWrites func(*pebble.Batch), completion logCompletion) {
	w.mutex.Lock()
	addWrites(w.batch)
	w.completions = append(w.completions, completion)
	w.mutex.Unlock()
	w.nonEmpty.notify()
}

// sync waits until all earlier log writes and all batches committed to the engine are durable.
func (w *logWriter) sync(ctx context.Context) error {
	done := newSignal()
	w.write(func(batch *pebble.Batch) {
		mustSucceed(batch.LogData(nil, nil), "request a sync")
	}, logCompletion{done: done})
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-w.host.ctx.Done():
		return errClosed
	}
}

func (w *logWriter) isStalled(now tick) bool {
	start := tick(w.syncStart.Load())
	return start != 0 && now-start > diskStallTicks
}

func (w *logWriter) run() {
	h := w.host
	output := dispatcher{host: h}
	var completions []logCompletion
	for w.nonEmpty.wait(h.ctx) {
		batch := h.config.Engine.NewBatch()
		w.mutex.Lock()
		batch, w.batch = w.batch, batch
		completions, w.completions = w.completions, completions[:0]
		w.mutex.Unlock()

		if !batch.Empty() {
			h.metrics.logSyncs.Inc()
		}
		w.syncStart.Store(int64(h.getTick()))
		commitBatch(batch, pebble.Sync)
		w.syncStart.Store(0)

		for _, completion := range completions {
			for i := range completion.remote {
				output.send(&completion.remote[i])
			}
			if replica := completion.replica; replica != nil {
				replica.inbox.pushLogCompletion(completion.local)
				output.schedule(replica)
			}
			completion.done.notify()
		}
		clear(completions)
		output.flush()
	}
}
