package apply

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/subscription"
)

// row has a value for each published column. In an update, one may stand for an unchanged TOAST value.
type row = []*pglogrepl.TupleDataColumn

// change is one statement's effect on a row.
type change struct {
	// oldRow has the key of a stored row. It is nil for an insert.
	oldRow row
	// newRow is nil for a delete, and for an insert whose row was deleted again.
	newRow row
}

// changeList has changes of one table. Its updates and deletes precede its inserts.
type changeList struct {
	modifications, inserts []*change
}

func (l changeList) isEmpty() bool {
	return len(l.modifications) == 0 && !slices.ContainsFunc(l.inserts, func(insert *change) bool { return insert.newRow != nil })
}

// tableChanges merges the changes of one table into fewer with the same result.
//
// The updates and deletes of stored rows keep their order, and the inserts follow them, with the later changes of their
// rows merged in. After each statement the table is then a subset of one of the source's states, so no unique index refuses it.
// Without a unique index, the updates of one row merge too.
type tableChanges struct {
	relation   *pglogrepl.RelationMessage
	quotedName string
	columns    []subscription.Column
	// keyIndexes has the columns that identify a row, or none if only inserts can be applied.
	keyIndexes []int
	// isAlwaysGenerated tells the columns that no UPDATE may set.
	isAlwaysGenerated []bool
	hasUniqueIndex    bool

	changeList
	// mayReleaseKeys is set once a change of a stored row may have released a value of the primary key or of a unique index.
	mayReleaseKeys bool
	// lastChanges has, by the key that a row has now, the change into which its next one merges.
	lastChanges map[string]*change
	keyBuffer   []byte
}

func newTableChanges(snapshot *catalog.Snapshot, relation *pglogrepl.RelationMessage) (*tableChanges, error) {
	t := &tableChanges{relation: relation, quotedName: pgx.Identifier{relation.Namespace, relation.RelationName}.Sanitize(), lastChanges: map[string]*change{}}
	for _, column := range relation.Columns {
		t.columns = append(t.columns, subscription.Column{Name: column.Name, TypeOID: column.DataType, Modifier: column.TypeModifier})
	}
	table, err := subscription.MatchTable(snapshot, relation.Namespace, relation.RelationName, t.columns)
	if err != nil {
		return nil, err
	}
	t.hasUniqueIndex = slices.ContainsFunc(table.Indexes, func(index schema.Index) bool { return index.IsUnique })
	var primaryKeyIndexes []int
	for i, column := range relation.Columns {
		ordinal, _ := table.FindColumn(column.Name)
		t.isAlwaysGenerated = append(t.isAlwaysGenerated, table.Columns[ordinal].Identity == schema.IdentityAlways)
		if isInIdentity := column.Flags&1 != 0; isInIdentity {
			if t.keyIndexes = append(t.keyIndexes, i); table.IsKeyColumn(ordinal) {
				primaryKeyIndexes = append(primaryKeyIndexes, i)
			}
		}
	}
	const replicaIdentityFull = 'f'
	if len(primaryKeyIndexes) == len(table.PrimaryKey) {
		t.keyIndexes = primaryKeyIndexes
	} else if relation.ReplicaIdentity == replicaIdentityFull {
		t.keyIndexes = nil
	}
	return t, nil
}

// split divides the changes by whether they have the same result before the earlier ones of the table have committed.
func (t *tableChanges) split(earlier []*tableChanges) (independent, dependent changeList) {
	if t.mayReleaseKeys && len(earlier) > 0 || slices.ContainsFunc(earlier, func(other *tableChanges) bool { return other.mayReleaseKeys }) {
		return changeList{}, t.changeList
	}
	// With earlier changes, lastChanges has each of their keys, and t changes each of its rows once.
	independent.inserts = t.inserts
	for _, modification := range t.modifications {
		key := t.encodeKey(modification.oldRow)
		if slices.ContainsFunc(earlier, func(other *tableChanges) bool { return other.lastChanges[string(key)] != nil }) {
			dependent.modifications = append(dependent.modifications, modification)
		} else {
			independent.modifications = append(independent.modifications, modification)
		}
	}
	return independent, dependent
}

// encodeKey returns bytes that are valid until its next call.
func (t *tableChanges) encodeKey(values row) []byte {
	t.keyBuffer = t.keyBuffer[:0]
	for _, index := range t.keyIndexes {
		t.keyBuffer = append(binary.AppendUvarint(t.keyBuffer, uint64(len(values[index].Data))), values[index].Data...)
	}
	return t.keyBuffer
}

func (t *tableChanges) checkHasKey() error {
	if t.keyIndexes == nil {
		return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "the publisher has updated or deleted a row of table %s, which has no key", t.quotedName).
			WithHint("Give the table a primary key of published columns.")
	}
	return nil
}

func (t *tableChanges) insertRow(values row) {
	insert := &change{newRow: values}
	if t.inserts = append(t.inserts, insert); t.keyIndexes != nil {
		t.lastChanges[string(t.encodeKey(values))] = insert
	}
}

// updateRow takes the old tuple of pgoutput, which is nil if the key is unchanged and not stored out of line.
func (t *tableChanges) updateRow(oldTuple *pglogrepl.TupleData, newRow row) error {
	if err := t.checkHasKey(); err != nil {
		return err
	}
	oldRow := newRow
	if oldTuple != nil {
		oldRow = oldTuple.Columns
		for _, index := range t.keyIndexes {
			if isUnchanged(newRow[index]) {
				newRow[index] = oldRow[index]
			}
		}
	}
	last, changesKey := t.lastChanges[string(t.encodeKey(oldRow))], !t.hasSameKey(oldRow, newRow)
	if changesKey {
		delete(t.lastChanges, string(t.keyBuffer))
	}
	if last != nil && (last.oldRow == nil || !changesKey) {
		for i, value := range newRow {
			if isUnchanged(value) {
				newRow[i] = last.newRow[i]
			}
		}
		if last.newRow = newRow; !changesKey {
			return nil
		}
	} else {
		last, t.mayReleaseKeys = &change{oldRow, newRow}, t.mayReleaseKeys || changesKey || t.hasUniqueIndex
		if t.modifications = append(t.modifications, last); t.hasUniqueIndex {
			return nil
		}
	}
	t.lastChanges[string(t.encodeKey(newRow))] = last
	return nil
}

func (t *tableChanges) deleteRow(oldRow row) error {
	if err := t.checkHasKey(); err != nil {
		return err
	}
	if last := t.lastChanges[string(t.encodeKey(oldRow))]; last != nil && last.oldRow == nil {
		last.newRow = nil
	} else {
		t.modifications, t.mayReleaseKeys = append(t.modifications, &change{oldRow: oldRow}), true
	}
	delete(t.lastChanges, string(t.keyBuffer))
	return nil
}

func (t *tableChanges) hasSameKey(a, b row) bool {
	return !slices.ContainsFunc(t.keyIndexes, func(index int) bool { return !bytes.Equal(a[index].Data, b[index].Data) })
}

func isUnchanged(value *pglogrepl.TupleDataColumn) bool {
	return value.DataType == pglogrepl.TupleDataTypeToast
}
