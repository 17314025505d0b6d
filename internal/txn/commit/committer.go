package commit

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/timeouts"
	"tessel/internal/txn/command"
	"tessel/internal/txn/outcome"
)

// RollbackTimeout bounds the attempt to record the outcome of a failed commit.
const RollbackTimeout = time.Second

// ErrNotSent is the error of a SendFunc whose command has certainly not left the node.
var ErrNotSent = errors.New("the commit was not sent")

// SendFunc runs a command in the region of the transaction's primary key, whose span it also returns. It calls buildCommand
// for each attempt, and as late as it can: readers wait for the command from then on.
type SendFunc func(ctx context.Context, transaction mvcc.Transaction, buildCommand func() *protocol.Command) (mvcc.Outcome, keys.Span, error)

// Decision commits a transaction, or some members of a batch.
type Decision struct {
	// OracleCommitTS must have been requested after the prewrites of those members were acknowledged. Otherwise a reader
	// above it could pass a key whose lock is still on its way.
	OracleCommitTS protocol.Timestamp
	// Members and Excluded are those of protocol.Commit.
	Members, Excluded mvcc.MemberSet
	// Check, if not nil, has passed at OracleCommitTS. It is repeated at a new timestamp if that result expires.
	Check Check
	// CheckResend, if not nil, precedes each repetition of an unanswered command. After an error, a rollback is sent instead.
	CheckResend func() error
}

// isCommittedIn reports whether recorded has the decision.
func (d Decision) isCommittedIn(recorded mvcc.Outcome) bool {
	if d.Members == "" {
		return recorded.Status == mvcc.StatusCommitted
	}
	return recorded.Decisions.Contains(d.Members)
}

// Committer keeps the locks of one physical transaction alive, and decides its outcome.
type Committer struct {
	mvcc.Transaction
	Coordinator *Coordinator
	Priority    protocol.Timestamp
	// StartTime is that of the attempt that has supplied StartTS.
	StartTime time.Time
	// Tick is that of the transaction's batch, or 0.
	Tick time.Duration
	// Progress, if not nil, tells readers about the decisions.
	Progress *outcome.Progress
	// SendCommit, if not nil, replaces command.Client.SendToPrimary for the commit commands.
	SendCommit SendFunc

	// lastReading is nil until the transaction is old enough to ask the oracle for the time.
	lastReading atomic.Pointer[oracleReading]

	mutex sync.Mutex
	// storeIDs has the stores that were sent a prewrite, possibly more than once.
	storeIDs []uint64
}

// NewPrewrite returns a prewrite without mutations.
func (c *Committer) NewPrewrite() *protocol.Prewrite {
	return &protocol.Prewrite{
		StartTs:    uint64(c.StartTS),
		PrimaryKey: c.PrimaryKey,
		ExpiryTs:   uint64(c.estimateCurrentTS().Add(timeouts.LockTTL)),
		Priority:   uint64(c.Priority),
	}
}

// AddStores records the stores that are sent a prewrite.
func (c *Committer) AddStores(ids ...uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.storeIDs = append(c.storeIDs, ids...)
}

// NotifyStores sends the outcome to the stores that may have locks.
func (c *Committer) NotifyStores(resolution *protocol.Resolution) { c.sendNotice(resolution, c.Tick) }

// sendNotice may wait a few ticks to share a request. With a nil resolution, it tells the stores that the transaction lives.
func (c *Committer) sendNotice(resolution *protocol.Resolution, tick time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slices.Sort(c.storeIDs)
	c.storeIDs = slices.Compact(c.storeIDs)
	c.Coordinator.Links.Notify(&protocol.ForwardedNotice{StoreIds: c.storeIDs, Outcome: resolution, LiveStartTs: uint64(c.StartTS), TickNanoseconds: int64(tick)})
}

// Commit records decision. It has committed if err is nil. It may have if that is an *UnknownOutcomeError, which each later read settles.
// After ErrNotSent the outcome is unchanged, and after any other error it is closed. Locks in resolvedSpan need no resolution for it.
func (c *Committer) Commit(ctx context.Context, decision Decision) (recorded mvcc.Outcome, resolvedSpan keys.Span, err error) {
	defer ObserveSince(c.Coordinator.Metrics.outcomeSeconds, time.Now())
	sender := &decisionSender{Decision: decision, committer: c}
	recorded, resolvedSpan, commitErr := sender.send(ctx)
	if errors.Is(commitErr, ErrNotSent) {
		return mvcc.Outcome{}, keys.Span{}, commitErr
	} else if commitErr != nil {
		// The commit may have been applied. The rollback returns whichever outcome came first.
		if recorded, err = c.rollBackUntilPassed(sender.limit); err != nil {
			return mvcc.Outcome{}, keys.Span{}, &UnknownOutcomeError{Cause: commitErr}
		}
	}
	if !recorded.IsDecided() && !decision.isCommittedIn(recorded) {
		return recorded, keys.Span{}, &UnknownOutcomeError{Cause: &SnapshotTooOldError{Timestamp: c.StartTS}}
	}
	if c.Coordinator.Outcomes.Add(c.StartTS, recorded); c.Progress != nil {
		c.Progress.FinishDecision(recorded)
	}
	if decision.isCommittedIn(recorded) {
		return recorded, resolvedSpan, nil
	}
	return recorded, keys.Span{}, cmp.Or[error](sender.refusal, commitErr, &KeyFailure{Status: mvcc.StatusRolledBack})
}

// RollBack records a rollback unless there is an outcome, even if ctx has ended. The record also lets
// others remove at once a lock whose prewrite is still in flight.
func (c *Committer) RollBack(ctx context.Context) (mvcc.Outcome, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), RollbackTimeout)
	defer cancel()
	return c.sendRollback(ctx)
}

// rollBackUntilPassed is RollBack after a commit command with limit. It fails only once the oracle has passed that.
func (c *Committer) rollBackUntilPassed(limit Limit) (mvcc.Outcome, error) {
	ctx, cancel := c.Coordinator.WatchLimit(limit)
	defer cancel()
	recorded, err := c.sendRollback(ctx)
	if err != nil {
		<-ctx.Done()
	}
	return recorded, err
}

func (c *Committer) sendRollback(ctx context.Context) (mvcc.Outcome, error) {
	recorded, _, err := c.Coordinator.Commands.SendToPrimary(ctx, c.Transaction, func() *protocol.Command { return command.NewRollback(c.Transaction, 0) })
	return recorded, err
}

// AppendMutations appends the encoding of mutations to encoded.
func AppendMutations(encoded []byte, mutations []mvcc.Mutation) []byte {
	sizeBytes := 0
	for i := range mutations {
		sizeBytes += mutations[i].GetEncodedSize()
	}
	encoded = slices.Grow(encoded, sizeBytes)
	for i := range mutations {
		encoded = mvcc.AppendMutation(encoded, mutations[i])
	}
	return encoded
}

// GetMutationKey returns the key of mutation.
func GetMutationKey(mutation mvcc.Mutation) keys.Key { return mutation.Key }
