package server

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tessel/internal/membership"
	"tessel/internal/storage"
	"tessel/internal/store"
	"tessel/internal/timeutil"
)

func (n *node) addGauge(name, help string, getValue func() float64) {
	promauto.With(n.registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
}

func (n *node) registerNodeMetrics() {
	promauto.With(n.registry).NewGauge(prometheus.GaugeOpts{
		Name: "tessel_node_info", Help: "Always 1. The labels describe the node.",
		ConstLabels: prometheus.Labels{"role": n.description.Role.Label(), "name": n.description.Name, "zone": n.config.Zone, "version": n.config.Version},
	}).Set(1)
	n.addGauge("tessel_node_ready", "1 while /ready succeeds.", func() float64 {
		if n.checkReadiness() != nil {
			return 0
		}
		return 1
	})
	n.addGauge("tessel_memory_limit_bytes", "The value of --memory-limit.", func() float64 { return float64(n.config.MemoryLimit) })
}

func (n *node) registerEngineMetrics(engine *storage.Engine) {
	// A scrape may outlast the HTTP server, and a closed engine has no metrics.
	var mutex sync.Mutex
	n.addCleanup(func() {
		mutex.Lock()
		defer mutex.Unlock()
		engine = nil
	})
	addGauge := func(name, help string, getValue func(*pebble.Metrics) uint64) {
		n.addGauge("tessel_engine_"+name, help, func() float64 {
			mutex.Lock()
			defer mutex.Unlock()
			if engine == nil {
				return 0
			}
			return float64(getValue(engine.Metrics()))
		})
	}
	addGauge("disk_bytes", "Size of the row store and the Raft logs on disk.", (*pebble.Metrics).DiskSpaceUsage)
	addGauge("compaction_debt_bytes", "Estimated bytes that compactions have yet to rewrite.", func(m *pebble.Metrics) uint64 { return m.Compact.EstimatedDebt })
	addGauge("level0_sublevels", "Sublevels in level 0. Many slow reads, and then delay writes.", func(m *pebble.Metrics) uint64 { return uint64(m.Levels[0].Sublevels) })
}

// startActivitySampler hands samples to the heartbeats, which must not wait for the mutex of a region.
func (n *node) startActivitySampler(ctx context.Context, regions *store.Store, conditions *membership.Conditions) {
	n.tasks.Go(func() error {
		for timeutil.Sleep(ctx, membership.GetActivityInterval(n.meta.GetStoreCount())) {
			conditions.Activity.Store(regions.SampleActivity())
		}
		return nil
	})
}
