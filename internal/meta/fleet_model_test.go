package meta_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/membership"
	"tessel/internal/meta/placement"
	"tessel/internal/meta/relay"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

// The fleet model runs the real meta nodes, meta clients, relays and routers. Its stores have no data: they
// change a shared table of regions, and send meta what the stores of the fleet profile send.

const (
	zoneCount, storesPerMachine, regionsPerTriple = 3, 3, 154
	modelRegionSizeBytes                          = 8 << 20
	// A meta node spends segmentCost, on each of two cores, on a segment of up to segmentSizeBytes that it sends or receives.
	segmentCost, segmentSizeBytes = 50 * time.Microsecond, 1000
	// windowSegmentCount is the number of segments that a connection has in flight.
	windowSegmentCount            = 10
	stepDuration, catchUpDuration = 20 * time.Millisecond, 10 * time.Second
	regionReportInterval          = 500 * time.Millisecond
	// A store that leads regions reports sizeReportCount sizes in each sizeReportIntervalPerStore times the number of stores.
	sizeReportIntervalPerStore, sizeReportCount = 5 * time.Millisecond, 16
	// One in hotTripleDivisor triples has a hot region, whose reports have splitKeyCount keys.
	hotTripleDivisor, splitKeyCount = 4, 20
)

// segmentMeter counts the segments of one meta node, and delays each by those before it.
type segmentMeter struct {
	mutex        sync.Mutex
	segmentCount int
	idleTime     time.Time
}

func (m *segmentMeter) waitForSegments(sizeBytes int) {
	for remainingCount := (sizeBytes + segmentSizeBytes - 1) / segmentSizeBytes; remainingCount > 0; remainingCount -= windowSegmentCount {
		count := min(remainingCount, windowSegmentCount)
		m.mutex.Lock()
		delay := max(time.Until(m.idleTime), 0) + time.Duration(count)*segmentCost
		m.segmentCount, m.idleTime = m.segmentCount+count, time.Now().Add(delay)
		m.mutex.Unlock()
		time.Sleep(delay)
	}
}

func (m *segmentMeter) getSegmentCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.segmentCount
}

type meteredConn struct {
	net.Conn
	meter *segmentMeter
}

func (c meteredConn) Write(data []byte) (int, error) {
	c.meter.waitForSegments(len(data))
	return c.Conn.Write(data)
}

func (c meteredConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.meter.waitForSegments(size)
	return size, err
}

// modelNode is one run of a store or a gateway.
type modelNode struct {
	*protocol.Node
	ctx    context.Context
	stop   func()
	tasks  sync.WaitGroup
	client *transport.Client
	server *transport.Server
	meta   *metaclient.Client
	// heartbeat belongs to the task that sends it.
	heartbeat *protocol.HeartbeatRequest
	// changedIDs has the regions whose leadership a store has yet to report. fleetModel.mutex guards it.
	changedIDs []protocol.RegionID
}

// repeatEvery calls run after random pauses with the mean interval.
func (n *modelNode) repeatEvery(interval time.Duration, run func()) {
	n.tasks.Go(func() {
		for timeutil.Sleep(n.ctx, time.Duration(rand.ExpFloat64()*float64(interval))) {
			run()
		}
	})
}

type fleetModel struct {
	*testcluster.Cluster
	t        *testing.T
	meters   map[string]*segmentMeter
	gateways []*modelNode

	mutex  sync.Mutex
	stores map[protocol.NodeID]*modelNode
	routes map[protocol.RegionID]*protocol.RegionRoute
	// transferCount and moveCount count the completed steps. stoppedTargetIDs has the regions with a step toward a stopped store.
	transferCount, moveCount int
	stoppedTargetIDs         map[protocol.RegionID]bool

	timestampLatencies, recoveryLatencies latencySamples
}

