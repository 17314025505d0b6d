package tablelock

import (
	"context"
	"slices"
	"sync"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

var errLockExpired = catalog.NewConflict("The lock on a table that this transaction changes has expired.")

// grant is the result of one call of LockTables.
type grant struct {
	tableIDs []keys.TableID
	// lock is nil without tables.
	intent, lock *heldPrewrite
	// drainedTS was issued after the last commit of a writer of the tables.
	drainedTS protocol.Timestamp
}

func releaseGrants(grants ...grant) {
	var releases sync.WaitGroup
	for _, released := range grants {
		for _, held := range []*heldPrewrite{released.intent, released.lock} {
			if held != nil {
				releases.Go(held.release)
			}
		}
	}
	releases.Wait()
}

// IsHolder reports whether p excludes other schema changes. Its locks may have expired.
func (p *Participant) IsHolder() bool { return len(p.grants) > 0 }

// HasLockedTables reports whether p holds the lock of any table.
func (p *Participant) HasLockedTables() bool {
	return slices.ContainsFunc(p.grants, func(held grant) bool { return held.lock != nil })
}

// getDrainedTS returns the grant.drainedTS of the table with the relation ID tableID, or 0 if p has not locked it.
func (p *Participant) getDrainedTS(tableID keys.TableID) protocol.Timestamp {
	for _, held := range p.grants {
		if slices.Contains(held.tableIDs, tableID) {
			return held.drainedTS
		}
	}
	return 0
}

// GetLockTS returns a timestamp whose snapshot has every write of the locked tables, or 0 unless IsHolder.
func (p *Participant) GetLockTS() protocol.Timestamp {
	if !p.IsHolder() {
		return 0
	}
	return p.grants[len(p.grants)-1].drainedTS
}

// MarkLocks returns the argument with which ReleaseLocks keeps the present locks.
func (p *Participant) MarkLocks() int { return len(p.grants) }

// ReleaseLocks releases the locks that p has acquired since MarkLocks returned mark.
func (p *Participant) ReleaseLocks(mark int) {
	if len(p.grants) > mark {
		releaseGrants(p.grants[mark:]...)
		p.grants = slices.Delete(p.grants, mark, len(p.grants))
	}
}

// LockTables locks those of tables that p does not hold yet, and reports whether there were any. A temporary table has no other writer.
func (p *Participant) LockTables(ctx context.Context, tables []*catalog.Relation, limit WaitLimit) (isNew bool, err error) {
	var tableIDs []keys.TableID
	for _, table := range tables {
		if p.getDrainedTS(table.ID) == 0 && !table.IsTemporary() {
			tableIDs = append(tableIDs, table.ID)
		}
	}
	if len(tableIDs) == 0 {
		return false, nil
	}
	slices.Sort(tableIDs)
	return true, p.addGrant(ctx, slices.Compact(tableIDs), limit)
}

// QueueBehindHolder precedes the commit of a change that locks no table, which would fail a holder. If there
// is one, it waits and makes p the next, so that later holders do not fail each rerun.
func (p *Participant) QueueBehindHolder(ctx context.Context, limit WaitLimit) error {
	if hasWaited, err := p.WaitForHolder(ctx, limit); err != nil || !hasWaited {
		return err
	}
	return p.addGrant(ctx, nil, limit)
}

func (p *Participant) addGrant(ctx context.Context, tableIDs []keys.TableID, limit WaitLimit) (err error) {
	m, added := p.manager, grant{tableIDs: tableIDs}
	defer func() {
		if err != nil {
			releaseGrants(added)
		}
	}()
	intentKeys := listKeys(tableIDs, catalog.GetTableIntentKey)
	if !p.IsHolder() {
		intentKeys = slices.Insert(intentKeys, 0, catalog.GetHolderKey())
	}
	if added.intent, err = p.holdContendedKeys(ctx, intentKeys, limit); err != nil {
		return err
	}
	holder := added.intent.startTS
	if p.IsHolder() {
		holder = p.grants[0].intent.startTS
	}
	if p.writer.setBlocker(holder, blockedByHolder); len(tableIDs) > 0 {
		if added.lock, err = p.drainAndLock(ctx, holder, tableIDs, limit); err != nil {
			return err
		}
	}
	if err = m.catalog.RaiseWatermark(ctx); err != nil {
		return err
	}
	getDrainedTS := m.waitForCheckedCommits
	if len(tableIDs) == 0 {
		getDrainedTS = m.meta.GetTimestamp
	}
	if added.drainedTS, err = getDrainedTS(ctx); err == nil {
		p.grants = append(p.grants, added)
	}
	return err
}

// holdContendedKeys is holdKeys after every other holder has ended.
func (p *Participant) holdContendedKeys(ctx context.Context, lockKeys []keys.Key, limit WaitLimit) (*heldPrewrite, error) {
	for {
		if _, err := p.WaitForHolder(ctx, limit); err != nil {
			return nil, err
		}
		held, err := p.holdIntents(ctx, lockKeys)
		if !clustererror.HasType[*txn.ConflictError](err) {
			return held, err
		}
		if !timeutil.Sleep(ctx, pollInterval) {
			return nil, ctx.Err()
		}
	}
}

func listKeys(tableIDs []keys.TableID, getKey func(keys.TableID) keys.Key) (lockKeys []keys.Key) {
	for _, id := range tableIDs {
		lockKeys = append(lockKeys, getKey(id))
	}
	return lockKeys
}

// PrepareCommit is Catalog.PrepareCommit for a transaction of p. The commit fails, and releases the locks, if one has expired before its prewrite.
func (p *Participant) PrepareCommit(transaction *txn.Transaction) error {
	for _, held := range p.grants {
		// The prewrite of transaction locks the tables too, with keys of its own that last until its outcome.
		for _, key := range listKeys(held.tableIDs, catalog.GetTableLockKey) {
			if err := transaction.Delete(keys.Next(key)); err != nil {
				return err
			}
		}
	}
	return p.manager.catalog.PrepareCommit(transaction, p.GetLockTS(), p.checkLocksHeld)
}

func (p *Participant) checkLocksHeld(ctx context.Context) error {
	if !p.HasLockedTables() {
		return nil
	}
	found, err := p.manager.transactions.ListTableLocks(ctx, catalog.GetTableLockSpan(), p.GetLockTS())
	if err != nil || !slices.ContainsFunc(p.grants, func(held grant) bool {
		return held.lock != nil && !slices.ContainsFunc(found, func(other txn.Lock) bool {
			return other.StartTS == held.lock.startTS && slices.Equal(other.Key, held.lock.primaryKey)
		})
	}) {
		return err
	}
	p.ReleaseLocks(0)
	return errLockExpired
}

// RunChange is Catalog.RunChange after the present holder. It locks tables, so that their open writers commit first.
// processID is that of NewParticipant.
func (m *Manager) RunChange(
	ctx context.Context, processID uint32, limit WaitLimit, edit func(context.Context, *catalog.Editor) error, tables ...*catalog.Relation,
) error {
	holder := m.NewParticipant(processID)
	defer holder.Close()
	defer holder.EndTransaction()
	if _, err := holder.LockTables(ctx, tables, limit); err != nil {
		return err
	}
	if err := holder.QueueBehindHolder(ctx, limit); err != nil {
		return err
	}
	return m.catalog.RunChange(ctx, edit)
}
