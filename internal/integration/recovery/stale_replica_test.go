package recovery_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
	"tessel/internal/membership/abandon"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/testcluster"
)

func TestAbandonmentResumesRangeWhoseLastReplicaPredatesSplitAndMove(t *testing.T) {
	if knownbug.ExpectFailure(t, "L7", "no store has a current replica of") {
		return
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 3})
		f.First.Run("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments SELECT generate_series(1, 100)")
		time.Sleep(5 * time.Second)
		regions := f.ListRegions()
		parent := regions[len(regions)-1]
		laggingID := parent.Voters[slices.IndexFunc(parent.Voters, func(id protocol.NodeID) bool { return f.GetStoreName(id) == "store-3" })]
		f.Stop("store-3")
		time.Sleep(7 * time.Second)
		f.First.Run(fmt.Sprintf("CALL tessel.split_region(%d)", parent.ID))

		// Only the left half moves, so the stopped store has the last replica of the right one, with the bounds of both.
		f.AddStore()
		findLeftHalf := func() *routing.Region { return f.FindRegion(parent.Route.Region.StartKey) }
		f.WaitUntil("the left half has left store-3", func() bool {
			region := findLeftHalf()
			if slices.Contains(region.Voters, laggingID) {
				_ = f.Meta.RemoveReplica(t.Context(), region.Route.Region, laggingID) // A refusal is repeated.
				return false
			}
			return len(region.Voters) == 3 && !region.Route.Region.HasUnfinishedChange()
		})
		f.Crash("store-1")
		f.Crash("store-2")
		f.Restart("store-3")
		time.Sleep(7 * time.Second)

		var plan []string
		_, err := f.AbandonWithOptions(t.Context(), abandon.Options{Targets: []string{"store-1", "store-2"}, Print: func(line string) { plan = append(plan, line) }})
		require.NoError(t, err)
		require.NotContains(t, strings.Join(plan, "\n"), "stays unavailable")
		f.AcceptDataLoss()
		f.First.RequireResult("SELECT sum(id) FROM payments", "5050")
	})
}
