package history

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// Stall is the time that one client needed to get an answer, failed attempts included.
type Stall struct {
	// ClientIndex is distinct for each of the writers and readers.
	ClientIndex  int
	GatewayIndex int
	IsCommit     bool
	StartTime    time.Time
	Duration     time.Duration
}

// GatewayStalls holds the longest stalls of the clients of one gateway.
type GatewayStalls struct {
	Commit, Query time.Duration
}

// Add includes stall in the maximums.
func (s *GatewayStalls) Add(stall Stall) {
	if stall.IsCommit {
		s.Commit = max(s.Commit, stall.Duration)
	} else {
		s.Query = max(s.Query, stall.Duration)
	}
}

// Report describes a run.
type Report struct {
	CommitCount int
	// UnknownCommittedCount and UnknownAbortedCount count the transactions whose outcome a resolver had to find.
	UnknownCommittedCount, UnknownAbortedCount int
	CheckedReadCount                           int
	// SkippedReadCount counts the results that could not be checked, because an unknown outcome
	// around their time was resolved only after the retention had passed.
	SkippedReadCount int
	// OverBudgetReadCount counts the queries that failed with 53200 under a memory budget that their client had lowered.
	OverBudgetReadCount int
	// CheckedGrantCount counts the reads that followed a GRANT or REVOKE, and CheckedSequenceValueCount the results of nextval.
	CheckedGrantCount, CheckedSequenceValueCount int
	// VerificationCount counts the comparisons of all replicas that completed.
	VerificationCount int
	// CheckedIndexCount counts the comparisons of an index with its table.
	CheckedIndexCount int
	// CheckedMigrationCount counts the migrations after which the debits and credits were compared.
	CheckedMigrationCount int
	// CheckedRestoreCount counts the restores to a timestamp that were compared with the model.
	CheckedRestoreCount int
	// FeedChangeCount counts the checked changes of the change feed.
	FeedChangeCount int
	// ErrorCounts is indexed by SQLSTATE, or by "connection".
	ErrorCounts map[string]int
	// Stalls is indexed by gateway.
	Stalls []GatewayStalls
	// Violations holds the first few violations.
	Violations []Violation
}

func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d commits; of the unknown outcomes, %d committed and %d aborted\n", r.CommitCount, r.UnknownCommittedCount, r.UnknownAbortedCount)
	fmt.Fprintf(&text, "%d results checked, %d skipped, %d over a lowered budget; errors: %v\n", r.CheckedReadCount, r.SkippedReadCount, r.OverBudgetReadCount, r.ErrorCounts)
	fmt.Fprintf(&text, "%d indexes, %d migrations, %d restores, %d grants and %d sequence values checked; %d verifications of all replicas\n",
		r.CheckedIndexCount, r.CheckedMigrationCount, r.CheckedRestoreCount, r.CheckedGrantCount, r.CheckedSequenceValueCount, r.VerificationCount)
	if r.FeedChangeCount > 0 {
		fmt.Fprintf(&text, "%d changes of the change feed checked\n", r.FeedChangeCount)
	}
	for index, stalls := range r.Stalls {
		fmt.Fprintf(&text, "longest stall on gateway %d: commits %s, queries %s\n",
			index+1, stalls.Commit.Round(time.Millisecond), stalls.Query.Round(time.Millisecond))
	}
	fmt.Fprintf(&text, "%d violations\n", len(r.Violations))
	return text.String()
}

func (r *Report) joinViolations() (err error) {
	for _, violation := range r.Violations {
		err = errors.Join(err, violation)
	}
	return err
}
