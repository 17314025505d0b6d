package txn

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
	"tessel/internal/txn/batch"
	"tessel/internal/txn/commit"
)

const (
	// maxMemberBytes is the size above which a transaction gains little from a batch.
	maxMemberBytes = 16 << 10
	// maxBlockedBatchCount is the number of batches in which a write-only transaction meets a lock before
	// it commits alone, and so waits in order of age.
	maxBlockedBatchCount = 3
	// maxContendedCount is the number of times that pending increments may refuse another before it takes the row's exclusive
	// lock. That is the last resort, because it makes every writer of the row wait for a whole commit.
	maxContendedCount = 8
	// maxEarlierOutcomeCount bounds the earlier attempts that a prewrite names. Stores look up the outcomes of older ones.
	maxEarlierOutcomeCount = 8
)

// conflictBackoff is the upper bound of the random pause before a retry.
var conflictBackoff = timeutil.Backoff{Min: 2 * time.Millisecond, Max: 64 * time.Millisecond}

// BeforeCommit is the check that Commit runs between its two phases.
type BeforeCommit = commit.Check

// commitMutations commits mutations, which are in key order and not empty, unless a row lock refuses one.
func (t *Transaction) commitMutations(ctx context.Context, mutations []mvcc.Mutation, beforeCommit BeforeCommit) (protocol.Timestamp, error) {
	if (t.hasRead.Load() && !t.LocksRows) || t.AfterPrewrite != nil || slices.ContainsFunc(mutations, dependsOnSnapshot) {
		return t.commitOnSnapshot(ctx, mutations, beforeCommit)
	}
	return t.commitWriteOnly(ctx, mutations, beforeCommit)
}

func dependsOnSnapshot(mutation mvcc.Mutation) bool {
	return mutation.Kind != mvcc.KindIncrement && !mutation.MustNotExist && mutation.ReadTS == 0
}

// mustCommitAlone reports whether the transaction cannot be a member of a batch.
func (t *Transaction) mustCommitAlone() bool {
	return t.buffer.sizeBytes > maxMemberBytes || t.CommitFault.IsSet() || t.AfterPrewrite != nil || t.HasLowestKeyAsPrimary
}

// commitOnSnapshot commits with exclusive locks, unless a key was written after the transaction has read it.
func (t *Transaction) commitOnSnapshot(ctx context.Context, mutations []mvcc.Mutation, beforeCommit BeforeCommit) (protocol.Timestamp, error) {
	if err := t.convertIncrements(ctx, mutations, changesRow); err != nil {
		return 0, err
	}
	if !t.mustCommitAlone() {
		t.setReadTimestamps(mutations) // A batch has another start_ts.
		commitTS, err := t.repeatUntilAnswered(ctx, t.commitInBatch, mutations, beforeCommit)
		if failure, isFailure := errors.AsType[*commit.KeyFailure](err); !isFailure || failure.Status != mvcc.StatusLocked {
			return commitTS, t.convertFailure(err)
		}
	}
	commitTS, err := t.repeatUntilAnswered(ctx, func(ctx context.Context, mutations []mvcc.Mutation, beforeCommit BeforeCommit) (protocol.Timestamp, error) {
		if t.isStartTSUsed {
			t.setReadTimestamps(mutations)
		}
		return t.commitAlone(ctx, mutations, beforeCommit)
	}, mutations, beforeCommit)
	return commitTS, t.convertFailure(err)
}

// setReadTimestamps makes mutations conflict with the commits after the snapshot, whatever the start_ts of their attempt.
func (t *Transaction) setReadTimestamps(mutations []mvcc.Mutation) {
	for i := range mutations {
		mutations[i].ReadTS = cmp.Or(mutations[i].ReadTS, t.startTS)
	}
}

