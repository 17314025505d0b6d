package ddl_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestChangeThatBeganOnAnEmptyCatalogIsNoticed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
		f.First.Run("BEGIN; SELECT count(*) FROM pg_tables")
		f.Second.Run("CREATE VIEW rates AS SELECT 1 AS rate")
		f.Second.Run("BEGIN; CREATE TABLE fees (fee int)")
		f.First.Run("CREATE OR REPLACE VIEW rates AS SELECT 2 AS rate; COMMIT")
		f.Second.RequireResult("SELECT rate FROM rates", "2")
	})
}

func TestInsertConflictsWithARestartingTruncate(t *testing.T) {
	const insert = "INSERT INTO orders (amount) VALUES (7)"
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		beginBefore := func(change string) {
			f.First.Run("ROLLBACK; DROP TABLE IF EXISTS orders; CREATE TABLE orders (id serial PRIMARY KEY, amount int);" + insert)
			f.First.Run("BEGIN ISOLATION LEVEL REPEATABLE READ;" + harness.ReadBalance)
			f.Second.Run(change)
		}
		for _, write := range []string{insert, insert + " ON CONFLICT DO NOTHING", "SELECT nextval('orders_id_seq'); INSERT INTO orders VALUES (1, 7)"} {
			beginBefore("TRUNCATE orders RESTART IDENTITY")
			f.First.RequireError(write, sqlerror.SerializationFailure)
		}
		beginBefore("TRUNCATE orders RESTART IDENTITY")
		f.First.RequireResult("UPDATE accounts SET balance = nextval('orders_id_seq') WHERE id = 1 RETURNING balance", "1")
		f.First.Run("COMMIT")
		beginBefore("SELECT setval('orders_id_seq', 500)")
		f.First.RequireResult(insert+" RETURNING id", "501")
		f.First.Run("COMMIT")
	})
}

func TestMigrationDoesNotFailWithTheErrorOfAWritersRow(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, statements := range [][]string{
			{"ALTER TABLE balances ADD note int", "DELETE FROM balances", fillBalances},
			{addFee, backfillFee, "INSERT INTO versions SELECT fee FROM entries"},
			{addFee + " DEFAULT 0", backfillFee, "INSERT INTO versions SELECT 1000 / fee FROM entries"},
		} {
			requireSerialResults(f, statements, ledgerWrites[1])
		}
		f.First.Run(migrationSchema)
		f.First.Run("BEGIN;" + addFee + ";" + backfillFee)
		waitForWrite := f.Second.SendAndSleep(insertEntry, time.Second)
		f.First.RequireError("INSERT INTO versions VALUES (1)", sqlerror.UniqueViolation)
		require.NoError(t, waitForWrite())
	})
}

func TestRebuildInOneQueryLosesNoUnmatchedUpdate(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) { requireRebuildKeepsUnmatchedUpdate(f, true) })
}

func TestRebuildInABlockLosesNoUnmatchedUpdate(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) { requireRebuildKeepsUnmatchedUpdate(f, false) })
}

// requireRebuildKeepsUnmatchedUpdate commits a payment to an account whose balance only the rebuild creates.
func requireRebuildKeepsUnmatchedUpdate(f harness.Fixture, isOneQuery bool) {
	const write = "INSERT INTO entries VALUES (4, 3, 50); UPDATE balances SET balance = balance + 50 WHERE account = 3"
	statements := []string{"INSERT INTO entries VALUES (3, 3, 300)", "TRUNCATE balances", fillBalances}
	for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		migrationErr, writeErr := runInterleaved(f, statements, len(statements), write, isolation, isOneQuery)
		require.NoError(f.First.T, errors.Join(migrationErr, writeErr))
		require.Equal(f.First.T, "350", f.First.Run("SELECT balance FROM balances WHERE account = 3"), "the rebuild has lost the payment")
	}
}

func TestBackfillAfterAQueryOfAnIdleTableCommits(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		for _, query := range []string{"SELECT * FROM versions", "UPDATE versions SET label = 'standard'"} {
			statements := []string{"SELECT * FROM versions", "ALTER TABLE versions ADD label text", query, addFee, backfillFee}
			requireSerialResults(f, statements, ledgerWrites[0])
		}
		requireSerialResults(f, []string{addFee, "CREATE TABLE archive AS TABLE balances", backfillFee}, ledgerWrites[0])
	})
}

