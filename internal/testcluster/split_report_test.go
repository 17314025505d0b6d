package testcluster_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/server"
	"tessel/internal/testcluster"
)

func TestSplitsBySizeLeaveNoKeyWithoutARouteOrALeader(t *testing.T) {
	runCluster(t, testcluster.Options{RegionSize: server.MinRegionSize}, func(t *testing.T, cluster *testcluster.Cluster) {
		loadRows(t, cluster, 100, 1, 200)
		ctx, cancel := context.WithCancel(t.Context())
		var table routing.Table
		var watcher sync.WaitGroup
		watcher.Go(func() {
			for version := uint64(0); ; {
				response, err := metaclient.Call(ctx, cluster.Meta, protocol.WatchRoutes, &protocol.WatchRoutesRequest{KnownVersion: version})
				if ctx.Err() != nil || !assert.NoError(t, err) {
					return
				}
				for _, route := range response.Routes {
					table.Insert(route)
				}
				version = response.Version
				for piece, region := range table.Cut(keys.FullSpan()) {
					if assert.NotNil(t, region, "%s has no route", piece) {
						assert.NotZero(t, region.Leader, "%s has no leader", piece)
					}
				}
			}
		})
		for tableID := range keys.TableID(10) {
			loadRows(t, cluster, 101+tableID, 300, 200)
		}
		cluster.WaitUntil("the tables have split", func() bool { return len(cluster.ListRegions()) > 40 })
		cancel()
		watcher.Wait()
		require.Greater(t, table.Len(), 30)
	})
}