// commitWriteOnly commits a transaction that has only inserts, increments and writes with their own ReadTS. Its
// start_ts means nothing to its client, so it is retried after a conflict with a lock.
func (t *Transaction) commitWriteOnly(ctx context.Context, mutations []mvcc.Mutation, beforeCommit BeforeCommit) (protocol.Timestamp, error) {
	deadline, delay := time.Now().Add(timeouts.ConflictRetryTimeout-t.excusedDuration), time.Duration(0)
	hasTimedOut := func() bool { return time.Since(deadline) > t.excusedDuration }
	backOff := func() error {
		delay = conflictBackoff.GetNextDelay(delay)
		timeutil.Sleep(ctx, rand.N(delay))
		return ctx.Err()
	}
	for conflictCount, contendedCount := 0, 0; ; {
		runCommit, isAlone := t.commitInBatch, t.mustCommitAlone() || conflictCount >= maxBlockedBatchCount
		if isAlone {
			runCommit = t.commitAlone
		}
		startTime, excusedDuration := time.Now(), t.excusedDuration
		commitTS, err := t.repeatUntilAnswered(ctx, runCommit, mutations, beforeCommit)
		if !isAlone {
			t.excusedDuration = excusedDuration + time.Since(startTime) // A batch waits for no lock, but may wait for an unavailable region.
		}
		failure, isFailure := errors.AsType[*commit.KeyFailure](err)
		switch {
		case isFailure && failure.Status == mvcc.StatusOverflow:
			if err := t.checkOverflow(ctx, mutations[commit.SearchMutations(mutations, failure.Key)]); err != nil {
				return 0, err
			} else if contendedCount++; contendedCount > maxContendedCount {
				// Only a part of the transaction's own deltas may overflow. As a put, it depends on their sum alone.
				return t.commitOnSnapshot(ctx, mutations, beforeCommit)
			}
			err = nil
		case isFailure && failure.Status == mvcc.StatusContended:
			mayRerun := t.FailsOnRowLock || mvcc.HasGuard(mutations[commit.SearchMutations(mutations, failure.Key)].Value)
			if contendedCount++; mayRerun && contendedCount > maxContendedCount || hasTimedOut() {
				// A rerun reserves the row, so later increments cannot starve it.
				return 0, t.convertFailure(&commit.KeyFailure{Key: failure.Key, Status: mvcc.StatusLocked})
			}
			err = t.waitForBlockers(ctx, failure.Key, &mvcc.Mutation{Kind: mvcc.KindPut})
		case !isFailure || !failure.IsConflict() || hasTimedOut(),
			failure.Status == mvcc.StatusWriteConflict && mutations[commit.SearchMutations(mutations, failure.Key)].ReadTS != 0:
			return commitTS, t.convertFailure(err)
		case failure.Status == mvcc.StatusLocked && !isAlone:
			conflictCount++
			err = t.waitForBlockers(ctx, failure.Key, &mutations[commit.SearchMutations(mutations, failure.Key)])
		default:
			conflictCount++
			err = backOff()
		}
		if err != nil {
			return 0, err
		}
	}
}

// commitInBatch is an attemptFunc.
func (t *Transaction) commitInBatch(ctx context.Context, mutations []mvcc.Mutation, beforeCommit BeforeCommit) (protocol.Timestamp, error) {
	commitTS, resolution, err := t.client.batches.Commit(ctx, batch.Request{
		Start: t.getStart(), Priority: t.priority, EarlierOutcomes: t.earlierOutcomes, ProcessID: t.ProcessID,
		Mutations: mutations, SizeBytes: t.buffer.sizeBytes, BeforeCommit: t.newAttemptCheck(beforeCommit), IsUrgent: t.hasWaitedForLock,
	})
	if err != nil {
		t.recordFailedAttempt(resolution)
	}
	return commitTS, err
}

func (a *attempt) getStart() commit.Start {
	return commit.Start{Timestamp: a.startTS, Time: a.startTime, IsUsed: a.isStartTSUsed}
}

// recordFailedAttempt lets later attempts remove the locks of one with the outcome, which is nil if it has sent none.
func (a *attempt) recordFailedAttempt(outcome *protocol.Resolution) {
	if a.isStartTSUsed = true; outcome != nil {
		all := append(slices.Clip(a.earlierOutcomes), outcome)
		a.earlierOutcomes = all[max(len(all)-maxEarlierOutcomeCount, 0):]
	}
}

// renewAttempt gives an attempt a new start_ts.
func (c *Client) renewAttempt(ctx context.Context, current *attempt) error {
	startTS, err := c.meta.GetTimestamp(ctx)
	if err == nil {
		current.startTS, current.startTime, current.isStartTSUsed = startTS, time.Now(), false
	}
	return err
}

// checkOverflow returns the error of increment on a new snapshot, which has the wording of its column's type.
func (t *Transaction) checkOverflow(ctx context.Context, increment mvcc.Mutation) error {
	if err := t.client.renewAttempt(ctx, &t.attempt); err != nil {
		return err
	}
	return t.convertIncrements(ctx, []mvcc.Mutation{increment}, changesRow)
}
