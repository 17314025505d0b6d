// Package timeutil provides waits that end with their context, exponential backoff, and times for concurrent use.
package timeutil

import (
	"context"
	"time"
)

// Sleep waits for duration. It returns false, at once, if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// SleepUntilTick is Sleep until the next multiple of interval on the wall clock. The periodic tasks of a
// process then share their wake-ups, which cost more than an idle task's work.
func SleepUntilTick(ctx context.Context, interval time.Duration) bool {
	return Sleep(ctx, interval-time.Duration(time.Now().UnixNano())%interval)
}
