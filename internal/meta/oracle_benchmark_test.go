package meta_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/server"
	"tessel/internal/transport"
)

var metaAddresses = flag.String("meta-addresses", "", "comma-separated addresses of running, insecure meta nodes for BenchmarkOracle")

// startLoopbackMetaGroup runs three meta nodes on TCP and real disks, and returns their addresses.
func startLoopbackMetaGroup(b *testing.B) (addresses []string) {
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		addresses = append(addresses, listener.Addr().String())
		require.NoError(b, listener.Close())
	}
	var nodes sync.WaitGroup
	for _, address := range addresses {
		config := server.Config{DataDir: b.TempDir(), Listen: address, Join: addresses, Logger: slog.New(slog.DiscardHandler)}
		nodes.Go(func() { assert.NoError(b, server.RunMeta(b.Context(), config)) })
	}
	b.Cleanup(nodes.Wait)
	return addresses
}

// BenchmarkOracle has the callers of 100 gateways take one timestamp at a time, and checks that each is
// unique. Gateways and meta nodes share the process, unless -meta-addresses is set.
func BenchmarkOracle(b *testing.B) {
	const gatewayCount, timestampsPerCaller = 100, 200
	addresses := strings.Split(*metaAddresses, ",")
	if *metaAddresses == "" {
		addresses = startLoopbackMetaGroup(b)
	}
	gateways := make([]*metaclient.Client, gatewayCount)
	for i := range gateways {
		client := transport.NewClient(transport.TCP{})
		gateways[i] = metaclient.New(client, addresses)
		b.Cleanup(client.Close)
		b.Cleanup(gateways[i].Close)
		_, err := gateways[i].GetTimestamp(b.Context())
		require.NoError(b, err)
	}
	for _, callersPerGateway := range []int{50, 200} {
		b.Run(fmt.Sprint("callers=", callersPerGateway), func(b *testing.B) {
			timestamps := make([]protocol.Timestamp, gatewayCount*callersPerGateway*timestampsPerCaller)
			for b.Loop() {
				var callers sync.WaitGroup
				for i, own := range slices.Collect(slices.Chunk(timestamps, timestampsPerCaller)) {
					callers.Go(func() { takeTimestamps(b, gateways[i%gatewayCount], own) })
				}
				callers.Wait()
				b.StopTimer()
				slices.Sort(timestamps)
				require.Equal(b, len(timestamps), len(slices.Compact(timestamps)))
				b.StartTimer()
			}
			b.ReportMetric(float64(b.N*len(timestamps))/b.Elapsed().Seconds(), "timestamps/s")
		})
	}
}

// takeTimestamps fills timestamps, under a context of its own, as a session has.
func takeTimestamps(b *testing.B, gateway *metaclient.Client, timestamps []protocol.Timestamp) {
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var err error
	for i := 0; i < len(timestamps) && err == nil; i++ {
		timestamps[i], err = gateway.GetTimestamp(ctx)
	}
	assert.NoError(b, err)
	assert.True(b, slices.IsSorted(timestamps))
}
