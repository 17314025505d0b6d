package txn

import (
	"context"
	"errors"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// Commit makes the writes durable and visible, atomically, and finishes the transaction whatever the
// result. It returns the commit timestamp, or 0 if there was nothing to write. beforeCommit may be nil.
func (t *Transaction) Commit(ctx context.Context, beforeCommit BeforeCommit) (protocol.Timestamp, error) {
	if t.isFinished {
		return 0, ErrFinished
	}
	defer t.Close()
	if !t.HasWrites() {
		return 0, nil
	}
	first, mutations := t.attempt, t.buffer.mutations.Items()
	commitTS, err := t.commitMutations(ctx, mutations, beforeCommit)
	if conflict, isConflict := errors.AsType[*ConflictError](err); isConflict {
		var next attempt
		t.attempt = first
		clearReadTimestamps(mutations)
		if next, err = t.skipNewRows(ctx, conflict, mutations); err == nil {
			t.attempt = next
			commitTS, err = t.commitOnSnapshot(ctx, mutations, beforeCommit)
		}
	}
	if duplicate, isDuplicate := errors.AsType[*DuplicateKeyError](err); isDuplicate {
		clearReadTimestamps(mutations)
		duplicate.writer, duplicate.mutations = first, mutations
	} else if conflict, isConflict := errors.AsType[*ConflictError](err); isConflict {
		conflict.reservation = first.planReservation(conflict.Key, mutations)
	}
	return commitTS, err
}

func clearReadTimestamps(mutations []mvcc.Mutation) {
	for i := range mutations {
		mutations[i].ReadTS = 0
	}
}

// BeginRerun starts the next attempt of a transaction that failed with conflict. It first waits until
// the older reruns on the contended key have finished, and the attempt keeps the first one's priority.
// So every transaction on a contended key commits after a bounded number of others. See also span_reservation.go.
func (c *Client) BeginRerun(ctx context.Context, conflict *ConflictError) (transaction *Transaction, err error) {
	if conflict.Key != nil && conflict.status != mvcc.StatusMissingRow {
		request := &protocol.ReserveRequest{Key: conflict.Key, Priority: uint64(conflict.priority)}
		err := routing.DispatchKeys(ctx, c.router, toLeader, []keys.Key{conflict.Key}, getKey,
			func(ctx context.Context, batch routing.KeyBatch[keys.Key]) ([]keys.Key, error) {
				_, err := routing.Call(ctx, batch.Store, protocol.StoreReserve, request)
				return nil, err
			})
		if err != nil {
			return nil, err
		}
	}
	var reservation *spanReservation
	if !conflict.reservation.spans.IsEmpty() {
		reservation, err = c.reserveSpans(ctx, conflict.reservation, conflict.priority)
	}
	if err == nil {
		transaction, err = c.Begin(ctx)
	}
	if err != nil {
		reservation.release()
		return nil, err
	}
	transaction.reservation, transaction.reservedSpans = reservation, conflict.reservation.spans
	transaction.hasWaitedForLock = conflict.Key != nil || reservation != nil
	if conflict.priority != 0 {
		transaction.priority, transaction.earlierOutcomes, transaction.ProcessID = conflict.priority, conflict.earlierOutcomes, conflict.processID
	}
	return transaction, nil
}
