package server

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"tessel/internal/timeutil"
)

const cpuSampleInterval = 250 * time.Millisecond

// cpuLoad describes the whole machine during one cpuSampleInterval.
type cpuLoad struct {
	// The shares of the CPU time that were idle, that went to threads with a
	// positive nice value, and that went to the kernel and the hypervisor.
	idleShare, lowPriorityShare, overheadShare float64
	// bootTime is in seconds since the Unix epoch.
	bootTime uint64
}

// watchCPULoad calls observe after each cpuSampleInterval, until ctx ends.
func (n *node) watchCPULoad(ctx context.Context, observe func(cpuLoad)) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	n.tasks.Go(func() error {
		var previousIdle, previousNice, previousOverhead, previousTotal float64
		for timeutil.Sleep(ctx, cpuSampleInterval) {
			stat, err := proc.Stat()
			if err != nil {
				n.config.Logger.Warn("cannot read the machine's CPU times", "error", err)
				continue
			}
			cpu := stat.CPUTotal
			idle, overhead := cpu.Idle+cpu.Iowait, cpu.System+cpu.IRQ+cpu.SoftIRQ+cpu.Steal
			total := idle + overhead + cpu.User + cpu.Nice
			if elapsed := total - previousTotal; elapsed > 0 {
				observe(cpuLoad{
					idleShare: (idle - previousIdle) / elapsed, lowPriorityShare: (cpu.Nice - previousNice) / elapsed,
					overheadShare: (overhead - previousOverhead) / elapsed, bootTime: stat.BootTime,
				})
			}
			previousIdle, previousNice, previousOverhead, previousTotal = idle, cpu.Nice, overhead, total
		}
		return nil
	})
	return nil
}
