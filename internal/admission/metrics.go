package admission

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RegisterMetrics publishes the state of the pool. registerer may be nil.
func (p *MemoryPool) RegisterMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	newReader := func(value *atomic.Int64) func() float64 { return func() float64 { return float64(value.Load()) } }
	factory.NewGauge(prometheus.GaugeOpts{Name: "tessel_memory_pool_limit_bytes", Help: "Size of the node's memory pool."}).Set(float64(p.limit))
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tessel_memory_pool_used_bytes", Help: "Bytes that are charged to the memory pool."}, newReader(&p.used))
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tessel_memory_pool_waiters", Help: "Requests that wait for the memory pool."}, newReader(&p.waiterCount))
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "tessel_memory_pool_refusals_total", Help: "Charges that the memory pool has refused, after which a request spills, waits or fails.",
	}, newReader(&p.refusalCount))
}

// RegisterMetrics publishes the state of the gate.
func (g *Gate) RegisterMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tessel_sql_gate_waiters", Help: "Sessions that wait for CPU time."}, func() float64 {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		return float64(g.waiterCount)
	})
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "tessel_sql_gate_arrivals_total", Help: "Starts of transactions, and ends of commits with writes.",
	}, func() float64 {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		return float64(g.arrivalCount)
	})
}
