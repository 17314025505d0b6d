package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication/raftlog"
	"tessel/internal/storage"
	"tessel/internal/syncutil"
	"tessel/internal/transport"
	"tessel/internal/transport/memnet"
)

const (
	firstRegionID  protocol.RegionID = 1
	networkDelay                     = time.Millisecond
	requestTimeout                   = 2 * time.Second
)

// testCluster runs hosts on an in-memory network and crashable in-memory disks.
type testCluster struct {
	t         testing.TB
	network   *memnet.Network
	nodes     []*testNode
	configure func(*Config)
	// clock is the oracle, and oracleGate, while not nil, holds back its responses to the hosts.
	clock        atomic.Uint64
	oracleGate   atomic.Pointer[chan struct{}]
	lastRegionID atomic.Uint64
}

type testNode struct {
	id   protocol.NodeID
	name string
	disk *vfs.MemFS
	// bootMemory survives kill, but not crash.
	bootMemory *vfs.MemFS
	// isMetaDown makes Config.RecordDiskCounter fail.
	isMetaDown atomic.Bool
	// syncGate, while not nil, blocks every sync of the write-ahead log.
	syncGate atomic.Pointer[chan struct{}]
	// beforeSync, if not nil, is called before every sync of a file or a directory.
	beforeSync atomic.Pointer[func()]
	// mutex is held for reading to use the engine from outside the host.
	mutex  sync.RWMutex
	host   atomic.Pointer[Host]
	config Config
}

type clusterOptions struct {
	nodeCount, voterCount int
	configure             func(*Config)
}

// runCluster runs test in virtual time, on a cluster whose first region is led by node 0.
func runCluster(t *testing.T, options clusterOptions, test func(t *testing.T, c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, options, networkDelay)
		defer c.close()
		test(t, c)
	})
}

func startCluster(t testing.TB, options clusterOptions, delay time.Duration) *testCluster {
	c := &testCluster{t: t, network: memnet.New(), configure: options.configure}
	c.lastRegionID.Store(uint64(firstRegionID))
	c.network.SetDelay(func(string, string) time.Duration { return delay })
	region := &protocol.RegionDescriptor{RegionId: uint64(firstRegionID), StartKey: keys.Min, EndKey: keys.Max, Epoch: 1}
	for i := range options.nodeCount {
		node := &testNode{id: protocol.NodeID(100 + i), name: fmt.Sprintf("node%d", i), disk: vfs.NewCrashableMem(), bootMemory: vfs.NewCrashableMem()}
		c.nodes = append(c.nodes, node)
		if i < options.voterCount {
			region.Replicas = append(region.Replicas, &protocol.Replica{ReplicaId: uint64(i + 1), NodeId: uint64(node.id)})
		}
	}
	for i := range c.nodes {
		if c.start(i); i < options.voterCount {
			require.NoError(t, c.getHost(i).Bootstrap(region))
		}
	}
	c.setLeader(firstRegionID, 0)
	c.waitUntilIdle()
	return c
}

func (c *testCluster) close() {
	c.openOracleGate()
	for i := range c.nodes {
		c.crash(i)
	}
}

// getHost returns the node's latest host, which is closed if the node is down.
func (c *testCluster) getHost(index int) *Host { return c.nodes[index].host.Load() }

func (c *testCluster) isUp(index int) bool { return c.getHost(index).ctx.Err() == nil }

func (c *testCluster) getTimestamp() protocol.Timestamp {
	return protocol.Timestamp(c.clock.Add(1 << 10))
}

func (c *testCluster) closeOracleGate() { c.oracleGate.Store(new(make(chan struct{}))) }

func (c *testCluster) openOracleGate() { openGate(&c.oracleGate) }

func openGate(gate *atomic.Pointer[chan struct{}]) {
	if channel := gate.Swap(nil); channel != nil {
		close(*channel)
	}
}

func discardLogger() *slog.Logger { return slog.New(slog.DiscardHandler) }

