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

// TableLocks keeps all other transactions from committing writes to some tables. It blocks no reader.
// The zero value holds no lock.
//
// A table lock is the prewrite of a transaction that never commits. So it is replicated, its gateway
// extends it, and the sweeper removes it after that gateway has failed. It may therefore be lost at
// any time. CommitChange detects that, and any write that it has let through.
type TableLocks struct {
	held []*lockHolder
	// drainedTS has the key prefix of each locked table, with a timestamp at or above all commits to it.
	drainedTS map[keys.TableID]protocol.Timestamp
}

// lockHolder is a transaction whose prewrites lock tables.
type lockHolder struct {
	startTS protocol.Timestamp
	// relationIDs is sorted. The key of the first is the primary key.
	relationIDs []keys.TableID
	cancel      context.CancelFunc
	// done is closed when the transaction has ended with err.
	done chan struct{}
	err  error
}

// Holds reports whether table is locked, and the commits that were in flight on its rows have ended.
func (l *TableLocks) Holds(table *Relation) bool { return l.drainedTS[table.Table.ID] != 0 }

// IsEmpty reports whether no table is locked.
func (l *TableLocks) IsEmpty() bool { return len(l.held) == 0 }

// Release removes all locks.
func (l *TableLocks) Release() {
	for _, holder := range l.held {
		holder.cancel()
	}
	for _, holder := range l.held {
		<-holder.done
	}
	*l = TableLocks{}
}

func (l *TableLocks) hasRelation(id keys.TableID) bool {
	return slices.ContainsFunc(l.held, func(holder *lockHolder) bool { return slices.Contains(holder.relationIDs, id) })
}

// LockTables adds the committed tables to locks. A snapshot that is taken afterwards has all their writes.
func (c *Catalog) LockTables(ctx context.Context, locks *TableLocks, tables []*Relation) error {
	missing := slices.DeleteFunc(slices.Clone(tables), locks.Holds)
	if len(missing) == 0 {
		return nil
	}
	// This first wait blocks no writer while a commit is slow, or if a region of the table is unavailable.
	if _, err := c.waitForCommits(ctx, missing); err != nil {
		return err
	}
	for {
		err := c.addLockHolder(ctx, locks, missing)
		if err == nil {
			break
		} else if !clustererror.HasType[*txn.ConflictError](err) {
			return err
		}
		if _, err := c.observeNow(ctx); err != nil {
			return err
		}
		if err := c.waitWithoutLocks(ctx, locks, missing); err != nil {
			return err
		}
	}
	drainedTS, err := c.waitForCommits(ctx, missing)
	if err != nil {
		return err
	}
	if locks.drainedTS == nil {
		locks.drainedTS = map[keys.TableID]protocol.Timestamp{}
	}
	for _, table := range missing {
		locks.drainedTS[table.Table.ID] = drainedTS
	}
	return nil
}

// waitWithoutLocks waits for the locks of others on tables. It first releases locks, so table locks
// cannot deadlock, and then fails if there were any.
func (c *Catalog) waitWithoutLocks(ctx context.Context, locks *TableLocks, tables []*Relation) error {
	hadLocks := !locks.IsEmpty()
	locks.Release()
	if err := c.WaitForTables(ctx, tables); err != nil || !hadLocks {
		return err
	}
	return errLockConflict
}

// addLockHolder locks those of tables that locks lacks, and raises the watermark.
func (c *Catalog) addLockHolder(ctx context.Context, locks *TableLocks, tables []*Relation) error {
	holder := &lockHolder{done: make(chan struct{})}
	for _, table := range tables {
		if !locks.hasRelation(table.ID) {
			holder.relationIDs = append(holder.relationIDs, table.ID)
		}
	}
	if slices.Sort(holder.relationIDs); len(holder.relationIDs) == 0 {
		return nil
	}
	transaction, err := c.transactions.Begin(ctx)
	if err != nil {
		return err
	}
	for _, id := range holder.relationIDs {
		// A store accepts a deletion even if its disk is nearly full.
		if err := transaction.Delete(newSystemKey(tableLocksTableID, id)); err != nil {
			transaction.Close()
			return err
		}
	}
	isLocked := make(chan struct{})
	transaction.HasLowestKeyAsPrimary = true
	transaction.AfterPrewrite = func(ctx context.Context) error {
		if err := c.raiseWatermark(ctx); err != nil {
			return err
		}
		close(isLocked)
		<-ctx.Done()
		return ctx.Err()
	}
	holdCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	holder.startTS, holder.cancel = transaction.ReadTS(), cancel
	go func() {
		defer cancel()
		defer close(holder.done)
		_, holder.err = transaction.Commit(holdCtx, nil)
	}()
	select {
	case <-isLocked:
		locks.held = append(locks.held, holder)
		return nil
	case <-holder.done:
		return holder.err
	case <-ctx.Done():
		cancel()
		<-holder.done
		return errors.Join(holder.err, ctx.Err())
	}
}

// waitForCommits returns once the transactions that have started have no lock on the rows of tables.
// Their commit timestamps are at most the result.
func (c *Catalog) waitForCommits(ctx context.Context, tables []*Relation) (protocol.Timestamp, error) {
	now, err := c.meta.GetTimestamp(ctx)
	if err != nil {
		return 0, err
	}
	for _, table := range tables {
		for {
			hasLocks, err := c.transactions.HasLocks(ctx, keys.TableSpan(table.Table.ID), now)
			if err != nil {
				return 0, err
			} else if !hasLocks {
				break
			} else if !timeutil.Sleep(ctx, lockPollInterval) {
				return 0, ctx.Err()
			}
		}
	}
	return c.meta.GetTimestamp(ctx)
}

// areLocksHeld reports whether no lock has expired so far. A primary lock is present until its transaction
// has an outcome, and the other locks are not removed before that.
func (c *Catalog) areLocksHeld(ctx context.Context, locks *TableLocks) (bool, error) {
	for _, holder := range locks.held {
		primaryKey := newSystemKey(tableLocksTableID, holder.relationIDs[0])
		found, err := c.transactions.ListLocks(ctx, keys.PointSpan(primaryKey), holder.startTS)
		if err != nil || !slices.ContainsFunc(found, func(lock txn.Lock) bool { return lock.StartTS == holder.startTS }) {
			return false, err
		}
	}
	return true, nil
}
