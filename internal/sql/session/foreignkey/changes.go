// Package foreignkey derives the work that foreign keys require from the rows that a statement writes.
// It sends no message: the session locks the keys and runs the queries.
package foreignkey

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tessel/internal/exec/spill"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// EventKind tells what a statement has done to the values of an Event.
type EventKind uint8

// The kinds.
const (
	// Referenced values were written to a child row.
	Referenced EventKind = iota
	// Deleted and Updated values were those of a parent row.
	Deleted
	Updated
	eventKindCount
)

// Event holds the values, none of them NULL, to which one statement has done the same under one foreign key.
type Event struct {
	Key  *catalog.ForeignKey
	Kind EventKind
	// Values has the columns of Key in each element. For Updated, the new ones follow. The elements are distinct.
	Values [][]types.Datum
	// Spilled has further values, for Storage.VisitSpilled.
	Spilled []spill.Extent
}

// needsOneQuery reports whether the action must take all values at once, because a new one may also be an old one.
func (e Event) needsOneQuery() bool { return e.Kind == Updated && e.GetAction() == schema.Cascade }

// GetAction returns the action of the key for the event. It is NoAction for Referenced.
func (e Event) GetAction() schema.Action {
	return [...]schema.Action{Referenced: schema.NoAction, Deleted: e.Key.OnDelete, Updated: e.Key.OnUpdate}[e.Kind]
}

// NeedsCheck reports whether a row may still violate the key after the action of the event.
func (e Event) NeedsCheck() bool {
	switch e.GetAction() {
	case schema.SetNull:
		return false
	case schema.Cascade:
		return e.Kind == Updated && mayRoundValues(e.Key)
	default:
		return true // The default of SET DEFAULT may be the removed key.
	}
}

// mayRoundValues reports whether a column of the child may store a value of the parent as another, which may be its previous one.
func mayRoundValues(key *catalog.ForeignKey) bool {
	return !slices.EqualFunc(key.Child.Table.ListTypes(key.ChildOrdinals), key.Parent.Table.ListTypes(key.ParentOrdinals), func(child, parent types.Type) bool {
		return child == parent || child == child.WithoutModifier()
	})
}

// Changes collects the events of the writes to one table.
type Changes struct {
	Table *catalog.Relation
	// Partitioned is nil unless Table is partitioned.
	Partitioned *catalog.Partitioned
	Keys        []*catalog.ForeignKey
	Storage     *Storage

	// collectors has eventKindCount elements for each of Keys.
	collectors []eventCollector
}

// eventCollector builds one Event.
type eventCollector struct {
	Event
	// pending has the values of the next element of Spilled, which are charged pendingBytes.
	pending      [][]types.Datum
	pendingBytes int64
	// seen and seenPending have the result of EncodeValues for each of Values and of pending.
	seen, seenPending map[string]bool
}

// Record is a dml.Writer.RecordChange.
func (c *Changes) Record(oldRow, newRow []types.Datum) (err error) {
	for i := 0; i < len(c.Keys) && err == nil; i++ {
		key := c.Keys[i]
		if key.Child.ID == c.Table.ID && newRow != nil && (differs(c.Table.Table, key.ChildOrdinals, oldRow, newRow) || c.isMove(oldRow, newRow)) {
			values := selectValues(nil, newRow, key.ChildOrdinals)
			if key.IsMatchFull && slices.ContainsFunc(values, types.Datum.IsNull) && slices.ContainsFunc(values, isNotNull) {
				return NewMissingParentError(key, values, nil)
			}
			err = c.add(i, Referenced, values)
		}
		if err != nil || key.ParentID != c.Table.ID || oldRow == nil {
			continue
		}
		if newRow == nil {
			err = c.add(i, Deleted, selectValues(nil, oldRow, key.ParentOrdinals))
		} else if differs(c.Table.Table, key.ParentOrdinals, oldRow, newRow) || differsInForm(c.Table.Table, key.ParentOrdinals, oldRow, newRow) {
			err = c.add(i, Updated, selectValues(selectValues(nil, oldRow, key.ParentOrdinals), newRow, key.ParentOrdinals))
		}
	}
	return err
}

