package history

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
)

func newMutation(kind mutationKind, id, counter int64) mutation {
	return mutation{kind: kind, row: row{id: id, counter: counter}}
}

func newCommit(transactionID int64, commitTS protocol.Timestamp, mutations ...mutation) commitEvent {
	return commitEvent{transactionID: transactionID, commitTS: commitTS, mutations: mutations}
}

// newScan returns a scan whose result is given as pairs of an ID and a counter.
func newScan(readTS protocol.Timestamp, pairs ...int64) readEvent {
	read := readEvent{readTS: readTS, query: newRangeQuery(allIDs)}
	for i := 0; i < len(pairs); i += 2 {
		read.result = append(read.result, row{id: pairs[i], counter: pairs[i+1]}.toTuple())
	}
	return read
}

func TestCheckerClassifiesHistories(t *testing.T) {
	// Every history starts with the rows (0, 100) and (1, 100) at timestamp 10.
	transfer := newCommit(2, 20, newMutation(mutationIncrement, 0, -5), newMutation(mutationIncrement, 1, 5))
	acknowledged := transfer
	acknowledged.ackTime = 5 * time.Second
	withFreshTime := func(read readEvent, freshTime time.Duration) readEvent { read.freshTime = freshTime; return read }
	withSnapshot := func(commit commitEvent, readTS protocol.Timestamp) commitEvent {
		commit.snapshotTS = readTS
		return commit
	}
	withQuery := func(read readEvent, sent query) readEvent { read.query = sent; return read }
	ownWriteScan := newScan(10, 1, 100)
	ownWriteScan.ownMutations = []mutation{newMutation(mutationDelete, 0, 0)}
	lateStart := newCommit(3, 15)
	lateStart.startTime = 6 * time.Second
	gapEnd := newCommit(3, 30, newMutation(mutationUpsert, 0, 7))
	gapEnd.gapStart = 15
	credit := commitEvent{transactionID: 2, commitTS: 20, balanceChange: 5}
	lastCommit := commitEvent{transactionID: 3, commitTS: 30, startTime: 2 * time.Second}
	lastRow := newOrderedQuery(allIDs, groupCount, page{limit: 1, isDescending: true})

	for name, test := range map[string]struct {
		commits  []commitEvent
		reads    []readEvent
		refusals []refusalEvent
		expected ViolationKind
	}{
		"reads around a commit":    {commits: []commitEvent{transfer}, reads: []readEvent{newScan(20, 1, 105, 0, 95), newScan(19, 0, 100, 1, 100)}},
		"half a transaction":       {commits: []commitEvent{transfer}, reads: []readEvent{newScan(20, 0, 95, 1, 100)}, expected: WrongResult},
		"commit visible early":     {commits: []commitEvent{transfer}, reads: []readEvent{newScan(19, 0, 95, 1, 105)}, expected: WrongResult},
		"lost commit":              {commits: []commitEvent{transfer}, reads: []readEvent{newScan(90, 0, 100, 1, 100)}, expected: WrongResult},
		"increment applied twice":  {commits: []commitEvent{transfer}, reads: []readEvent{newScan(90, 0, 90, 1, 105)}, expected: WrongResult},
		"failed write appears":     {reads: []readEvent{newScan(90, 0, 100, 1, 100, 3, 1)}, expected: WrongResult},
		"duplicate row":            {reads: []readEvent{newScan(10, 0, 100, 1, 100, 1, 100)}, expected: WrongResult},
		"dropped row":              {reads: []readEvent{newScan(10, 0, 100)}, expected: WrongResult},
		"descending limit":         {reads: []readEvent{withQuery(newScan(10, 1, 100), lastRow)}},
		"limit from the wrong end": {reads: []readEvent{withQuery(newScan(10, 0, 100), lastRow)}, expected: WrongResult},
		"deleted row returns": {
			commits: []commitEvent{newCommit(2, 20, newMutation(mutationDelete, 1, 0))}, reads: []readEvent{newScan(90, 0, 100, 1, 100)}, expected: WrongResult,
		},
		"overdraft": {commits: []commitEvent{{transactionID: 2, commitTS: 20, balanceChange: -1}}, expected: WrongOutcome},
		"refusal before a concurrent credit": {
			commits: []commitEvent{credit, lastCommit}, refusals: []refusalEvent{{lowerBound: 10, endTime: time.Second, balanceChange: -5}},
		},
		"refusal after an acknowledged credit": {
			commits: []commitEvent{credit, lastCommit}, refusals: []refusalEvent{{lowerBound: 20, endTime: time.Second, balanceChange: -5}}, expected: WrongResult,
		},
		"own writes are private": {reads: []readEvent{ownWriteScan, newScan(11, 0, 100, 1, 100)}},
		"read before the acknowledgement": {
			commits: []commitEvent{acknowledged}, reads: []readEvent{withFreshTime(newScan(19, 0, 100, 1, 100), 4*time.Second)},
		},
		"read misses an acknowledged commit": {
			commits: []commitEvent{acknowledged}, reads: []readEvent{withFreshTime(newScan(19, 0, 100, 1, 100), 6*time.Second)}, expected: StaleTimestamp,
		},
		"commit precedes an acknowledged commit": {commits: []commitEvent{acknowledged, lateStart}, expected: StaleTimestamp},
		"read below the checked events":          {reads: []readEvent{newScan(9)}, expected: StaleTimestamp},
		"lock of a stale row":                    {commits: []commitEvent{transfer, newCommit(3, 30, newMutation(mutationLock, 0, 12345))}, expected: LostUpdate},
		"write after a read of the last commit":  {commits: []commitEvent{transfer, withSnapshot(newCommit(3, 30, newMutation(mutationUpdate, 0, 1)), 20)}},
		"write over an unseen commit": {
			commits: []commitEvent{transfer, withSnapshot(newCommit(3, 30, newMutation(mutationUpdate, 0, 1)), 19)}, expected: LostUpdate,
		},
		"duplicate insert":           {commits: []commitEvent{newCommit(2, 20, newMutation(mutationInsert, 1, 0))}, expected: LostUpdate},
		"increment of a missing row": {commits: []commitEvent{newCommit(2, 20, newMutation(mutationIncrement, 3, 1))}, expected: LostUpdate},
		"commit at its snapshot":     {commits: []commitEvent{withSnapshot(newCommit(2, 20), 20)}, expected: WrongOutcome},
		"shared commit timestamp": {
			commits: []commitEvent{transfer, newCommit(3, 20, newMutation(mutationUpdate, 0, 50)), newCommit(4, 20, newMutation(mutationIncrement, 0, 1))},
			reads:   []readEvent{newScan(20, 0, 46, 1, 105)},
		},
		"reads in and after a gap": {commits: []commitEvent{transfer, gapEnd}, reads: []readEvent{newScan(25), newScan(31, 0, 7, 1, 105)}},
		"lost commit in a gap":     {commits: []commitEvent{transfer, gapEnd}, reads: []readEvent{newScan(31, 0, 7, 1, 100)}, expected: WrongResult},
	} {
		t.Run(name, func(t *testing.T) {
			var firstKind ViolationKind
			history := newChecker(func(violation Violation) {
				if t.Log(violation); firstKind == "" {
					firstKind = violation.Kind
				}
			})
			history.addCommit(newCommit(1, 10, newMutation(mutationInsert, 0, 100), newMutation(mutationInsert, 1, 100)))
			history.advance(10)
			history.refusals = test.refusals
			for _, commit := range test.commits {
				history.addCommit(commit)
			}
			for _, read := range test.reads {
				history.addRead(read)
			}
			for limit := range protocol.Timestamp(100) {
				history.advance(limit)
			}
			require.Equal(t, test.expected, firstKind)
			require.Empty(t, history.commits)
			require.Empty(t, history.reads)
		})
	}
}

