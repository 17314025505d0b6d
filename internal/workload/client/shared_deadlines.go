package client

import (
	"context"
	"sync"
	"time"
)

// deadlineResolution is how much later than requested a shared deadline may be.
const deadlineResolution = 100 * time.Millisecond

// SharedDeadlines gives operations with nearly equal deadlines one context, which saves each a timer and five allocations.
// The zero value is ready. It is safe for concurrent use.
type SharedDeadlines struct {
	mutex        sync.Mutex
	parent, last context.Context
	deadline     time.Time
}

// GetContext returns a child of parent that ends within deadlineResolution after deadline. It needs no cancellation.
func (d *SharedDeadlines) GetContext(parent context.Context, deadline time.Time) context.Context {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if delay := d.deadline.Sub(deadline); parent != d.parent || delay < 0 || delay > deadlineResolution {
		// Operations arrive slightly out of order, so there is room on both sides.
		d.parent, d.deadline = parent, deadline.Add(deadlineResolution/2)
		var cancel context.CancelFunc
		d.last, cancel = context.WithDeadline(parent, d.deadline)
		_ = cancel // The deadline frees it.
	}
	return d.last
}
