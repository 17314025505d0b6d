package changefeed

import (
	"cmp"
	"slices"
	"strings"

	"tessel/internal/expr"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// maxBatchBytes is the size of the messages from which an encoder passes them to the sorter.
const maxBatchBytes = 1 << 20

// changeEncoder turns changes into the records of its window. flush must follow the last one.
type changeEncoder struct {
	*window
	environment expr.Environment
	// records is for the window's sorter, and entries for its uniqueKeyTracker.
	records, entries []record
	// buffer holds the messages of records, which have sizeBytes.
	buffer    []byte
	sizeBytes int
}

var actionsByKind = [...]catalog.Actions{mvcc.ChangeInsert: catalog.PublishInsert, mvcc.ChangeUpdate: catalog.PublishUpdate, mvcc.ChangeDelete: catalog.PublishDelete}

func (e *changeEncoder) flush() error {
	err := cmp.Or(e.sorter.add(e.records), e.uniqueKeys.entries.add(e.entries))
	e.records, e.entries, e.buffer, e.sizeBytes = e.records[:0], e.entries[:0], e.buffer[:0], 0
	return err
}

func (e *changeEncoder) flushIfLarge() error {
	if e.sizeBytes < maxBatchBytes {
		return nil
	}
	return e.flush()
}

// decodeSelectedRow returns nil unless a filter for action selects the row.
func (e *changeEncoder) decodeSelectedRow(stored storedRow, action catalog.Actions) ([]types.Datum, error) {
	row, isSelected, err := stored.decode(&e.environment, action)
	if !isSelected {
		return nil, err
	}
	return row, nil
}

// encodeChange turns an update that enters or leaves the row filter into an insert or a delete.
func (e *changeEncoder) encodeChange(commitTS protocol.Timestamp, action catalog.Actions, storedPrevious, stored storedRow) error {
	from := cmp.Or(stored.from, storedPrevious.from)
	previous, previousErr := e.decodeSelectedRow(storedPrevious, action)
	row, err := e.decodeSelectedRow(stored, action)
	if err != nil || previousErr != nil || previous == nil && (row == nil || from.omitsInserts) {
		return cmp.Or(previousErr, err)
	}
	base := record{commitTS: commitTS, tableIndex: e.getTableIndex(from.target)}
	switch {
	case row == nil:
		e.addRecord(base, from, deletePhase, previous, nil)
	case previous == nil:
		e.addRecord(base, from, insertPhase, nil, row)
	default:
		e.encodeUpdate(base, from, previous, row)
	}
	return e.flushIfLarge()
}

// encodeFilledColumns adds the update that sets the source's filledOrdinals. A publication with deletes has it even without
// updates, because a later delete finds its row by these values.
func (e *changeEncoder) encodeFilledColumns(stored storedRow) error {
	from := stored.from
	row, err := e.decodeSelectedRow(stored, catalog.PublishUpdate|catalog.PublishDelete)
	if row == nil {
		return err
	} else if err := e.checkColumnsUnfilled(from); err != nil || !slices.ContainsFunc(from.filledOrdinals, func(ordinal int) bool { return !row[ordinal].IsNull() }) {
		return err
	}
	previous := slices.Clone(row)
	for _, ordinal := range from.filledOrdinals {
		previous[ordinal] = types.Null
	}
	e.addRecord(record{commitTS: e.throughTS, tableIndex: e.getTableIndex(from.target)}, from, updatePhase, previous, row)
	return e.flushIfLarge()
}

// checkColumnsUnfilled fails if the subscriber finds the rows of from by a filled column that it has not declared to be NULL.
// No message but a truncation reaches a row in which it has put a value of its own, and it would skip the others silently.
func (w *window) checkColumnsUnfilled(from *source) error {
	for _, ordinal := range from.filledOrdinals {
		tableName, columnName := from.target.FormatName(), from.target.Table.Columns[ordinal].Name
		name := tableName + "." + columnName
		if from.target.isIdentity(ordinal) && !from.isFoundByKey && !strings.Contains(","+w.unfilledColumns+",", ","+name+",") {
			return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "a subscriber finds the rows of table %q by its column %q, which has got values that it cannot compute", tableName, columnName).
				WithHint("Make that column NULL in each row that the subscriber has of this table, without NOT NULL, and connect with tessel.unfilled_columns = '%s'. The stream then sends the values.",
					strings.TrimPrefix(w.unfilledColumns+","+name, ","))
		}
	}
	return nil
}

// encodeUpdate also adds the two parts of an update that may have to be split.
func (e *changeEncoder) encodeUpdate(base record, from *source, previous, row []types.Datum) {
	changes := listEntryChanges(&e.environment, from, previous, row)
	if len(changes) > 0 {
		base.updateNumber = e.uniqueKeys.updateCount.Add(1)
	}
	update := e.addRecord(base, from, updatePhase, previous, row)
	if len(changes) == 0 {
		return
	}
	kind := splitAlways
	var released []types.Datum
	if !from.target.publishes(catalog.PublishInsert | catalog.PublishDelete) {
		kind, released = splitInCycle, releaseValues(&e.environment, from, changes, previous, row)
	}
	e.entries = appendEntries(e.entries, update, changes, kind)
	e.addRecord(base, from, deletePhase, previous, released)
	e.addRecord(base, from, insertPhase, released, row)
}

func (e *changeEncoder) addRecord(added record, from *source, position phase, previous, row []types.Datum) record {
	start := len(e.buffer)
	e.buffer = e.format.appendChange(e.buffer, from.target, previous, row, added.updateNumber != 0 && from.Table.HasHiddenKey())
	added.order, added.message = newOrder(from.step, position), e.buffer[start:]
	e.records, e.sizeBytes = append(e.records, added), e.sizeBytes+len(added.message)
	return added
}
