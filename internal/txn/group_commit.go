package txn

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// A write-only transaction has read nothing and has only inserts and increments. Its start_ts means
// nothing to its client, so it can be retried at another one, or committed together with others.

const (
	// maxGroupMemberBytes is the size above which a transaction gains little from a group.
	maxGroupMemberBytes = 16 << 10
	maxGroupBytes       = chunkBytes / 2
	maxQueuedCommits    = 4096
	// A group starts when fewer than maxActiveGroups are running, so that groups grow with the load,
	// or after maxGroupDelay, so that stalled groups do not hold up the others.
	maxActiveGroups = 4
	maxGroupDelay   = 10 * time.Millisecond
	// groupPrewriteTimeout is how long one member's unavailable or locked key may delay the others.
	groupPrewriteTimeout = 2 * time.Second

	// maxStartTSAge bounds the versions that a store searches for a duplicate of an increment.
	maxStartTSAge = 200 * time.Millisecond
	// writeOnlyRetryTimeout bounds the retries of a write-only transaction after conflicts.
	writeOnlyRetryTimeout = 10 * time.Second
	maxConflictBackoff    = 32 * time.Millisecond
)

// errGroupFailed tells a member that nothing was committed, and that it must commit by itself.
var errGroupFailed = errors.New("the commit group failed")

// groupMember is a write-only transaction that waits for a group.
type groupMember struct {
	attempt      attempt
	mutations    []mvcc.Mutation
	sizeBytes    int
	beforeCommit BeforeCommit
	// isClaimed is set once, by the group before it sends its commit or by the member when it gives up.
	isClaimed atomic.Bool

	// done is closed when commitTS and err are set.
	done     chan struct{}
	commitTS protocol.Timestamp
	err      error
}

func dependsOnSnapshot(mutation mvcc.Mutation) bool {
	return mutation.Kind != mvcc.KindIncrement && !mutation.MustNotExist
}

func (t *Transaction) commitWriteOnly(ctx context.Context, mutations []mvcc.Mutation, beforeCommit BeforeCommit) (protocol.Timestamp, error) {
	current, isStartTSUsed := t.attempt, false
	if t.buffer.sizeBytes <= maxGroupMemberBytes {
		member := &groupMember{
			attempt: t.attempt, mutations: mutations, sizeBytes: t.buffer.sizeBytes, beforeCommit: beforeCommit, done: make(chan struct{}),
		}
		if commitTS, err := t.client.commitInGroup(ctx, member); !errors.Is(err, errGroupFailed) {
			return commitTS, err
		}
		isStartTSUsed = true
	}
	deadline := time.Now().Add(writeOnlyRetryTimeout)
	for backoff := time.Millisecond; ; backoff, isStartTSUsed = min(2*backoff, maxConflictBackoff), true {
		if err := t.client.refreshAttempt(ctx, &current, isStartTSUsed); err != nil {
			return 0, err
		}
		commitTS, err := t.client.newCommitter(current, mutations).run(ctx, beforeCommit)
		conflict, isConflict := errors.AsType[*ConflictError](err)
		switch {
		case !isConflict || conflict.status == mvcc.StatusMissingRow || time.Now().After(deadline):
			return commitTS, err
		case conflict.status == mvcc.StatusOverflow:
			return t.commitExactly(ctx, mutations, beforeCommit)
		case !timeutil.Sleep(ctx, rand.N(backoff)):
			return 0, ctx.Err()
		}
	}
}

// commitExactly commits increments that might overflow together with pending ones as puts, which
// shows whether they do.
func (t *Transaction) commitExactly(ctx context.Context, mutations []mvcc.Mutation, beforeCommit BeforeCommit) (protocol.Timestamp, error) {
	if err := t.client.refreshAttempt(ctx, &t.attempt, true); err != nil {
		return 0, err
	}
	return t.commitOnSnapshot(ctx, mutations, beforeCommit)
}

// refreshAttempt gives an attempt a new start_ts if its own is old, or may have a rollback record.
func (c *Client) refreshAttempt(ctx context.Context, current *attempt, isStartTSUsed bool) error {
	if !isStartTSUsed && time.Since(current.startTime) < maxStartTSAge {
		return nil
	}
	startTS, err := c.meta.GetTimestamp(ctx)
	if err == nil {
		current.startTS, current.startTime = startTS, time.Now()
	}
	return err
}

