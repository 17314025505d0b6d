package commit

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics has the metrics of commits.
type Metrics struct {
	BatchSize, storeRequestSeconds                                                   prometheus.Observer
	QueueSeconds, PrewriteSeconds, DecisionSeconds, TimestampSeconds, outcomeSeconds prometheus.Observer
	rejectedCommands, standbyPrewrites, Decisions, ExcludedMembers, LateMembers      prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) Metrics {
	const prefix = "tessel_txn_"
	factory := promauto.With(registerer)
	newDuration := func(name, help string) prometheus.Observer {
		buckets := prometheus.ExponentialBuckets(0.000_25, 2, 14)
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name + "_seconds", Help: help, Buckets: buckets})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name + "_total", Help: help})
	}
	return Metrics{
		BatchSize: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "group_size", Help: "Transactions in a batch.", Buckets: prometheus.ExponentialBuckets(1, 4, 7),
		}),
		storeRequestSeconds: newDuration("store_request", "Duration of a write request to one store."),
		QueueSeconds:        newDuration("queue", "Wait of a transaction for the tick and the credits of its batch."),
		PrewriteSeconds:     newDuration("prewrite", "Time to lock all keys of a transaction."),
		DecisionSeconds:     newDuration("decision", "Time from the last lock of a member of a batch to its result."),
		TimestampSeconds:    newDuration("timestamp", "Time to get and check a commit timestamp."),
		outcomeSeconds:      newDuration("outcome", "Time to record a commit in the primary key's region."),
		rejectedCommands:    newCounter("rejected_commands", "Commands that were sent again after a region error."),
		standbyPrewrites:    newCounter("standby_prewrites", "Prewrites that were sent again through a standby, because the owner of their store was silent."),
		Decisions:           newCounter("decisions", "Commits of some or all members of a batch."),
		ExcludedMembers:     newCounter("excluded_members", "Transactions that their batch has committed without."),
		LateMembers:         newCounter("late_members", "Transactions that their batch has given up before all their stores answered."),
	}
}

// ObserveSince records the time since start, and returns the current time.
func ObserveSince(observer prometheus.Observer, start time.Time) time.Time {
	now := time.Now()
	observer.Observe(now.Sub(start).Seconds())
	return now
}
