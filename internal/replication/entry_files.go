package replication

import (
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/replication/raftlog"
	"tessel/internal/storage"
)

// WriteFile returns a Proposal.File with content. It waits for the disk, so that the log need not hold content.
// It does not wait for free space, because the caller holds a request that another leader could serve.
func (h *Host) WriteFile(content []byte) raftlog.File {
	file := raftlog.NewFile(content)
	h.writeEntryFile(file, storage.DiscardableCategory)
	return file
}

func (h *Host) writeEntryFile(file raftlog.File, category vfs.DiskWriteCategory) {
	if err := h.entryFiles.Write(file, category); err != nil {
		h.config.Logger.Warn("cannot write the file of a log entry", "error", err)
	}
}

// deliverEnvelope passes an envelope from a peer to the inbox. It returns false if the replica is stopped.
func (r *Replica) deliverEnvelope(e envelope) bool {
	if e.entrySize = sumEntrySizes(e.message.Entries, math.MaxInt); !r.admitAppend(e.message, e.entrySize) {
		return true
	}
	isOpen, isFirstHeld := r.inbox.pushOrHoldEnvelope(e, slices.ContainsFunc(e.message.Entries, raftlog.HasFile))
	if isFirstHeld {
		r.host.startTask(func() { r.releaseHeldEnvelopes(e) })
	}
	return isOpen
}

// releaseHeldEnvelopes writes the files of each held envelope, starting with first, and then lets Raft have it.
func (r *Replica) releaseHeldEnvelopes(first envelope) {
	for e, hasNext := first, true; hasNext; r.schedule() {
		for _, entry := range e.message.Entries {
			if raftlog.HasFile(entry) {
				_, file := raftlog.DecodeFileEntry(entry.Data)
				r.host.writeEntryFile(file, vfs.WriteCategoryUnspecified)
			}
		}
		e, hasNext = r.inbox.releaseFirstHeld()
	}
}

// removeUnusedEntryFiles follows the deletion of prefix.
func (h *Host) removeUnusedEntryFiles(prefix checkpoint) {
	if err := h.entryFiles.RemoveUnused(prefix.EndSequence, func() error { return h.logWriter.sync(h.ctx) }); err != nil && h.ctx.Err() == nil {
		h.config.Logger.Warn("cannot remove the files of old log entries", "error", err)
	}
}