func (c *Client) commitInGroup(ctx context.Context, member *groupMember) (protocol.Timestamp, error) {
	select {
	case c.groupQueue <- member:
		select {
		case <-member.done:
			return member.commitTS, member.err
		case <-ctx.Done():
		case <-c.ctx.Done():
		}
	case <-ctx.Done():
	case <-c.ctx.Done():
	}
	err := errors.Join(ctx.Err(), c.ctx.Err())
	if member.isClaimed.CompareAndSwap(false, true) {
		return 0, err
	}
	timer := time.NewTimer(rollbackTimeout)
	defer timer.Stop()
	select {
	case <-member.done:
		return member.commitTS, member.err
	case <-timer.C:
		return 0, &UnknownOutcomeError{Cause: err}
	}
}

// formGroups takes the queued transactions and starts their commits, until the client closes.
func (c *Client) formGroups() {
	activeSlots := make(chan struct{}, maxActiveGroups)
	timer := time.NewTimer(maxGroupDelay)
	defer timer.Stop()
	for {
		var members []*groupMember
		select {
		case first := <-c.groupQueue:
			members = append(members, first)
		case <-c.ctx.Done():
			return
		}
		timer.Reset(maxGroupDelay)
		hasSlot := false
		select {
		case activeSlots <- struct{}{}:
			hasSlot = true
		case <-timer.C:
		}
		for sizeBytes := members[0].sizeBytes; len(c.groupQueue) > 0 && sizeBytes < maxGroupBytes; {
			members = append(members, <-c.groupQueue)
			sizeBytes += members[len(members)-1].sizeBytes
		}
		c.goroutines.Go(func() {
			c.commitGroup(members)
			if hasSlot {
				<-activeSlots
			}
		})
	}
}

// commitGroup commits the members as one transaction. If one of them cannot commit, none does.
func (c *Client) commitGroup(members []*groupMember) {
	members = slices.DeleteFunc(members, func(member *groupMember) bool { return member.isClaimed.Load() })
	if len(members) == 0 {
		return
	}
	commitTS, err := c.runGroup(members)
	if _, isUnknown := errors.AsType[*UnknownOutcomeError](err); err != nil && !isUnknown {
		err = errGroupFailed
	}
	for _, member := range members {
		member.commitTS, member.err = commitTS, err
		close(member.done)
	}
}

func (c *Client) runGroup(members []*groupMember) (protocol.Timestamp, error) {
	mutations, err := mergeMutations(members)
	if err != nil {
		return 0, err
	}
	merged := members[0].attempt
	for _, member := range members {
		if merged.priority = min(merged.priority, member.attempt.priority); member.attempt.startTS > merged.startTS {
			merged.startTS, merged.startTime = member.attempt.startTS, member.attempt.startTime
		}
	}
	if err := c.refreshAttempt(c.ctx, &merged, false); err != nil {
		return 0, err
	}
	committer := c.newCommitter(merged, mutations)
	committer.prewriteTimeout = groupPrewriteTimeout
	return committer.run(c.ctx, func(ctx context.Context, oracleCommitTS protocol.Timestamp) error {
		for _, member := range members {
			if member.beforeCommit != nil {
				if err := member.beforeCommit(ctx, oracleCommitTS); err != nil {
					return err
				}
			}
		}
		for _, member := range members {
			if !member.isClaimed.CompareAndSwap(false, true) {
				return errGroupFailed
			}
		}
		return nil
	})
}

// mergeMutations returns the members' mutations in key order, with the increments of each key summed.
// It fails if two members write a key in any other way.
func mergeMutations(members []*groupMember) ([]mvcc.Mutation, error) {
	mutations := make([]mvcc.Mutation, 0, len(members)*len(members[0].mutations))
	for _, member := range members {
		mutations = append(mutations, member.mutations...)
	}
	slices.SortFunc(mutations, func(a, b mvcc.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	merged := mutations[:0]
	for _, mutation := range mutations {
		if len(merged) == 0 || !bytes.Equal(merged[len(merged)-1].Key, mutation.Key) {
			merged = append(merged, mutation)
			continue
		}
		last := &merged[len(merged)-1]
		if last.Kind != mvcc.KindIncrement || mutation.Kind != mvcc.KindIncrement {
			return nil, errGroupFailed
		}
		var err error
		if last.Value, err = mvcc.SumDeltas(last.Value, mutation.Value); err != nil {
			return nil, err
		}
	}
	return merged, nil
}
