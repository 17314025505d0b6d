package operations_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

func TestDecommissionPassesAStoreThatItsPeersCannotReach(t *testing.T) {
	t.Parallel()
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
