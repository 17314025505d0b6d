package tablelock

import (
	"context"
	"errors"
	"maps"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/txn"
)

// A definition lock is a row lock on a key of a catalog.Footprint. It makes a change wait for a holder that its commit would
// fail, in order of arrival. Its loss costs only that: catalog.Snapshot.Rebase compares the footprints of what has committed.

// LockDefinitions returns once p has the locks of footprint. It holds no new one while it waits, and none after an error.
func (p *Participant) LockDefinitions(ctx context.Context, footprint catalog.Footprint, limit WaitLimit) (hasWaited bool, err error) {
	if len(footprint) == 0 {
		return false, nil
	}
	if p.definitionLocks == nil {
		if p.definitionLocks, err = p.manager.transactions.Begin(ctx); err != nil {
			return false, err
		}
		p.definitionLocks.ProcessID = p.processID
	}
	mark := p.MarkLocks()
	for {
		busyKey, err := p.tryDefinitionLocks(ctx, footprint)
		if busyKey == nil && err == nil {
			return hasWaited, nil
		}
		if p.definitionLocks.ReleaseUnwrittenLocks(mark.definitionLocks); err == nil {
			hasWaited, err = true, p.waitForDefinitionLock(ctx, busyKey, footprint[string(busyKey)], limit)
		}
		if err != nil {
			p.ReleaseLocks(mark)
			return hasWaited, err
		}
	}
}

// tryDefinitionLocks returns a key that is not free, or nil.
func (p *Participant) tryDefinitionLocks(ctx context.Context, footprint catalog.Footprint) (busyKey keys.Key, _ error) {
	sortedKeys := slices.Sorted(maps.Keys(footprint))
	for _, mode := range []protocol.RowLockMode{protocol.RowLockExclusive, protocol.RowLockShared} {
		var lockKeys []keys.Key
		for _, key := range sortedKeys {
			if footprint[key] == mode && !p.definitionLocks.HoldsLock(keys.Key(key), mode) {
				lockKeys = append(lockKeys, keys.Key(key))
			}
		}
		rows, err := p.definitionLocks.LockRows(ctx, lockKeys, txn.LockOptions{Mode: mode, Policy: txn.SkipLocked})
		if err != nil {
			return nil, err
		} else if index := slices.IndexFunc(rows, func(row txn.LockedRow) bool { return row.IsSkipped }); index >= 0 {
			return lockKeys[index], nil
		}
	}
	return nil, nil
}

func (p *Participant) waitForDefinitionLock(ctx context.Context, key keys.Key, mode protocol.RowLockMode, limit WaitLimit) error {
	if err := limit.start().check(); err != nil {
		return err
	}
	defer p.SuspendWriter()()
	ctx, wait := p.manager.transactions.BeginSessionWait(ctx, p.processID, limit.Timeout)
	wait.SetAwaited(protocol.RowLockShared, catalog.GetOwningLockKey(key))
	_, err := p.definitionLocks.LockRows(ctx, []keys.Key{key}, txn.LockOptions{Mode: mode})
	if deadlock, isDeadlock := errors.AsType[*txn.DeadlockError](err); isDeadlock {
		deadlock.HasSessionLock = true
	}
	return wait.End(err)
}

// HasOtherHolders reports whether the gateway knows of a table lock or an intent that p does not hold.
func (p *Participant) HasOtherHolders(ctx context.Context) (bool, error) {
	observed, err := p.manager.catalog.LoadLockSnapshot(ctx, protocol.Timestamp(p.manager.intentTS.Load()))
	return err == nil && observed.HasOtherHolder(p.holderTS), err
}

// ListUsedTables returns the relation IDs of UseTables. The caller must not change the result.
func (p *Participant) ListUsedTables() []keys.TableID { return p.writer.tableIDs }

// CheckUnlocked is the part of Manager.CheckCommit that the commit of a change needs, whose version key excludes new definitions.
// It ignores the tables that p has locked. Its result may run on any goroutine.
func (p *Participant) CheckUnlocked(used UsedTables) txn.BeforeCommit {
	isOwn := func(table *catalog.Relation) bool { return p.getDrainedTS(table.ID) != 0 }
	used.Written = slices.DeleteFunc(slices.Clone(used.Written), isOwn)
	used.Reads = slices.DeleteFunc(slices.Clone(used.Reads), func(read TableRead) bool { return isOwn(read.Table) })
	return func(ctx context.Context, oracleCommitTS protocol.Timestamp) error {
		_, err := p.manager.checkUnlocked(ctx, used, oracleCommitTS)
		return err
	}
}
