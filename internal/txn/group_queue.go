package txn

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// A write-only transaction has read nothing and has only inserts and increments. Its start_ts means
// nothing to its client, so it can be retried at another one, or committed together with others.
// The journal's group-commit.md has the measurements behind the constants.

const (
	// maxGroupMemberBytes is the size above which a transaction gains little from a group.
	maxGroupMemberBytes = 16 << 10
	maxGroupBytes       = chunkBytes
	maxQueuedCommits    = 4096
	// A group starts at once while fewer than promptGroupCount groups or promptMemberCount transactions
	// are committing. So a few clients never wait, and under load groups grow with the commit latency.
	// Otherwise it waits at most groupDelayStep for each running one: stalled groups cannot block all
	// others, and an overload does not multiply them.
	promptGroupCount  = 2
	promptMemberCount = 16
	groupDelayStep    = 5 * time.Millisecond
)

// groupMember is a write-only transaction that is being committed.
type groupMember struct {
	ctx          context.Context
	attempt      attempt
	mutations    []mvcc.Mutation
	sizeBytes    int
	beforeCommit BeforeCommit
	// vetoErr is what beforeCommit returned. It belongs to the member's group.
	vetoErr error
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
		done: make(chan struct{}),
	}
	if member.sizeBytes > maxGroupMemberBytes {
		t.client.newCommitGroup([]*groupMember{member}).run(ctx)
	} else if err := t.client.waitForGroup(member); err != nil {
		return 0, err
	}
	if conflict, isConflict := errors.AsType[*ConflictError](member.err); !isConflict || conflict.status != mvcc.StatusOverflow {
		return member.commitTS, member.err
	}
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
	select {
	case c.groupQueue <- member:
		select {
		case <-member.done:
			return nil
		case <-member.ctx.Done():
		case <-c.ctx.Done():
		}
	case <-member.ctx.Done():
	case <-c.ctx.Done():
	}
	err := c.explainTimeout(member)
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
		if err := c.router.CheckMajority(mutation.Key, cause); err != nil {
			return err
		}
	}
	return cause
}

// formGroups takes the queued transactions and starts their commits, until the client closes.
func (c *Client) formGroups() {
	var members []*groupMember
	var sizeBytes, activeCount, activeMemberCount int
	finished := make(chan int)
	timer := time.NewTimer(groupDelayStep)
	defer timer.Stop()
	for {
		// While members wait for a start, later ones stay queued and wake nobody.
		queue, delayElapsed, isDue := c.groupQueue, timer.C, false
		if len(members) > 0 {
			queue = nil
		} else {
			delayElapsed = nil
		}
		select {
		case first := <-queue:
			members, sizeBytes = append(members, first), first.sizeBytes
			timer.Reset(time.Duration(activeCount) * groupDelayStep)
		case memberCount := <-finished:
			activeCount, activeMemberCount = activeCount-1, activeMemberCount-memberCount
		case <-delayElapsed:
			isDue = true
		case <-c.ctx.Done():
			return
		}
		if len(members) == 0 || !isDue && activeCount >= promptGroupCount && activeMemberCount >= promptMemberCount {
			continue
		}
		for len(c.groupQueue) > 0 && sizeBytes+maxGroupMemberBytes <= maxGroupBytes {
			members = append(members, <-c.groupQueue)
			sizeBytes += members[len(members)-1].sizeBytes
		}
		group := c.newCommitGroup(members)
		members, activeCount, activeMemberCount = nil, activeCount+1, activeMemberCount+len(members)
		c.goroutines.Go(func() {
			group.run(c.ctx)
			select {
			case finished <- len(group.members):
			case <-c.ctx.Done():
			}
		})
	}
}
