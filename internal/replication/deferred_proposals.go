package replication

import (
	"time"

	"tessel/internal/timeutil"
)

// A deferrable proposal waits for another proposal of its region for one to two deferralIntervals.
const deferralInterval = 20 * time.Millisecond

// runDeferredProposals releases the deferrable proposals of all regions at multiples of deferralInterval
// on the wall clock. Their appends then share frames, and on every node an fsync.
func (h *Host) runDeferredProposals() {
	output := dispatcher{host: h}
	for h.deferred.nonEmpty.Wait(h.ctx) {
		if !timeutil.Sleep(h.ctx, deferralInterval-time.Duration(time.Now().UnixNano())%deferralInterval) {
			return
		}
		for _, r := range h.deferred.takeAll() {
			r.releaseDeferredProposals(&output)
		}
		output.flush()
	}
}

func (r *Replica) releaseDeferredProposals(output *dispatcher) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	q := &r.proposals
	if q.isListed = q.isDeferred && time.Since(q.queuedSince) < deferralInterval; q.isListed {
		r.host.deferred.push(r)
	} else if q.isDeferred {
		q.isDeferred, q.queuedSince = false, time.Now()
		output.schedule(r)
	}
}
