package backup_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

// startWithSteppingClock returns a cluster, and a function that sets the clock of meta ahead for 3 s.
func startWithSteppingClock(t *testing.T, volume *harness.BackupVolume) (_ harness.Fixture, stepClock func(time.Duration)) {
	var offset atomic.Int64
	f := harness.StartFixture(t, testcluster.Options{
		MetaCount: 1, StoreCount: 1, Retention: harness.ShortRetention, BackupVolume: volume, GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) },
	})
	f.First.Run(harness.AccountsSchema)
	return f, func(step time.Duration) {
		offset.Store(int64(step))
		time.Sleep(3 * time.Second)
		offset.Store(0)
	}
}

func TestClockStepExpiresNoFile(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f, stepClock := startWithSteppingClock(t, volume)
		f.First.Run(formatCall("start_continuous_backup", "full_interval => '10 min'", "keep => '20 min'"))
		targetTime := f.First.Run("SELECT now()")
		f.First.Run("DELETE FROM accounts")
		stepClock(2 * time.Hour)
		time.Sleep(20 * time.Second)
		f.First.RequireResult("SELECT lag < '5s', last_full_time > covered_from + '1 hour', error FROM tessel.continuous_backup", "t|t|NULL")
		f.First.Run(formatCall("restore_backup", formatTime(targetTime), "into_schema => 'restored'"))
		f.First.RequireResult("SELECT count(*) FROM restored.accounts", "3")
		require.Len(t, selectPaths(listFiles(t, volume, harness.BackupPath), "manifest"), 2)
	})
}

func TestClockStepDoesNotCountAsLag(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f, stepClock := startWithSteppingClock(t, volume)
		f.First.Run(formatCall("start_continuous_backup", "max_lag => '1 min'"))
		ownerPath := selectPaths(listFiles(t, volume, harness.BackupPath), "owner-")[0]
		for outage, expectedState := range []string{"running", "failed"} {
			require.NoError(t, volume.Remove(ownerPath))
			time.Sleep(3 * time.Second)
			stepClock(time.Duration(outage+1) * time.Hour)
			time.Sleep(time.Duration(outage)*time.Minute + harness.CollectionTime)
			harness.WriteFile(t, volume, ownerPath, nil)
			time.Sleep(10 * time.Second)
			f.First.RequireResult("SELECT state FROM tessel.continuous_backup", expectedState)
		}
	})
}
