package catalog

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/syncutil"
	"tessel/internal/timeutil"
)

// lockPollInterval is the time between two look-ups of locks that somebody waits for.
const lockPollInterval = 10 * time.Millisecond

// ErrTableChanged fails the commit of a transaction whose table has, or is about to get, a newer definition.
var ErrTableChanged = clustererror.NewSerializationFailure("A concurrent transaction has dropped, altered or locked a table that this one has written.")

// observation is what a gateway has found in the catalog after it received a watermark. It is immutable.
type observation struct {
	// startTS and watermark were received before the first look-up. sequence orders the observations by that time.
	startTS, watermark protocol.Timestamp
	sequence           uint64
	// lockedIDs has the relations with a table lock, or with a lock on their definition.
	lockedIDs map[keys.TableID]bool
	// isChanging is set if the version key had a lock.
	isChanging bool
	// snapshot was read after the locks. It is nil before the gateway's first observation.
	snapshot *Snapshot
	// locksChanged is closed when a later observation has other lockedIDs.
	locksChanged chan struct{}
}

// covers reports whether the observation has seen every change and table lock that has raised the watermark to at most watermark.
func (o *observation) covers(watermark protocol.Timestamp) bool {
	return o.snapshot != nil && o.watermark >= watermark
}

// isSettled reports whether o.snapshot stays the catalog until the watermark exceeds watermark.
func (o *observation) isSettled(watermark protocol.Timestamp) bool {
	return o.covers(watermark) && !o.isChanging
}

func (o *observation) hasLockOn(tables []*Relation) bool {
	return len(o.lockedIDs) > 0 && slices.ContainsFunc(tables, func(table *Relation) bool { return o.lockedIDs[table.ID] })
}

// observer orders the observations of a gateway.
type observer struct {
	mutex    sync.Mutex
	sequence uint64
	// permit lets one caller at a time observe for watermark. A higher one gets a new permit, so that its
	// callers do not first wait for an observation that cannot cover it.
	permit    syncutil.Semaphore
	watermark protocol.Timestamp
}

func (o *observer) getPermit(watermark protocol.Timestamp) syncutil.Semaphore {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.permit == nil || watermark > o.watermark {
		o.permit, o.watermark = syncutil.NewSemaphore(1), watermark
	}
	return o.permit
}

// observe returns an observation that covers the gateway's watermark and began after minTS, which may be 0, was issued.
// Concurrent callers share one, so the load on the catalog's region does not grow with the gateway's statements.
func (c *Catalog) observe(ctx context.Context, minTS protocol.Timestamp) (*observation, error) {
	watermark := c.meta.CatalogWatermark()
	if last := c.observation.Load(); last.covers(watermark) && last.startTS >= minTS {
		return last, nil
	}
	c.raiseNewestTS(minTS)
	permit := c.observer.getPermit(watermark)
	if err := permit.Acquire(ctx); err != nil {
		return nil, err
	}
	defer permit.Release()
	if last := c.observation.Load(); last.covers(watermark) && last.startTS >= minTS {
		return last, nil
	}
	next := c.beginObservation()
	if err := c.takeObservation(ctx, next); err != nil {
		return nil, err
	}
	return c.publishObservation(next), nil
}

func (c *Catalog) beginObservation() *observation {
	c.observer.mutex.Lock()
	defer c.observer.mutex.Unlock()
	c.observer.sequence++
	return &observation{
		startTS: protocol.Timestamp(c.newestTS.Load()), watermark: c.meta.CatalogWatermark(), sequence: c.observer.sequence,
		lockedIDs: map[keys.TableID]bool{},
	}
}

// publishObservation returns next, or a finished observation that began later.
func (c *Catalog) publishObservation(next *observation) *observation {
	c.observer.mutex.Lock()
	defer c.observer.mutex.Unlock()
	last := c.observation.Load()
	if last.sequence > next.sequence {
		return last
	}
	if next.locksChanged = last.locksChanged; !maps.Equal(last.lockedIDs, next.lockedIDs) {
		next.locksChanged = make(chan struct{})
		defer close(last.locksChanged)
	}
	c.observation.Store(next)
	if next.isChanging || len(next.lockedIDs) > 0 {
		c.lockSignal.Notify()
	}
	return next
}

