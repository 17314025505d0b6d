package batch

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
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
	// IsUrgent gives the transaction a batch of its own, at once.
	IsUrgent bool
}

// member is a Request in its batch.
type member struct {
	Request
	ctx       context.Context
	queueTime time.Time
	// isClaimed is set by the batch before it includes the member in its commit, or by the member after ctx has ended.
	isClaimed atomic.Bool

	// The rest belongs to the batch until it closes done.
	done chan struct{}
	// err excludes the member from the commit.
	err error
	// hasSeveralFailures is set if err does not name the only key that is not locked.
	hasSeveralFailures bool
	// outcome is that of the batch, or nil if it is unknown or the batch has sent nothing.
	outcome *protocol.Resolution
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

// Commit runs request in one batch. It returns the batch's outcome, which is nil if that has sent nothing or the call
// has not waited for it. The transaction has committed if err is nil, and has not unless that is a *commit.UnknownOutcomeError.
func (q *Queue) Commit(ctx context.Context, request Request) (*protocol.Resolution, error) {
	queued := &member{Request: request, ctx: ctx, queueTime: time.Now(), done: make(chan struct{})}
	if err := q.waitForBatch(queued); err != nil {
		return nil, err
	}
	if failure, isFailure := errors.AsType[*commit.KeyFailure](queued.err); isFailure {
		// The members of a combined increment share their failure.
		return queued.outcome, &commit.KeyFailure{Key: failure.Key, Status: failure.Status, Region: failure.Region, IsSole: !queued.hasSeveralFailures}
	}
	return queued.outcome, queued.err
}

// waitForBatch queues the member, and returns nil when it is done.
func (q *Queue) waitForBatch(queued *member) error {
	queue := q.batches.queue
	if queued.IsUrgent {
		queue = q.urgentBatches.queue
	}
	if submit(queued.ctx, q.Context(), queue, queued, queued.done) == nil {
		return nil
	}
	err := q.explainTimeout(queued)
	if queued.isClaimed.CompareAndSwap(false, true) {
		return err
	}
	timer := time.NewTimer(commit.RollbackTimeout)
	defer timer.Stop()
	select {
	case <-queued.done:
		return nil
	case <-timer.C:
		return &commit.UnknownOutcomeError{Cause: err}
	}
}

// abandonMember fails a member that was still queued when the coordinator was closed.
func (q *Queue) abandonMember(queued *member) {
	queued.err = q.explainTimeout(queued)
	close(queued.done)
}

// explainTimeout returns the error of a member that stops waiting, with the key range that it probably waited for.
func (q *Queue) explainTimeout(queued *member) error {
	cause := errors.Join(queued.ctx.Err(), q.Context().Err())
	for _, mutation := range queued.Mutations {
		if err := q.Router.CheckMajority(keys.PointSpan(mutation.Key), cause); err != nil {
			return err
		}
	}
	return cause
}
