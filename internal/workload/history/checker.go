package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tessel/internal/protocol"
)

// ViolationKind names the broken rule.
type ViolationKind string

// The kinds of violation.
const (
	// WrongResult is a result that differs from the model at its timestamp (P1, P3, P4, P6).
	WrongResult ViolationKind = "wrong result"
	// StaleTimestamp is an operation that precedes a commit which it had to follow (P2).
	StaleTimestamp ViolationKind = "stale timestamp"
	// LostUpdate is a commit over a change that the transaction had not seen.
	LostUpdate ViolationKind = "lost update"
	// WrongOutcome is a commit that is missing after its acknowledgement, or has an impossible time (P3, P5).
	WrongOutcome ViolationKind = "wrong outcome"
	// ExpiredLock is a lock that outlived its bound (P5).
	ExpiredLock ViolationKind = "expired lock"
	// InconsistentSchema is a valid index or constraint that disagrees with the rows of its table.
	InconsistentSchema ViolationKind = "inconsistent schema"
	// WrongPrivilege is a statement that contradicts an acknowledged GRANT or REVOKE.
	WrongPrivilege ViolationKind = "wrong privilege"
	// WrongSequenceValue is a value that was returned before, or is below one that any gateway had returned before the request.
	WrongSequenceValue ViolationKind = "wrong sequence value"
	// DivergentCopy is a replica or a segment that differs from the other copies of its rows.
	DivergentCopy ViolationKind = "divergent copy"
	// WrongChange is a message of a change feed that a subscriber could not apply, or that leaves its copy different from the table.
	WrongChange ViolationKind = "wrong change"
	// UnexpectedError is an error that no fault explains.
	UnexpectedError ViolationKind = "unexpected error"
)

// Violation is a broken promise.
type Violation struct {
	Kind    ViolationKind
	Message string
}

func (v Violation) Error() string { return string(v.Kind) + ": " + v.Message }

func newViolation(kind ViolationKind, format string, arguments ...any) Violation {
	return Violation{Kind: kind, Message: fmt.Sprintf(format, arguments...)}
}

// commitEvent is a committed transaction. Times of type time.Duration count from the start of the run.
type commitEvent struct {
	transactionID int64
	description   string
	startTime     time.Duration
	// ackTime is 0 if the client got no acknowledgement.
	ackTime time.Duration
	// snapshotTS is 0 unless the transaction was promised first-committer-wins.
	snapshotTS protocol.Timestamp
	commitTS   protocol.Timestamp
	mutations  []mutation
	// quotaChange and balanceChange are increments of history_quota.
	quotaChange, balanceChange int64
	// gapStart is not 0 if garbage collection has removed the evidence of the commit's time, which is
	// from gapStart to commitTS. The mutations then set its rows to what the server showed at commitTS.
	gapStart protocol.Timestamp
}

// readEvent is the result of a query.
type readEvent struct {
	description string
	// freshTime is the time before which all acknowledged commits must be visible.
	freshTime time.Duration
	readTS    protocol.Timestamp
	// ownMutations are the earlier writes of the query's transaction.
	ownMutations []mutation
	query        query
	result       []tuple
}

// checker replays events in timestamp order.
type checker struct {
	model       *model
	lastCommits map[int64]rowCommit
	// All events below checkedTS have been checked. commits and reads hold the others.
	checkedTS protocol.Timestamp
	commits   []commitEvent
	reads     []readEvent
	refusals  []refusalEvent
	// freshest is the checked operation with the latest freshTime.
	freshest readEvent

	checkedReadCount, skippedReadCount int
	report                             func(Violation)
}

func newChecker(report func(Violation)) *checker {
	return &checker{model: newModel(), lastCommits: map[int64]rowCommit{}, report: report}
}

func (c *checker) addCommit(commit commitEvent) {
	c.checkNotPassed(commit.description, commit.commitTS)
	c.commits = append(c.commits, commit)
}

func (c *checker) addRead(read readEvent) {
	if c.checkNotPassed(read.description, read.readTS) {
		c.reads = append(c.reads, read)
	}
}

func (c *checker) checkNotPassed(description string, timestamp protocol.Timestamp) bool {
	if timestamp < c.checkedTS {
		c.report(newViolation(StaleTimestamp, "%s has timestamp %d, below the acknowledged commit at %d", description, timestamp, c.checkedTS))
	}
	return timestamp >= c.checkedTS
}

// advance checks the events below limit. No later event may be below it.
func (c *checker) advance(limit protocol.Timestamp) {
	slices.SortStableFunc(c.commits, func(a, b commitEvent) int { return cmp.Compare(a.commitTS, b.commitTS) })
	slices.SortStableFunc(c.reads, func(a, b readEvent) int { return cmp.Compare(a.readTS, b.readTS) })
	gaps := slices.DeleteFunc(slices.Clone(c.commits), func(commit commitEvent) bool { return commit.gapStart == 0 })
	isInGap := func(timestamp protocol.Timestamp) bool {
		return slices.ContainsFunc(gaps, func(gap commitEvent) bool { return gap.gapStart <= timestamp && timestamp <= gap.commitTS })
	}
	commits, reads := c.commits, c.reads
	for {
		next := limit
		if len(commits) > 0 {
			next = min(next, commits[0].commitTS)
		}
		for ; len(reads) > 0 && reads[0].readTS < next; reads = reads[1:] {
			c.checkRead(reads[0], isInGap(reads[0].readTS))
		}
		if next == limit {
			break
		}
		count := 1
		for count < len(commits) && commits[count].commitTS == next {
			count++
		}
		c.applyCommits(commits[:count], isInGap(next))
		commits = commits[count:]
	}
	c.commits, c.reads = slices.Delete(c.commits, 0, len(c.commits)-len(commits)), slices.Delete(c.reads, 0, len(c.reads)-len(reads))
	c.checkedTS = max(c.checkedTS, limit)
}

