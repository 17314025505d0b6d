package isolation_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestHolderOfATableLockFindsRowsChangedSinceItsSnapshot(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE other (id int)")
		for _, change := range []string{"DELETE FROM accounts WHERE id = 1", "UPDATE accounts SET balance = 7 WHERE id = 1"} {
			for _, sql := range []string{
				"SELECT FROM accounts WHERE id = 1 FOR SHARE", "SELECT FROM accounts FOR UPDATE", "UPDATE accounts SET balance = 0",
				"DELETE FROM accounts WHERE id = 1", "INSERT INTO accounts VALUES (1, 7) ON CONFLICT DO NOTHING",
			} {
				f.Second.Run("INSERT INTO accounts VALUES (1, 100) ON CONFLICT (id) DO UPDATE SET balance = 100")
				f.First.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK TABLE other; SELECT 1")
				f.Second.Run(change)
				f.First.RequireResult("SELECT balance FROM accounts WHERE id = 2 FOR UPDATE", "100")
				f.First.RequireError(sql, sqlerror.SerializationFailure)
				f.First.Run("ROLLBACK")
			}
		}
	})
}

func TestHolderOfATableLockReadsItsIncrementAfterACollection(t *testing.T) {
	harness.RunWithShortRetention(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 5)")
		time.Sleep(harness.CollectionTime)
		f.First.Run("BEGIN; LOCK TABLE counters; UPDATE counters SET n = n + 1 WHERE id = 1")
		f.First.RequireResult("SELECT sum(n) FROM counters", "6")
	})
}

func TestPortalOfATableLockHolderReturnsTheNewestRow(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE other (id int)")
		f.First.Run("BEGIN; LOCK TABLE other")
		f.First.ListResponses(&pgproto3.Parse{Query: "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE"},
			&pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{})
		f.Second.Run("UPDATE accounts SET balance = balance + 50")
		f.First.Run("SELECT 1")
		require.Equal(t, []string{"150", "SELECT 1"}, f.First.ListResponses(&pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{}))
		f.First.Run("COMMIT")
	})
}

func TestPortalOfATableLockHolderReturnsTheNewestVersionOfARowThatItHasLockedSince(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE other (id int)")
		f.First.Run("BEGIN; LOCK TABLE other")
		f.First.ListResponses(&pgproto3.Parse{Query: "SELECT balance FROM accounts ORDER BY id LIMIT 1 FOR UPDATE"},
			&pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{})
		f.Second.Run("UPDATE accounts SET balance = balance + 50")
		f.First.Run("SELECT FROM accounts FOR UPDATE")
		require.Equal(t, []string{"150", "SELECT 1"}, f.First.ListResponses(&pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{}))
		f.First.Run("COMMIT")
	})
}

func TestTableLockHolderRewritesItsOwnRowsAtRepeatableRead(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		f.First.Run("LOCK TABLE accounts; INSERT INTO accounts VALUES (9, 1); UPDATE accounts SET balance = balance * 2")
		f.First.Run("UPDATE accounts SET balance = balance * 2; DELETE FROM accounts WHERE id = 1")
		f.First.RequireResult("COMMIT; SELECT sum(balance) FROM accounts", "804")
	})
}

func TestUncommittedUniqueIndexLacksRowsDeletedSinceTheSnapshot(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("UPDATE accounts SET balance = id")
		f.First.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		f.Second.Run("DELETE FROM accounts WHERE id = 2")
		f.First.Run("CREATE UNIQUE INDEX ON accounts (balance)")
		f.First.RequireResult("INSERT INTO accounts VALUES (8, 1), (9, 2) ON CONFLICT DO NOTHING RETURNING id", "9")
		f.First.RequireResult("COMMIT; SELECT id FROM accounts WHERE balance = 2", "9")
	})
}

func TestUpsertKeepsNoLockOfAKeyThatItHasNotInserted(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE codes (id int PRIMARY KEY, code int UNIQUE, n int); INSERT INTO codes VALUES (1, 11, 0), (2, 12, 0)")
		f.First.Run("BEGIN; INSERT INTO codes VALUES (1, 12, 0) ON CONFLICT (code) DO UPDATE SET n = 1")
		f.Second.Run("UPDATE codes SET n = 2 WHERE id = 1")
		f.Second.RequireError("SELECT FROM codes WHERE id = 2 FOR UPDATE NOWAIT", sqlerror.LockNotAvailable)
	})
}

func TestWaiterKeepsNoLockOfADeletedRow(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, sql := range []string{"SELECT FROM accounts WHERE id < 2 FOR UPDATE", "UPDATE accounts SET balance = 0 WHERE id < 2", "DELETE FROM accounts WHERE id = 1"} {
			f.First.Run("BEGIN; DELETE FROM accounts WHERE id = 1")
			f.RunBesideLockHolder("BEGIN; " + sql)
			require.Equal(t, "INSERT 0 1", f.First.Send("INSERT INTO accounts VALUES (1, 100)").GetResult(), sql)
			f.Second.Run("COMMIT")
		}
	})
}
