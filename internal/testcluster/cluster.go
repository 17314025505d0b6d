// Package testcluster runs a whole cluster in the test's process, on an in-memory network and file
// systems. It works inside a testing/synctest bubble, on virtual time, and outside of one:
//
//	synctest.Test(t, func(t *testing.T) {
//		cluster := testcluster.Start(t, testcluster.Options{GatewayCount: 1})
//		connection := cluster.Connect("gateway-1")
//		cluster.Crash("store-2")
//		...
//	})
//
// Nodes are named meta-1, store-1, gateway-1 and so on, and each name is also the node's host on
// Cluster.Network. Setting the environment variable TESSEL_TEST_LOG shows the nodes' info logs.
// The samples of a CPU profile have the name as their label "node".
package testcluster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"tessel/internal/server"
	"tessel/internal/storage"
	"tessel/internal/transport/memnet"
)

const (
	nodePort = ":7000"
	// waitTimeout bounds WaitUntil.
	waitTimeout = 2 * time.Minute
)

// defaultMinStagedFileBytes makes the small imports of tests write files.
const defaultMinStagedFileBytes = 2 << 10

// deletedRowBytes converts that size to the number of deleted rows from which their tombstones form a file.
const deletedRowBytes = 64

// Options configures Start. Zero values select the defaults of server.Config, unless stated.
type Options struct {
	// MetaCount and StoreCount default to 3.
	MetaCount, StoreCount int
	GatewayCount          int
	// ZoneCount, if not 0, assigns the stores to that many zones in turn, and MachineCount to machines.
	ZoneCount, MachineCount int
	RegionSize              int64
	Retention               time.Duration
	StoreDownTime           time.Duration
	MaxFanOut               int
	SnapshotChunkSize       int
	MinStagedFileBytes      int
	AllowsCommitFaults      bool
	// ShutdownTimeout, if not 0, makes Stop and Restart graceful. A crash never is.
	ShutdownTimeout time.Duration
	// BackupVolume, if not nil, is shared by all nodes and survives their crashes.
	BackupVolume vfs.FS
	// GetClockOffset, if not nil, shifts the wall clock of all meta nodes.
	GetClockOffset func() time.Duration
	// WrapFS, if not nil, wraps a node's file system at each start, to inject faults.
	WrapFS func(name string, fs vfs.FS) vfs.FS
	// WrapDialed, if not nil, wraps each connection that a node dials, to inject faults into its messages.
	WrapDialed func(net.Conn) net.Conn
	// WrapConn, if not nil, wraps each connection that a node dials or accepts.
	WrapConn func(net.Conn) net.Conn
	// ConfigureNode, if not nil, changes a node's configuration at each start.
	ConfigureNode func(*server.Config)
}

type node struct {
	run    func(context.Context, server.Config) error
	config server.Config
	disk   *vfs.MemFS
	// bootMemory is what outlives the node's process, but not a power loss.
	bootMemory *vfs.MemFS
	// network belongs to the current or the last run.
	network *nodeNetwork
	// syncGate is closed while the disk is stalled, and tickGate while the node is paused.
	syncGate, tickGate gate
	// stop is nil while the node does not run.
	stop func(cause error)
}

// Cluster is a running cluster, which the test's cleanup stops. Its methods may be called
// concurrently, but those that take a node's name not for the same node.
type Cluster struct {
	// Network injects partitions and delays.
	Network *memnet.Network
	// Client is a client on the host "client".
	*Client
	// IsPlacementPaused suspends meta's repair, balancing and merging of regions.
	IsPlacementPaused atomic.Bool

	t             testing.TB
	options       Options
	logger        *slog.Logger
	metaAddresses []string

	mutex sync.Mutex
	// registries maps the metrics of every run of every node to the node's name.
	registries map[*prometheus.Registry]string
	nodes      map[string]*node
	names      map[string][]string
}

// Start starts the nodes, and returns when the first region has a leader.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster := StartMetaGroup(t, options)
	for range cluster.options.StoreCount {
		cluster.AddStore()
	}
	for range options.GatewayCount {
		cluster.AddGateway()
	}
	cluster.WaitUntil("the first region has a leader", func() bool {
		regions := cluster.ListRegions()
		return len(regions) > 0 && regions[0].Leader != 0
	})
	return cluster
}

// StartMetaGroup starts only the meta nodes, which wait for options.StoreCount stores.
func StartMetaGroup(t testing.TB, options Options) *Cluster {
	t.Helper()
	options.MetaCount, options.StoreCount = cmp.Or(options.MetaCount, 3), cmp.Or(options.StoreCount, 3)
	level := slog.LevelWarn
	if os.Getenv("TESSEL_TEST_LOG") != "" {
		level = slog.LevelInfo
	}
	cluster := &Cluster{
		Network: memnet.New(), t: t, options: options, nodes: map[string]*node{}, names: map[string][]string{}, registries: map[*prometheus.Registry]string{},
		logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: level})),
	}
	t.Cleanup(cluster.stopAll)
	cluster.metaAddresses = ListMetaAddresses(options.MetaCount)
	for range options.MetaCount {
		cluster.AddMeta()
	}
	cluster.Client = cluster.NewClient("client")
	return cluster
}

