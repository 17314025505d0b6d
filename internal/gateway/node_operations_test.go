package gateway_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func runOperationsTest(t *testing.T, options testcluster.Options, test func(*testing.T, fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, options)
		f.first.run(wideAccounts)
		time.Sleep(5 * time.Second)
		test(t, f)
	})
}

func (f fixture) waitForState(name, state string) {
	f.WaitUntil(name+" is "+state, func() bool { return f.first.run("SELECT state FROM tessel.nodes WHERE name = '"+name+"'") == state })
}

func TestDrainMovesLeadersAndKeepsEveryMajority(t *testing.T) {
	runOperationsTest(t, testcluster.Options{}, func(_ *testing.T, f fixture) {
		const countLeaders = "SELECT count(*) > 0 FROM tessel.regions WHERE leader_node = 'store-1'"
		f.first.requireResult(countLeaders, "t")
		f.first.requireError("CALL tessel.start_drain('meta-1')", sqlerror.ObjectNotInPrerequisiteState)
		f.first.run("CALL tessel.start_drain('store-1')")
		f.first.requireError("CALL tessel.start_drain('store-2')", sqlerror.ObjectNotInPrerequisiteState)
		f.waitForState("store-1", "drained")
		f.Restart("store-1")
		time.Sleep(time.Minute)
		f.waitForState("store-1", "drained")
		f.first.requireResult(countLeaders, "f")
		f.first.requireResult("SELECT bool_and('store-1' = ANY (replica_nodes)) FROM tessel.regions", "t")
		f.first.run("CALL tessel.resume_store('store-1')")
		f.WaitUntil("store-1 leads again", func() bool { return f.first.run(countLeaders) == "t" })
	})
}

func TestDecommissionKeepsReplicasAndZones(t *testing.T) {
	runOperationsTest(t, testcluster.Options{MetaCount: 1, ZoneCount: 3}, func(_ *testing.T, f fixture) {
		defer f.keepRunning(formatTransfer)()
		f.first.requireError("CALL tessel.start_decommission('store-1')", sqlerror.ObjectNotInPrerequisiteState)
		f.waitForState(f.AddStore(), "active")
		// Only zone-1 has two stores.
		f.first.requireError("CALL tessel.start_decommission('store-2')", sqlerror.ObjectNotInPrerequisiteState)
		f.first.run("CALL tessel.start_decommission('store-1')")
		f.first.requireError("CALL tessel.start_decommission('store-4')", sqlerror.ObjectNotInPrerequisiteState)
		f.waitForState("store-1", "decommissioned")
		f.first.requireResult("SELECT bool_and(cardinality(replica_nodes) = 3 AND 'store-1' <> ALL (replica_nodes)) FROM tessel.regions", "t")
		f.Stop("store-1")
		f.waitForState("store-1", "SELECT 0")
		f.first.requireResult("SELECT sum(balance) FROM accounts", "200000")
	})
}

func TestWritesDoNotWaitAfterGracefulStop(t *testing.T) {
	runOperationsTest(t, testcluster.Options{ShutdownTimeout: 30 * time.Second}, func(t *testing.T, f fixture) {
		for _, name := range append(f.ListNames("store"), f.ListNames("meta")...) {
			f.Stop(name)
			start := time.Now()
			f.first.requireResult("UPDATE accounts SET note = 'y' WHERE id % 50 = 0", "UPDATE 40")
			// On virtual time, only an election or a timeout takes this long.
			require.Less(t, time.Since(start), 300*time.Millisecond, name)
			f.Restart(name)
			time.Sleep(5 * time.Second)
		}
	})
}

func TestStoppingGatewayFinishesItsTransactions(t *testing.T) {
	runOperationsTest(t, testcluster.Options{MetaCount: 1, ShutdownTimeout: 30 * time.Second}, func(t *testing.T, f fixture) {
		idle := client{f.Connect("gateway-2"), t}
		f.second.run("BEGIN; UPDATE accounts SET balance = 7 WHERE id = 1")
		var stop sync.WaitGroup
		stop.Go(func() { f.Stop("gateway-2") })
		f.waitForState("gateway-2", "stopping")
		_, err := pgx.ConnectConfig(context.Background(), f.NewConnConfig("gateway-2"))
		require.Error(t, err)
		_, err = idle.PgConn().ReceiveMessage(context.Background())
		require.Equal(t, sqlerror.AdminShutdown, getCode(err))
		f.second.requireResult("COMMIT", "COMMIT")
		start := time.Now()
		stop.Wait()
		require.Less(t, time.Since(start), time.Second)
		f.first.requireResult("SELECT balance FROM accounts WHERE id = 1", "7")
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

func TestFullDiskRefusesRowsAndRecovers(t *testing.T) {
	var capacityBytes atomic.Int64
	capacityBytes.Store(8 << 20)
	runOperationsTest(t, testcluster.Options{MetaCount: 1, Retention: 2 * time.Second, WrapFS: func(name string, fs vfs.FS) vfs.FS {
		if name == "store-3" {
			return limitedFS{fs, &capacityBytes}
		}
		return fs
	}}, func(t *testing.T, f fixture) {
		for _, freeSpace := range []string{"DROP TABLE bulk", "DELETE FROM bulk"} {
			f.first.run("CREATE TABLE bulk (id serial PRIMARY KEY, text text)")
			var err error
			f.WaitUntil("an insertion fails", func() bool {
				_, err = f.first.Exec(context.Background(),
					"INSERT INTO bulk (text) SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 8000) i GROUP BY i % 80")
				time.Sleep(time.Second)
				return err != nil
			})
			require.Equal(t, sqlerror.DiskFull, getCode(err), err)
			f.waitForState("store-3", "disk full")
			f.second.requireError(formatTransfer(1), sqlerror.DiskFull)
			f.second.requireResult("SELECT sum(balance) FROM accounts", "200000")
			f.second.run(freeSpace)
			f.waitForState("store-3", "active")
			time.Sleep(time.Second)
			f.second.requireResult(formatTransfer(1), "UPDATE 1")
		}
	})
}
