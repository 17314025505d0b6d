package link_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/metaclient/metamock"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/txn/link"
)

const (
	tick, batchTimeout = 10 * time.Millisecond, 80 * time.Millisecond
	// clockOffset is how far the database's clock is ahead of the fixture's.
	clockOffset = 23 * time.Millisecond
	// The first store accepts every prewrite, the second refuses it, and the third never answers.
	acceptingStore, refusingStore, silentStore = 1, 2, 3
)

// fixture is the links of one gateway to three mock stores, each on its own machine.
type fixture struct {
	*link.Links
	t      *testing.T
	mock   *metamock.Mock
	router *routing.Router
	// requests has those that acceptingStore has received, and recorded the outcomes that have passed the links.
	requests chan *protocol.BatchWrites
	recorded chan *protocol.Resolution
	// lastResultTime is when prewrite has last received a result.
	lastResultTime atomic.Pointer[time.Time]
	// isAligned is that of the batches that prewrite sends.
	isAligned bool
	// chargeRequest, if not nil, precedes each response of acceptingStore.
	chargeRequest func(context.Context)
}

// runOnLinks makes the cluster a large one if it has any owners.
func runOnLinks(t *testing.T, owners []*protocol.Node, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, mock: metamock.Start(t), requests: make(chan *protocol.BatchWrites, 16), recorded: make(chan *protocol.Resolution, 16)}
		directory := &protocol.WatchNodesResponse{Version: 1}
		for id := uint64(acceptingStore); id <= silentStore; id++ {
			host := fmt.Sprint("store-", id)
			directory.Nodes = append(directory.Nodes, &protocol.Node{NodeId: id, Name: host, Address: host + ":1", IsLive: true})
			store := f.mock.StartServer(t, host)
			if protocol.StoreWriteBatches.Handle(store, f.newStoreHandler(id)); id == acceptingStore {
				protocol.PingStore.Handle(store, answerPing)
			}
		}
		protocol.WatchNodes.Handle(f.mock.Server, func(ctx context.Context, request *protocol.WatchNodesRequest) (*protocol.WatchNodesResponse, error) {
			if request.KnownVersion > 0 {
				<-ctx.Done()
			}
			return directory, ctx.Err()
		})
		protocol.Heartbeat.Handle(f.mock.Server, func(context.Context, *protocol.HeartbeatRequest) (*protocol.HeartbeatResponse, error) {
			return &protocol.HeartbeatResponse{Owners: owners, OwnersFingerprint: 1, StoreCount: uint32(1000 * len(owners))}, nil
		})
		for f.mock.Client.FindStore(silentStore) == nil {
			time.Sleep(time.Millisecond)
		}
		_, err := f.mock.Client.SendHeartbeat(t.Context(), &protocol.HeartbeatRequest{Node: &protocol.Node{}})
		require.NoError(t, err)
		f.router = routing.NewRouter(f.mock.Client, f.mock.Transport)
		defer f.router.Close()
		f.Links = link.New(link.Config{
			GetClockOffset: func() time.Duration { return clockOffset },
			Router:         f.router, RequestSeconds: prometheus.ObserverFunc(func(float64) {}),
			StandbyPrewrites: prometheus.NewCounter(prometheus.CounterOpts{}),
			RecordOutcomes:   func(outcomes ...*protocol.Resolution) { f.recorded <- outcomes[0] },
		})
		defer f.Close()
		test(f)
	})
}

func answerPing(context.Context, *protocol.PingStoreRequest) (*protocol.PingStoreResponse, error) {
	return &protocol.PingStoreResponse{}, nil
}

func (f *fixture) newStoreHandler(id uint64) func(context.Context, *protocol.BatchWrites) (*protocol.BatchResults, error) {
	return func(ctx context.Context, request *protocol.BatchWrites) (*protocol.BatchResults, error) {
		response, status := &protocol.BatchResults{}, mvcc.StatusOK
		switch id {
		case acceptingStore:
			if f.requests <- request.CloneVT(); f.chargeRequest != nil {
				f.chargeRequest(ctx)
			}
		case refusingStore:
			status = mvcc.StatusDiskFull
		default:
			<-ctx.Done()
		}
		for range request.Prewrites {
			response.Results = append(response.Results, &protocol.PrewriteResult{Status: status})
		}
		return response, ctx.Err()
	}
}

