package apply

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"

	"tessel/internal/keys"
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
	// sameKey is the previous element of a list in lastChanges.
	sameKey *change
}

const replicaIdentityFull = 'f'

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
//
// The key here need not be unique on the source at every moment. So two changes merge only if they agree on the whole replica identity.
type tableChanges struct {
	relation   *pglogrepl.RelationMessage
	quotedName string
	localID    keys.TableID
	// versionComment precedes each statement. A prepared one keeps the types of its parameters, so it must not outlast the table's definition.
	versionComment string
	columns        []subscription.Column
	// missingColumns has those that the publisher has added after these changes. Each insert gives them missingValues, and not their defaults here.
	missingColumns []subscription.Column
	missingValues  row
	// keyIndexes has the columns that identify a row, or none if only inserts can be applied.
	keyIndexes          []int
	isFoundByPrimaryKey bool
	// identityIndexes has the columns of the source's replica identity, which include keyIndexes.
	identityIndexes []int
	// hasPartialOldRows is set if a partition may send NULL for the columns of an old row outside its own identity.
	// hasUnpublishedKey is that of subscription.PublishedTable.
	hasPartialOldRows, hasUnpublishedKey bool
	hasUniqueIndex                       bool
	// checkTable fails if the table may not receive these changes in the given catalog.
	checkTable func(*catalog.Snapshot) error

	changeList
	effects subscription.Write
	// mayReleaseKeys is set once a change of a stored row may have released a value of the primary key or of a unique index.
	mayReleaseKeys bool
	// lastChanges has, by the key that a row has now, the change into which its next one merges. It lists those of other such rows.
	lastChanges map[string]*change
	keyBuffer   []byte
}

func newTableChanges(
	snapshot *catalog.Snapshot, relation *pglogrepl.RelationMessage, types subscription.TypeCatalog,
	commitLSN pglogrepl.LSN, state catalog.SourceTable, published *subscription.PublishedTable,
) (*tableChanges, error) {
	t := &tableChanges{relation: relation, quotedName: formatRelationName(relation), lastChanges: map[string]*change{}}
	for _, column := range relation.Columns {
		t.columns = append(t.columns, subscription.Column{Name: column.Name, Type: types.ResolveType(column.DataType, column.TypeModifier)})
	}
	local, err := subscription.MatchPendingColumns(snapshot, relation, t.columns, commitLSN, state, published)
	if err != nil {
		return nil, err
	}
	table := local.Table
	t.localID = local.ID
	t.versionComment = fmt.Sprintf("/* table %d, version %d */ ", local.ID, table.Version)
	t.hasUniqueIndex = hasUniqueIndex(local) || local.IsPartitioned() && slices.ContainsFunc(snapshot.ListPartitions(local), hasUniqueIndex)
	primaryKey := table.PrimaryKey
	if index := slices.IndexFunc(table.Indexes, func(index schema.Index) bool { return index.Origin == schema.OriginPrimaryKey }); index >= 0 {
		primaryKey = table.Indexes[index].Columns
	}
	for i, column := range relation.Columns {
		ordinal, _ := table.FindColumn(column.Name)
		if isInIdentity := column.Flags&1 != 0; isInIdentity {
			if t.identityIndexes = append(t.identityIndexes, i); slices.Contains(primaryKey, ordinal) {
				t.keyIndexes = append(t.keyIndexes, i)
			}
		}
	}
	if t.isFoundByPrimaryKey = len(t.keyIndexes) >= len(primaryKey); !t.isFoundByPrimaryKey {
		// The primary key is then one more unique index, whose values the updates must release in order.
		t.keyIndexes, t.hasUniqueIndex = t.identityIndexes, t.hasUniqueIndex || !table.Columns[primaryKey[0]].IsHidden
		if relation.ReplicaIdentity == replicaIdentityFull {
			t.keyIndexes = nil
		}
	}
	return t, nil
}

// setMissingValues keeps those of values, which is by column name, that the table has here and t.relation lacks.
func (t *tableChanges) setMissingValues(snapshot *catalog.Snapshot, values map[string]*string) {
	table := snapshot.Lookup(t.relation.Namespace, t.relation.RelationName).Table
	for name, text := range values {
		ordinal, isFound := table.FindColumn(name)
		if !isFound || table.Columns[ordinal].Generated != "" || slices.ContainsFunc(t.columns, func(column subscription.Column) bool { return column.Name == name }) {
			continue
		}
		value := &pglogrepl.TupleDataColumn{DataType: pglogrepl.TupleDataTypeNull}
		if text != nil {
			value.DataType, value.Data = pglogrepl.TupleDataTypeText, []byte(*text)
		}
		t.missingColumns, t.missingValues = append(t.missingColumns, subscription.Column{Name: name}), append(t.missingValues, value)
	}
}

