package replication

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	proposals, entries, messages, elections, suspicions              prometheus.Counter
	snapshotsSent, snapshotsInstalled, mergesAborted, entriesSpilled prometheus.Counter
	snapshotsOverSplit, snapshotsOverMerge                           prometheus.Counter
	catchUpBytes, appendsDropped                                     prometheus.Counter
	syncSeconds, applySeconds, entrySeconds                          prometheus.Histogram
	awakeReplicas, waitingReplicas                                   prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "tessel_replication_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name + "_total", Help: help})
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		buckets := prometheus.ExponentialBuckets(0.000_25, 2, 14)
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name + "_seconds", Help: help, Buckets: buckets})
	}
	return &metrics{
		syncSeconds:        newHistogram("log_sync", "Duration of a group commit of the Raft logs."),
		applySeconds:       newHistogram("apply", "Duration of applying a replica's committed entries."),
		entrySeconds:       newHistogram("entry", "Time from the first proposal of an entry to its result."),
		proposals:          newCounter("proposals", "Commands that this node appended to a log as the leader."),
		entries:            newCounter("entries", "Log entries that this node appended as the leader."),
		entriesSpilled:     newCounter("entries_spilled", "Log entries that outlived their journal record."),
		messages:           newCounter("messages", "Raft messages sent."),
		catchUpBytes:       newCounter("catch_up_bytes", "Bytes of applied entries that this node sent to followers which had missed them."),
		appendsDropped:     newCounter("appends_dropped", "Appends that this node dropped because of its backlog of entries. The leaders repeat them."),
		elections:          newCounter("elections", "Elections that this node started."),
		suspicions:         newCounter("suspicions", "Times that this node began to suspect a peer."),
		snapshotsSent:      newCounter("snapshots_sent", "Snapshots that a receiver acknowledged."),
		snapshotsInstalled: newCounter("snapshots_installed", "Snapshots installed."),
		snapshotsOverSplit: newCounter("snapshots_over_split", "Snapshots that replaced a replica which had missed a split."),
		snapshotsOverMerge: newCounter("snapshots_over_merge", "Snapshots that replaced several replicas which had missed a merge."),
		mergesAborted:      newCounter("merges_aborted", "Merge aborts applied."),
		waitingReplicas: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "waiting_replicas", Help: "Restarted replicas that cannot vote until an unreachable node returns or is abandoned.",
		}),
		awakeReplicas: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "awake_replicas", Help: "Replicas that are not idle.",
		}),
	}
}
