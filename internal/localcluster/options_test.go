package localcluster

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoreProcessorsFollowTheMemoryLimit(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(30))
	store := &Node{Role: RoleStore}
	for _, test := range []struct {
		memoryLimit                         int64
		expectedVariable, expectedArguments string
	}{
		{2 << 30, "GOMAXPROCS=3", "--query-threads 3"},
		{64 << 30, "GOMAXPROCS=20", "--query-threads 10"},
	} {
		cluster := &Cluster{Options: NewOptions()}
		cluster.Options.MemoryLimit, cluster.Options.IsInsecure = test.memoryLimit, true
		require.Equal(t, test.expectedVariable, cluster.getEnvironment(store)[0])
		require.Contains(t, strings.Join(cluster.getArguments(store), " "), test.expectedArguments)
	}
}

func TestGatewayKeepsItsProcessorsBesideManyStores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	cluster := &Cluster{Options: NewOptions()}
	cluster.Options.MemoryLimit, cluster.Options.StoreCount = 64<<30, 30
	require.Equal(t, "GOMAXPROCS=4", cluster.getEnvironment(&Node{Role: RoleStore})[0])
	require.Equal(t, "GOMAXPROCS=12", cluster.getEnvironment(&Node{Role: RoleGateway})[0])
}
