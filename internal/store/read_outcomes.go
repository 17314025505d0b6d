package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

const (
	// lockRecheckInterval is how often a request that waits for outcomes checks that their locks still exist.
	lockRecheckInterval = 25 * time.Millisecond
	// minDeferredLockBytes estimates from their number that the locks of a read are too large to defer.
	minDeferredLockBytes = 32
)

// errLocksResolved means that new views need none of the outcomes that the old ones waited for.
var errLocksResolved = errors.New("the locks of the views have been resolved")

// lookUpHolders returns the outcomes of holders, or errLocksResolved once hasLocks is false. A gateway
// can release its locks while their primary's region is unavailable.
func (s *Store) lookUpHolders(ctx context.Context, holders []mvcc.Transaction, readTS protocol.Timestamp, hasLocks func() bool) ([]mvcc.Outcome, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	done := make(chan struct{})
	timer := time.AfterFunc(lockRecheckInterval, func() {
		defer close(done)
		for hasLocks() && timeutil.Sleep(ctx, lockRecheckInterval) {
		}
		cancel(errLocksResolved)
	})
	outcomes, err := s.outcomes.LookUp(ctx, holders, readTS)
	if cancel(nil); !timer.Stop() {
		<-done
	}
	if err != nil && errors.Is(context.Cause(ctx), errLocksResolved) {
		return nil, errLocksResolved
	}
	return outcomes, err
}

// deferRows sets DeferredRows and the patches, as mvcc.View.DeferRows does. After an error, it has set neither.
func (r *ReadResult) deferRows(known map[protocol.Timestamp]mvcc.Outcome, undecided *mvcc.TransactionSet, maxSizeBytes int) (err error) {
	rows := &mvcc.DeferredRows{MaxSizeBytes: maxSizeBytes}
	for i := range r.Views {
		if r.Views[i].Patches, err = r.Views[i].View.DeferRows(known, undecided, rows); err != nil {
			for ; i >= 0; i-- {
				r.Views[i].Patches = nil
			}
			return err
		}
	}
	r.DeferredRows = rows
	return nil
}

// lookUpBlockers is concurrency.Config.LookUpHolders.
func (s *Store) lookUpBlockers(ctx context.Context, regionID protocol.RegionID, holders []mvcc.Transaction) (_ []mvcc.Outcome, areResolved bool, _ error) {
	outcomes, err := s.lookUpHolders(ctx, holders, 0, func() bool {
		return slices.ContainsFunc(holders, func(holder mvcc.Transaction) bool { return s.rows.HasLocks(regionID, holder.StartTS) })
	})
	return outcomes, errors.Is(err, errLocksResolved), err
}

func (s *Store) hasUnresolvedLocks(views []ReadView) bool {
	return slices.ContainsFunc(views, func(view ReadView) bool {
		return view.View.HasLockHolder(func(startTS protocol.Timestamp) bool { return s.rows.HasLocks(view.View.RegionID, startTS) })
	})
}
