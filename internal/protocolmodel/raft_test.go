package protocolmodel

const (
	replicaCount = 3
	// maxTerm allows one election. The states of a second do not fit in 24 GB.
	maxTerm      = 2
	maxLogLength = 6
)

type entryKind uint8

const (
	termStartEntry entryKind = iota + 1
	prewriteEntry
	commitEntry
	// splitEntry moves the key to another region, and rejects all later commands. It stands for the freeze of a merge too.
	splitEntry
)

type entry struct {
	term uint8
	kind entryKind
	// commitTS is set in a commitEntry.
	commitTS timestamp
}

// replica has a log whose indexes count from 1. Only a leader acts on an entry that is committed but not applied.
// A follower that applies late is therefore one that learns the commit index late.
type replica struct {
	term                    uint8
	log                     [maxLogLength]entry
	lastIndex, appliedIndex uint8

	// The rest is zero unless the replica leads, which it may do after a successor was elected.
	isLeader, isLowerBoundValid bool
	maxReadTS                   timestamp
	commitIndex                 uint8
	// Barriers wait for lastStructuralIndex, which begins the term or changes the region, and full ones for lastCommitIndex too.
	lastStructuralIndex, lastCommitIndex uint8
}

func (r *replica) appendEntry(kind entryKind, commitTS timestamp) {
	r.log[r.lastIndex] = entry{term: r.term, kind: kind, commitTS: commitTS}
	r.lastIndex++
}

// findEntry returns the first entry of kind up to index that no split rejects, or the zero value.
func (r *replica) findEntry(kind entryKind, index uint8) entry {
	for _, candidate := range r.log[:index] {
		if candidate.kind == kind {
			return candidate
		} else if candidate.kind == splitEntry {
			break
		}
	}
	return entry{}
}

func (r *replica) hasApplied(kind entryKind) bool { return r.findEntry(kind, r.appliedIndex).kind != 0 }

func (r *replica) followTerm(term uint8) {
	*r = replica{term: term, log: r.log, lastIndex: r.lastIndex, appliedIndex: r.appliedIndex}
}

func (r *replica) hasLogBehind(other *replica) bool {
	term, otherTerm := r.log[r.lastIndex-1].term, other.log[other.lastIndex-1].term
	return term < otherTerm || term == otherTerm && r.lastIndex < other.lastIndex
}

// getCommonIndex returns the length of the two logs' common prefix.
func (r *replica) getCommonIndex(other *replica) (index uint8) {
	for index < min(r.lastIndex, other.lastIndex) && r.log[index] == other.log[index] {
		index++
	}
	return index
}

// visitRaftSteps visits what a replica can do with one other. The two are a majority.
// Replicas 1 and 2 are symmetric, so only the first is elected.
func (m barrierModel) visitRaftSteps(state barrierState, index, otherIndex int, visit func(step, barrierState)) {
	self, other := &state.replicas[index], &state.replicas[otherIndex]
	if term := max(self.term, other.term) + 1; term <= maxTerm && index == 1 && !self.hasLogBehind(other) {
		next := state
		elected := &next.replicas[index]
		next.replicas[otherIndex].followTerm(term)
		elected.followTerm(term)
		elected.appendEntry(termStartEntry, 0)
		elected.isLeader, elected.isLowerBoundValid, elected.commitIndex = true, m.removed == ruleLowerBound, elected.appliedIndex
		if m.removed != ruleIndexCoversEarlierTerms {
			elected.lastStructuralIndex = elected.lastIndex
		}
		visit(newStep("elect with the vote of", index, otherIndex), next)
	}
	commonIndex := self.getCommonIndex(other)
	if !self.isLeader {
		// The follower commit model shows that such an entry is committed.
		if other.term == self.term && commonIndex > self.appliedIndex && self.log[commonIndex-1].term == self.term {
			next := state
			next.replicas[index].appliedIndex = commonIndex
			visit(newStep("commit as a follower with, and apply at", otherIndex, index), next)
		}
		return
	}
	if other.term <= self.term && commonIndex < self.lastIndex {
		next := state
		follower := &next.replicas[otherIndex]
		follower.followTerm(self.term)
		follower.log, follower.lastIndex = self.log, self.lastIndex
		visit(newStep("replicate to", index, otherIndex), next)
	}
	// The acknowledgement may arrive after its sender has voted for a successor.
	if commonIndex > self.commitIndex && self.log[commonIndex-1].term == self.term {
		next := state
		next.replicas[index].commitIndex = commonIndex
		visit(newStep("commit with", index, otherIndex), next)
	}
	if commitIndex := min(self.commitIndex, commonIndex); other.term == self.term && commitIndex > other.appliedIndex {
		next := state
		next.replicas[otherIndex].appliedIndex = commitIndex
		visit(newStep("announce the commit index to, and apply at", index, otherIndex), next)
	}
}
