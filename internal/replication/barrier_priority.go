package replication

// On a saturated store, a replica waits in the scheduler's queue for hundreds of milliseconds, and on one core its worker has a
// low priority. But a scan waits for one follower's backlog, and all scans for one decision. So a late barrier runs its replicas itself.

// expediteWaits processes, on a goroutine of its own, the queued replicas of the waits that are pending. It does nothing
// while another barrier's are being processed.
func (h *Host) expediteWaits(waits []barrierWait) {
	var replicas []*Replica
	for i := range waits {
		if w := &waits[i]; w.outcome.Load() == waitPending && w.replica.schedulingState.Load() == queued {
			replicas = append(replicas, w.replica)
		}
	}
	if len(replicas) == 0 || !h.scheduler.isExpediting.CompareAndSwap(false, true) {
		return
	}
	h.startTask(func() {
		defer h.scheduler.isExpediting.Store(false)
		w := worker{output: dispatcher{host: h}}
		defer w.flush()
		for _, r := range replicas {
			if r.ownership.TryAcquire() {
				w.process(r)
				r.releaseOwnership()
			}
		}
	})
}
