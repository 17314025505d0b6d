package routing

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tessel/internal/timeouts"
	"tessel/internal/transport"
)

// Deliver sends a message that the store may get twice, and does not wait. It normally costs one packet on stream.
// If the store has no direct link, or that fails just then, it calls method until the store answers or timeout
// has passed, because another node may relay the call. The caller must not modify message afterwards.
func Deliver[Message, Response any](
	store *Store, stream transport.Stream[Message], method transport.Method[Message, Response], message *Message, timeout time.Duration,
) {
	callUntilAnswered := func() {
		ctx, cancel := context.WithTimeout(store.router.ctx, timeout)
		defer cancel()
		for {
			var err error
			hasDelivered := store.redeliveries.Subscribe()
			// No other work chooses a relay for a store that has given up its leaderships. An arbitrary one must not
			// serve other work, because it may take its own timeout to find that the store has failed.
			if relay := store.findArbitraryRelay(); relay != nil {
				_, err = forwardCall(ctx, store, relay, method, message)
			} else {
				_, err = Call(ctx, store, method, message)
			}
			if err == nil {
				store.redeliveries.Fire()
			}
			if _, hasFailed := errors.AsType[*StoreError](err); !hasFailed || !store.waitForRedelivery(ctx, hasDelivered) {
				return
			}
		}
	}
	if !store.IsCalledDirectly() {
		go callUntilAnswered() // It ends with the router's context.
		return
	}
	store.watchDelivery(callUntilAnswered)
	Send(store, stream, message)
}

// waitForRedelivery lets one of the store's failed messages try again in each relayRetryDelay, and all once one hasDelivered.
// It reports false if ctx ends first.
func (s *Store) waitForRedelivery(ctx context.Context, hasDelivered <-chan struct{}) bool {
	select {
	case s.redeliveryTurn <- struct{}{}:
		defer s.redeliveryTurn.Release()
		select {
		case <-time.After(relayRetryDelay):
		case <-hasDelivered:
		case <-ctx.Done():
		}
	case <-hasDelivered:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// deliveryWindow holds the retries of the messages that were sent in one scope of a store at about the same time.
// They share a timer and a callback of the scope, which cost more than a message.
type deliveryWindow struct {
	scope   *callScope
	endTime time.Time
	retries []func()
}

// watchDelivery runs retry on its own goroutine if the store's scope ends before a lost message would have been noticed.
func (s *Store) watchDelivery(retry func()) {
	const windowLength = timeouts.StoreFailureDetectionTime / 8
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	window, scope := s.deliveries, s.scope.Load()
	if window == nil || window.scope != scope || scope.ctx.Err() != nil || time.Now().After(window.endTime) {
		window = &deliveryWindow{scope: scope, endTime: time.Now().Add(windowLength)}
		stop := context.AfterFunc(scope.ctx, func() {
			for _, retry := range s.takeRetries(window) {
				go retry() // It ends with the router's context.
			}
		})
		time.AfterFunc(windowLength+timeouts.StoreFailureDetectionTime, func() {
			if stop() {
				s.takeRetries(window)
			}
		})
	}
	s.deliveries, window.retries = window, append(window.retries, retry)
}

func (s *Store) takeRetries(window *deliveryWindow) (retries []func()) {
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	retries, window.retries = window.retries, nil
	return retries
}

// findArbitraryRelay returns nil unless the store has failed and has no relay.
func (s *Store) findArbitraryRelay() *Store {
	if !s.hasFailed.Load() || s.relays.Load() != nil {
		return nil
	}
	s.isAwaited.Store(true)
	if relays := s.selectRelayCandidates(slices.Collect(maps.Keys(*s.router.meta.GetDirectory())), (*Store).isReachable); len(relays) > 0 {
		return relays[0]
	}
	return nil
}
