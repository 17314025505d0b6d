package txn

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// A write-only transaction has read nothing and has only inserts and increments. Its start_ts means
// nothing to its client, so it can be retried at another one, or committed together with others.
// The journal's group-commit.md has the measurements behind the constants.

const (
	// maxGroupMemberBytes is the size above which a transaction gains little from a group.
	maxGroupMemberBytes = 16 << 10
	// fullGroupBytes keeps a group within one chunk.
	fullGroupBytes = chunkBytes - maxGroupMemberBytes
)

// groupMember is a write-only transaction that is being committed.
type groupMember struct {
	ctx          context.Context
	attempt      attempt
	mutations    []mvcc.Mutation
	sizeBytes    int
	beforeCommit BeforeCommit
	queueTime    time.Time
	// beforeCommitErr is what beforeCommit returned. It belongs to the member's group.
	beforeCommitErr error
	// isClaimed is set by the group while its commit may be in flight, or by the member after ctx has ended.
	isClaimed atomic.Bool

	// done is closed when commitTS and err are set.
	done     chan struct{}
	commitTS protocol.Timestamp
	err      error
}

func (m *groupMember) finish(commitTS protocol.Timestamp, err error) {
	m.commitTS, m.err = commitTS, err
	close(m.done)
}

func dependsOnSnapshot(mutation mvcc.Mutation) bool {
	return mutation.Kind != mvcc.KindIncrement && !mutation.MustNotExist
}

func (t *Transaction) commitWriteOnly(
	ctx context.Context, mutations []mvcc.Mutation, beforeCommit BeforeCommit,
) (protocol.Timestamp, error) {
	member := &groupMember{
		ctx: ctx, attempt: t.attempt, mutations: mutations, sizeBytes: t.buffer.sizeBytes, beforeCommit: beforeCommit,
		queueTime: time.Now(), done: make(chan struct{}),
	}
	if member.sizeBytes > maxGroupMemberBytes || t.CommitFault.IsSet() {
		t.client.newCommitGroup([]*groupMember{member}).run(ctx)
	} else if err := t.client.waitForGroup(member); err != nil {
		return 0, err
	}
	conflict, isConflict := errors.AsType[*ConflictError](member.err)
	if !isConflict || conflict.status != mvcc.StatusOverflow {
		return member.commitTS, member.err
	}
	t.abortedStartTimestamps = conflict.abortedStartTimestamps
	// The increments might overflow together with pending ones. As puts, they show whether they do.
	if err := t.client.renewAttempt(ctx, &t.attempt); err != nil {
		return 0, err
	}
	return t.commitOnSnapshot(ctx, mutations, beforeCommit)
}

// renewAttempt gives an attempt a new start_ts.
func (c *Client) renewAttempt(ctx context.Context, current *attempt) error {
	startTS, err := c.meta.GetTimestamp(ctx)
	if err == nil {
		current.startTS, current.startTime = startTS, time.Now()
	}
	return err
}

// waitForGroup queues the member, and returns nil when it is done.
func (c *Client) waitForGroup(member *groupMember) error {
	err := submit(member.ctx, c, c.commits.queue, member, member.done)
	if err == nil && errors.Is(member.err, errRegionStalled) {
		c.metrics.stalledCommits.Inc()
		member.done = make(chan struct{})
		err = submit(member.ctx, c, c.stalledCommits.queue, member, member.done)
	}
	if err == nil {
		return nil
	}
	err = c.explainTimeout(member)
	if member.isClaimed.CompareAndSwap(false, true) {
		return err
	}
	timer := time.NewTimer(rollbackTimeout)
	defer timer.Stop()
	select {
	case <-member.done:
		return nil
	case <-timer.C:
		return &UnknownOutcomeError{Cause: err}
	}
}

// explainTimeout returns the error of a member that stops waiting, with the key range that it probably waited for.
func (c *Client) explainTimeout(member *groupMember) error {
	cause := errors.Join(member.ctx.Err(), c.ctx.Err())
	for _, mutation := range member.mutations {
		if err := c.router.CheckMajority(keys.PointSpan(mutation.Key), cause); err != nil {
			return err
		}
	}
	return cause
}
