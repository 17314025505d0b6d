package batch

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/txn/commit"
)

// Request describes a small transaction that commits in a batch.
type Request struct {
	// Start becomes that of the batch if it is the newest usable one.
	Start commit.Start
	// Priority is the start_ts of the transaction's first attempt.
	Priority protocol.Timestamp
	// EarlierOutcomes has those of the attempts in which the transaction has not committed, oldest first.
	EarlierOutcomes []*protocol.Resolution
	ProcessID       uint32
	// Mutations is in key order and not empty.
	Mutations []mvcc.Mutation
	SizeBytes int
	// BeforeCommit may be nil.
	BeforeCommit commit.Check
	// IsUrgent gives the transaction a batch of its own, at once, if its stores have room and few such batches are running.
	IsUrgent bool
}

// member is a Request in its batch.
type member struct {
	Request
	ctx       context.Context
	queueTime time.Time
	// limit is that of the last commit command that may include the member. It does not change after ctx has ended.
	limitMutex sync.Mutex
	limit      commit.Limit

	// The rest belongs to the queue and then to the batch, until that closes done.
	done chan struct{}
	// regions has the region of each mutation at routeTime, or nil.
	regions   []*routing.Region
	routeTime time.Time
	// Waiting members get credits in order of rank, and then of sequence, which is the order of arrival.
	rank, sequence uint64
	// The mutation at blockedIndex is the one for which the member has last lacked credits.
	blockedIndex int
	// hasChangedQueue is set once the member has had its turn at one store while another was full. Two overloaded stores rarely have
	// room at the same time, so at its next turn it may overdraw the windows of the others, unless their latest grants have done so.
	hasChangedQueue bool
	// In a Lane, each mutation stands for the rows of one region, which hold regionCredits of the grants.
	regionCredits []int
	grants        grantSet
	index         uint32
	// The member is settled at settleTime, when the answer of lastStoreID brings pendingKeyCount to 0. Until then the batch's mutex guards it.
	pendingKeyCount int
	settleTime      time.Time
	lastStoreID     protocol.NodeID
	// err excludes the member from the commit.
	err error
	// hasSeveralFailures is set if err does not name the only key that is not locked.
	hasSeveralFailures bool
	commitTS           protocol.Timestamp
	// outcome is what the batch knew when it finished the member, or nil.
	outcome *protocol.Resolution
}

func (m *member) findRegions(routes *routing.Table, now time.Time) {
	m.regions, m.routeTime = slices.Grow(m.regions[:0], len(m.Mutations)), now
	var region *routing.Region
	for i := range m.Mutations {
		if key := m.Mutations[i].Key; region == nil || !region.Span.ContainsKey(key) {
			region = routes.Find(key)
		}
		m.regions = append(m.regions, region)
	}
}

// claim reports whether a commit command with limit may include the member.
func (m *member) claim(limit commit.Limit) bool {
	m.limitMutex.Lock()
	defer m.limitMutex.Unlock()
	if m.ctx.Err() != nil {
		return false
	}
	m.limit = limit
	return true
}

func (m *member) getLimit() commit.Limit {
	m.limitMutex.Lock()
	defer m.limitMutex.Unlock()
	return m.limit
}

// fail keeps the first error, unless that says only that a store has not answered.
func (m *member) fail(err error) {
	previous, isFailure := errors.AsType[*commit.KeyFailure](m.err)
	if added, _ := errors.AsType[*commit.KeyFailure](err); m.err != nil && (!isFailure || added == nil || !bytes.Equal(previous.Key, added.Key)) {
		m.hasSeveralFailures = true
	}
	if m.err == nil || isFailure && previous.Status == mvcc.StatusPending {
		m.err = err
	}
}

// Commit runs request in one batch. The transaction has committed if err is nil, and has not unless that is a *commit.UnknownOutcomeError.
// After a failure, outcome releases its locks. That is nil if the batch has sent nothing or the call has not waited for it.
func (q *Queue) Commit(ctx context.Context, request Request) (commitTS protocol.Timestamp, outcome *protocol.Resolution, err error) {
	queued := &member{Request: request, ctx: ctx, rank: uint64(request.Priority), queueTime: time.Now(), done: make(chan struct{})}
	queued.findRegions(q.Router.Snapshot(), queued.queueTime)
	if err := q.waitForBatch(queued); err != nil {
		return 0, nil, err
	}
	if failure, isFailure := errors.AsType[*commit.KeyFailure](queued.err); isFailure {
		// The members of a combined increment share their failure.
		return 0, queued.outcome, &commit.KeyFailure{Key: failure.Key, Status: failure.Status, Region: failure.Region, IsSole: !queued.hasSeveralFailures}
	}
	return queued.commitTS, queued.outcome, queued.err
}

// waitForBatch queues the member, and returns nil when it is done.
func (q *Queue) waitForBatch(queued *member) error {
	if q.enqueue(queued) {
		select {
		case <-queued.done:
			return nil
		case <-queued.ctx.Done():
		}
	}
	err, limit := q.explainTimeout(queued), queued.getLimit()
	if limit.MaxCommitTS == 0 {
		return err
	}
	ctx, cancel := q.WatchLimit(limit)
	defer cancel()
	select {
	case <-queued.done:
		return nil
	case <-ctx.Done():
		return &commit.UnknownOutcomeError{Cause: err}
	}
}

// explainTimeout returns the error of a member that stops waiting, with the key range that it probably waited for.
func (q *Queue) explainTimeout(queued *member) error {
	return q.ExplainTimeout(queued.Mutations, errors.Join(queued.ctx.Err(), q.Context().Err()))
}

// ExplainTimeout adds to cause the key range of one of mutations whose region has no majority.
func (q *Queue) ExplainTimeout(mutations []mvcc.Mutation, cause error) error {
	for _, mutation := range mutations {
		if err := q.Router.CheckMajority(keys.PointSpan(mutation.Key), cause); err != nil {
			return err
		}
	}
	return cause
}
