package txn

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"tessel/internal/admission"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// Transaction reads a snapshot plus its own writes. Its reads may run concurrently with each other,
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
	// reservation is nil if reservedSpans is empty.
	reservation *spanReservation
	// statementTS is the timestamp of the reads once AdvanceSnapshot has moved it above startTS.
	statementTS protocol.Timestamp
	// writeCheck is nil unless the snapshot may be newer than the writes.
	writeCheck *writeCheck
	// checkedTimestamps is that of writeCheck. It is nil before AdvanceSnapshot.
	checkedTimestamps *sync.Map
	// usedStorageIDs is from SetUsedTables, and sorted.
	usedStorageIDs []keys.TableID
	// hasLostReads is set by ForbidNewRows.
	hasLostReads bool
	// hasRead is set once the transaction's effects or its client may depend on its snapshot.
	hasRead    atomic.Bool
	isFinished bool
	// hasWaitedForLock makes the commit urgent: others probably queue for the same row, and would all wait for the slowest member of its batch.
	hasWaitedForLock bool
	// AfterPrewrite, if not nil, runs once all locks are in place, before the commit timestamp is
	// requested. An error rolls the transaction back. Such a transaction never joins a batch.
	AfterPrewrite func(context.Context) error
	// HasLowestKeyAsPrimary keeps the outcome in the region of the lowest written key, whose readers then depend on no other.
	HasLowestKeyAsPrimary bool
	// LocksRows is set by a caller that updates rows only under row locks.
	LocksRows bool
	// FailsOnRowLock makes Commit return a *ConflictError instead of waiting for the row lock of a key that it writes.
	FailsOnRowLock bool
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
	ProcessID uint32
	// laterSnapshots has the timestamps of AdvanceSnapshot, in ascending order. A key's last entry in laterWrites counts.
	laterSnapshots []protocol.Timestamp
	laterWrites    []laterWrite
	// reads is nil without TrackReads. Frozen views share it.
	reads *readSet
	// reservedSpans holds the keys that the attempt has reserved.
	reservedSpans keys.SpanSet
	CommitFault   CommitFault
}

// Row is a key and its value.
type Row struct {
	Key   keys.Key
	Value []byte
}

// ReadTS returns the timestamp of the transaction's first snapshot. Its writes conflict with every later commit.
func (t *Transaction) ReadTS() protocol.Timestamp { return t.startTS }

// GetStatementTS returns the timestamp at which the transaction reads now.
func (t *Transaction) GetStatementTS() protocol.Timestamp { return max(t.startTS, t.statementTS) }

// AdvanceSnapshot makes later reads see the commits up to readTS, which must not be above the oracle's last timestamp.
func (t *Transaction) AdvanceSnapshot(readTS protocol.Timestamp) {
	if readTS <= t.GetStatementTS() {
		return
	}
	t.statementTS, t.laterSnapshots, t.writeCheck, t.usedStorageIDs = readTS, append(t.laterSnapshots, readTS), nil, nil
	if t.checkedTimestamps == nil {
		t.checkedTimestamps = &sync.Map{}
	}
	if t.HasWrites() {
		t.writeCheck = &writeCheck{view: t, writer: &t.attempt, checkedTimestamps: t.checkedTimestamps}
	}
}

// IsReadOnly reports whether the transaction is from BeginAt.
func (t *Transaction) IsReadOnly() bool { return t.priority == 0 }

// HasWrites reports whether Commit has anything to write.
func (t *Transaction) HasWrites() bool { return t.buffer.sizeBytes > 0 }

// HasWritten reports whether Commit has a write of key.
func (t *Transaction) HasWritten(key keys.Key) bool {
	_, isBuffered := t.buffer.get(key)
	return isBuffered
}

// GetWriteBytes returns the size of the buffered writes.
func (t *Transaction) GetWriteBytes() int { return t.buffer.sizeBytes }

