package txn

import (
	"context"
	"maps"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// A key that the first snapshot lacks may hold a row that the transaction has read under another key. Versions do not record
// where a row came from, so a write of such a key conflicts unless one of two facts excludes that:
//
//   - Every row that the transaction had read in the table before the key's last version is unchanged at the write.
//   - No row can have reached the key: the table has no deletion, and no commit on the key has updated another row.

// findMovedRow returns a key of rows that may hold a row which reads has under another key, or nil. rows is in key order.
// lastWrites has the last write among them for each storage ID.
func (t *Transaction) findMovedRow(ctx context.Context, reads *readSet, rows []mvcc.Patch, lastWrites map[keys.TableID]laterWrite) (keys.Key, error) {
	if reads == nil {
		return nil, nil
	}
	for _, tableID := range slices.Sorted(maps.Keys(lastWrites)) {
		write := lastWrites[tableID]
		if mayHaveMoved, err := t.mayHaveMovedRows(ctx, reads, mvcc.SelectPatches(rows, keys.TableSpan(tableID)), write.readTS); err != nil {
			return nil, err
		} else if mayHaveMoved {
			return write.key, nil
		}
	}
	return nil, nil
}

// mayHaveMovedRows is findMovedRow for the rows of one table, which are unchanged since writeTS.
func (t *Transaction) mayHaveMovedRows(ctx context.Context, reads *readSet, rows []mvcc.Patch, writeTS protocol.Timestamp) (bool, error) {
	tableID := keys.DecodeTableID(rows[0].Key)
	readSpans, firstTS := reads.listSpans(tableID, writeTS)
	if len(readSpans) == 0 {
		return false, nil
	}
	rowChanges, err := t.listChanges(ctx, listRowSpans(rows), firstTS, writeTS)
	if err != nil || len(rowChanges) == 0 {
		return false, err
	}
	lastCommitTS := slices.Max(slices.Collect(maps.Keys(rowChanges)))
	readSpans, _ = reads.listSpans(tableID, lastCommitTS)
	inputs := checkedCommit{tableID: tableID, firstReadTS: firstTS, writeTS: writeTS, readSpanCount: len(readSpans)}
	maps.DeleteFunc(rowChanges, func(commitTS protocol.Timestamp, _ mvcc.ChangeKind) bool {
		inputs.commitTS = commitTS
		_, isSafe := reads.safeCommits.Load(inputs)
		return isSafe
	})
	if len(rowChanges) == 0 {
		return false, nil
	}
	readChanges, err := t.listChanges(ctx, readSpans, firstTS, writeTS)
	if err != nil {
		return false, err
	}
	if readChanges.HasKind(mvcc.ChangeUpdate | mvcc.ChangeDelete) {
		tableChanges, err := t.listChanges(ctx, []keys.Span{keys.TableSpan(tableID)}, firstTS, writeTS)
		if err != nil || tableChanges.HasKind(mvcc.ChangeDelete) {
			return true, err
		}
		for commitTS := range rowChanges {
			if kind := tableChanges[commitTS]; kind != mvcc.ChangeInsert && kind != mvcc.ChangeUpdate {
				return true, nil
			}
		}
	}
	for inputs.commitTS = range rowChanges {
		reads.safeCommits.Store(inputs, nil)
	}
	return false, nil
}

// checkedCommit identifies a commit on written keys of a table, and the reads that it was compared with. A cursor can add to those later.
type checkedCommit struct {
	tableID                        keys.TableID
	commitTS, firstReadTS, writeTS protocol.Timestamp
	readSpanCount                  int
}

// listChanges returns the effects on spans of the commits in (afterTS, readTS].
func (t *Transaction) listChanges(ctx context.Context, spans []keys.Span, afterTS, readTS protocol.Timestamp) (mvcc.CommitChanges, error) {
	reader := Transaction{ReplicaRead: t.ReplicaRead, client: t.client, attempt: attempt{startTS: readTS}}
	rows, err := reader.dispatchRowsRequests(ctx, spans, afterTS, true)
	changes := mvcc.CommitChanges{}
	for _, row := range rows {
		changes.AddEncoded(row.Value)
	}
	return changes, err
}
