package commit

import (
	"context"
	"errors"
	"slices"
	"sync"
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
// at most once, and as late as it can: readers wait for the command from then on.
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

	mutex sync.Mutex
	// storeIDs has the stores that were sent a prewrite, possibly more than once.
	storeIDs []uint64
}

// NewPrewrite returns a prewrite without mutations.
func (c *Committer) NewPrewrite() *protocol.Prewrite {
	return &protocol.Prewrite{
		StartTs:    uint64(c.StartTS),
		PrimaryKey: c.PrimaryKey,
		ExpiryTs:   uint64(c.StartTS.Add(time.Since(c.StartTime) + timeouts.LockTTL)),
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

// Commit records decision. It has committed if err is nil, and may have if that is an *UnknownOutcomeError.
// After ErrNotSent the outcome is unchanged, and after any other error it is closed. Locks in resolvedSpan need no resolution for it.
func (c *Committer) Commit(ctx context.Context, decision Decision) (recorded mvcc.Outcome, resolvedSpan keys.Span, err error) {
	defer ObserveSince(c.Coordinator.Metrics.outcomeSeconds, time.Now())
	recorded, resolvedSpan, commitErr := c.commitPrimary(ctx, decision)
	if errors.Is(commitErr, ErrNotSent) {
		return mvcc.Outcome{}, keys.Span{}, commitErr
	} else if commitErr != nil {
		// The commit may have been applied. The rollback returns whichever outcome came first.
		if recorded, err = c.RollBack(ctx); err != nil {
			return mvcc.Outcome{}, keys.Span{}, &UnknownOutcomeError{Cause: commitErr}
		}
	}
	if !recorded.IsDecided() && !decision.isCommittedIn(recorded) {
		return recorded, keys.Span{}, &UnknownOutcomeError{Cause: &SnapshotTooOldError{Timestamp: c.StartTS}}
	}
	if c.Coordinator.Outcomes.Add(c.StartTS, recorded); c.Progress != nil {
		c.Progress.FinishDecision(recorded)
	}
	switch {
	case decision.isCommittedIn(recorded):
		return recorded, resolvedSpan, nil
	case commitErr != nil:
		return recorded, keys.Span{}, commitErr
	default:
		return recorded, keys.Span{}, &KeyFailure{Status: mvcc.StatusRolledBack}
	}
}

// commitPrimary fails with ErrNotSent only if it has sent no command.
func (c *Committer) commitPrimary(ctx context.Context, decision Decision) (mvcc.Outcome, keys.Span, error) {
	send := c.SendCommit
	for oracleCommitTS := decision.OracleCommitTS; ; send = nil {
		commit := &protocol.Commit{
			Transaction: c.Ref(), CommitTs: uint64(oracleCommitTS), Members: []byte(decision.Members), ExcludedMembers: []byte(decision.Excluded),
		}
		if decision.Check != nil {
			commit.MaxCommitTs = uint64(oracleCommitTS.Add(timeouts.CommitCheckValidity))
		}
		if send == nil {
			send = c.sendAtOnce
		}
		recorded, resolvedSpan, err := send(ctx, c.Transaction, func() *protocol.Command {
			if c.Progress != nil {
				commit.CommitTs = uint64(c.Progress.BeginDecision(protocol.Timestamp(commit.CommitTs)))
			}
			return &protocol.Command{Operation: &protocol.Command_Commit{Commit: commit}}
		})
		if err != nil || recorded.Status != mvcc.StatusPending || decision.isCommittedIn(recorded) {
			return recorded, resolvedSpan, err
		}
		if oracleCommitTS, err = c.Coordinator.Meta.GetTimestamp(ctx); err == nil {
			err = decision.Check(ctx, oracleCommitTS)
		}
		if err != nil {
			return mvcc.Outcome{}, keys.Span{}, err
		}
	}
}

// sendAtOnce is the default SendFunc.
func (c *Committer) sendAtOnce(ctx context.Context, transaction mvcc.Transaction, buildCommand func() *protocol.Command) (mvcc.Outcome, keys.Span, error) {
	return c.Coordinator.Commands.SendToPrimary(ctx, transaction, buildCommand())
}

// RollBack records a rollback unless there is an outcome, even if ctx has ended. The record also lets
// others remove at once a lock whose prewrite is still in flight.
func (c *Committer) RollBack(ctx context.Context) (mvcc.Outcome, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), RollbackTimeout)
	defer cancel()
	recorded, _, err := c.Coordinator.Commands.SendToPrimary(ctx, c.Transaction, command.NewRollback(c.Transaction, 0))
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
