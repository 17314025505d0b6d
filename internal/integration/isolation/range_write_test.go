package isolation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

// K34: the statement locked and staged the rows of one region after another, while all their other writers waited.
func TestUpdateOfManySmallRegionsSharesItsRoundTrips(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const regionCount, roundTripTime = 60, 20 * time.Millisecond
		f.First.Run(fmt.Sprintf("CREATE TABLE items (id int PRIMARY KEY, amount int CHECK (amount >= 0)); INSERT INTO items SELECT generate_series(1, %d), 0", regionCount))
		f.IsPlacementPaused.Store(true)
		for id := 2; id <= regionCount; id++ {
			f.First.Run(fmt.Sprintf("CALL tessel.split_at('items', '%d')", id))
		}
		time.Sleep(5 * time.Second)
		f.Network.SetDelay(func(string, string) time.Duration { return roundTripTime / 2 })
		f.First.Run("BEGIN; SET LOCAL tessel.staging_threshold = 1")
		startTime := time.Now()
		f.First.RequireResult("UPDATE items SET amount = amount + 1", fmt.Sprint("UPDATE ", regionCount))
		require.Less(t, time.Since(startTime), regionCount*roundTripTime)
		f.First.RequireResult("COMMIT; SELECT sum(amount) FROM items", fmt.Sprint(regionCount))
	})
}
