package replication

import (
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication/codec"
	"tessel/internal/storage"
	"tessel/internal/transport"
)

// blindStore is a StateMachine that writes one key for each command, and keeps nothing in memory.
type blindStore struct{ counterStore }

type blindMachine struct{}

func (blindStore) Load(*protocol.RegionDescriptor, []byte) (RegionMachine, error) {
	return blindMachine{}, nil
}

func (blindMachine) Apply(batch *ApplyBatch, command Command) (any, error) {
	return nil, batch.Set(command.Data[:16], command.Data[16:], nil)
}

func (blindMachine) Split(_ *ApplyBatch, regions []*protocol.RegionDescriptor) (children []RegionMachine, _ error) {
	for range regions[1:] {
		children = append(children, blindMachine{})
	}
	return children, nil
}

func (blindMachine) FinishBatch(*ApplyBatch) error                                      { return nil }
func (blindMachine) Publish()                                                           {}
func (blindMachine) Merge(*ApplyBatch, *protocol.RegionDescriptor, RegionMachine) error { return nil }
func (blindMachine) Discard() error                                                     { return nil }

// startBenchmarkCluster starts three nodes on loopback TCP and the real disk, with evenly spread leaders.
func startBenchmarkCluster(b *testing.B, regionCount int) (*testCluster, []*protocol.RegionDescriptor) {
	c := &testCluster{t: b}
	c.lastRegionID.Store(uint64(firstRegionID))
	region := &protocol.RegionDescriptor{RegionId: uint64(firstRegionID), StartKey: keys.Min, EndKey: keys.Max, Epoch: 1}
	var listeners []net.Listener
	for i := range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		listeners = append(listeners, listener)
		c.nodes = append(c.nodes, &testNode{id: protocol.NodeID(i + 1)})
		region.Replicas = append(region.Replicas, &protocol.Replica{ReplicaId: uint64(i + 1), NodeId: uint64(i + 1)})
	}
	for i, node := range c.nodes {
		engine, err := storage.Open(storage.Config{FS: vfs.Default, Directory: b.TempDir(), CacheSize: 512 << 20, Logger: discardLogger()})
		require.NoError(b, err)
		server, client := transport.NewServer(discardLogger()), transport.NewClient(transport.TCP{})
		host, err := Open(Config{
			NodeID: node.id, Address: listeners[i].Addr().String(), Engine: engine, StateMachine: blindStore{},
			Server: server, Client: client, Logger: discardLogger(),
			ResolveAddress: func(nodeID protocol.NodeID) (string, bool) { return listeners[nodeID-1].Addr().String(), true },
		})
		require.NoError(b, err)
		server.Serve(listeners[i])
		node.host.Store(host)
		require.NoError(b, host.Bootstrap(region))
		b.Cleanup(func() {
			host.Close()
			server.Close()
			client.Close()
			require.NoError(b, engine.Close())
		})
	}
	c.setLeader(firstRegionID, 0)
	regions := c.splitEvenly(regionCount)
	c.waitUntilIdle()
	for i, region := range regions {
		if index := i % 3; index != 0 {
			r := c.getHost(0).GetReplica(region.ID())
			r.mutex.Lock()
			r.transferLeaderLocked(r.members[index])
			r.mutex.Unlock()
		}
	}
	for i, region := range regions {
		require.NoError(b, c.getHost(i%3).TransferLeader(b.Context(), region.ID(), c.nodes[i%3].id))
	}
	c.waitUntilIdle()
	return c, regions
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPropose reports the CPU time of all three replicas for one command of 200 bytes.
// Run it with a fixed count, such as -benchtime 200000x.
func BenchmarkPropose(b *testing.B) {
	for _, load := range []struct{ regionCount, clientCount int }{{30, 1}, {30, 512}, {3000, 512}} {
		b.Run(fmt.Sprintf("regions=%d/clients=%d", load.regionCount, load.clientCount), func(b *testing.B) {
			c, regions := startBenchmarkCluster(b, load.regionCount)
			selectEntries := func(m *metrics) prometheus.Counter { return m.entries }
			startTime, startMessages, startEntries := getProcessCPUTime(b), c.sumMetric(selectMessages), c.sumMetric(selectEntries)
			var commandCount atomic.Int64
			var clients sync.WaitGroup
			b.ResetTimer()
			for range load.clientCount {
				clients.Go(func() {
					for commandCount.Add(1) <= int64(b.N) {
						i := rand.IntN(len(regions))
						data := codec.AppendUvarints(append([]byte{counterPrefix}, makeKey(i)...), rand.Uint64())
						data = append(data, make([]byte, 200-len(data))...)
						proposal := Proposal{RegionID: regions[i].ID(), Epoch: protocol.Epoch(regions[i].Epoch), Data: data}
						if _, err := c.getHost(i%3).Propose(b.Context(), proposal); err != nil {
							b.Error(err)
						}
					}
				})
			}
			clients.Wait()
			b.StopTimer()
			b.ReportMetric(float64((getProcessCPUTime(b)-startTime).Microseconds())/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(c.sumMetric(selectMessages)-startMessages)/float64(b.N), "messages/op")
			b.ReportMetric(float64(c.sumMetric(selectEntries)-startEntries)/float64(b.N), "entries/op")
		})
	}
}

// BenchmarkIdleRegions reports the cost of a barrier and a capture over idle regions, and their memory.
func BenchmarkIdleRegions(b *testing.B) {
	const regionCount = 15_000
	getHeapSize := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	startHeapSize := getHeapSize()
	c, _ := startBenchmarkCluster(b, regionCount)
	heapSize, host := getHeapSize()-startHeapSize, c.getHost(0)
	startTime := getProcessCPUTime(b)
	for b.Loop() {
		reads := host.PrepareReads([]keys.Span{keys.FullSpan()})
		host.PassBarrier(b.Context(), c.getTimestamp(), reads, BarrierOptions{})
		host.Capture(reads, func() {})
		for i := range reads {
			if reads[i].Err != nil {
				b.Fatal(reads[i].Err)
			}
		}
	}
	b.ReportMetric(float64((getProcessCPUTime(b)-startTime).Nanoseconds())/float64(b.N)/regionCount, "cpu-ns/region")
	b.ReportMetric(heapSize/(3*regionCount), "heap-B/replica")
}