// The writer follows the migration, so the backfill lacks its row.
func TestChangeOfAnIdleTableCausesNoRerunOfABackfill(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, change := range []string{
			"DROP TABLE balances", "ALTER TABLE balances RENAME TO old_balances", "ALTER TABLE balances ADD created timestamptz DEFAULT now()",
		} {
			requireInterleavedCommits(f, []string{addFee, backfillFee, change}, 3, insertEntry, true)
			require.Equal(t, "3", f.First.Run("SELECT id FROM entries WHERE fee IS NULL"), "the backfill was rerun beside %s", change)
		}
	})
}

func TestBackfillAndRebuildInOneQueryLoseNoUnmatchedUpdate(t *testing.T) {
	const write = insertEntry + "; UPDATE balances SET balance = balance + 50 WHERE account = 3"
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		for _, change := range []string{"TRUNCATE balances", "DROP TABLE balances;" + createBalances} {
			statements := []string{addFee, backfillFee, change, "INSERT INTO balances VALUES (3, 0)"}
			requireInterleavedCommits(f, statements, len(statements), write, true)
			f.First.RequireResult("SELECT balance FROM balances WHERE account = 3", "50")
		}
	})
}

// The query of versions prevents a rerun, as that of a migration tool does.
func TestHarmlessMigrationsCommitBesideAnInsert(t *testing.T) {
	const countEntries = "SELECT count(*) FROM entries"
	for index, statements := range [][]string{
		{addFee, "SAVEPOINT s", "UPDATE entries SET amount = 1 WHERE id = 1", "ROLLBACK TO s", backfillFee},
		{addFee, "SAVEPOINT s", backfillFee, "ROLLBACK TO s", backfillFee},
		{"SAVEPOINT s", addFee, "ROLLBACK TO s", "UPDATE entries SET amount = 1 WHERE amount = 100", "CREATE INDEX ON entries (amount)"},
		{addFee + " DEFAULT 0", "ALTER TABLE entries ALTER fee DROP DEFAULT", countEntries},
		{addFee, backfillFee, countEntries},
		{countEntries, "ALTER TABLE balances ALTER balance SET DEFAULT 1"},
		{addFee, backfillFee, "ALTER TABLE balances ALTER balance SET DEFAULT 1"},
		{addFee, backfillFee, "INSERT INTO versions SELECT id + 10 FROM old_balances"},
		{addFee, "UPDATE entries SET fee = 1 WHERE id IN (1, 2)", "UPDATE entries SET fee = fee + 1 WHERE id IN (1, 2)"},
		{addFee, "SELECT * FROM entries WHERE id = 1", "UPDATE entries SET fee = 1 WHERE id = 1", "SELECT * FROM entries WHERE id = 2", "UPDATE entries SET fee = 1 WHERE id = 2"},
	} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				statements = slices.Concat([]string{"SELECT * FROM versions"}, statements, []string{updateVersion})
				for position := 1; position <= len(statements); position++ {
					f.First.Run(migrationSchema + "; CREATE TABLE old_balances AS TABLE versions")
					f.First.Run("BEGIN;" + strings.Join(statements[:position], ";"))
					waitForWrite := f.Second.SendAndSleep(ledgerWrites[0], 50*time.Millisecond)
					require.NoError(t, f.First.SendAndSleep(strings.Join(statements[position:], ";")+"; COMMIT", 0)(), "after %d statements", position)
					require.NoError(t, waitForWrite())
					f.Second.RequireResult("SELECT sum(amount) - 50, (SELECT sum(balance) FROM balances) FROM entries WHERE id = 3", "0|350")
				}
			})
		})
	}
}

func TestUpdateOfAnotherRangeCommitsBesideAnInsert(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		statements := []string{"SELECT * FROM versions", addFee, "UPDATE entries SET amount = 0 WHERE id BETWEEN 1 AND 2"}
		require.NoError(t, errors.Join(runInterleaved(f, statements, len(statements), insertEntry, "REPEATABLE READ", false)))
	})
}