func (c *testCluster) start(index int) {
	node := c.nodes[index]
	logger := discardLogger()
	if os.Getenv("TESSEL_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", index)
	}
	fs := errorfs.Wrap(node.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync
		if observe := node.beforeSync.Load(); observe != nil && isSync {
			(*observe)()
		}
		if gate := node.syncGate.Load(); gate != nil && isSync && strings.HasSuffix(operation.Path, ".log") {
			<-*gate
		}
		return nil
	}))
	engine, err := storage.Open(storage.Config{FS: fs, Directory: "engine", CacheSize: 8 << 20, Logger: logger})
	require.NoError(c.t, err)
	node.config = Config{
		NodeID: node.id, Address: node.name + ":1", Engine: engine, StateMachine: counterStore{engine},
		Server: transport.NewServer(logger), Client: transport.NewClient(c.network.Host(node.name)),
		Logger: logger, WorkerCount: 2, SyncCounter: SyncCounterDirectory{FS: node.bootMemory},
		RecordDiskCounter: func(context.Context) error {
			if node.isMetaDown.Load() {
				return errors.New("meta is down")
			}
			return nil
		},
		ResolveAddress: func(nodeID protocol.NodeID) (string, bool) { return fmt.Sprintf("node%d:1", nodeID%100), true },
		GetTimestamp: func(ctx context.Context) (protocol.Timestamp, error) {
			timestamp := c.getTimestamp()
			if gate := c.oracleGate.Load(); gate != nil {
				syncutil.Signal(*gate).Wait(ctx)
			}
			return timestamp, ctx.Err()
		},
	}
	if c.configure != nil {
		c.configure(&node.config)
	}
	host, err := Open(node.config)
	require.NoError(c.t, err)
	node.host.Store(host)
	listener, err := c.network.Host(node.name).Listen(node.config.Address)
	require.NoError(c.t, err)
	node.config.Server.Serve(listener)
}

// crash is a power loss.
func (c *testCluster) crash(index int) {
	c.kill(index)
	c.nodes[index].bootMemory = vfs.NewCrashableMem()
}

// kill stops the node and drops its unsynced writes.
func (c *testCluster) kill(index int) {
	if !c.isUp(index) {
		return
	}
	node := c.nodes[index]
	// The node is silent before the disk is copied, so nothing that it confirmed is missing from the copy.
	node.config.Client.Close()
	node.config.Server.Close()
	node.bootMemory = node.bootMemory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	node.disk = node.disk.CrashClone(vfs.CrashCloneCfg{})
	openGate(&node.syncGate)
	c.getHost(index).Close()
	node.mutex.Lock()
	defer node.mutex.Unlock()
	require.NoError(c.t, node.config.Engine.Close())
}

func (c *testCluster) restart(index int) {
	c.crash(index)
	c.start(index)
}

func (c *testCluster) stallDisk(index int) { c.nodes[index].syncGate.Store(new(make(chan struct{}))) }

// isolate cuts all links of the node.
func (c *testCluster) isolate(index int) {
	for i, other := range c.nodes {
		if i != index {
			c.network.Partition([]string{c.nodes[index].name}, []string{other.name})
		}
	}
}

func (c *testCluster) waitUntil(description string, isTrue func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !isTrue(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			require.FailNow(c.t, "timed out waiting until "+description, c.describeReplicas())
		}
	}
}

func (c *testCluster) describeReplicas() string {
	var text strings.Builder
	for i := range c.nodes {
		for _, r := range c.getHost(i).index.listReplicas() {
			r.mutex.Lock()
			fmt.Fprintf(&text, "node %d: %v role=%v term=%d log=%v..%d applied=%d idle=%t stopped=%t recovery=%+v\n", i, r.state,
				r.role, r.term, r.log.GetTruncatedIndex(), r.log.GetLastIndex(), r.appliedIndex, r.timers.isIdle, r.isStopped, r.recovery)
			r.mutex.Unlock()
		}
	}
	return text.String()
}

