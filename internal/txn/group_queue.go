package txn

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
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
	member := &groupMember{ctx: ctx, attempt: t.attempt, mutations: mutations, sizeBytes: t.buffer.sizeBytes, beforeCommit: beforeCommit}
	if err := t.client.commitMember(member); err != nil {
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

// commitMember passes the member to one group after another while they return it with a *stallError. It returns nil when it is done.
func (c *Client) commitMember(member *groupMember) error {
	for waitStart, hasStalled := time.Now(), false; ; hasStalled = true {
		if err := c.waitForRegions(member.ctx, member.mutations, waitStart); err != nil {
			return err
		}
		member.queueTime, member.done = time.Now(), make(chan struct{})
		if member.sizeBytes > maxGroupMemberBytes || member.attempt.CommitFault.IsSet() {
			c.newCommitGroup([]*groupMember{member}).run(member.ctx)
		} else if err := c.waitForGroup(member); err != nil {
			return err
		}
		stall, isStall := errors.AsType[*stallError](member.err)
		if !isStall {
			return nil
		}
		if !hasStalled {
			// The time in the queue of an overloaded gateway does not count.
			waitStart = waitStart.Add(stall.firstFailureTime.Sub(member.queueTime))
		} else if !stall.span.IsEmpty() && time.Since(waitStart) >= routing.UnavailableTimeout {
			return c.router.NewUnavailableError(stall.span, errNoWritesAccepted)
		}
	}
}

// waitForGroup queues the member, and returns nil when it is done.
func (c *Client) waitForGroup(member *groupMember) error {
	err := submit(member.ctx, c, c.commits.queue, member, member.done)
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
