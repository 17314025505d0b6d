package changefeed

import (
	"context"
	"errors"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/types"
)

// window is the part of a stream in (afterTS, throughTS]. Its sorter must be closed.
type window struct {
	afterTS, throughTS protocol.Timestamp
	// snapshot and selection are those at throughTS.
	snapshot  *catalog.Snapshot
	selection *selection
	format    valueFormat

	// tables has those of selection, and after a change of the catalog also the previous ones. truncated is a part of it.
	tables, truncated []*table
	sorter            sorter
	uniqueKeys        uniqueKeyTracker
}

// read fills the window. previous and previousSelection are those at afterTS.
func (w *window) read(ctx context.Context, stores changeReader, previous *catalog.Snapshot, previousSelection *selection) error {
	plan := readPlan{changed: w.selection.sources}
	if w.tables = w.selection.tables; previousSelection != w.selection {
		plan, w.tables = planCatalogChange(previous, w.snapshot, previousSelection, w.selection), slices.Concat(w.tables, previousSelection.tables)
	}
	w.truncated = plan.truncated
	readSources := func(sources sourceMap, afterTS, throughTS protocol.Timestamp, isDeleted bool) error {
		spans := make([]keys.Span, 0, len(sources))
		for prefix := range sources {
			spans = append(spans, keys.TableSpan(prefix))
		}
		return stores.read(ctx, spans, afterTS, throughTS, func(changes []byte) error { return w.encodeChanges(changes, sources, isDeleted) })
	}
	if err := readSources(plan.changed, w.afterTS, w.throughTS, false); err != nil {
		return err
	} else if err := readSources(plan.deleted, 0, w.afterTS, true); err != nil {
		return err
	}
	return readSources(plan.inserted, 0, w.throughTS, false)
}

// encodeChanges adds the messages for changes to the sorter. With isDeleted, they are inserts whose rows the window's one commit deletes.
func (w *window) encodeChanges(changes []byte, sources sourceMap, isDeleted bool) error {
	encoder := changeEncoder{window: w, buffer: make([]byte, 0, 2*len(changes))}
	err := mvcc.VisitChanges(changes, func(change mvcc.Change) error {
		if isDeleted {
			change = mvcc.Change{Key: change.Key, CommitTS: w.throughTS, Kind: mvcc.ChangeDelete, PreviousRow: change.Row}
		}
		return encoder.encodeChange(sources[keys.DecodeTableID(change.Key)], change)
	})
	if err != nil {
		return err
	}
	return w.sorter.add(encoder.records)
}

// getTableIndex returns the position of target in tables.
func (w *window) getTableIndex(target *table) uint32 {
	if w.tables[target.index] == target {
		return uint32(target.index)
	}
	return uint32(len(w.selection.tables) + target.index)
}

// changeEncoder turns the changes of one response into records.
type changeEncoder struct {
	*window
	environment expr.Environment
	records     []record
	// buffer holds their messages.
	buffer []byte
}

var actionsByKind = [...]catalog.Actions{mvcc.ChangeInsert: catalog.PublishInsert, mvcc.ChangeUpdate: catalog.PublishUpdate, mvcc.ChangeDelete: catalog.PublishDelete}

// decodeSelectedRow returns nil for an empty value, and for a row that no filter for action selects.
func (e *changeEncoder) decodeSelectedRow(from source, action catalog.Actions, key keys.Key, value []byte) ([]types.Datum, error) {
	if len(value) == 0 {
		return nil, nil
	}
	row, err := from.Codec().DecodeRow(key, value)
	if err != nil {
		return nil, err
	}
	if isSelected, err := from.target.selects(&e.environment, action, row); !isSelected {
		return nil, err
	}
	return row, nil
}

// encodeChange turns an update that enters or leaves the row filter into an insert or a delete.
func (e *changeEncoder) encodeChange(from source, change mvcc.Change) error {
	previous, previousErr := e.decodeSelectedRow(from, actionsByKind[change.Kind], change.Key, change.PreviousRow)
	row, err := e.decodeSelectedRow(from, actionsByKind[change.Kind], change.Key, change.Row)
	if err != nil || previousErr != nil || previous == nil && row == nil {
		return errors.Join(previousErr, err)
	}
	target, updateNumber := from.target, uint32(0)
	addRecord := func(order phase, previous, row []types.Datum) {
		start := len(e.buffer)
		e.buffer = e.format.appendChange(e.buffer, target, previous, row, updateNumber != 0 && from.Table.HasHiddenKey())
		e.records = append(e.records, record{change.CommitTS, order, e.getTableIndex(target), updateNumber, e.buffer[start:]})
	}
	if previous != nil && row != nil {
		if updateNumber, err = e.uniqueKeys.addUpdate(&e.environment, from, change.CommitTS, previous, row); err != nil {
			return err
		}
		if addRecord(updatePhase, previous, row); updateNumber == 0 {
			return nil
		}
	}
	if previous != nil {
		addRecord(deletePhase, previous, nil)
	}
	if row != nil {
		addRecord(insertPhase, nil, row)
	}
	return nil
}
