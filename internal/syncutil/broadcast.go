package syncutil

import (
	"context"
	"sync"
)

// Broadcast wakes all goroutines that wait for a condition. The zero value is ready to use.
type Broadcast struct {
	mutex sync.Mutex
	// fired is nil while nobody waits.
	fired chan struct{}
}

// Fire wakes the goroutines that wait now.
func (s *Broadcast) Fire() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fired != nil {
		close(s.fired)
		s.fired = nil
	}
}

// Subscribe returns a channel that the next Fire closes.
func (s *Broadcast) Subscribe() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fired == nil {
		s.fired = make(chan struct{})
	}
	return s.fired
}

// WaitUntil evaluates isMet now and after each Fire, until it returns true or ctx ends.
func (s *Broadcast) WaitUntil(ctx context.Context, isMet func() bool) error {
	for {
		fired := s.Subscribe()
		if isMet() {
			return nil
		}
		select {
		case <-fired:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
