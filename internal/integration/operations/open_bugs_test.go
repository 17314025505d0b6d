package operations_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
	"tessel/internal/testcluster"
)

// runOpenBugTest runs test as an expected failure whose output has failurePattern.
func runOpenBugTest(t *testing.T, bugID, failurePattern string, test func(*testing.T, harness.Fixture)) {
	if !knownbug.ExpectFailure(t, bugID, failurePattern) {
		synctest.Test(t, func(t *testing.T) {
			f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
			f.First.Run("CREATE TABLE entries (id int PRIMARY KEY, state text); INSERT INTO entries VALUES (3000, 'open')")
			test(t, f)
		})
	}
}

func TestViewDependsOnThePrimaryKeyThatItGroupsBy(t *testing.T) {
	runOpenBugTest(t, "K1055", `actual\s*: "0"`, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE VIEW states AS SELECT id, state FROM entries GROUP BY id")
		f.First.RequireResult("SELECT count(*) FROM pg_depend JOIN pg_constraint c ON c.oid = refobjid WHERE conname = 'entries_pkey' AND deptype = 'n'", "1")
	})
}

func TestDecommissionPassesAStoreThatItsPeersCannotReach(t *testing.T) {
	if knownbug.AllowFailure(t, "K1054", "the decommission has made no progress") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
		f.First.Run("CREATE TABLE entries (id int PRIMARY KEY)")
		time.Sleep(3 * time.Second)
		for _, region := range f.ListRegions() {
			f.First.Run(fmt.Sprintf("CALL tessel.transfer_leader(%d, 'store-2')", region.ID))
		}
		f.Network.Partition([]string{"store-1"}, []string{"store-2", "store-3", "store-4"})
		time.Sleep(2 * time.Second)
		f.AddStore()
		f.WaitForState("store-4", "active")
		f.First.Run("CALL tessel.start_decommission('store-2')")
		time.Sleep(45 * time.Second)
		require.Equal(t, "0", f.First.Run("SELECT region_count FROM tessel.nodes WHERE name = 'store-2'"), "the decommission has made no progress")
	})
}
