package mvcc

import (
	"encoding/binary"
	"iter"
	"math"

	"tessel/internal/protocol"
)

// A batch commits its members in several decisions, each as soon as their keys are locked. Its outcome is open until
// the last one, or a rollback, closes it. What an outcome says about one member never changes.

// DecisionList is an immutable list of commits in the order of the outcome record. Each is a big-endian commit_ts and
// a length-prefixed MemberSet. The sets are disjoint. The zero value is empty.
type DecisionList string

// Append returns the list with one more decision.
func (l DecisionList) Append(commitTS protocol.Timestamp, members MemberSet) DecisionList {
	return DecisionList(appendField(binary.BigEndian.AppendUint64([]byte(l), uint64(commitTS)), []byte(members)))
}

// Contains reports whether one of the decisions has exactly members.
func (l DecisionList) Contains(members MemberSet) bool {
	for _, listed := range l.iterate() {
		if listed == members {
			return true
		}
	}
	return false
}

// cut returns the first decision of a list that is not empty. A truncated one has no members.
func (l DecisionList) cut() (commitTS protocol.Timestamp, members MemberSet, rest DecisionList) {
	var header [timestampLength + binary.MaxVarintLen32]byte
	copy(header[:], l)
	length, width := binary.Uvarint(header[timestampLength:])
	start := timestampLength + width
	if width <= 0 || start+int(length) > len(l) {
		return 0, "", ""
	}
	return decodeTimestamp(header[:]), MemberSet(l[start : start+int(length)]), l[start+int(length):]
}

func (l DecisionList) iterate() iter.Seq2[protocol.Timestamp, MemberSet] {
	return func(yield func(protocol.Timestamp, MemberSet) bool) {
		for rest := l; rest != ""; {
			var commitTS protocol.Timestamp
			var members MemberSet
			if commitTS, members, rest = rest.cut(); !yield(commitTS, members) {
				return
			}
		}
	}
}

// Outcome is what is known about a transaction.
type Outcome struct {
	// Status and CommitTS hold for a transaction that is no batch, and for each member that is in neither Decisions nor Excluded.
	// Status is StatusCommitted, StatusRolledBack, StatusPending or StatusBelowSafePoint. The last
	// means that the transaction can no longer commit, and that its record, if it had one, is collected.
	Status Status
	// CommitTS is 0 unless Status is StatusCommitted.
	CommitTS protocol.Timestamp
	// Decisions is a prefix of the record's list.
	Decisions DecisionList
	// Excluded has members that never commit. Their gateway may publish them before the record has them.
	Excluded MemberSet
	// CompleteThroughTS is, with StatusPending, a timestamp at or below which no further member commits.
	CompleteThroughTS protocol.Timestamp
}

// NewOutcome returns the outcome of a transaction that committed at commitTS, or rolled back if it is 0.
func NewOutcome(commitTS protocol.Timestamp, excluded MemberSet) Outcome {
	return Outcome{Excluded: excluded}.Close(commitTS)
}

// Close returns the outcome in which the undecided members have committed at commitTS, or rolled back if it is 0.
func (o Outcome) Close(commitTS protocol.Timestamp) Outcome {
	if commitTS == 0 {
		return Outcome{Status: StatusRolledBack, Decisions: o.Decisions}
	}
	return Outcome{Status: StatusCommitted, CommitTS: commitTS, Decisions: o.Decisions, Excluded: o.Excluded}
}

// DecodeResolution returns the outcome that resolution states.
func DecodeResolution(resolution *protocol.Resolution) Outcome {
	outcome := Outcome{Status: StatusPending, Decisions: DecisionList(resolution.GetDecisions()), Excluded: MemberSet(resolution.GetExcludedMembers())}
	if resolution.GetIsOpen() {
		return outcome
	}
	return outcome.Close(protocol.Timestamp(resolution.GetCommitTs()))
}

// NewResolution returns the resolution of the transaction at startTS. StatusBelowSafePoint counts as a rollback.
func (o Outcome) NewResolution(startTS protocol.Timestamp) *protocol.Resolution {
	return &protocol.Resolution{
		StartTs: uint64(startTS), CommitTs: uint64(o.CommitTS), ExcludedMembers: []byte(o.Excluded), Decisions: []byte(o.Decisions), IsOpen: o.Status == StatusPending,
	}
}

// IsDecided reports whether the outcome is closed, so that each member is known to have committed or rolled back.
func (o Outcome) IsDecided() bool { return o.Status == StatusCommitted || o.Status == StatusRolledBack }

// HasCommit reports whether any member may have committed.
func (o Outcome) HasCommit() bool { return o.CommitTS != 0 || o.Decisions != "" }

// IsCompleteAt reports whether the outcome has every commit at or below readTS. Only a closed one is complete at 0.
func (o Outcome) IsCompleteAt(readTS protocol.Timestamp) bool {
	return o.IsDecided() || readTS != 0 && o.Status == StatusPending && o.CompleteThroughTS >= readTS
}

// Merge returns all that two outcomes of one transaction say. Each is closed or pending.
func (o Outcome) Merge(other Outcome) Outcome {
	if o.IsDecided() {
		return o
	} else if other.IsDecided() {
		return other
	}
	if len(other.Decisions) > len(o.Decisions) {
		o.Decisions = other.Decisions
	}
	o.Status, o.Excluded, o.CompleteThroughTS = StatusPending, o.Excluded.Unite(other.Excluded), max(o.CompleteThroughTS, other.CompleteThroughTS)
	return o
}

