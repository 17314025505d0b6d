package catalog

import (
	"context"
	"reflect"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/schema"
)

var errTableWritten = newConflict("A concurrent transaction has written a table that this one has read and changes.")

// TableRead is a transaction's first read of the table with a key prefix.
type TableRead struct {
	StorageID keys.TableID
	ReadTS    protocol.Timestamp
}

// CheckReads fails if snapshot replaces data of a table that was written after one of reads. The transaction may
// have copied that data, and its commit would lose the write. lock must cover the changed tables.
func (c *Catalog) CheckReads(ctx context.Context, lock *TableLock, snapshot *Snapshot, reads []TableRead) error {
	for _, table := range snapshot.ListChangedTables() {
		index := slices.IndexFunc(reads, func(read TableRead) bool { return read.StorageID == table.Table.ID })
		if index < 0 || reads[index].ReadTS >= lock.drainedTS || keepsData(table, snapshot.byID[table.ID]) {
			continue
		}
		if isWritten, err := c.transactions.HasWriteBetween(ctx, keys.TableSpan(table.Table.ID), reads[index].ReadTS, lock.drainedTS); err != nil {
			return err
		} else if isWritten {
			return errTableWritten
		}
	}
	return nil
}

// keepsData reports whether next, which may be nil, has the name, the rows and the columns of previous.
// A write under previous then has the same effect as one that follows the change.
func keepsData(previous, next *Relation) bool {
	return next != nil && next.Table.ID == previous.Table.ID && next.Name == previous.Name &&
		len(next.Table.Columns) >= len(previous.Table.Columns) &&
		slices.EqualFunc(previous.Table.Columns, next.Table.Columns[:len(previous.Table.Columns)],
			func(a, b schema.Column) bool { return reflect.DeepEqual(a, b) })
}
