package replication

import (
	"cmp"
	"slices"
	"sync"

	"tessel/internal/protocol"
)

// Capture rejects the reads whose replica has changed its epoch or was removed, or is frozen and has passed no data barrier. It calls
// capture while none of the others is between committing a batch and publishing it. capture takes an
// engine snapshot or iterator and the machines' published state. It must be quick and must not block.
// reads may be in any order and may repeat a replica.
func (h *Host) Capture(reads []Read, capture func()) {
	type lock struct {
		sequence uint64
		mutex    *sync.RWMutex
	}
	locks := make([]lock, 0, len(reads))
	for i := range reads {
		if r := reads[i].Replica; reads[i].Err == nil {
			locks = append(locks, lock{r.sequence, &r.viewMutex})
		}
	}
	// A common order prevents a deadlock among captures that queue behind waiting writers.
	// No writer holds two view mutexes, so any common order will do.
	slices.SortFunc(locks, func(a, b lock) int { return cmp.Compare(a.sequence, b.sequence) })
	locks = slices.Compact(locks)
	for _, l := range locks {
		l.mutex.RLock()
	}
	defer func() {
		for _, l := range locks {
			l.mutex.RUnlock()
		}
	}()
	for i := range reads {
		if read := &reads[i]; read.Err == nil {
			r := read.Replica
			if read.Err = r.checkEpoch(protocol.Epoch(read.Region.Epoch)); read.Err == nil && !read.mayBeFrozen {
				read.Err = r.checkServing(r.epoch)
			}
			read.Attributes, read.AppliedIndex = r.attributes, r.appliedIndex
		}
	}
	capture()
}