func TestBackfillAndSwapInOneQueryLoseNoUnmatchedUpdate(t *testing.T) {
	const write = insertEntry + "; UPDATE balances SET balance = balance + 50 WHERE account = 3"
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE new_balances (account int PRIMARY KEY, balance bigint); INSERT INTO new_balances VALUES (3, 0)")
		statements := []string{addFee, backfillFee, "ALTER TABLE balances RENAME TO old_balances", "ALTER TABLE new_balances RENAME TO balances"}
		requireInterleavedCommits(f, statements, len(statements), write, true)
		f.First.RequireResult("SELECT balance FROM balances WHERE account = 3", "50")
	})
}

func TestBackfillWithAnUnrelatedStatementCommitsBesideAnInsert(t *testing.T) {
	const firstBatch, secondBatch = backfillFee + " WHERE id BETWEEN 0 AND 1", backfillFee + " WHERE id BETWEEN 2 AND 2"
	for name, parts := range map[string][2]string{
		"count":           {addFee + ";" + firstBatch, secondBatch + "; SELECT count(*) FROM entries"},
		"maximum":         {"SELECT max(id) FROM entries;" + addFee + ";" + firstBatch, secondBatch},
		"undone_backfill": {addFee + "; SAVEPOINT s;" + backfillFee + "; ROLLBACK TO s;" + firstBatch, secondBatch},
		"second_table":    {addFee + ";" + backfillFee, "ALTER TABLE balances ADD note int; INSERT INTO balances VALUES (9, 0)"},
	} {
		t.Run(name, func(t *testing.T) {
			harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
				const write = "INSERT INTO entries (id, account, amount) VALUES (100, 1, 50)"
				requireInterleavedCommits(f, []string{"SELECT * FROM versions", parts[0], parts[1]}, 2, write, false)
			})
		})
	}
}

func TestErrorInASavepointKeepsItsCodeBesideAnInsert(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(migrationSchema)
		f.First.Run("BEGIN; SELECT * FROM versions;" + addFee + ";" + backfillFee + "; SAVEPOINT s")
		waitForWrite := f.Second.SendAndSleep(insertEntry, time.Second)
		f.First.RequireError("INSERT INTO entries VALUES (1, 1, 1)", sqlerror.UniqueViolation)
		f.First.Run("ROLLBACK TO s; COMMIT")
		require.NoError(t, waitForWrite())
	})
}

// In each case, the migration's result depends on the absence of the row that the writer inserts between the two parts.
func TestMigrationPrecedesAnInsertThatItHasNotSeen(t *testing.T) {
	const clearAmounts = "UPDATE entries SET amount = NULL"
	for index, parts := range [][2]string{
		{addFee + "; SELECT * FROM entries; UPDATE entries SET fee = 10 WHERE id = 1", clearAmounts},
		{addFee + "; SELECT * FROM entries", clearAmounts},
		{addFee + "; SAVEPOINT s; UPDATE entries SET fee = 1 RETURNING amount; ROLLBACK TO s", clearAmounts},
		{addFee + ";" + backfillFee + "; SAVEPOINT s; ROLLBACK TO s", clearAmounts},
		{addFee + "; UPDATE entries SET fee = amount WHERE id IN (1, 3)", clearAmounts + " WHERE id IN (1, 3)"},
		{addFee + "; UPDATE entries SET fee = amount WHERE id IN (1, 3); UPDATE entries SET amount = 0 WHERE id = 1", ""},
		{addFee + "; UPDATE entries SET amount = 0 WHERE id = 1; UPDATE entries SET fee = amount WHERE id = 3", ""},
		{addFee + "; UPDATE entries SET amount = 0 WHERE id BETWEEN 2 AND 5", ""},
		{addFee + "; SELECT * FROM entries WHERE id = 3; UPDATE entries SET amount = 0 WHERE id = 1", ""},
		{"ALTER TABLE entries ADD note int; UPDATE versions SET id = (SELECT sum(amount) FROM entries); ALTER TABLE balances DROP balance", ""},
	} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
				requireSerialResults(f, parts[:], ledgerWrites[0])
			})
		})
	}
}

func TestWriterDoesNotMissBothABackfillAndASetting(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		requireSerialResults(f, []string{addFee, backfillFee, updateVersion}, "INSERT INTO entries (id, account, amount) SELECT 3, 1, 50 * id FROM versions")
	})
}
