package operations_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
	"tessel/internal/server"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestDrainMovesLeadersAndKeepsEveryMajority(t *testing.T) {
	harness.RunOperationsTest(t, testcluster.Options{}, func(_ *testing.T, f harness.Fixture) {
		const countLeaders = "SELECT count(*) > 0 FROM tessel.regions WHERE leader_node = 'store-1'"
		f.First.RequireResult(countLeaders, "t")
		f.First.RequireError("CALL tessel.start_drain('meta-1')", sqlerror.ObjectNotInPrerequisiteState)
		f.First.Run("CALL tessel.start_drain('store-1')")
		f.First.RequireError("CALL tessel.start_drain('store-2')", sqlerror.ObjectNotInPrerequisiteState)
		f.WaitForState("store-1", "drained")
		f.Restart("store-1")
		time.Sleep(time.Minute)
		f.WaitForState("store-1", "drained")
		f.First.RequireResult(countLeaders, "f")
		f.First.RequireResult("SELECT bool_and('store-1' = ANY (replica_nodes)) FROM tessel.regions", "t")
		f.First.Run("CALL tessel.resume_store('store-1')")
		f.WaitUntil("store-1 leads again", func() bool { return f.First.Run(countLeaders) == "t" })
	})
}

func TestDecommissionKeepsReplicasAndZones(t *testing.T) {
	harness.RunOperationsTest(t, testcluster.Options{MetaCount: 1, ZoneCount: 3}, func(_ *testing.T, f harness.Fixture) {
		defer f.KeepRunning(harness.FormatTransfer)()
		f.First.RequireError("CALL tessel.start_decommission('store-1')", sqlerror.ObjectNotInPrerequisiteState)
		f.WaitForState(f.AddStore(), "active")
		// Only zone-1 has two stores.
		f.First.RequireError("CALL tessel.start_decommission('store-2')", sqlerror.ObjectNotInPrerequisiteState)
		f.First.Run("CALL tessel.start_decommission('store-1')")
		f.First.RequireError("CALL tessel.start_decommission('store-4')", sqlerror.ObjectNotInPrerequisiteState)
		f.WaitForState("store-1", "decommissioned")
		f.First.RequireResult("SELECT bool_and(cardinality(replica_nodes) = 3 AND 'store-1' <> ALL (replica_nodes)) FROM tessel.regions", "t")
		f.Stop("store-1")
		f.WaitForState("store-1", "SELECT 0")
		f.First.RequireResult("SELECT sum(balance) FROM accounts", "200000")
	})
}

func TestWritesDoNotWaitAfterGracefulStop(t *testing.T) {
	harness.RunOperationsTest(t, testcluster.Options{ShutdownTimeout: 30 * time.Second}, func(t *testing.T, f harness.Fixture) {
		for _, name := range append(f.ListNames("store"), f.ListNames("meta")...) {
			f.Stop(name)
			start := time.Now()
			f.First.RequireResult("UPDATE accounts SET note = 'y' WHERE id % 50 = 0", "UPDATE 40")
			// On virtual time, only an election or a timeout takes this long.
			require.Less(t, time.Since(start), 300*time.Millisecond, name)
			f.Restart(name)
			time.Sleep(5 * time.Second)
		}
	})
}

func TestStoppingGatewayFinishesItsTransactions(t *testing.T) {
	harness.RunOperationsTest(t, testcluster.Options{MetaCount: 1, ShutdownTimeout: 30 * time.Second}, func(t *testing.T, f harness.Fixture) {
		idle := harness.Client{Conn: f.Connect("gateway-2"), T: t}
		f.Second.Run("BEGIN; UPDATE accounts SET balance = 7 WHERE id = 1")
		var stop sync.WaitGroup
		stop.Go(func() { f.Stop("gateway-2") })
		f.WaitForState("gateway-2", "stopping")
		_, err := pgx.ConnectConfig(context.Background(), f.NewConnConfig("gateway-2"))
		require.Error(t, err)
		_, err = idle.PgConn().ReceiveMessage(context.Background())
		require.Equal(t, sqlerror.AdminShutdown, harness.GetCode(err))
		f.Second.RequireResult("COMMIT", "COMMIT")
		start := time.Now()
		stop.Wait()
		require.Less(t, time.Since(start), time.Second)
		f.First.RequireResult("SELECT balance FROM accounts WHERE id = 1", "7")
	})
}

// limitedFS reports the space that the engine's tables leave of a capacity.
type limitedFS struct {
	vfs.FS
	capacityBytes *atomic.Int64
}