// The order of mutations that share a commit timestamp.
const (
	phaseExclusive = iota
	phaseIncrement
	phaseGapEnd
	phaseCount
)

func getPhase(commit commitEvent, change mutation) int {
	switch {
	case commit.gapStart != 0:
		return phaseGapEnd
	case change.kind == mutationIncrement:
		return phaseIncrement
	default:
		return phaseExclusive
	}
}

// applyCommits applies the commits of one timestamp.
func (c *checker) applyCommits(commits []commitEvent, isInGap bool) {
	c.checkRefusals(commits, isInGap)
	for _, commit := range commits {
		c.checkCommitTime(commit)
	}
	for phase := range phaseCount {
		for _, commit := range commits {
			for _, change := range commit.mutations {
				if getPhase(commit, change) == phase {
					c.applyMutation(commit, change, isInGap)
				}
			}
		}
	}
	for _, commit := range commits {
		c.model.markerCount, c.model.markerSum = c.model.markerCount+1, c.model.markerSum+commit.transactionID
		c.model.quota, c.model.balance = c.model.quota+commit.quotaChange, c.model.balance+commit.balanceChange
		c.recordFreshness(readEvent{description: commit.description, freshTime: commit.startTime, readTS: commit.commitTS})
	}
	if quota := c.model.quota; !isQuotaInRange(quota) && !isInGap {
		c.report(newViolation(WrongOutcome, "%s committed at %d, although the quota became %d", commits[0].description, commits[0].commitTS, quota))
	}
	if balance := c.model.balance; !isBalanceInRange(balance) && !isInGap {
		c.report(newViolation(WrongOutcome, "%s committed at %d, although the balance became %d", commits[0].description, commits[0].commitTS, balance))
	}
}

func (c *checker) checkCommitTime(commit commitEvent) {
	if commit.commitTS <= commit.snapshotTS {
		c.report(newViolation(WrongOutcome, "%s committed at %d, but read at %d", commit.description, commit.commitTS, commit.snapshotTS))
	}
	if commit.gapStart == 0 && commit.ackTime != 0 && commit.ackTime < c.freshest.freshTime {
		c.report(newViolation(StaleTimestamp, "%s has timestamp %d, but %s committed at %d and was acknowledged %s before that operation's freshness limit",
			c.freshest.description, c.freshest.readTS, commit.description, commit.commitTS, c.freshest.freshTime-commit.ackTime))
	}
}

func (c *checker) applyMutation(commit commitEvent, change mutation, isInGap bool) {
	id := change.row.id
	last := c.lastCommits[id]
	if isValid := c.model.apply(change); !isValid && !isInGap {
		c.report(newViolation(LostUpdate, "%s committed the %s of row %d at %d, which contradicts the row's state after transaction %d at %d",
			commit.description, change.kind, id, commit.commitTS, last.transactionID, last.commitTS))
	}
	if commit.gapStart != 0 || last.transactionID == commit.transactionID {
		return
	}
	if commit.snapshotTS != 0 && last.commitTS > commit.snapshotTS {
		c.report(newViolation(LostUpdate, "%s read at %d and wrote row %d at %d, but transaction %d wrote that row at %d",
			commit.description, commit.snapshotTS, id, commit.commitTS, last.transactionID, last.commitTS))
	}
	c.lastCommits[id] = rowCommit{transactionID: commit.transactionID, commitTS: commit.commitTS}
}

func (c *checker) recordFreshness(read readEvent) {
	if read.freshTime > c.freshest.freshTime {
		c.freshest = read
	}
}

func (c *checker) checkRead(read readEvent, isInGap bool) {
	c.recordFreshness(read)
	if isInGap {
		c.skippedReadCount++
		return
	}
	c.checkedReadCount++
	expected := read.query.evaluate(c.model.withMutations(read.ownMutations))
	if read.query.isUnordered {
		slices.SortFunc(read.result, compareFirstColumns)
	}
	if !slices.Equal(expected, read.result) {
		c.report(newViolation(WrongResult, "%s at %d: %s: %s", read.description, read.readTS, read.query, c.describeDifference(expected, read.result)))
	}
}

func (c *checker) describeDifference(expected, actual []tuple) string {
	index := 0
	for index < min(len(expected), len(actual)) && expected[index] == actual[index] {
		index++
	}
	describeTuple := func(tuples []tuple) string {
		if index == len(tuples) {
			return "the end"
		}
		id := tuples[index].numbers[0]
		if last, isWritten := c.lastCommits[id]; isWritten {
			return fmt.Sprintf("%s (transaction %d last wrote row %d, at %d)", tuples[index], last.transactionID, id, last.commitTS)
		}
		return tuples[index].String()
	}
	return fmt.Sprintf("expected %d rows and got %d; at index %d, expected %s and got %s",
		len(expected), len(actual), index, describeTuple(expected), describeTuple(actual))
}