// prewrite sends a batch whose mutations for each store are that store's ID, and returns the stores' statuses.
func (f *fixture) prewrite(startTS uint64, storeIDs ...uint64) (statuses []mvcc.Status) {
	batch := &protocol.ForwardedBatch{
		Header: &protocol.Prewrite{StartTs: startTS}, StoreIds: storeIDs, TimeoutNanoseconds: int64(batchTimeout), TickNanoseconds: int64(tick),
		IsAligned: f.isAligned,
	}
	for _, id := range storeIDs {
		batch.Mutations = append(batch.Mutations, []byte{byte(id)})
	}
	type indexedStatus struct {
		index  int
		status mvcc.Status
	}
	results, timeout := make(chan indexedStatus, 16), time.After(batchTimeout)
	defer f.Prewrite(batch, func(index int, result *protocol.PrewriteResult) { results <- indexedStatus{index, result.Status} })()
	for statuses = slices.Repeat([]mvcc.Status{mvcc.StatusPending}, len(storeIDs)); slices.Contains(statuses, mvcc.StatusPending); {
		select {
		case result := <-results:
			statuses[result.index] = result.status
			f.lastResultTime.Store(new(time.Now()))
		case <-timeout:
			return statuses
		}
	}
	return statuses
}

func (f *fixture) notifyCommit(startTS uint64) {
	f.Notify(&protocol.ForwardedNotice{StoreIds: []uint64{acceptingStore}, Outcome: &protocol.Resolution{StartTs: startTS}, TickNanoseconds: int64(tick)})
}

func newOwner(id uint64) *protocol.Node {
	return &protocol.Node{NodeId: id, Name: fmt.Sprint("owner-", id), PeerAddress: fmt.Sprint("owner-", id, ":1"), IsLive: true}
}

func TestSilentStoreDelaysOnlyItsOwnKeys(t *testing.T) {
	runOnLinks(t, nil, func(f *fixture) {
		start := time.Now()
		require.Equal(t, []mvcc.Status{mvcc.StatusPending, mvcc.StatusOK, mvcc.StatusDiskFull}, f.prewrite(7, silentStore, acceptingStore, refusingStore))
		require.Equal(t, start, *f.lastResultTime.Load())
		request := <-f.requests
		require.Equal(t, []byte{acceptingStore}, request.Prewrites[0].Mutations)
		require.EqualValues(t, 7, request.Prewrites[0].StartTs)
		require.Equal(t, batchTimeout, time.Duration(request.TimeoutNanoseconds))
	})
}

func TestUnreachableStoreFailsAtOnce(t *testing.T) {
	runOnLinks(t, nil, func(f *fixture) {
		const unknownStore = 9
		start := time.Now()
		require.Equal(t, []mvcc.Status{mvcc.StatusUnavailable, mvcc.StatusOK}, f.prewrite(7, unknownStore, acceptingStore))
		require.Zero(t, time.Since(start))
	})
}

func TestOutcomeSharesTheNextPrewriteOrFollowsAlone(t *testing.T) {
	runOnLinks(t, nil, func(f *fixture) {
		f.notifyCommit(7)
		require.EqualValues(t, 7, (<-f.recorded).StartTs)
		f.prewrite(8, acceptingStore)
		shared := <-f.requests
		require.Len(t, shared.Prewrites, 1)
		require.EqualValues(t, 7, shared.Outcomes[0].StartTs)

		start := time.Now()
		f.notifyCommit(8)
		f.Notify(&protocol.ForwardedNotice{StoreIds: []uint64{acceptingStore}, LiveStartTs: 9, TickNanoseconds: int64(tick)})
		alone := <-f.requests
		require.Equal(t, 3*tick, time.Since(start))
		require.Len(t, alone.Outcomes, 1)
		require.Equal(t, []uint64{9}, alone.LiveStartTimestamps)
	})
}

func TestOwnerSendsAStoreOneRequestATick(t *testing.T) {
	runOnLinks(t, []*protocol.Node{newOwner(11), newOwner(12)}, func(f *fixture) {
		start := time.Now()
		f.prewrite(1, acceptingStore)
		require.Len(t, (<-f.requests).Prewrites, 1)
		require.Zero(t, time.Since(start), "the first request waits for no tick")
		var batches sync.WaitGroup
		for startTS := range uint64(5) {
			batches.Go(func() { assert.Equal(t, []mvcc.Status{mvcc.StatusOK}, f.prewrite(2+startTS, acceptingStore)) })
		}
		batches.Wait()
		require.Len(t, (<-f.requests).Prewrites, 5)
		require.Equal(t, tick, time.Since(start))
	})
}

