package txn

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
)

// Increment adds deltas, encoded by package rowcodec, to the row of key. The row must exist; otherwise
// the transaction fails with a *ConflictError. An increment lock tells in advance. It fails in the same way unless
// the guards among deltas hold whichever concurrent increments commit, so that error does not prove a guard false.
//
// If the transaction reads nothing, it is equivalent to one that started just before its commit: the
// deltas are added to the newest row, and concurrent increments of the row do not conflict. After any
// read, before or after this call, it has the effect of Get and Put, unless LocksRows is set.
//
// An increment with a guard must be the only one of its key.
func (t *Transaction) Increment(key keys.Key, deltas []byte) (err error) {
	mutation := mvcc.Mutation{Key: key, Value: deltas, Kind: mvcc.KindIncrement}
	if previous, isBuffered := t.buffer.get(key); isBuffered {
		switch mutation.Kind = previous.Kind; previous.Kind {
		case mvcc.KindPut:
			mutation.Value, err = t.addDeltas(previous.Value, mvcc.Mutation{Key: key, Value: deltas})
		case mvcc.KindIncrement:
			mutation.Value, err = rowcodec.ChainDeltas(previous.Value, deltas)
		case mvcc.KindDelete:
			err = t.newMissingRowError(key)
		}
	}
	if err != nil {
		return err
	}
	return t.write(mutation)
}

func (t *Transaction) newMissingRowError(key keys.Key) error {
	return &ConflictError{Key: key, priority: t.priority, status: mvcc.StatusMissingRow}
}

func isIncrement(mutation mvcc.Mutation) bool { return mutation.Kind == mvcc.KindIncrement }

// changesRow reports whether mutation is an increment that is not empty. An empty one stands for a shared lock
// or a reference. As a put it would conflict with those of other transactions, and pass for a writer.
func changesRow(mutation mvcc.Mutation) bool {
	return isIncrement(mutation) && len(mutation.Value) > rowcodec.EmptyDeltasLength
}

// convertIncrements replaces the increments in mutations that isSelected accepts with puts of their results on the snapshot.
func (t *Transaction) convertIncrements(ctx context.Context, mutations []mvcc.Mutation, isSelected func(mvcc.Mutation) bool) error {
	spans := listPointSpans(mutations, isSelected)
	rows, err := t.readRows(ctx, spans)
	for i := 0; i < len(mutations) && len(spans) > 0 && err == nil; i++ {
		if isSelected(mutations[i]) {
			mutations[i].Value, err = t.addDeltas(findValue(rows, mutations[i].Key), mutations[i])
			mutations[i].Kind, mutations[i].ReadTS = mvcc.KindPut, t.GetStatementTS()
		}
	}
	return err
}

// addDeltas returns the result of an increment on row, which is nil if the key has none.
func (t *Transaction) addDeltas(row []byte, increment mvcc.Mutation) ([]byte, error) {
	if row == nil {
		return nil, t.newMissingRowError(increment.Key)
	} else if mvcc.ViolatesGuard(row, increment.Value) {
		return nil, &ConflictError{Key: increment.Key, priority: t.priority, status: mvcc.StatusGuardFailed}
	}
	return rowcodec.AddDeltas(nil, row, increment.Value)
}

// HasIncrements reports whether LockIncrementedRows may have any work.
func (t *Transaction) HasIncrements() bool { return t.buffer.hasIncrements }

// LockIncrementedRows turns each increment that changes its row into a put under an exclusive lock, as if the transaction
// had held that lock from the start. A transaction with LocksRows calls it before it reads a snapshot.
func (t *Transaction) LockIncrementedRows(ctx context.Context) error {
	if !t.buffer.hasIncrements {
		return nil
	}
	var rowKeys []keys.Key
	t.buffer.mutations.ascend(nil, func(mutation mvcc.Mutation) bool {
		if changesRow(mutation) {
			rowKeys = append(rowKeys, mutation.Key)
		}
		return true
	})
	_, err := t.LockRows(ctx, rowKeys, LockOptions{Mode: protocol.RowLockExclusive})
	t.buffer.hasIncrements = err != nil
	return err
}

// replaceIncrement adds a buffered increment to the row that attempt has locked exclusively.
func (t *Transaction) replaceIncrement(increment mvcc.Mutation, attempt *lockAttempt) (err error) {
	if attempt.Value, err = t.addDeltas(attempt.Value, increment); err != nil {
		return err
	}
	increment.Kind, increment.Value = mvcc.KindPut, attempt.Value
	return t.bufferMutation(increment)
}

// GetPendingDeltas returns the buffered increment of key, or nil if it has none or another write.
func (t *Transaction) GetPendingDeltas(key keys.Key) []byte {
	if mutation, _ := t.buffer.get(key); mutation.Kind == mvcc.KindIncrement {
		return mutation.Value
	}
	return nil
}
