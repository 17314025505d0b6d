package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sort"

	"tessel/internal/keys"
)

// MutationKind tells how a mutation changes a row. The values are part of the storage format.
type MutationKind byte

// The mutation kinds.
const (
	KindPut MutationKind = iota
	KindDelete
	// KindIncrement adds deltas to the newest row. Its lock is compatible with other increments' locks.
	KindIncrement
)

const (
	mustNotExistFlag = 0x80
	// mutationOverheadBytes stands for the memory and the CPU time that a mutation takes at any size.
	mutationOverheadBytes = 64
)

// Mutation is one transaction's change of one key.
type Mutation struct {
	Key keys.Key
	// Value is the row of a put or the deltas of an increment.
	Value []byte
	Kind  MutationKind
	// MustNotExist fails the prewrite if the key has a row.
	MustNotExist bool
	// ChangeNumber orders the changes in a transaction's buffer, and is 0 for a mere lock. It is not encoded.
	ChangeNumber uint32
}

// GetEncodedSize returns an upper bound of the bytes that AppendMutation appends.
func (m Mutation) GetEncodedSize() int {
	return 1 + 2*binary.MaxVarintLen32 + len(m.Key) + len(m.Value)
}

// GetChargedSize returns the bytes that m counts toward the limits of a transaction and of its chunks.
func (m Mutation) GetChargedSize() int { return len(m.Key) + len(m.Value) + mutationOverheadBytes }

// AppendMutation appends m to an encoded MutationList. Keys must be appended in ascending order.
func AppendMutation(encoded []byte, m Mutation) []byte {
	header := byte(m.Kind)
	if m.MustNotExist {
		header |= mustNotExistFlag
	}
	encoded = append(binary.AppendUvarint(append(encoded, header), uint64(len(m.Key))), m.Key...)
	return append(binary.AppendUvarint(encoded, uint64(len(m.Value))), m.Value...)
}

// MutationList is an immutable list of mutations in strictly ascending key order. It holds two
// pointers whatever its length, so millions of locks add no work to Go's garbage collector.
type MutationList struct {
	encoded []byte
	offsets []uint32
}

// ParseMutationList validates encoded and retains it.
func ParseMutationList(encoded []byte) (MutationList, error) {
	list := MutationList{encoded: encoded}
	var previousKey keys.Key
	for rest := encoded; len(rest) > 0; {
		offset := len(encoded) - len(rest)
		key, afterKey, hasKey := cutField(rest[1:])
		_, afterValue, hasValue := cutField(afterKey)
		if !hasKey || !hasValue || MutationKind(rest[0]&^mustNotExistFlag) > KindIncrement {
			return MutationList{}, fmt.Errorf("malformed mutation at offset %d", offset)
		}
		if offset > 0 && bytes.Compare(previousKey, key) >= 0 {
			return MutationList{}, fmt.Errorf("mutation at offset %d is not in ascending key order", offset)
		}
		list.offsets = append(list.offsets, uint32(offset))
		previousKey, rest = key, afterValue
	}
	return list, nil
}

// cutField splits a length-prefixed field from the front of buffer.
func cutField(buffer []byte) (field, rest []byte, isValid bool) {
	length, width := binary.Uvarint(buffer)
	if width <= 0 || length > uint64(len(buffer)-width) {
		return nil, nil, false
	}
	end := width + int(length)
	return buffer[width:end:end], buffer[end:], true
}

// Len returns the number of mutations.
func (l MutationList) Len() int { return len(l.offsets) }

// estimateChargedSize returns an upper bound of the sum of GetChargedSize.
func (l MutationList) estimateChargedSize() int {
	return len(l.encoded) + l.Len()*mutationOverheadBytes
}

// Get returns the mutation at index. Its key and value point into the list.
func (l MutationList) Get(index int) Mutation {
	record := l.encoded[l.offsets[index]:]
	key, rest, _ := cutField(record[1:])
	value, _, _ := cutField(rest)
	return Mutation{
		Key:          key,
		Value:        value,
		Kind:         MutationKind(record[0] &^ mustNotExistFlag),
		MustNotExist: record[0]&mustNotExistFlag != 0,
	}
}

func (l MutationList) getKey(index int) keys.Key {
	key, _, _ := cutField(l.encoded[l.offsets[index]+1:])
	return key
}

func (l MutationList) getLastKey() keys.Key { return l.getKey(l.Len() - 1) }

// search returns the index of the first mutation at or after key.
func (l MutationList) search(key keys.Key) int {
	return sort.Search(l.Len(), func(i int) bool { return bytes.Compare(l.getKey(i), key) >= 0 })
}

func (l MutationList) containsKey(key keys.Key) bool {
	index := l.search(key)
	return index < l.Len() && bytes.Equal(l.getKey(index), key)
}

// filter returns a copy that holds the mutations whose indexes satisfy isKept.
func (l MutationList) filter(isKept func(index int) bool) MutationList {
	var kept MutationList
	for i := range l.Len() {
		if isKept(i) {
			kept.offsets = append(kept.offsets, uint32(len(kept.encoded)))
			kept.encoded = AppendMutation(kept.encoded, l.Get(i))
		}
	}
	return kept
}