// FindMember returns the commit_ts of member, which is 0 unless it has committed.
func (o Outcome) FindMember(member uint32) (commitTS protocol.Timestamp, isDecided bool) {
	for listedTS, members := range o.Decisions.iterate() {
		if members.Contains(member) {
			return listedTS, true
		}
	}
	if o.Excluded.Contains(member) {
		return 0, true
	}
	return o.CommitTS, o.IsDecided()
}

// GetRevision returns a number that grows whenever the outcome decides more members, and is 0 if it decides none.
func (o Outcome) GetRevision() int64 {
	if o.IsDecided() {
		return math.MaxInt64
	}
	return int64(len(o.Decisions) + o.Excluded.count())
}

// getLastCommitTS returns the highest commit_ts of any member, or 0.
func (o Outcome) getLastCommitTS() protocol.Timestamp {
	lastTS := o.CommitTS
	for commitTS := range o.Decisions.iterate() {
		lastTS = max(lastTS, commitTS)
	}
	return lastTS
}

// countDecidedMembers returns how many members of lock the outcome decides, and how many it does not.
func (o Outcome) countDecidedMembers(lock *Mutation) (decidedCount, undecidedCount int) {
	for member := range lock.IterateParts() {
		if _, isDecided := o.FindMember(member); isDecided {
			decidedCount++
		} else {
			undecidedCount++
		}
	}
	return decidedCount, undecidedCount
}

// encodeRecord returns the value of an outcome record: the CommitTS and, unless they are all empty or false,
// a byte that is 1 while the outcome is open, the length-prefixed Excluded, and the Decisions.
func (o Outcome) encodeRecord() []byte {
	value, openFlag := encodeTimestamp(o.CommitTS), byte(0)
	if o.Status == StatusPending {
		openFlag = 1
	} else if o.Excluded == "" && o.Decisions == "" {
		return value
	}
	return append(appendField(append(value, openFlag), []byte(o.Excluded)), o.Decisions...)
}

func decodeOutcomeRecord(value []byte) Outcome {
	outcome := Outcome{Status: StatusPending}
	if len(value) > timestampLength {
		excluded, decisions, _ := cutField(value[timestampLength+1:])
		if outcome.Excluded, outcome.Decisions = MemberSet(excluded), DecisionList(decisions); value[timestampLength] == 1 {
			return outcome
		}
	}
	return outcome.Close(decodeTimestamp(value))
}

// appendCommits appends the changes that the committed members of lock make at or below maxCommitTS: one for each commit_ts.
func (o Outcome) appendCommits(commits []committedLock, lock Mutation, startTS, maxCommitTS protocol.Timestamp) (_ []committedLock, err error) {
	if lock.Parts == nil || o.Decisions == "" && o.Excluded == "" {
		if commitTS, _ := o.FindMember(lock.Member); commitTS != 0 && commitTS <= maxCommitTS && lock.Kind != KindLock {
			commits = append(commits, committedLock{lock, startTS, commitTS})
		}
		return commits, nil
	}
	deltasByTS := map[protocol.Timestamp][][]byte{}
	for member, deltas := range lock.IterateParts() {
		if commitTS, _ := o.FindMember(member); commitTS != 0 && commitTS <= maxCommitTS {
			deltasByTS[commitTS] = append(deltasByTS[commitTS], deltas)
		}
	}
	for commitTS, deltas := range deltasByTS { // The callers sort the result.
		if lock.Value, err = SumDeltas(deltas...); err != nil {
			return nil, err
		}
		commits = append(commits, committedLock{lock, startTS, commitTS})
	}
	return commits, nil
}

// selectUndecided returns the locks of group that outlast the resolution of an open outcome.
// The primary lock stays until the outcome is closed.
func (o Outcome) selectUndecided(group *lockGroup) (remaining MutationList) {
	for i := range group.mutations.Len() {
		lock := group.mutations.Get(i)
		switch decidedCount, undecidedCount := o.countDecidedMembers(&lock); {
		case decidedCount == 0 || group.isPrimaryKey(lock.Key):
			remaining.add(lock)
		case undecidedCount > 0:
			remaining.add(lock.removeMembers(func(member uint32) bool {
				_, isDecided := o.FindMember(member)
				return isDecided
			}))
		}
	}
	return remaining
}

// releasesLock reports whether the outcome's resolution removes a member from one of the locks of run.
func (o Outcome) releasesLock(run lockRun) bool {
	for i := run.from; i < run.to && !o.IsDecided(); i++ {
		lock := run.group.mutations.Get(i)
		if decidedCount, _ := o.countDecidedMembers(&lock); decidedCount > 0 && !run.group.isPrimaryKey(lock.Key) {
			return true
		}
	}
	return o.IsDecided()
}

// decidesAll reports whether the outcome decides each member of the locks of run.
func (o Outcome) decidesAll(run lockRun) bool {
	for i := run.from; i < run.to && !o.IsDecided(); i++ {
		lock := run.group.mutations.Get(i)
		if _, undecidedCount := o.countDecidedMembers(&lock); undecidedCount > 0 {
			return false
		}
	}
	return true
}
