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

func TestSharedReadOfATableLockHolderFailsTheWriterThatItHasPassed(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE other (id int); CREATE TABLE cards (account_id bigint REFERENCES accounts)")
		for _, sql := range []string{
			harness.ReadBalance + " FOR SHARE", "INSERT INTO cards SELECT id FROM accounts WHERE id < 2 FOR KEY SHARE",
			"SET LOCAL tessel.staging_threshold = 1; INSERT INTO accounts SELECT i, 0 FROM generate_series(4, 50) i; INSERT INTO cards VALUES (1)",
		} {
			f.First.Run("DELETE FROM cards")
			f.First.Run("BEGIN; DELETE FROM accounts WHERE id = 1 RETURNING id")
			f.Second.Run("BEGIN; LOCK TABLE other; " + sql + "; COMMIT")
			require.Equal(t, "error 40001", <-f.First.Send("COMMIT"), sql)
		}
	})
}

func TestSharedReadOfATableLockHolderFailsNoOtherSharer(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE other (id int)")
		f.First.Run("BEGIN; " + harness.ReadBalance + " FOR SHARE; DELETE FROM accounts WHERE id = 2")
		f.Second.Run("BEGIN; LOCK TABLE other; " + harness.ReadBalance + " FOR SHARE")
		f.Second.Run("SAVEPOINT s; SELECT FROM accounts FOR SHARE; ROLLBACK TO s; COMMIT")
		f.First.RequireResult("COMMIT", "COMMIT")
	})
}

func TestSharedLockCommitsWithAChangeOfTheCatalog(t *testing.T) {
	const share = harness.ReadBalance + " FOR SHARE"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE other (id int); CREATE SEQUENCE numbers; CREATE TEMPORARY TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1)")
		for _, statements := range [][]string{
			{share, "CREATE TEMPORARY TABLE scratch (id int)"}, {share, "ALTER TABLE other ADD body text"}, {share, "LOCK TABLE other"},
			{share, "SELECT setval('numbers', 5)"}, {share, "TRUNCATE other"}, {"LOCK TABLE other", share}, {"CREATE TABLE copied AS " + share},
			{"CREATE TEMPORARY TABLE children (id int REFERENCES parents)", "INSERT INTO children VALUES (1)"},
			{share, "CREATE INDEX ON accounts (balance)", share}, {share, "ALTER TABLE accounts ALTER balance TYPE numeric", share},
			{share, "TRUNCATE accounts", "INSERT INTO accounts VALUES (1, 1)"}, {share, "DROP TABLE accounts"},
		} {
			f.First.Run("BEGIN")
			for _, sql := range statements {
				f.First.Run(sql)
			}
			require.Equal(t, "COMMIT", <-f.First.Send("COMMIT"), statements)
		}
	})
}

func TestTableLockHolderKeepsItsEarlierIncrement(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE other (id int)")
		f.First.Run("BEGIN; " + harness.AddToBalance)
		f.First.Run("LOCK TABLE other; SELECT FROM other")
		require.Equal(t, "UPDATE 1", f.RunBesideLockHolder(harness.AddToBalance))
		f.First.RequireResult(harness.ReadBalance, "102")
	})
}

func TestPortalOfATableLockHolderDoesNotTakeAnotherRowOfItsKey(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE other (id int)")
		for change, expected := range map[string]string{keyReuses[0]: "error 40001", resetMovedRow + ", (3, 7); " + harness.AddToBalance: "SELECT 0"} {
			f.First.Run(resetMovedRow)
			f.First.Run("BEGIN; LOCK TABLE other")
			f.First.ListResponses(&pgproto3.Parse{Query: "SELECT balance FROM accounts WHERE id < 2 FOR UPDATE"}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{})
			f.Second.Run(change)
			require.Equal(t, []string{expected}, f.First.ListResponses(&pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{}), change)
			f.First.Run("ROLLBACK")
		}
	})
}

func TestReferenceToALockedOrTruncatedTableFailsTheDeletionThatItHasPassed(t *testing.T) {
	const insertCard = "INSERT INTO cards VALUES (1)"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE other (id int); CREATE TABLE cards (account_id bigint REFERENCES accounts)")
		for _, sql := range []string{
			"LOCK TABLE accounts; " + insertCard,
			"LOCK TABLE other; SAVEPOINT s; LOCK TABLE accounts; ROLLBACK TO s; INSERT INTO cards SELECT id FROM accounts WHERE id < 2 FOR SHARE",
			"ALTER TABLE accounts RENAME TO renamed; " + insertCard + "; ALTER TABLE renamed RENAME TO accounts",
			"TRUNCATE accounts, cards; INSERT INTO accounts VALUES (1, 5); " + insertCard,
		} {
			f.First.Run("DELETE FROM cards")
			f.First.Run("BEGIN; DELETE FROM accounts WHERE id = 1 RETURNING id")
			f.Second.Run("BEGIN; " + sql + "; COMMIT")
			require.Contains(t, []string{"error 40001", "error 23503"}, <-f.First.Send("COMMIT"), sql)
			f.First.RequireResult("SELECT count(*) FROM cards JOIN accounts ON id = account_id", "1")
		}
	})
}
