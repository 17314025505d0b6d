package txn

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeutil"
)

// The queue at one contended key does not help a transaction that has many such keys, or that is slow. So once a rerun
// has failed too, the next attempt reserves the keys that it wrote, before it takes its snapshot. Younger transactions
// fail on those keys, and their reruns wait. A reservation affects only progress, so a store may lose it.

const (
	// ReservationTTL is how long a store keeps a reservation of spans that is not renewed.
	ReservationTTL  = time.Second
	renewalInterval = ReservationTTL / 4
	// A reservation is renewed for at most maxDurationFactor times the duration of the failed attempt.
	maxDurationFactor = 4
	// maxReservedKeyBytes is the size of the keys above which neighbors share a span.
	maxReservedKeyBytes = 4 << 20
	// minLargeWriteCount is the number of writes from which a conflict on an unreserved key reserves its whole table.
	minLargeWriteCount = 1024
	// reserveChunkSpanCount bounds the spans of one request.
	reserveChunkSpanCount = 4096
)

// reservationPlan is what the next attempt reserves. The zero value reserves nothing.
type reservationPlan struct {
	spans       keys.SpanSet
	maxDuration time.Duration
}

// planReservation follows a conflict of the attempt on conflictKey. mutations is in key order.
func (a attempt) planReservation(conflictKey keys.Key, mutations []mvcc.Mutation) reservationPlan {
	if isFirstAttempt := a.priority == a.startTS; isFirstAttempt || conflictKey == nil {
		return reservationPlan{}
	}
	spans := coverKeys(mutations)
	if len(mutations) >= minLargeWriteCount && !a.reservedSpans.IsEmpty() && !a.reservedSpans.Contains(keys.PointSpan(conflictKey)) {
		// Each attempt meets rows that the previous one has not.
		spans = append(spans, keys.TableSpan(keys.DecodeTableID(conflictKey)))
	}
	return reservationPlan{keys.NewSpanSet(append(spans, a.reservedSpans.Spans()...)...), maxDurationFactor * time.Since(a.startTime)}
}

// NewConflict returns the failure of an attempt that the writers of spans have outdated. Younger ones fail until its rerun has finished.
func (t *Transaction) NewConflict(spans ...keys.Span) *ConflictError {
	plan := reservationPlan{t.reservedSpans.Union(keys.NewSpanSet(spans...)), maxDurationFactor * time.Since(t.startTime)}
	return &ConflictError{priority: t.priority, reservation: plan}
}

// coverKeys returns spans of bounded total size with the keys of mutations, except those of inserts.
func coverKeys(mutations []mvcc.Mutation) (spans []keys.Span) {
	var rowKeys []keys.Key
	sizeBytes := 0
	for _, mutation := range mutations {
		if !mutation.MustNotExist {
			rowKeys, sizeBytes = append(rowKeys, mutation.Key), sizeBytes+len(mutation.Key)
		}
	}
	keysPerSpan := 1 + sizeBytes/maxReservedKeyBytes
	for i, key := range rowKeys {
		if i%keysPerSpan == 0 || keys.DecodeTableID(key) != keys.DecodeTableID(rowKeys[i-1]) {
			spans = append(spans, keys.Span{Start: slices.Clone(key)})
		}
		spans[len(spans)-1].End = keys.Next(key)
	}
	return spans
}

// spanReservation is the reservation of one attempt.
type spanReservation struct {
	id uint64
	// renewalCtx ends when the reservation may no longer be renewed.
	renewalCtx   context.Context
	stopRenewals context.CancelFunc
	isIdle       atomic.Bool
	// stores has a *routing.Store key for each store that was asked.
	stores sync.Map
}

// reserveSpans returns once the transactions that had locks in the spans have finished.
func (c *Client) reserveSpans(ctx context.Context, plan reservationPlan, priority protocol.Timestamp) (*spanReservation, error) {
	renewalCtx, cancel := context.WithTimeout(c.ctx, plan.maxDuration)
	reserved := &spanReservation{id: rand.Uint64(), renewalCtx: renewalCtx, stopRenewals: cancel}
	go func() {
		for timeutil.Sleep(renewalCtx, renewalInterval) {
			if !reserved.isIdle.Load() {
				reserved.renew()
			}
		}
	}()
	return reserved, c.router.DispatchSpans(ctx, toLeader, plan.spans.Spans(), func(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
		return nil, reserved.sendSpans(ctx, batch.Store, batch.Spans, priority)
	})
}

func (r *spanReservation) sendSpans(ctx context.Context, store *routing.Store, spans []keys.Span, priority protocol.Timestamp) error {
	r.stores.Store(store, nil)
	for chunk := range slices.Chunk(spans, reserveChunkSpanCount) {
		request := &protocol.ReserveSpansRequest{Id: r.id, Priority: uint64(priority), Spans: protocol.NewSpans(chunk)}
		if _, err := routing.Call(ctx, store, protocol.StoreReserveSpans, request); err != nil {
			return err
		}
	}
	return nil
}

func (r *spanReservation) sendNotices(isReleased bool) {
	for store := range r.stores.Range {
		routing.Send(store.(*routing.Store), protocol.StoreReservationNotices, &protocol.ReservationNotice{Id: r.id, IsReleased: isReleased})
	}
}

func (r *spanReservation) renew() {
	if r.renewalCtx.Err() == nil {
		r.sendNotices(false)
	}
}

// release ends r, which may be nil.
func (r *spanReservation) release() {
	if r != nil {
		r.stopRenewals()
		r.sendNotices(true)
	}
}

// SetIdle tells whether t, which may be nil, waits for its client. Its reservation is not renewed meanwhile.
func (t *Transaction) SetIdle(isIdle bool) {
	if t != nil && t.reservation != nil && t.reservation.isIdle.Swap(isIdle) != isIdle {
		t.reservation.renew()
	}
}
