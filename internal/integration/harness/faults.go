package harness

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/testcluster"
)

// AbandonStore also accepts the loss.
func (f Fixture) AbandonStore(name string) {
	_, err := f.Abandon(name)
	require.NoError(f.First.T, err)
	f.AcceptDataLoss()
}

// AcceptDataLoss accepts that of each table, and of no sequence.
func (f Fixture) AcceptDataLoss() {
	operator := Client{f.Connect("gateway-1"), f.First.T}
	operator.Run(operator.Run(`SELECT coalesce(string_agg(format('ALTER TABLE %s SET (accept_data_loss)', name), ';'), ';')
		FROM tessel.data_loss WHERE kind = 'table'`))
}

// RequireRefusal starts nodes on disks that can never rejoin.
func (f Fixture) RequireRefusal(names ...string) {
	for _, name := range names {
		result := f.RestartExpectingFailure(name)
		time.Sleep(5 * time.Second)
		f.Stop(name)
		require.ErrorContains(f.First.T, <-result, "its data cannot rejoin the cluster", name)
	}
}

func (f Fixture) CyclePower(names ...string) {
	for _, name := range names {
		f.Crash(name)
	}
	for _, name := range names {
		f.Restart(name)
	}
}

// LoseRowsOnOldDiskAfter calls beforeCrash between the last insert and the crashes of store-1 and store-2.
func (f Fixture) LoseRowsOnOldDiskAfter(beforeCrash func()) {
	f.First.Run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
	time.Sleep(time.Second)
	f.First.Run("CALL tessel.transfer_leader(" + f.First.Run("SELECT max(region_id) FROM tessel.regions") + ", 'store-2')")
	f.Crash("store-3")
	f.Network.Partition([]string{"store-1"}, f.ListNames("meta"))
	time.Sleep(time.Second)
	oldDisk := f.CopyDisk("store-1")
	f.First.Run("INSERT INTO events VALUES (100)")
	f.First.Run("INSERT INTO events VALUES (101)")
	beforeCrash()
	f.Crash("store-1")
	f.Crash("store-2")
	f.ReplaceDisk("store-1", oldDisk)
	f.Network.Heal()
	f.Restart("store-1")
	f.Restart("store-3")
}

var (
	CatalogKey  = keys.TablePrefix(1)
	AccountsKey = keys.TablePrefix(keys.FirstUserTableID)
)

func RunOnFourStores(t *testing.T, test func(*testing.T, Fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 4, AllowsCommitFaults: true})
		f.First.Run(AccountsSchema)
		test(t, f)
	})
}

// SelectMajority returns a function that crashes two stores of the region of lostKey, but leaves that of keptKey a majority.
func (f Fixture) SelectMajority(lostKey, keptKey keys.Key) (crash func()) {
	var exclusiveVoters []protocol.NodeID
	var lost *routing.Region
	f.WaitUntil("the regions have different voters", func() bool {
		kept := f.FindRegion(keptKey)
		lost = f.FindRegion(lostKey)
		exclusiveVoters = slices.DeleteFunc(slices.Clone(lost.Voters), func(id protocol.NodeID) bool { return slices.Contains(kept.Voters, id) })
		if len(exclusiveVoters) == 0 {
			require.NoError(f.First.T, f.Meta.MoveRegion(context.Background(), kept.ID))
		}
		return len(exclusiveVoters) > 0
	})
	return func() {
		f.Crash(f.GetStoreName(exclusiveVoters[0]))
		f.Crash(f.GetStoreName(lost.Voters[slices.IndexFunc(lost.Voters, func(id protocol.NodeID) bool { return id != exclusiveVoters[0] })]))
	}
}
