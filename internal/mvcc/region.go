package mvcc

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication"
)

// RegionSpan is a key range within one region.
type RegionSpan struct {
	RegionID protocol.RegionID
	Span     keys.Span
}

// region is the in-memory state of one replica between two changes of its bounds. A split, a merge
// or a Raft snapshot retires it and creates others.
type region struct {
	RegionSpan
	// isRetired is set before the records of Span may change through another region.
	isRetired atomic.Bool
	// versionGarbageTS and outcomeGarbageTS are lower bounds of the timestamp at which a record of
	// that kind becomes garbage. The initial 0 makes the first collection scan the region. A split or
	// a merge keeps it for the versions, whose scan corrects the region's size.
	versionGarbageTS, outcomeGarbageTS minTimestamp
	density                            garbageDensity
	// retainingDropCount is the lowest Collection.DroppedSnapshotCount at which a version was kept for a named snapshot.
	// versionGarbageTS ignores such versions.
	retainingDropCount minimum[uint64]
	// stagings never returns to an earlier value. Only the region's machine writes it.
	stagings atomic.Pointer[stagingList]

	mutex sync.RWMutex
	// locks is written only by the region's machine, which reads it without the mutex.
	locks lockTable
	// publishedIndex is the log index of the last command whose writes are in Pebble, or 0.
	publishedIndex uint64
	// locksReleased, if not nil, is closed when locks are removed or the region retires.
	locksReleased chan struct{}

	// recentWrites and inlineGroups, which is oldest first, belong to the region's machine.
	inlineGroups []*lockGroup
	recentWrites recentWrites

	// keyLog is nil unless the region's changes are being read.
	keyLog atomic.Pointer[keyLog]

	claims claimCursor
	checks checkState
}

func newRegion(descriptor *protocol.RegionDescriptor) *region {
	return &region{RegionSpan: RegionSpan{RegionID: descriptor.ID(), Span: descriptor.Span()}}
}

// notifyWaitersLocked wakes the prewrites that wait for a lock. The caller holds the mutex.
func (r *region) notifyWaitersLocked() {
	if r.locksReleased != nil {
		close(r.locksReleased)
		r.locksReleased = nil
	}
}

func (r *region) retire() {
	r.isRetired.Store(true)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.notifyWaitersLocked()
}

// Load reads the locks of a replica that was opened, bootstrapped or restored from a Raft snapshot.
func (e *Engine) Load(descriptor *protocol.RegionDescriptor, machineState []byte) (replication.RegionMachine, error) {
	loaded := newRegion(descriptor)
	err := visitRecords(e.db, lockKeyspace, loaded.Span, func(storageKey, value []byte) error {
		if _, startTS := decodeStorageKey(storageKey); startTS == stagingsRecordTS {
			return loaded.loadStagings(value)
		}
		group, err := loaded.loadLocks(value)
		if err == nil {
			group.hasRecord = true
		}
		return err
	})
	if err == nil {
		err = loaded.loadInlineLocks(machineState)
	}
	if err != nil {
		return nil, fmt.Errorf("load the locks of region %d: %w", loaded.RegionID, err)
	}
	e.replaceRegions(nil, loaded)
	e.observer.ObserveLoad(loaded.Span)
	return &machine{engine: e, region: loaded}, nil
}

// loadLocks adds the group of a record to the lock table.
func (r *region) loadLocks(encoded []byte) (*lockGroup, error) {
	var record protocol.Prewrite
	if err := record.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	group, err := newLockGroup(&record)
	if err == nil {
		r.locks.add(group)
	}
	return group, err
}

func (m *machine) Discard() error {
	m.engine.replaceRegions([]*region{m.region})
	return InvalidateSpan(m.engine.db, m.engine.observer, m.region.Span)
}

func (m *machine) Split(
	batch *replication.ApplyBatch, descriptors []*protocol.RegionDescriptor,
) ([]replication.RegionMachine, error) {
	children, err := m.engine.reshapeRegions(batch.Batch, []*region{m.region}, descriptors...)
	if err != nil {
		return nil, err
	}
	m.region = children[0]
	var machines []replication.RegionMachine
	for _, child := range children[1:] {
		machines = append(machines, &machine{engine: m.engine, region: child})
	}
	return machines, nil
}

func (m *machine) Merge(
	batch *replication.ApplyBatch, descriptor *protocol.RegionDescriptor, right replication.RegionMachine,
) error {
	merged, err := m.engine.reshapeRegions(batch.Batch, []*region{m.region, right.(*machine).region}, descriptor)
	if err == nil {
		m.region = merged[0]
	}
	return err
}

// reshapeRegions replaces oldRegions, which have no unpublished commands, with regions that cover the same keys.
func (e *Engine) reshapeRegions(
	batch *pebble.Batch, oldRegions []*region, descriptors ...*protocol.RegionDescriptor,
) ([]*region, error) {
	for _, old := range oldRegions {
		if err := old.recordInlineLocks(batch); err != nil {
			return nil, err
		}
	}
	newRegions := make([]*region, len(descriptors))
	for i, descriptor := range descriptors {
		created := newRegion(descriptor)
		created.outcomeGarbageTS.reset()
		for _, old := range oldRegions {
			created.outcomeGarbageTS.lowerTo(old.outcomeGarbageTS.get())
			if err := created.inheritLocks(batch, old); err != nil {
				return nil, err
			}
		}
		newRegions[i] = created
	}
	if err := inheritStagings(batch, oldRegions, newRegions); err != nil {
		return nil, err
	}
	e.replaceRegions(oldRegions, newRegions...)
	return newRegions, nil
}

// inheritLocks takes over the locks of old that lie in the region. Of the parts of a group that a
// split cuts, the first has the group's storage key and overwrites its record.
func (r *region) inheritLocks(batch *pebble.Batch, old *region) error {
	for _, group := range old.locks.groups {
		if group.isWithin(r.Span) {
			r.locks.add(group)
			continue
		}
		from, to := group.mutations.Search(r.Span.Start), group.mutations.Search(r.Span.End)
		if from == to {
			continue
		}
		part := group.withMutations(group.mutations.filter(func(i int) bool { return from <= i && i < to }))
		if err := part.writeRecord(batch); err != nil {
			return err
		}
		r.locks.add(part)
	}
	return nil
}
