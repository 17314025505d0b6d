package catalog

import (
	"cmp"
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/txn"
)

// LockSnapshot lists the table locks that a gateway has found after it received a watermark. It is immutable.
type LockSnapshot struct {
	watermark protocol.Timestamp
	// startTS was issued before the look-ups, and EndTS after them.
	startTS, EndTS protocol.Timestamp
	// Holder is the start_ts of the lock on GetHolderKey, or 0.
	Holder                 protocol.Timestamp
	lockedIDs, intendedIDs []keys.TableID
	// intentHolders is empty, or has decodeHolderID for each of intendedIDs.
	intentHolders []protocol.Timestamp
	// isSettled is set if the version key had no lock. The catalog then stays as at EndTS until the watermark rises.
	isSettled bool
}

// RaiseWatermark raises the watermark to a new timestamp, so that every gateway makes a new lock snapshot.
func (c *Catalog) RaiseWatermark(ctx context.Context) error {
	now, err := c.meta.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	defer c.preloadSignal.Notify()
	return c.meta.RaiseCatalogWatermark(ctx, now)
}

// GetStartTS returns a timestamp from before the look-ups.
func (o *LockSnapshot) GetStartTS() protocol.Timestamp { return o.startTS }

// HasLockOn reports whether one of the tables with the relation IDs tableIDs is locked.
func (o *LockSnapshot) HasLockOn(tableIDs []keys.TableID) bool {
	return haveCommonID(o.lockedIDs, tableIDs)
}

// HasIntentOn is HasLockOn for the announcements of locks.
func (o *LockSnapshot) HasIntentOn(tableIDs []keys.TableID) bool {
	return haveCommonID(o.intendedIDs, tableIDs)
}

// SelectLocked returns those of tableIDs that are locked.
func (o *LockSnapshot) SelectLocked(tableIDs []keys.TableID) []keys.TableID {
	return selectCommonIDs(tableIDs, o.lockedIDs)
}

// SelectIntended is SelectLocked for the announcements of locks.
func (o *LockSnapshot) SelectIntended(tableIDs []keys.TableID) []keys.TableID {
	return selectCommonIDs(tableIDs, o.intendedIDs)
}

// GetHolder returns the protocol.TableDrain.HolderTs of the last intent that was found on the table with the relation ID id, or 0.
func (o *LockSnapshot) GetHolder(id keys.TableID) protocol.Timestamp {
	for i, holder := range slices.Backward(o.intentHolders) {
		if o.intendedIDs[i] == id {
			return cmp.Or(holder, o.Holder)
		}
	}
	return o.Holder
}

// HasOtherHolder reports whether there is an intent of another holder than the one with holderTS, which may be 0.
func (o *LockSnapshot) HasOtherHolder(holderTS protocol.Timestamp) bool {
	return slices.ContainsFunc(o.intendedIDs, func(id keys.TableID) bool { return holderTS == 0 || o.GetHolder(id) != holderTS })
}

func selectCommonIDs(a, b []keys.TableID) (common []keys.TableID) {
	for _, id := range a {
		if slices.Contains(b, id) {
			common = append(common, id)
		}
	}
	return common
}

func haveCommonID(a, b []keys.TableID) bool {
	return slices.ContainsFunc(a, func(id keys.TableID) bool { return slices.Contains(b, id) })
}

func (o *LockSnapshot) addLock(lock txn.Lock) {
	switch id := getSystemKeyID(lock.Key); {
	case slices.Equal(lock.Key, GetHolderKey()):
		o.Holder = lock.StartTS
	case id == 0:
	case slices.Equal(lock.Key, GetTableIntentKey(id)):
		o.intendedIDs, o.intentHolders = append(o.intendedIDs, id), append(o.intentHolders, decodeHolderID(lock.PrimaryKey))
	default:
		o.lockedIDs = append(o.lockedIDs, id)
	}
}

