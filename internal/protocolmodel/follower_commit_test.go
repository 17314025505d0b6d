package protocolmodel

import "testing"

const (
	ruleEntryOfCurrentTerm   rule = "two followers commit only an entry of the term that both are in"
	ruleOwnEntryDurable      rule = "the follower that commits has synced the entry"
	ruleReportedEntryDurable rule = "the follower that answers has synced the entry"
	ruleEntryPrecedesProbe   rule = "the follower that commits had the entry when it sent its probe"
	ruleNoAnswerToFenced     rule = "a node reports no synced entry to a peer that it has fenced"
	ruleNoAnswerFromFenced   rule = "a node ignores the synced entries of a peer that it has fenced"
)

const caseLeaderLacksEntry = "a follower commits an entry that is not on the disk of its leader"

func TestFollowerCommitModel(t *testing.T) {
	newScenario := func(name string, base followerCommitModel, neededRules ...rule) scenario[followerCommitState] {
		var rareCases []string
		if base.hasCrashes {
			rareCases = []string{caseLeaderLacksEntry}
		}
		return scenario[followerCommitState]{
			name: name, rareCases: rareCases, neededRules: neededRules,
			newModel: func(removed rule) model[followerCommitState] {
				base.removed = removed
				return base
			},
		}
	}
	checkScenarios(t, []scenario[followerCommitState]{
		newScenario("elections", followerCommitModel{maxTerm: 4}, ruleEntryOfCurrentTerm),
		newScenario("crashes", followerCommitModel{maxTerm: 2, hasCrashes: true}, ruleOwnEntryDurable, ruleReportedEntryDurable),
		newScenario("old disk", followerCommitModel{maxTerm: 2, hasCrashes: true, hasOldDisk: true}, ruleEntryPrecedesProbe, ruleNoAnswerToFenced, ruleNoAnswerFromFenced),
	})
}

// followerCommitModel is a Raft group of three in which only followers commit, by one probe. Each leader appends one entry.
type followerCommitModel struct {
	maxTerm uint8
	// Without hasCrashes, each append is synced at once.
	hasCrashes bool
	// hasOldDisk lets the replica restored return once with a copy of its disk. It may have fenced the replica fenceable.
	hasOldDisk bool
	removed    rule
}

// termSet is a log with at most one entry of each term, as a bit set. Numeric order is Raft's order of logs.
type termSet uint8

func (l termSet) hasPrefix(prefix termSet) bool {
	mask := termSet(1)
	for mask <= prefix {
		mask <<= 1
	}
	return l&(mask-1) == prefix
}

func (l termSet) endsInTerm(term uint8) bool { return l>>term == 1 }

// durableVoter is the disk of a replica. Elections are atomic, so it has voted in its term.
type durableVoter struct {
	term uint8
	log  termSet
	// hasFence is set only on the replica restored.
	hasFence bool
}

type syncingVoter struct {
	disk durableVoter
	log  termSet
}

// leadership stands for the appends of one term, which may arrive at any later time. log is empty if the term had no leader.
type leadership struct {
	leader uint8
	log    termSet
}

type commitProbe struct {
	// There is one probe, after which only isSpent is set.
	isSent, isAnswered, isSpent bool
	sender, term                uint8
	receiver                    uint8
	// The logs are empty unless their replicas have reported them.
	senderLog, receiverLog termSet
}

type followerCommitState struct {
	voters                 [replicaCount]syncingVoter
	terms                  [5]leadership
	probe                  commitProbe
	copy                   durableVoter
	hasCopy, hasRolledBack bool
	// minVoteLog is the most recent log that was reported to the replica restored.
	minVoteLog termSet
	committed  termSet
	violation  string
}

func (followerCommitModel) getInitialState() followerCommitState { return followerCommitState{} }

func (s *followerCommitState) isFenced(receiver, sender int) bool {
	return receiver == restored && sender == fenceable && s.voters[restored].disk.hasFence
}

func (m followerCommitModel) visitSuccessors(s followerCommitState, visit func(step, followerCommitState)) {
	for first := range replicaCount {
		for second := range replicaCount {
			if first != second && !s.isFenced(second, first) {
				m.visitRaftSteps(s, first, second, visit)
			}
			if first != second && s.probe == (commitProbe{}) && s.voters[first].disk.term != 0 {
				next := s
				next.probe = commitProbe{isSent: true, sender: uint8(first), receiver: uint8(second), term: s.voters[first].disk.term}
				next.probe.senderLog = m.reportLog(s.voters[first], next.probe.term, ruleOwnEntryDurable)
				visit(newStep("send a probe", first, second), next)
			}
		}
		if next, voter := s, s.voters[first]; m.hasCrashes && voter.log != voter.disk.log {
			next.voters[first].disk.log = voter.log
			visit(newStep("sync", first), next)
			next.voters[first] = syncingVoter{disk: voter.disk, log: voter.disk.log}
			visit(newStep("crash", first), next.endProbeOf(first))
		}
	}
	m.visitProbeSteps(s, visit)
	if m.hasOldDisk && !s.hasRolledBack {
		m.visitDiskSteps(s, visit)
	}
}

