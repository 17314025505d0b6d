package batch

import "time"

// A gateway logs where the time of a commit went if that has taken slowCommitDuration, at most once in slowCommitLogInterval.
const slowCommitDuration, slowCommitLogInterval = 200 * time.Millisecond, time.Second

// recordMetrics takes the members of one decision.
func (b *batch) recordMetrics(members []*member) {
	metrics, now := &b.Coordinator.Metrics, time.Now()
	for _, finished := range members {
		if finished.settleTime.IsZero() {
			continue // The batch has sent nothing.
		} else if finished.err != nil && len(b.members) > 1 {
			metrics.ExcludedMembers.Inc()
		}
		queueDuration, prewriteDuration, decisionDuration := b.sendTime.Sub(finished.queueTime), finished.settleTime.Sub(b.sendTime), now.Sub(finished.settleTime)
		metrics.QueueSeconds.Observe(queueDuration.Seconds())
		metrics.PrewriteSeconds.Observe(prewriteDuration.Seconds())
		metrics.DecisionSeconds.Observe(decisionDuration.Seconds())
		if now.Sub(finished.queueTime) >= slowCommitDuration {
			b.queue.slowCommitLog.Do(func() {
				var primaryStoreID uint64
				if region := b.Coordinator.Router.Snapshot().Find(b.PrimaryKey); region != nil {
					primaryStoreID = uint64(region.Leader)
				}
				b.Coordinator.Logger.Info("slow commit", "queue", queueDuration, "prewrite", prewriteDuration, "decision", decisionDuration,
					"slowest_store", uint64(finished.lastStoreID), "primary_store", primaryStoreID, "has_committed", finished.err == nil)
			})
		}
	}
}
