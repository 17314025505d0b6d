package ddl_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

// The migration is the victim of a deadlock, so its rerun begins without its table lock.
func TestRerunOfAMigrationTakesItsSnapshotAfterItsLock(t *testing.T) {
	for name, firstStatement := range map[string]string{
		"ALTER TABLE": "ALTER TABLE ledger ADD note text",
		"LOCK":        "LOCK ledger",
	} {
		t.Run(name, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run("CREATE TABLE ledger (id int PRIMARY KEY, is_filled bool DEFAULT false); CREATE TABLE archive (id int PRIMARY KEY)")
				const writerCount = 3
				for writerIndex := range writerCount {
					defer f.KeepRunning(func(i int) string {
						return fmt.Sprintf("INSERT INTO ledger VALUES (%d); SELECT pg_sleep(0.2)", i*writerCount+writerIndex)
					})()
					time.Sleep(80 * time.Millisecond)
				}
				f.Second.Run("BEGIN; LOCK archive")
				waitForMigration := f.First.SendAndSleep("BEGIN ISOLATION LEVEL REPEATABLE READ;"+firstStatement+
					"; SELECT pg_sleep(2); UPDATE ledger SET is_filled = true; ALTER TABLE archive ADD note text; COMMIT", time.Second)
				f.Second.Run("LOCK ledger; ROLLBACK")
				require.NoError(t, waitForMigration())
				f.First.Run("SET tessel.read_timestamp = '" + f.First.Run("SHOW tessel.last_commit_timestamp") + "'")
				f.First.RequireResult("SELECT count(*) > 0, count(*) FILTER (WHERE NOT is_filled) FROM ledger", "t|0")
			})
		})
	}
}
