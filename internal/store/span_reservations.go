package store

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/timeouts"
	"tessel/internal/txn"
)

// spanReservationTable holds the spans that transactions have reserved after repeated conflicts. Younger prewrites
// in them fail, except inserts. The table is in one leader's memory and affects only progress.
type spanReservationTable struct {
	mutex sync.Mutex
	byID  map[uint64]spanReservation
}

type spanReservation struct {
	priority protocol.Timestamp
	spans    keys.SpanSet
	expiry   *time.Timer
	// released is closed when the reservation ends.
	released chan struct{}
}

func (s *Store) handleReserveSpans(ctx context.Context, request *protocol.ReserveSpansRequest) (*protocol.ReserveResponse, error) {
	spans, err := decodeSpans(request.GetSpans())
	if err != nil {
		return nil, err
	}
	s.spanReservations.add(request.GetId(), protocol.Timestamp(request.GetPriority()), keys.NewSpanSet(spans...))
	// A snapshot taken before the current holders commit would conflict with them. The second
	// round finds the prewrites that were already in the log.
	for round := 0; round < 2 && err == nil; round++ {
		err = s.waitForLockHolders(ctx, spans)
	}
	return &protocol.ReserveResponse{}, err
}

// waitForLockHolders waits, for up to timeouts.MaxLockWait, until the transactions that now have locks in spans have released them.
func (s *Store) waitForLockHolders(ctx context.Context, spans []keys.Span) error {
	pieces := s.planRead(ReadRequest{Spans: spans, ReplicaRead: protocol.ReplicaRead_REPLICA_READ_LEADER}).pieces
	snapshot, err := s.rows.NewSnapshot(protocol.MaxTimestamp, pieces)
	if err != nil {
		return err
	}
	firstLocks := map[protocol.Timestamp]mvcc.RegionSpan{}
	for i := range snapshot.Views {
		snapshot.Views[i].VisitFirstLocks(snapshot.Views[i].CountLocks(), func(key keys.Key, holder mvcc.Transaction) {
			if _, isKnown := firstLocks[holder.StartTS]; !isKnown {
				firstLocks[holder.StartTS] = mvcc.RegionSpan{RegionID: pieces[i].RegionID, Span: keys.PointSpan(slices.Clone(key))}
			}
		})
	}
	err = snapshot.Close()
	ctx, cancel := context.WithTimeout(ctx, timeouts.MaxLockWait)
	defer cancel()
	for startTS, lock := range firstLocks {
		s.waitForKey(ctx, lock.RegionID, lock.Span.Start, func(blocker mvcc.Blocker) bool { return blocker.StartTS == startTS })
	}
	return err
}

func (t *spanReservationTable) add(id uint64, priority protocol.Timestamp, spans keys.SpanSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byID == nil {
		t.byID = map[uint64]spanReservation{}
	}
	reserved, exists := t.byID[id]
	if !exists {
		expire := func() { t.handleNotice(&protocol.ReservationNotice{Id: id, IsReleased: true}) }
		reserved = spanReservation{priority: priority, expiry: time.AfterFunc(txn.ReservationTTL, expire), released: make(chan struct{})}
	}
	reserved.spans = reserved.spans.Union(spans)
	t.byID[id] = reserved
}

func (t *spanReservationTable) handleNotice(notice *protocol.ReservationNotice) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch reserved, exists := t.byID[notice.GetId()]; {
	case !exists:
	case notice.GetIsReleased():
		reserved.expiry.Stop()
		close(reserved.released)
		delete(t.byID, notice.GetId())
	default:
		reserved.expiry.Reset(txn.ReservationTTL)
	}
}

func (t *spanReservationTable) listOlder(priority protocol.Timestamp) []spanReservation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(t.byID)), func(reserved spanReservation) bool { return reserved.priority >= priority })
}

// findReservation returns the index of a reservation with key, or -1.
func findReservation(reservations []spanReservation, key keys.Key) int {
	span := keys.PointSpan(key)
	return slices.IndexFunc(reservations, func(reserved spanReservation) bool { return reserved.spans.Contains(span) })
}

// waitForOlder returns once no transaction older than priority has reserved key, or ctx has ended.
func (t *spanReservationTable) waitForOlder(ctx context.Context, key keys.Key, priority protocol.Timestamp) {
	for ctx.Err() == nil {
		older := t.listOlder(priority)
		index := findReservation(older, key)
		if index < 0 {
			return
		}
		select {
		case <-older[index].released:
		case <-ctx.Done():
		}
	}
}
