package readindex

import (
	"tessel/internal/protocol"
	"tessel/internal/replication/quorum"
)

// Kind is the guarantee that a barrier gives.
type Kind uint8

const (
	// Full covers the rows and the outcomes at the read timestamp.
	Full Kind = iota
	// Data covers only the rows and locks, and may pass without raising max_read_ts.
	Data
	// Forced is Full, but takes no earlier barrier into account.
	Forced
	// LeadershipCheck is for the leader itself, and waits only for the start of the term.
	LeadershipCheck
)

// Replica is what the rules need to know about a replica, at one moment.
type Replica struct {
	Term                      uint64
	Epoch                     protocol.Epoch
	AppliedIndex, CommitIndex uint64
	// Self is the replica's own member.
	Self   quorum.MemberSet
	Voters quorum.Voters
	// IsServing is false if the replica is stopped or frozen, or may have diverged.
	IsServing bool
}

// State is what a replica remembers between barriers. The zero value is that of a replica that has just started.
type State struct {
	// maxReadTS never falls. On a leader with isLowerBoundValid, it is at least the T of every barrier that
	// any replica of the region's keys has passed or will pass without the entries that follow.
	maxReadTS protocol.Timestamp
	// lastOrderedIndex is, on a leader, the last entry that a barrier waits for even if it is uncommitted.
	lastOrderedIndex uint64
	// safeTS is the highest T whose barrier this replica has passed.
	safeTS protocol.Timestamp
	// dataSafeTS is the highest T that has passed by a comparison of logs at the current epoch.
	dataSafeTS                               protocol.Timestamp
	lowerBoundGeneration                     uint64
	isLowerBoundValid, isLowerBoundRequested bool
}

// HasPassed reports whether an earlier barrier covers one of kind at readTS.
func (s *State) HasPassed(readTS protocol.Timestamp, kind Kind) bool {
	return kind == Full && readTS <= s.safeTS || kind == Data && readTS <= max(s.safeTS, s.dataSafeTS)
}

// TakeIndex is the leader's part of a barrier at readTS. knownIndex is its applied index, or any committed one above that.
func (s *State) TakeIndex(readTS protocol.Timestamp, knownIndex uint64) uint64 {
	s.maxReadTS = max(s.maxReadTS, readTS)
	return max(knownIndex, s.lastOrderedIndex)
}

// AddOrderedEntry makes later barriers wait for the leader's entry at index, which begins its term, changes the region or has a commit timestamp.
func (s *State) AddOrderedEntry(index uint64) { s.lastOrderedIndex = index }

// GetMinCommitTS returns the lowest timestamp at which the leader's next entry may commit a transaction, given a valid lower bound.
func (s *State) GetMinCommitTS() protocol.Timestamp { return s.maxReadTS + 1 }

// HasLowerBound reports whether max_read_ts covers the reads that earlier leaders have served, and the regions that this
// one was split from or merged with. All their timestamps precede one that the leader requests from the oracle.
func (s *State) HasLowerBound() bool { return s.isLowerBoundValid }

// IsLowerBoundRequested is true between RequestLowerBound and AcceptLowerBound.
func (s *State) IsLowerBoundRequested() bool { return s.isLowerBoundRequested }

// RequestLowerBound reports whether the caller must request a timestamp, and pass it to AcceptLowerBound with generation.
func (s *State) RequestLowerBound() (generation uint64, isNeeded bool) {
	isNeeded = !s.isLowerBoundValid && !s.isLowerBoundRequested
	s.isLowerBoundRequested = s.isLowerBoundRequested || isNeeded
	return s.lowerBoundGeneration, isNeeded
}

// AcceptLowerBound takes a lowerBound of 0 if the request has failed.
func (s *State) AcceptLowerBound(generation uint64, lowerBound protocol.Timestamp) {
	if s.isLowerBoundRequested = false; lowerBound != 0 && generation == s.lowerBoundGeneration {
		s.maxReadTS, s.isLowerBoundValid = max(s.maxReadTS, lowerBound), true
	}
}

// EnterTerm is called when the replica's term changes.
func (s *State) EnterTerm() {
	s.isLowerBoundValid = false
	s.lowerBoundGeneration++
}

// EnterEpoch is called when the replica's descriptor changes.
func (s *State) EnterEpoch() {
	s.EnterTerm()
	s.dataSafeTS = 0
}

// SplitFrom is called for a new region. No barrier of parent may have passed since it applied the split.
func (s *State) SplitFrom(parent *State) { s.safeTS = parent.safeTS }

// MergeWith is called when the region takes over the keys of right.
func (s *State) MergeWith(right *State) { s.safeTS = min(s.safeTS, right.safeTS) }
