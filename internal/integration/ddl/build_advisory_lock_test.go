package ddl_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

// The second transaction starts during the build, acquires what the build needs, and then requests the builder's advisory lock.
func TestBuildDoesNotDeadlockWithAWaiterForItsAdvisoryLock(t *testing.T) {
	for _, statement := range []string{
		"LOCK TABLE accounts", "ALTER TABLE notes ADD body text",
		"INSERT INTO accounts (id, balance) VALUES (4, 4) RETURNING gen_random_uuid()",
		"UPDATE accounts SET balance = 9 WHERE id = 2 RETURNING gen_random_uuid()",
		"DELETE FROM accounts WHERE id = 2; INSERT INTO accounts (id, balance) VALUES (4, 2) RETURNING id",
		"DELETE FROM accounts WHERE id = 2; INSERT INTO accounts (id, balance) VALUES (4, 2) ON CONFLICT DO NOTHING RETURNING id",
	} {
		t.Run(statement, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run("CREATE TABLE notes (id int); UPDATE accounts SET balance = id")
				waitForBuild := f.First.SendAndSleep("SELECT pg_advisory_xact_lock(1); ALTER TABLE accounts ADD UNIQUE (balance), ADD "+slowCheck, time.Second)
				f.Second.Run("SET statement_timeout = '20s'")
				f.Second.Run("BEGIN;" + statement)
				result := <-f.Second.Send("SELECT pg_advisory_xact_lock(1); COMMIT")
				f.Second.Run("ROLLBACK")
				require.NoError(t, waitForBuild())
				require.Equal(t, "COMMIT", result)
				f.Second.RequireResult(harness.CountUnfinished, "0")
			})
		})
	}
}