func TestAlignedBatchesShareARequestEarlyInTheirTick(t *testing.T) {
	runOnLinks(t, []*protocol.Node{newOwner(11), newOwner(12)}, func(f *fixture) {
		start := time.Now().Truncate(tick).Add(5*tick - clockOffset)
		time.Sleep(time.Until(start) - tick/2)
		f.prewrite(1, acceptingStore)
		<-f.requests
		f.isAligned = true
		var batches sync.WaitGroup
		for i := range 3 {
			batches.Go(func() {
				time.Sleep(time.Until(start) + time.Duration(i)*tick/20)
				assert.Equal(t, []mvcc.Status{mvcc.StatusOK}, f.prewrite(uint64(2+i), acceptingStore))
			})
		}
		batches.Wait()
		require.Len(t, (<-f.requests).Prewrites, 3)
		require.Equal(t, tick/5, time.Since(start))
	})
}

func TestResultHasTheLatencyOfItsStoreWithoutTheWaitForTheTick(t *testing.T) {
	runOnLinks(t, []*protocol.Node{newOwner(11), newOwner(12)}, func(f *fixture) {
		f.prewrite(1, acceptingStore) // It opens the connection, and starts a tick.
		f.mock.Network.SetDelay(func(string, string) time.Duration { return time.Millisecond })
		results, start := make(chan *protocol.PrewriteResult, 1), time.Now()
		defer f.Prewrite(&protocol.ForwardedBatch{
			Header: &protocol.Prewrite{StartTs: 2}, StoreIds: []uint64{acceptingStore}, Mutations: make([][]byte, 1),
			TimeoutNanoseconds: int64(batchTimeout), TickNanoseconds: int64(tick),
		}, func(_ int, result *protocol.PrewriteResult) { results <- result })()
		require.EqualValues(t, 2*time.Millisecond, (<-results).StoreLatencyNanoseconds)
		require.Equal(t, tick+2*time.Millisecond, time.Since(start))
	})
}

func TestBatchGoesToTheOwnerInOneCall(t *testing.T) {
	runOnLinks(t, []*protocol.Node{newOwner(11)}, func(f *fixture) {
		f.router.ServeAsOwner(f.mock.StartServer(f.t, "gateway"), "gateway:1")
		forwarded := make(chan []uint64, 2)
		protocol.OwnerForwardBatch.Handle(f.mock.StartServer(f.t, "owner-11"), func(ctx context.Context, batch *protocol.ForwardedBatch) (*protocol.BatchResults, error) {
			if forwarded <- batch.StoreIds; batch.Header.StartTs == 8 {
				<-ctx.Done()
			}
			return &protocol.BatchResults{Results: []*protocol.PrewriteResult{{Status: mvcc.StatusLocked}, {}}}, ctx.Err()
		})
		require.Equal(t, []mvcc.Status{mvcc.StatusLocked, mvcc.StatusOK}, f.prewrite(7, refusingStore, acceptingStore))
		require.Equal(t, []uint64{refusingStore, acceptingStore}, <-forwarded)
		require.Empty(t, f.requests)
		require.Equal(t, []mvcc.Status{mvcc.StatusPending, mvcc.StatusPending}, f.prewrite(8, refusingStore, acceptingStore), "a silent owner's keys may be locked")
	})
}

// serveOwners makes the fixture a gateway with the ID 10, and serves the owners 11 and 12. It returns the ID of acceptingStore's owner.
func (f *fixture) serveOwners(handle func(ctx context.Context, isOwner bool, batch *protocol.ForwardedBatch) (*protocol.BatchResults, error)) protocol.NodeID {
	server := f.mock.StartServer(f.t, "gateway")
	f.router.ServeAsOwner(server, "gateway:1")
	f.Serve(server, 10)
	ownerID := f.router.GetStore(acceptingStore).FindOwner().ID
	for _, id := range []protocol.NodeID{11, 12} {
		owner := f.mock.StartServer(f.t, fmt.Sprint("owner-", id))
		protocol.PingStore.Handle(owner, answerPing)
		protocol.OwnerForwardBatch.Handle(owner, func(ctx context.Context, batch *protocol.ForwardedBatch) (*protocol.BatchResults, error) {
			return handle(ctx, id == ownerID, batch)
		})
	}
	return ownerID
}