// findLeader returns the index of the node that leads the region of key in the newest epoch and term, or -1.
func (c *testCluster) findLeader(key keys.Key) (index int, leader Status) {
	index = -1
	for i := range c.nodes {
		if r := c.getHost(i).FindReplica(key); r != nil {
			status := r.Status()
			isNewer := index < 0 || (raftlog.Position{Term: leader.Region.Epoch, Index: leader.Term}).IsBefore(raftlog.Position{Term: status.Region.Epoch, Index: status.Term})
			if status.IsLeader && isNewer {
				index, leader = i, status
			}
		}
	}
	return index, leader
}

func (c *testCluster) waitForLeader(key keys.Key) (index int, leader Status) {
	c.t.Helper()
	c.waitUntil("the region has a leader", func() bool {
		index, leader = c.findLeader(key)
		return index >= 0
	})
	return index, leader
}

func (c *testCluster) setLeader(regionID protocol.RegionID, index int) {
	c.t.Helper()
	host := c.getHost(index)
	c.waitUntil("the leadership is transferred", func() bool {
		if host.TransferLeader(c.t.Context(), regionID, c.nodes[index].id) != nil {
			return false
		}
		_, err := host.ConfirmLeadership(c.t.Context(), regionID)
		return err == nil
	})
}

// tryIncrement proposes once, on one node.
func (c *testCluster) tryIncrement(index int, key keys.Key, paddingSize int) (counter, error) {
	host := c.getHost(index)
	r := host.FindReplica(key)
	if r == nil {
		return counter{}, newNotFoundError(0)
	}
	region := r.Region()
	if !region.Span().ContainsKey(key) {
		return counter{}, newNotFoundError(0)
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), requestTimeout)
	defer cancel()
	value, err := host.Propose(ctx, Proposal{
		RegionID: region.ID(), Epoch: protocol.Epoch(region.Epoch), Data: encodeIncrement(key, paddingSize), NeedsCommitTimestamp: true,
	})
	result, _ := value.(counter)
	return result, err
}

// incrementWithPadding retries rejected proposals until one is applied.
func (c *testCluster) incrementWithPadding(key keys.Key, paddingSize int) (result counter) {
	c.t.Helper()
	c.waitUntil("the increment is applied", func() bool {
		for i := range c.nodes {
			var err error
			if result, err = c.tryIncrement(i, key, paddingSize); err == nil {
				return true
			}
			require.ErrorAs(c.t, err, new(*RejectionError))
		}
		return false
	})
	return result
}

func (c *testCluster) increment(key keys.Key) counter {
	c.t.Helper()
	return c.incrementWithPadding(key, 0)
}

// tryRead reads once, on one node. It checks that the machine's memory agrees with the engine.
func (c *testCluster) tryRead(index int, key keys.Key, readTS protocol.Timestamp) (counter, error) {
	return c.tryReadWithOptions(index, key, readTS, BarrierOptions{})
}

func (c *testCluster) tryReadWithOptions(index int, key keys.Key, readTS protocol.Timestamp, options BarrierOptions) (value counter, err error) {
	node, host := c.nodes[index], c.getHost(index)
	reads := newReads(host.FindReplicas(keys.PointSpan(key)))
	if len(reads) == 0 || !reads[0].Region.Span().ContainsKey(key) {
		return counter{}, newNotFoundError(0)
	}
	host.PassBarrier(c.t.Context(), readTS, reads, options)
	node.mutex.RLock()
	defer node.mutex.RUnlock()
	host.Capture(reads, func() {
		if err = reads[0].Err; err != nil {
			return
		}
		value, err = getCounter(pebble.Reader(host.config.Engine.DB), key)
		if inMemory := (*reads[0].Replica.Machine().(*counterMachine).published.Load())[string(key)]; inMemory != value {
			c.t.Errorf("node %d has %v in memory and %v in the engine for key %x", index, inMemory, value, key)
		}
	})
	return value, err
}

