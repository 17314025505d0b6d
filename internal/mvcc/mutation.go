package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// MutationKind tells how a mutation changes a row. The values are part of the storage format.
type MutationKind byte

// The mutation kinds.
const (
	KindPut MutationKind = iota
	KindDelete
	// KindIncrement adds deltas to the newest row. Its lock is compatible with other increments' locks.
	KindIncrement
	// KindLock conflicts like a put, and changes nothing.
	KindLock
)

// A mutation is encoded as a header byte with its kind and flags, its key, its value, and the optional fields that the flags name.
const (
	kindMask         = 0x03
	mustNotExistFlag = 0x80
	readTSFlag       = 0x40
	memberFlag       = 0x20
	partsFlag        = 0x10
	hasRowLockFlag   = 0x08
	removalFlag      = 0x04
	// plainFlags add no field.
	plainFlags = kindMask | mustNotExistFlag | hasRowLockFlag
	// mutationOverheadBytes stands for the memory and the CPU time that a mutation takes at any size.
	mutationOverheadBytes = 64
)

// Mutation is one transaction's change of one key.
type Mutation struct {
	Key keys.Key
	// Value is the row of a put or the deltas of an increment. A deletion has one if its row has moved to another key.
	Value []byte
	Kind  MutationKind
	// MustNotExist fails the prewrite if the key has a row.
	MustNotExist bool
	// HasRowLock tells that the writer has acquired the key's row lock, so no row lock refuses the prewrite.
	HasRowLock bool
	// EarlierRemoval is set for a put that follows its own transaction's removal of the key's row.
	EarlierRemoval Removal
	// Member is the index of the mutation's transaction in its batch, unless Parts is set.
	Member uint32
	// ReadTS fails the prewrite, except of an increment, if the key has a later version. 0 stands for the start_ts.
	ReadTS protocol.Timestamp
	// Parts has the members and deltas of an increment that several members share. Value is then their sum.
	Parts []byte
	// ChangeNumber orders the changes in a transaction's buffer, and is 0 for a mere lock. It is not encoded.
	ChangeNumber uint32
}

// GetEncodedSize returns an upper bound of the bytes that AppendMutation appends.
func (m Mutation) GetEncodedSize() int {
	return 2 + 4*binary.MaxVarintLen32 + binary.MaxVarintLen64 + len(m.Key) + len(m.Value) + len(m.Parts)
}

// GetChargedSize returns the bytes that m counts toward the limits of a transaction and of its chunks.
func (m Mutation) GetChargedSize() int { return len(m.Key) + len(m.Value) + mutationOverheadBytes }

// AppendMutation appends m to an encoded MutationList. Keys must be appended in ascending order.
func AppendMutation(encoded []byte, m Mutation) []byte {
	headerOffset := len(encoded)
	encoded = appendField(appendField(append(encoded, byte(m.Kind)), m.Key), m.Value)
	if m.MustNotExist {
		encoded[headerOffset] |= mustNotExistFlag
	}
	if m.HasRowLock {
		encoded[headerOffset] |= hasRowLockFlag
	}
	if m.ReadTS != 0 {
		encoded[headerOffset] |= readTSFlag
		encoded = binary.AppendUvarint(encoded, uint64(m.ReadTS))
	}
	if m.Member != 0 {
		encoded[headerOffset] |= memberFlag
		encoded = binary.AppendUvarint(encoded, uint64(m.Member))
	}
	if m.Parts != nil {
		encoded[headerOffset] |= partsFlag
		encoded = appendField(encoded, m.Parts)
	}
	if m.EarlierRemoval != RemovalNone {
		encoded[headerOffset] |= removalFlag
		encoded = append(encoded, byte(m.EarlierRemoval))
	}
	return encoded
}

