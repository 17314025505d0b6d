package main

import (
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"tessel/internal/clusterversion"
	"tessel/internal/protocol"
	"tessel/internal/storage"
	"tessel/internal/testcluster"
)

const runLedger = "workload ledger run --write-rate 50 --query-rate 10 --write-connections 8 --query-connections 8 --duration 2s"

// startTransfers runs transfers and sums on a pool that retries nothing. stop requires that no statement has failed.
func startTransfers(t *testing.T, url string) (stop func()) {
	pool, err := pgxpool.New(t.Context(), url)
	require.NoError(t, err)
	_, err = pool.Exec(t.Context(), `CREATE TABLE wallets (id int PRIMARY KEY, balance bigint NOT NULL);
		INSERT INTO wallets SELECT i, 0 FROM generate_series(0, 999) i; CALL tessel.presplit('wallets', 20, '0', '1000')`)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	errs := make([]error, 4)
	for client := range errs {
		clients.Go(func() {
			for i := client; errs[client] == nil && ctx.Err() == nil; i += len(errs) {
				// The division fails if a transfer is visible in part.
				_, errs[client] = pool.Exec(t.Context(), fmt.Sprintf(`UPDATE wallets SET balance = balance - 1 WHERE id = %d;
					UPDATE wallets SET balance = balance + 1 WHERE id = %d; SELECT 1 / (sum(balance) = 0)::int FROM wallets`, i%1000, (i+500)%1000))
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	t.Cleanup(func() {
		clients.Wait()
		pool.Close()
	})
	return func() {
		cancel()
		clients.Wait()
		require.Equal(t, make([]error, len(errs)), errs)
	}
}

func TestRollingUpgradeFailsNoQuery(t *testing.T) {
	t.Parallel()
	cluster := startProcessCluster(t, 3, 3)
	gatewayFlags := []string{"--shutdown-delay", "20s"}
	cluster.restartNode("gateway-1", gatewayFlags...)
	cluster.startNode("gateway-2", gatewayFlags...)
	stopTransfers := startTransfers(t, fmt.Sprintf(
		"postgres://tessel@%s,%s/tessel?sslmode=disable&pool_max_conn_lifetime=500ms&pool_health_check_period=100ms",
		cluster.getAddress("gateway-1"), cluster.getAddress("gateway-2")))
	cluster.environment = []string{nextReleaseVariable + "=1"}
	for _, name := range strings.Fields("meta-1 meta-2 meta-3 store-1 store-2 store-3") {
		cluster.restartNode(name)
	}
	require.Equal(t, fmt.Sprint(clusterversion.Newest), cluster.queryText("SELECT max(active_version) FROM tessel.nodes"))
	for _, name := range strings.Fields("gateway-1 gateway-2") {
		cluster.restartNode(name, gatewayFlags...)
	}
	require.Eventually(t, func() bool {
		return cluster.queryText("SELECT min(active_version) FROM tessel.nodes") == fmt.Sprint(clusterversion.Newest+1)
	}, processTimeout, processPollInterval)
	stopTransfers()
	require.Contains(t, cluster.readLog("store-2"), "handed over all leaders")
	cluster.stopNode("store-1")
	requireFailure(t, fmt.Sprint("the data directory has format version ", clusterversion.Newest+1), cluster.listArguments("store-1")...)
}

func TestStoreIsReadyOnlyAfterItHasCaughtUp(t *testing.T) {
	t.Parallel()
	cluster := startProcessCluster(t, 1, 3)
	require.NoError(t, cluster.runSQL("CREATE TABLE notes (id int PRIMARY KEY)"))
	cluster.stopNode("store-3")
	require.NoError(t, cluster.runSQL("INSERT INTO notes VALUES (1)"))
	cluster.killNode("store-1")
	cluster.killNode("store-2")
	require.NoError(t, os.Remove(cluster.getDataDirectory("store-3")+".log"))
	cluster.startNode("store-3")
	waitForLog(t, cluster.getDataDirectory("store-3")+".log", "node is ready")
	require.Never(t, func() bool {
		return getHTTPStatus(t, "http://"+cluster.getAddress("store-3"+httpSuffix)+"/ready") == http.StatusOK
	}, time.Second, processPollInterval)
	cluster.startNode("store-1")
	cluster.startNode("store-2")
	cluster.waitUntilReady("store-3")

	require.NoError(t, cluster.runSQL("CALL tessel.presplit('notes', 200, '0', '200')"))
	cluster.killNode("store-3")
	require.NoError(t, os.RemoveAll(cluster.getDataDirectory("store-3")))
	cluster.startNode("store-3")
	cluster.waitUntilReady("store-3")
	require.Equal(t, "{active}", cluster.queryText("SELECT array_agg(state) FROM tessel.nodes WHERE name = 'store-3'"))
}

func TestResizeFailsNoQuery(t *testing.T) {
	t.Parallel()
	cluster := startProcessCluster(t, 3, 3)
	stopTransfers := startTransfers(t, cluster.getURL("gateway-1"))
	requireFailure(t, "add a store first", cluster.withURL("node decommission store-1")...)
	requireFailure(t, "no store is named", cluster.withURL("node drain store-9")...)
	require.Contains(t, requireSuccess(t, cluster.withURL("node drain store-2")...), "store-2 is drained")
	requireFailure(t, "would have no majority", cluster.withURL("node drain store-3")...)
	requireSuccess(t, cluster.withURL("node resume store-2")...)

	cluster.startNode("store-4")
	cluster.waitForStatus(`store-4 +store +active +\S+ +[1-9]`)
	require.Contains(t, requireSuccess(t, cluster.withURL("node decommission store-1")...), "store-1 is decommissioned")
	cluster.stopNode("store-1")
	cluster.killNode("store-4")
	cluster.startNode("store-5")
	cluster.waitForStatus(`store-4 +store +down.*\nstore-5 +store +active`)
	require.Contains(t, requireSuccess(t, cluster.withURL("node decommission store-4")...), "store-4 is decommissioned")
	require.Equal(t, "true", cluster.queryText("SELECT bool_and('store-5' = ANY (replica_nodes)) FROM tessel.regions"))

	// One meta node loses its disk, and another is replaced by one at a new address.
	cluster.killNode("meta-1")
	require.NoError(t, os.RemoveAll(cluster.getDataDirectory("meta-1")))
	cluster.startNode("meta-1")
	cluster.waitUntilReady("meta-1")
	cluster.waitForStatus(`gateway-1 .*\nmeta-1 +meta +active.*\nmeta-2`)
	cluster.setMetaNodes("meta-1", "meta-2", "meta-4")
	cluster.stopNode("meta-3")
	cluster.waitForStatus(`meta-3 +meta +down`)
	cluster.startNode("meta-4")
	cluster.restartNode("meta-1")
	cluster.restartNode("meta-2")
	cluster.waitForStatus(`meta-2 +meta +active.*\nmeta-4 +meta +active.*\nstore-2`)
	cluster.waitUntilReady("meta-4")
	// The two new members form a majority.
	cluster.stopNode("meta-2")
	require.Equal(t, "1000", cluster.queryText("SELECT count(*) FROM wallets"))
	stopTransfers()
}

func TestFullDiskAndNewerDataDirectory(t *testing.T) {
	t.Parallel()
	cluster := startProcessCluster(t, 1, 1)
	require.NoError(t, cluster.runSQL("CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1), (2)"))
	cluster.restartNode("store-1", "--min-free-disk", "1000PiB")
	cluster.waitForStatus(`store-1 +store +disk full`)
	require.ErrorContains(t, cluster.runSQL("INSERT INTO notes VALUES (3)"), "SQLSTATE 53100")
	require.NoError(t, cluster.runSQL("DELETE FROM notes WHERE id = 1"))
	require.Equal(t, "2", cluster.queryText("SELECT sum(id) FROM notes"))
	cluster.restartNode("store-1")
	require.NoError(t, cluster.runSQL("INSERT INTO notes VALUES (3)"))

	requireFailure(t, "another process has locked the directory", "store", "--data-dir", cluster.getDataDirectory("store-1"), "--listen", reserveAddress(t))
	cluster.stopNode("store-1")
	testcluster.EditEngine(t, vfs.Default, cluster.getDataDirectory("store-1"), func(engine *storage.Engine) {
		identity, err := (&protocol.NodeIdentity{FormatVersion: 1000, NodeId: 1}).MarshalVT()
		require.NoError(t, err)
		require.NoError(t, engine.Set([]byte{storage.NodeLocalPrefix, 'i'}, identity, pebble.Sync))
	})
	requireFailure(t, "the data directory has format version 1000", cluster.listArguments("store-1")...)
}

func TestVerifyRepairsReplicaUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startProcessCluster(t, 1, 3)
	require.NoError(t, cluster.runSQL("CREATE TABLE notes (text text); INSERT INTO notes VALUES ('original')"))
	stopTransfers := startTransfers(t, cluster.getURL("gateway-1"))
	require.Contains(t, requireSuccess(t, cluster.withURL("verify")...), "all copies agree")
	cluster.stopNode("store-3")
	testcluster.DamageRows(t, vfs.Default, cluster.getDataDirectory("store-3"), "original", "diverged")
	cluster.startNode("store-3")
	cluster.waitForStatus(`store-3 +store +active`)
	requireFailure(t, "the replicas differ: store-1 has 1 rows", cluster.withURL("verify")...)
	require.ErrorContains(t, cluster.runSQL("SELECT text FROM notes"), "XX001")
	regionID := cluster.queryText("SELECT max(region_id) FROM tessel.regions WHERE table_name = 'notes'")
	requireFailure(t, "--repair --region "+regionID+" --source STORE", cluster.withURL("verify --repair")...)
	requireFailure(t, "need --repair", cluster.withURL("verify --source store-1 --region", regionID)...)
	require.Contains(t, requireSuccess(t, cluster.withURL("verify --repair --source store-1 --region", regionID)...), "serves the rows of store-1 again")
	require.Contains(t, requireSuccess(t, cluster.withURL("verify")...), "all copies agree")
	require.Equal(t, "original", cluster.queryText("SELECT text FROM notes"))
	stopTransfers()
}

func TestRepairFromReplicaWithoutRowDisablesIndex(t *testing.T) {
	t.Parallel()
	cluster := startProcessCluster(t, 1, 3)
	require.NoError(t, cluster.runSQL(`CREATE TABLE notes (id int PRIMARY KEY, code int UNIQUE, text text); INSERT INTO notes VALUES (1, 7, 'original')`))
	requireSuccess(t, cluster.withURL("verify")...) // Each replica has applied the insert.
	cluster.stopNode("store-3")
	testcluster.DamageRows(t, vfs.Default, cluster.getDataDirectory("store-3"), "original", "")
	cluster.startNode("store-3")
	cluster.waitForStatus(`store-3 +store +active`)
	requireFailure(t, "the replicas differ", cluster.withURL("verify")...)
	regionID := cluster.queryText("SELECT max(region_id) FROM tessel.regions WHERE table_name = 'notes'")
	requireFailure(t, "1 indexes differ", cluster.withURL("verify --repair --source store-3 --region", regionID)...)
	require.Equal(t, "0", cluster.queryText("SELECT count(*) FROM notes WHERE code = 7"))
	require.ErrorContains(t, cluster.runSQL("INSERT INTO notes VALUES (2, 7)"), "XX002")
	require.NoError(t, cluster.runSQL("ALTER TABLE notes SET (accept_data_loss)"))
	require.NoError(t, cluster.runSQL("INSERT INTO notes VALUES (2, 7)"))
	requireSuccess(t, cluster.withURL("verify")...)
}

// backUpLedger writes a backup to location, under load and churn, and returns its cluster.
func backUpLedger(t *testing.T, location string) *processCluster {
	source := startProcessCluster(t, 1, 4)
	source.loadLedger()
	stopLedger := repeatInBackground(t, source.withURL(runLedger)...)
	stopChurn := repeatInBackground(t, source.withURL("workload churn --rate 50 --duration 2s")...)
	require.Eventually(t, func() bool { return source.queryText("SELECT count(*) > 10000 FROM transfers") == "true" }, processTimeout, processPollInterval)
	require.Contains(t, requireSuccess(t, source.withURL("backup create", location)...), "backed up")
	stopLedger()
	stopChurn()
	requireFailure(t, "not empty", source.withURL("backup create", location)...)
	requireFailure(t, "already exists", source.withURL("backup restore", location)...)
	require.Contains(t, requireSuccess(t, source.withURL("backup check", location)...), "the backup is intact")
	return source
}

// restoreLedger restores the backup of backUpLedger, and has the workload check the answer of every query.
func (c *processCluster) restoreLedger(location string) {
	require.Contains(c.t, requireSuccess(c.t, c.withURL("backup restore", location)...), "restored")
	require.Equal(c.t, "true", c.queryText("SELECT count(*) > 10000 FROM transfers"))
	requireSuccess(c.t, c.withURL(runLedger)...)
}

func TestBackupToDirectory(t *testing.T) {
	t.Parallel()
	location := filepath.Join(t.TempDir(), "backups", "first")
	backUpLedger(t, location)
	require.NoError(t, filepath.Walk(location, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		require.Zero(t, info.Mode()&0o077, path)
		return nil
	}))
	target := startProcessCluster(t, 1, 1)
	paths, err := filepath.Glob(filepath.Join(location, "*.zst"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Rename(path, path+".moved"))
	}
	requireFailure(t, "damaged or incomplete", target.withURL("backup restore", location)...)
	for _, path := range paths {
		require.NoError(t, os.Rename(path+".moved", path))
	}
	target.restoreLedger(location)
}
