package isolation_test

import (
	"fmt"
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

func TestDeadlockOfAnImportWithAStagedCommitEndsInTime(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1510", "duration of the deadlock") {
		return
	}
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const importKeys = "SET tessel.staging_threshold = '64kB'; INSERT INTO entries SELECT id, repeat('x', 600) FROM %s id"
		f.First.Run("CREATE TABLE entries (id int PRIMARY KEY, padding text)")
		f.TransferTableLeader("entries", "store-1")
		f.First.Run("CALL tessel.split_at('entries', 8000)")
		f.TransferTableLeader("entries", "store-2")
		// With a delay, both leaders receive their prewrites before the refusal of one cancels the other.
		f.Network.SetDelay(func(_, _ string) time.Duration { return 200 * time.Microsecond })
		f.Second.Run("BEGIN; " + fmt.Sprintf(importKeys, "generate_series(9000, 12000)"))
		// The first rows stay buffered, so the commit prewrites the key 4000, and waits for the row lock of the key 9000.
		commit := f.First.Send(fmt.Sprintf(importKeys, "unnest(ARRAY[4000, 9000] || array(SELECT generate_series(1, 3000)))"))
		require.Equal(t, harness.WaitingResult, commit.GetResult())
		startTime := time.Now()
		result := <-f.Second.Send(fmt.Sprintf(importKeys, "generate_series(4000, 7000)"))
		duration := time.Since(startTime)
		f.Second.Run("ROLLBACK")
		require.Contains(t, []string{"INSERT 0 3001", "error 40P01"}, result)
		require.Equal(t, "INSERT 0 3002", <-commit)
		require.Less(t, duration, deadlockTimeout, "duration of the deadlock")
	})
}

func TestTableLockHolderChangesARowWithAStagedChange(t *testing.T) {
	if knownbug.ExpectFailure(t, "L36", `actual\s*: "error 40001"`) {
		return
	}
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE entries (id int PRIMARY KEY, amount int); INSERT INTO entries SELECT generate_series(1, 3000), 0")
		f.First.Run("SET tessel.staging_threshold = '1kB'; BEGIN; UPDATE entries SET amount = 1")
		migration := f.Second.Send("BEGIN; LOCK TABLE entries; UPDATE entries SET amount = 2 WHERE id = 2000 RETURNING gen_random_uuid() IS NULL; COMMIT")
		time.Sleep(5 * time.Second)
		f.First.Run("ROLLBACK")
		require.Equal(t, "COMMIT", <-migration)
	})
}

func TestBlockingPidsNameTheWriterThatAMigrationAwaits(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1513", `actual\s*: "\{\}"`) {
		return
	}
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		monitor := harness.Client{Conn: f.Connect("gateway-1"), T: t}
		f.First.Run("BEGIN; UPDATE accounts SET balance = 5 WHERE id = 1")
		migration := f.Second.Send(harness.AddNote)
		time.Sleep(500 * time.Millisecond)
		blockingPIDs := monitor.Run(fmt.Sprintf("SELECT pg_blocking_pids(%d)", f.Second.PgConn().PID()))
		require.Empty(t, migration, "the migration has not waited")
		f.First.Run("COMMIT")
		require.Equal(t, "ALTER TABLE", <-migration)
		require.Equal(t, fmt.Sprintf("{%d}", f.First.PgConn().PID()), blockingPIDs)
	})
}
