package recovery_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

// loseRowsOnOldDisk leaves the rows 100 and 101 of events only on store-2, which is down. store-1 has acknowledged
// them while it was cut off from meta, so its disk counter does not reveal that it has restarted on an earlier copy.
func loseRowsOnOldDisk(f harness.Fixture) { f.LoseRowsOnOldDiskAfter(func() {}) }

func TestOldStoreDiskWaitsForVoterWithOnlyCopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{})
		loseRowsOnOldDisk(f)
		time.Sleep(time.Minute)
		var sum int
		err := f.First.QueryRow(t.Context(), "SELECT sum(id) FROM events").Scan(&sum)
		require.ErrorContains(t, err, "tessel node abandon store-2:7000", "sum is %d", sum)
		f.Restart("store-2")
		f.First.RequireResult("SELECT sum(id) FROM events", "202")
	})
}