func startFleetModel(t *testing.T, machineCount, gatewayCount int) *fleetModel {
	f := &fleetModel{t: t, meters: map[string]*segmentMeter{"meta-1": {}, "meta-2": {}, "meta-3": {}}, stoppedTargetIDs: map[protocol.RegionID]bool{}}
	f.stores, f.routes = map[protocol.NodeID]*modelNode{}, map[protocol.RegionID]*protocol.RegionRoute{}
	f.Cluster = testcluster.StartMetaGroup(t, testcluster.Options{
		StoreCount: storesPerMachine * machineCount, RegionSize: modelRegionSizeBytes,
		// The default, crashable file system copies a whole file at each sync.
		WrapFS: func(string, vfs.FS) vfs.FS { return vfs.NewMem() },
		WrapConn: func(conn net.Conn) net.Conn {
			name, _, _ := strings.Cut(conn.LocalAddr().String(), ":")
			return meteredConn{Conn: conn, meter: f.meters[name]}
		},
	})
	f.Network.SetDelay(func(string, string) time.Duration { return time.Millisecond })
	f.IsPlacementPaused.Store(true)
	for index := range gatewayCount {
		f.startGateway(fmt.Sprint("gateway-", index))
	}
	var starts sync.WaitGroup
	startTime := time.Now()
	for index := range storesPerMachine * machineCount {
		machine := index / storesPerMachine
		node := &protocol.Node{
			NodeId: membership.GenerateID(), Name: fmt.Sprint("store-", index), Zone: fmt.Sprint("zone-", machine%zoneCount), Machine: fmt.Sprint("machine-", machine), CoreCount: 1,
		}
		starts.Go(func() { f.startStore(node, 0) })
	}
	starts.Wait()
	t.Logf("the stores have joined after %s", time.Since(startTime))
	f.createRegions()
	f.IsPlacementPaused.Store(false)
	return f
}

func (f *fleetModel) startNode(description *protocol.Node, diskCounter uint64) *modelNode {
	host := f.Network.Host(description.Name)
	node := &modelNode{Node: description, client: transport.NewClient(host), server: transport.NewServer(slog.New(slog.DiscardHandler))}
	node.Address = node.Name + ":1"
	node.heartbeat = &protocol.HeartbeatRequest{
		Node: description, DiskCounter: diskCounter, IsCatchingUp: diskCounter > 0, Usage: &protocol.NodeUsage{CpuSeconds: rand.Float64(), MemoryBytes: rand.Uint64N(1 << 30)},
	}
	if addresses := testcluster.ListMetaAddresses(3); node.Role == protocol.NodeRole_NODE_ROLE_STORE {
		node.meta = metaclient.NewForStore(node.client, addresses, description, routing.GetSmallClusterLimit(routing.DefaultMaxFanOut))
	} else {
		node.meta = metaclient.New(node.client, addresses)
	}
	listener, err := host.Listen(node.Address)
	assert.NoError(f.t, err)
	node.server.Serve(listener)
	ctx, cancel := context.WithCancel(context.Background())
	node.ctx, node.stop = ctx, sync.OnceFunc(func() {
		cancel()
		node.server.Close()
		node.tasks.Wait()
		node.meta.Close()
		node.client.Close()
	})
	f.t.Cleanup(node.stop)
	return node
}

// joinCluster returns once meta has accepted the node, which then goes on sending heartbeats.
func (n *modelNode) joinCluster() {
	sendHeartbeat := func(isJoining bool) {
		for n.heartbeat.IsJoining = isJoining; n.ctx.Err() == nil; {
			if _, err := n.meta.SendHeartbeat(n.ctx, n.heartbeat); err == nil {
				return
			}
		}
	}
	sendHeartbeat(true)
	n.heartbeat.DiskCounter++
	sendHeartbeat(true)
	catchUpEnd := time.Now().Add(catchUpDuration)
	n.tasks.Go(func() {
		sampleTime := time.Now().Add(-rand.N(membership.GetActivityInterval(n.meta.GetStoreCount())))
		for timeutil.Sleep(n.ctx, membership.GetHeartbeatPause(n.Node, n.meta.GetStoreCount())) {
			n.heartbeat.DiskCounter++
			n.heartbeat.IsCatchingUp = n.heartbeat.IsCatchingUp && time.Now().Before(catchUpEnd)
			if n.heartbeat.Activity = nil; n.Role == protocol.NodeRole_NODE_ROLE_STORE && time.Since(sampleTime) >= membership.GetActivityInterval(n.meta.GetStoreCount()) {
				n.heartbeat.Activity, sampleTime = newActivitySample(), time.Now()
			}
			sendHeartbeat(false)
		}
	})
}

