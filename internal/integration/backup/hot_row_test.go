package backup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/backup/archive"
	"tessel/internal/integration/harness"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
)

func TestVersionsOfOneRowAreSplitIntoFiles(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		const updateCount = 60
		// One store writes for all, so it reads the pages of the others.
		source, target := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 3, MaxFanOut: 1, BackupVolume: volume}), volume.StartCluster(t, 1)
		c := source.First
		c.Run("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, document text); INSERT INTO accounts VALUES (2, 0, repeat('x', 200000))")
		c.Run(formatCall("start_continuous_backup"))
		sumsByTime := map[string]string{}
		c.Run("INSERT INTO accounts SELECT i, 0, repeat('y', 200000) FROM generate_series(1, 3, 2) i")
		for i := range updateCount {
			if c.Run("UPDATE accounts SET balance = balance + 1"); i%25 == 0 || i == updateCount-1 {
				time.Sleep(time.Millisecond)
				sumsByTime[c.Run("SELECT now()")] = c.Run(fmt.Sprintf(sumAccounts, ""))
				time.Sleep(time.Millisecond)
			}
		}
		c.Run("DELETE FROM accounts WHERE id = 3")
		c.Run("CALL tessel.stop_continuous_backup()")
		for _, path := range selectPaths(listFiles(t, volume, harness.BackupPath), "changes-") {
			require.Less(t, len(decodeFile(t, volume, path)), archive.MaxChangeFileBytes+protocol.MaxChangePageBytes, path)
		}
		for targetTime, expected := range sumsByTime {
			target.First.Run(formatCall("restore_backup", formatTime(targetTime)))
			target.First.RequireResult(fmt.Sprintf(sumAccounts, ""), expected)
			target.First.Run("DROP TABLE accounts")
		}
		target.First.Run(harness.RestoreBackup)
		target.First.RequireResult(fmt.Sprintf(sumAccounts, ""), c.Run(fmt.Sprintf(sumAccounts, "")))
	})
}
