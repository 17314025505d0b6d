package txn

import (
	"bytes"
	"context"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// Transaction reads one snapshot plus its own writes. Its reads may run concurrently with each other,
// but with no other method. It holds back garbage collection until Commit or Close.
type Transaction struct {
	// ReplicaRead selects the replicas that serve Get, BatchGet and Scan.
	ReplicaRead protocol.ReplicaRead

	client  *Client
	startTS protocol.Timestamp
	// priority is the start_ts of the first attempt, or 0 if the transaction is read-only.
	priority protocol.Timestamp
	// startTime is when startTS arrived from the oracle, on this node's monotonic clock.
	startTime  time.Time
	hold       metaclient.Hold
	buffer     writeBuffer
	isFinished bool
}

// Row is a key and its value.
type Row struct {
	Key   keys.Key
	Value []byte
}

// ReadTS returns the timestamp of the transaction's snapshot.
func (t *Transaction) ReadTS() protocol.Timestamp { return t.startTS }

// HasWrites reports whether Commit has anything to write.
func (t *Transaction) HasWrites() bool { return t.buffer.sizeBytes > 0 }

// Close discards the buffered writes. It sends no message, and does nothing after Commit.
func (t *Transaction) Close() {
	t.hold.Release()
	t.buffer, t.isFinished = writeBuffer{}, true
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
	values := make([][]byte, len(rowKeys))
	var spans []keys.Span
	for _, key := range rowKeys {
		if _, isBuffered := t.buffer.get(key); !isBuffered {
			spans = append(spans, keys.PointSpan(key))
		}
	}
	rows, err := t.readRows(ctx, spans)
	if err != nil {
		return nil, err
	}
	for i, key := range rowKeys {
		if mutation, isBuffered := t.buffer.get(key); isBuffered {
			if mutation.Kind == mvcc.KindPut {
				values[i] = mutation.Value
			}
		} else if index, isFound := slices.BinarySearchFunc(rows, key, compareRowKey); isFound {
			values[i] = rows[index].Value
		}
	}
	return values, nil
}

func compareRowKey(row mvcc.Patch, key keys.Key) int { return bytes.Compare(row.Key, key) }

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

// GetPatches returns the transaction's writes in span. Later writes do not change the result.
func (t *Transaction) GetPatches(_ context.Context, span keys.Span) ([]mvcc.Patch, error) {
	var patches []mvcc.Patch
	for _, mutation := range t.buffer.listMutations(span) {
		patches = append(patches, mvcc.Patch{Key: mutation.Key, Value: mutation.Value, IsDeleted: mutation.Kind == mvcc.KindDelete})
	}
	return patches, nil
}

// Put sets the value of key. Like the other writes, it copies its arguments and sends no message.
func (t *Transaction) Put(key keys.Key, value []byte) error {
	return t.write(mvcc.Mutation{Key: key, Value: value, Kind: mvcc.KindPut})
}

// Insert is Put for a key that must have no row. It returns a *DuplicateKeyError if the transaction has
// written one. If another transaction has, Commit returns that error; a Get before Insert finds it earlier.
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
		if values[i] == nil {
			err = t.Delete(rowKeys[i])
		} else {
			err = t.Put(rowKeys[i], values[i])
		}
	}
	return err
}

func (t *Transaction) write(mutation mvcc.Mutation) error {
	switch {
	case t.isFinished:
		return ErrFinished
	case t.priority == 0:
		return ErrReadOnly
	default:
		return t.buffer.add(mutation)
	}
}

// Savepoint is a state of a transaction's writes.
type Savepoint struct {
	buffer writeBuffer
}

// Savepoint returns the current state of the writes, in constant time.
func (t *Transaction) Savepoint() Savepoint { return Savepoint{buffer: t.buffer.clone()} }

// RollbackTo undoes the writes since savepoint, which stays valid.
func (t *Transaction) RollbackTo(savepoint Savepoint) { t.buffer = savepoint.buffer.clone() }
