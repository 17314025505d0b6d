package gateway_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

func TestHolderOfATableLockFindsRowsChangedSinceItsSnapshot(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE TABLE other (id int)")
		for _, change := range []string{"DELETE FROM accounts WHERE id = 1", "UPDATE accounts SET balance = 7 WHERE id = 1"} {
			for _, sql := range []string{
				"SELECT FROM accounts WHERE id = 1 FOR SHARE", "SELECT FROM accounts FOR UPDATE", "UPDATE accounts SET balance = 0",
				"DELETE FROM accounts WHERE id = 1", "INSERT INTO accounts VALUES (1, 7) ON CONFLICT DO NOTHING",
			} {
				f.second.run("INSERT INTO accounts VALUES (1, 100) ON CONFLICT (id) DO UPDATE SET balance = 100")
				f.first.run("BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK TABLE other; SELECT 1")
				f.second.run(change)
				f.first.requireResult("SELECT balance FROM accounts WHERE id = 2 FOR UPDATE", "100")
				f.first.requireError(sql, sqlerror.SerializationFailure)
				f.first.run("ROLLBACK")
			}
		}
	})
}

func TestHolderOfATableLockReadsItsIncrementAfterACollection(t *testing.T) {
	runWithShortRetention(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 5)")
		time.Sleep(collectionTime)
		f.first.run("BEGIN; LOCK TABLE counters; UPDATE counters SET n = n + 1 WHERE id = 1")
		f.first.requireResult("SELECT sum(n) FROM counters", "6")
	})
}

func TestPortalOfATableLockHolderReturnsTheNewestRow(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE other (id int)")
		f.first.run("BEGIN; LOCK TABLE other")
		f.first.listResponses(&pgproto3.Parse{Query: "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE"},
			&pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{})
		f.second.run("UPDATE accounts SET balance = balance + 50")
		f.first.run("SELECT 1")
		require.Equal(t, []string{"150", "SELECT 1"}, f.first.listResponses(&pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{}))
		f.first.run("COMMIT")
	})
}

func TestPortalOfATableLockHolderReturnsTheNewestVersionOfARowThatItHasLockedSince(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE other (id int)")
		f.first.run("BEGIN; LOCK TABLE other")
		f.first.listResponses(&pgproto3.Parse{Query: "SELECT balance FROM accounts ORDER BY id LIMIT 1 FOR UPDATE"},
			&pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{})
		f.second.run("UPDATE accounts SET balance = balance + 50")
		f.first.run("SELECT FROM accounts FOR UPDATE")
		require.Equal(t, []string{"150", "SELECT 1"}, f.first.listResponses(&pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{}))
		f.first.run("COMMIT")
	})
}

func TestTableLockHolderRewritesItsOwnRowsAtRepeatableRead(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		f.first.run("LOCK TABLE accounts; INSERT INTO accounts VALUES (9, 1); UPDATE accounts SET balance = balance * 2")
		f.first.run("UPDATE accounts SET balance = balance * 2; DELETE FROM accounts WHERE id = 1")
		f.first.requireResult("COMMIT; SELECT sum(balance) FROM accounts", "804")
	})
}

func TestUncommittedUniqueIndexLacksRowsDeletedSinceTheSnapshot(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("UPDATE accounts SET balance = id")
		f.first.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		f.second.run("DELETE FROM accounts WHERE id = 2")
		f.first.run("CREATE UNIQUE INDEX ON accounts (balance)")
		f.first.requireResult("INSERT INTO accounts VALUES (8, 1), (9, 2) ON CONFLICT DO NOTHING RETURNING id", "9")
		f.first.requireResult("COMMIT; SELECT id FROM accounts WHERE balance = 2", "9")
	})
}

func TestUpsertKeepsNoLockOfAKeyThatItHasNotInserted(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE TABLE codes (id int PRIMARY KEY, code int UNIQUE, n int); INSERT INTO codes VALUES (1, 11, 0), (2, 12, 0)")
		f.first.run("BEGIN; INSERT INTO codes VALUES (1, 12, 0) ON CONFLICT (code) DO UPDATE SET n = 1")
		f.second.run("UPDATE codes SET n = 2 WHERE id = 1")
		f.second.requireError("SELECT FROM codes WHERE id = 2 FOR UPDATE NOWAIT", sqlerror.LockNotAvailable)
	})
}

func TestWaiterKeepsNoLockOfADeletedRow(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		for _, sql := range []string{"SELECT FROM accounts WHERE id < 2 FOR UPDATE", "UPDATE accounts SET balance = 0 WHERE id < 2", "DELETE FROM accounts WHERE id = 1"} {
			f.first.run("BEGIN; DELETE FROM accounts WHERE id = 1")
			f.runBesideLockHolder("BEGIN; " + sql)
			require.Equal(t, "INSERT 0 1", f.first.send("INSERT INTO accounts VALUES (1, 100)").getResult(), sql)
			f.second.run("COMMIT")
		}
	})
}
