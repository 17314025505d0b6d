package txn

import (
	"context"
	"sync/atomic"
	"time"
	"unsafe"

	"tessel/internal/admission"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// Transaction reads one snapshot at a time, plus its own writes. Its reads may run concurrently with each other,
// but with no other method. It holds back garbage collection until Commit or Close.
type Transaction struct {
	// ReplicaRead selects the replicas that serve Get, BatchGet and Scan.
	ReplicaRead protocol.ReplicaRead
	// ReadMemory, if not nil, is charged for the rows that they receive. Its owner clears it.
	ReadMemory *admission.MemoryAccount

	attempt
	client *Client
	hold   metaclient.Hold
	buffer writeBuffer
	// stagingIDs is ascending and never modified. It has the ID of each finished staging, and then a timestamp
	// from after its last row, at which reads pass their barrier. staged is nil before the first staging begins.
	stagingIDs []uint64
	staged     *stagedCommit
	// statementTS is the timestamp of the reads once AdvanceSnapshot has moved it above startTS.
	statementTS protocol.Timestamp
	// prefetchedRows may be nil. missedSpans is set by FreezeForDryRun.
	prefetchedRows *prefetchedRows
	missedSpans    *[]keys.Span
	// hasRead is set once the transaction's effects or its client may depend on its snapshot.
	hasRead    atomic.Bool
	isFinished bool
	// hasWaitedForLock makes the commit urgent: others probably queue for the same row, and would all wait for the slowest member of its batch.
	hasWaitedForLock bool
	// excusedDuration is the time for which the commit has waited for credits, batches and unavailable regions, and so for no lock.
	excusedDuration time.Duration
	// AfterPrewrite, if not nil, runs once all locks are in place, before the commit timestamp is
	// requested. An error rolls the transaction back. Such a transaction never joins a batch.
	AfterPrewrite func(context.Context) error
	// OnUnavailableRegion, if not nil, runs whenever a write waits for a region without a leader. Its calls may be concurrent.
	OnUnavailableRegion func()
	// HasLowestKeyAsPrimary keeps the outcome in the region of the lowest written key, whose readers then depend on no other.
	HasLowestKeyAsPrimary bool

	// LocksRows is set by a caller that updates rows only under row locks, and calls LockIncrementedRows
	// before each read that an increment must precede. Other reads then keep no increment from commuting.
	LocksRows bool
	// IsRepeatableRead makes each write conflict with every commit since the snapshot, even if a row lock has read a later one.
	IsRepeatableRead bool
	// FailsOnRowLock makes Commit return a *ConflictError instead of waiting for the row lock of a key that it writes.
	FailsOnRowLock bool
	// TableLockTS is 0 unless the caller excludes other writers of its rows by table locks, and then follows their last commit.
	// LockRows then only reads, and the commit passes the row locks of others, who find their rows changed.
	TableLockTS protocol.Timestamp
	// LockTimeout, unless 0, bounds each wait for a row lock.
	LockTimeout time.Duration
	// CheckLockTS, if not nil, runs before locked rows are read at lockTS, above the snapshot. Its error fails LockRows.
	CheckLockTS func(ctx context.Context, lockTS protocol.Timestamp) error
	// locks is nil until the first row lock. lockTS is 0 until a lock has needed a timestamp after the snapshot's.
	locks  *rowLockSet
	lockTS protocol.Timestamp
	// hasLockedChangedRow is set once LockRows has returned a row that has changed since its LockOptions.SnapshotTS.
	hasLockedChangedRow bool
	// verifySharedLocks is nil unless Commit has found shared locks.
	verifySharedLocks BeforeCommit
}

// attempt describes one attempt to commit.
type attempt struct {
	startTS protocol.Timestamp
	// priority is the start_ts of the first attempt, or 0 if the transaction is read-only.
	priority protocol.Timestamp
	// startTime is when startTS arrived from the oracle, on this node's monotonic clock.
	startTime time.Time
	// isStartTSUsed is set if a physical transaction may have had startTS.
	isStartTSUsed bool
	// earlierOutcomes has those of the latest attempts in which the transaction has not committed. It is replaced, never modified.
	earlierOutcomes []*protocol.Resolution
	// ProcessID names the transaction's session in its locks.
	ProcessID   uint32
	CommitFault CommitFault
}

// Row is a key and its value.
type Row struct {
	Key   keys.Key
	Value []byte
}

// ReadTS returns the timestamp of the transaction's first snapshot.
func (t *Transaction) ReadTS() protocol.Timestamp { return t.startTS }

// GetStatementTS returns the timestamp at which the transaction reads now.
func (t *Transaction) GetStatementTS() protocol.Timestamp { return max(t.startTS, t.statementTS) }

// AdvanceSnapshot makes later reads see the commits up to readTS, which must not be above the oracle's last timestamp.
// It requires LocksRows. Frozen views keep their snapshots.
func (t *Transaction) AdvanceSnapshot(readTS protocol.Timestamp) {
	t.statementTS = max(t.statementTS, readTS)
}

// IsReadOnly reports whether the transaction is from BeginAt.
func (t *Transaction) IsReadOnly() bool { return t.priority == 0 }

// HasWrites reports whether Commit has anything to write.
func (t *Transaction) HasWrites() bool {
	return t.buffer.sizeBytes > 0 || t.staged != nil || (t.locks != nil && t.locks.sharedCount > 0)
}

// HasWritten reports whether Commit has a write of key.
func (t *Transaction) HasWritten(key keys.Key) bool {
	_, isBuffered := t.buffer.get(key)
	return isBuffered
}

// GetWriteBytes returns the size of the buffered writes.
func (t *Transaction) GetWriteBytes() int { return t.buffer.sizeBytes }

// EstimateMemory returns the bytes that the buffered writes and the row locks will take during the commit.
func (t *Transaction) EstimateMemory() int {
	// A mutation is in a node of the B-tree, which is about two thirds full, and in the commit's list.
	const mutationBytes = 5 * int(unsafe.Sizeof(mvcc.Mutation{})) / 2
	sizeBytes := t.buffer.sizeBytes + t.buffer.mutations.getLength()*(mutationBytes-mvcc.Mutation{}.GetChargedSize())
	if t.locks != nil {
		sizeBytes += t.locks.sizeBytes
	}
	return sizeBytes
}

// Close discards the buffered writes, and releases the row locks without waiting.
func (t *Transaction) Close() {
	t.rollBackStagings(0) // A waiter that wakes before that finds its row still staged, and then has no queue to wait in.
	t.locks.release()
	t.finish()
}

// CloseAndWait is Close, and returns once the stores that answer have released the row locks.
func (t *Transaction) CloseAndWait() {
	t.Close()
	t.locks.waitForRelease()
}

func (t *Transaction) finish() {
	t.rollBackStagings(0)
	t.hold.Release()
	t.buffer, t.prefetchedRows, t.isFinished = writeBuffer{}, nil, true
}

// Get returns the value of key, or nil if it has no row. The value of a row is never nil.
func (t *Transaction) Get(ctx context.Context, key keys.Key) ([]byte, error) {
	values, err := t.BatchGet(ctx, []keys.Key{key})
	if err != nil {
		return nil, err
	}
	return values[0], nil
}

// BatchGet is Get for keys in any order, with one request per store. The caller must not modify the values.
func (t *Transaction) BatchGet(ctx context.Context, rowKeys []keys.Key) ([][]byte, error) {
	t.hasRead.Store(true)
	var spans []keys.Span
	for _, key := range rowKeys {
		if mutation, isBuffered := t.buffer.get(key); !isBuffered || mutation.Kind == mvcc.KindIncrement {
			spans = append(spans, keys.PointSpan(key))
		}
	}
	rows, err := t.readRows(ctx, spans)
	values := make([][]byte, len(rowKeys))
	for i := 0; i < len(rowKeys) && err == nil; i++ {
		switch mutation, isBuffered := t.buffer.get(rowKeys[i]); {
		case !isBuffered:
			values[i] = findValue(rows, rowKeys[i])
		case mutation.Kind == mvcc.KindPut:
			values[i] = mutation.Value
		case mutation.Kind == mvcc.KindIncrement:
			values[i], err = t.addDeltas(findValue(rows, rowKeys[i]), mutation)
		}
	}
	if err != nil {
		return nil, err
	}
	return values, nil
}

// PeekStored is BatchGet without the transaction's writes, at a readTS between its first snapshot and the oracle's last timestamp.
func (t *Transaction) PeekStored(ctx context.Context, rowKeys []keys.Key, readTS protocol.Timestamp) ([][]byte, error) {
	reader := Transaction{ReadMemory: t.ReadMemory, client: t.client, attempt: attempt{startTS: readTS}}
	return reader.BatchGet(ctx, rowKeys)
}

// findValue returns the value of key in the sorted rows, or nil.
func findValue(rows []mvcc.Patch, key keys.Key) []byte {
	if found := mvcc.SelectPatches(rows, keys.PointSpan(key)); len(found) > 0 {
		return found[0].Value
	}
	return nil
}

// Scan returns all rows of spans, which are sorted and disjoint, in key order. It holds them in memory, so it suits small spans.
func (t *Transaction) Scan(ctx context.Context, spans ...keys.Span) ([]Row, error) {
	stored, err := t.readRows(ctx, spans)
	if err != nil {
		return nil, err
	}
	patches, err := t.GetPatches(ctx, spans...)
	if err != nil {
		return nil, err
	}
	var rows []Row
	for _, row := range mvcc.MergePatches(stored, patches) {
		if !row.IsDeleted {
			rows = append(rows, Row{Key: row.Key, Value: row.Value})
		}
	}
	return rows, nil
}

// GetPatches returns the transaction's writes in spans, which are sorted and disjoint. Later writes do not change the result.
// It counts as a read of spans, so a caller that reads through the stores itself must always call it.
func (t *Transaction) GetPatches(ctx context.Context, spans ...keys.Span) ([]mvcc.Patch, error) {
	t.hasRead.Store(true)
	var mutations []mvcc.Mutation
	for _, span := range spans {
		mutations = append(mutations, t.buffer.listMutations(span)...)
	}
	if err := t.convertIncrements(ctx, mutations, isIncrement); err != nil {
		return nil, err
	}
	var patches []mvcc.Patch
	for _, mutation := range mutations {
		patches = append(patches, mvcc.Patch{Key: mutation.Key, Value: mutation.Value, IsDeleted: mutation.Kind == mvcc.KindDelete})
	}
	return patches, nil
}

// Put sets the value of key. Like the other writes, it copies its arguments and sends no message.
func (t *Transaction) Put(key keys.Key, value []byte) error {
	return t.write(mvcc.Mutation{Key: key, Value: value, Kind: mvcc.KindPut})
}

// Insert is Put for a key that must have no row. It returns a *DuplicateKeyError if the transaction has
// written one. If another transaction has, Commit returns that error; a row lock before Insert finds it earlier.
func (t *Transaction) Insert(key keys.Key, value []byte) error {
	return t.write(mvcc.Mutation{Key: key, Value: value, Kind: mvcc.KindPut, MustNotExist: true})
}

// Delete removes the row of key, if there is one.
func (t *Transaction) Delete(key keys.Key) error {
	return t.write(mvcc.Mutation{Key: key, Kind: mvcc.KindDelete})
}

// MoveAway is Delete for a row that the caller writes under another key. It sets LockedRow.IsMoved for the key's next holder,
// also if the transaction puts another row there.
func (t *Transaction) MoveAway(key keys.Key) error {
	return t.write(mvcc.Mutation{Key: key, Kind: mvcc.KindDelete}.WithRemoval(mvcc.RemovalByMove))
}

// RewriteUnchanged writes back the value, or nil for no row, that the caller has read under an exclusive lock of key.
// The loss of that lock then fails the commit of either this transaction or the next holder.
func (t *Transaction) RewriteUnchanged(key keys.Key, value []byte) error {
	switch {
	case t.HasWritten(key):
		return nil
	case value == nil:
		return t.bufferMutation(mvcc.Mutation{Key: key, Kind: mvcc.KindDelete})
	default:
		return t.bufferMutation(mvcc.Mutation{Key: key, Value: value, Kind: mvcc.KindPut})
	}
}

func (t *Transaction) write(mutation mvcc.Mutation) error {
	t.buffer.changeCount++
	mutation.ChangeNumber = t.buffer.changeCount
	return t.bufferMutation(mutation)
}

func (t *Transaction) checkWritable() error {
	switch {
	case t.isFinished:
		return ErrFinished
	case t.IsReadOnly():
		return ErrReadOnly
	default:
		return nil
	}
}

func (t *Transaction) bufferMutation(mutation mvcc.Mutation) error {
	if err := t.checkWritable(); err != nil {
		return err
	}
	if mutation.Kind != mvcc.KindIncrement {
		mutation.ReadTS = t.chooseReadTS(mutation)
	}
	return t.buffer.add(mutation)
}

// chooseReadTS returns the ReadTS of a put or a deletion.
func (t *Transaction) chooseReadTS(mutation mvcc.Mutation) protocol.Timestamp {
	switch lock := t.locks.get(mutation.Key); {
	case t.IsRepeatableRead:
		return t.GetStatementTS()
	case !t.LocksRows || t.TableLockTS != 0 || keys.DecodeTableID(mutation.Key) < keys.FirstUserTableID:
		return t.statementTS
	case lock.readTS != 0 || (mutation.MustNotExist && !t.HasRead()):
		return lock.readTS
	default:
		// The key is new, or an index entry that the lock of its row protects.
		return t.GetLockTS()
	}
}

// Savepoint is a state of a transaction's writes and row locks.
type Savepoint struct {
	buffer       writeBuffer
	locks        LockMark
	stagingCount int
}

// Savepoint returns the current state, in constant time.
func (t *Transaction) Savepoint() Savepoint {
	return Savepoint{t.buffer.clone(), t.MarkLocks(), len(t.stagingIDs)}
}

// HasChangedSince reports whether t has written key after view, a result of Freeze, even with an equal value. RewriteUnchanged does not count.
func (t *Transaction) HasChangedSince(view *Transaction, key keys.Key) bool {
	mutation, _ := t.buffer.get(key)
	return mutation.ChangeNumber > view.buffer.changeCount
}

// RollbackTo undoes the writes and releases the row locks since savepoint, which stays valid. Later savepoints and results of Freeze do not.
func (t *Transaction) RollbackTo(savepoint Savepoint) {
	t.DropPrefetched()
	t.buffer = savepoint.buffer.clone()
	t.rollBackStagings(savepoint.stagingCount)
	t.locks.rollBack(int(savepoint.locks), nil)
}

// Freeze returns a read-only view of the current snapshot and the writes so far, in constant time. It may be
// read concurrently with any method of t, until t finishes. It needs no Close, and counts as a read.
func (t *Transaction) Freeze() *Transaction {
	return t.FreezeAt(Savepoint{buffer: t.buffer, stagingCount: len(t.stagingIDs)})
}

// FreezeAt is Freeze with only the writes up to savepoint.
func (t *Transaction) FreezeAt(savepoint Savepoint) *Transaction {
	t.MarkRead()
	return &Transaction{
		ReplicaRead: t.ReplicaRead, client: t.client, attempt: attempt{startTS: t.GetStatementTS()}, prefetchedRows: t.prefetchedRows,
		buffer: savepoint.buffer.clone(), stagingIDs: t.stagingIDs[:min(savepoint.stagingCount, len(t.stagingIDs))],
	}
}

// MarkRead records that the caller depends on the snapshot.
func (t *Transaction) MarkRead() { t.hasRead.Store(true) }

// HasRead reports whether the transaction has read in the sense of Increment.
func (t *Transaction) HasRead() bool { return t.hasRead.Load() }
