package txn

import (
	"context"
	"slices"
	"sync"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/syncutil"
	"tessel/internal/timeutil"
)

// A resolution waits for a request to its store for between one and two deferralIntervals.
const deferralInterval = 25 * time.Millisecond

// deferredResolutions holds the resolutions of committed groups until they can share a packet with a
// request to their store, whose leaders in turn let them share a log entry with the next prewrite.
// Nothing is acknowledged. After a loss or a change of the region, the locks are left to the sweeper or
// to the next writer that meets them.
type deferredResolutions struct {
	nonEmpty syncutil.Signal

	mutex   sync.Mutex
	byStore map[*routing.Store]*storeResolutions
}

type storeResolutions struct {
	batch protocol.ResolutionBatch
	// isDue is set at the end of the interval in which the first resolution was added.
	isDue bool
}

// lockedRegion is a region in which a prewrite has succeeded, with the store that led it.
type lockedRegion struct {
	store  *routing.Store
	region *routing.Region
}

func newDeferredResolutions() *deferredResolutions {
	return &deferredResolutions{nonEmpty: syncutil.NewSignal(), byStore: map[*routing.Store]*storeResolutions{}}
}

func (d *deferredResolutions) add(regions []lockedRegion, resolution *protocol.Resolution) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, locked := range regions {
		batch := d.getBatchLocked(locked.store)
		batch.RegionIds = append(batch.RegionIds, uint64(locked.region.ID))
		batch.Resolutions = append(batch.Resolutions, resolution)
	}
}

// addLivenessNotices tells the stores of regions that the transaction at startTS is still committing.
func (d *deferredResolutions) addLivenessNotices(regions []lockedRegion, startTS protocol.Timestamp) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, locked := range regions {
		batch := d.getBatchLocked(locked.store)
		batch.LiveStartTimestamps = slices.Compact(append(batch.LiveStartTimestamps, uint64(startTS)))
	}
}

func (d *deferredResolutions) getBatchLocked(store *routing.Store) *protocol.ResolutionBatch {
	pending := d.byStore[store]
	if pending == nil {
		pending = &storeResolutions{}
		d.byStore[store] = pending
		d.nonEmpty.Notify()
	}
	return &pending.batch
}

// sendTo sends the resolutions for store, if there are any.
func (d *deferredResolutions) sendTo(store *routing.Store) {
	d.mutex.Lock()
	pending := d.byStore[store]
	delete(d.byStore, store)
	d.mutex.Unlock()
	if pending != nil {
		routing.Send(store, protocol.StoreResolutions, &pending.batch)
	}
}

// run sends the resolutions that no request has taken, until ctx ends.
func (d *deferredResolutions) run(ctx context.Context) {
	for {
		select {
		case <-d.nonEmpty:
		case <-ctx.Done():
			return
		}
		for hasMore := true; hasMore && timeutil.Sleep(ctx, deferralInterval); {
			var dueStores []*routing.Store
			dueStores, hasMore = d.endInterval()
			for _, store := range dueStores {
				d.sendTo(store)
			}
		}
	}
}

func (d *deferredResolutions) endInterval() (dueStores []*routing.Store, hasMore bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for store, pending := range d.byStore {
		if pending.isDue {
			dueStores = append(dueStores, store)
		}
		pending.isDue = true
	}
	return dueStores, len(d.byStore) > len(dueStores)
}
