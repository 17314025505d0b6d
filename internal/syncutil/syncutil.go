// Package syncutil provides a semaphore, a signal, a broadcast and a batcher whose waits end with their context.
//
// All wait on channels. Unlike a wait for a sync.Mutex, a wait for one lets the virtual time of a test advance.
package syncutil

import "context"

// Semaphore is a counting semaphore. It may be held while waiting.
type Semaphore chan struct{}

// NewSemaphore returns a semaphore that permitCount callers can hold at once.
func NewSemaphore(permitCount int) Semaphore { return make(Semaphore, permitCount) }

// Acquire waits for a permit. It fails only if ctx has ended.
func (s Semaphore) Acquire(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// TryAcquire takes a permit if one is free.
func (s Semaphore) TryAcquire() bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}

// Release returns a permit.
func (s Semaphore) Release() { <-s }

// Signal wakes one waiter, now or when it next waits. A receive from it is a wait.
type Signal chan struct{}

// NewSignal returns a signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks. It does nothing if s is nil or a notification is pending.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait returns false if ctx ended first.
func (s Signal) Wait(ctx context.Context) bool {
	select {
	case <-s:
		return true
	case <-ctx.Done():
		return false
	}
}
