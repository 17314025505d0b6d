package transport

import (
	"sync/atomic"
	"time"
)

const (
	minPacingInterval, maxPacingInterval = 2 * time.Millisecond, 32 * time.Millisecond
	// The interval doubles while the idle share is below minIdleShare, and halves while it is above maxIdleShare.
	minIdleShare, maxIdleShare = 0.10, 0.25
	// minOverheadShare distinguishes a machine that is busy with packets from one that is busy with queries.
	minOverheadShare = 0.35
)

// Pacer makes a node's writes wait for a shared tick while the machine spends much of its CPU time on
// packets, syncs and context switches. Each write then carries more, which trades a bounded delay for
// capacity; otherwise the machine would saturate and miss its heartbeats. The zero value never waits.
// It is safe for concurrent use.
type Pacer struct {
	// interval and phase are time.Durations.
	interval, phase atomic.Int64
}

// Adjust takes the shares of the machine's recent CPU time that were idle, and that went to the kernel and the hypervisor.
// Nodes on one machine should pass the same phase, so that they wake the kernel together, and nodes
// on different machines should not, so that a message does not always just miss the next tick.
func (p *Pacer) Adjust(idleShare, overheadShare float64, phase time.Duration) {
	interval := p.GetInterval()
	if idleShare > maxIdleShare || overheadShare < minOverheadShare {
		interval = (interval / 2).Truncate(minPacingInterval)
	} else if idleShare < minIdleShare {
		interval = min(max(2*interval, minPacingInterval), maxPacingInterval)
	}
	p.phase.Store(int64(phase))
	p.interval.Store(int64(interval))
}

// GetInterval returns the time between ticks, or 0 if writes do not wait.
func (p *Pacer) GetInterval() time.Duration { return time.Duration(p.interval.Load()) }

func (p *Pacer) waitForTick() {
	if interval := p.interval.Load(); interval > 0 {
		time.Sleep(time.Duration(interval - (time.Now().UnixNano()+p.phase.Load())%interval))
	}
}
