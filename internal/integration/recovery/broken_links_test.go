package recovery_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

// A new leader needs meta before it accepts a write. This one has lost its owner, its standby and one of the meta nodes.
func TestStoreWithoutItsGatewaysPassesAnUnreachableMetaNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MaxFanOut: 1})
		f.First.Run(harness.AccountsSchema)
		f.IsPlacementPaused.Store(true)
		regionID := f.FindRegion(harness.AccountsKey).ID
		var longest time.Duration
		for _, metaName := range f.ListNames("meta") {
			time.Sleep(3 * time.Second)
			f.First.Run(fmt.Sprintf("CALL tessel.transfer_leader(%d, 'store-2')", regionID))
			time.Sleep(time.Second)
			f.Network.Partition([]string{"store-1"}, append(f.ListNames("gateway"), metaName))
			start := time.Now()
			f.First.Run(fmt.Sprintf("CALL tessel.transfer_leader(%d, 'store-1')", regionID))
			f.First.Run("UPDATE accounts SET balance = 0 WHERE id = 1")
			longest = max(longest, time.Since(start))
			f.Network.Heal()
		}
		require.Less(t, longest, 1200*time.Millisecond)
	})
}