// LoadLockSnapshot returns a lock snapshot for the gateway's watermark whose startTS is at least minTS. Concurrent
// callers share one, so the load on the catalog's region does not grow with the gateway's statements.
func (c *Catalog) LoadLockSnapshot(ctx context.Context, minTS protocol.Timestamp) (*LockSnapshot, error) {
	return c.observeLocks(ctx, minTS, c.meta.CatalogWatermark())
}

// LoadLockSnapshotSince is LoadLockSnapshot for any watermark. The result may lack the locks that were placed after minTS.
func (c *Catalog) LoadLockSnapshotSince(ctx context.Context, minTS protocol.Timestamp) (*LockSnapshot, error) {
	return c.observeLocks(ctx, max(minTS, 1), 0)
}

func (c *Catalog) observeLocks(ctx context.Context, minTS, watermark protocol.Timestamp) (*LockSnapshot, error) {
	if last := c.findLockSnapshot(minTS, watermark); last != nil {
		return last, nil
	}
	return readOrCopy(ctx, c, func() *LockSnapshot { return c.findLockSnapshot(minTS, watermark) },
		func(ctx context.Context) (*LockSnapshot, error) { return c.readLockSnapshot(ctx, minTS, watermark) })
}

// findLockSnapshot returns the cached lock snapshot if it is sufficient, or nil.
func (c *Catalog) findLockSnapshot(minTS, watermark protocol.Timestamp) *LockSnapshot {
	if last := c.lockSnapshot.Load(); last.watermark >= watermark && last.startTS >= minTS {
		return last
	}
	return nil
}

// recordLockSnapshot caches next unless that would lower the watermark or startTS.
func (c *Catalog) recordLockSnapshot(next *LockSnapshot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := c.lockSnapshot.Load(); next.watermark >= last.watermark && next.startTS >= last.startTS {
		c.lockSnapshot.Store(next)
	}
}

func (c *Catalog) readLockSnapshot(ctx context.Context, minTS, watermark protocol.Timestamp) (*LockSnapshot, error) {
	if err := c.lockSnapshotPermit.Acquire(ctx); err != nil {
		return nil, err
	}
	defer c.lockSnapshotPermit.Release()
	if last := c.findLockSnapshot(minTS, watermark); last != nil {
		return last, nil
	}
	now, err := c.meta.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	next := &LockSnapshot{watermark: c.meta.CatalogWatermark(), startTS: now, EndTS: now}
	versionLocks, err := c.transactions.ListTableLocks(ctx, keys.PointSpan(getVersionKey()), max(now, next.watermark))
	if err != nil {
		return nil, err
	}
	next.isSettled = len(versionLocks) == 0
	// A change extends its lock before that ends, so one of two successive lists has either key, whatever their regions.
	for range 2 {
		locks, err := c.transactions.ListTableLocks(ctx, GetTableLockSpan(), max(next.EndTS, next.watermark))
		if err != nil {
			return nil, err
		}
		for _, lock := range locks {
			next.addLock(lock)
		}
		if next.EndTS, err = c.meta.GetTimestamp(ctx); err != nil {
			return nil, err
		}
	}
	c.recordLockSnapshot(next)
	return next, nil
}

// refreshLockSnapshot observes a new watermark, and the end of a lock, which raises none.
func (c *Catalog) refreshLockSnapshot(ctx context.Context) error {
	var minTS protocol.Timestamp
	if last := c.lockSnapshot.Load(); last.Holder != 0 || len(last.lockedIDs)+len(last.intendedIDs) > 0 || !last.isSettled {
		minTS = last.EndTS
	}
	_, err := c.LoadLockSnapshot(ctx, minTS)
	return err
}

// isCurrent reports whether no change follows cached at any timestamp that came with watermark.
func (c *Catalog) isCurrent(cached cachedVersion, watermark protocol.Timestamp) bool {
	observed := c.lockSnapshot.Load()
	return cached.version == watermark || observed.isSettled && observed.watermark == watermark && cached.lastRead >= observed.EndTS
}

// GetLockSnapshotTS returns the highest minTS for which LoadLockSnapshotSince sends no message.
func (c *Catalog) GetLockSnapshotTS() protocol.Timestamp { return c.lockSnapshot.Load().startTS }
