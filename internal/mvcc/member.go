package mvcc

import (
	"encoding/binary"
	"iter"

	"tessel/internal/protocol"
)

// A batch is one physical transaction for the writes of many members. Each lock names its member, and the
// one outcome record names the members that did not commit, whose locks have no effect.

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

func (s MemberSet) unite(other MemberSet) MemberSet {
	bitmap := make([]byte, max(len(s), len(other)))
	copy(bitmap, s)
	for i := range len(other) {
		bitmap[i] |= other[i]
	}
	return MemberSet(bitmap)
}

// Outcome is the state of a transaction at its primary key's region.
type Outcome struct {
	// Status is StatusCommitted, StatusRolledBack, StatusPending or StatusBelowSafePoint. The last
	// means that the transaction can no longer commit, and that its record, if it had one, is collected.
	Status Status
	// CommitTS is 0 and Excluded is empty unless Status is StatusCommitted.
	CommitTS protocol.Timestamp
	Excluded MemberSet
}

// NewOutcome returns the outcome of a transaction that committed at commitTS, or rolled back if it is 0.
func NewOutcome(commitTS protocol.Timestamp, excluded MemberSet) Outcome {
	if commitTS == 0 {
		return Outcome{Status: StatusRolledBack}
	}
	return Outcome{Status: StatusCommitted, CommitTS: commitTS, Excluded: excluded}
}

// DecodeResolution returns the outcome that resolution states.
func DecodeResolution(resolution *protocol.Resolution) Outcome {
	return NewOutcome(protocol.Timestamp(resolution.GetCommitTs()), MemberSet(resolution.GetExcludedMembers()))
}

// NewResolution returns the resolution of the transaction at startTS, which is a rollback unless it has committed.
func (o Outcome) NewResolution(startTS protocol.Timestamp) *protocol.Resolution {
	return &protocol.Resolution{StartTs: uint64(startTS), CommitTs: uint64(o.CommitTS), ExcludedMembers: []byte(o.Excluded)}
}

// IsDecided reports whether the transaction is known to have committed or rolled back.
func (o Outcome) IsDecided() bool { return o.Status == StatusCommitted || o.Status == StatusRolledBack }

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

// removeMembers returns the combined increment without the members in removed, which are not all of its own.
func (m *Mutation) removeMembers(removed MemberSet) Mutation {
	var kept []Mutation
	for member, deltas := range m.IterateParts() {
		if !removed.Contains(member) {
			kept = append(kept, Mutation{Key: m.Key, Value: deltas, Member: member})
		}
	}
	combined, _ := CombineIncrements(kept) // The prewrite's range check has decoded the deltas.
	return combined
}

// exclude removes the effect of members from the mutation, and reports whether it still changes its row.
func (m *Mutation) exclude(members MemberSet) (hasEffect bool, err error) {
	if members == "" || m.Parts == nil {
		return m.Kind != KindLock && !members.Contains(m.Member), nil
	}
	var included [][]byte
	for member, deltas := range m.IterateParts() {
		if !members.Contains(member) {
			included = append(included, deltas)
		}
	}
	m.Value, err = SumDeltas(included...)
	return len(included) > 0, err
}
