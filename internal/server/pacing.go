package server

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tessel/internal/transport"
)

// startPacing adjusts pacer to the machine's CPU times until ctx ends.
func (n *node) startPacing(ctx context.Context, pacer *transport.Pacer) error {
	promauto.With(n.registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tessel_pacing_interval_seconds", Help: "Time between the ticks that network writes wait for; 0 unless the machine is overloaded.",
	}, func() float64 { return pacer.GetInterval().Seconds() })
	return n.watchCPULoad(ctx, func(load cpuLoad) {
		// The boot time, in seconds, is the same for a machine's nodes and arbitrary across machines.
		pacer.Adjust(load.idleShare, load.overheadShare, time.Duration(load.bootTime)*time.Millisecond)
	})
}
