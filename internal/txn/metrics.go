package txn

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	groupSize, storeRequestSeconds                                  prometheus.Observer
	queueSeconds, prewriteSeconds, timestampSeconds, outcomeSeconds prometheus.Observer
	rejectedCommands, groupRetries, groupSplits                     prometheus.Counter
	wideBatches, partitionedBatches, windowWaits, stalledCommits    prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	const prefix = "tessel_txn_"
	factory := promauto.With(registerer)
	newDuration := func(name, help string) prometheus.Observer {
		buckets := prometheus.ExponentialBuckets(0.000_25, 2, 14)
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name + "_seconds", Help: help, Buckets: buckets})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name + "_total", Help: help})
	}
	return metrics{
		groupSize: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "group_size", Help: "Transactions in a group commit.", Buckets: prometheus.ExponentialBuckets(1, 4, 7),
		}),
		storeRequestSeconds: newDuration("store_request", "Duration of a write request to one store."),
		queueSeconds:        newDuration("queue", "Wait of the oldest transaction of a batch for the start of its group commit."),
		prewriteSeconds:     newDuration("prewrite", "Time to lock all keys of a commit."),
		timestampSeconds:    newDuration("timestamp", "Time to get and check a commit timestamp."),
		outcomeSeconds:      newDuration("outcome", "Time to record a commit in the primary key's region."),
		rejectedCommands:    newCounter("rejected_commands", "Commands that were sent again after a region error."),
		groupSplits:         newCounter("group_splits", "Failed group commits whose suspected members continued apart from the others."),
		wideBatches:         newCounter("wide_batches", "Batches of commits that wrote to so many stores that the next batch waited for them."),
		partitionedBatches:  newCounter("partitioned_batches", "Batches of commits that were cut into several groups."),
		windowWaits:         newCounter("window_waits", "Waits of a batch of commits for the end of a group, because too many requests were running."),
		stalledCommits:      newCounter("stalled_commits", "Commits that waited without locks, because a region of theirs accepted no writes."),
		groupRetries:        newCounter("group_retries", "Attempts of group commits that failed and were repeated."),
	}
}

// observeSince records the time since start, and returns the current time.
func observeSince(observer prometheus.Observer, start time.Time) time.Time {
	now := time.Now()
	observer.Observe(now.Sub(start).Seconds())
	return now
}
