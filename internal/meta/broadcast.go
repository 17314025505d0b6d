package meta

import (
	"context"
	"sync"
)

// broadcast wakes all goroutines that wait for a condition. The zero value is ready to use.
type broadcast struct {
	mutex sync.Mutex
	// fired is nil while nobody waits.
	fired chan struct{}
}

func (s *broadcast) fire() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fired != nil {
		close(s.fired)
		s.fired = nil
	}
}

// subscribe returns a channel that the next fire closes.
func (s *broadcast) subscribe() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fired == nil {
		s.fired = make(chan struct{})
	}
	return s.fired
}

// waitUntil evaluates isMet now and after each fire, until it returns true or ctx ends.
func (s *broadcast) waitUntil(ctx context.Context, isMet func() bool) error {
	for {
		fired := s.subscribe()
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
