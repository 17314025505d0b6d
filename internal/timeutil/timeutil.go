// Package timeutil provides waits that end with their context.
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
