package meta_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/membership"
	"tessel/internal/meta/placement"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/testcluster"
	"tessel/internal/transport"
)

const (
	regionsPerStore = 500
	zoneCount       = 3
)

// startSimulatedStores returns stores that send heartbeats to the meta nodes, and have no garbage.
func startSimulatedStores(b testing.TB, cluster *testcluster.Cluster, count int) []placement.StoreInfo {
	var addresses []string
	for _, name := range cluster.ListNames("meta") {
		addresses = append(addresses, name+":7000")
	}
	stores := make([]placement.StoreInfo, count)
	var joins, heartbeats sync.WaitGroup
	for i := range stores {
		host := fmt.Sprint("simulated-", i)
		client := transport.NewClient(cluster.Network.Host(host))
		node := &protocol.Node{Role: protocol.NodeRole_NODE_ROLE_STORE, Name: host, Address: host + ":1", Zone: fmt.Sprint(i % zoneCount)}
		meta := metaclient.NewForStore(client, addresses, node, routing.GetSmallClusterLimit(routing.DefaultMaxFanOut))
		b.Cleanup(client.Close)
		b.Cleanup(meta.Close)
		listener, err := cluster.Network.Host(host).Listen(host + ":1")
		require.NoError(b, err)
		server := transport.NewServer(slog.New(slog.DiscardHandler))
		server.Serve(listener)
		b.Cleanup(server.Close)
		protocol.StoreCollectGarbage.Handle(server, collectNothing)
		member, err := membership.Open(node, nil, meta, slog.New(slog.DiscardHandler))
		require.NoError(b, err)
		stores[i] = placement.StoreInfo{ID: node.ID(), Zone: node.Zone, Machine: host, State: placement.StoreLive}
		joins.Go(func() {
			_, err := member.Join(b.Context())
			require.NoError(b, err)
			heartbeats.Go(func() { require.ErrorIs(b, member.Run(b.Context(), nil), context.Canceled) })
		})
	}
	joins.Wait()
	b.Cleanup(heartbeats.Wait)
	return stores
}

// planRegions spreads regions evenly over the copysets that meta will assign to stores.
func planRegions(stores []placement.StoreInfo) (regions []*protocol.RegionStatus) {
	scheduler := placement.NewScheduler(&routing.Table{}, 1)
	for _, store := range stores {
		scheduler.SetStore(store)
	}
	assignments := scheduler.AssignCopysets()
	copysets := map[placement.CopysetID][zoneCount][]protocol.NodeID{}
	for i, store := range stores {
		zones := copysets[assignments[store.ID]]
		zones[i%zoneCount] = append(zones[i%zoneCount], store.ID)
		copysets[assignments[store.ID]] = zones
	}
	getKey := func(index int) keys.Key { return binary.BigEndian.AppendUint64(keys.TablePrefix(100), uint64(index)) }
	// Each round adds the same load to every store, so no prefix of the result needs balancing.
	var rounds [regionsPerStore][]*protocol.RegionStatus
	for _, zones := range copysets {
		storeCount := len(zones[0])
		for i := range regionsPerStore * zoneCount * storeCount {
			index := len(regions)
			descriptor := &protocol.RegionDescriptor{RegionId: uint64(index + 1), Epoch: 2, StartKey: getKey(index), EndKey: getKey(index + 1)}
			for zone, ids := range zones {
				descriptor.Replicas = append(descriptor.Replicas, &protocol.Replica{ReplicaId: uint64(zone + 1), NodeId: uint64(ids[(i+zone*(i/storeCount))%len(ids)])})
			}
			route := &protocol.RegionRoute{Region: descriptor, LeaderNodeId: descriptor.Replicas[i/storeCount%zoneCount].NodeId, LeaderTerm: 1}
			regions = append(regions, &protocol.RegionStatus{Route: route, SizeBytes: 64 << 20})
			round := &rounds[i/(zoneCount*storeCount)]
			*round = append(*round, regions[index])
		}
	}
	regions[0].Route.Region.StartKey, regions[len(regions)-1].Route.Region.EndKey = keys.Min, keys.Max
	return slices.Concat(rounds[:]...)
}

