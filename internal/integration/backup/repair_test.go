package backup_test

import (
	"testing"
	"time"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestRepairOfTableWithoutIndexEndsContinuousBackup(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := volume.StartCluster(t, 3)
		f.First.Run("CREATE TABLE notes (id int PRIMARY KEY, note text); INSERT INTO notes VALUES (1, 'original')")
		time.Sleep(time.Second)
		f.DamageRows("store-2", "")
		f.TransferTableLeader("notes", "store-2")
		f.First.Run(formatCall("start_continuous_backup"))
		f.RepairDisputedRegion("store-1")
		repairTime := f.First.Run("SELECT now()")
		time.Sleep(20 * time.Second)
		f.First.RequireResult("SELECT state, error LIKE '%repaired%' FROM tessel.continuous_backup", "failed|t")
		f.First.RequireError(formatCall("check_backup", formatTime(repairTime)), sqlerror.InvalidParameterValue)

		f.First.Run(formatCall("start_continuous_backup"))
		f.First.Run(formatCall("restore_backup", "into_schema => 'restored'"))
		f.First.RequireResult("TABLE restored.notes", "1|original")
	})
}
