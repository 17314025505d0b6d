package replication

import (
	"time"

	"tessel/internal/timeutil"
)

// deferralInterval is the longest wait of a deferrable proposal for another proposal of its region.
const deferralInterval = 20 * time.Millisecond

// runDeferredProposals releases the deferrable proposals of all regions at multiples of deferralInterval
// on the wall clock. Their appends then share frames, and on every node an fsync.
func (h *Host) runDeferredProposals() {
	output := dispatcher{host: h}
	for h.deferred.nonEmpty.wait(h.ctx) {
		if !timeutil.Sleep(h.ctx, deferralInterval-time.Duration(time.Now().UnixNano())%deferralInterval) {
			return
		}
		for _, r := range h.deferred.takeAll() {
			r.mutex.Lock()
			if r.proposals.isDeferred {
				r.proposals.isDeferred = false
				output.schedule(r)
			}
			r.mutex.Unlock()
		}
		output.flush()
	}
}
