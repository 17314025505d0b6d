package upgrade_test

import (
	"archive/zip"
	"fmt"
	"path"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/clusterversion"
	"tessel/internal/integration/harness"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/server"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
	"tessel/internal/txn"
)

const currentVersion, nextVersion = clusterversion.Newest, clusterversion.Newest + 1

// settlingTime lets a restarted node catch up, and a version pass all its states.
const settlingTime = 5 * time.Second

func runOnFullCluster(t *testing.T, test func(*testing.T, harness.Fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, harness.StartFixture(t, testcluster.Options{})) })
}

func installBinary(f harness.Fixture, name string, version clusterversion.Version) {
	f.EditConfig(name, func(config *server.Config) { config.NewestClusterVersion = version })
}

func restartWithBinary(f harness.Fixture, version clusterversion.Version, names ...string) {
	for _, name := range names {
		installBinary(f, name, version)
		f.Restart(name)
		time.Sleep(settlingTime)
	}
}

// waitForStoppedGateways waits until the earlier runs of the gateways no longer count. A heartbeat in flight can keep one registered.
func waitForStoppedGateways() { time.Sleep(timeouts.GatewayLease + settlingTime) }

func requireClusterVersion(t *testing.T, f harness.Fixture, expected clusterversion.Version) {
	t.Helper()
	// A heartbeat for another cluster is refused, so it registers no node. Its response has the versions.
	response, err := metaclient.Call(t.Context(), f.Meta, protocol.Heartbeat, &protocol.HeartbeatRequest{Node: &protocol.Node{NodeId: 1}, ClusterId: 1})
	require.NoError(t, err)
	versions := response.ClusterVersion
	require.Equal(t, []clusterversion.Version{expected, expected, expected},
		[]clusterversion.Version{clusterversion.Decode(versions.GetActive()), clusterversion.Decode(versions.GetAdopted()), clusterversion.Version(versions.GetMigrated())})
}

func TestClusterVersionRisesOnlyWhenEveryNodeSupportsIt(t *testing.T) {
	for _, lastName := range []string{"meta-3", "store-3", "gateway-2"} {
		t.Run(lastName, func(t *testing.T) {
			runOnFullCluster(t, func(t *testing.T, f harness.Fixture) {
				names := slices.Concat(f.ListNames("meta"), f.ListNames("store"), f.ListNames("gateway"))
				restartWithBinary(f, nextVersion, slices.DeleteFunc(names, func(name string) bool { return name == lastName })...)
				requireClusterVersion(t, f, currentVersion)
				restartWithBinary(f, currentVersion, "store-1")
				restartWithBinary(f, nextVersion, "store-1")
				if lastName != "gateway-2" { // A gateway has no state, and ceases to count after its lease.
					f.Stop(lastName)
					waitForStoppedGateways()
					requireClusterVersion(t, f, currentVersion)
				}
				restartWithBinary(f, nextVersion, lastName)
				waitForStoppedGateways()
				requireClusterVersion(t, f, nextVersion)
				client := harness.Client{Conn: f.Connect("gateway-1"), T: t}
				client.RequireResult("SELECT DISTINCT newest_version, active_version FROM tessel.nodes", fmt.Sprint(nextVersion, "|", nextVersion))
			})
		})
	}
}

func TestOlderBinaryIsRefusedAfterUpgrade(t *testing.T) {
	runOnFullCluster(t, func(t *testing.T, f harness.Fixture) {
		restartWithBinary(f, nextVersion, slices.Concat(f.ListNames("meta"), f.ListNames("store"), f.ListNames("gateway"))...)
		waitForStoppedGateways()
		requireClusterVersion(t, f, nextVersion)
		for _, refusal := range [][2]string{
			{"meta-1", "the data directory has format version"}, {"store-1", "the data directory has format version"}, {"gateway-2", "the cluster has version"},
		} {
			installBinary(f, refusal[0], currentVersion)
			require.ErrorContains(t, <-f.RestartExpectingFailure(refusal[0]), fmt.Sprint(refusal[1], " ", nextVersion))
		}
		requireClusterVersion(t, f, nextVersion)
	})
}

func TestMigrationDeletesCounterBounds(t *testing.T) {
	t.Parallel()
	const counterBoundsTableID keys.TableID = 12
	release, err := zip.OpenReader(path.Join(releaseDirectory, "0.2.2.zip"))
	require.NoError(t, err)
	defer func() { require.NoError(t, release.Close()) }()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour)
		f := harness.Fixture{Cluster: testcluster.Start(t, testcluster.Options{WrapFS: newReleaseExtractor(t, release)})}
		countBounds := func() int {
			reader, err := f.Transactions.Begin(t.Context())
			require.NoError(t, err)
			defer reader.Close()
			rows, err := reader.Scan(t.Context(), keys.TableSpan(counterBoundsTableID))
			require.NoError(t, err)
			return len(rows)
		}
		// That release stored a bound only for setval, which the archive has not called.
		require.NoError(t, f.Transactions.RunTransaction(t.Context(), func(transaction *txn.Transaction) error {
			return transaction.Put(keys.AppendTablePrefix(keys.TablePrefix(counterBoundsTableID), 100), []byte{1})
		}))
		require.Equal(t, 1, countBounds())
		f.AddGateway()
		time.Sleep(settlingTime)
		require.Zero(t, countBounds())
		requireClusterVersion(t, f, currentVersion)
	})
}
