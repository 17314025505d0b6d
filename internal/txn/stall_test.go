package txn_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/testcluster"
	"tessel/internal/txn"
	"tessel/internal/txn/txntest"
)

// sendLatePrewrite locks row as a prewrite of the attempt at startTS does that arrives after its rollback.
func sendLatePrewrite(f *txntest.Fixture, startTS protocol.Timestamp, primaryRow, row int) {
	region := f.FindRegionWithLeader(txntest.EncodeKey(row))
	prewrite := &protocol.Prewrite{
		StartTs: uint64(startTS), Priority: uint64(startTS), PrimaryKey: txntest.EncodeKey(primaryRow), ExpiryTs: uint64(f.GetTimestamp().Add(time.Minute)),
		Mutations: mvcc.AppendMutation(nil, mvcc.Mutation{Key: txntest.EncodeKey(row), Kind: mvcc.KindPut, Value: f.EncodeRow(-1)}),
	}
	response, err := routing.Call(f.T.Context(), f.Router.GetStore(region.Leader), protocol.StoreWrite, &protocol.WriteRequest{
		Commands: []*protocol.RegionCommand{{
			RegionId: uint64(region.ID), Epoch: uint64(region.Epoch), Command: &protocol.Command{Operation: &protocol.Command_Prewrite{Prewrite: prewrite}},
		}},
	})
	require.NoError(f.T, err)
	require.Nil(f.T, response.GetResults()[0].GetRegionError())
	require.Equal(f.T, mvcc.StatusOK, response.GetResults()[0].GetStatus())
}

// outagePlan names two stores that have the majority of lostRow's region, but not of availableRow's.
// Both rows are absent, and the first of their regions.
type outagePlan struct {
	lostRow, availableRow int
	storeNames            []string
}

const outageStoreCount, outageRegionRowCount = 6, 10_000

// planOutage returns a plan in which lostRow is below availableRow. isLeaderLost tells whether the stores include lostRow's leader.
func planOutage(f *txntest.Fixture, isLeaderLost bool) outagePlan {
	plan := outagePlan{lostRow: outageRegionRowCount, availableRow: 2 * outageRegionRowCount}
	lostKey, availableKey := txntest.EncodeKey(plan.lostRow), txntest.EncodeKey(plan.availableRow)
	require.NoError(f.T, f.Meta.SplitAt(f.T.Context(), lostKey, availableKey))
	f.WaitUntil("the regions differ in a replica", func() bool {
		time.Sleep(2 * time.Second)
		lost, available := f.FindRegionWithLeader(lostKey), f.FindRegionWithLeader(availableKey)
		for survivorIndex, survivor := range lost.Voters {
			stores := slices.Delete(slices.Clone(lost.Voters), survivorIndex, survivorIndex+1)
			isShared := slices.Contains(available.Voters, stores[0]) && slices.Contains(available.Voters, stores[1])
			if isLeaderLost == (survivor != lost.Leader) && !isShared && !slices.Contains(stores, available.Leader) {
				plan.storeNames = []string{f.GetStoreName(stores[0]), f.GetStoreName(stores[1])}
				return true
			}
		}
		var err error
		index := slices.IndexFunc(available.Voters, func(id protocol.NodeID) bool { return !slices.Contains(lost.Voters, id) })
		if index >= 0 && slices.Contains(lost.Voters, available.Leader) {
			err = f.Meta.TransferLeader(f.T.Context(), available.ID, f.GetStoreName(available.Voters[index]))
		} else {
			err = f.Meta.MoveRegion(f.T.Context(), available.ID)
		}
		if err != nil {
			f.T.Logf("region %d was not changed: %v", available.ID, err)
		}
		return false
	})
	return plan
}

// Two replicas of the primary's region are silent, so a look-up of the failed attempt's outcome would be slow.
func TestRerunRemovesLateLockOfItsFailedAttemptWithoutLookUp(t *testing.T) {
	txntest.Run(t, testcluster.Options{StoreCount: outageStoreCount}, func(f *txntest.Fixture) {
		plan := planOutage(f, true)
		failed := f.BeginPut(f.Transactions, -1, plan.lostRow, plan.availableRow)
		f.Commit(f.BeginPut(f.Transactions, 1, plan.lostRow))
		_, err := failed.Commit(f.T.Context(), nil)
		time.Sleep(100 * time.Millisecond)
		sendLatePrewrite(f, failed.ReadTS(), plan.lostRow, plan.availableRow)
		rerun, err := f.Transactions.BeginRerun(f.T.Context(), requireErrorType[*txn.ConflictError](f.T, err))
		require.NoError(f.T, err)
		for _, name := range plan.storeNames {
			f.Isolate(name)
		}

		require.NoError(f.T, rerun.Put(txntest.EncodeKey(plan.availableRow), f.EncodeRow(2)))
		start := time.Now()
		f.Commit(rerun)
		require.Less(f.T, time.Since(start), 15*time.Millisecond)
		f.Network.Heal()
		f.RequireCounters(f.GetTimestamp(), 100, 1, 2, 100)
	})
}

func TestCommitsOnUnavailableRegionDoNotDelayOthers(t *testing.T) {
	for name, test := range map[string]struct {
		isLeaderLost bool
		injectFault  func(*testcluster.Cluster, string)
	}{
		"crashed leader":     {true, (*testcluster.Cluster).Crash},
		"isolated leader":    {true, (*testcluster.Cluster).Isolate},
		"isolated followers": {false, (*testcluster.Cluster).Isolate},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			txntest.Run(t, testcluster.Options{StoreCount: outageStoreCount}, func(f *txntest.Fixture) {
				const interval, detectionTime, duration = 10 * time.Millisecond, 2 * time.Second, 6 * time.Second
				plan := planOutage(f, test.isLeaderLost)
				for _, name := range plan.storeNames {
					test.injectFault(f.Cluster, name)
				}
				latencies := make([]time.Duration, duration/interval)
				var writers sync.WaitGroup
				for i := range latencies {
					writers.Go(func() { assert.Error(f.T, insertRow(f, txntest.EncodeKey(plan.lostRow+i))) })
					writers.Go(func() {
						start := time.Now()
						assert.NoError(f.T, insertRow(f, txntest.EncodeKey(plan.availableRow+i)))
						latencies[i] = time.Since(start)
					})
					time.Sleep(interval)
				}
				writers.Wait()
				early, late := slices.Max(latencies[:detectionTime/interval]), slices.Max(latencies[detectionTime/interval:])
				f.T.Logf("the longest commit took %s in the first %s, and %s later; median %s", early, detectionTime, late, slices.Sorted(slices.Values(latencies))[len(latencies)/2])
				// Until the first failure, a commit may share a group with a stalled one.
				require.Less(f.T, early, 2*time.Second)
				require.Less(f.T, late, 20*time.Millisecond)
			})
		})
	}
}

func insertRow(f *txntest.Fixture, key keys.Key) error {
	ctx, cancel := context.WithTimeout(f.T.Context(), 5*time.Second)
	defer cancel()
	transaction, err := f.Transactions.Begin(ctx)
	if err != nil {
		return err
	}
	defer transaction.Close()
	if err = transaction.Insert(key, f.EncodeRow(1)); err == nil {
		_, err = transaction.Commit(ctx, nil)
	}
	return err
}
