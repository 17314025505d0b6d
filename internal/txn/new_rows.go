package txn

import (
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// A write conflicts with every commit on its key after the transaction's first snapshot, with one exception: a row that
// the first snapshot lacks, that no two snapshots have in different versions, and that is unchanged since the write's own.
// It must not be a row that the transaction may have read under another key: see findMovedRow.

// laterWrite is the first write of a key, in a snapshot after the first.
type laterWrite struct {
	key    keys.Key
	readTS protocol.Timestamp
}

// RequireUnchanged follows a write of key that may depend on the absence of its row from an earlier snapshot.
func (t *Transaction) RequireUnchanged(key keys.Key) {
	if mutation, isBuffered := t.buffer.get(key); isBuffered && len(t.laterWrites) > 0 {
		t.laterWrites = append(t.laterWrites, laterWrite{key: mutation.Key})
	}
}

// ForbidNewRows ends the exception for later writes. It follows the removal of a table or index that the transaction
// has read, whose rows may now be under any key.
func (t *Transaction) ForbidNewRows() { t.hasLostReads = true }

// findConflictingRow returns the key of a row of changed that is no exception, or nil. changed holds, in key
// order, written keys with a commit between the first snapshot of writer and the snapshot of t.
func (t *Transaction) findConflictingRow(ctx context.Context, writer attempt, changed []mvcc.Patch) (keys.Key, error) {
	writeTimestamps := make(map[string]protocol.Timestamp, len(changed))
	for _, row := range changed {
		writeTimestamps[string(row.Key)] = 0
	}
	lastWrites := map[keys.TableID]laterWrite{}
	for _, write := range writer.laterWrites {
		if _, isChanged := writeTimestamps[string(write.key)]; isChanged {
			writeTimestamps[string(write.key)], lastWrites[keys.DecodeTableID(write.key)] = write.readTS, write
		}
	}
	findWriteBefore := func(rows []mvcc.Patch, readTS protocol.Timestamp) keys.Key {
		if index := slices.IndexFunc(rows, func(row mvcc.Patch) bool { return writeTimestamps[string(row.Key)] < readTS }); index >= 0 {
			return rows[index].Key
		}
		return nil
	}
	if key := findWriteBefore(changed, writer.startTS); key != nil {
		return key, nil
	}
	if existing, err := t.requestRowsAt(ctx, changed, writer.startTS, 0); err != nil {
		return nil, err
	} else if len(existing) > 0 {
		return existing[0].Key, nil
	}
	// bisect finds the intervals between snapshots in which rows have changed. A row's second one is a conflict.
	var bisect func(rows []mvcc.Patch, snapshots []protocol.Timestamp) (keys.Key, error)
	bisect = func(rows []mvcc.Patch, snapshots []protocol.Timestamp) (key keys.Key, err error) {
		if rows, err = t.requestRowsAt(ctx, rows, snapshots[len(snapshots)-1], snapshots[0]); err != nil || len(rows) == 0 {
			return nil, err
		}
		if len(snapshots) == 2 {
			key = findWriteBefore(rows, snapshots[1])
			for _, row := range rows {
				writeTimestamps[string(row.Key)] = 0
			}
			return key, nil
		}
		if key, err = bisect(rows, snapshots[:len(snapshots)/2+1]); key != nil || err != nil {
			return key, err
		}
		return bisect(rows, snapshots[len(snapshots)/2:])
	}
	snapshots := slices.Concat([]protocol.Timestamp{writer.startTS}, writer.laterSnapshots, []protocol.Timestamp{t.GetStatementTS()})
	if key, err := bisect(changed, slices.Compact(snapshots)); key != nil || err != nil {
		return key, err
	}
	return t.findMovedRow(ctx, writer.reads, changed, lastWrites)
}

// requestRowsAt is requestRows for the keys of rows, at readTS.
func (t *Transaction) requestRowsAt(ctx context.Context, rows []mvcc.Patch, readTS, changedAfterTS protocol.Timestamp) ([]mvcc.Patch, error) {
	reader := Transaction{ReplicaRead: t.ReplicaRead, client: t.client, attempt: attempt{startTS: readTS}}
	return reader.requestRows(ctx, listRowSpans(rows), changedAfterTS)
}

func listRowSpans(rows []mvcc.Patch) []keys.Span {
	spans := make([]keys.Span, len(rows))
	for i, row := range rows {
		spans[i] = keys.PointSpan(row.Key)
	}
	return spans
}

// skipNewRows follows a commit that has failed with conflict. If all its conflicts are exceptions, it
// returns an attempt with a start_ts above them, which can commit the same mutations. Otherwise it fails.
func (t *Transaction) skipNewRows(ctx context.Context, conflict *ConflictError, mutations []mvcc.Mutation) (attempt, error) {
	// The insert of a new row may have committed and still have its lock.
	if (conflict.status != mvcc.StatusWriteConflict && conflict.status != mvcc.StatusLocked) ||
		!slices.ContainsFunc(t.laterWrites, func(write laterWrite) bool { return slices.Equal(write.key, conflict.Key) }) {
		return attempt{}, conflict
	}
	if existing, err := t.requestRowsAt(ctx, []mvcc.Patch{{Key: conflict.Key}}, t.startTS, 0); err != nil || len(existing) > 0 {
		return attempt{}, conflict
	}
	next := t.attempt
	next.earlierOutcomes = conflict.earlierOutcomes
	writer := next
	if err := t.client.renewAttempt(ctx, &next); err != nil {
		return attempt{}, err
	}
	reader := Transaction{client: t.client, attempt: attempt{startTS: next.startTS}}
	return next, reader.findConflict(ctx, writer, mutations, func(mvcc.Mutation) bool { return true })
}
