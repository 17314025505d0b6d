package commit

import (
	"context"
	"slices"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/timeouts"
	"tessel/internal/txn/command"
)

// RollbackTimeout bounds the attempt to record the outcome of a failed commit.
const RollbackTimeout = time.Second

// Committer keeps the locks of one physical transaction alive, and decides its outcome.
type Committer struct {
	mvcc.Transaction
	Coordinator *Coordinator
	Priority    protocol.Timestamp
	// StartTime is that of the attempt that has supplied StartTS.
	StartTime time.Time
	// Tick is that of the transaction's batch, or 0.
	Tick time.Duration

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
func (c *Committer) NotifyStores(outcome *protocol.Resolution) { c.sendNotice(outcome, c.Tick) }

// sendNotice may wait a few ticks to share a request. With a nil outcome, it tells the stores that the transaction lives.
func (c *Committer) sendNotice(outcome *protocol.Resolution, tick time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slices.Sort(c.storeIDs)
	c.storeIDs = slices.Compact(c.storeIDs)
	c.Coordinator.Links.Notify(&protocol.ForwardedNotice{StoreIds: c.storeIDs, Outcome: outcome, LiveStartTs: uint64(c.StartTS), TickNanoseconds: int64(tick)})
}

// Commit records that the transaction has committed without the excluded members. oracleCommitTS must have been
// requested after the prewrites of all other members were acknowledged. Otherwise a reader above it could
// pass a key whose lock is still on its way.
//
// check, if not nil, has passed at oracleCommitTS. It is repeated at a new timestamp if that result expires.
//
// The outcome is decided unless err is an *UnknownOutcomeError, and is a commit if err is nil. Locks in
// resolvedSpan need no resolution.
func (c *Committer) Commit(
	ctx context.Context, oracleCommitTS protocol.Timestamp, excluded mvcc.MemberSet, check Check,
) (outcome mvcc.Outcome, resolvedSpan keys.Span, err error) {
	defer ObserveSince(c.Coordinator.Metrics.outcomeSeconds, time.Now())
	outcome, resolvedSpan, commitErr := c.commitPrimary(ctx, oracleCommitTS, excluded, check)
	if commitErr != nil {
		// The commit may have been applied. The rollback returns whichever outcome came first.
		if outcome, err = c.RollBack(ctx); err != nil {
			return mvcc.Outcome{}, keys.Span{}, &UnknownOutcomeError{Cause: commitErr}
		}
	}
	c.Coordinator.Outcomes.Add(c.StartTS, outcome)
	switch {
	case !outcome.IsDecided():
		return outcome, keys.Span{}, &UnknownOutcomeError{Cause: &SnapshotTooOldError{Timestamp: c.StartTS}}
	case outcome.Status == mvcc.StatusCommitted:
		return outcome, resolvedSpan, nil
	case commitErr != nil:
		return outcome, keys.Span{}, commitErr
	default:
		return outcome, keys.Span{}, &KeyFailure{Status: mvcc.StatusRolledBack}
	}
}

func (c *Committer) commitPrimary(
	ctx context.Context, oracleCommitTS protocol.Timestamp, excluded mvcc.MemberSet, check Check,
) (mvcc.Outcome, keys.Span, error) {
	for {
		commit := &protocol.Commit{Transaction: c.Ref(), CommitTs: uint64(oracleCommitTS), ExcludedMembers: []byte(excluded)}
		if check != nil {
			commit.MaxCommitTs = uint64(oracleCommitTS.Add(timeouts.CommitCheckValidity))
		}
		outcome, resolvedSpan, err := c.Coordinator.Commands.SendToPrimary(ctx, c.Transaction,
			&protocol.Command{Operation: &protocol.Command_Commit{Commit: commit}})
		if err != nil || outcome.Status != mvcc.StatusPending {
			return outcome, resolvedSpan, err
		}
		if oracleCommitTS, err = c.Coordinator.Meta.GetTimestamp(ctx); err == nil {
			err = check(ctx, oracleCommitTS)
		}
		if err != nil {
			return mvcc.Outcome{}, keys.Span{}, err
		}
	}
}

// RollBack records a rollback unless there is an outcome, even if ctx has ended. The record also lets
// others remove at once a lock whose prewrite is still in flight.
func (c *Committer) RollBack(ctx context.Context) (mvcc.Outcome, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), RollbackTimeout)
	defer cancel()
	outcome, _, err := c.Coordinator.Commands.SendToPrimary(ctx, c.Transaction, command.NewRollback(c.Transaction, 0))
	return outcome, err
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
