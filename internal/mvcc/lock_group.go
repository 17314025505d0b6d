package mvcc

import (
	"bytes"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// Transaction identifies the holder of a lock.
type Transaction struct {
	StartTS    protocol.Timestamp
	PrimaryKey keys.Key
}

// NewTransaction converts the message to a Transaction.
func NewTransaction(reference *protocol.TransactionRef) Transaction {
	return Transaction{StartTS: protocol.Timestamp(reference.GetStartTs()), PrimaryKey: reference.GetPrimaryKey()}
}

// Ref converts the transaction to its message.
func (t Transaction) Ref() *protocol.TransactionRef {
	return &protocol.TransactionRef{StartTs: uint64(t.StartTS), PrimaryKey: t.PrimaryKey}
}

// isBatch reports whether the transaction may have an outcome record beside its primary lock.
func (t Transaction) isBatch() bool { return keys.IsBatchKey(t.PrimaryKey, uint64(t.StartTS)) }

// lockGroup is the locks that one prewrite placed in one region.
type lockGroup struct {
	Transaction
	priority  protocol.Timestamp
	mutations MutationList // Not empty.
	expiryTS  atomic.Uint64
	// loadTime is when this replica got the group. No command may depend on it.
	loadTime time.Time
	// absentKeyBits has bit i set only if no key has the hash i modulo 64. It may be 0.
	absentKeyBits uint64
	// run is nil, unless the mutations are to be staged. Such a group enters no lock table.
	run *protocol.StagedRun
	// isResolved is set when a command writes the group's resolution to its batch. From then on
	// commands ignore the group, but readers see it until the batch is committed.
	isResolved atomic.Bool
	// The resolution of an open outcome replaces a group by a remainder, whose generation is one higher. Commands see that
	// at once, but it isHidden from readers until the batch is committed. The region's mutex guards isHidden.
	generation int32
	isHidden   bool
	// resolutionTime is when the leader has last claimed a resolution of the group.
	resolutionTime timeutil.AtomicTime
	// claimedRevision is that of its outcome.
	claimedRevision atomic.Int64
	// hasRecord is false while the group is stored inline. Only the region's machine uses it.
	hasRecord bool
}

func newLockGroup(prewrite *protocol.Prewrite) (*lockGroup, error) {
	mutations, err := ParseMutationList(prewrite.GetMutations())
	if err != nil {
		return nil, err
	}
	if mutations.Len() == 0 {
		return nil, fmt.Errorf("prewrite at start_ts %d has no mutations", prewrite.GetStartTs())
	}
	group := &lockGroup{
		Transaction: Transaction{StartTS: protocol.Timestamp(prewrite.GetStartTs()), PrimaryKey: prewrite.GetPrimaryKey()},
		priority:    protocol.Timestamp(prewrite.GetPriority()),
		mutations:   mutations,
		loadTime:    time.Now(),
		run:         prewrite.GetStagedRun(),
	}
	if mutations.Len() <= maxTreeGroupSize {
		group.absentKeyBits = math.MaxUint64
		for i := range mutations.Len() {
			group.absentKeyBits &^= 1 << (hashKey(mutations.GetKey(i)) % 64)
		}
	}
	group.expiryTS.Store(prewrite.GetExpiryTs())
	return group, nil
}

// withMutations returns a group of the same transaction that holds mutations.
func (g *lockGroup) withMutations(mutations MutationList) *lockGroup {
	group := &lockGroup{Transaction: g.Transaction, priority: g.priority, mutations: mutations, loadTime: g.loadTime}
	group.expiryTS.Store(g.expiryTS.Load())
	return group
}

func (g *lockGroup) isPrimaryKey(key keys.Key) bool { return bytes.Equal(key, g.PrimaryKey) }

func (g *lockGroup) getFullRun() lockRun { return lockRun{group: g, to: g.mutations.Len()} }

func (g *lockGroup) isWithin(span keys.Span) bool {
	return span.ContainsKey(g.mutations.GetKey(0)) && span.ContainsKey(g.mutations.getLastKey())
}

func (g *lockGroup) appendStorageKey(buffer []byte) []byte {
	return lockKeyspace.appendKey(buffer, g.mutations.GetKey(0), g.StartTS)
}

func (g *lockGroup) newRecord() protocol.Prewrite {
	return protocol.Prewrite{
		StartTs:    uint64(g.StartTS),
		PrimaryKey: g.PrimaryKey,
		ExpiryTs:   g.expiryTS.Load(),
		Priority:   uint64(g.priority),
		Mutations:  g.mutations.encoded,
	}
}

func (g *lockGroup) writeRecord(batch *pebble.Batch) error {
	g.hasRecord = true
	record := g.newRecord()
	var buffer [64]byte
	storageKey := g.appendStorageKey(buffer[:0])
	operation := batch.SetDeferred(len(storageKey), record.SizeVT())
	copy(operation.Key, storageKey)
	if _, err := record.MarshalToSizedBufferVT(operation.Value); err != nil {
		return err
	}
	return operation.Finish()
}

// writeExpiry stores a new expiryTS. For a large record it has Pebble append that field, whose last value counts,
// because a transaction extends its locks the more often, the further the store's flushes are behind.
func (g *lockGroup) writeExpiry(batch *pebble.Batch) error {
	const maxRewrittenBytes = 64 << 10
	if !g.hasRecord || len(g.mutations.encoded) <= maxRewrittenBytes {
		return g.writeRecord(batch)
	}
	suffix, err := (&protocol.Prewrite{ExpiryTs: g.expiryTS.Load()}).MarshalVT()
	if err != nil {
		return err
	}
	return batch.Merge(g.appendStorageKey(nil), suffix, nil)
}
