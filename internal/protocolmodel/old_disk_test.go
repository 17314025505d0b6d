package protocolmodel

import (
	"slices"
	"testing"
)

const (
	needsEveryReport       rule = "a replica without a proof waits for the report of each voter that it had not fenced"
	abstainsInReportedTerm rule = "it casts no vote in a reported term"
	votesAtReportedLogEnd  rule = "it votes only for a log that reaches each reported log end"
	dropsFencedMessages    rule = "a node takes no message from a fenced peer"
	recordsBeforeUnfencing rule = "meta records a higher counter before a fence ends"
	recordsBeforeMarkerUse rule = "meta records a higher counter before a disk with a shutdown marker is used"
	comparesSyncCount      rule = "the disk must have reached the shared-memory sync counter"
	persistsRecovery       rule = "an unfinished recovery survives a restart with a proof"
)

// Replica 0 is the one whose disk is rolled back. It may fence replica 1.
const (
	restored, fenceable = 0, 1
	diskModelVoterCount = 3
	diskModelMaxTerm    = 2
)

// shortLog holds the term of each entry, and 0 after its end. A leader appends one entry in its term.
type shortLog [diskModelMaxTerm]uint8

func (l shortLog) getLength() (length int) {
	for length < len(l) && l[length] != 0 {
		length++
	}
	return length
}

// getLastTerm orders logs, because no term has two entries.
func (l shortLog) getLastTerm() uint8 { return slices.Max(l[:]) }

func (l shortLog) hasPrefix(prefix shortLog) bool {
	return string(l[:prefix.getLength()]) == string(prefix[:prefix.getLength()])
}

// voterState is a replica's durable Raft state. Elections are atomic, so a replica has voted in its term.
type voterState struct {
	term uint8
	log  shortLog
}

// diskRecords is what the restored replica's disk holds besides voterState.
type diskRecords struct {
	isFenced, hasShutdownMarker bool
	// isRecovering is set until the log has reached the reported ends. isExempt waives the report of fenceable.
	isRecovering, isExempt bool
}

type diskCopy struct {
	exists  bool
	voter   voterState
	records diskRecords
	// isRefused means that meta has recorded a higher counter since the copy.
	isRefused bool
}

// processState is the memory of the restored replica.
type processState struct {
	isRunning, isWaiting bool
	// dropsMessages is the fence in memory.
	dropsMessages bool
	hasReport     [diskModelVoterCount]bool
	// reportedTerm and reportedLastTerm are the maximums over the reports.
	reportedTerm, reportedLastTerm uint8
}

type oldDiskState struct {
	voters   [diskModelVoterCount]voterState
	isLeader [diskModelVoterCount]bool
	records  diskRecords
	process  processState
	copy     diskCopy
	// hasSyncCounter is false after a reboot. isBehindSyncCounter means that the disk has a lower sync count than the sync counter.
	hasSyncCounter, isBehindSyncCounter bool

	// The rest is history.
	committed     shortLog
	hasLeader     [diskModelMaxTerm + 1]bool
	hasRolledBack bool
	violation     string
}

// oldDiskModel has no notion of time or reachability: a step that needs a peer may be delayed forever.
type oldDiskModel struct{ removed rule }

func (oldDiskModel) getInitialState() oldDiskState {
	return oldDiskState{process: processState{isRunning: true}, hasSyncCounter: true}
}

func (m oldDiskModel) canExchange(s oldDiskState, first, second int) bool {
	if first != restored && second != restored {
		return true
	}
	isFenced := s.process.dropsMessages && first+second == restored+fenceable && m.removed != dropsFencedMessages
	return s.process.isRunning && !s.process.isWaiting && !isFenced
}

func (m oldDiskModel) visitSuccessors(s oldDiskState, visit func(step, oldDiskState)) {
	for first := range diskModelVoterCount {
		for second := range diskModelVoterCount {
			if first != second && m.canExchange(s, first, second) {
				m.visitElection(s, first, second, visit)
				m.visitReplication(s, first, second, visit)
			}
		}
	}
	if !s.copy.exists && !s.hasRolledBack {
		next := s
		next.copy = diskCopy{exists: true, voter: s.voters[restored], records: s.records}
		visit(newStep("copy the disk"), next)
	}
	if s.process.isRunning {
		m.visitFence(s, visit)
		m.visitRecovery(s, visit)
		m.visitStop(s, visit)
	} else {
		m.visitStart(s, visit)
	}
}

func (m oldDiskModel) visitElection(s oldDiskState, candidate, voter int, visit func(step, oldDiskState)) {
	log, term := s.voters[candidate].log, s.voters[candidate].term+1
	isBelowReport := (candidate == restored || voter == restored) && log.getLastTerm() < s.process.reportedLastTerm
	if term > diskModelMaxTerm || isBelowReport && m.removed != votesAtReportedLogEnd {
		return
	}
	s.voters[candidate].term, s.isLeader[candidate] = term, false
	visit(newStep("lose an election", candidate), s)
	if term <= s.voters[voter].term || log.getLastTerm() < s.voters[voter].log.getLastTerm() {
		return
	}
	if s.hasLeader[term] {
		s.violation = "a term has two leaders"
	} else if !log.hasPrefix(s.committed) && term > s.committed.getLastTerm() {
		s.violation = "a leader lacks a committed entry"
	}
	s.voters[candidate].log[log.getLength()], s.voters[voter].term = term, term
	s.isLeader[candidate], s.isLeader[voter], s.hasLeader[term] = true, false, true
	visit(newStep("elect", candidate, voter), s)
}

