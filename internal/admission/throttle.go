package admission

import (
	"context"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minTimedCheckCount is above the number of checks of a look-up, which therefore reads no clock.
	minTimedCheckCount = 16
	// minLongTime is the computing time from which a statement may be parked.
	minLongTime = 5 * Quantum
	// maxWakeInterval keeps long statements advancing while short ones occupy every processor.
	maxWakeInterval = 10 * Quantum
)

// Throttle keeps a gateway's long statements from filling Go's run queues, in which a look-up would wait
// 10 ms for each of them. Their operators call the network and the client at any depth, so they cannot run
// as steps of a Scheduler. Instead, their goroutines park between batches while too many are running.
// It does nothing until there are more long statements than processors for them.
type Throttle struct {
	// maxBusyCount is the number of running and runnable goroutines up to which a long statement runs.
	maxBusyCount int
	// countBusy includes the caller.
	countBusy func() int
	longCount atomic.Int64

	mutex sync.Mutex
	// parked has a channel for each parked goroutine. isWaking is set while a goroutine runs wakeParked.
	parked   runQueue[chan struct{}]
	isWaking bool
}

// NewThrottle returns a throttle that leaves long statements maxBusyCount processors. The caller must own its process.
func NewThrottle(maxBusyCount int) *Throttle {
	return &Throttle{maxBusyCount: maxBusyCount, countBusy: countBusyGoroutines}
}

func countBusyGoroutines() int {
	samples := [...]metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples[:])
	return int(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}

// park returns when it is the caller's turn, or when ctx ends.
func (t *Throttle) park(ctx context.Context, startTime time.Time, usedTime time.Duration) {
	woken := make(chan struct{})
	t.mutex.Lock()
	if t.parked.push(woken, startTime, usedTime); !t.isWaking {
		t.isWaking = true
		go t.wakeParked()
	}
	t.mutex.Unlock()
	select {
	case <-woken:
	case <-ctx.Done():
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.parked.remove(woken)
	}
}

// wakeParked gives the free processors to parked goroutines, and returns once none is parked.
func (t *Throttle) wakeParked() {
	for lastWakeTime, isWaking := time.Now(), true; isWaking; {
		time.Sleep(Quantum)
		wakeCount := max(t.maxBusyCount-(t.countBusy()-1), 0)
		if time.Since(lastWakeTime) >= maxWakeInterval {
			wakeCount = max(wakeCount, 1)
		}
		t.mutex.Lock()
		for range min(wakeCount, len(t.parked.entries)) {
			close(t.parked.pop(len(t.parked.entries) > overloadFactor*t.maxBusyCount))
			lastWakeTime = time.Now()
		}
		isWaking = len(t.parked.entries) > 0
		t.isWaking = isWaking
		t.mutex.Unlock()
	}
}

// ThrottledStatement is one statement's use of a Throttle. It is safe for concurrent use, and must be closed.
type ThrottledStatement struct {
	// Throttle is nil if the statement is never parked. It is set before the first use.
	Throttle *Throttle

	// presumedTime is the part of usedTime that Begin has added.
	presumedTime time.Duration
	checkCount   atomic.Int64
	// startTime and sliceStart are in Unix nanoseconds. usedTime estimates the time in which the statement has computed.
	startTime, sliceStart, usedTime atomic.Int64
}

// Begin precedes the first Yield of a statement whose previous execution IsLong. In an overload it parks at once: to
// find out again that each of the arriving statements is long could take all processors.
func (s *ThrottledStatement) Begin(ctx context.Context, startTime time.Time) {
	if t := s.Throttle; t != nil && t.longCount.Load() > int64(overloadFactor*t.maxBusyCount) {
		t.longCount.Add(1)
		s.presumedTime = minLongTime
		s.checkCount.Store(minTimedCheckCount)
		s.usedTime.Store(int64(minLongTime))
		s.startTime.Store(startTime.UnixNano())
		t.park(ctx, startTime, 0)
	}
}

// IsLong reports whether the statement has computed for long enough to be parked.
func (s *ThrottledStatement) IsLong() bool {
	return time.Duration(s.usedTime.Load())-s.presumedTime >= minLongTime
}

// Yield is called between batches. It may park the calling goroutine until a processor is free or ctx ends.
func (s *ThrottledStatement) Yield(ctx context.Context) {
	t := s.Throttle
	if t == nil || s.checkCount.Add(1) < minTimedCheckCount {
		return
	}
	start, now := s.sliceStart.Load(), time.Now().UnixNano()
	elapsed := time.Duration(now - start).Abs()
	if elapsed < Quantum || !s.sliceStart.CompareAndSwap(start, now) {
		return
	}
	if start == 0 {
		s.startTime.CompareAndSwap(0, now)
		return
	}
	// A longer gap is more likely a wait for the network.
	elapsed = min(elapsed, minLongTime)
	usedTime := time.Duration(s.usedTime.Add(int64(elapsed)))
	if usedTime < minLongTime {
		return
	}
	if usedTime-elapsed < minLongTime {
		t.longCount.Add(1)
	}
	if t.longCount.Load() > int64(t.maxBusyCount) && t.countBusy() > t.maxBusyCount {
		t.park(ctx, time.Unix(0, s.startTime.Load()), usedTime)
		s.sliceStart.Store(time.Now().UnixNano())
	}
}

// Close follows the last Yield. Another statement may then use s.
func (s *ThrottledStatement) Close() {
	if s.checkCount.Swap(0) < minTimedCheckCount {
		return
	}
	s.startTime.Store(0)
	s.presumedTime = 0
	if s.sliceStart.Store(0); time.Duration(s.usedTime.Swap(0)) >= minLongTime {
		s.Throttle.longCount.Add(-1)
	}
}
