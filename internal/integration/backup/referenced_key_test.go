package backup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestRestoreDuringBuildOfReferencedKeyFinishesIt(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f, target := volume.StartCluster(t, 1), volume.StartCluster(t, 1)
		f.First.Run(harness.AccountsSchema + "; CREATE TABLE entries (id int PRIMARY KEY, account_id int)")
		f.Network.SetDelay(func(source, _ string) time.Duration {
			return time.Duration(strings.Count(source, "gateway-2")) * 100 * time.Millisecond
		})
		wait := f.Second.SendAndSleep("ALTER TABLE entries ADD FOREIGN KEY (account_id) REFERENCES accounts", 0)
		for f.First.Run("SELECT count(*) FROM pg_constraint WHERE contype = 'f'") == "0" {
			time.Sleep(10 * time.Millisecond)
		}
		f.First.Run(harness.CreateBackup)
		f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
		require.NoError(t, wait())

		target.First.Run(harness.RestoreBackup)
		target.First.Run("BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1")
		target.Second.RequireResult("SET lock_timeout = '2s'; INSERT INTO entries VALUES (1, 1)", "INSERT 0 1")
		target.First.Run("COMMIT")
		target.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
	})
}
