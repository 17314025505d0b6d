package gateway_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
	"tessel/internal/membership"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// restoreDisksFromBeforeMove replaces the stores movedNames by new ones, commits row 100 and a column, and stops and
// returns the new stores. meta-1, store-1 and store-3 then run on disks that do not know those, and store-2 is down.
// It restarts gatewayNames, which then cannot show that the disks are old.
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

func TestOldDisksDoNotSupersedeMovedRegion(t *testing.T) {
	for name, test := range map[string]struct {
		movedNames    []string
		isAbandoned   bool
		startInterval time.Duration
	}{
		"all moved":               {movedNames: []string{"store-1", "store-2", "store-3"}},
		"stores start one by one": {movedNames: []string{"store-1", "store-2", "store-3"}, startInterval: 15 * time.Second},
		"old store is a member":   {movedNames: []string{"store-1", "store-2"}},
		"empty store is a member": {movedNames: []string{"store-1", "store-3"}},
		"abandoned store returns": {movedNames: []string{"store-1", "store-3"}, isAbandoned: true},
	} {
		t.Run(name, func(t *testing.T) {
			if test.isAbandoned && knownbug.AllowFailure(t, "K155", `42703|58000|XX001|expected: "101"`) {
				return
			}
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, testcluster.Options{MetaCount: 1})
				downNames := f.restoreDisksFromBeforeMove(test.movedNames, f.ListNames("gateway"))
				if test.isAbandoned {
					downNames = append(downNames, "store-2")
					_, err := membership.AbandonNode(t.Context(), f.Transport, []string{"meta-1:7000"}, "store-2")
					require.NoError(t, err)
				} else {
					f.ReplaceDisk("store-2", nil)
					f.Restart("store-2")
				}
				f.first = client{f.Connect("gateway-1"), t}
				f.first.run("SELECT FROM events")
				time.Sleep(7 * time.Second)
				for _, name := range downNames {
					f.Restart(name)
					time.Sleep(test.startInterval)
				}
				time.Sleep(15 * time.Second)
				f.first.requireResult("SELECT sum(id) FROM events", "101")
				f.first.requireResult("SELECT sum(amount) FROM events", "7")
				f.verifyReplicas(false, sqlerror.SuccessfulCompletion)
				f.Crash(downNames[0])
				f.first.run("INSERT INTO events VALUES (2), (200)")
				f.first.requireResult("SELECT sum(id) FROM events", "303")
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
		_, err := membership.AbandonNode(t.Context(), f.Transport, testcluster.ListMetaAddresses(3), "store-2")
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		f.first.requireError("INSERT INTO events (id, amount) VALUES (2, 7)", sqlerror.UndefinedColumn)
	})
}

func TestTruncationOnOldDisksDeletesNoRowOfMovedRegion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, Retention: 20 * time.Second})
		downNames := f.restoreDisksFromBeforeMove(f.ListNames("store"), f.ListNames("gateway"))
		f.first = f.resumeBesideEmptyStore()
		f.first.run("TRUNCATE events")
		time.Sleep(time.Second)
		f.cyclePower(downNames...)
		time.Sleep(time.Minute)
		f.first.requireResult("SELECT sum(id) FROM events", "101")
	})
}

func TestOldDisksDoNotSupersedeSingleMovedReplica(t *testing.T) {
	if knownbug.ExpectFailure(t, "K155", "the moved region has lost a row") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1})
		downNames := f.restoreDisksFromBeforeMove([]string{"store-2"}, f.ListNames("gateway"))
		f.resumeBesideEmptyStore().run("SELECT FROM events")
		f.cyclePower(downNames...)
		time.Sleep(15 * time.Second)
		require.Equal(t, "101", client{f.Connect("gateway-1"), t}.run("SELECT sum(id) FROM events"), "the moved region has lost a row")
	})
}

func (f fixture) resumeBesideEmptyStore() client {
	f.ReplaceDisk("store-2", nil)
	f.Restart("store-2")
	return client{f.Connect("gateway-1"), f.first.t}
}
