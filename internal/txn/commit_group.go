package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeutil"
)

const (
	// maxStartTSAge bounds the versions that a store searches for a duplicate of an increment.
	maxStartTSAge = 200 * time.Millisecond
	// groupRejectionTimeout is how long an unavailable region delays the members that do not write to it.
	// It exceeds the time of a failover.
	groupRejectionTimeout = 1500 * time.Millisecond
	// conflictRetryTimeout bounds the retries of a write-only transaction after lock conflicts.
	conflictRetryTimeout = 10 * time.Second
	maxConflictBackoff   = 64 * time.Millisecond
)

// errMemberLeft fails an attempt of which a member was canceled or failed its beforeCommit.
var errMemberLeft = errors.New("a member has left the commit group")

// commitGroup commits its members as one transaction. After a failure it splits off the members that
// may have caused it. It never falls back to one transaction for each member: the failure may come
// from an overload, which that would multiply.
type commitGroup struct {
	client  *Client
	members []*groupMember
	attempt attempt
	// isBusy is set if the gateway was committing several write-only transactions when the group began.
	isBusy bool
	// onStall is that of the committers.
	onStall func()
	// isStartTSUsed is set if attempt.startTS may have a rollback record.
	isStartTSUsed    bool
	backoff          time.Duration
	conflictDeadline time.Time
}

func (c *Client) newCommitGroup(members []*groupMember) commitGroup {
	merged := members[0].attempt
	for _, member := range members[1:] {
		merged.abortedStartTimestamps = appendAbortedAttempts(merged.abortedStartTimestamps, member.attempt.abortedStartTimestamps...)
		if merged.priority = min(merged.priority, member.attempt.priority); member.attempt.startTS > merged.startTS {
			merged.startTS, merged.startTime = member.attempt.startTS, member.attempt.startTime
		}
	}
	return commitGroup{
		client: c, members: members, attempt: merged, backoff: time.Millisecond, conflictDeadline: time.Now().Add(conflictRetryTimeout),
	}
}

// run finishes every member.
func (g commitGroup) run(ctx context.Context) {
	var subgroups sync.WaitGroup
	defer subgroups.Wait()
	for g.removeFailedMembers(); len(g.members) > 0; g.removeFailedMembers() {
		commitTS, err := g.commit(ctx)
		g.isStartTSUsed = true
		splitCount, isFinal := g.planRetry(ctx, err)
		if isFinal {
			for _, member := range g.members {
				member.finish(commitTS, err)
			}
			return
		}
		g.client.metrics.groupRetries.Inc()
		for _, member := range g.members {
			member.isClaimed.Store(false)
		}
		if splitCount > 0 {
			g.client.metrics.groupSplits.Inc()
			subgroup := g.splitMembers(splitCount)
			subgroups.Go(func() { subgroup.run(ctx) })
		}
	}
}

// splitMembers moves the first count members, which have caused a failure, to a new group.
func (g *commitGroup) splitMembers(count int) commitGroup {
	subgroup := *g
	subgroup.members, g.members = g.members[:count], g.members[count:]
	g.conflictDeadline = time.Now().Add(conflictRetryTimeout)
	return subgroup
}

func (g *commitGroup) removeFailedMembers() {
	g.members = slices.DeleteFunc(g.members, func(member *groupMember) bool {
		err := cmp.Or(member.beforeCommitErr, member.ctx.Err())
		if err != nil {
			member.finish(0, err)
		}
		return err != nil
	})
}