func (oldDiskModel) visitReplication(s oldDiskState, leader, follower int, visit func(step, oldDiskState)) {
	if !s.isLeader[leader] || s.voters[follower].term > s.voters[leader].term {
		return
	}
	s.voters[follower], s.isLeader[follower] = s.voters[leader], false
	if log := s.voters[leader].log; log.hasPrefix(s.committed) {
		s.committed = log
	} else if !s.committed.hasPrefix(log) {
		s.violation = "the committed logs diverge"
	}
	visit(newStep("commit", leader, follower), s)
}

func (m oldDiskModel) visitFence(s oldDiskState, visit func(step, oldDiskState)) {
	switch {
	case !s.process.dropsMessages:
		s.process.dropsMessages, s.records.isFenced = true, true
		visit(newStep("fence"), s)
	case s.records.isFenced:
		s.records.isFenced = false
		visit(newStep("delete the fence's record"), s)
	default:
		s.process.dropsMessages = false
		s.copy.isRefused = s.copy.isRefused || s.copy.exists && m.removed != recordsBeforeUnfencing
		visit(newStep("record the counter and end the fence"), s)
	}
}

func (m oldDiskModel) visitRecovery(s oldDiskState, visit func(step, oldDiskState)) {
	process := &s.process
	if !process.isWaiting {
		if s.records.isRecovering && s.voters[restored].log.getLastTerm() >= process.reportedLastTerm {
			s.records.isRecovering, s.records.isExempt, process.reportedLastTerm = false, false, 0
			visit(newStep("end the recovery"), s)
		}
		return
	}
	isComplete := true
	for peer := restored + 1; peer < diskModelVoterCount; peer++ {
		if process.hasReport[peer] || peer == fenceable && s.records.isExempt {
			continue
		}
		isComplete = isComplete && peer == fenceable && m.removed == needsEveryReport
		next := s
		next.process.hasReport[peer] = true
		next.process.reportedTerm = max(process.reportedTerm, s.voters[peer].term)
		next.process.reportedLastTerm = max(process.reportedLastTerm, s.voters[peer].log.getLastTerm())
		visit(newStep("report", peer), next)
	}
	if isComplete {
		if m.removed != abstainsInReportedTerm {
			s.voters[restored].term = max(s.voters[restored].term, process.reportedTerm)
		}
		*process = processState{isRunning: true, dropsMessages: process.dropsMessages, reportedLastTerm: process.reportedLastTerm}
		visit(newStep("adopt the reports"), s)
	}
}

func (oldDiskModel) visitStop(s oldDiskState, visit func(step, oldDiskState)) {
	s.process, s.isLeader[restored] = processState{}, false
	visit(newStep("crash"), s)
	s.records.hasShutdownMarker = true
	visit(newStep("stop cleanly"), s)
}

func (m oldDiskModel) visitStart(s oldDiskState, visit func(step, oldDiskState)) {
	rebooted := s
	rebooted.hasSyncCounter, rebooted.isBehindSyncCounter = false, false
	visit(newStep("reboot"), rebooted)
	// A node whose copy meta refuses never uses its ID again.
	if s.copy.exists && !s.copy.isRefused {
		next := s
		next.isBehindSyncCounter = s.hasSyncCounter && (s.voters[restored] != s.copy.voter || s.records != s.copy.records)
		next.voters[restored], next.records, next.copy, next.hasRolledBack = s.copy.voter, s.copy.records, diskCopy{}, true
		visit(newStep("restore the copy"), next)
	}

	records := &s.records
	if hasProof := records.hasShutdownMarker || s.hasSyncCounter && (!s.isBehindSyncCounter || m.removed == comparesSyncCount); !hasProof {
		records.isRecovering, records.isExempt = true, records.isFenced && (records.isExempt || !records.isRecovering)
	} else if m.removed == persistsRecovery {
		records.isRecovering, records.isExempt = false, false
	}
	s.copy.isRefused = s.copy.isRefused || s.copy.exists && m.removed != recordsBeforeMarkerUse
	records.hasShutdownMarker, s.hasSyncCounter, s.isBehindSyncCounter = false, true, false
	s.process = processState{isRunning: true, isWaiting: records.isRecovering, dropsMessages: records.isFenced}
	visit(newStep("start"), s)
}

func (oldDiskModel) findViolation(s oldDiskState) string { return s.violation }

func (oldDiskModel) visitRareCases(s oldDiskState, visit func(string)) {
	if s.hasRolledBack && s.process.isRunning && !s.voters[restored].log.hasPrefix(s.committed) && !s.process.isWaiting {
		if visit("an old disk votes"); s.records.isExempt {
			visit("an old disk votes without a report of its fenced peer")
		}
	}
}

func TestOldDisk(t *testing.T) {
	checkScenarios(t, []scenario[oldDiskState]{{
		name:      "one replica of three returns with any earlier copy",
		newModel:  func(removed rule) model[oldDiskState] { return oldDiskModel{removed} },
		rareCases: []string{"an old disk votes", "an old disk votes without a report of its fenced peer"},
		neededRules: []rule{
			needsEveryReport, abstainsInReportedTerm, votesAtReportedLogEnd, dropsFencedMessages,
			recordsBeforeUnfencing, recordsBeforeMarkerUse, comparesSyncCount, persistsRecovery,
		},
	}})
}
