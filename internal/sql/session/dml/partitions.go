package dml

import (
	"bytes"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/tablepartition"
	"tessel/internal/types"
)

// PartitionUser is the transaction of a statement that writes through a partitioned table.
type PartitionUser interface {
	// UsePartition precedes the statement's first lock or write of a row of table.
	UsePartition(table *catalog.Relation) error
	// BindChecks precedes the first new row of a partition with constraints of its own. It fails if they cannot be enforced.
	// table is partition with the columns of parent.
	BindChecks(partition, parent *catalog.Relation, table *schema.Table) ([]planner.Check, error)
	// NextRowID returns an unused hidden key.
	NextRowID() (int64, error)
}

// Routing is the part of a Writer that is set only if its target is partitioned, or is a partition.
type Routing struct {
	// Partitioned is the target or its parent.
	Partitioned *catalog.Partitioned
	// User is nil if the target is a partition.
	User PartitionUser

	// current is the partition of Writer.Table, or nil before the first row.
	current *catalog.Partition
	// usedChecks has the checks of each used partition. It omits current, until another follows.
	usedChecks map[*catalog.Partition][]planner.Check
	checks     []planner.Check
}

// isRouted reports whether w.Table changes with the rows.
func (w *Writer) isRouted() bool { return w.User != nil }

func (w *Writer) getFormat() catalog.RowFormat {
	if w.isRouted() {
		return catalog.RowFormat{Table: w.Partitioned.Parent, Partitioned: w.Partitioned}
	}
	return catalog.RowFormat{Table: w.Table}
}

// ListWrittenTables returns the target or, if that is partitioned, the partitions that the statement has used.
func (w *Writer) ListWrittenTables() (tables []*schema.Table) {
	if !w.isRouted() {
		return []*schema.Table{w.Table.Table}
	}
	for partition := range w.usedChecks {
		tables = append(tables, partition.Table)
	}
	if w.current != nil {
		tables = append(tables, w.current.Table)
	}
	return tables
}

func (w *Writer) listChecks() []planner.Check {
	if w.isRouted() {
		return w.checks
	}
	return w.Write.Checks
}

// enterPartition makes the member at index the table of the following writes.
func (w *Writer) enterPartition(index int) (err error) {
	entered := &w.Partitioned.Partitions[index]
	if entered == w.current {
		return nil
	}
	aligned, err := entered.GetAligned()
	if err != nil {
		return err
	}
	checks, isUsed := w.usedChecks[entered]
	if !isUsed {
		if checks, err = w.Write.Checks, w.User.UsePartition(entered.Relation); err == nil && entered.HasOwnConstraints && w.Write.Kind != planner.Delete {
			checks, err = w.User.BindChecks(entered.Relation, w.Partitioned.Parent, aligned.Table)
		}
		if err != nil {
			return err
		}
	}
	if w.current != nil {
		if w.usedChecks == nil {
			w.usedChecks = map[*catalog.Partition][]planner.Check{}
		}
		w.usedChecks[w.current] = w.checks
	}
	w.Table, w.current, w.checks = aligned, entered, checks
	return nil
}

// routeRow enters the partition of a table row, and sets the row's object ID. It fails if there is none.
func (w *Writer) routeRow(row []types.Datum) error {
	if !w.isRouted() {
		return nil
	}
	p := w.Partitioned
	index := p.FindValue(row[p.KeyOrdinal])
	if index == tablepartition.NotFound {
		violation := sqlerror.New(sqlerror.CheckViolation, "no partition of relation %q found for row", p.Parent.Name)
		return w.addRowDetail(violation, p.Parent, "Partition key of the failing row contains (%s) = (%s).", p.KeyName, w.formatValue(p.KeyType, row[p.KeyOrdinal]))
	}
	row[p.OIDOrdinal] = types.NewInt(p.Members[index].OID)
	return w.enterPartition(index)
}