// newActivitySample returns that of a store that leads regions, or of one of the two that only follow it.
func newActivitySample() *protocol.StoreActivity {
	const regionCount, holderCount = 22, 8
	sample := &protocol.StoreActivity{}
	if rand.N(storesPerMachine) != 0 {
		return sample
	}
	for range regionCount {
		sample.RegionIds, sample.WriteLoads = append(sample.RegionIds, rand.Uint64N(150_000)), append(sample.WriteLoads, rand.Uint32N(1000))
		sample.ReadLoads = append(sample.ReadLoads, rand.Uint32N(100))
	}
	for range holderCount {
		sample.OldestLocks = append(sample.OldestLocks, &protocol.HeldLocks{
			StartTs: uint64(protocol.NewTimestamp(time.Now())) - rand.Uint64N(1<<30), RegionId: rand.Uint64N(150_000), FirstKey: encodeRowKey(rand.Uint64N(1 << 40)),
			LockCount: 1, AgeSeconds: rand.Float64(),
		})
	}
	return sample
}

func (f *fleetModel) startGateway(name string) {
	gateway := f.startNode(&protocol.Node{NodeId: membership.GenerateID(), Role: protocol.NodeRole_NODE_ROLE_GATEWAY, Name: name, PeerAddress: name + ":1"}, 0)
	router := routing.NewRouter(gateway.meta, gateway.client)
	f.t.Cleanup(router.Close)
	router.ServeAsOwner(gateway.server, gateway.PeerAddress)
	router.StartWatch()
	metaRelay := relay.New(gateway.server, gateway.meta, router)
	gateway.tasks.Go(func() { metaRelay.Run(gateway.ctx) })
	gateway.joinCluster()
	gateway.tasks.Go(func() {
		for request := (&protocol.PollGatewayCallsRequest{NodeId: gateway.NodeId}); gateway.ctx.Err() == nil; {
			response, _ := metaclient.Call(gateway.ctx, gateway.meta, protocol.PollGatewayCalls, request)
			request.Answers = nil
			for _, call := range response.GetCalls() {
				request.Answers = append(request.Answers, &protocol.GatewayAnswer{CallId: call.CallId, RowLocks: &protocol.RowLockReportPage{}})
			}
		}
	})
	f.gateways = append(f.gateways, gateway)
}

func (f *fleetModel) startStore(description *protocol.Node, diskCounter uint64) {
	store := f.startNode(description, diskCounter)
	protocol.StoreCollectGarbage.Handle(store.server, collectNothing)
	protocol.PingStore.Handle(store.server, func(context.Context, *protocol.PingStoreRequest) (*protocol.PingStoreResponse, error) {
		return &protocol.PingStoreResponse{}, nil
	})
	protocol.ExecuteStep.Handle(store.server, func(ctx context.Context, step *protocol.ExecuteStepRequest) (*protocol.ExecuteStepResponse, error) {
		timeutil.Sleep(ctx, stepDuration)
		return f.executeStep(store, step), nil
	})
	f.mutex.Lock()
	f.stores[store.ID()] = store
	f.mutex.Unlock()
	store.joinCluster()
	// A lock resolver asks for the time once in each lock TTL.
	store.repeatEvery(timeouts.LockTTL, func() { _, _ = store.meta.GetTimestamp(store.ctx) })
	store.repeatEvery(regionReportInterval, func() {
		f.mutex.Lock()
		report := &protocol.ReportRegionsRequest{Regions: f.describeRegions(store.changedIDs)}
		store.changedIDs = nil
		f.mutex.Unlock()
		if len(report.Regions) > 0 {
			_, _ = metaclient.Call(store.ctx, store.meta, protocol.ReportRegions, report)
		}
	})
}

func encodeRowKey(row uint64) keys.Key {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(keys.TablePrefix(100), row>>20), row&(1<<20-1))
}

