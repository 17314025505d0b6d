package txn

import (
	"bytes"
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// The holder of a table lock requests no row locks, and so passes those of the writers that wait for it. Each row that
// it locks must still get a version at its commit, which fails such a writer: a put, or the empty increment of a sharer.

// precedesTableLock reports whether rows may have changed between snapshotTS, which may be 0, and the transaction's table locks.
func (t *Transaction) precedesTableLock(snapshotTS protocol.Timestamp) bool {
	return snapshotTS != 0 && snapshotTS < t.TableLockTS
}

// readWithoutLocks completes attempts while TableLockTS is set. A row has changed if its value has.
func (t *Transaction) readWithoutLocks(ctx context.Context, attempts []*lockAttempt, options LockOptions) error {
	mayHaveChanged := t.precedesTableLock(options.SnapshotTS)
	if options.OmitsUnchanged && !t.buffer.hasIncrements && !mayHaveChanged {
		for _, attempt := range attempts {
			attempt.Value = []byte{}
		}
		return t.checkHistory(ctx, attempts, options)
	}
	spans := make([]keys.Span, len(attempts))
	for i, attempt := range attempts {
		spans[i] = keys.PointSpan(attempt.key)
	}
	readRowsAt := func(readTS protocol.Timestamp) ([]mvcc.Patch, error) {
		reader := &Transaction{ReplicaRead: t.ReplicaRead, ReadMemory: t.ReadMemory, client: t.client, attempt: attempt{startTS: readTS}, stagingIDs: t.stagingIDs}
		return reader.readRows(ctx, spans)
	}
	rows, err := readRowsAt(max(t.GetStatementTS(), t.TableLockTS))
	snapshotRows := rows
	if err == nil && mayHaveChanged {
		snapshotRows, err = readRowsAt(options.SnapshotTS)
	}
	for i := 0; i < len(attempts) && err == nil; i++ {
		attempt := attempts[i]
		value, previous := findValue(rows, attempt.key), findValue(snapshotRows, attempt.key)
		attempt.IsChanged = (value == nil) != (previous == nil) || !bytes.Equal(value, previous)
		if attempt.isDone {
			continue // It has the transaction's own write.
		}
		if attempt.Value = value; attempt.IsChanged {
			t.lockTS = max(t.lockTS, t.TableLockTS)
		}
		if increment, isBuffered := t.buffer.get(attempt.key); isBuffered && options.Mode != protocol.RowLockIncrement {
			err = t.replaceIncrement(increment, attempt)
		}
	}
	if err == nil {
		err = t.checkHistory(ctx, attempts, options)
	}
	if err == nil && options.Mode == protocol.RowLockShared && !options.HasNoOtherWriter {
		t.recordSharedReads(attempts)
	}
	return err
}

// checkHistory asks the leaders for what values cannot show: whether a changed row is still the one that the query has
// found, and whether the lock of an earlier read was lost before the table lock.
func (t *Transaction) checkHistory(ctx context.Context, attempts []*lockAttempt, options LockOptions) error {
	followsRow := func(attempt *lockAttempt) bool {
		return options.FollowsQuery && attempt.IsChanged && !attempt.IsBuffered
	}
	attempts = slices.DeleteFunc(slices.Clone(attempts), func(attempt *lockAttempt) bool {
		return attempt.isDone || !followsRow(attempt) && !t.precedesTableLock(attempt.earlierReadTS)
	})
	if len(attempts) == 0 {
		return nil
	}
	sortAttempts(attempts)
	request := &protocol.LockRowsRequest{
		ReadTs: uint64(t.TableLockTS), KnownTs: uint64(protocol.MaxTimestamp), QueryTs: uint64(options.SnapshotTS), StagingIds: t.stagingIDs,
	}
	if err := t.openLockSet().sendRequests(ctx, request, attempts, grantRecorder{}); err != nil {
		return err
	}
	for _, attempt := range attempts {
		if attempt.showsOtherWriter() {
			return t.NewConflictError(attempt.key)
		} else if followsRow(attempt) && attempt.response.IsReinserted {
			attempt.Value, attempt.IsMoved = nil, attempt.response.IsMoved
		}
	}
	return nil
}

// recordSharedReads gives the transaction a shared lock, which no store knows, of each row that attempts have found.
func (t *Transaction) recordSharedReads(attempts []*lockAttempt) {
	for _, attempt := range attempts {
		if attempt.Value != nil && !attempt.IsBuffered {
			locks := t.openLockSet()
			locks.addUnrequested(attempt.key, protocol.RowLockShared)
			locks.recordRead(attempt.key, max(t.GetStatementTS(), t.TableLockTS), 0, true)
		}
	}
}
