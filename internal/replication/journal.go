package replication

import (
	"time"

	"tessel/internal/replication/raftlog"
)

// checkpointInterval exceeds the time that a region needs to go idle, which truncates its log.
const checkpointInterval = 2 * time.Second

type checkpoint = raftlog.Checkpoint[*Replica]

// runCheckpoints deletes each prefix of the journal one interval after its end, when little of it is live.
func (h *Host) runCheckpoints() {
	ticker := time.NewTicker(checkpointInterval)
	defer ticker.Stop()
	for previous := (checkpoint{}); ; {
		select {
		case <-ticker.C:
		case <-h.logWriter.isCheckpointDue:
		case <-h.ctx.Done():
			return
		}
		next := h.logWriter.takeCheckpoint()
		if h.deleteJournalPrefix(previous) != nil {
			return
		}
		h.removeUnusedEntryFiles(previous)
		previous = next
	}
}

// deleteJournalPrefix fails only if the host is closing. All of its writes pass through the log writer,
// which keeps them in order with the appends.
func (h *Host) deleteJournalPrefix(prefix checkpoint) error {
	if prefix.IsEmpty() {
		return nil
	}
	var spilled []*Replica
	for r, lastIndex := range prefix.LastIndexes {
		r.mutex.Lock()
		if r.spillThroughLocked(lastIndex) {
			spilled = append(spilled, r)
		}
		r.mutex.Unlock()
	}
	h.logWriter.write(func(w *logWriter) { mustSucceed(prefix.DeleteRecords(w.batch), "delete journal records") }, logCompletion{})
	if len(spilled) == 0 {
		return nil
	} else if err := h.logWriter.sync(h.ctx); err != nil {
		return err
	}
	for _, r := range spilled {
		r.mutex.Lock()
		r.log.EvictSpilled(r.appliedIndex)
		r.mutex.Unlock()
	}
	return nil
}

// spillThroughLocked spills the log if an entry up to index is only in the journal, and reports whether it did.
func (r *Replica) spillThroughLocked(index uint64) bool {
	if !r.log.NeedsSpill(index) {
		return false
	}
	r.writeLocked(func(w *logWriter) {
		entryCount, err := r.log.Spill(w.batch, r.host.entryFiles)
		mustSucceed(err, "spill log entries")
		r.host.metrics.entriesSpilled.Add(float64(entryCount))
	}, logCompletion{})
	return true
}