// EstimateMemory returns the bytes that the buffered writes take until the commit has ended.
func (t *Transaction) EstimateMemory() int {
	if t.buffer.mutations == nil {
		return 0
	}
	// A mutation is in a node of the B-tree, which is about two thirds full, and in the commit's list.
	const mutationBytes = 5 * int(unsafe.Sizeof(mvcc.Mutation{})) / 2
	return t.buffer.sizeBytes + t.buffer.mutations.Len()*(mutationBytes-mvcc.Mutation{}.GetChargedSize())
}

// Close discards the buffered writes. It sends no message, and does nothing after Commit.
func (t *Transaction) Close() {
	t.hold.Release()
	t.reservation.release()
	t.buffer, t.reservation, t.isFinished = writeBuffer{}, nil, true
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
	if err := t.writeCheck.checkKeys(ctx, rowKeys); err != nil {
		return nil, err
	}
	values, err := t.Peek(ctx, rowKeys)
	for i, value := range values {
		if value == nil && t.reads != nil {
			t.RecordMissingRow(keys.DecodeTableID(rowKeys[i]))
		}
	}
	return values, err
}

// Peek is BatchGet for a caller that uses the result only to report early an error that Commit would
// report too, such as a duplicate key. It does not count as a read in the sense of Increment.
func (t *Transaction) Peek(ctx context.Context, rowKeys []keys.Key) ([][]byte, error) {
	var spans []keys.Span
	for _, key := range rowKeys {
		if mutation, isBuffered := t.buffer.get(key); !isBuffered || mutation.Kind == mvcc.KindIncrement {
			spans = append(spans, keys.PointSpan(key))
		}
	}
	rows, err := t.readRows(ctx, spans)
	for i := 0; t.reads != nil && i < len(rows); i++ {
		t.reads.addSpan(keys.PointSpan(rows[i].Key), t.GetStatementTS())
	}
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

// PeekStored is Peek without the transaction's writes, at a readTS between its first snapshot and the oracle's last timestamp.
func (t *Transaction) PeekStored(ctx context.Context, rowKeys []keys.Key, readTS protocol.Timestamp) ([][]byte, error) {
	reader := Transaction{ReadMemory: t.ReadMemory, client: t.client, attempt: attempt{startTS: readTS}}
	return reader.Peek(ctx, rowKeys)
}

// findValue returns the value of key in the sorted rows, or nil.
func findValue(rows []mvcc.Patch, key keys.Key) []byte {
	if found := mvcc.SelectPatches(rows, keys.PointSpan(key)); len(found) > 0 {
		return found[0].Value
	}
	return nil
}

// Scan returns all rows of span in key order. It holds them in memory, so it suits small spans.
func (t *Transaction) Scan(ctx context.Context, span keys.Span) ([]Row, error) {
	stored, err := t.readRows(ctx, []keys.Span{span})
	if err != nil {
		return nil, err
	}
	patches, err := t.GetPatches(ctx, span)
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
		t.reads.addSpan(span, t.GetStatementTS())
		mutations = append(mutations, t.buffer.listMutations(span)...)
	}
	if err := t.writeCheck.checkSpans(ctx, spans); err != nil {
		return nil, err
	}
	if err := t.convertIncrements(ctx, mutations); err != nil {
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
// written one. If another transaction has, Commit returns that error; a Peek before Insert finds it earlier.
func (t *Transaction) Insert(key keys.Key, value []byte) error {
	return t.write(mvcc.Mutation{Key: key, Value: value, Kind: mvcc.KindPut, MustNotExist: true})
}

// Delete removes the row of key, if there is one.
func (t *Transaction) Delete(key keys.Key) error {
	return t.write(mvcc.Mutation{Key: key, Kind: mvcc.KindDelete})
}

// Lock makes the keys conflict like written ones, by writing each row, or its absence, back unchanged.
func (t *Transaction) Lock(ctx context.Context, rowKeys []keys.Key) error {
	values, err := t.BatchGet(ctx, rowKeys)
	for i := 0; err == nil && i < len(rowKeys); i++ {
		err = t.LockValue(rowKeys[i], values[i])
	}
	return err
}

// LockValue is Lock for a key whose value, or nil, the caller has read.
func (t *Transaction) LockValue(key keys.Key, value []byte) error {
	switch mutation, isBuffered := t.buffer.get(key); {
	case isBuffered && mutation.Kind != mvcc.KindIncrement:
		return nil // The key conflicts already.
	case value == nil:
		return t.bufferMutation(mvcc.Mutation{Key: key, Kind: mvcc.KindDelete, ChangeNumber: mutation.ChangeNumber})
	default:
		return t.bufferMutation(mvcc.Mutation{Key: key, Value: value, Kind: mvcc.KindPut, ChangeNumber: mutation.ChangeNumber})
	}
}

func (t *Transaction) write(mutation mvcc.Mutation) error {
	t.buffer.changeCount++
	mutation.ChangeNumber = t.buffer.changeCount
	return t.bufferMutation(mutation)
}

func (t *Transaction) bufferMutation(mutation mvcc.Mutation) error {
	switch {
	case t.isFinished:
		return ErrFinished
	case t.IsReadOnly():
		return ErrReadOnly
	case len(t.laterSnapshots) == 0 || mutation.MustNotExist || t.hasLostReads:
		return t.buffer.add(mutation)
	}
	_, isRewrite := t.buffer.get(mutation.Key)
	err := t.buffer.add(mutation)
	if err == nil && !isRewrite {
		buffered, _ := t.buffer.get(mutation.Key)
		t.laterWrites = append(t.laterWrites, laterWrite{buffered.Key, t.statementTS})
	}
	return err
}

// Savepoint is a state of a transaction's writes.
type Savepoint struct {
	buffer          writeBuffer
	laterWriteCount int
}

// Savepoint returns the current state of the writes, in constant time.
func (t *Transaction) Savepoint() Savepoint { return Savepoint{t.buffer.clone(), len(t.laterWrites)} }

// HasChangedSince reports whether t has written key after view, a result of Freeze, even with an equal value. Locks do not count.
func (t *Transaction) HasChangedSince(view *Transaction, key keys.Key) bool {
	mutation, _ := t.buffer.get(key)
	return mutation.ChangeNumber > view.buffer.changeCount
}

// RollbackTo undoes the writes since savepoint, which stays valid. Later savepoints and results of Freeze do not.
func (t *Transaction) RollbackTo(savepoint Savepoint) {
	t.buffer, t.laterWrites = savepoint.buffer.clone(), t.laterWrites[:savepoint.laterWriteCount]
}

// Freeze returns a read-only view of the current snapshot and the writes so far, in constant time. It may be
// read concurrently with any method of t, until t finishes. It needs no Close, and counts as a read.
// Its reads fail with a *ConflictError where the snapshot has a commit that contradicts the writes.
func (t *Transaction) Freeze() *Transaction {
	t.MarkRead()
	view := &Transaction{ReplicaRead: t.ReplicaRead, client: t.client, attempt: attempt{startTS: t.GetStatementTS(), reads: t.reads}, buffer: t.buffer.clone()}
	if t.HasWrites() && view.startTS > t.startTS {
		view.writeCheck, view.usedStorageIDs = &writeCheck{view: view, writer: new(t.attempt), checkedTimestamps: t.checkedTimestamps}, t.usedStorageIDs
	}
	return view
}

// FreezeAt is Freeze with only the writes up to savepoint. Its reads report no conflict.
func (t *Transaction) FreezeAt(savepoint Savepoint) *Transaction {
	t.MarkRead()
	return &Transaction{ReplicaRead: t.ReplicaRead, client: t.client, attempt: attempt{startTS: t.GetStatementTS()}, buffer: savepoint.buffer.clone()}
}

// MarkRead records that the caller depends on the snapshot, for example on a result of Peek.
func (t *Transaction) MarkRead() { t.hasRead.Store(true) }

// HasRead reports whether the transaction has read in the sense of Increment.
func (t *Transaction) HasRead() bool { return t.hasRead.Load() }
