package tablelock

import (
	"cmp"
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
	tableIDs     []keys.TableID
	intent, lock *heldPrewrite
	// allowsRebase is false if a gateway may run release 0.5.1 or an earlier one, whose changes ignore the locks of a concurrent holder.
	// exclusion then has catalog.GetHolderKey, unless another prewrite has.
	allowsRebase bool
	exclusion    *heldPrewrite
	// drainedTS was issued after the last commit of a writer of the tables.
	drainedTS protocol.Timestamp
}

func releaseGrants(grants ...grant) {
	var releases sync.WaitGroup
	for _, released := range grants {
		for _, held := range []*heldPrewrite{released.intent, released.lock, released.exclusion} {
			if held != nil {
				releases.Go(held.release)
			}
		}
	}
	releases.Wait()
}

// IsHolder reports whether p holds the lock of any table. Its locks may have expired.
func (p *Participant) IsHolder() bool { return len(p.grants) > 0 }

// Rebase is catalog.Snapshot.Rebase for changed, the catalog of the transaction of p.
func (p *Participant) Rebase(changed, current *catalog.Snapshot, roleID catalog.RoleID) *catalog.Snapshot {
	rebased := changed.Rebase(current, roleID)
	if rebased != changed && p.IsHolder() && !p.grants[0].allowsRebase {
		return nil
	}
	return rebased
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

// Mark is a position in the sequence of a participant's locks. The zero value precedes all.
type Mark struct {
	grantCount      int
	definitionLocks txn.LockMark
}

// MarkLocks returns the argument with which ReleaseLocks keeps the present locks.
func (p *Participant) MarkLocks() Mark {
	if p.definitionLocks == nil {
		return Mark{grantCount: len(p.grants)}
	}
	return Mark{len(p.grants), p.definitionLocks.MarkLocks()}
}

// ReleaseLocks releases the locks that p has acquired since MarkLocks returned mark.
func (p *Participant) ReleaseLocks(mark Mark) {
	if len(p.grants) > mark.grantCount {
		releaseGrants(p.grants[mark.grantCount:]...)
		p.grants = slices.Delete(p.grants, mark.grantCount, len(p.grants))
	}
	if len(p.grants) == 0 && p.holderTS != 0 {
		p.holderTS = 0
		p.writer.setHolder(false)
	}
	if p.definitionLocks != nil && mark.definitionLocks == 0 {
		p.definitionLocks.CloseAndWait() // Like the grants, so that a NOWAIT after this session's response finds no lock.
		p.definitionLocks = nil
	} else if p.definitionLocks != nil {
		p.definitionLocks.ReleaseUnwrittenLocks(mark.definitionLocks)
	}
}

// LockTables locks footprint, to which it adds the definitions of tables, and then those of tables that p does not hold yet. A temporary
// table has no other writer. isNew is set if there were any, or if it has waited.
func (p *Participant) LockTables(ctx context.Context, tables []*catalog.Relation, footprint catalog.Footprint, limit WaitLimit) (isNew bool, err error) {
	var tableIDs []keys.TableID
	for _, table := range tables {
		if p.getDrainedTS(table.ID) == 0 && !table.IsTemporary() {
			tableIDs = append(tableIDs, table.ID)
		}
	}
	slices.Sort(tableIDs)
	footprint.AddTables(protocol.RowLockExclusive, tableIDs...)
	mark := p.MarkLocks()
	if len(tableIDs) > 0 {
		_, err = p.WaitForHolder(ctx, limit)
	}
	if err == nil {
		isNew, err = p.LockDefinitions(ctx, footprint, limit)
	}
	if err == nil && len(tableIDs) > 0 {
		isNew, err = true, p.addGrant(ctx, slices.Compact(tableIDs), limit)
	}
	if err != nil {
		p.ReleaseLocks(mark)
	}
	return isNew, err
}

// addGrant leaves the release of the grant to its caller, also after an error.
func (p *Participant) addGrant(ctx context.Context, tableIDs []keys.TableID, limit WaitLimit) error {
	intent, err := p.holdContendedIntents(ctx, tableIDs, limit)
	if err != nil {
		return err
	}
	p.writer.setHolder(true)
	p.grants = append(p.grants, grant{tableIDs: tableIDs, intent: intent})
	m, added := p.manager, &p.grants[len(p.grants)-1]
	if err := p.drainAndLock(ctx, added, limit); err != nil {
		return err
	}
	if len(p.grants) == 1 && !added.allowsRebase {
		// After a failure, other changes do not wait, and may fail this one.
		if added.exclusion, err = p.holdKeys(ctx, func(protocol.Timestamp) []keys.Key { return []keys.Key{catalog.GetHolderKey()} }); err == nil {
			p.recordSessionLocks(added.exclusion, catalog.GetHolderKey())
		}
	}
	if err := m.catalog.RaiseWatermark(ctx); err != nil {
		return err
	}
	added.drainedTS, err = m.waitForCheckedCommits(ctx)
	return err
}

// holdContendedIntents is holdIntents after the other intents on tableIDs have ended. Those of a widened drain, or
// of a failed gateway, come without definition locks.
func (p *Participant) holdContendedIntents(ctx context.Context, tableIDs []keys.TableID, limit WaitLimit) (*heldPrewrite, error) {
	for m := p.manager; ; {
		held, err := p.holdIntents(ctx, tableIDs)
		if !clustererror.HasType[*txn.ConflictError](err) {
			return held, err
		}
		now, err := m.meta.GetTimestamp(ctx)
		if err != nil {
			return nil, err
		}
		observed, err := m.catalog.LoadLockSnapshot(ctx, now)
		if err != nil {
			return nil, err
		}
		_, hasWaited, err := p.waitWhile(ctx, limit, observed, func(observed *catalog.LockSnapshot) obstacle { return findIntents(observed, tableIDs) })
		if err != nil || !hasWaited && !timeutil.Sleep(ctx, pollInterval) {
			return nil, cmp.Or(err, ctx.Err())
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
	if !p.IsHolder() {
		return nil
	}
	found, err := p.manager.transactions.ListTableLocks(ctx, catalog.GetTableLockSpan(), p.GetLockTS())
	if err != nil || !slices.ContainsFunc(p.grants, func(held grant) bool {
		return !slices.ContainsFunc(found, func(other txn.Lock) bool {
			return other.StartTS == held.lock.startTS && slices.Equal(other.Key, held.lock.primaryKey)
		})
	}) {
		return err
	}
	p.ReleaseLocks(Mark{})
	return errLockExpired
}

// RunChange is Catalog.RunChange for an edit of tables, or of temporary objects. It locks tables, so that their open writers commit first.
// processID is that of NewParticipant.
func (m *Manager) RunChange(
	ctx context.Context, processID uint32, limit WaitLimit, edit func(context.Context, *catalog.Editor) error, tables ...*catalog.Relation,
) error {
	holder := m.NewParticipant(processID)
	defer holder.Close()
	defer holder.EndTransaction()
	if _, err := holder.LockTables(ctx, tables, catalog.Footprint{}, limit); err != nil {
		return err
	}
	if _, err := holder.WaitForHolder(ctx, limit); err != nil {
		return err
	}
	return m.catalog.RunChange(ctx, edit)
}
