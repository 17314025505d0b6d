package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// restoreDisksFromBeforeMove replaces the stores movedNames by new ones, commits row 100 and a column, and stops and
// returns the new stores. meta-1, store-1 and store-3 then run on disks that do not know those, and store-2 is down.
// It restarts gatewayNames.
func (f fixture) restoreDisksFromBeforeMove(movedNames, gatewayNames []string) (newNames []string) {
	f.first.run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
	time.Sleep(time.Second)
	oldDisks := map[string]*vfs.MemFS{"meta-1": f.CopyDisk("meta-1"), "store-1": f.CopyDisk("store-1"), "store-3": f.CopyDisk("store-3")}
	for _, name := range movedNames {
		newNames = append(newNames, f.AddStore())
		f.waitForState(newNames[len(newNames)-1], "active")
		f.first.run("CALL tessel.start_decommission('" + name + "')")
		f.waitForState(name, "decommissioned")
	}
	f.first.run("CALL tessel.split_at('events', 50)")
	f.first.run("ALTER TABLE events ADD COLUMN amount int; INSERT INTO events VALUES (100, 7)")
	time.Sleep(time.Second)
	for _, name := range append(f.ListNames("store"), "meta-1") {
		f.Crash(name)
	}
	for name, disk := range oldDisks {
		f.ReplaceDisk(name, disk)
		f.Restart(name)
	}
	f.cyclePower(gatewayNames...)
	time.Sleep(7 * time.Second)
	return newNames
}

// requireMovedHistory checks that all replicas have what restoreDisksFromBeforeMove has committed. It crashes movedName.
func (f fixture) requireMovedHistory(movedName string) {
	time.Sleep(15 * time.Second)
	f.first.requireResult("SELECT sum(id) FROM events", "101")
	f.first.requireResult("SELECT sum(amount) FROM events", "7")
	f.verifyReplicas(false, sqlerror.SuccessfulCompletion)
	f.Crash(movedName)
	f.first.run("INSERT INTO events VALUES (2), (200)")
	f.first.requireResult("SELECT sum(id) FROM events", "303")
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
					f := startFixture(t, testcluster.Options{MetaCount: 1})
					downNames := f.restoreDisksFromBeforeMove(movedNames, f.ListNames("gateway"))
					f.ReplaceDisk("store-2", nil)
					f.Restart("store-2")
					time.Sleep(time.Minute)
					f.requireNoAnswer("SELECT FROM events")
					for _, name := range downNames {
						f.Restart(name)
						time.Sleep(startInterval)
					}
					time.Sleep(15 * time.Second)
					if !slices.Contains(movedNames, "store-2") {
						// The moved region has lost a disk, and its other stores the power.
						f.abandonStore("store-2")
					}
					f.first = client{f.Connect("gateway-1"), t}
					f.requireMovedHistory(downNames[0])
				})
			})
		}
	}
}

// requireNoAnswer uses a new connection, for which the catalog may be needed too.
func (f fixture) requireNoAnswer(sql string) {
	ctx := f.first.t.Context()
	connection, err := pgx.ConnectConfig(ctx, f.NewConnConfig("gateway-1"))
	if err == nil {
		_, err = connection.Exec(ctx, sql)
		require.NoError(f.first.t, connection.Close(ctx))
	}
	require.ErrorContains(f.first.t, err, "tessel node abandon")
}

// The routing table is too old to list the stores with the later history.
func TestStoreThatHasNotReportedCannotRejoin(t *testing.T) {
	for name, movedNames := range moves {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, testcluster.Options{MetaCount: 1, Retention: 20 * time.Second})
				downNames := f.restoreDisksFromBeforeMove(movedNames, f.ListNames("gateway"))
				oldMetaDisk := f.CopyDisk("meta-1")
				f.abandonStore("store-2")
				f.first = client{f.Connect("gateway-1"), t}
				f.first.run("INSERT INTO events VALUES (20)")
				f.requireRefusal(append(downNames, "store-2")...)

				f.Crash("meta-1")
				f.ReplaceDisk("meta-1", oldMetaDisk)
				f.Restart("meta-1")
				time.Sleep(5 * time.Second)
				f.requireRefusal(append(downNames, "store-2")...)
				f.first.requireResult("SELECT sum(id) FROM events", "21")
			})
		})
	}
}

func TestOldDisksDoNotSupersedeMovedRegionBesideRunningGateways(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1})
		downNames := f.restoreDisksFromBeforeMove(f.ListNames("store"), nil)
		f.ReplaceDisk("store-2", nil)
		f.Restart("store-2")
		time.Sleep(7 * time.Second)
		f.cyclePower(downNames...)
		time.Sleep(15 * time.Second)
		f.first.requireResult("SELECT sum(id) FROM events", "101")
	})
}

func TestGatewaysForgetSchemaChangeOfAbandonedStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{})
		f.first.run("CALL tessel.transfer_leader(1, 'store-2')")
		f.loseRowsOnOldDiskAfter(func() {
			f.first.run("ALTER TABLE events ADD COLUMN amount int")
			f.first.run("SELECT amount FROM events")
		})
		time.Sleep(7 * time.Second)
		f.abandonStore("store-2")
		f.first.requireError("INSERT INTO events (id, amount) VALUES (2, 7)", sqlerror.UndefinedColumn)
	})
}
