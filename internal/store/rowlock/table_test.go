package rowlock

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/timeouts"
)

const (
	increment = protocol.RowLockIncrement
	shared    = protocol.RowLockShared
	exclusive = protocol.RowLockExclusive
)

var row = Request{Key: keys.Key("row")}

func enqueue(table *Table, ownerID uint64, mode protocol.RowLockMode) *Waiter {
	return table.Enqueue(&protocol.RowLockOwner{Id: ownerID}, mode, row)
}

func finish(table *Table, ownerID uint64) {
	table.ApplyNotice(&protocol.RowLockNotice{OwnerId: ownerID, IsFinished: true})
}

func listHolders(table *Table) (ids []uint64) {
	for _, info := range listGrants(table) {
		ids = append(ids, info.Owner.Id)
	}
	return ids
}

func runOnTable(t *testing.T, test func(*testing.T, *Table)) {
	synctest.Test(t, func(t *testing.T) {
		table := &Table{}
		defer table.Close()
		test(t, table)
	})
}

func TestWaitersAreGrantedInOrderAndCompatibleOnesTogether(t *testing.T) {
	runOnTable(t, func(t *testing.T, table *Table) {
		var waiters []*Waiter
		for i, mode := range []protocol.RowLockMode{shared, exclusive, shared, increment, increment, shared, exclusive} {
			waiters = append(waiters, enqueue(table, uint64(i+1), mode))
		}
		table.Cancel(waiters[1])
		for _, expected := range [][]uint64{{1, 3}, {4, 5}, {6}, {7}} {
			require.Equal(t, expected, listHolders(table))
			for _, id := range expected {
				finish(table, id)
			}
		}
		require.Empty(t, table.locks)
	})
}

func TestNoticeRenewsTheLeaseAndCannotUndoALaterRequest(t *testing.T) {
	runOnTable(t, func(t *testing.T, table *Table) {
		table.TryAcquire(&protocol.RowLockOwner{Id: 1}, exclusive, []Request{{Key: row.Key, Sequence: 5}})
		time.Sleep(timeouts.RowLockLease / 2)
		table.ApplyNotice(&protocol.RowLockNotice{
			OwnerId: 1, Sequence: 5, LoweredKeys: [][]byte{row.Key}, LoweredModes: []protocol.RowLockMode{protocol.RowLockNone},
		})
		time.Sleep(timeouts.RowLockLease - time.Millisecond)
		require.Equal(t, []uint64{1}, listHolders(table))
		time.Sleep(2 * time.Millisecond)
		require.Empty(t, listHolders(table))
	})
}

func TestPrewritesAndLocksExcludeEachOther(t *testing.T) {
	runOnTable(t, func(t *testing.T, table *Table) {
		var admissions Admissions
		isRefused := func(mutation mvcc.Mutation) bool {
			mutation.Key = row.Key
			mutations, err := mvcc.ParseMutationList(mvcc.AppendMutation(nil, mutation))
			require.NoError(t, err)
			return table.AdmitPrewrite(mutations, &admissions) != nil
		}
		countAwaited := func(mode protocol.RowLockMode) int {
			_, awaited := table.TryAcquire(&protocol.RowLockOwner{Id: 1}, mode, []Request{row})
			return len(awaited)
		}
		require.False(t, isRefused(mvcc.Mutation{Kind: mvcc.KindIncrement}))
		require.Zero(t, countAwaited(increment))
		require.False(t, isRefused(mvcc.Mutation{Kind: mvcc.KindIncrement}))
		require.Equal(t, 2, countAwaited(exclusive))
		require.True(t, isRefused(mvcc.Mutation{Kind: mvcc.KindIncrement}))
		require.True(t, isRefused(mvcc.Mutation{Kind: mvcc.KindPut}))
		require.False(t, isRefused(mvcc.Mutation{Kind: mvcc.KindPut, HasRowLock: true}))
		admissions.Finish()
		require.Zero(t, countAwaited(exclusive))
	})
}

func TestLargeTransactionIsBoundedAndReleasedInSteps(t *testing.T) {
	runOnTable(t, func(t *testing.T, table *Table) {
		table.MemoryLimit = 2 * minRecordedCount * lockBytes
		requests := make([]Request, 3*minRecordedCount)
		for i := range requests {
			requests[i].Key = keys.Key(fmt.Sprint(i))
		}
		results, _ := table.TryAcquire(&protocol.RowLockOwner{Id: 1}, exclusive, requests)
		require.True(t, results[2*minRecordedCount-1].IsGranted)
		require.Equal(t, Result{IsOutOfMemory: true}, results[2*minRecordedCount])
		enqueue(table, 2, exclusive)
		require.Len(t, table.locks, 2*minRecordedCount+1)

		table.MemoryLimit, requests = 0, make([]Request, 3*maxVisitedCount)
		for i := range requests {
			requests[i].Key = keys.Key(fmt.Sprint(i))
		}
		table.TryAcquire(&protocol.RowLockOwner{Id: 1}, exclusive, requests)
		finish(table, 1)
		synctest.Wait()
		require.Equal(t, []uint64{2}, listHolders(table))
	})
}

func TestDelayedRequestsOfAFinishedOwnerLockNothing(t *testing.T) {
	runOnTable(t, func(t *testing.T, table *Table) {
		table.ApplyNotice(&protocol.RowLockNotice{OwnerId: 1, IsFinished: true, HasUnansweredRequest: true})
		results, _ := table.TryAcquire(&protocol.RowLockOwner{Id: 1}, exclusive, []Request{row})
		waiter := enqueue(table, 1, exclusive)
		<-waiter.Done
		table.Cancel(waiter)
		require.False(t, results[0].IsGranted || waiter.IsGranted)
		require.Empty(t, listGrants(table))
		time.Sleep(timeouts.FinishedOwnerRetention + time.Millisecond)
		require.True(t, enqueue(table, 1, exclusive).IsGranted)
	})
}