// AddGateway starts one more gateway, and returns its name.
func (c *Cluster) AddGateway() string { return c.addNode("gateway", server.RunGateway) }

// AddStore starts one more store, and returns its name.
func (c *Cluster) AddStore() string { return c.addNode("store", server.RunStore) }

func (c *Cluster) addNode(role string, run func(context.Context, server.Config) error) string {
	c.mutex.Lock()
	index := len(c.names[role])
	name := fmt.Sprintf("%s-%d", role, index+1)
	added := &node{run: run, disk: vfs.NewCrashableMem(), bootMemory: vfs.NewCrashableMem(), config: server.Config{
		Name: name, DataDir: "/data", Listen: name + nodePort, SQLListen: name + nodePort, Join: c.metaAddresses,
		MemoryLimit: 256 << 20, CoreCount: 1, MaxFanOut: c.options.MaxFanOut, RegionSize: c.options.RegionSize, Retention: c.options.Retention,
		StoreDownTime: c.options.StoreDownTime, InitialStoreCount: c.options.StoreCount, ShutdownTimeout: c.options.ShutdownTimeout,
		Logger: c.logger.With("node", name), IsInsecure: true, AllowsCommitFaults: c.options.AllowsCommitFaults,
	}}
	if c.options.ZoneCount > 0 {
		added.config.Zone = fmt.Sprintf("zone-%d", index%c.options.ZoneCount+1)
	}
	if c.options.MachineCount > 0 {
		added.config.Machine = fmt.Sprintf("machine-%d", index%c.options.MachineCount+1)
	}
	c.nodes[name], c.names[role] = added, append(c.names[role], name)
	c.mutex.Unlock()
	c.Restart(name)
	return name
}

// ListNames returns the names of the nodes of role: "meta", "store" or "gateway".
func (c *Cluster) ListNames(role string) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return append([]string(nil), c.names[role]...)
}

// ListOtherHosts returns the hosts of all nodes except name, and "client".
func (c *Cluster) ListOtherHosts(name string) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hosts := []string{"client"}
	for other := range c.nodes {
		if other != name {
			hosts = append(hosts, other)
		}
	}
	return hosts
}

func (c *Cluster) getNode(name string) *node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.Contains(c.t, c.nodes, name)
	return c.nodes[name]
}

// Restart starts the node on its current disk, after it has stopped it if it runs. It does not wait for it.
func (c *Cluster) Restart(name string) {
	c.Stop(name)
	started := c.getNode(name)
	config := started.config
	started.network = &nodeNetwork{Network: c.Network.Host(name), wrapDialed: c.options.WrapDialed, wrapConn: c.options.WrapConn}
	config.Network, config.NewRegistry = started.network, func() *prometheus.Registry { return c.newRegistry(name) }
	config.SyncCounter.FS, config.GetClockOffset = started.bootMemory, c.options.GetClockOffset
	config.Hooks = storage.Hooks{
		BeforeSync: started.syncGate.waitUntilOpen, BeforeTick: started.tickGate.waitUntilOpen,
		SnapshotChunkSize: c.options.SnapshotChunkSize, MinStagedFileBytes: cmp.Or(c.options.MinStagedFileBytes, defaultMinStagedFileBytes),
		MinDeletionFileRowCount: 1 + cmp.Or(c.options.MinStagedFileBytes, defaultMinStagedFileBytes)/deletedRowBytes,
	}
	if config.FS = started.disk; c.options.WrapFS != nil {
		config.FS = c.options.WrapFS(name, config.FS)
	}
	if c.options.BackupVolume != nil {
		config.FS = mountedFS{config.FS, c.options.BackupVolume}
	}
	config.IsPlacementPaused = c.IsPlacementPaused.Load
	if c.options.ConfigureNode != nil {
		c.options.ConfigureNode(&config)
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	hasEnded := make(chan struct{})
	started.stop = func(cause error) {
		cancel(cause)
		<-hasEnded
	}
	go pprof.Do(ctx, pprof.Labels("node", name), func(ctx context.Context) {
		defer close(hasEnded)
		if err := started.run(ctx, config); err != nil {
			c.t.Errorf("%s failed: %v", name, err)
		}
	})
}

// Stop shuts the node down, if it runs.
func (c *Cluster) Stop(name string) { c.stopNode(name, nil) }

func (c *Cluster) stopNode(name string, cause error) {
	if stopped := c.getNode(name); stopped.stop != nil {
		c.Resume(name)
		stopped.stop(cause)
		stopped.stop = nil
	}
}

// Crash stops the node as a power loss would, except that its connections are reset: it sends
// nothing more, and loses the writes that it has not synced.
func (c *Cluster) Crash(name string) { c.CrashPartially(name, vfs.CrashCloneCfg{}) }

// CrashPartially is Crash, except that the part of the unsynced writes that loss selects survives.
func (c *Cluster) CrashPartially(name string, loss vfs.CrashCloneCfg) {
	c.Kill(name, loss)
	c.getNode(name).bootMemory = vfs.NewCrashableMem()
}

// Kill is CrashPartially for only the node's process: the memory of its machine survives.
func (c *Cluster) Kill(name string, loss vfs.CrashCloneCfg) {
	// The node must not acknowledge a write that the copy lacks.
	c.getNode(name).network.disconnect()
	c.Network.Reset(name)
	// The node runs until ReplaceDisk, and its sync counter must not count a sync that the copy lacks.
	c.getNode(name).bootMemory = c.getNode(name).bootMemory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	c.ReplaceDisk(name, c.getNode(name).disk.CrashClone(loss))
}

// Isolate cuts the node off from the other nodes and from the host "client", until Network.Heal.
// To them it looks paused, or without power.
func (c *Cluster) Isolate(name string) { c.Network.Partition([]string{name}, c.ListOtherHosts(name)) }

// GetDisk returns the node's file system, with what it has not synced.
func (c *Cluster) GetDisk(name string) vfs.FS { return c.getNode(name).disk }

// CopyDisk returns a copy of what the node has synced.
func (c *Cluster) CopyDisk(name string) *vfs.MemFS {
	return c.getNode(name).disk.CrashClone(vfs.CrashCloneCfg{})
}

// ReplaceDisk stops the node and gives it disk: the result of CopyDisk, or nil for an empty one.
func (c *Cluster) ReplaceDisk(name string, disk *vfs.MemFS) {
	c.stopNode(name, server.ErrImmediateStop)
	c.getNode(name).disk = cmp.Or(disk, vfs.NewCrashableMem())
}

func (c *Cluster) newRegistry(name string) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.registries[registry] = name
	return registry
}

