package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestBackupThatLosesItsSnapshotReportsThat(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := volume.StartCluster(t, 3)
		f.First.Run(harness.AccountsSchema)
		// This delays the file of the catalog, which is written between the snapshot and the rows.
		volume.AccessDelay.Store(int64(time.Minute))
		waitForBackup := f.First.SendAndSleep(harness.CreateBackup, time.Second)
		volume.AccessDelay.Store(0)
		f.Second.Run("UPDATE accounts SET balance = 0")
		f.Network.Partition([]string{"gateway-1"}, []string{"meta-1"})
		time.Sleep(45 * time.Second)
		f.Network.Heal()
		err := waitForBackup()
		require.Equal(t, sqlerror.SnapshotTooOld, harness.GetCode(err), "%v", err)
	})
}