// createRegions gives each triple that meta has formed a run of regions, which one of its stores leads.
func (f *fleetModel) createRegions() {
	originID := f.FindRegion(keys.Min).Route.Region.OriginId
	scheduler := placement.NewScheduler(&routing.Table{}, 1)
	for id, store := range f.stores {
		scheduler.SetStore(placement.StoreInfo{ID: id, Zone: store.Zone, Machine: store.Machine, State: placement.StoreLive, CoreCount: 1})
	}
	triples := make([][]*modelNode, len(f.stores)/zoneCount)
	for id, copyset := range scheduler.AssignCopysets() {
		triples[copyset-1] = append(triples[copyset-1], f.stores[id])
	}
	regionCount := len(triples) * regionsPerTriple
	_, err := metaclient.Call(f.t.Context(), f.Meta, protocol.AllocateRegionIDs, &protocol.AllocateRegionIDsRequest{Count: uint32(regionCount)})
	require.NoError(f.t, err)
	for tripleIndex, triple := range triples {
		slices.SortFunc(triple, func(a, b *modelNode) int { return strings.Compare(a.Zone, b.Zone) })
		var ids []protocol.RegionID
		for row := uint64(tripleIndex * regionsPerTriple); len(ids) < regionsPerTriple; row++ {
			region := &protocol.RegionDescriptor{RegionId: row + 1, Epoch: 2, StartKey: encodeRowKey(row * 12345), EndKey: encodeRowKey((row + 1) * 12345), OriginId: originID}
			if row == 0 {
				region.StartKey = keys.Min
			} else if int(row) == regionCount-1 {
				region.EndKey = keys.Max
			}
			for i, store := range triple {
				region.Replicas = append(region.Replicas, &protocol.Replica{ReplicaId: uint64(i + 1), NodeId: store.NodeId})
			}
			f.routes[region.ID()], ids = &protocol.RegionRoute{Region: region, LeaderNodeId: triple[tripleIndex%zoneCount].NodeId, LeaderTerm: 1}, append(ids, region.ID())
		}
		_, err := metaclient.Call(f.t.Context(), f.Meta, protocol.ReportRegions, &protocol.ReportRegionsRequest{Regions: f.describeRegions(ids)})
		require.NoError(f.t, err)
		f.reportSizesAndLoad(triple[tripleIndex%zoneCount], ids, tripleIndex%hotTripleDivisor == 0)
	}
}

// reportSizesAndLoad starts the reports that a leader of the regions sends under a steady load.
func (f *fleetModel) reportSizesAndLoad(leader *modelNode, ids []protocol.RegionID, isHot bool) {
	leader.repeatEvery(time.Duration(len(f.stores))*sizeReportIntervalPerStore, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		leader.changedIDs = append(leader.changedIDs, ids[rand.N(len(ids)-sizeReportCount):][:sizeReportCount]...)
	})
	if isHot {
		leader.repeatEvery(protocol.LoadReportInterval, func() {
			load := &protocol.RegionLoad{RegionId: uint64(ids[1]), Epoch: 2, NodeId: leader.NodeId, WriteLoad: 1000 + rand.Uint64N(500)}
			for range splitKeyCount {
				load.SplitKeys = append(load.SplitKeys, encodeRowKey(uint64(ids[0])*12345+rand.Uint64N(12345)))
			}
			_, _ = metaclient.Call(leader.ctx, leader.meta, protocol.ReportLoad, &protocol.ReportLoadRequest{Regions: []*protocol.RegionLoad{load}})
		})
	}
}

// describeRegions requires the mutex once regions change.
func (f *fleetModel) describeRegions(ids []protocol.RegionID) (statuses []*protocol.RegionStatus) {
	for _, id := range ids {
		statuses = append(statuses, &protocol.RegionStatus{Route: f.routes[id], SizeBytes: modelRegionSizeBytes/4 + rand.Uint64N(1<<20)})
	}
	return statuses
}

