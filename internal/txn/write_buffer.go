package txn

import (
	"bytes"
	"fmt"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
)

// The size limits. A gateway holds a transaction's writes in memory, and so does each replica while they are locks.
const (
	MaxKeyBytes         = 8 << 10
	MaxRowBytes         = 8 << 20
	MaxTransactionBytes = 512 << 20

	minArenaBytes = 512
	maxArenaBytes = 256 << 10
)

// writeBuffer holds a transaction's last mutation of each key. The zero value is empty.
type writeBuffer struct {
	mutations mutationSet
	// arena is the unused rest of the block that keys and values are copied to.
	arena []byte
	// sizeBytes counts overwritten mutations too, because their blocks stay allocated.
	sizeBytes int
	// changeCount is the highest ChangeNumber so far.
	changeCount uint32
	// allowsLargeRows lifts MaxRowBytes.
	allowsLargeRows bool
	// hasIncrements tells whether an increment may be among mutations.
	hasIncrements bool
}

// AllowLargeRows lifts MaxRowBytes for a transaction without savepoints that copies stored rows, which increments may have grown.
func (t *Transaction) AllowLargeRows() { t.buffer.allowsLargeRows = true }

func (b *writeBuffer) clone() writeBuffer {
	if b.mutations.getLength() == 0 {
		return writeBuffer{}
	}
	return writeBuffer{mutations: b.mutations.clone(), sizeBytes: b.sizeBytes, changeCount: b.changeCount, hasIncrements: b.hasIncrements}
}

func (b *writeBuffer) get(key keys.Key) (mvcc.Mutation, bool) { return b.mutations.get(key) }

// findKeyAtOrAfter returns the first written key at or after key, or keys.Max.
func (b *writeBuffer) findKeyAtOrAfter(key keys.Key) keys.Key {
	found := keys.Max
	b.mutations.ascend(key, func(mutation mvcc.Mutation) bool {
		found = mutation.Key
		return false
	})
	return found
}

func (b *writeBuffer) listMutations(span keys.Span) []mvcc.Mutation {
	if b.mutations.getLength() == 0 {
		return nil
	}
	var mutations []mvcc.Mutation
	b.mutations.ascend(span.Start, func(mutation mvcc.Mutation) bool {
		isInSpan := bytes.Compare(mutation.Key, span.End) < 0
		if isInSpan {
			mutations = append(mutations, mutation)
		}
		return isInSpan
	})
	return mutations
}

// partition returns the mutations that isSelected accepts, in key order, and a buffer with the others that shares no block with b.
func (b *writeBuffer) partition(isSelected func(mvcc.Mutation) bool) (selected []mvcc.Mutation, rest writeBuffer) {
	rest = writeBuffer{changeCount: b.changeCount, allowsLargeRows: true}
	for _, mutation := range b.listMutations(keys.FullSpan()) {
		if isSelected(mutation) {
			selected = append(selected, mutation)
		} else {
			_ = rest.add(mutation) // It has passed the same checks in b.
		}
	}
	rest.allowsLargeRows = b.allowsLargeRows
	return selected, rest
}

// FindWrittenRow returns the key of the written row that follows skippedCount others in span, from its end if isReverse.
// It ignores deletions, and returns nil if there is no such row.
func (t *Transaction) FindWrittenRow(span keys.Span, skippedCount int64, isReverse bool) (key keys.Key) {
	iterate, firstKey := t.buffer.mutations.ascend, span.Start
	if isReverse {
		iterate, firstKey = t.buffer.mutations.descend, span.End
	}
	iterate(firstKey, func(mutation mvcc.Mutation) bool {
		if !span.ContainsKey(mutation.Key) {
			return bytes.Equal(mutation.Key, firstKey)
		}
		if mutation.Kind != mvcc.KindDelete {
			if skippedCount--; skippedCount < 0 {
				key = mutation.Key
			}
		}
		return key == nil
	})
	return key
}

// checkMutation fails if the transaction may not write mutation, whatever its size.
func (b *writeBuffer) checkMutation(mutation mvcc.Mutation) error {
	switch {
	case len(mutation.Key) > MaxKeyBytes:
		return &TooLargeError{Subject: "key", SizeBytes: len(mutation.Key), LimitBytes: MaxKeyBytes}
	case len(mutation.Value) > MaxRowBytes && !b.allowsLargeRows:
		return &TooLargeError{Subject: "row", SizeBytes: len(mutation.Value), LimitBytes: MaxRowBytes}
	case len(mutation.Key) == 0 || bytes.Compare(mutation.Key, keys.Max) >= 0:
		return fmt.Errorf("key %s is outside the key space", keys.Format(mutation.Key))
	default:
		return nil
	}
}

func (b *writeBuffer) add(mutation mvcc.Mutation) error {
	sizeBytes := b.sizeBytes + mutation.GetChargedSize()
	if err := b.checkMutation(mutation); err != nil {
		return err
	} else if sizeBytes > MaxTransactionBytes {
		return &TooLargeError{Subject: "transaction", SizeBytes: sizeBytes, LimitBytes: MaxTransactionBytes}
	}
	mutation.Key, mutation.Value = b.copyBytes(mutation.Key), b.copyBytes(mutation.Value)
	if previous, isReplaced := b.mutations.set(mutation); isReplaced {
		if mutation.MustNotExist && previous.Kind != mvcc.KindDelete {
			b.mutations.set(previous)
			return &DuplicateKeyError{Key: mutation.Key}
		}
		// Only the first write of a key says what the stores must hold.
		if mutation.MustNotExist = previous.MustNotExist; previous.Kind != mvcc.KindIncrement {
			mutation.ReadTS = previous.ReadTS
		}
		// Only the first removal says what became of the row that other transactions have seen.
		if removal := previous.GetRemoval(); removal != mvcc.RemovalNone {
			mutation = mutation.WithRemoval(removal)
		}
		b.mutations.set(mutation)
	}
	b.sizeBytes = sizeBytes
	b.hasIncrements = b.hasIncrements || mutation.Kind == mvcc.KindIncrement
	return nil
}

// copyBytes returns a copy that is not nil.
func (b *writeBuffer) copyBytes(source []byte) []byte {
	if len(source) >= len(b.arena) {
		b.arena = make([]byte, max(len(source), min(max(b.sizeBytes/4, minArenaBytes), maxArenaBytes)))
	}
	length := copy(b.arena, source)
	copied := b.arena[:length:length]
	b.arena = b.arena[length:]
	return copied
}

// RenewRead makes the buffered put or deletion of key conflict only with commits after the current snapshot, whose row the caller has accounted for.
func (t *Transaction) RenewRead(key keys.Key) {
	if mutation, isBuffered := t.buffer.get(key); isBuffered {
		mutation.ReadTS = t.chooseReadTS(mutation)
		t.buffer.mutations.set(mutation)
	}
}
