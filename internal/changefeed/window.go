package changefeed

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tessel/internal/admission"
	"tessel/internal/exec/spill"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
)

// window is the part of a stream in (afterTS, throughTS]. It must be closed.
type window struct {
	afterTS, throughTS protocol.Timestamp
	// snapshot and selection are those at throughTS.
	snapshot  *catalog.Snapshot
	selection *selection
	format    valueFormat
	// unfilledColumns is that of Config.
	unfilledColumns string
	// pool, spillDirectory and maxMemoryBytes are those of each of its sorters.
	pool           *admission.MemoryPool
	spillDirectory *spill.Directory
	maxMemoryBytes int64

	// tables has those of selection, and after a change of the catalog also the previous ones and each readPlan.addedTargets. truncated is a part of it.
	tables, truncated []*table
	sorter            *sorter
	uniqueKeys        uniqueKeyTracker
}

func (w *window) newSorter() *sorter {
	return &sorter{directory: w.spillDirectory, maxMemoryBytes: w.maxMemoryBytes, memory: admission.MemoryAccount{Pool: w.pool}}
}

func (w *window) close() {
	w.sorter.close()
	w.uniqueKeys.close()
}

// read fills the window. previous and previousSelection are those at afterTS.
func (w *window) read(ctx context.Context, stores changeReader, previous *catalog.Snapshot, previousSelection *selection) error {
	w.sorter, w.uniqueKeys.entries, w.uniqueKeys.memory.Pool = w.newSorter(), w.newSorter(), w.pool
	plans := []*readPlan{{changed: w.selection.sources}}
	if w.tables = w.selection.tables; previousSelection != w.selection {
		retired, err := w.readRetiredTables(ctx, stores)
		if err != nil {
			return err
		}
		change := catalogChange{previous: previous, next: w.snapshot, previousSelection: previousSelection, nextSelection: w.selection, retired: retired}
		plans, w.truncated = change.plan()
		w.tables = slices.Concat(w.tables, previousSelection.tables)
	}
	for _, plan := range plans {
		if err := w.readPlan(ctx, stores, plan); err != nil {
			return err
		}
	}
	if err := w.uniqueKeys.resolve(); err != nil || w.uniqueKeys.ranks == nil {
		return err
	}
	return w.sortByRank(ctx)
}

// readRetiredTables returns catalogChange.retired for the window's one commit.
func (w *window) readRetiredTables(ctx context.Context, stores changeReader) (map[keys.TableID][]catalog.RetiredTable, error) {
	var mutex sync.Mutex
	retired := map[keys.TableID][]catalog.RetiredTable{}
	err := stores.read(ctx, []keys.Span{catalog.GetRetirementSpan()}, w.afterTS, w.throughTS, func(changes []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		return mvcc.VisitChanges(changes, func(change mvcc.Change) error {
			version, err := catalog.DecodeRetiredTable(change.Row)
			if err == nil && version.Relation != nil {
				retired[version.ID] = append(retired[version.ID], version)
			}
			return err
		})
	})
	for _, versions := range retired {
		slices.SortFunc(versions, func(a, b catalog.RetiredTable) int { return cmp.Compare(a.Table.ID, b.Table.ID) })
	}
	return retired, err
}

func (w *window) readPlan(ctx context.Context, stores changeReader, plan *readPlan) error {
	if plan.err != nil {
		return plan.err
	}
	for _, target := range plan.addedTargets {
		target.index, target.relationMessage = len(w.tables), encodeRelation(w.snapshot, target)
		w.tables = append(w.tables, target)
	}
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
	if err := readSources(plan.filled, 0, w.throughTS, false); err != nil {
		return err
	} else if err := readSources(plan.filledBefore, 0, w.afterTS, false); err != nil {
		return err
	}
	for _, next := range plan.crossings {
		if err := w.readCrossing(ctx, stores, next); err != nil {
			return err
		}
	}
	for _, next := range plan.comparisons {
		if err := w.compare(ctx, stores, next); err != nil {
			return err
		}
	}
	return readSources(plan.inserted, 0, w.throughTS, false)
}

// encodeChanges adds the messages for changes to the sorter. With isDeleted, they are inserts whose rows the window's one commit deletes.
func (w *window) encodeChanges(changes []byte, sources sourceMap, isDeleted bool) error {
	encoder := changeEncoder{window: w, buffer: make([]byte, 0, min(2*len(changes), 2*maxBatchBytes))}
	err := mvcc.VisitChanges(changes, func(change mvcc.Change) error {
		from := sources[keys.DecodeTableID(change.Key)]
		row := storedRow{from, change.Key, change.Row}
		if isDeleted {
			return encoder.encodeChange(w.throughTS, catalog.PublishDelete, row, storedRow{})
		} else if from.filledOrdinals != nil {
			return encoder.encodeFilledColumns(row)
		}
		action := actionsByKind[change.Kind]
		if change.IsMoved && from.target.publishes(catalog.PublishInsert) {
			action |= catalog.PublishUpdate // It is half of an update, whose other half is sent as an insert.
		}
		return encoder.encodeChange(change.CommitTS, action, storedRow{from, change.Key, change.PreviousRow}, row)
	})
	if err != nil {
		return err
	}
	return encoder.flush()
}

// sortByRank replaces the sorter with one that has the updates in the order of their dependencies.
func (w *window) sortByRank(ctx context.Context) error {
	unranked, encoder := w.sorter, changeEncoder{window: w}
	defer unranked.close()
	w.sorter = w.newSorter()
	err := unranked.visitSorted(func(next *record) error {
		ranked := *next
		ranked.order += order(w.uniqueKeys.ranks[next.updateNumber])
		encoder.records, encoder.sizeBytes = append(encoder.records, ranked), encoder.sizeBytes+len(ranked.message)
		return cmp.Or(ctx.Err(), encoder.flushIfLarge())
	})
	return cmp.Or(err, encoder.flush())
}

// getTableIndex returns the position of target in tables.
func (w *window) getTableIndex(target *table) uint32 {
	if w.tables[target.index] == target {
		return uint32(target.index)
	}
	return uint32(len(w.selection.tables) + target.index)
}
