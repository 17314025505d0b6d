package server

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"tessel/internal/timeutil"
)

const (
	cpuSampleInterval = 250 * time.Millisecond
	// busySampleCount is the number of samples over which the machine's busy share is smoothed.
	busySampleCount = 8
)

// startBusyShareSampler provides Config.GetBusyShare, from the machine's CPU times, until ctx ends.
func (n *node) startBusyShareSampler(ctx context.Context) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	var busyShareBits atomic.Uint64
	n.config.GetBusyShare = func() float64 { return math.Float64frombits(busyShareBits.Load()) }
	n.tasks.Go(func() error {
		var busyShare, previousIdle, previousTotal float64
		for timeutil.Sleep(ctx, cpuSampleInterval) {
			stat, err := proc.Stat()
			if err != nil {
				n.config.Logger.Warn("cannot read the machine's CPU times", "error", err)
				continue
			}
			cpu := stat.CPUTotal
			idle := cpu.Idle + cpu.Iowait
			total := idle + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal + cpu.User + cpu.Nice
			if elapsed := total - previousTotal; elapsed > 0 {
				busyShare += (1 - (idle-previousIdle)/elapsed - busyShare) / busySampleCount
				busyShareBits.Store(math.Float64bits(busyShare))
			}
			previousIdle, previousTotal = idle, total
		}
		return nil
	})
	return nil
}
