package isolation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestWaitingStatementSkipsARowInsertedUnderTheKeyOfADeletedOne(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		third := harness.Client{Conn: f.Connect("gateway-1"), T: t}
		for sql, expected := range map[string]string{
			"DELETE FROM accounts":                           "DELETE 2",
			"UPDATE accounts SET balance = 0":                "UPDATE 2",
			"SELECT id FROM accounts ORDER BY id FOR UPDATE": "SELECT 2\n1\n2",
			"SELECT id FROM accounts ORDER BY id FOR SHARE":  "SELECT 2\n1\n2",
		} {
			f.First.Run("DELETE FROM accounts; INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100)")
			f.First.Run("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE")
			waiter := f.Second.Send("BEGIN; " + sql)
			require.Equal(t, harness.WaitingResult, waiter.GetResult(), sql)
			for _, change := range []string{"DELETE FROM accounts WHERE id = 3", "INSERT INTO accounts VALUES (3, 7)", "UPDATE accounts SET balance = 8 WHERE id > 1"} {
				third.Run(change)
			}
			f.First.Run("COMMIT")
			require.Equal(t, expected, waiter.GetResult(), sql)
			third.RequireResult("SELECT balance FROM accounts WHERE id = 3 FOR UPDATE", "8")
			f.Second.RequireResult("COMMIT; SELECT balance FROM accounts WHERE id = 3", "8")
		}
	})
}

func TestWaitingStatementSkipsARowThatOneTransactionHasReplaced(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for sql, expected := range map[string]string{
			"DELETE FROM accounts WHERE id < 2":                                              "DELETE 0",
			"SELECT id FROM accounts WHERE id < 2 FOR UPDATE":                                "SELECT 0",
			"WITH removed AS (DELETE FROM accounts WHERE id = 1 RETURNING id) TABLE removed": "SELECT 0",
		} {
			f.First.Run("BEGIN; DELETE FROM accounts WHERE id = 1; INSERT INTO accounts VALUES (1, 6); " + harness.AddToBalance)
			require.Equal(t, expected, f.RunBesideLockHolder(sql), sql)
			f.First.RequireResult(harness.ReadBalance, "7")
		}
	})
}

// Each change moves the row with the balance 5 away from the key 1, and then writes that key again.
var keyReuses = []string{
	"UPDATE accounts SET id = 11 WHERE id = 1; INSERT INTO accounts VALUES (1, 7)",
	"UPDATE accounts SET id = 11 WHERE id = 1; INSERT INTO accounts VALUES (1, 7); " + harness.AddToBalance,
	"UPDATE accounts SET id = 11 WHERE id = 1; INSERT INTO accounts VALUES (1, 7); DELETE FROM accounts WHERE id = 1",
	"UPDATE accounts SET id = 11 WHERE id = 1; INSERT INTO accounts VALUES (1, 7); SAVEPOINT s; DELETE FROM accounts WHERE id = 1; ROLLBACK TO s",
	"UPDATE accounts SET id = 3 - id",
	"INSERT INTO accounts VALUES (1, 0), (1, 7) ON CONFLICT (id) DO UPDATE SET id = 11",
	"SET LOCAL tessel.staging_threshold = 1; UPDATE accounts SET id = 3 - id",
	"SET LOCAL tessel.staging_threshold = 1; INSERT INTO accounts VALUES (1, 0), (1, 7) ON CONFLICT (id) DO UPDATE SET id = 11",
	"UPDATE accounts SET id = 11 WHERE id = 1; SET LOCAL tessel.staging_threshold = 1; INSERT INTO accounts SELECT id, 7 FROM unnest(ARRAY[20, 21, 1]) id",
}

const resetMovedRow = "DELETE FROM accounts; INSERT INTO accounts VALUES (1, 5), (2, 6)"

func TestWaitingStatementFindsAMovedRowWhoseKeyIsReused(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, change := range keyReuses {
			for sql, expected := range map[string]string{
				"UPDATE accounts SET balance = 0 WHERE balance = 5":         "UPDATE 1",
				"DELETE FROM accounts WHERE balance = 5":                    "DELETE 1",
				"SELECT balance FROM accounts WHERE balance = 5 FOR UPDATE": "SELECT 1\n5",
				"SELECT balance FROM accounts WHERE balance = 5 FOR SHARE":  "SELECT 1\n5",
			} {
				f.First.Run(resetMovedRow)
				f.First.Run("BEGIN; " + change)
				require.Equal(t, expected, f.RunBesideLockHolder(sql), "%s beside %s", sql, change)
			}
		}
	})
}

func TestMovedRowIsFoundAfterOtherTransactionsHaveUsedItsKey(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		third := harness.Client{Conn: f.Connect("gateway-1"), T: t}
		f.First.Run("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE")
		waiter := f.Second.Send("UPDATE accounts SET balance = 0")
		require.Equal(t, harness.WaitingResult, waiter.GetResult())
		for _, change := range []string{"UPDATE accounts SET id = 13 WHERE id = 3", "INSERT INTO accounts VALUES (3, 7)", "DELETE FROM accounts WHERE id = 3"} {
			third.Run(change)
		}
		f.First.Run("COMMIT")
		require.Equal(t, "UPDATE 3", waiter.GetResult())
	})
}

func TestDeletionOfAParentFindsAMovedChildWhoseKeyIsReused(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, action := range []string{"NO ACTION", "RESTRICT", "CASCADE", "SET NULL"} {
			f.First.Run("DROP TABLE IF EXISTS cards; INSERT INTO accounts VALUES (1, 100) ON CONFLICT DO NOTHING")
			f.First.Run("CREATE TABLE cards (id int PRIMARY KEY, account_id bigint REFERENCES accounts ON DELETE " + action + "); INSERT INTO cards VALUES (1, 1)")
			f.First.Run("BEGIN; UPDATE cards SET id = 2; INSERT INTO cards VALUES (1, 2)")
			require.Contains(t, []string{"error 23503", "DELETE 1"}, f.RunBesideLockHolder("DELETE FROM accounts WHERE id = 1"), action)
			f.First.RequireResult("SELECT count(*) FROM cards WHERE account_id NOT IN (SELECT id FROM accounts)", "0")
		}
	})
}

func TestWaitingStatementSkipsAllRowsOfAPartlyStagedReload(t *testing.T) {
	const insertRows = "INSERT INTO accounts SELECT id, 100 FROM generate_series(1, 5000) id"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("DELETE FROM accounts; " + insertRows)
		for sql, expected := range map[string]string{"UPDATE accounts SET balance = balance * 2": "UPDATE 0", "DELETE FROM accounts": "DELETE 0"} {
			f.First.Run("BEGIN; SET LOCAL tessel.staging_threshold = 1; DELETE FROM accounts WHERE id <= 4900")
			f.First.Run("SET LOCAL tessel.staging_threshold = '100MB'; DELETE FROM accounts; " + insertRows)
			require.Equal(t, expected, f.RunBesideLockHolder(sql), sql)
		}
		f.First.RequireResult("SELECT count(*), sum(balance) FROM accounts", "5000|500000")
	})
}
