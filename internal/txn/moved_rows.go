package txn

import (
	"context"
	"slices"
	"sync/atomic"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// tableRead is the first read of the table with storageID under name.
type tableRead struct {
	name      string
	storageID keys.TableID
	readTS    protocol.Timestamp
	// No row of the table has moved in (readTS, checkedTS].
	checkedTS atomic.Uint64
}

// RecordTableRead notes that a statement reads, updates, deletes or locks rows of a table, in the snapshot at readTS.
func (t *Transaction) RecordTableRead(name string, storageID keys.TableID, readTS protocol.Timestamp) {
	if !slices.ContainsFunc(t.tableReads, func(read *tableRead) bool {
		return read.storageID == storageID && read.name == name && read.readTS <= readTS
	}) {
		t.tableReads = append(t.tableReads, &tableRead{name: name, storageID: storageID, readTS: readTS})
	}
}

// HasReadOtherStorage reports whether RecordTableRead has received name with another ID than storageID.
func (t *Transaction) HasReadOtherStorage(name string, storageID keys.TableID) bool {
	return slices.ContainsFunc(t.tableReads, func(read *tableRead) bool { return read.storageID != storageID && read.name == name })
}

// findMovedRow returns a key of lastWrites whose table may have a row that one of reads saw under another key,
// or nil. lastWrites has the last write of an inserted key for each storage ID.
func (t *Transaction) findMovedRow(ctx context.Context, reads []*tableRead, lastWrites map[keys.TableID]laterWrite) (keys.Key, error) {
	for _, read := range reads {
		write := lastWrites[read.storageID]
		afterTS := max(read.readTS, protocol.Timestamp(read.checkedTS.Load()))
		if afterTS >= write.readTS {
			continue
		}
		if mayHaveMoved, err := t.mayHaveMovedRows(ctx, keys.TableSpan(read.storageID), afterTS, write.readTS); err != nil {
			return nil, err
		} else if mayHaveMoved {
			return write.key, nil
		}
		read.checkedTS.Store(uint64(write.readTS))
	}
	return nil, nil
}

// mayHaveMovedRows reports whether a row may have left its key in span during (afterTS, readTS]. That key
// was then deleted, or received another row from the commit that inserted the new key.
func (t *Transaction) mayHaveMovedRows(ctx context.Context, span keys.Span, afterTS, readTS protocol.Timestamp) (bool, error) {
	reader := Transaction{ReplicaRead: t.ReplicaRead, client: t.client, attempt: attempt{startTS: readTS}}
	rows, err := reader.dispatchRowsRequests(ctx, []keys.Span{span}, afterTS, true)
	if err != nil {
		return false, err
	}
	changes := mvcc.CommitChanges{}
	for _, row := range rows {
		changes.AddEncoded(row.Value)
	}
	for _, kind := range changes {
		if kind != mvcc.ChangeInsert && kind != mvcc.ChangeUpdate {
			return true, nil
		}
	}
	return false, nil
}
