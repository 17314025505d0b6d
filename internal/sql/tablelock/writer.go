package tablelock

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
)

// blocker is what keeps a transaction waiting.
type blocker uint8

const (
	notBlocked blocker = iota
	// blockedByIntent ends with an intent on one of the tables that the transaction has been admitted to.
	blockedByIntent
	// blockedByHolder lasts as long as the holder's lock.
	blockedByHolder
	// blockedByDefinition lasts as long as another transaction's definition lock, or as a build.
	blockedByDefinition
)

// writerState is what a drain knows of a transaction. Only the session modifies it, so only that may read it without mutex.
type writerState struct {
	mutex sync.Mutex
	// tableIDs has the relation IDs of the tables that the transaction uses. It is empty until its first write.
	tableIDs []keys.TableID
	// admittedCount is the number of tableIDs, from the first, that the transaction has been admitted to.
	admittedCount int
	// awaitedHolder is the last holder for which the transaction has waited, or 0.
	awaitedHolder protocol.Timestamp
	// blocker tells whether it still waits for that holder. It did so in a lock snapshot from observedTS on.
	blocker    blocker
	observedTS protocol.Timestamp
	// isHolder is set while it holds or acquires table locks. Definition locks then protect its tables.
	isHolder bool
	// failureCount is the number of its attempts that schema changes have failed.
	failureCount int
}

func (w *writerState) reset() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.tableIDs, w.admittedCount, w.awaitedHolder, w.blocker, w.failureCount = w.tableIDs[:0], 0, 0, notBlocked, 0
}

func (w *writerState) addTables(tableIDs []keys.TableID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, id := range tableIDs {
		if !slices.Contains(w.tableIDs, id) {
			w.tableIDs = append(w.tableIDs, id)
		}
	}
}

func (w *writerState) setBlocker(holder protocol.Timestamp, cause blocker, observedTS protocol.Timestamp) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.awaitedHolder, w.blocker, w.observedTS = cmp.Or(holder, w.awaitedHolder), cause, observedTS
}

func (w *writerState) setHolder(isHolder bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isHolder = isHolder
}

func (w *writerState) admitTables() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.admittedCount = len(w.tableIDs)
}

// addToDrainStatus counts the transaction if drain waits for it. So that a series of schema changes starves no writer,
// one that has waited for an earlier holder precedes the next, whatever its tables now are, and each failure doubles its time.
// That ends once isBlocked reports a long wait for a lock, which may be part of a cycle with the drain.
func (w *writerState) addToDrainStatus(drain *protocol.TableDrain, status *protocol.TableDrainStatus, isBlocked func() bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isDrained := func(id keys.TableID) bool { return slices.Contains(drain.TableIds, uint32(id)) }
	switch isAwaiting := uint64(w.awaitedHolder) == drain.HolderTs; {
	case w.isHolder, w.blocker == blockedByDefinition, w.blocker == blockedByHolder && (isAwaiting || uint64(w.observedTS) >= drain.IntentTs):
	case isAwaiting && w.blocker == blockedByIntent && !slices.ContainsFunc(w.tableIDs[:w.admittedCount], isDrained):
		for _, id := range w.tableIDs[:w.admittedCount] {
			if !slices.Contains(status.BlockingTableIds, uint32(id)) {
				status.BlockingTableIds = append(status.BlockingTableIds, uint32(id))
			}
		}
	case slices.ContainsFunc(w.tableIDs, isDrained), len(w.tableIDs) > 0 && w.awaitedHolder != 0 && !isAwaiting:
		status.WriterCount++
		timeout := drainBackoff.GetDelay(w.failureCount)
		if timeout > drainTimeout && isBlocked() {
			timeout = drainTimeout
		}
		status.TimeoutMs = max(status.TimeoutMs, uint64(timeout.Milliseconds()))
	}
}

// CountFailure precedes a rerun after catalog.ErrTableChanged.
func (p *Participant) CountFailure() {
	p.writer.mutex.Lock()
	defer p.writer.mutex.Unlock()
	p.writer.failureCount++
}

// SuspendWriter keeps drains from waiting for the transaction until the call of resume. It precedes a wait for a change.
func (p *Participant) SuspendWriter() (resume func()) {
	p.writer.setBlocker(0, blockedByDefinition, 0)
	return func() { p.writer.setBlocker(0, notBlocked, 0) }
}

// IsWriter reports whether the transaction has called UseTables.
func (p *Participant) IsWriter() bool { return len(p.writer.tableIDs) > 0 }

// UseTables precedes a statement of a transaction that writes. It returns once no other transaction has locked one of tableIDs,
// or of the tables of earlier calls. checkedTS is above the end of those locks. p must not have locked a table.
// It sends no message unless one of those tables has been drained, so the changes of other tables delay only CheckCommit.
func (p *Participant) UseTables(ctx context.Context, tableIDs []keys.TableID, limit WaitLimit) (checkedTS protocol.Timestamp, hasWaited bool, err error) {
	w := &p.writer
	w.addTables(tableIDs) // This precedes the lock snapshot: a drain either counts the transaction or stops it.
	observed, err := p.manager.catalog.LoadLockSnapshotSince(ctx, p.manager.getIntentTS(w.tableIDs...))
	if err != nil {
		return 0, false, err
	}
	checkedTS, hasWaited, err = p.waitWhile(ctx, limit, observed, func(observed *catalog.LockSnapshot) obstacle {
		if observed.HasLockOn(w.tableIDs) {
			lockedIDs := observed.SelectLocked(w.tableIDs)
			lockKeys := listKeys(lockedIDs, catalog.GetTableLockKey)
			return obstacle{blockedByHolder, observed.GetHolder(lockedIDs[0]), lockKeys, lockKeys[0]}
		} else if !observed.HasIntentOn(w.tableIDs) || observed.HasIntentOn(w.tableIDs[:w.admittedCount]) {
			return obstacle{}
		}
		return findIntents(observed, slices.DeleteFunc(slices.Clone(w.tableIDs), func(id keys.TableID) bool {
			return w.awaitedHolder != 0 && w.awaitedHolder != observed.GetHolder(id)
		}))
	})
	if err == nil && w.admittedCount < len(w.tableIDs) {
		w.admitTables()
	}
	return checkedTS, hasWaited, err
}

