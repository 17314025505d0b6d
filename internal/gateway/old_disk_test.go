package gateway_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/testcluster"
)

// loseRowsOnOldDisk leaves the rows 100 and 101 of events only on store-2, which is down. store-1 has acknowledged
// them while it was cut off from meta, so its disk counter does not reveal that it has restarted on an earlier copy.
func (f fixture) loseRowsOnOldDisk() { f.loseRowsOnOldDiskAfter(func() {}) }

// loseRowsOnOldDiskAfter calls beforeCrash between the last insert and the crashes of store-1 and store-2.
func (f fixture) loseRowsOnOldDiskAfter(beforeCrash func()) {
	f.first.run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
	time.Sleep(time.Second)
	f.first.run("CALL tessel.transfer_leader(" + f.first.run("SELECT max(region_id) FROM tessel.regions") + ", 'store-2')")
	f.Crash("store-3")
	f.Network.Partition([]string{"store-1"}, f.ListNames("meta"))
	time.Sleep(time.Second)
	oldDisk := f.CopyDisk("store-1")
	f.first.run("INSERT INTO events VALUES (100)")
	f.first.run("INSERT INTO events VALUES (101)")
	beforeCrash()
	f.Crash("store-1")
	f.Crash("store-2")
	f.ReplaceDisk("store-1", oldDisk)
	f.Network.Heal()
	f.Restart("store-1")
	f.Restart("store-3")
}

func TestOldStoreDiskWaitsForVoterWithOnlyCopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{})
		f.loseRowsOnOldDisk()
		time.Sleep(time.Minute)
		var sum int
		err := f.first.QueryRow(t.Context(), "SELECT sum(id) FROM events").Scan(&sum)
		require.ErrorContains(t, err, "tessel node abandon store-2:7000", "sum is %d", sum)
		f.Restart("store-2")
		f.first.requireResult("SELECT sum(id) FROM events", "202")
	})
}