// SumCounters returns each counter's total over all nodes, including those that have stopped.
func (c *Cluster) SumCounters() map[string]float64 { return c.SumCountersOf("") }

// SumCountersOf is SumCounters for the nodes whose names start with prefix.
func (c *Cluster) SumCountersOf(prefix string) map[string]float64 {
	return c.sumMetrics(prefix, func(metric *dto.Metric) float64 { return metric.GetCounter().GetValue() })
}

// SumCountersByLabel returns the totals of a counter with one label, by the label's value.
func (c *Cluster) SumCountersByLabel(name string) map[string]float64 {
	totals := map[string]float64{}
	c.visitMetrics("", func(familyName string, metric *dto.Metric) {
		if familyName == name {
			totals[metric.GetLabel()[0].GetValue()] += metric.GetCounter().GetValue()
		}
	})
	return totals
}

// SumGauge returns the total of a gauge over the same nodes.
func (c *Cluster) SumGauge(name string) float64 {
	return c.sumMetrics("", func(metric *dto.Metric) float64 { return metric.GetGauge().GetValue() })[name]
}

// SumLabeledGauge is SumGauge for the series that have a label with labelValue.
func (c *Cluster) SumLabeledGauge(name, labelValue string) float64 {
	return c.sumMetrics("", func(metric *dto.Metric) float64 {
		if !slices.ContainsFunc(metric.GetLabel(), func(label *dto.LabelPair) bool { return label.GetValue() == labelValue }) {
			return 0
		}
		return metric.GetGauge().GetValue()
	})[name]
}

func (c *Cluster) sumMetrics(prefix string, getValue func(*dto.Metric) float64) map[string]float64 {
	totals := map[string]float64{}
	c.visitMetrics(prefix, func(name string, metric *dto.Metric) { totals[name] += getValue(metric) })
	return totals
}

// visitMetrics visits each series of the nodes whose names start with prefix.
func (c *Cluster) visitMetrics(prefix string, visit func(name string, metric *dto.Metric)) {
	c.mutex.Lock()
	registries := maps.Clone(c.registries)
	c.mutex.Unlock()
	for registry, name := range registries {
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		families, err := registry.Gather()
		require.NoError(c.t, err)
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				visit(family.GetName(), metric)
			}
		}
	}
}

// WaitUntil polls isMet, and fails the test if it does not become true in time.
func (c *Cluster) WaitUntil(description string, isMet func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isMet(); time.Sleep(20 * time.Millisecond) {
		require.Truef(c.t, time.Now().Before(deadline), "timed out after %s waiting until %s", waitTimeout, description)
	}
}

func (c *Cluster) stopAll() {
	for _, role := range []string{"gateway", "store", "meta"} {
		for _, name := range c.ListNames(role) {
			c.stopNode(name, server.ErrImmediateStop)
		}
	}
}
