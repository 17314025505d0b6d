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

// SelectReplacedReads returns those of reads whose data the uncommitted changes replace. The transaction may
// have copied that data, and its commit would lose a later write.
func (s *Snapshot) SelectReplacedReads(reads []TableRead) (replaced []TableRead) {
	for _, table := range s.ListChangedTables() {
		index := slices.IndexFunc(reads, func(read TableRead) bool { return read.StorageID == table.Table.ID })
		if index >= 0 && !keepsData(table, s.byID[table.ID]) {
			replaced = append(replaced, reads[index])
		}
	}
	return replaced
}

// CheckReads fails if a table was written after one of reads. lock must cover their tables.
func (c *Catalog) CheckReads(ctx context.Context, lock *TableLock, reads []TableRead) error {
	for _, read := range reads {
		if read.ReadTS >= lock.drainedTS {
			continue
		}
		if isWritten, err := c.transactions.HasWriteBetween(ctx, keys.TableSpan(read.StorageID), read.ReadTS, lock.drainedTS); err != nil {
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
