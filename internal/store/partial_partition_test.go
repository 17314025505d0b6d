package store_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/metaclient"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/testcluster"
	"tessel/internal/transport"
	"tessel/internal/txn/txntest"
)

// pinLeftRegion keeps the balancer from changing the region of txntest.LeftRow. It returns that region and its followers.
func pinLeftRegion(f *txntest.Fixture) (region *routing.Region, followerIDs []protocol.NodeID) {
	f.WaitUntil("the region is pinned", func() bool {
		pinned := f.FindRegionWithLeader(txntest.EncodeKey(txntest.LeftRow))
		err := f.Meta.TransferLeader(f.T.Context(), pinned.ID, f.GetStoreName(pinned.Leader))
		region = f.FindRegionWithLeader(pinned.Span.Start)
		return err == nil && region.Leader == pinned.Leader
	})
	f.Router.UpdateRoutes([]*protocol.RegionRoute{region.Route})
	return region, slices.DeleteFunc(slices.Clone(region.Voters), func(id protocol.NodeID) bool { return id == region.Leader })
}

// cutOffLeader separates the region's leader from the client and from hosts, and returns it once a relayed call has reached it.
func cutOffLeader(f *txntest.Fixture, region *routing.Region, hosts ...string) *routing.Store {
	f.Network.Partition([]string{f.GetStoreName(region.Leader)}, append(hosts, "client"))
	_, err := routing.Call(f.T.Context(), f.Router.GetStore(region.Leader), protocol.PingStore, &protocol.PingStoreRequest{})
	require.Error(f.T, err)
	leader := f.Router.ChooseStore(region, protocol.ReplicaRead_REPLICA_READ_LEADER, 0)
	require.Equal(f.T, region.Leader, leader.ID)
	_, err = routing.Call(f.T.Context(), leader, protocol.PingStore, &protocol.PingStoreRequest{})
	require.NoError(f.T, err)
	return leader
}

func TestOneCallTriesEveryRelay(t *testing.T) {
	for followerIndex := range 2 {
		txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
			region, followerIDs := pinLeftRegion(f)
			cutOffLeader(f, region, f.GetStoreName(followerIDs[followerIndex]))
		})
	}
}

func TestCutOffFollowerReportsNoTransactionAsPending(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		region, followerIDs := pinLeftRegion(f)
		f.Network.Partition([]string{f.GetStoreName(followerIDs[0])}, []string{f.GetStoreName(region.Leader), f.GetStoreName(followerIDs[1])})
		writer := f.BeginPut(f.Transactions, 1, txntest.LeftRow)
		committed := mvcc.Transaction{StartTS: writer.ReadTS(), PrimaryKey: txntest.EncodeKey(txntest.LeftRow)}
		f.Commit(writer)
		request := &protocol.OutcomesRequest{Transactions: mvcc.AppendTransaction(nil, committed)}
		response, err := routing.Call(f.T.Context(), f.Router.GetStore(followerIDs[0]), protocol.StoreReadOutcomes, request)
		require.NoError(f.T, err)
		require.NotNil(f.T, response.Rejection)
	})
}

func TestOutcomeIsLookedUpThroughStoreWithoutReplica(t *testing.T) {
	txntest.Run(t, testcluster.Options{StoreCount: 4}, func(f *txntest.Fixture) {
		region, followerIDs := pinLeftRegion(f)
		f.Network.Partition([]string{"client"}, []string{f.GetStoreName(region.Leader), f.GetStoreName(followerIDs[0]), f.GetStoreName(followerIDs[1])})
		f.Router.UseFailureDetector(routing.FailureDetector{
			IsSuspected: func(id protocol.NodeID) bool { return slices.Contains(region.Voters, id) }, MonitorPeer: func(protocol.NodeID) {},
		})
		pending := mvcc.Transaction{StartTS: f.GetTimestamp(), PrimaryKey: region.Span.Start}
		outcomes, err := f.Transactions.Outcomes.LookUp(f.T.Context(), []mvcc.Transaction{pending}, 0)
		require.NoError(f.T, err)
		require.Equal(f.T, mvcc.StatusPending, outcomes[0].Status)
	})
}

func TestLockWaitEndsDuringUnansweredLookUp(t *testing.T) {
	var isLookUpSent atomic.Bool
	txntest.Run(t, testcluster.Options{WrapDialed: testcluster.DropFrames(func(frame transport.Frame) bool {
		isLookUp := protocol.StoreReadOutcomes.FindRequests(frame) != nil
		if isLookUp {
			isLookUpSent.Store(true)
		}
		return isLookUp
	})}, func(f *txntest.Fixture) {
		pinLeftRegion(f)
		older := f.BeginPut(f.Transactions, 1, txntest.LeftRow)
		holder := f.StartCommit(f.BeginPut(f.Transactions, 2, txntest.LeftRow)).WaitUntilPaused()
		waiter := f.StartCommit(older)
		f.WaitUntil("the waiter looks up the outcome", isLookUpSent.Load)
		startTime := time.Now()
		_, err := holder.Resume(assert.AnError)
		require.ErrorIs(f.T, err, assert.AnError)
		_, err = waiter.Resume(nil)
		require.NoError(f.T, err)
		require.Less(f.T, time.Since(startTime), 200*time.Millisecond)
	})
}

func TestStoresWithoutCommonRegionSuspectEachOther(t *testing.T) {
	const storeCount = 9
	txntest.Run(t, testcluster.Options{StoreCount: storeCount}, func(f *txntest.Fixture) {
		names := f.ListNames("store")
		f.Network.Partition(names[:1], names[1:])
		time.Sleep(2 * time.Second)
		require.GreaterOrEqual(f.T, f.SumCounters()["tessel_replication_suspicions_total"], float64(2*(storeCount-1)))
	})
}

func TestStaleReplicaThatBlocksSnapshotIsRemovedAtOnce(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		region, followerIDs := pinLeftRegion(f)
		// Only the routing table shows that the region has split and left the follower.
		left, right := region.Route.CloneVT(), region.Route.Region.CloneVT()
		right.RegionId, right.StartKey, right.Epoch = 1000, txntest.EncodeKey(txntest.LeftRow+1), right.Epoch+1
		left.Region.EndKey, left.Region.Epoch = right.StartKey, right.Epoch+1
		left.Region.Replicas = slices.DeleteFunc(left.Region.Replicas, func(replica *protocol.Replica) bool { return replica.Node() == followerIDs[0] })
		_, err := metaclient.Call(f.T.Context(), f.Meta, protocol.ReportRegions, &protocol.ReportRegionsRequest{Regions: []*protocol.RegionStatus{{Route: left}}})
		require.NoError(f.T, err)
		sendSnapshot := func() error {
			_, err := routing.Call(f.T.Context(), f.Router.GetStore(followerIDs[0]), protocol.SendSnapshotChunk, &protocol.SnapshotChunk{
				ToNodeId: uint64(followerIDs[0]), IsLast: true, Header: &protocol.SnapshotHeader{
					ToReplicaId: right.FindReplica(followerIDs[0]).ReplicaId, SenderTerm: 10,
					State: &protocol.RegionState{Region: right}, Applied: &protocol.AppliedState{AppliedIndex: 20, AppliedTerm: 10},
				},
			})
			return err
		}
		require.ErrorContains(f.T, sendSnapshot(), "overlaps")
		time.Sleep(300 * time.Millisecond)
		require.NoError(f.T, sendSnapshot())
	})
}