// announceChanges has leader report the regions, and recover their row locks. The mutex is held.
func (f *fleetModel) announceChanges(leader *modelNode, ids ...protocol.RegionID) {
	leader.changedIDs = append(leader.changedIDs, ids...)
	recovery := &protocol.RowLockRecovery{StoreId: leader.NodeId}
	for _, id := range ids {
		route := f.routes[id]
		recovery.Regions = append(recovery.Regions, &protocol.LedSpan{
			Span: protocol.NewSpan(route.Region.Span()), Version: &protocol.LeaderVersion{RegionId: uint64(id), Epoch: route.Region.Epoch, Term: route.LeaderTerm},
		})
	}
	go func() { // It ends with the store.
		start := time.Now()
		if _, err := leader.meta.CallGatewaysFromStore(leader.ctx, &protocol.GatewayCall{RowLockRecovery: recovery}, nil); err == nil {
			f.recoveryLatencies.add(time.Since(start))
		}
	}()
}

// executeStep makes moves and leader transfers. A move counts as the three changes of its epoch.
func (f *fleetModel) executeStep(store *modelNode, step *protocol.ExecuteStepRequest) *protocol.ExecuteStepResponse {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	id, response := protocol.RegionID(step.RegionId), &protocol.ExecuteStepResponse{}
	route, target := f.routes[id].CloneVT(), f.stores[protocol.NodeID(step.TargetNodeId)]
	switch {
	case route.LeaderNodeId != store.NodeId || route.Region.Epoch != step.Epoch:
		response.Failure = "the leader or the epoch has changed"
	case target.ctx.Err() != nil:
		response.Failure = "the target has stopped"
		f.stoppedTargetIDs[id] = true
	case step.Kind == protocol.RegionStepKind_REGION_STEP_KIND_TRANSFER_LEADER:
		route.LeaderNodeId, route.LeaderTerm = target.NodeId, route.LeaderTerm+1
		f.transferCount++
	default:
		route.Region.FindReplica(protocol.NodeID(step.SourceNodeId)).NodeId = target.NodeId
		if route.Region.Epoch += 3; route.LeaderNodeId == step.SourceNodeId {
			route.LeaderNodeId, route.LeaderTerm = target.NodeId, route.LeaderTerm+1
		}
		f.moveCount++
	}
	if response.Failure == "" {
		f.routes[id] = route
		f.announceChanges(f.stores[protocol.NodeID(route.LeaderNodeId)], id)
	}
	response.Regions = f.describeRegions([]protocol.RegionID{id})
	return response
}

// stopZone stops the stores of zone, and returns them once the other replicas of their regions have elected random leaders.
func (f *fleetModel) stopZone(zone string) (stopped []*modelNode) {
	for _, store := range f.stores {
		if store.Zone == zone {
			stopped = append(stopped, store)
			store.stop()
		}
	}
	time.Sleep(timeouts.SuspicionTicks * timeouts.ReplicationTick)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	electedIDs := map[*modelNode][]protocol.RegionID{}
	for _, id := range slices.Sorted(maps.Keys(f.routes)) {
		route := f.routes[id].CloneVT()
		if f.stores[protocol.NodeID(route.LeaderNodeId)].Zone != zone {
			continue
		}
		survivors := slices.DeleteFunc(slices.Clone(route.Region.Replicas), func(replica *protocol.Replica) bool { return f.stores[replica.Node()].Zone == zone })
		leader := f.stores[survivors[rand.N(len(survivors))].Node()]
		route.LeaderNodeId, route.LeaderTerm = leader.NodeId, route.LeaderTerm+1
		f.routes[id], electedIDs[leader] = route, append(electedIDs[leader], id)
	}
	for leader, ids := range electedIDs {
		f.announceChanges(leader, ids...)
	}
	return stopped
}

// restartStores returns when all of them have joined.
func (f *fleetModel) restartStores(stopped []*modelNode) {
	var starts sync.WaitGroup
	for _, store := range stopped {
		starts.Go(func() { f.startStore(store.Node, store.heartbeat.DiskCounter) })
	}
	starts.Wait()
}

// countLeadingStores returns the number of stores that lead over a tenth of the regions of a triple.
func (f *fleetModel) countLeadingStores() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	leaderCounts := map[uint64]int{}
	for _, route := range f.routes {
		leaderCounts[route.LeaderNodeId]++
	}
	maps.DeleteFunc(leaderCounts, func(_ uint64, count int) bool { return count <= regionsPerTriple/10 })
	return len(leaderCounts)
}
