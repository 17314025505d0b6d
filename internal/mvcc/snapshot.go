package mvcc

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/kernel"
	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// Snapshot is a set of views that share one state of Pebble. It pins memory and files until Close.
type Snapshot struct {
	// Views has one entry for each requested span, in the same order.
	Views []View

	engine *Engine
	// base is never positioned. Its clones see the state of Pebble at its creation.
	base *pebble.Iterator
	// sequence is assigned after base is opened.
	sequence uint64
}

// View is a consistent read of one span at one timestamp. It is safe for concurrent use and valid
// until its Snapshot is closed. Taking it does not read from Pebble.
type View struct {
	RegionSpan
	ReadTS protocol.Timestamp
	// RegionSizeBytes is the approximate size of the whole region, if the taker of the view knows it.
	RegionSizeBytes int64
	// IsRejected is set if the region is not loaded or does not contain Span. The view must not be read.
	IsRejected bool

	snapshot *Snapshot
	region   *region
	locks    []lockRun // The locks in Span with start_ts <= ReadTS.
	stagings *stagingList
	// stagingLocks has the stagings that each count as one more lock, at the start of Span.
	stagingLocks []*protocol.Staging
}

// NewSnapshot takes a view of each span at readTS. With protocol.MaxTimestamp, the views show the
// newest version of each row. A caller that uses the views' locks must call it within
// replication.Host.Capture, and compare readTS with the GC safe points that it captures.
func (e *Engine) NewSnapshot(readTS protocol.Timestamp, spans []RegionSpan) (*Snapshot, error) {
	snapshot := &Snapshot{Views: make([]View, len(spans)), engine: e}
	e.mutex.RLock()
	for i, span := range spans {
		snapshot.Views[i] = View{RegionSpan: span, ReadTS: readTS, snapshot: snapshot, region: e.regions[span.RegionID]}
		if found := snapshot.Views[i].region; found != nil && len(spans) > 1 {
			kernel.PrefetchValue(found)
		}
	}
	e.mutex.RUnlock()
	for i := range snapshot.Views {
		view := &snapshot.Views[i]
		if view.IsRejected = view.region == nil || !view.region.Span.Contains(view.Span); !view.IsRejected {
			view.region.mutex.RLock()
			view.locks = slices.DeleteFunc(view.region.locks.appendRuns(nil, view.Span, readTS), func(run lockRun) bool { return run.group.isHidden })
			view.region.mutex.RUnlock()
			view.takeStagings()
		}
	}
	var err error
	if snapshot.base, err = e.db.NewIter(nil); err != nil {
		return nil, err
	}
	snapshot.sequence = e.snapshotCount.Add(1)
	// A region retires before its records are deleted, so base has all records of one that has not.
	for i := range snapshot.Views {
		view := &snapshot.Views[i]
		view.IsRejected = view.IsRejected || view.region.isRetired.Load()
		if view.lacksStaging() {
			if err := snapshot.Close(); err != nil {
				return nil, err
			}
			return e.NewSnapshot(readTS, spans)
		}
	}
	return snapshot, nil
}

// Close releases the snapshot. Iterators that are positioned on its views must be closed too.
func (s *Snapshot) Close() error { return s.base.Close() }

func (s *Snapshot) newIterator(options *pebble.IterOptions) (*pebble.Iterator, error) {
	return s.base.Clone(pebble.CloneOptions{IterOptions: options})
}

// GetSequence orders the views of an engine by the time at which their snapshots were taken.
func (v *View) GetSequence() uint64 { return v.snapshot.sequence }

// SharesRowsWith reports whether an Iterator on v may read the span of other too, and yields the same keys and values there.
func (v *View) SharesRowsWith(other *View) bool {
	return v.snapshot == other.snapshot && v.stagings.showsAllRows(v.ReadTS) && other.stagings.showsAllRows(v.ReadTS)
}

// CountLocks returns the number of locks in the view's span with start_ts <= ReadTS.
func (v *View) CountLocks() int {
	lockCount := len(v.stagingLocks)
	for _, run := range v.locks {
		lockCount += run.to - run.from
	}
	return lockCount
}

// VisitLocks calls visit for each lock that CountLocks counts, in no particular order.
func (v *View) VisitLocks(visit func(key keys.Key, holder Transaction)) {
	for _, entry := range v.stagingLocks {
		visit(v.Span.Start, NewTransaction(entry.Transaction))
	}
	for _, run := range v.locks {
		for i := run.from; i < run.to; i++ {
			visit(run.group.mutations.GetKey(i), run.group.Transaction)
		}
	}
}

// VisitLockHolders calls visit at least once for each transaction that CountLocks counts a lock of.
func (v *View) VisitLockHolders(visit func(holder Transaction)) {
	for _, entry := range v.stagingLocks {
		visit(NewTransaction(entry.Transaction))
	}
	for _, run := range v.locks {
		visit(run.group.Transaction)
	}
}

// VisitUndecidedHolders calls findOutcome at least once for each holder of the view's locks, and visit for those with a lock that its result does not decide.
func (v *View) VisitUndecidedHolders(findOutcome func(startTS protocol.Timestamp) Outcome, visit func(holder Transaction)) {
	for _, entry := range v.stagingLocks {
		if holder := NewTransaction(entry.Transaction); !findOutcome(holder.StartTS).IsDecided() {
			visit(holder)
		}
	}
	for _, run := range v.locks {
		if !findOutcome(run.group.StartTS).decidesAll(run) {
			visit(run.group.Transaction)
		}
	}
}

// HasLockHolder reports whether a holder of the view's locks satisfies matches.
func (v *View) HasLockHolder(matches func(startTS protocol.Timestamp) bool) bool {
	return slices.ContainsFunc(v.locks, func(run lockRun) bool { return matches(run.group.StartTS) }) ||
		slices.ContainsFunc(v.stagingLocks, func(entry *protocol.Staging) bool { return matches(protocol.Timestamp(entry.Transaction.GetStartTs())) })
}

// HasExclusiveLock reports whether the view has a lock that is no increment.
func (v *View) HasExclusiveLock() bool {
	for _, run := range v.locks {
		for i := run.from; i < run.to; i++ {
			if run.group.mutations.getKind(i) != KindIncrement {
				return true
			}
		}
	}
	return len(v.stagingLocks) > 0
}
