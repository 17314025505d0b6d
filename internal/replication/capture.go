package replication

import (
	"cmp"
	"slices"

	"tessel/internal/protocol"
)

// Capture rejects the reads whose replica has changed its epoch, is frozen or was removed, and calls
// capture while none of the others is between committing a batch and publishing it. capture takes an
// engine snapshot or iterator and the machines' published state. It must be quick and must not block.
// reads may be in any order and may repeat a replica.
func (h *Host) Capture(reads []Read, capture func()) {
	replicas := make([]*Replica, 0, len(reads))
	for i := range reads {
		if reads[i].Err == nil {
			replicas = append(replicas, reads[i].Replica)
		}
	}
	// A common order prevents a deadlock among captures that queue behind waiting writers.
	// No writer holds two view mutexes, so any common order will do.
	slices.SortFunc(replicas, func(a, b *Replica) int { return cmp.Compare(a.sequence, b.sequence) })
	replicas = slices.Compact(replicas)
	for _, r := range replicas {
		r.viewMutex.RLock()
	}
	defer func() {
		for _, r := range replicas {
			r.viewMutex.RUnlock()
		}
	}()
	for i := range reads {
		if read := &reads[i]; read.Err == nil {
			r := read.Replica
			read.Err = r.checkServing(protocol.Epoch(read.Region.Epoch))
			read.Attributes, read.AppliedIndex = r.attributes, r.appliedIndex
		}
	}
	capture()
}
