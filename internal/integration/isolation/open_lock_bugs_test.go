package isolation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
	"tessel/internal/timeouts"
)

func TestStalledGatewayKeepsTheKeyThatItHasReturned(t *testing.T) {
	if knownbug.ExpectFailure(t, "L8", `actual\s*: "INSERT 0 1`) {
		return
	}
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.RequireResult("BEGIN; "+formatKeyClaim(10), "10")
		f.Pause("gateway-1")
		defer f.Resume("gateway-1")
		second := f.Second.Send(formatKeyClaim(10))
		time.Sleep(2 * timeouts.RowLockLease)
		require.Equal(t, harness.WaitingResult, second.GetResult())
	})
}

func TestMigrationWaitsForAWriterThatCannotBeRerun(t *testing.T) {
	if knownbug.ExpectFailure(t, "L31", `actual\s*: "error 40001"`) {
		return
	}
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; UPDATE accounts SET balance = 5 WHERE id = 1 RETURNING gen_random_uuid()")
		migration := f.Second.Send(harness.AddNote)
		time.Sleep(2 * time.Second)
		require.Equal(t, "COMMIT", <-f.First.Send("COMMIT"))
		require.Equal(t, "ALTER TABLE", <-migration)
	})
}

func TestWaiterFollowsARowToItsNewPrimaryKey(t *testing.T) {
	if knownbug.ExpectFailure(t, "L36", `actual\s*: "error 40001"`) {
		return
	}
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; UPDATE accounts SET id = 9 WHERE id = 1")
		f.Second.Run("BEGIN; SELECT count(*) FROM accounts")
		require.Equal(t, "UPDATE 3", f.RunBesideLockHolder("UPDATE accounts SET balance = 2 * balance"))
	})
}