func (l limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	names, err := l.List("/data/store")
	freeBytes := l.capacityBytes.Load()
	for _, name := range names {
		if info, err := l.Stat("/data/store/" + name); err == nil && strings.HasSuffix(name, ".sst") {
			freeBytes -= info.Size()
		}
	}
	return vfs.DiskUsage{TotalBytes: uint64(l.capacityBytes.Load()), AvailBytes: uint64(max(freeBytes, 0))}, err
}

func TestRegionsLeaveFullDiskAndReturnOnlyToAmpleSpace(t *testing.T) {
	const minFreeBytes = 100 << 20
	var capacityBytes atomic.Int64
	capacityBytes.Store(10 * minFreeBytes)
	harness.RunOperationsTest(t, testcluster.Options{
		MetaCount: 1, StoreCount: 4, ConfigureNode: func(config *server.Config) { config.MinFreeDisk = minFreeBytes },
		WrapFS: func(name string, fs vfs.FS) vfs.FS {
			if name == "store-3" {
				return limitedFS{fs, &capacityBytes}
			}
			return fs
		},
	}, func(t *testing.T, f harness.Fixture) {
		hasReplicas := func() bool {
			return f.First.Run("SELECT region_count > 0 FROM tessel.nodes WHERE name = 'store-3'") == "t"
		}
		f.WaitUntil("store-3 has replicas", hasReplicas)
		capacityBytes.Store(minFreeBytes / 2)
		f.WaitUntil("store-3 has no replicas", func() bool { return !hasReplicas() })
		f.WaitForState("store-3", "disk full")
		f.Second.Run("UPDATE accounts SET balance = balance + 0")
		capacityBytes.Store(minFreeBytes * 3 / 2)
		f.WaitForState("store-3", "active")
		time.Sleep(harness.LeaderBalancingTime)
		require.False(t, hasReplicas())
		capacityBytes.Store(3 * minFreeBytes)
		f.WaitUntil("store-3 has replicas again", hasReplicas)
	})
}

func TestFullDiskRefusesRowsAndRecovers(t *testing.T) {
	const initialCapacityBytes = 8 << 20
	var capacityBytes atomic.Int64
	capacityBytes.Store(initialCapacityBytes)
	harness.RunOperationsTest(t, testcluster.Options{MetaCount: 1, Retention: 2 * time.Second, WrapFS: func(name string, fs vfs.FS) vfs.FS {
		if name == "store-3" {
			return limitedFS{fs, &capacityBytes}
		}
		return fs
	}}, func(t *testing.T, f harness.Fixture) {
		for _, freeSpace := range []string{"DROP TABLE bulk", "DELETE FROM bulk"} {
			f.First.Run("CREATE TABLE bulk (id serial PRIMARY KEY, text text)")
			var err error
			f.WaitUntil("an insertion fails", func() bool {
				_, err = f.First.Exec(context.Background(),
					"INSERT INTO bulk (text) SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 8000) i GROUP BY i % 80")
				time.Sleep(time.Second)
				return err != nil
			})
			require.Equal(t, sqlerror.DiskFull, harness.GetCode(err), err)
			// A full store compacts garbage of its own. The disk shrinks with that, so that only the rows of bulk can free it.
			capacityBytes.Store(1 << 20)
			time.Sleep(20 * time.Second)
			capacityBytes.Store(initialCapacityBytes)
			usage, err := limitedFS{f.GetDisk("store-3"), &capacityBytes}.GetDiskUsage("")
			require.NoError(t, err)
			capacityBytes.Add(-int64(usage.AvailBytes))
			time.Sleep(time.Second)
			f.WaitForState("store-3", "disk full")
			f.Second.RequireError(harness.FormatTransfer(1), sqlerror.DiskFull)
			f.Second.RequireResult("SELECT sum(balance) FROM accounts", "200000")
			f.Second.Run(freeSpace)
			f.WaitForState("store-3", "active")
			time.Sleep(time.Second)
			f.Second.RequireResult(harness.FormatTransfer(1), "UPDATE 1")
			capacityBytes.Store(initialCapacityBytes)
		}
	})
}

func TestBusyClientMeetsNoErrorAtGatewayStopWithDefaultDelay(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1065", "SQLSTATE 57P01|write failed|unexpected EOF") {
		return
	}
	harness.RunOperationsTest(t, testcluster.Options{MetaCount: 1, ShutdownTimeout: 30 * time.Second}, func(t *testing.T, f harness.Fixture) {
		var stop sync.WaitGroup
		defer stop.Wait()
		stop.Go(func() { f.Stop("gateway-2") })
		// The client keeps its connection for 5 s, as a pool with that lifetime does.
		for range 50 {
			_, err := f.Second.Exec(t.Context(), "SELECT 1")
			require.NoError(t, err)
			time.Sleep(100 * time.Millisecond)
		}
		require.NoError(t, f.Second.Close(t.Context()))
	})
}