// planRetry reports whether err, which may be nil, is the result of all members. If not, the first
// splitCount members continue as a group of their own.
func (g *commitGroup) planRetry(ctx context.Context, err error) (splitCount int, isFinal bool) {
	var failedSpan keys.Span
	isTransient := false
	if conflict, isConflict := errors.AsType[*ConflictError](err); isConflict {
		failedSpan = keys.PointSpan(conflict.Key)
		isTransient = conflict.status != mvcc.StatusMissingRow && conflict.status != mvcc.StatusOverflow
	} else if duplicate, isDuplicate := errors.AsType[*DuplicateKeyError](err); isDuplicate {
		failedSpan = keys.PointSpan(duplicate.Key)
	} else if full, isFull := errors.AsType[*DiskFullError](err); isFull {
		failedSpan = keys.PointSpan(full.Key)
	} else if stall, isStall := errors.AsType[*stallError](err); isStall {
		g.removeWriters(stall.span, err)
		return 0, false
	} else if unavailable, isUnavailable := errors.AsType[*routing.UnavailableError](err); isUnavailable && g.moveWritersFirst(unavailable.Span) > 0 {
		g.removeWriters(unavailable.Span, err)
		return 0, false
	} else {
		return 0, !errors.Is(err, errMemberLeft)
	}
	switch suspectCount := g.moveWritersFirst(failedSpan); {
	case 0 < suspectCount && suspectCount < len(g.members):
		return suspectCount, false
	case !isTransient:
		return len(g.members) / 2, len(g.members) == 1
	default:
		g.backoff = min(2*g.backoff, maxConflictBackoff)
		timeutil.Sleep(ctx, rand.N(g.backoff))
		return 0, time.Now().After(g.conflictDeadline)
	}
}

// removeWriters finishes the members that write to span with err, and the writers of other stalled regions with a *stallError.
func (g *commitGroup) removeWriters(span keys.Span, err error) {
	for _, member := range g.members {
		member.attempt.abortedStartTimestamps = g.attempt.abortedStartTimestamps
		member.isClaimed.Store(false)
		member.attempt.startTime = time.Time{} // The member's next group must not use this start_ts again.
	}
	writerCount := g.moveWritersFirst(span)
	for _, member := range g.members[:writerCount] {
		member.finish(0, err)
	}
	g.members = g.client.removeStalledMembers(g.members[writerCount:])
}

// moveWritersFirst moves the members that write a key of span to the front, and returns their count.
func (g *commitGroup) moveWritersFirst(span keys.Span) (writerCount int) {
	for i, member := range g.members {
		if slices.ContainsFunc(member.mutations, func(mutation mvcc.Mutation) bool { return span.ContainsKey(mutation.Key) }) {
			g.members[writerCount], g.members[i] = member, g.members[writerCount]
			writerCount++
		}
	}
	return writerCount
}

func (g *commitGroup) commit(ctx context.Context) (protocol.Timestamp, error) {
	mutations, err := mergeMutations(g.members)
	if err == nil && (g.isStartTSUsed || time.Since(g.attempt.startTime) > maxStartTSAge) {
		err = g.client.renewAttempt(ctx, &g.attempt)
	}
	if err != nil {
		return 0, err
	}
	committer := g.client.newCommitter(g.attempt, mutations)
	committer.isBusy, committer.onStall = g.isBusy, g.onStall
	if len(committer.chunks) == 1 {
		committer.stalls.deadline = time.Now().Add(groupRejectionTimeout)
	}
	commitTS, err := committer.run(ctx, g.claimMembers)
	g.attempt.abortedStartTimestamps = committer.abortedStartTimestamps
	return commitTS, err
}

// claimMembers is the group's BeforeCommit. After it, no member can be canceled.
func (g *commitGroup) claimMembers(ctx context.Context, oracleCommitTS protocol.Timestamp) (err error) {
	for _, member := range g.members {
		if member.beforeCommit != nil {
			if member.beforeCommitErr = member.beforeCommit(ctx, oracleCommitTS); member.beforeCommitErr != nil {
				err = errMemberLeft
			}
		}
	}
	for i := 0; i < len(g.members) && err == nil; i++ {
		if member := g.members[i]; !member.isClaimed.CompareAndSwap(false, true) || member.ctx.Err() != nil || ctx.Err() != nil {
			err = errMemberLeft
		}
	}
	return err
}

// mergeMutations returns the members' mutations in key order, with the increments of each key summed.
// It fails if two members write a key in any other way.
func mergeMutations(members []*groupMember) ([]mvcc.Mutation, error) {
	if len(members) == 1 {
		return members[0].mutations, nil
	}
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
			return nil, &DuplicateKeyError{Key: mutation.Key}
		}
		var err error
		if last.Value, err = mvcc.SumDeltas(last.Value, mutation.Value); err != nil {
			return nil, err
		}
	}
	return merged, nil
}