func hasUniqueIndex(table *catalog.Relation) bool {
	return slices.ContainsFunc(table.Table.Indexes, func(index schema.Index) bool { return index.IsUnique })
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
			WithHint("Give the table a primary key of published columns. %s", subscription.FormatCopyHint(t.quotedName))
	}
	return nil
}

// addLastChange records that the row with the values last.newRow has last as its latest change.
func (t *tableChanges) addLastChange(last *change) {
	key := string(t.encodeKey(last.newRow))
	last.sameKey, t.lastChanges[key] = t.lastChanges[key], last
}

// findLastChange returns the change into which one of oldRow merges, or nil. Without isComplete, only the key of oldRow is known.
func (t *tableChanges) findLastChange(oldRow row, isComplete bool) *change {
	last := t.lastChanges[string(t.encodeKey(oldRow))]
	for isComplete && len(t.identityIndexes) > len(t.keyIndexes) && last != nil && !t.hasSameIdentity(oldRow, last.newRow) {
		last = last.sameKey
	}
	return last
}

func (t *tableChanges) removeLastChange(removed *change) {
	key := t.encodeKey(removed.newRow)
	switch other := t.lastChanges[string(key)]; {
	case other != removed:
		for other.sameKey != removed {
			other = other.sameKey
		}
		other.sameKey = removed.sameKey
	case removed.sameKey != nil:
		t.lastChanges[string(key)] = removed.sameKey
	default:
		delete(t.lastChanges, string(key))
	}
}

func (t *tableChanges) hasSameIdentity(oldRow, pendingRow row) bool {
	return !slices.ContainsFunc(t.identityIndexes, func(index int) bool {
		old, pending := oldRow[index], pendingRow[index]
		isUnknown := isUnchanged(old) || isUnchanged(pending) || t.hasPartialOldRows && isNull(old)
		return !isUnknown && (isNull(old) != isNull(pending) || !bytes.Equal(old.Data, pending.Data))
	})
}

func (t *tableChanges) insertRow(values row) error {
	// pgoutput turns an update that moves a row into a row filter into an insert, without the values that it has not changed.
	if index := slices.IndexFunc(values, isUnchanged); index >= 0 {
		return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "the publisher has moved a row of table %s into a row filter without sending its large value of column %q",
			t.quotedName, t.columns[index].Name).WithHint("Give the table REPLICA IDENTITY FULL on the publisher. %s", subscription.FormatCopyHint(t.quotedName))
	}
	insert := &change{newRow: values}
	t.effects.Inserts = true
	if t.inserts = append(t.inserts, insert); t.keyIndexes != nil {
		t.addLastChange(insert)
	}
	return nil
}

// updateRow takes the old tuple of pgoutput, which is nil if the replica identity is unchanged and not stored out of line.
func (t *tableChanges) updateRow(oldTuple *pglogrepl.TupleData, newRow row) error {
	if err := t.checkHasKey(); err != nil {
		return err
	}
	oldRow := newRow
	if oldTuple != nil {
		oldRow = oldTuple.Columns
		for _, index := range t.identityIndexes {
			if isUnchanged(newRow[index]) && !isNull(oldRow[index]) {
				newRow[index] = oldRow[index]
			}
		}
	}
	last, changesKey := t.findLastChange(oldRow, oldTuple != nil || t.relation.ReplicaIdentity != replicaIdentityFull), !t.hasSameKey(oldRow, newRow)
	t.effects.Updates, t.effects.RemovesKeys = true, t.effects.RemovesKeys || changesKey || !t.isFoundByPrimaryKey
	if last != nil && changesKey {
		t.removeLastChange(last)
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
		last, t.mayReleaseKeys = &change{oldRow: oldRow, newRow: newRow}, t.mayReleaseKeys || changesKey || t.hasUniqueIndex
		if t.modifications = append(t.modifications, last); t.hasUniqueIndex {
			return nil
		}
	}
	t.addLastChange(last)
	return nil
}

func (t *tableChanges) deleteRow(oldRow row) error {
	if err := t.checkHasKey(); err != nil {
		return err
	}
	last := t.findLastChange(oldRow, true)
	t.effects.RemovesKeys = true
	if last != nil {
		t.removeLastChange(last)
	}
	if last != nil && last.oldRow == nil {
		last.newRow = nil
	} else {
		t.modifications, t.mayReleaseKeys = append(t.modifications, &change{oldRow: oldRow}), true
	}
	return nil
}

func (t *tableChanges) hasSameKey(a, b row) bool {
	return !slices.ContainsFunc(t.keyIndexes, func(index int) bool { return !bytes.Equal(a[index].Data, b[index].Data) })
}

func isUnchanged(value *pglogrepl.TupleDataColumn) bool {
	return value.DataType == pglogrepl.TupleDataTypeToast
}

func isNull(value *pglogrepl.TupleDataColumn) bool {
	return value.DataType == pglogrepl.TupleDataTypeNull
}
