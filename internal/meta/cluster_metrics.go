package meta

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tessel/internal/keys"
	"tessel/internal/meta/placement"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

var (
	isLeaderMetric = prometheus.NewDesc("tessel_meta_leader", "1 on a meta leader that a majority confirms. Only that node has the metrics tessel_cluster_*.", nil, nil)
	nodesMetric    = prometheus.NewDesc("tessel_cluster_nodes", "Nodes by their state in tessel.nodes.", []string{"role", "state"}, nil)
	regionsMetric  = prometheus.NewDesc("tessel_cluster_regions",
		"Regions by their live voters: healthy, under_replicated (fewer than three) or unavailable (no majority).", []string{"state"}, nil)
	changesMetric    = prometheus.NewDesc("tessel_cluster_region_changes_total", "Completed changes of regions.", []string{"kind"}, nil)
	gcDelayMetric    = prometheus.NewDesc("tessel_cluster_gc_delay_seconds", "How far completed garbage collection is behind the retention.", nil, nil)
	locksMetric      = prometheus.NewDesc("tessel_cluster_locks", "Locks in the regions that have a leader.", nil, nil)
	oldestLockMetric = prometheus.NewDesc("tessel_cluster_oldest_lock_seconds", "Age of the oldest transaction that holds a lock.", nil, nil)
	lagMetric        = prometheus.NewDesc("tessel_cluster_follower_lag_seconds",
		"Age of the oldest committed entry that a store's voters lack. A store without lag has no series.", []string{"store"}, nil)
	holdLagMetric = prometheus.NewDesc("tessel_cluster_consumer_lag_seconds",
		"Age of the position that a replication slot or a continuous backup has confirmed.", []string{"consumer"}, nil)
)

// clusterCollector computes the metrics of the whole cluster at each scrape.
type clusterCollector struct{ service *Service }

func (clusterCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{isLeaderMetric, nodesMetric, regionsMetric, changesMetric, gcDelayMetric, locksMetric, oldestLockMetric, lagMetric, holdLagMetric} {
		descriptions <- description
	}
}

// metricSink receives the metrics of one scrape.
type metricSink chan<- prometheus.Metric

func (s metricSink) addGauge(description *prometheus.Desc, value float64, labels ...string) {
	s <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
}

func (c clusterCollector) Collect(metrics chan<- prometheus.Metric) {
	sink, serving := metricSink(metrics), c.service.serving.Load()
	if serving == nil || serving.registry.confirmStatus(serving.registry.ctx) != nil {
		sink.addGauge(isLeaderMetric, 0)
		return
	}
	sink.addGauge(isLeaderMetric, 1)
	r := serving.registry
	// Neither call fails.
	status, _ := r.getClusterStatus(r.ctx, &protocol.GetClusterStatusRequest{IncludesLostGateways: true})
	activity, _ := r.getClusterActivity(r.ctx, nil)
	nodes, nodeCounts := map[protocol.NodeID]*protocol.Node{}, map[[2]string]float64{}
	for _, node := range status.Nodes {
		nodes[node.Node.ID()] = node.Node
		state := node.DescribeState()
		if !node.Node.IsLive && node.HasReplicas {
			state = "down" // Also while it is decommissioning.
		}
		nodeCounts[[2]string{node.Node.Role.Label(), state}]++
	}
	for labels, count := range nodeCounts {
		sink.addGauge(nodesMetric, count, labels[:]...)
	}
	counts := status.ChangeCounts
	for kind, count := range map[string]uint64{"split": counts.SplitCount, "merge": counts.MergeCount, "move": counts.MoveCount} {
		sink <- prometheus.MustNewConstMetric(changesMetric, prometheus.CounterValue, float64(count), kind)
	}
	sink.addRegionStates(r.cloneTable(), nodes)
	sink.addStoreActivity(activity.Stores, nodes)

	var horizon protocol.Timestamp
	var holds []*protocol.HistoryHold
	r.state.inspect(func() {
		horizon, holds = protocol.Timestamp(r.state.gc.OutcomeHorizon), slices.Clone(r.state.gc.HistoryHolds)
	})
	for _, hold := range holds {
		sink.addGauge(holdLagMetric, max(time.Since(protocol.Timestamp(hold.Timestamp).Time()), 0).Seconds(), hold.Name)
	}
	delay := time.Since(horizon.Time()) - r.timestamps.retentionWindow.getRetention()
	if horizon == 0 {
		delay = time.Since(r.liveness.startTime) // No round has completed.
	}
	sink.addGauge(gcDelayMetric, max(delay, 0).Seconds())
}

func (s metricSink) addRegionStates(table *routing.Table, nodes map[protocol.NodeID]*protocol.Node) {
	counts := map[placement.RegionHealth]float64{}
	for _, region := range table.Cut(keys.FullSpan()) {
		if region != nil {
			counts[placement.GetRegionHealth(region, nodes)]++
		}
	}
	s.addGauge(regionsMetric, counts[placement.RegionHealthy], "healthy")
	s.addGauge(regionsMetric, counts[placement.RegionUnderReplicated], "under_replicated")
	s.addGauge(regionsMetric, counts[placement.RegionUnavailable], "unavailable")
}

func (s metricSink) addStoreActivity(stores []*protocol.StoreActivity, nodes map[protocol.NodeID]*protocol.Node) {
	var lockCount, oldestSeconds float64
	for _, store := range stores {
		if lockCount += float64(store.LockCount); len(store.OldestLocks) > 0 {
			oldestSeconds = max(oldestSeconds, store.OldestLocks[0].AgeSeconds)
		}
	}
	s.addGauge(locksMetric, lockCount)
	s.addGauge(oldestLockMetric, oldestSeconds)
	// A replaced store and its successor may have the same name.
	lagsByName := map[string]float64{}
	for id, lag := range protocol.MergeFollowerLags(stores) {
		name := nodes[id].GetName()
		lagsByName[name] = max(lagsByName[name], lag.LagSeconds)
	}
	for name, seconds := range lagsByName {
		s.addGauge(lagMetric, seconds, name)
	}
}
