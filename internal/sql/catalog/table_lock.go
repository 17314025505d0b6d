package catalog

import (
	"context"
	"errors"
	"slices"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

var errLockExpired = newConflict("The lock on a table that this transaction changes has expired.")

// TableLock keeps the writers of some tables from committing. It blocks no reader. The zero value holds no lock.
//
// It is the prewrite of a transaction that never commits. So it is replicated, its gateway extends it, and
// the sweeper removes it after that gateway has failed. All table locks have one key in common, so there is one
// at a time, and its holder waits for no other. Tables that follow ExcludeChanges are a second prewrite.
type TableLock struct {
	// storageIDs has the key prefixes of the locked tables.
	storageIDs []keys.TableID
	// primaryKey and startTS name the last prewrite. drainedTS was issued after the last commit to the tables.
	primaryKey         keys.Key
	startTS, drainedTS protocol.Timestamp
	// release returns once the prewrites are rolled back.
	release func()
}

// IsHeld reports whether l has been acquired and not released. It may have expired.
func (l *TableLock) IsHeld() bool { return l.release != nil }

// isWithoutTables reports whether l is as ExcludeChanges leaves it.
func (l *TableLock) isWithoutTables() bool {
	return l.IsHeld() && len(l.storageIDs) == 0 && l.drainedTS != 0
}

// DrainedTS returns a timestamp whose snapshot has every write of the locked tables.
func (l *TableLock) DrainedTS() protocol.Timestamp { return l.drainedTS }

// Release removes the lock, if there is one.
func (l *TableLock) Release() {
	if l.IsHeld() {
		l.release()
	}
	*l = TableLock{}
}

// getTableLockKey returns the key that a TableLock prewrites for a table. The common key has the ID 0.
func getTableLockKey(storageID keys.TableID) keys.Key {
	return newSystemKey(tableLocksTableID, storageID)
}

// ListLockSpans returns the keys that a TableLock on tables writes. Their reservation delays that lock, and no writer.
func ListLockSpans(tables []*Relation) []keys.Span {
	spans := make([]keys.Span, len(tables))
	for i, table := range tables {
		spans[i] = keys.PointSpan(getTableLockKey(table.Table.ID))
	}
	return spans
}

// ExcludeChanges makes lock delay other schema changes, which would fail the commit of snapshot, but no writer.
func (c *Catalog) ExcludeChanges(ctx context.Context, lock *TableLock, snapshot *Snapshot) error {
	return c.acquireLock(ctx, lock, snapshot, nil)
}

// WaitForChanges precedes the commit of a change that locks no table, and that would undo the work of a lock's holder.
// If there is one, it is ExcludeChanges, so that later holders do not fail each rerun.
func (c *Catalog) WaitForChanges(ctx context.Context, lock *TableLock, snapshot *Snapshot) error {
	if !lock.IsHeld() {
		observed, err := c.observeLocks(ctx, 0)
		if err == nil && observed.hasAnyLock() {
			observed, err = c.observeLocks(ctx, observed.endTS) // The lock may have ended.
		}
		if err != nil || !observed.hasAnyLock() {
			return err
		}
	}
	return c.ExcludeChanges(ctx, lock, snapshot)
}

// LockChangedTables makes lock cover the committed tables that snapshot changes, and waits for the commits in flight on them.
// Without such a table it is WaitForChanges.
func (c *Catalog) LockChangedTables(ctx context.Context, lock *TableLock, snapshot *Snapshot) error {
	var storageIDs []keys.TableID
	for _, table := range snapshot.ListChangedTables() {
		storageIDs = append(storageIDs, table.Table.ID)
	}
	if len(storageIDs) == 0 {
		return c.WaitForChanges(ctx, lock, snapshot)
	}
	return c.acquireLock(ctx, lock, snapshot, storageIDs)
}

func (c *Catalog) acquireLock(ctx context.Context, lock *TableLock, snapshot *Snapshot, storageIDs []keys.TableID) error {
	if !lock.IsHeld() || !slices.Equal(lock.storageIDs, storageIDs) {
		if err := c.lockTables(ctx, lock, storageIDs); err != nil {
			lock.Release()
			return err
		}
	}
	return c.CheckUnchanged(ctx, snapshot, lock.drainedTS)
}

func (c *Catalog) lockTables(ctx context.Context, lock *TableLock, storageIDs []keys.TableID) (err error) {
	for isLocked := false; !isLocked; {
		if !lock.isWithoutTables() {
			lock.Release()
			if err := c.WaitUntilUnlocked(ctx); err != nil {
				return err
			}
		}
		// This first wait blocks no writer while a commit is slow, or a region of a table is unavailable.
		if _, err := c.WaitForCommits(ctx, storageIDs); err != nil {
			return err
		}
		err := c.prewriteLock(ctx, lock, storageIDs)
		if isLocked = err == nil; !isLocked && !clustererror.HasType[*txn.ConflictError](err) {
			return err
		}
		if !isLocked && !timeutil.Sleep(ctx, lockPollInterval) {
			return ctx.Err()
		}
	}
	lock.drainedTS, err = c.WaitForCommits(ctx, storageIDs)
	return err
}

// prewriteLock places the lock and raises the watermark.
func (c *Catalog) prewriteLock(ctx context.Context, lock *TableLock, storageIDs []keys.TableID) error {
	holder, err := c.transactions.Begin(ctx)
	if err != nil {
		return err
	}
	previous, lockedIDs := *lock, storageIDs
	if !previous.isWithoutTables() {
		lockedIDs = append([]keys.TableID{0}, storageIDs...)
	}
	for _, id := range lockedIDs {
		// A store accepts a deletion even if its disk is nearly full.
		if err := holder.Delete(getTableLockKey(id)); err != nil {
			holder.Close()
			return err
		}
	}
	raised := make(chan struct{})
	holder.HasLowestKeyAsPrimary = true
	holder.AfterPrewrite = func(ctx context.Context) error {
		if err := c.raiseWatermark(ctx); err != nil {
			return err
		}
		close(raised)
		<-ctx.Done()
		return ctx.Err()
	}
	holderCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	done := make(chan struct{})
	*lock = TableLock{storageIDs: storageIDs, primaryKey: getTableLockKey(slices.Min(lockedIDs)), startTS: holder.ReadTS(), release: func() {
		cancel()
		<-done
		previous.Release()
	}}
	var holderErr error
	go func() {
		defer close(done)
		_, holderErr = holder.Commit(holderCtx, nil)
	}()
	select {
	case <-raised:
		return nil
	case <-done:
		return holderErr
	case <-ctx.Done():
		return ctx.Err()
	}
}

// WaitForCommits returns once the transactions that have started have no lock under the key prefixes
// storageIDs. Their commit timestamps are at most the result.
func (c *Catalog) WaitForCommits(ctx context.Context, storageIDs []keys.TableID) (protocol.Timestamp, error) {
	spans := make([]keys.Span, len(storageIDs))
	for i, id := range storageIDs {
		spans[i] = keys.TableSpan(id)
	}
	now, err := c.meta.GetTimestamp(ctx)
	for err == nil {
		var hasLocks bool
		if hasLocks, err = c.transactions.HasLocks(ctx, spans, now); err == nil && !hasLocks {
			return c.meta.GetTimestamp(ctx)
		}
		if err == nil && !timeutil.Sleep(ctx, lockPollInterval) {
			err = ctx.Err()
		}
	}
	return 0, err
}

// extendLock makes the prewrite of transaction lock the tables too, with keys of its own that last until its outcome.
func extendLock(transaction *txn.Transaction, lock *TableLock) (err error) {
	for _, id := range lock.storageIDs {
		err = errors.Join(err, transaction.Delete(keys.Next(getTableLockKey(id))))
	}
	return err
}

// checkLockHeld releases lock and fails if it has expired. A primary lock is present until its transaction
// has an outcome, and the other locks are not removed before that.
func (c *Catalog) checkLockHeld(ctx context.Context, lock *TableLock) error {
	if !lock.IsHeld() {
		return nil
	}
	found, err := c.transactions.ListTableLocks(ctx, keys.PointSpan(lock.primaryKey), lock.drainedTS)
	if err != nil || slices.ContainsFunc(found, func(other txn.Lock) bool { return other.StartTS == lock.startTS }) {
		return err
	}
	lock.Release()
	return errLockExpired
}
