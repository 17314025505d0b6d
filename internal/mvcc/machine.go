package mvcc

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/storage"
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
	StatusContended      = protocol.CommandStatus_COMMAND_STATUS_CONTENDED
	StatusGuardFailed    = protocol.CommandStatus_COMMAND_STATUS_GUARD_FAILED
	StatusMissingRow     = protocol.CommandStatus_COMMAND_STATUS_MISSING_ROW
	StatusIncomplete     = protocol.CommandStatus_COMMAND_STATUS_INCOMPLETE
	StatusDiskFull       = protocol.CommandStatus_COMMAND_STATUS_DISK_FULL
	StatusOutOfMemory    = protocol.CommandStatus_COMMAND_STATUS_OUT_OF_MEMORY
	StatusUnavailable    = protocol.CommandStatus_COMMAND_STATUS_UNAVAILABLE
	StatusRowLocked      = protocol.CommandStatus_COMMAND_STATUS_ROW_LOCKED
	StatusInvalid        = protocol.CommandStatus_COMMAND_STATUS_INVALID
)

// Result is what applying a protocol.Command returns to its proposer.
type Result struct {
	Status Status
	// Key is the key that failed a prewrite.
	Key keys.Key
	// CommitTS, Decisions and Excluded are those of an Outcome.
	CommitTS  protocol.Timestamp
	Decisions DecisionList
	Excluded  MemberSet
	// Failures has the keys that a partial prewrite with StatusOK has not locked.
	Failures []KeyFailure
}

// KeyFailure tells why a key cannot be locked.
type KeyFailure struct {
	Key    keys.Key
	Status Status
	// Members, if not empty, limits the failure to these members of a combined increment. The others are locked.
	Members MemberSet
}

func newResult(outcome Outcome) Result {
	return Result{Status: outcome.Status, CommitTS: outcome.CommitTS, Decisions: outcome.Decisions, Excluded: outcome.Excluded}
}

// GetOutcome returns the outcome in the result of a commit, a rollback or a look-up.
func (r Result) GetOutcome() Outcome {
	return Outcome{Status: r.Status, CommitTS: r.CommitTS, Decisions: r.Decisions, Excluded: r.Excluded}
}

// machine is the replication.RegionMachine of one replica.
type machine struct {
	engine *Engine
	region *region
	// file is that of the command that is being applied.
	file storage.DurableFile

	// batchBuffers is from the engine's pool, and nil between batches.
	*batchBuffers

	// batch and index belong to the command that is being applied.
	batch *replication.ApplyBatch
	index uint64
	// unwrittenCount is the number of resolved puts and deletions at the end of report that are not in the batch.
	unwrittenCount int
	// unwrittenBytes is the charged size of their lock groups, and of those of increments.
	unwrittenBytes int
	// hasUncachedIncrement is set if the newest version of a row in increments is unknown. A prewrite could supply
	// one that includes the increment.
	hasUncachedIncrement bool

	// The effects of the current batch, for Publish.
	report           *Report            // From the engine's pool, or nil.
	stagings         *stagingList       // nil if unchanged.
	versionGarbageTS protocol.Timestamp // 0 if none.
	outcomeGarbageTS protocol.Timestamp // 0 if none.

	// versionCount is the number of versions in the batch, and garbageCount that of those which replace or delete a row.
	versionCount, garbageCount int
	// checkedWrites serves the prewrites of the batch, most of which have the same checked index.
	checkedWrites writeSet
}

// batchBuffers holds the slices that a batch fills.
type batchBuffers struct {
	// increments are resolved but not written, so that they rewrite the newer versions of a hot row once.
	increments     []committedLock
	resolvedGroups []*lockGroup
	// remainders has the hidden groups.
	remainders []*lockGroup
	keyBuffer  []byte
}

// okResult saves most commands an allocation.
var okResult any = Result{}

func (m *machine) Apply(batch *replication.ApplyBatch, entry replication.Command) (any, error) {
	if m.batch, m.index, m.file = batch, entry.Index, entry.File; m.batchBuffers == nil {
		m.batchBuffers = m.engine.batchBuffers.Get().(*batchBuffers)
	}
	if m.region.recentWrites.baseIndex == 0 {
		m.region.recentWrites.baseIndex = max(entry.Index-1, 1)
	}
	var command protocol.Command
	if err := command.UnmarshalVT(entry.Data); err != nil {
		return nil, fmt.Errorf("decode the command at index %d of region %d: %w", entry.Index, m.region.RegionID, err)
	}
	if command.GetCollect() != nil || m.hasUncachedIncrement && command.GetPrewrite() != nil || m.unwrittenBytes >= MaxResolveBytes {
		if err := m.writeResolvedLocks(); err != nil {
			return nil, err
		}
	}
	result, err := m.applyCommand(&command, entry.MinCommitTimestamp)
	if m.file = (storage.DurableFile{}); result.Status == StatusOK && len(result.Failures) == 0 {
		return okResult, err
	}
	return result, err
}

// FinishBatch writes the versions of all commands together, and only the locks that none of them has resolved.
func (m *machine) FinishBatch(*replication.ApplyBatch) error {
	return errors.Join(m.writeResolvedLocks(), m.storeLocks(), m.prepareChanges())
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
		return m.applyResolve(operation.Resolve)
	case *protocol.Command_Collect:
		return m.applyCollect(operation.Collect)
	case *protocol.Command_EndStaging:
		return m.applyEndStaging(operation.EndStaging)
	default:
		return Result{Status: StatusInvalid}, nil
	}
}