// isMove reports whether an update changes the partition of a row. That is a new reference: the row's earlier
// checks name its former partition, whose key may also be NOT VALID.
func (c *Changes) isMove(oldRow, newRow []types.Datum) bool {
	return c.Partitioned != nil && c.Partitioned.IsMove(oldRow, newRow)
}

func isNotNull(value types.Datum) bool { return !value.IsNull() }

// differs is true if oldRow is nil.
func differs(table *schema.Table, ordinals []int, oldRow, newRow []types.Datum) bool {
	return oldRow == nil || slices.ContainsFunc(ordinals, func(ordinal int) bool {
		oldValue, newValue := oldRow[ordinal], newRow[ordinal]
		return oldValue.IsNull() != newValue.IsNull() || !oldValue.IsNull() && types.CompareWithoutPadding(table.Columns[ordinal].Type, oldValue, newValue) != 0
	})
}

// differsInForm takes rows with equal values at ordinals. As in PostgreSQL, a change of a key from 1 to 1.0 runs its action.
func differsInForm(table *schema.Table, ordinals []int, oldRow, newRow []types.Datum) bool {
	return slices.ContainsFunc(ordinals, func(ordinal int) bool {
		columnType, oldValue, newValue := table.Columns[ordinal].Type, oldRow[ordinal], newRow[ordinal]
		return oldValue != newValue && !oldValue.IsNull() && types.FormatText(columnType, oldValue, time.UTC) != types.FormatText(columnType, newValue, time.UTC)
	})
}

func selectValues(values, row []types.Datum, ordinals []int) []types.Datum {
	for _, ordinal := range ordinals {
		values = append(values, row[ordinal].Clone())
	}
	return values
}

func (c *Changes) add(keyIndex int, kind EventKind, values []types.Datum) error {
	key, index := c.Keys[keyIndex], keyIndex*int(eventKindCount)+int(kind)
	if slices.ContainsFunc(values[:len(key.ColumnIDs)], types.Datum.IsNull) {
		return nil
	}
	if c.collectors == nil {
		c.collectors = make([]eventCollector, len(c.Keys)*int(eventKindCount))
	}
	collector, encoded := &c.collectors[index], EncodeValues(key, values)
	if collector.seen[encoded] || collector.seenPending[encoded] {
		return nil
	} else if collector.Key == nil {
		collector.Key, collector.Kind, collector.seen = key, kind, map[string]bool{}
	}
	// This covers the map entry, the row lock and the key that the commit verifies.
	const overheadBytes = 256
	sizeBytes := int64(overheadBytes + 3*len(encoded))
	for _, value := range values {
		sizeBytes += int64(value.MemorySize())
	}
	if collector.seenPending == nil && c.Storage.isFull(collector.Event) {
		collector.seenPending = map[string]bool{}
	}
	if collector.seenPending == nil {
		collector.seen[encoded], collector.Values = true, append(collector.Values, values)
	} else {
		collector.seenPending[encoded], collector.pending, collector.pendingBytes = true, append(collector.pending, values), collector.pendingBytes+sizeBytes
	}
	if err := c.Storage.Memory.Add(sizeBytes); err != nil {
		return err
	} else if collector.pendingBytes < c.Storage.getExtentBytes() {
		return nil
	}
	return c.spillPending(collector)
}

func (c *Changes) spillPending(collector *eventCollector) error {
	if len(collector.pending) == 0 {
		return nil
	}
	err := c.Storage.spillValues(&collector.Event, collector.pending)
	_ = c.Storage.Memory.Add(-collector.pendingBytes) // Only growth fails.
	collector.pending, collector.pendingBytes = nil, 0
	clear(collector.seenPending)
	return err
}

// ListEvents returns what Record has collected.
func (c *Changes) ListEvents() (events []Event, _ error) {
	for i := range c.collectors {
		if err := c.spillPending(&c.collectors[i]); err != nil {
			return nil, err
		} else if c.collectors[i].Key != nil {
			events = append(events, c.collectors[i].Event)
		}
	}
	return events, nil
}