func TestStandbyTakesOverOnlyFromASilentOwner(t *testing.T) {
	runOnLinks(t, []*protocol.Node{newOwner(11), newOwner(12)}, func(f *fixture) {
		const silentTS, reportedTS = 7, 8
		var ownerID protocol.NodeID
		ownerID = f.serveOwners(func(ctx context.Context, isOwner bool, batch *protocol.ForwardedBatch) (*protocol.BatchResults, error) {
			if !isOwner {
				return &protocol.BatchResults{Results: []*protocol.PrewriteResult{{}}}, nil
			} else if batch.Header.StartTs == reportedTS {
				protocol.GatewayAcceptReport.Send(f.mock.Transport, "gateway:1", &protocol.OwnerReport{OwnerId: uint64(ownerID), Batches: []*protocol.BatchProgress{{StartTs: reportedTS}}})
			}
			<-ctx.Done()
			return nil, ctx.Err()
		})
		require.Equal(t, []mvcc.Status{mvcc.StatusPending}, f.prewrite(reportedTS, acceptingStore))
		require.Equal(t, []mvcc.Status{mvcc.StatusOK}, f.prewrite(silentTS, acceptingStore))
	})
}

func TestSlowGatewayStopsSendingToStandbys(t *testing.T) {
	runOnLinks(t, []*protocol.Node{newOwner(11), newOwner(12)}, func(f *fixture) {
		var standbyCount atomic.Int64
		f.serveOwners(func(_ context.Context, isOwner bool, _ *protocol.ForwardedBatch) (*protocol.BatchResults, error) {
			if !isOwner {
				standbyCount.Add(1)
			}
			time.Sleep(70 * time.Millisecond)
			return &protocol.BatchResults{Results: []*protocol.PrewriteResult{{}}}, nil
		})
		for startTS := range uint64(100) {
			require.Equal(t, []mvcc.Status{mvcc.StatusOK}, f.prewrite(startTS, acceptingStore))
		}
		require.Empty(t, f.requests, "requests that have bypassed the owners")
		require.Less(t, standbyCount.Load(), int64(20))
	})
}

func TestKeysFailWithTheirOwnerAndItsStandby(t *testing.T) {
	runOnLinks(t, []*protocol.Node{newOwner(11), newOwner(12)}, func(f *fixture) {
		f.serveOwners(func(context.Context, bool, *protocol.ForwardedBatch) (*protocol.BatchResults, error) {
			return nil, assert.AnError
		})
		require.Equal(t, []mvcc.Status{mvcc.StatusUnavailable}, f.prewrite(7, acceptingStore))
	})
}

func TestOwnerReportsAStoreWithoutWaitingForOthers(t *testing.T) {
	runOnLinks(t, []*protocol.Node{newOwner(11), newOwner(12)}, func(f *fixture) {
		f.Serve(f.mock.StartServer(f.t, "owner-11"), 11)
		reports := make(chan *protocol.OwnerReport, 1)
		protocol.GatewayAcceptReport.Handle(f.mock.StartServer(f.t, "owner-12"), func(report *protocol.OwnerReport) { reports <- report.CloneVT() })
		ctx, cancel := context.WithTimeout(f.t.Context(), batchTimeout)
		defer cancel()
		_, err := protocol.OwnerForwardBatch.Call(ctx, f.mock.Transport, "owner-11:1", &protocol.ForwardedBatch{
			Header: &protocol.Prewrite{StartTs: 7}, StoreIds: []uint64{silentStore, refusingStore}, Mutations: make([][]byte, 2), GatewayId: 12,
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		progress := (<-reports).Batches[0]
		require.Equal(t, []uint64{refusingStore}, progress.StoreIds)
		require.Equal(t, mvcc.StatusDiskFull, progress.Results[0].Status)
	})
}

func TestLatencyIsKnownOnlyForStoresThatHaveAnswered(t *testing.T) {
	runOnLinks(t, nil, func(f *fixture) {
		f.prewrite(7, acceptingStore) // It opens the connection.
		f.mock.Network.SetDelay(func(string, string) time.Duration { return 8 * time.Millisecond })
		for range 100 {
			f.prewrite(8, acceptingStore)
			<-f.requests
		}
		require.InDelta(t, 0.016, f.GetLatency(f.router.GetStore(acceptingStore)), 0.001)
		require.Equal(t, math.Inf(1), f.GetLatency(f.router.GetStore(refusingStore)))
		require.Equal(t, math.Inf(1), f.GetLatency(nil))
	})
}