func TestLockTrackerCountsOnlyUninterruptedListings(t *testing.T) {
	var tracker lockTracker
	now := time.Now()
	listFor := func(duration time.Duration, startTimestamps ...int64) (err error) {
		for end := now.Add(duration); now.Before(end) && err == nil; now = now.Add(lockPollInterval) {
			err = tracker.update(startTimestamps, now, LockTimeout)
		}
		return err
	}
	require.NoError(t, listFor(4*time.Second, 1, 2))
	require.NoError(t, listFor(time.Second, 2, 3))
	now = now.Add(2 * maxLockListingGap)
	require.NoError(t, listFor(4*time.Second, 2))
	require.ErrorContains(t, listFor(2*time.Second, 2), string(ExpiredLock))
}

func TestSearchCommitTS(t *testing.T) {
	tooOld := &pgconn.PgError{Code: string(sqlerror.SnapshotTooOld)}
	search := func(oldestReadable, commitTS protocol.Timestamp) (protocol.Timestamp, error) {
		return searchCommitTS(100, 200, func(readTS protocol.Timestamp) (bool, error) {
			if readTS < oldestReadable {
				return false, tooOld
			}
			return readTS >= commitTS, nil
		})
	}
	for commitTS := protocol.Timestamp(101); commitTS <= 200; commitTS++ {
		found, err := search(commitTS-1, commitTS)
		require.NoError(t, err)
		require.Equal(t, commitTS, found)
	}
	_, err := search(170, 160)
	require.ErrorIs(t, err, tooOld)
}
