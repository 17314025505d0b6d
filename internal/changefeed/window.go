package changefeed

import (
	"context"
	"errors"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sql/catalog"
	"tessel/internal/syncutil"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// maxRequestCount bounds the responses that a stream holds at a time.
const maxRequestCount = 32

// readChanges passes the encoded changes of spans in (afterTS, throughTS] to accept, each once, in concurrent calls.
// With an afterTS of 0, they are the rows at throughTS.
func readChanges(ctx context.Context, router *routing.Router, spans []keys.Span, afterTS, throughTS protocol.Timestamp, accept func([]byte) error) error {
	if len(spans) == 0 {
		return nil
	}
	permits := syncutil.NewSemaphore(maxRequestCount)
	readBatch := func(ctx context.Context, batch routing.SpanBatch) (rejected []keys.Span, err error) {
		if err := permits.Acquire(ctx); err != nil {
			return nil, err
		}
		defer permits.Release()
		for pending := keys.NewSpanSet(batch.Spans...); !pending.IsEmpty(); {
			request := &protocol.ChangesRequest{Spans: protocol.NewSpans(pending.Spans()), AfterTs: uint64(afterTS), ThroughTs: uint64(throughTS)}
			response, err := routing.Call(ctx, batch.Store, protocol.StoreReadChanges, request)
			if err != nil {
				return append(rejected, pending.Spans()...), err
			} else if response.IsTooOld {
				return nil, &txn.SnapshotTooOldError{Timestamp: afterTS}
			} else if err := syncutil.RunRecovering(func() error { return accept(response.Changes) }); err != nil {
				return nil, err
			}
			newlyRejected := router.AcceptRejection(response.Rejection)
			rejected = append(rejected, newlyRejected...)
			pending = pending.Subtract(keys.NewSpanSet(slices.Concat(protocol.KeySpans(response.Covered), newlyRejected)...))
		}
		return rejected, nil
	}
	return router.DispatchSpans(ctx, protocol.ReplicaRead_REPLICA_READ_ANY, keys.NewSpanSet(spans...).Spans(), readBatch)
}

func visitChanges(encoded []byte, visit func(mvcc.Change) error) (err error) {
	for len(encoded) > 0 && err == nil {
		var change mvcc.Change
		if change, encoded, err = mvcc.CutChange(encoded); err == nil {
			err = visit(change)
		}
	}
	return err
}

// window is the part of a stream in (afterTS, throughTS]. Its sorter must be closed.
type window struct {
	afterTS, throughTS protocol.Timestamp
	// snapshot and selection are those at throughTS.
	snapshot  *catalog.Snapshot
	selection *selection
	format    valueFormat

	// truncated is empty unless the window has only one timestamp.
	truncated  []*table
	sorter     sorter
	uniqueKeys uniqueKeyTracker
}

// read fills the window. previous is the catalog at afterTS.
func (w *window) read(ctx context.Context, router *routing.Router, previous *catalog.Snapshot) error {
	// The rows under a new key prefix may have been written before it was in the catalog. All of them are inserts.
	var changedSpans, newSpans, replacedSpans []keys.Span
	replacedSources, knownPrefixes := map[keys.TableID]source{}, previous.MapKeyPrefixes()
	for _, target := range w.selection.tables {
		if target.publishes(catalog.PublishTruncate) && w.hasReplacedAllRows(previous, target) {
			w.truncated = append(w.truncated, target)
		}
	}
	for prefix, from := range w.selection.sources {
		if knownPrefixes[prefix] != nil {
			changedSpans = append(changedSpans, keys.TableSpan(prefix))
			continue
		}
		newSpans = append(newSpans, keys.TableSpan(prefix))
		// A truncation of one partition is none of its parent, so it becomes deletes.
		if old := previous.LookupID(from.ID); old.GetParentID() == from.target.ID && !w.hasReplacedAllRows(previous, from.target) {
			replacedSpans, replacedSources[old.Table.ID] = append(replacedSpans, keys.TableSpan(old.Table.ID)), source{old, from.target, true}
		}
	}
	encodeAs := func(sources map[keys.TableID]source, isDeleted bool) func([]byte) error {
		return func(changes []byte) error { return w.encodeChanges(changes, sources, isDeleted) }
	}
	if err := readChanges(ctx, router, changedSpans, w.afterTS, w.throughTS, encodeAs(w.selection.sources, false)); err != nil {
		return err
	}
	if err := readChanges(ctx, router, replacedSpans, 0, w.afterTS, encodeAs(replacedSources, true)); err != nil {
		return err
	}
	return readChanges(ctx, router, newSpans, 0, w.throughTS, encodeAs(w.selection.sources, false))
}

// hasReplacedAllRows reports whether a TRUNCATE or a rewrite has given target, or each of its partitions, a new key prefix.
func (w *window) hasReplacedAllRows(previous *catalog.Snapshot, target *table) bool {
	old := previous.LookupID(target.ID)
	if old == nil || old == target.Relation && !old.IsPartitioned() || previous == w.snapshot {
		return false
	} else if old.Table.ID != target.Table.ID {
		return true
	}
	partitions := previous.ListPartitions(old)
	return len(partitions) > 0 && !slices.ContainsFunc(partitions, func(partition *catalog.Relation) bool {
		current := w.snapshot.LookupID(partition.ID)
		return current == nil || current.Table.ID == partition.Table.ID
	})
}

// encodeChanges adds the messages for changes to the sorter. With isDeleted, they are inserts whose rows the window's one commit deletes.
func (w *window) encodeChanges(changes []byte, sources map[keys.TableID]source, isDeleted bool) error {
	encoder := changeEncoder{window: w, buffer: make([]byte, 0, 2*len(changes))}
	err := visitChanges(changes, func(change mvcc.Change) error {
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
	row, err := from.decodeRow(key, value)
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
		e.records = append(e.records, record{change.CommitTS, order, uint32(target.index), updateNumber, e.buffer[start:]})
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
