package mvcc

import (
	"errors"
	"fmt"
	"hash/maphash"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication"
)

// Status is the result of a command or the state of a transaction.
type Status = protocol.CommandStatus

// The statuses; protocol.CommandStatus describes them.
const (
	StatusOK             = protocol.CommandStatus_COMMAND_STATUS_OK
	StatusPending        = protocol.CommandStatus_COMMAND_STATUS_PENDING
	StatusCommitted      = protocol.CommandStatus_COMMAND_STATUS_COMMITTED
	StatusRolledBack     = protocol.CommandStatus_COMMAND_STATUS_ROLLED_BACK
	StatusBelowSafePoint = protocol.CommandStatus_COMMAND_STATUS_BELOW_SAFE_POINT
	StatusLocked         = protocol.CommandStatus_COMMAND_STATUS_LOCKED
	StatusWriteConflict  = protocol.CommandStatus_COMMAND_STATUS_WRITE_CONFLICT
	StatusDuplicateKey   = protocol.CommandStatus_COMMAND_STATUS_DUPLICATE_KEY
	StatusOverflow       = protocol.CommandStatus_COMMAND_STATUS_OVERFLOW
	StatusMissingRow     = protocol.CommandStatus_COMMAND_STATUS_MISSING_ROW
	StatusIncomplete     = protocol.CommandStatus_COMMAND_STATUS_INCOMPLETE
	StatusDiskFull       = protocol.CommandStatus_COMMAND_STATUS_DISK_FULL
	StatusInvalid        = protocol.CommandStatus_COMMAND_STATUS_INVALID
)

// Result is what applying a protocol.Command returns to its proposer.
type Result struct {
	Status Status
	// Key is the key that failed a prewrite.
	Key keys.Key
	// CommitTS is set with StatusCommitted.
	CommitTS protocol.Timestamp
}

// machine is the replication.RegionMachine of one replica.
type machine struct {
	engine *Engine
	region *region

	// batch and index belong to the command that is being applied.
	batch *replication.ApplyBatch
	index uint64
	// increments are resolved but not written. Consecutive resolutions of an entry collect them, so that
	// they rewrite the newer versions of a hot row once.
	increments []committedLock

	// The effects of the current batch, for Publish.
	resolvedGroups   []*lockGroup
	report           *pendingReport     // From the engine's pool, or nil.
	versionGarbageTS protocol.Timestamp // 0 if none.
	outcomeGarbageTS protocol.Timestamp // 0 if none.

	keyBuffer []byte
}

func (m *machine) Apply(batch *replication.ApplyBatch, entry replication.Command) (any, error) {
	m.batch, m.index = batch, entry.Index
	if m.region.recentWrites.floorIndex == 0 {
		m.region.recentWrites.floorIndex = max(entry.Index-1, 1)
	}
	var command protocol.Command
	if err := command.UnmarshalVT(entry.Data); err != nil {
		return nil, fmt.Errorf("decode the command at index %d of region %d: %w", entry.Index, m.region.RegionID, err)
	}
	if command.GetResolve() == nil {
		if err := m.writeIncrements(); err != nil {
			return nil, err
		}
	}
	result, err := m.applyCommand(&command, entry.MinCommitTimestamp)
	if err == nil && !entry.HasSuccessor {
		err = errors.Join(m.writeIncrements(), m.writeInlineLocks(), m.prepareChanges())
	}
	return result, err
}

func (m *machine) applyCommand(command *protocol.Command, minCommitTS protocol.Timestamp) (Result, error) {
	switch operation := command.GetOperation().(type) {
	case *protocol.Command_Prewrite:
		return m.applyPrewrite(operation.Prewrite)
	case *protocol.Command_Commit:
		commitTS := max(protocol.Timestamp(operation.Commit.GetCommitTs()), minCommitTS)
		return m.applyCommit(operation.Commit, commitTS)
	case *protocol.Command_Rollback:
		return m.applyRollback(operation.Rollback)
	case *protocol.Command_ExtendLock:
		return m.applyExtendLock(operation.ExtendLock)
	case *protocol.Command_Resolve:
		return m.applyResolve(operation.Resolve.GetResolutions(), operation.Resolve.GetKeys())
	case *protocol.Command_Collect:
		return m.applyCollect(operation.Collect)
	default:
		return Result{Status: StatusInvalid}, nil
	}
}