func (s followerCommitState) endProbeOf(index int) followerCommitState {
	if s.probe.isSent && int(s.probe.sender) == index {
		s.probe = commitProbe{isSpent: true}
	}
	return s
}

func (m followerCommitModel) visitRaftSteps(s followerCommitState, first, second int, visit func(step, followerCommitState)) {
	setLog := func(voter *syncingVoter, log termSet) {
		if voter.log = log; !m.hasCrashes {
			voter.disk.log = log
		}
	}
	self, other := s.voters[first], s.voters[second]
	term := max(self.disk.term, other.disk.term) + 1
	isElectable := self.log >= other.log && (first != restored && second != restored || self.log >= s.minVoteLog)
	if term <= m.maxTerm && isElectable && !s.isFenced(first, second) && s.terms[term].log == 0 {
		next := s
		for _, voter := range []*syncingVoter{&next.voters[first], &next.voters[second]} {
			voter.disk.term, voter.disk.log = term, voter.log
		}
		next.terms[term] = leadership{uint8(first), self.log | 1<<term}
		if setLog(&next.voters[first], self.log|1<<term); !self.log.hasPrefix(s.committed) && 1<<term > s.committed {
			next.violation = "a leader lacks a committed entry"
		}
		visit(newStep("elect with the vote of", first, second), next)
	}
	// An append may end before the leader's own entry, which the leader may not have synced.
	for term := other.disk.term; term <= m.maxTerm; term++ {
		for last := uint8(1); int(s.terms[term].leader) == first && last <= term; last++ {
			if prefix := s.terms[term].log & (2<<last - 1); !other.log.hasPrefix(prefix) {
				next := s
				next.voters[second].disk.term = term
				setLog(&next.voters[second], prefix)
				visit(newStep("replicate to", first, second), next)
			}
		}
	}
}

// reportLog returns the voter's log if it may count toward a commit in term. durability is the rule that it is synced.
func (m followerCommitModel) reportLog(voter syncingVoter, term uint8, durability rule) termSet {
	isOfTerm := voter.disk.term == term && voter.log.endsInTerm(term)
	if (isOfTerm || m.removed == ruleEntryOfCurrentTerm) && (voter.disk.log == voter.log || m.removed == durability) {
		return voter.log
	}
	return 0
}

func (m followerCommitModel) visitProbeSteps(s followerCommitState, visit func(step, followerCommitState)) {
	probe, sender, receiver := &s.probe, int(s.probe.sender), int(s.probe.receiver)
	switch {
	case !probe.isSent:
	case !probe.isAnswered:
		if probe.isAnswered = true; !s.isFenced(receiver, sender) || m.removed == ruleNoAnswerToFenced {
			probe.receiverLog = m.reportLog(s.voters[receiver], probe.term, ruleReportedEntryDurable)
		}
		visit(newStep("answer the probe"), s)
	default:
		if m.removed == ruleEntryPrecedesProbe {
			probe.term, probe.senderLog = s.voters[sender].disk.term, m.reportLog(s.voters[sender], s.voters[sender].disk.term, "none")
		}
		isAccepted := s.voters[sender].disk.term == probe.term && (!s.isFenced(sender, receiver) || m.removed == ruleNoAnswerFromFenced)
		log := min(probe.senderLog, probe.receiverLog)
		if isAccepted && max(probe.senderLog, probe.receiverLog).hasPrefix(log) && !s.committed.hasPrefix(log) {
			if !log.hasPrefix(s.committed) {
				s.violation = "the committed logs diverge"
			}
			s.committed = log
		}
		s.probe = commitProbe{isSpent: true}
		visit(newStep("commit by the answer"), s)
	}
}

// visitDiskSteps takes all reports of a recovery at once. The old disk model covers their delays.
func (followerCommitModel) visitDiskSteps(s followerCommitState, visit func(step, followerCommitState)) {
	next := s
	next.voters[restored].disk.hasFence, next.voters[restored].disk.log = true, s.voters[restored].log
	visit(newStep("fence"), next)
	if next = s; !s.hasCopy {
		next.hasCopy, next.copy = true, s.voters[restored].disk
		visit(newStep("copy the disk"), next)
		return
	}
	next.voters[restored], next.hasRolledBack, next.hasCopy, next.copy = syncingVoter{disk: s.copy, log: s.copy.log}, true, false, durableVoter{}
	for peer := restored + 1; peer < replicaCount; peer++ {
		if !next.isFenced(restored, peer) {
			next.voters[restored].disk.term = max(next.voters[restored].disk.term, s.voters[peer].disk.term)
			next.minVoteLog = max(next.minVoteLog, s.voters[peer].log)
		}
	}
	visit(newStep("restore the copy, and take the reports"), next.endProbeOf(restored))
}

func (followerCommitModel) findViolation(s followerCommitState) string { return s.violation }

func (followerCommitModel) visitRareCases(s followerCommitState, visit func(string)) {
	if first := s.terms[1]; first.log != 0 && s.committed == first.log && s.voters[first.leader].disk.log != first.log {
		visit(caseLeaderLacksEntry)
	}
}