// decodeMutation returns the mutation at the front of record, which is not empty, and what follows it.
func decodeMutation(record []byte) (m Mutation, rest []byte, isValid bool) {
	header := record[0]
	m.Kind, m.MustNotExist, m.HasRowLock = MutationKind(header&kindMask), header&mustNotExistFlag != 0, header&hasRowLockFlag != 0
	m.Key, rest, _ = cutField(record[1:])
	m.Value, rest, isValid = cutField(rest)
	if header&^plainFlags == 0 {
		return m, rest, isValid
	}
	var number uint64
	if isValid && header&readTSFlag != 0 {
		number, rest, isValid = cutUvarint(rest)
		m.ReadTS = protocol.Timestamp(number)
	}
	if isValid && header&memberFlag != 0 {
		number, rest, isValid = cutUvarint(rest)
		m.Member = uint32(number)
	}
	if isValid && header&partsFlag != 0 {
		m.Parts, rest, isValid = cutField(rest)
	}
	if isValid && header&removalFlag != 0 {
		number, rest, isValid = cutUvarint(rest)
		m.EarlierRemoval, isValid = Removal(number), isValid && number <= uint64(RemovalByMove) && m.Kind == KindPut
	}
	return m, rest, isValid
}

// MutationList is an immutable list of mutations in strictly ascending key order. It holds two
// pointers whatever its length, so millions of locks add no work to Go's garbage collector.
type MutationList struct {
	encoded []byte
	offsets []uint32
}

// ParseMutationList validates encoded and retains it.
func ParseMutationList(encoded []byte) (MutationList, error) {
	var buffer [128]uint32
	offsets := buffer[:0]
	var previousKey keys.Key
	for rest := encoded; len(rest) > 0; {
		offset := len(encoded) - len(rest)
		mutation, next, isValid := decodeMutation(rest)
		if !isValid {
			return MutationList{}, fmt.Errorf("malformed mutation at offset %d", offset)
		}
		if offset > 0 && bytes.Compare(previousKey, mutation.Key) >= 0 {
			return MutationList{}, fmt.Errorf("mutation at offset %d is not in ascending key order", offset)
		}
		if len(offsets) == len(buffer) {
			offsets = slices.Grow(offsets, len(rest)/(offset/len(offsets))) // The other mutations probably have the same mean size.
		}
		offsets = append(offsets, uint32(offset))
		previousKey, rest = mutation.Key, next
	}
	return MutationList{encoded: encoded, offsets: append([]uint32(nil), offsets...)}, nil
}

func appendField(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

func cutUvarint(buffer []byte) (number uint64, rest []byte, isValid bool) {
	number, width := binary.Uvarint(buffer)
	return number, buffer[max(width, 0):], width > 0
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
func (l MutationList) Get(index int) (mutation Mutation) {
	mutation, _, _ = decodeMutation(l.encoded[l.offsets[index]:])
	return mutation
}

// GetEncoded returns the encoded list of the mutations at the indexes [from, to), without a copy.
func (l MutationList) GetEncoded(from, to int) []byte {
	if to == l.Len() {
		return l.encoded[l.offsets[from]:]
	}
	return l.encoded[l.offsets[from]:l.offsets[to]]
}

// GetKey returns the key of the mutation at index.
func (l MutationList) GetKey(index int) keys.Key {
	key, _, _ := cutField(l.encoded[l.offsets[index]+1:])
	return key
}

func (l MutationList) getKind(index int) MutationKind {
	return MutationKind(l.encoded[l.offsets[index]] & kindMask)
}

func (l MutationList) getLastKey() keys.Key { return l.GetKey(l.Len() - 1) }

// Search returns the index of the first mutation at or after key.
func (l MutationList) Search(key keys.Key) int {
	return sort.Search(l.Len(), func(i int) bool { return bytes.Compare(l.GetKey(i), key) >= 0 })
}

// CutAt returns the mutations before key and the others, without a copy.
func (l MutationList) CutAt(key keys.Key) (before, rest MutationList) {
	index := l.Search(key)
	if index == l.Len() {
		return l, MutationList{}
	}
	return MutationList{l.encoded[:l.offsets[index]], l.offsets[:index:index]}, MutationList{l.encoded, l.offsets[index:]}
}

func (l MutationList) containsKey(key keys.Key) bool {
	index := l.Search(key)
	return index < l.Len() && bytes.Equal(l.GetKey(index), key)
}

// filter returns a copy that holds the mutations whose indexes satisfy isKept.
func (l MutationList) filter(isKept func(index int) bool) MutationList {
	var kept MutationList
	for i := range l.Len() {
		if isKept(i) {
			kept.add(l.Get(i))
		}
	}
	return kept
}

// add appends mutation to a list that is being built.
func (l *MutationList) add(mutation Mutation) {
	l.offsets = append(l.offsets, uint32(len(l.encoded)))
	l.encoded = AppendMutation(l.encoded, mutation)
}