func (m *machine) Publish() {
	m.publishChanges()
	published := m.region
	published.versionGarbageTS.lowerToUnlessZero(m.versionGarbageTS)
	published.outcomeGarbageTS.lowerToUnlessZero(m.outcomeGarbageTS)

	published.mutex.Lock()
	for _, group := range m.resolvedGroups {
		published.locks.remove(group)
	}
	if len(m.resolvedGroups) > 0 {
		published.notifyWaitersLocked()
	}
	published.publishedIndex = max(published.publishedIndex, m.index)
	published.mutex.Unlock()
	if len(m.resolvedGroups) > 0 && published.locks.isEmpty() {
		m.engine.lockedRegions.setMember(published, false)
		published.recentWrites.shrink(m.batch.Attributes.SizeBytes)
	}

	// An idle replica keeps no buffers.
	*m = machine{engine: m.engine, region: m.region}
}

// recordWrite notes that the current command wrote a version of key.
func (m *machine) recordWrite(key keys.Key) {
	m.region.recentWrites.add(m.index, m.engine.hashKey(key))
}

// recordTransaction notes that the current command wrote versions or the outcome of a transaction.
func (m *machine) recordTransaction(startTS protocol.Timestamp) {
	m.region.recentWrites.add(m.index, uint64(startTS))
}

func (e *Engine) hashKey(key keys.Key) uint64 { return maphash.Bytes(e.hashSeed, key) }

// readOutcome returns StatusCommitted, StatusRolledBack or, without a record, StatusPending.
func readOutcome(reader pebble.Reader, transaction Transaction) (Result, error) {
	value, closer, err := reader.Get(outcomeKeyspace.appendKey(nil, transaction.PrimaryKey, transaction.StartTS))
	if errors.Is(err, pebble.ErrNotFound) {
		return Result{Status: StatusPending}, nil
	}
	if err != nil {
		return Result{}, err
	}
	return newOutcome(decodeTimestamp(value)), closer.Close()
}

// newOutcome returns the outcome of a transaction that committed at commitTS, or rolled back if it is 0.
func newOutcome(commitTS protocol.Timestamp) Result {
	if commitTS == 0 {
		return Result{Status: StatusRolledBack}
	}
	return Result{Status: StatusCommitted, CommitTS: commitTS}
}

// ReadOutcome returns the outcome that this store has recorded for the transaction, whose primary key
// lies in the region, or StatusPending. A decided outcome is final on any replica at any time.
func (e *Engine) ReadOutcome(regionID protocol.RegionID, transaction Transaction) (Result, error) {
	if e.findPrimaryGroup(regionID, transaction) != nil {
		return Result{Status: StatusPending}, nil
	}
	return readOutcome(e.db, transaction)
}

// CheckRollback reports whether a rollback needs a log entry. If not, the transaction has an outcome or
// a primary lock that has not expired, and result is what the command would return. A lock that this replica has had
// for less than minLockAge counts as not expired: a new leader may not have heard from its gateway yet.
// Each move restarts that time, so after a snapshot it ends at the latest minLockAge/2 after the lock's expiry.
func (e *Engine) CheckRollback(regionID protocol.RegionID, rollback *protocol.Rollback, minLockAge time.Duration) (result Result, isNeeded bool, err error) {
	transaction := NewTransaction(rollback.GetTransaction())
	if primary := e.findPrimaryGroup(regionID, transaction); primary != nil {
		isRecent := rollback.GetCurrentTs() != 0 && time.Since(primary.loadTime) < minLockAge
		if isRecent && primary.isCopied && time.Since(e.openTime) >= minLockAge {
			isRecent = protocol.Timestamp(rollback.GetCurrentTs()) < protocol.Timestamp(primary.expiryTS.Load()).Add(minLockAge/2)
		}
		return Result{Status: StatusPending}, !isRecent && !primary.outlasts(rollback), nil
	}
	result, err = readOutcome(e.db, transaction)
	return result, result.Status == StatusPending, err
}

// findPrimaryGroup returns the unresolved group that locks the transaction's primary key in the region, or nil.
func (e *Engine) findPrimaryGroup(regionID protocol.RegionID, transaction Transaction) *lockGroup {
	owner := e.getRegion(regionID)
	if owner == nil {
		return nil
	}
	owner.mutex.RLock()
	defer owner.mutex.RUnlock()
	if primary := owner.locks.findPrimaryGroup(transaction); !owner.isRetired.Load() {
		return primary
	}
	return nil
}
