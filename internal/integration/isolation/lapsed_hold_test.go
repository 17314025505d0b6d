package isolation_test

import (
	"testing"
	"time"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/timeouts"
)

// lapseHolds cuts the gateway of the first client off from the cluster, and runs sql through the second. It returns
// when that gateway's lease has ended and garbage collection has run.
func lapseHolds(f harness.Fixture, sql ...string) {
	f.Network.Partition([]string{"gateway-1"}, append(append(f.ListNames("meta"), f.ListNames("store")...), "gateway-2"))
	time.Sleep(timeouts.OrphanedLockLimit)
	for _, statement := range sql {
		f.Second.Run(statement)
	}
	time.Sleep(timeouts.GatewayLease + 4*harness.ShortRetention)
	f.Network.Heal()
	time.Sleep(timeouts.OrphanedLockLimit)
}

// K1008: a collected deletion passed for a row that the snapshot had never had.
func TestWriteAfterALapsedHoldFails(t *testing.T) {
	for _, sql := range []string{
		"UPDATE accounts SET balance = balance * 2 WHERE id = 1", "UPDATE accounts SET balance = balance + 1 WHERE id = 1",
		"DELETE FROM accounts WHERE id = 1", "INSERT INTO accounts VALUES (1, 5) ON CONFLICT DO NOTHING",
	} {
		t.Run(sql, func(t *testing.T) {
			harness.RunWithShortRetention(t, func(_ *testing.T, f harness.Fixture) {
				f.First.RequireResult("BEGIN ISOLATION LEVEL REPEATABLE READ; "+harness.ReadBalance, "100")
				lapseHolds(f, "DELETE FROM accounts")
				f.First.RequireError(sql, sqlerror.SnapshotTooOld)
			})
		})
	}
}

// The later sharer's version has the updated row, and garbage collection has removed the update itself.
func TestSharerWithALapsedHoldDoesNotCommitOverAnUpdate(t *testing.T) {
	harness.RunWithShortRetention(t, func(_ *testing.T, f harness.Fixture) {
		const shareSQL = "SELECT balance FROM accounts WHERE id = 1 FOR SHARE"
		f.First.RequireResult("BEGIN; "+shareSQL, "100")
		lapseHolds(f, "UPDATE accounts SET balance = 0 WHERE id = 1", "BEGIN; "+shareSQL+"; INSERT INTO accounts VALUES (4, 0); COMMIT")
		f.First.Run("INSERT INTO accounts VALUES (5, 100)")
		f.First.RequireError("COMMIT", sqlerror.SnapshotTooOld)
	})
}

// K1008: the stores had rolled the staging back and forgotten it.
func TestReadOfCollectedOwnStagingFails(t *testing.T) {
	for _, sql := range []string{"SELECT count(*) FROM accounts", "SELECT * FROM accounts WHERE id = 500", "UPDATE accounts SET balance = 1 WHERE id = 500"} {
		t.Run(sql, func(t *testing.T) {
			harness.RunWithShortRetention(t, func(_ *testing.T, f harness.Fixture) {
				f.First.Run("BEGIN; SET LOCAL tessel.staging_threshold = 1; INSERT INTO accounts SELECT id, 0 FROM generate_series(4, 1000) id")
				f.First.Run("SAVEPOINT imported; ROLLBACK TO imported") // This prevents a rerun, which would stage the rows again.
				lapseHolds(f)
				f.First.RequireError(sql, sqlerror.SerializationFailure)
			})
		})
	}
}