func measure(b *testing.B, run func()) (wallSeconds, cpuSeconds float64) {
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	start := time.Now()
	run()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return time.Since(start).Seconds(), time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()).Seconds()
}

func measureHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkSimulatedFleet runs three meta nodes with simulated stores. CPU time is that of the whole
// process. Run it with -benchtime 1x; the largest fleet needs about 12 GB.
func BenchmarkSimulatedFleet(b *testing.B) {
	for _, storeCount := range []int{30, 450, 3000} {
		b.Run(fmt.Sprint(storeCount), func(b *testing.B) {
			// The default, crashable file system copies a whole file at each sync.
			disks := map[string]vfs.FS{"meta-1": vfs.NewMem(), "meta-2": vfs.NewMem(), "meta-3": vfs.NewMem()}
			cluster := testcluster.StartMetaGroup(b, testcluster.Options{StoreCount: storeCount, WrapFS: func(name string, _ vfs.FS) vfs.FS { return disks[name] }})
			regions := planRegions(startSimulatedStores(b, cluster, storeCount))
			report := func(regions ...*protocol.RegionStatus) {
				_, err := metaclient.Call(b.Context(), cluster.Meta, protocol.ReportRegions, &protocol.ReportRegionsRequest{Regions: regions})
				require.NoError(b, err)
			}
			cluster.FindRegion(keys.Min)
			heapBefore := measureHeap()
			seconds, _ := measure(b, func() {
				for batch := range slices.Chunk(regions, 1024) {
					report(batch...)
				}
			})
			b.ReportMetric(float64(len(regions))/seconds, "regions-reported/s")
			b.ReportMetric((measureHeap()-heapBefore)/float64(len(regions)), "B/region")
			time.Sleep(12 * time.Second) // The scheduler checks each region once, and its operators time out.

			const duration, changeCount = 4 * time.Second, 400
			_, idleSeconds := measure(b, func() { time.Sleep(duration) })
			b.ReportMetric(idleSeconds/duration.Seconds(), "idle-cores")
			seconds, _ = measure(b, func() {
				for range changeCount {
					changed := regions[rand.N(len(regions))]
					changed.Route.Region.Epoch++
					report(changed)
				}
			})
			b.ReportMetric(seconds/changeCount*1e6, "µs/change")

			seconds, _ = measure(b, func() {
				router := cluster.NewClient("gateway").Router
				cluster.WaitUntil("the gateway has all routes", func() bool { return router.Snapshot().Len() == len(regions) })
			})
			b.ReportMetric(seconds, "s/watch-load")

			seconds, _ = measure(b, func() {
				_, err := cluster.Meta.GetClusterStatus(b.Context())
				require.NoError(b, err)
			})
			b.ReportMetric(seconds*1e3, "ms/status")
			seconds, _ = measure(b, func() { cluster.SumCounters() })
			b.ReportMetric(seconds*1e3, "ms/scrape")

			leader := cluster.GetMetaLeaderName()
			seconds, _ = measure(b, func() {
				cluster.Isolate(leader)
				_, err := cluster.Meta.GetTimestamp(b.Context())
				require.NoError(b, err)
			})
			b.ReportMetric(seconds, "s/failover")
			time.Sleep(duration)
			status, err := cluster.Meta.GetClusterStatus(b.Context())
			require.NoError(b, err)
			isLive := func(listed *protocol.NodeStatus) bool { return listed.Node.IsLive || listed.Node.Name == leader }
			b.ReportMetric(float64(len(slices.DeleteFunc(status.Nodes, isLive))), "false-suspicions")
			cluster.Stop(leader)
			cluster.Network.Heal()
			seconds, _ = measure(b, func() {
				cluster.Restart(leader)
				cluster.WaitUntil("the node has rejoined", func() bool {
					_, err := protocol.ConfirmTerm.Call(b.Context(), cluster.Transport, leader+":7000", &protocol.ConfirmTermRequest{Term: 1 << 32})
					return err == nil
				})
			})
			b.ReportMetric(seconds, "s/restart")
		})
	}
}