// GetComparedType returns the type in which a column of columnType is compared. A foreign key needs the same on both sides.
func GetComparedType(columnType types.Type) types.Type {
	switch {
	case columnType.IsArray:
		return columnType
	case columnType.IsInteger():
		return types.Int8
	case columnType.Kind == types.KindVarchar:
		return types.Text
	default:
		return columnType.WithoutModifier()
	}
}

func getParameterType(key *catalog.ForeignKey, position int) types.Type {
	return GetComparedType(key.Parent.Table.Columns[key.ParentOrdinals[position]].Type)
}

// EncodeValues returns equal strings for equal values of key.
func EncodeValues(key *catalog.ForeignKey, values []types.Datum) string {
	var encoded []byte
	for i := range key.ColumnIDs {
		encoded = rowcodec.AppendKeyDatum(encoded, getParameterType(key, i), values[i])
	}
	return string(encoded)
}

// FindIndex returns a complete index of the parent that has one entry for each value of key, or nil.
func FindIndex(key *catalog.ForeignKey) *expr.IndexEncoder {
	for _, index := range key.Parent.Indexes() {
		if index.Index.IsUniqueKeyOn(key.ParentOrdinals) && !index.Index.IsBuilding && !index.Index.IsDamaged {
			return index
		}
	}
	return nil
}

// EncodeEntryKeys returns the key of each of values in index, a result of FindIndex.
func EncodeEntryKeys(key *catalog.ForeignKey, index *expr.IndexEncoder, values [][]types.Datum) []keys.Key {
	entryKeys, row := make([]keys.Key, len(values)), make([]types.Datum, len(key.Parent.Table.Columns))
	for i := range values {
		for j, ordinal := range key.ParentOrdinals {
			row[ordinal] = values[i][j]
		}
		entryKeys[i] = index.EncodeEntry(row).Key
	}
	return entryKeys
}

func formatKey(table *schema.Table, ordinals []int, values []types.Datum, zone *time.Location) string {
	names, texts := make([]string, len(ordinals)), make([]string, len(ordinals))
	for i, ordinal := range ordinals {
		names[i], texts[i] = table.Columns[ordinal].Name, types.FormatForMessage(table.Columns[ordinal].Type, values[i], zone)
	}
	return fmt.Sprintf("Key (%s)=(%s)", strings.Join(names, ", "), strings.Join(texts, ", "))
}

// newViolation takes the table whose values the detail shows.
func newViolation(key *catalog.ForeignKey, shown *catalog.Relation, format string, arguments ...any) *sqlerror.Error {
	violation := sqlerror.New(sqlerror.ForeignKeyViolation, format, arguments...)
	violation.SchemaName, violation.TableName, violation.ConstraintName, violation.RelationID = key.Child.Schema, key.Child.Name, key.Name, uint64(shown.ID)
	return violation
}

// NewMissingParentError returns the error for a child row with values.
func NewMissingParentError(key *catalog.ForeignKey, values []types.Datum, zone *time.Location) error {
	violation := newViolation(key, key.Child, "insert or update on table %q violates foreign key constraint %q", key.Child.Name, key.Name)
	if slices.ContainsFunc(values, types.Datum.IsNull) {
		return violation.WithDetail("MATCH FULL does not allow mixing of null and nonnull key values.")
	}
	return violation.WithDetail("%s is not present in table %q.", formatKey(key.Child.Table, key.ChildOrdinals, values, zone), key.Parent.Name)
}

// NewReferencedError returns the error for the removal of a parent row with values.
func NewReferencedError(key *catalog.ForeignKey, values []types.Datum, zone *time.Location) error {
	return newViolation(key, key.Parent, "update or delete on table %q violates foreign key constraint %q on table %q", key.Parent.Name, key.Name, key.Child.Name).
		WithDetail("%s is still referenced from table %q.", formatKey(key.Parent.Table, key.ParentOrdinals, values, zone), key.Child.Name)
}
