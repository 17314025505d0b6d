package protocolmodel

const (
	replicaCount = 3
	// maxTerm allows one election. The states of a second do not fit in 24 GB.
	maxTerm      = 2
	maxLogLength = 5
)

type entryKind uint8

const (
	termStartEntry entryKind = iota + 1
	prewriteEntry
	commitEntry
)

type entry struct {
	term uint8
	kind entryKind
	// commitTS is set in a commitEntry.
	commitTS timestamp
}

// replica applies an entry as soon as it knows that it is committed. Indexes count from 1.
type replica struct {
	term                   uint8
	log                    [maxLogLength]entry
	lastIndex, commitIndex uint8

	// The rest is zero unless the replica leads, which it may do after a successor was elected.
	isLeader, isFloorValid bool
	maxReadTS              timestamp
	// lastOrderedIndex is the last entry that a barrier waits for even if it is uncommitted.
	lastOrderedIndex uint8
}

func (r *replica) appendEntry(kind entryKind, commitTS timestamp) {
	r.log[r.lastIndex] = entry{term: r.term, kind: kind, commitTS: commitTS}
	r.lastIndex++
}

// findEntry returns the first entry of kind up to index, or the zero value.
func (r *replica) findEntry(kind entryKind, index uint8) entry {
	for _, candidate := range r.log[:index] {
		if candidate.kind == kind {
			return candidate
		}
	}
	return entry{}
}

func (r *replica) followTerm(term uint8) {
	*r = replica{term: term, log: r.log, lastIndex: r.lastIndex, commitIndex: r.commitIndex}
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
func (m barrierModel) visitRaftSteps(state barrierState, index, otherIndex int, visit func(step, barrierState)) {
	self, other := &state.replicas[index], &state.replicas[otherIndex]
	if term := max(self.term, other.term) + 1; term <= maxTerm && !self.isLeader && !self.hasLogBehind(other) {
		next := state
		elected := &next.replicas[index]
		next.replicas[otherIndex].followTerm(term)
		elected.followTerm(term)
		elected.appendEntry(termStartEntry, 0)
		elected.isLeader, elected.isFloorValid = true, m.removed == ruleFloor
		if m.removed != ruleIndexCoversEarlierTerms {
			elected.lastOrderedIndex = elected.lastIndex
		}
		visit(newStep("elect with the vote of", index, otherIndex), next)
	}
	if !self.isLeader {
		return
	}
	commonIndex := self.getCommonIndex(other)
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
	if commitIndex := min(self.commitIndex, commonIndex); other.term == self.term && commitIndex > other.commitIndex {
		next := state
		next.replicas[otherIndex].commitIndex = commitIndex
		visit(newStep("announce the commit index to", index, otherIndex), next)
	}
}