func newReport(ownerID uint64, mode protocol.RowLockMode, sequence uint64) *protocol.RowLockReport {
	return &protocol.RowLockReport{Owner: &protocol.RowLockOwner{Id: ownerID}, Keys: [][]byte{row.Key}, Modes: []protocol.RowLockMode{mode}, Sequence: sequence}
}

func finishRecovery(table *Table, recovery *Recovery, reports []*protocol.RowLockReport, isComplete bool) {
	table.AddReports(recovery, reports)
	table.FinishRecovery(recovery, isComplete)
}

func beginRecovery(table *Table) *Recovery {
	return table.BeginRecovery(keys.NewSpanSet(keys.PointSpan(row.Key)))
}

func TestRecoveredLocksFollowTheNoticesThatHaveOvertakenTheirReports(t *testing.T) {
	runOnTable(t, func(t *testing.T, table *Table) {
		recovery := beginRecovery(table)
		finish(table, 1)
		for _, ownerID := range []uint64{2, 3} {
			table.ApplyNotice(&protocol.RowLockNotice{OwnerId: ownerID, Sequence: 5, LoweredKeys: [][]byte{row.Key}, LoweredModes: []protocol.RowLockMode{protocol.RowLockNone}})
		}
		finishRecovery(table, recovery, []*protocol.RowLockReport{newReport(1, shared, 0), newReport(2, shared, 4), newReport(3, shared, 5)}, true)
		require.Equal(t, []uint64{3}, listHolders(table))
		time.Sleep(timeouts.RowLockLease + time.Millisecond)
		require.Empty(t, listGrants(table))
	})
}

func TestRecoveryKeepsTheWaitersAndShowsDeadlocks(t *testing.T) {
	runOnTable(t, func(t *testing.T, table *Table) {
		enqueue(table, 1, exclusive)
		waiter, report := enqueue(table, 2, exclusive), newReport(3, exclusive, 1)
		report.AwaitedKey = []byte("other")
		finishRecovery(table, beginRecovery(table), []*protocol.RowLockReport{report}, false)
		require.Equal(t, []uint64{3}, listHolders(table))
		blockers := table.FindBlockers(2, row.Key)
		require.Len(t, blockers, 1)
		require.Equal(t, "other", string(blockers[0].AwaitedKey))
		finish(table, 3)
		<-waiter.Done
		require.True(t, waiter.IsGranted)
	})
}

func TestSupersededRecoveryKeepsLaterGrants(t *testing.T) {
	runOnTable(t, func(t *testing.T, table *Table) {
		withoutLocks, withEarlierHolder := beginRecovery(table), beginRecovery(table)
		finishRecovery(table, beginRecovery(table), nil, true)
		enqueue(table, 1, exclusive)
		finishRecovery(table, withoutLocks, nil, true)
		require.Equal(t, []uint64{1}, listHolders(table))
		finishRecovery(table, withEarlierHolder, []*protocol.RowLockReport{newReport(2, exclusive, 1)}, true)
		require.Equal(t, []uint64{1}, listHolders(table))
	})
}

func TestOnlyACompleteRecoveryRemovesTheLocksOfUnreportedKeys(t *testing.T) {
	runOnTable(t, func(t *testing.T, table *Table) {
		enqueue(table, 1, exclusive)
		table.TryAcquire(&protocol.RowLockOwner{Id: 2}, shared, []Request{{Key: keys.Key("outside")}})
		finishRecovery(table, beginRecovery(table), nil, false)
		require.Equal(t, []uint64{1, 2}, listHolders(table))
		finishRecovery(table, beginRecovery(table), nil, true)
		require.Equal(t, []uint64{2}, listHolders(table))
	})
}

func listGrants(table *Table) (infos []*protocol.RowLockInfo) {
	page, next := table.ListPage(nil)
	for infos = page; next != nil; infos = append(infos, page...) {
		page, next = table.ListPage(next)
	}
	return infos
}

func TestPagesListEachGrantOnce(t *testing.T) {
	var table Table
	defer table.Close()
	requests := make([]Request, maxVisitedCount+10)
	for i := range requests {
		requests[i].Key = fmt.Appendf(nil, "%05d", i)
	}
	first, second := &protocol.RowLockOwner{Id: 1}, &protocol.RowLockOwner{Id: 2}
	table.TryAcquire(first, protocol.RowLockShared, requests)
	table.TryAcquire(second, protocol.RowLockShared, requests)
	table.Lower(first.Id, requests[0].Key, protocol.RowLockNone)
	table.TryAcquire(first, protocol.RowLockShared, requests[:1])
	page, _ := table.ListPage(nil)
	require.LessOrEqual(t, len(page), maxVisitedCount)
	require.Len(t, listGrants(&table), 2*len(requests))

	defer table.Cancel(table.Enqueue(&protocol.RowLockOwner{Id: 3}, protocol.RowLockExclusive, requests[5]))
	awaitedKeys := map[string]int{}
	for _, info := range table.ListAwaited() {
		awaitedKeys[string(info.Key)] += len(info.Waiters)
	}
	require.Equal(t, map[string]int{"00000": 0, "00005": 2, "04105": 0}, awaitedKeys)
}
