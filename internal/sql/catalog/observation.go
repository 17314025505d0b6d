package catalog

import (
	"context"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// lockPollInterval is the time between two look-ups of locks that a transaction waits for.
const lockPollInterval = 10 * time.Millisecond

// observation lists the table locks that a gateway has found after it received a watermark. It is immutable.
type observation struct {
	watermark protocol.Timestamp
	// startTS was issued before the look-ups, and endTS after them.
	startTS, endTS protocol.Timestamp
	lockedIDs      []keys.TableID
	// isSettled is set if the version key had no lock. The catalog then stays as at endTS until the watermark rises.
	isSettled bool
}

// raiseWatermark raises the watermark to a new timestamp, so that every gateway makes a new observation.
func (c *Catalog) raiseWatermark(ctx context.Context) error {
	now, err := c.meta.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	return c.meta.RaiseCatalogWatermark(ctx, now)
}

func (o *observation) hasAnyLock() bool { return len(o.lockedIDs) > 0 }

func (o *observation) hasLockOn(tables []*Relation) bool {
	return slices.ContainsFunc(tables, func(table *Relation) bool { return slices.Contains(o.lockedIDs, table.Table.ID) })
}

// observeLocks returns an observation for the gateway's watermark whose startTS is at least minTS. Concurrent
// callers share one, so the load on the catalog's region does not grow with the gateway's statements.
func (c *Catalog) observeLocks(ctx context.Context, minTS protocol.Timestamp) (*observation, error) {
	watermark := c.meta.CatalogWatermark()
	isSufficient := func(last *observation) bool { return last.watermark >= watermark && last.startTS >= minTS }
	if last := c.observation.Load(); isSufficient(last) {
		return last, nil
	}
	if err := c.observationPermit.Acquire(ctx); err != nil {
		return nil, err
	}
	defer c.observationPermit.Release()
	if last := c.observation.Load(); isSufficient(last) {
		return last, nil
	}
	now, err := c.meta.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	next := &observation{watermark: c.meta.CatalogWatermark(), startTS: now, endTS: now}
	versionLocks, err := c.transactions.ListTableLocks(ctx, keys.PointSpan(getVersionKey()), max(now, next.watermark))
	if err != nil {
		return nil, err
	}
	next.isSettled = len(versionLocks) == 0
	// A change extends its lock before that ends, so one of two successive lists has either key, whatever their regions.
	for range 2 {
		locks, err := c.transactions.ListTableLocks(ctx, keys.TableSpan(tableLocksTableID), max(next.endTS, next.watermark))
		if err != nil {
			return nil, err
		}
		for _, lock := range locks {
			next.lockedIDs = append(next.lockedIDs, getSystemKeyID(lock.Key))
		}
		if next.endTS, err = c.meta.GetTimestamp(ctx); err != nil {
			return nil, err
		}
	}
	c.observation.Store(next)
	return next, nil
}

// refreshObservation observes a new watermark, and the end of a lock, which raises none.
func (c *Catalog) refreshObservation(ctx context.Context) error {
	var minTS protocol.Timestamp
	if last := c.observation.Load(); last.hasAnyLock() || !last.isSettled {
		minTS = last.endTS
	}
	_, err := c.observeLocks(ctx, minTS)
	return err
}

// isCurrent reports whether no change follows cached at any timestamp that came with watermark.
func (c *Catalog) isCurrent(cached cachedVersion, watermark protocol.Timestamp) bool {
	observed := c.observation.Load()
	return cached.version == watermark || observed.isSettled && observed.watermark == watermark && cached.lastRead >= observed.endTS
}

// waitWhileLocked returns once isLocked is false for the gateway's observation.
func (c *Catalog) waitWhileLocked(ctx context.Context, isLocked func(*observation) bool) error {
	current, err := c.observeLocks(ctx, 0)
	for isFirst := true; err == nil && isLocked(current); isFirst = false {
		if !isFirst && !timeutil.Sleep(ctx, lockPollInterval) {
			return ctx.Err()
		}
		current, err = c.observeLocks(ctx, current.endTS)
	}
	return err
}

// WaitForTables returns once the gateway knows of no lock on tables. The caller must hold no lock.
func (c *Catalog) WaitForTables(ctx context.Context, tables []*Relation) error {
	return c.waitWhileLocked(ctx, func(current *observation) bool { return current.hasLockOn(tables) })
}

// HasObservedLock reports, without a request, whether the gateway's last observation has a TableLock.
func (c *Catalog) HasObservedLock() bool { return c.observation.Load().hasAnyLock() }

// WaitUntilUnlocked returns once the gateway knows of no TableLock. The caller must hold none.
func (c *Catalog) WaitUntilUnlocked(ctx context.Context) error {
	return c.waitWhileLocked(ctx, (*observation).hasAnyLock)
}

// CheckTablesUnchanged fails with ErrTableChanged if one of the tables that a transaction has written is locked,
// dropped or altered. The transaction's rows must have been locked before oracleCommitTS was requested.
func (c *Catalog) CheckTablesUnchanged(ctx context.Context, tables []*Relation, oracleCommitTS protocol.Timestamp) error {
	observed, err := c.observeLocks(ctx, 0)
	if err == nil && observed.hasLockOn(tables) {
		observed, err = c.observeLocks(ctx, oracleCommitTS) // The lock may have ended.
	}
	if err != nil {
		return err
	}
	if observed.hasLockOn(tables) {
		return ErrTableChanged
	}
	current, err := c.GetSnapshot(ctx, max(oracleCommitTS, observed.endTS))
	if err == nil && !current.HasDefinitions(tables) {
		return ErrTableChanged
	}
	return err
}