func (m *machine) Publish() {
	if m.batch == nil {
		return // The batch has only a change of the region.
	}
	m.maintainCheckState()
	m.publishStagings(m.publishChanges)
	published := m.region
	published.density.garbageCount.Add(int64(m.garbageCount))
	published.versionGarbageTS.lowerToUnlessZero(m.versionGarbageTS)
	published.outcomeGarbageTS.lowerToUnlessZero(m.outcomeGarbageTS)

	published.mutex.Lock()
	if len(m.resolvedGroups) > 0 {
		published.locks.removeAll(m.resolvedGroups)
		for _, remainder := range m.remainders {
			remainder.isHidden = false
		}
		published.notifyWaitersLocked()
	}
	published.publishedIndex = max(published.publishedIndex, m.index)
	published.mutex.Unlock()
	if len(m.resolvedGroups) > 0 && published.locks.isEmpty() {
		m.engine.lockedRegions.setMember(published, false)
		published.recentWrites.shrink(m.batch.Attributes.SizeBytes)
	}

	// An idle replica keeps no buffers.
	clear(m.resolvedGroups)
	clear(m.remainders)
	m.resolvedGroups, m.remainders = m.resolvedGroups[:0], m.remainders[:0]
	m.engine.batchBuffers.Put(m.batchBuffers)
	*m = machine{engine: m.engine, region: m.region}
}

// recordWrite notes that the current command wrote a version of key.
func (m *machine) recordWrite(key keys.Key) {
	m.region.recentWrites.add(m.index, hashKey(key))
}

// recordTransaction notes that the current command wrote versions or the outcome of a transaction.
func (m *machine) recordTransaction(startTS protocol.Timestamp) {
	m.region.recentWrites.add(m.index, uint64(startTS))
}

// readOutcome returns StatusCommitted, StatusRolledBack or, without a record or with an open one, StatusPending.
func readOutcome(reader pebble.Reader, transaction Transaction) (Result, error) {
	value, closer, err := reader.Get(outcomeKeyspace.appendKey(nil, transaction.PrimaryKey, transaction.StartTS))
	if errors.Is(err, pebble.ErrNotFound) {
		return Result{Status: StatusPending}, nil
	}
	if err != nil {
		return Result{}, err
	}
	return newResult(decodeOutcomeRecord(value)), closer.Close()
}

// ReadOutcome returns the outcome that this store has recorded for the transaction, whose primary key
// lies in the region, or StatusPending. What it says about a member is final on any replica at any time.
func (e *Engine) ReadOutcome(regionID protocol.RegionID, transaction Transaction) (Result, error) {
	if owner := e.getRegion(regionID); owner != nil && !transaction.isBatch() && owner.hasPrimaryLock(transaction.StartTS) {
		return Result{Status: StatusPending}, nil
	}
	return readOutcome(e.db, transaction)
}

// hasPrimaryLock stays true until the entry that decides the transaction is published, which precedes every barrier that covers that entry.
func (r *region) hasPrimaryLock(startTS protocol.Timestamp) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.locks.primaryCounts[startTS] > 0 && !r.isRetired.Load()
}

// finalExpiryMark is the logical part of an expiry that CheckRollback has granted. A writer's own expiry has it only by
// chance, and then merely lacks that grace period.
const finalExpiryMark = 1<<protocol.LogicalBits - 1

// CheckRollback returns the command that a rollback needs in the log, or nil if the transaction has an outcome or
// a primary lock that has not expired. result is the rollback's result unless the command is the rollback itself.
//
// A replica that has had an expired lock for less than lockTTL may not have heard from its gateway yet, so it extends the
// lock by the rest of that time instead. The log records that, and no later leader repeats it. The grace period exceeds
// lockTTL/2 only by the time for which no leader has checked the lock, as after an outage.
func (e *Engine) CheckRollback(regionID protocol.RegionID, command *protocol.Command, lockTTL time.Duration) (result Result, needed *protocol.Command, err error) {
	rollback := command.GetRollback()
	transaction, currentTS := NewTransaction(rollback.GetTransaction()), protocol.Timestamp(rollback.GetCurrentTs())
	primary := e.findPrimaryGroup(regionID, transaction)
	if primary == nil {
		if result, err = readOutcome(e.db, transaction); err != nil || result.Status != StatusPending {
			return result, nil, err
		}
		return result, command, nil
	}
	result = Result{Status: StatusPending}
	expiryTS, lockAge := protocol.Timestamp(primary.expiryTS.Load()), time.Since(primary.loadTime)
	if primary.outlasts(rollback) {
		return result, nil, nil
	} else if currentTS == 0 || lockAge >= lockTTL || expiryTS&finalExpiryMark == finalExpiryMark {
		return result, command, nil
	}
	gracePeriod := min(lockTTL/2+max(currentTS.Sub(expiryTS), 0), lockTTL-lockAge)
	extension := &protocol.ExtendLock{Transaction: transaction.Ref(), ExpiryTs: uint64(currentTS.Add(gracePeriod) | finalExpiryMark)}
	return result, &protocol.Command{Operation: &protocol.Command_ExtendLock{ExtendLock: extension}}, nil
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
