package isolation_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// restoreDisksFromBeforeMove replaces the stores movedNames by new ones, commits row 100 and a column, and stops and
// returns the new stores. meta-1, store-1 and store-3 then run on disks that do not know those, and store-2 is down.
// It restarts gatewayNames.
func restoreDisksFromBeforeMove(f harness.Fixture, movedNames, gatewayNames []string) (newNames []string) {
	f.First.Run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
	time.Sleep(time.Second)
	oldDisks := map[string]*vfs.MemFS{"meta-1": f.CopyDisk("meta-1"), "store-1": f.CopyDisk("store-1"), "store-3": f.CopyDisk("store-3")}
	for _, name := range movedNames {
		newNames = append(newNames, f.AddStore())
		f.WaitForState(newNames[len(newNames)-1], "active")
		f.First.Run("CALL tessel.start_decommission('" + name + "')")
		f.WaitForState(name, "decommissioned")
	}
	f.First.Run("CALL tessel.split_at('events', 50)")
	f.First.Run("ALTER TABLE events ADD COLUMN amount int; INSERT INTO events VALUES (100, 7)")
	time.Sleep(time.Second)
	for _, name := range append(f.ListNames("store"), "meta-1") {
		f.Crash(name)
	}
	for name, disk := range oldDisks {
		f.ReplaceDisk(name, disk)
		f.Restart(name)
	}
	f.CyclePower(gatewayNames...)
	time.Sleep(7 * time.Second)
	return newNames
}

// requireMovedHistory checks that all replicas have what restoreDisksFromBeforeMove has committed. It crashes movedName.
func requireMovedHistory(f harness.Fixture, movedName string) {
	time.Sleep(15 * time.Second)
	f.First.RequireResult("SELECT sum(id) FROM events", "101")
	f.First.RequireResult("SELECT sum(amount) FROM events", "7")
	f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
	f.Crash(movedName)
	f.First.Run("INSERT INTO events VALUES (2), (200)")
	f.First.RequireResult("SELECT sum(id) FROM events", "303")
}

var moves = map[string][]string{
	"all moved":               {"store-1", "store-2", "store-3"},
	"old store is a member":   {"store-1", "store-2"},
	"empty store is a member": {"store-1", "store-3"},
	"single replica moved":    {"store-2"},
}

func TestOldDisksDoNotSupersedeMovedRegion(t *testing.T) {
	for name, movedNames := range moves {
		for _, startInterval := range []time.Duration{0, 15 * time.Second} {
			t.Run(fmt.Sprintf("%s/starts %s apart", name, startInterval), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
					downNames := restoreDisksFromBeforeMove(f, movedNames, f.ListNames("gateway"))
					f.ReplaceDisk("store-2", nil)
					f.Restart("store-2")
					time.Sleep(time.Minute)
					requireNoAnswer(f, "SELECT FROM events")
					for _, name := range downNames {
						f.Restart(name)
						time.Sleep(startInterval)
					}
					time.Sleep(15 * time.Second)
					if !slices.Contains(movedNames, "store-2") {
						// The moved region has lost a disk, and its other stores the power.
						f.AbandonStore("store-2")
					}
					f.First = harness.Client{Conn: f.Connect("gateway-1"), T: t}
					requireMovedHistory(f, downNames[0])
				})
			})
		}
	}
}

// requireNoAnswer uses a new connection, for which the catalog may be needed too.
func requireNoAnswer(f harness.Fixture, sql string) {
	ctx := f.First.T.Context()
	connection, err := pgx.ConnectConfig(ctx, f.NewConnConfig("gateway-1"))
	if err == nil {
		_, err = connection.Exec(ctx, sql)
		require.NoError(f.First.T, connection.Close(ctx))
	}
	require.ErrorContains(f.First.T, err, "tessel node abandon")
}

// The routing table is too old to list the stores with the later history.
func TestStoreThatHasNotReportedCannotRejoin(t *testing.T) {
	for name, movedNames := range moves {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, Retention: 20 * time.Second})
				downNames := restoreDisksFromBeforeMove(f, movedNames, f.ListNames("gateway"))
				oldMetaDisk := f.CopyDisk("meta-1")
				f.AbandonStore("store-2")
				f.First = harness.Client{Conn: f.Connect("gateway-1"), T: t}
				f.First.Run("INSERT INTO events VALUES (20)")
				f.RequireRefusal(append(downNames, "store-2")...)

				f.Crash("meta-1")
				f.ReplaceDisk("meta-1", oldMetaDisk)
				f.Restart("meta-1")
				time.Sleep(5 * time.Second)
				f.RequireRefusal(append(downNames, "store-2")...)
				f.First.RequireResult("SELECT sum(id) FROM events", "21")
			})
		})
	}
}

func TestOldDisksDoNotSupersedeMovedRegionBesideRunningGateways(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
		downNames := restoreDisksFromBeforeMove(f, f.ListNames("store"), nil)
		f.ReplaceDisk("store-2", nil)
		f.Restart("store-2")
		time.Sleep(7 * time.Second)
		f.CyclePower(downNames...)
		time.Sleep(15 * time.Second)
		f.First.RequireResult("SELECT sum(id) FROM events", "101")
	})
}

func TestGatewaysForgetSchemaChangeOfAbandonedStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{})
		f.First.Run("CALL tessel.transfer_leader(1, 'store-2')")
		f.LoseRowsOnOldDiskAfter(func() {
			f.First.Run("ALTER TABLE events ADD COLUMN amount int")
			f.First.Run("SELECT amount FROM events")
		})
		time.Sleep(7 * time.Second)
		f.AbandonStore("store-2")
		f.First.RequireError("INSERT INTO events (id, amount) VALUES (2, 7)", sqlerror.UndefinedColumn)
	})
}
