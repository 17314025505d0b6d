package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

func TestBackupThatLosesItsSnapshotReportsThat(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		f := volume.startCluster(t, 3)
		f.first.run(accountsSchema)
		// This delays the file of the catalog, which is written between the snapshot and the rows.
		volume.accessDelay.Store(int64(time.Minute))
		waitForBackup := f.first.sendAndSleep(createBackup, time.Second)
		volume.accessDelay.Store(0)
		f.second.run("UPDATE accounts SET balance = 0")
		f.Network.Partition([]string{"gateway-1"}, []string{"meta-1"})
		time.Sleep(45 * time.Second)
		f.Network.Heal()
		err := waitForBackup()
		require.Equal(t, sqlerror.SnapshotTooOld, getCode(err), "%v", err)
	})
}
