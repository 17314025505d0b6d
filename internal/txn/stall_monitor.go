package txn

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/routing"
)

// stallError reports an attempt that has placed no locks or has released them, because a region accepts no writes.
type stallError struct {
	// span is that of the region, or empty if the attempt has sent nothing.
	span             keys.Span
	firstFailureTime time.Time
}

func (e *stallError) Error() string { return "the transaction writes to a stalled region" }

// stallMonitor cancels the prewrites of one attempt if a region stays stalled.
type stallMonitor struct {
	client *Client
	// cancel receives a *stallError.
	cancel context.CancelCauseFunc
	// deadline, if not zero, replaces the timeout of LockTTL after a region's first failure.
	deadline time.Time

	mutex  sync.Mutex
	stalls []regionStall
}

type regionStall struct {
	span     keys.Span
	deadline time.Time
	timer    *time.Timer
}

func (m *stallMonitor) add(region *routing.Region) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, stall := range m.stalls {
		if stall.span.Contains(region.Span) && region.Span.Contains(stall.span) {
			stall.timer.Reset(time.Until(stall.deadline))
			return
		}
	}
	err := &stallError{span: region.Span, firstFailureTime: time.Now()}
	deadline := cmp.Or(m.deadline, err.firstFailureTime.Add(LockTTL))
	m.stalls = append(m.stalls, regionStall{span: region.Span, deadline: deadline, timer: time.AfterFunc(time.Until(deadline), func() {
		// The prewrite at a new leader may only be slow. If it fails too, it restarts the timer.
		if m.client.stalledRegions.contains(m.client.router.Snapshot().Find(region.Span.Start)) {
			m.cancel(err)
		}
	})})
}

// remove ends the stalls that overlap span.
func (m *stallMonitor) remove(span keys.Span) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.stalls = slices.DeleteFunc(m.stalls, func(stall regionStall) bool {
		isEnded := !stall.span.Intersect(span).IsEmpty()
		if isEnded {
			stall.timer.Stop()
		}
		return isEnded
	})
}
