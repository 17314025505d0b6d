package mvcc

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tidwall/btree"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/storage"
)

// Engine holds the data regions of one store, as their replication.StateMachine. It is safe for concurrent use.
type Engine struct {
	// RewrittenVersionCount counts the versions that an increment with an earlier commit_ts was added to.
	RewrittenVersionCount atomic.Uint64
	// SimultaneousIncrementCount counts the increments that were added to a write with the same commit_ts.
	SimultaneousIncrementCount atomic.Uint64

	// CheckCacheBytes bounds the memory that saves CheckPrewrite its reads. It must be set before the first region is loaded.
	CheckCacheBytes int64
	// Files is the engine of db, which builds and ingests the files of staged rows. The same applies.
	Files *storage.Engine
	// IngestedByteCount counts the bytes of those files.
	IngestedByteCount atomic.Uint64
	// DeletionFileCount counts the ingested files of tombstones.
	DeletionFileCount atomic.Uint64
	// MaxKeyLogBytes bounds the memory that saves a ChangeReader its scans. It must be set before the first region is loaded.
	MaxKeyLogBytes int64

	db       *pebble.DB
	observer Observer
	// reports holds empty *Report, and batchBuffers empty *batchBuffers.
	reports, batchBuffers sync.Pool

	snapshotCount atomic.Uint64

	// lockedRegions has the regions that hold locks, so that a sweep costs nothing for the others.
	lockedRegions regionSet
	// stagingRegions has the regions with open or sealed stagings.
	stagingRegions regionSet
	keyLogs        keyLogSet

	// filteredRegions has the regions with a keyFilter, which take filterBytes.
	filteredRegions                 regionSet
	filterBytes, refusedFilterBytes atomic.Int64
	versionCache                    versionCache
	lastCacheID                     atomic.Uint64

	mutex   sync.RWMutex
	regions map[protocol.RegionID]*region
	// regionsByEnd has the same regions.
	regionsByEnd *btree.BTreeG[*region]
}

// NewEngine returns an engine without regions. db must have NewComparer's key order. observer may be nil.
func NewEngine(db *pebble.DB, observer Observer) *Engine {
	if observer == nil {
		observer = noObserver{}
	}
	return &Engine{
		db:           db,
		observer:     observer,
		reports:      sync.Pool{New: func() any { return new(Report) }},
		batchBuffers: sync.Pool{New: func() any { return new(batchBuffers) }},
		regions:      map[protocol.RegionID]*region{},
		regionsByEnd: btree.NewBTreeGOptions(isRegionLess, btree.Options{NoLocks: true}),
	}
}

// NewStoreEngine is NewEngine for an engine that applies Raft logs, whose entries may have files.
func NewStoreEngine(files *storage.Engine, observer Observer) *Engine {
	engine := NewEngine(files.DB, observer)
	engine.Files = files
	return engine
}

func (e *Engine) getRegion(id protocol.RegionID) *region {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.regions[id]
}

func (e *Engine) listRegions() []*region {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return slices.AppendSeq(make([]*region, 0, len(e.regions)), maps.Values(e.regions))
}

// ListRegions returns the bounds of the loaded regions that overlap the sorted, disjoint spans, in key order.
func (e *Engine) ListRegions(spans ...keys.Span) (bounds []RegionSpan) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	for _, span := range spans {
		e.regionsByEnd.Ascend(&region{RegionSpan: RegionSpan{Span: keys.Span{End: span.Start}}}, func(loaded *region) bool {
			if loaded.Span.Overlaps(span) && (len(bounds) == 0 || bounds[len(bounds)-1].RegionID != loaded.RegionID) {
				bounds = append(bounds, loaded.RegionSpan)
			}
			return bytes.Compare(loaded.Span.End, span.End) < 0
		})
	}
	return bounds
}

// isRegionLess needs the ID because a region overlaps the one that it replaces until that is discarded.
func isRegionLess(a, b *region) bool {
	return cmp.Or(bytes.Compare(a.Span.End, b.Span.End), cmp.Compare(a.RegionID, b.RegionID)) < 0
}

func (e *Engine) retireRegion(old *region) {
	old.retire()
	e.lockedRegions.setMember(old, false)
	e.stagingRegions.setMember(old, false)
	e.dropFilter(old)
}

func (e *Engine) replaceRegions(removed []*region, added ...*region) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, old := range removed {
		e.retireRegion(old)
		if e.regions[old.RegionID] == old {
			delete(e.regions, old.RegionID)
			e.regionsByEnd.Delete(old)
		}
	}
	for _, created := range added {
		if old := e.regions[created.RegionID]; old != nil {
			e.retireRegion(old)
			e.regionsByEnd.Delete(old)
		}
		e.lockedRegions.setMember(created, !created.locks.isEmpty())
		e.stagingRegions.setMember(created, len(created.stagings.Load().listPending()) > 0)
		e.regions[created.RegionID] = created
		e.regionsByEnd.Set(created)
	}
}

// visitRecords calls visit for the records of span in one keyspace, in storage order, until it fails.
func visitRecords(reader pebble.Reader, space keyspace, span keys.Span, visit func(storageKey, value []byte) error) error {
	return storage.Scan(reader, space.newIterOptions(span), visit)
}
