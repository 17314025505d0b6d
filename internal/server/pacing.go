package server

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/procfs"

	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

const cpuSampleInterval = 250 * time.Millisecond

// startPacing adjusts pacer to the machine's CPU times until ctx ends.
func (n *node) startPacing(ctx context.Context, pacer *transport.Pacer) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	promauto.With(n.registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tessel_pacing_interval_seconds", Help: "Time between the ticks that network writes wait for; 0 unless the machine is overloaded.",
	}, func() float64 { return pacer.GetInterval().Seconds() })
	n.tasks.Go(func() error {
		var previousIdle, previousOverhead, previousTotal float64
		for timeutil.Sleep(ctx, cpuSampleInterval) {
			stat, err := proc.Stat()
			if err != nil {
				n.config.Logger.Warn("cannot read the machine's CPU times", "error", err)
				continue
			}
			cpu := stat.CPUTotal
			idle, overhead := cpu.Idle+cpu.Iowait, cpu.System+cpu.IRQ+cpu.SoftIRQ+cpu.Steal
			total := idle + overhead + cpu.User + cpu.Nice
			elapsed := total - previousTotal
			// The boot time, in seconds, is the same for a machine's nodes and arbitrary across machines.
			pacer.Adjust((idle-previousIdle)/elapsed, (overhead-previousOverhead)/elapsed, time.Duration(stat.BootTime)*time.Millisecond)
			previousIdle, previousOverhead, previousTotal = idle, overhead, total
		}
		return nil
	})
	return nil
}