// ObserveLocks returns once the gateway knows of each table lock that was acknowledged before it requested one of its timestamps.
func (c *Catalog) ObserveLocks(ctx context.Context) error {
	_, err := c.observe(ctx, 0)
	return err
}

// observeNow returns an observation that began after the call.
func (c *Catalog) observeNow(ctx context.Context) (*observation, error) {
	now, err := c.meta.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	return c.observe(ctx, now)
}

// takeObservation completes taken. Its look-ups follow one another, because the spans may lie in different regions.
func (c *Catalog) takeObservation(ctx context.Context, taken *observation) error {
	if taken.startTS == 0 {
		panic("an observation has no timestamp for its read barrier")
	}
	definitionsSpan := keys.Span{Start: keys.TablePrefix(versionTableID), End: keys.TableSpan(relationsTableID).End}
	for _, span := range []keys.Span{keys.TableSpan(tableLocksTableID), definitionsSpan} {
		lockedKeys, err := c.listPendingLocks(ctx, span, taken.startTS)
		if err != nil {
			return err
		}
		for _, key := range lockedKeys {
			if keys.DecodeTableID(key) == versionTableID {
				taken.isChanging = true
			} else {
				taken.lockedIDs[getSystemKeyID(key)] = true
			}
		}
	}
	now, err := c.meta.GetTimestamp(ctx)
	if err == nil {
		taken.snapshot, err = c.readSnapshot(ctx, now)
	}
	return err
}

// listPendingLocks returns the keys of span that are locked by a transaction without an outcome.
func (c *Catalog) listPendingLocks(ctx context.Context, span keys.Span, barrierTS protocol.Timestamp) (lockedKeys []keys.Key, err error) {
	locks, err := c.transactions.ListAllLocks(ctx, span, barrierTS)
	if err != nil {
		return nil, err
	}
	holders := make([]mvcc.Transaction, len(locks))
	for i, lock := range locks {
		holders[i] = lock.Transaction
	}
	outcomes, err := c.transactions.Outcomes.LookUp(ctx, holders, 0)
	for i := 0; i < len(locks) && err == nil; i++ {
		if !outcomes[i].IsDecided() {
			lockedKeys = append(lockedKeys, locks[i].Key)
		}
	}
	return lockedKeys, err
}

// pollLocks observes each watermark that a statement has met, and repeats that while there are locks, whose end raises none, until ctx ends.
func (c *Catalog) pollLocks(ctx context.Context) {
	for c.lockSignal.Wait(ctx) {
		err := c.ObserveLocks(ctx)
		if last := c.observation.Load(); err == nil && (last.isChanging || len(last.lockedIDs) > 0) && timeutil.Sleep(ctx, lockPollInterval) {
			_, err = c.observeNow(ctx)
		}
		if err != nil && timeutil.Sleep(ctx, lockPollInterval) {
			c.logger.Debug("cannot list the locks of the catalog", "error", err)
			c.lockSignal.Notify()
		}
	}
}

// HasTableLocks reports whether the gateway knows of a lock on any table.
func (c *Catalog) HasTableLocks() bool { return len(c.observation.Load().lockedIDs) > 0 }

// IsAnyLocked reports whether the gateway knows of a lock on one of tables.
func (c *Catalog) IsAnyLocked(tables []*Relation) bool { return c.observation.Load().hasLockOn(tables) }

// WaitForTables returns once the gateway knows of no lock on tables. The caller must hold no locks.
func (c *Catalog) WaitForTables(ctx context.Context, tables []*Relation) error {
	for last := c.observation.Load(); last.hasLockOn(tables); last = c.observation.Load() {
		select {
		case <-last.locksChanged:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// CheckWrites fails with ErrTableChanged if one of the tables that a transaction has written is locked, dropped or
// altered. The transaction's rows must have been locked before oracleCommitTS was requested.
func (c *Catalog) CheckWrites(ctx context.Context, tables []*Relation, oracleCommitTS protocol.Timestamp) error {
	if len(tables) == 0 {
		return nil
	}
	current, err := c.observe(ctx, 0)
	if err == nil && current.hasLockOn(tables) {
		current, err = c.observe(ctx, oracleCommitTS) // The lock may have ended.
	}
	if err != nil {
		return err
	}
	for _, table := range tables {
		if current.lockedIDs[table.ID] || !table.isSame(current.snapshot.byID[table.ID]) {
			return ErrTableChanged
		}
	}
	return nil
}