// read retries a fresh read on one node until it succeeds.
func (c *testCluster) read(index int, key keys.Key) (value counter) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("node %d serves key %x", index, key), func() bool {
		var err error
		value, err = c.tryRead(index, key, c.getTimestamp())
		return err == nil
	})
	return value
}

func (c *testCluster) trySplit(index int, region *protocol.RegionDescriptor, splitKeys ...keys.Key) ([]*protocol.RegionDescriptor, error) {
	var points []SplitPoint
	for _, key := range splitKeys {
		points = append(points, SplitPoint{Key: key, RegionID: protocol.RegionID(c.lastRegionID.Add(1))})
	}
	return c.getHost(index).Split(c.t.Context(), region.ID(), protocol.Epoch(region.Epoch), points, 0)
}

func (c *testCluster) split(splitKeys ...keys.Key) []*protocol.RegionDescriptor {
	c.t.Helper()
	index, leader := c.waitForLeader(splitKeys[0])
	regions, err := c.trySplit(index, leader.Region, splitKeys...)
	require.NoError(c.t, err)
	return regions
}

// splitEvenly cuts the first region at the keys 1 to regionCount - 1.
func (c *testCluster) splitEvenly(regionCount int) []*protocol.RegionDescriptor {
	var splitKeys []keys.Key
	for i := 1; i < regionCount; i++ {
		splitKeys = append(splitKeys, makeKey(i))
	}
	return c.split(splitKeys...)
}

// tryMerge merges the region of key with its right neighbor.
func (c *testCluster) tryMerge(index int, key keys.Key) (*protocol.RegionDescriptor, error) {
	host := c.getHost(index)
	if left := host.FindReplica(key); left != nil {
		if right := host.FindReplica(left.Region().EndKey); right != nil {
			return host.Merge(c.t.Context(), left.regionID, protocol.Epoch(left.Region().Epoch), right.regionID)
		}
	}
	return nil, errors.New("node lacks one of the regions")
}

// move retries until the region of key has a voter on target instead of source.
func (c *testCluster) move(key keys.Key, source, target int) (region *protocol.RegionDescriptor) {
	c.t.Helper()
	c.waitUntil("the move is complete", func() bool {
		index, leader := c.waitForLeader(key)
		var err error
		region, err = c.getHost(index).MoveReplica(c.t.Context(), leader.Region.ID(), c.nodes[source].id, c.nodes[target].id)
		return err == nil
	})
	return region
}

func (c *testCluster) waitUntilIdle() {
	c.t.Helper()
	c.waitUntil("all replicas are idle", func() bool {
		for i := range c.nodes {
			for _, r := range c.getHost(i).index.listReplicas() {
				r.mutex.Lock()
				isAwake := r.timers.isListed && c.isUp(i)
				r.mutex.Unlock()
				if isAwake {
					return false
				}
			}
		}
		return true
	})
}

// sumMetric adds a counter over the current hosts.
func (c *testCluster) sumMetric(selectCounter func(*metrics) prometheus.Counter) (sum int) {
	for i := range c.nodes {
		var metric dto.Metric
		require.NoError(c.t, selectCounter(c.getHost(i).metrics).Write(&metric))
		sum += int(metric.Counter.GetValue())
	}
	return sum
}

func selectMessages(m *metrics) prometheus.Counter  { return m.messages }
func selectElections(m *metrics) prometheus.Counter { return m.elections }
func selectSnapshots(m *metrics) prometheus.Counter { return m.snapshotsInstalled }
func selectAborts(m *metrics) prometheus.Counter    { return m.mergesAborted }

func selectCatchUpBytes(m *metrics) prometheus.Counter { return m.catchUpBytes }

func requireRejection(t testing.TB, err error, code protocol.RegionErrorCode) {
	t.Helper()
	var rejection *RejectionError
	require.ErrorAs(t, err, &rejection)
	require.Equal(t, code, rejection.Code, rejection.Reason)
}