// routeKey enters the partition that stores the key of a row.
func (w *Writer) routeKey(key keys.Key) error {
	if !w.isRouted() {
		return nil
	}
	return w.enterPartition(w.Partitioned.FindStorageID(keys.DecodeTableID(key)))
}

// checkBound fails if the target is a partition, and row belongs in another or in none.
func (w *Writer) checkBound(row []types.Datum) error {
	if w.Partitioned == nil || w.isRouted() {
		return nil
	}
	if index := w.Partitioned.FindValue(row[w.Table.Table.GetPartitionKeyOrdinal()]); index != tablepartition.NotFound && w.Partitioned.Partitions[index].ID == w.Table.ID {
		return nil
	}
	return w.addFailingRow(sqlerror.New(sqlerror.CheckViolation, "new row for relation %q violates partition constraint", w.Table.Name), row)
}

// changesPartition reports whether newRow belongs elsewhere than oldRow.
func (w *Writer) changesPartition(oldRow, newRow []types.Datum) bool {
	return w.isRouted() && w.Partitioned.IsMove(oldRow, newRow)
}

// moveToPartition is updateRow for a row that changes its partition. Finish inserts the new row and its entries.
func (w *Writer) moveToPartition(oldRow, newRow []types.Datum) error {
	oldKey := w.Table.Codec().AppendKey(nil, oldRow)
	if err := w.deleteEntries(oldRow); err != nil {
		return err
	}
	if err := w.routeRow(newRow); err != nil {
		return err
	}
	if err := w.checkRow(newRow); err != nil {
		return err
	}
	if table := w.Table.Table; table.HasHiddenKey() {
		// A restored partition has the hidden keys of another cluster, which its siblings may have too.
		rowID, err := w.User.NextRowID()
		if err != nil {
			return err
		}
		newRow[table.PrimaryKey[0]] = types.NewInt(rowID)
	}
	w.encodeRow(newRow)
	entries := []rowcodec.Entry{{Key: bytes.Clone(w.key), Value: bytes.Clone(w.value), IsUnique: true}}
	for _, index := range w.Table.Indexes() {
		entry, err := w.computeEntry(index, newRow)
		if err != nil {
			return err
		} else if entry.Key != nil {
			entries = append(entries, entry)
		}
	}
	for _, entry := range entries {
		if err := w.deferInsert(entry); err != nil {
			return err
		}
	}
	if err := w.Buffer.beginWrite(oldKey).MoveAway(oldKey); err != nil {
		return err
	}
	return w.countRow(oldRow, newRow)
}

// findStoredTable returns the table that has the key prefix id, for its rows or an index.
func (w *Writer) findStoredTable(id keys.TableID) *schema.Table {
	if w.isRouted() {
		if index := w.Partitioned.FindStorageID(id); index != tablepartition.NotFound {
			return w.Partitioned.Members[index].Table
		}
		return w.Write.Table
	}
	return w.Table.Table
}

// isArbiter reports whether ON CONFLICT handles the conflicts of w.Table's unique index, or with nil those of its primary key.
func (w *Writer) isArbiter(index *schema.Index) bool {
	target, id := w.Write.Table, w.Write.Table.ID
	if index != nil {
		position := slices.IndexFunc(target.Indexes, func(own schema.Index) bool {
			return own.ID == index.ID || w.isRouted() && own.Number == index.ParentNumber
		})
		if id = 0; position >= 0 {
			id = target.Indexes[position].ID
		}
	}
	return w.Write.OnConflict.ArbiterIDs == nil || slices.Contains(w.Write.OnConflict.ArbiterIDs, id)
}

// prepareInserts routes rows and completes them. It returns the number that precede an error.
func (w *Writer) prepareInserts(rows [][]types.Datum) (preparedCount int, err error) {
	for i, row := range rows {
		if err := w.routeRow(row); err != nil {
			return i, err
		}
		if err := w.Table.GenerateColumns(w.Environment, row); err != nil {
			return i, err
		}
	}
	return len(rows), nil
}