// findIntents returns the intents on tableIDs as an obstacle.
func findIntents(observed *catalog.LockSnapshot, tableIDs []keys.TableID) obstacle {
	intendedIDs := observed.SelectIntended(tableIDs)
	if len(intendedIDs) == 0 {
		return obstacle{}
	}
	return obstacle{blockedByIntent, observed.GetHolder(intendedIDs[0]), listKeys(intendedIDs, catalog.GetTableLockKey), catalog.GetTableIntentKey(intendedIDs[0])}
}

// WaitForHolder returns once the gateway knows of no other transaction that holds catalog.GetHolderKey.
func (p *Participant) WaitForHolder(ctx context.Context, limit WaitLimit) (hasWaited bool, err error) {
	if p.IsHolder() {
		return false, nil
	}
	observed, err := p.manager.catalog.LoadLockSnapshot(ctx, protocol.Timestamp(p.manager.intentTS.Load()))
	if err == nil {
		_, hasWaited, err = p.waitWhile(ctx, limit, observed, func(observed *catalog.LockSnapshot) obstacle {
			if observed.Holder == 0 {
				return obstacle{}
			}
			return obstacle{blockedByHolder, observed.Holder, []keys.Key{catalog.GetHolderKey()}, catalog.GetHolderKey()}
		})
	}
	return hasWaited, err
}

// waitWhile returns the EndTS of the first lock snapshot, from observed on, in which findObstacle finds none.
func (p *Participant) waitWhile(
	ctx context.Context, limit WaitLimit, observed *catalog.LockSnapshot, findObstacle func(*catalog.LockSnapshot) obstacle,
) (endTS protocol.Timestamp, hasWaited bool, err error) {
	if findObstacle(observed).cause == notBlocked {
		return observed.EndTS, false, nil
	}
	m, drainSignal := p.manager, p.manager.drainSignal.Subscribe()
	// The end of a lock raises no watermark.
	if observed, err = m.catalog.LoadLockSnapshot(ctx, observed.EndTS); err != nil {
		return 0, false, err
	} else if findObstacle(observed).cause == notBlocked {
		return observed.EndTS, false, nil
	}
	defer p.writer.setBlocker(0, notBlocked, 0)
	ctx, wait := m.transactions.BeginSessionWait(ctx, p.processID, limit.Timeout)
	for timer := limit.start(); err == nil; {
		found := findObstacle(observed)
		if found.cause == notBlocked {
			return observed.EndTS, true, wait.End(nil)
		}
		p.writer.setBlocker(found.holder, found.cause, observed.GetStartTS())
		if err = m.waitForRelease(ctx, wait, found, timer, drainSignal); err == nil {
			drainSignal = m.drainSignal.Subscribe()
			observed, err = m.catalog.LoadLockSnapshot(ctx, max(observed.EndTS, protocol.Timestamp(m.intentTS.Load())))
		}
	}
	return 0, true, wait.End(err)
}

// UsedTables has the definitions on which the commit of a writer depends.
type UsedTables struct {
	// Written must stay as they are. The tables of Reads must keep their data, which permits additions.
	Written []*catalog.Relation
	Reads   []TableRead
	// Partitions may be nil.
	Partitions *PartitionReads
}

// Check fails with catalog.ErrTableChanged unless the tables are valid in current.
func (u UsedTables) Check(current *catalog.Snapshot) error {
	if !current.HasDefinitions(u.Written) || u.Partitions.HasReplaced(current) ||
		slices.ContainsFunc(u.Reads, func(read TableRead) bool { return !current.HasDataOf(read.Table) }) {
		return catalog.ErrTableChanged
	}
	return nil
}

func (u UsedTables) isLocked(observed *catalog.LockSnapshot) bool {
	isLocked := func(table *catalog.Relation) bool { return observed.HasLockOn([]keys.TableID{table.ID}) }
	return slices.ContainsFunc(u.Written, isLocked) || slices.ContainsFunc(u.Reads, func(read TableRead) bool { return isLocked(read.Table) })
}

// CheckCommit fails with catalog.ErrTableChanged if one of used is locked or has changed. The transaction's
// rows must have been locked before oracleCommitTS was requested.
func (m *Manager) CheckCommit(ctx context.Context, used UsedTables, oracleCommitTS protocol.Timestamp) error {
	observed, err := m.checkUnlocked(ctx, used, oracleCommitTS)
	if err != nil {
		return err
	}
	current, err := m.catalog.GetSnapshot(ctx, max(oracleCommitTS, observed.EndTS))
	if err != nil {
		return err
	}
	return used.Check(current)
}

func (m *Manager) checkUnlocked(ctx context.Context, used UsedTables, oracleCommitTS protocol.Timestamp) (*catalog.LockSnapshot, error) {
	observed, err := m.catalog.LoadLockSnapshot(ctx, 0)
	if err == nil && used.isLocked(observed) {
		observed, err = m.catalog.LoadLockSnapshot(ctx, oracleCommitTS) // The lock may have ended.
	}
	if err == nil && used.isLocked(observed) {
		return nil, catalog.ErrTableChanged
	}
	return observed, err
}
