package mvcc

import (
	"encoding/binary"
	"iter"
	"math/bits"
)

// A batch is one physical transaction for the writes of many members. Each lock names its member, and the
// outcome tells for each member whether and when it has committed.

// MemberSet is an immutable bitmap of members. The zero value is empty.
type MemberSet string

// NewMemberSet returns the set of the members below memberCount that satisfy isSelected.
func NewMemberSet(memberCount int, isSelected func(member int) bool) MemberSet {
	var bitmap []byte
	for member := range memberCount {
		if isSelected(member) {
			bitmap = append(bitmap, make([]byte, member/8+1-len(bitmap))...)
			bitmap[member/8] |= 1 << (member % 8)
		}
	}
	return MemberSet(bitmap)
}

// Contains reports whether member is in the set.
func (s MemberSet) Contains(member uint32) bool {
	return int(member/8) < len(s) && s[member/8]&(1<<(member%8)) != 0
}

func (s MemberSet) add(member uint32) MemberSet {
	bitmap := make([]byte, max(len(s), int(member/8)+1))
	copy(bitmap, s)
	bitmap[member/8] |= 1 << (member % 8)
	return MemberSet(bitmap)
}

func (s MemberSet) count() (memberCount int) {
	for i := range len(s) {
		memberCount += bits.OnesCount8(s[i])
	}
	return memberCount
}

// Unite returns the members that are in either set.
func (s MemberSet) Unite(other MemberSet) MemberSet {
	if other == "" || other == s {
		return s
	}
	bitmap := make([]byte, max(len(s), len(other)))
	copy(bitmap, s)
	for i := range len(other) {
		bitmap[i] |= other[i]
	}
	return MemberSet(bitmap)
}

// CombineIncrements returns one increment for those of several members, which have the same key.
func CombineIncrements(increments []Mutation) (combined Mutation, err error) {
	combined = Mutation{Key: increments[0].Key, Kind: KindIncrement, HasRowLock: true}
	deltas := make([][]byte, len(increments))
	for i, increment := range increments {
		deltas[i], combined.HasRowLock = increment.Value, combined.HasRowLock && increment.HasRowLock
		combined.Parts = appendField(binary.AppendUvarint(combined.Parts, uint64(increment.Member)), increment.Value)
	}
	combined.Value, err = SumDeltas(deltas...)
	return combined, err
}

// IterateParts yields each member of the mutation with its value.
func (m *Mutation) IterateParts() iter.Seq2[uint32, []byte] {
	return func(yield func(uint32, []byte) bool) {
		if m.Parts == nil {
			yield(m.Member, m.Value)
		}
		for rest := m.Parts; len(rest) > 0; {
			member, afterMember, _ := cutUvarint(rest)
			var deltas []byte
			deltas, rest, _ = cutField(afterMember)
			if !yield(uint32(member), deltas) {
				return
			}
		}
	}
}

// removeMembers returns the combined increment without the members that satisfy isRemoved, which are not all of its own.
func (m *Mutation) removeMembers(isRemoved func(member uint32) bool) Mutation {
	var kept []Mutation
	for member, deltas := range m.IterateParts() {
		if !isRemoved(member) {
			kept = append(kept, Mutation{Key: m.Key, Value: deltas, Member: member})
		}
	}
	combined, _ := CombineIncrements(kept) // The prewrite's range check has decoded the deltas.
	return combined
}
