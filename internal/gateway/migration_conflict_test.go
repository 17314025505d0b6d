package gateway_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestChangeThatBeganOnAnEmptyCatalogIsNoticed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1})
		f.first.run("BEGIN; SELECT count(*) FROM pg_tables")
		f.second.run("CREATE VIEW rates AS SELECT 1 AS rate")
		f.second.run("BEGIN; CREATE TABLE fees (fee int)")
		f.first.run("CREATE OR REPLACE VIEW rates AS SELECT 2 AS rate; COMMIT")
		f.second.requireResult("SELECT rate FROM rates", "2")
	})
}

func TestInsertConflictsWithARestartingTruncate(t *testing.T) {
	const insert = "INSERT INTO orders (amount) VALUES (7)"
	runOnCluster(t, func(_ *testing.T, f fixture) {
		beginBefore := func(change string) {
			f.first.run("ROLLBACK; DROP TABLE IF EXISTS orders; CREATE TABLE orders (id serial PRIMARY KEY, amount int);" + insert)
			f.first.run("BEGIN ISOLATION LEVEL REPEATABLE READ;" + readBalance)
			f.second.run(change)
		}
		for _, write := range []string{insert, insert + " ON CONFLICT DO NOTHING", "SELECT nextval('orders_id_seq'); INSERT INTO orders VALUES (1, 7)"} {
			beginBefore("TRUNCATE orders RESTART IDENTITY")
			f.first.requireError(write, sqlerror.SerializationFailure)
		}
		beginBefore("TRUNCATE orders RESTART IDENTITY")
		f.first.requireResult("UPDATE accounts SET balance = nextval('orders_id_seq') WHERE id = 1 RETURNING balance", "1")
		f.first.run("COMMIT")
		beginBefore("SELECT setval('orders_id_seq', 500)")
		f.first.requireResult(insert+" RETURNING id", "501")
		f.first.run("COMMIT")
	})
}

func TestMigrationDoesNotFailWithTheErrorOfAWritersRow(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		for _, statements := range [][]string{
			{"ALTER TABLE balances ADD note int", "DELETE FROM balances", fillBalances},
			{addFee, backfillFee, "INSERT INTO versions SELECT fee FROM entries"},
			{addFee + " DEFAULT 0", backfillFee, "INSERT INTO versions SELECT 1000 / fee FROM entries"},
		} {
			f.requireSerialResults(statements, ledgerWrites[1], true)
		}
		f.first.run(migrationSchema)
		f.first.run("BEGIN;" + addFee + ";" + backfillFee)
		f.second.run(insertEntry)
		f.first.requireError("INSERT INTO versions VALUES (1)", sqlerror.UniqueViolation)
	})
}

func TestRebuildInOneQueryLosesNoUnmatchedUpdate(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) { f.requireRebuildKeepsUnmatchedUpdate(true) })
}

func TestRebuildInABlockLosesNoUnmatchedUpdate(t *testing.T) {
	if knownbug.ExpectFailure(t, "K332", "the rebuild has lost the payment") {
		return
	}
	runOnCluster(t, func(_ *testing.T, f fixture) { f.requireRebuildKeepsUnmatchedUpdate(false) })
}

// requireRebuildKeepsUnmatchedUpdate commits a payment to an account whose balance only the rebuild creates.
func (f fixture) requireRebuildKeepsUnmatchedUpdate(isOneQuery bool) {
	const write = "INSERT INTO entries VALUES (4, 3, 50); UPDATE balances SET balance = balance + 50 WHERE account = 3"
	statements := []string{"INSERT INTO entries VALUES (3, 3, 300)", "TRUNCATE balances", fillBalances}
	for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		err := f.runInterleaved(statements, len(statements), write, isolation, isOneQuery)
		if isOneQuery || getCode(err) != sqlerror.SerializationFailure {
			require.NoError(f.first.t, err)
			require.Equal(f.first.t, "350", f.first.run("SELECT balance FROM balances WHERE account = 3"), "the rebuild has lost the payment")
		}
	}
}

func TestBackfillAfterAQueryOfAnIdleTableCommits(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		for _, query := range []string{"SELECT * FROM versions", "UPDATE versions SET label = 'standard'"} {
			statements := []string{"SELECT * FROM versions", "ALTER TABLE versions ADD label text", query, addFee, backfillFee}
			f.requireSerialResults(statements, ledgerWrites[0], false)
		}
		// The writer changes the queried table too, so the two queries have no common state.
		f.requireSerialResults([]string{addFee, "CREATE TABLE archive AS TABLE balances", backfillFee}, ledgerWrites[0], true)
	})
}

func TestUpdateOfAnotherChangedTableBlocksNoWriterOfABuild(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE currencies (name text); INSERT INTO currencies VALUES ('eur')")
		waitForBuild := f.first.sendAndSleep("ALTER TABLE currencies ADD symbol text; UPDATE currencies SET name = upper(name); ALTER TABLE accounts ADD "+slowCheck, time.Second)
		startTime := time.Now()
		f.second.run("INSERT INTO accounts (id, balance) VALUES (4, 4)")
		writeDuration := time.Since(startTime)
		f.second.run("INSERT INTO currencies VALUES ('usd')")
		require.NoError(t, waitForBuild())
		require.Less(t, writeDuration, time.Second, "the writer waited for the build")
		f.second.requireResult("SELECT name FROM currencies ORDER BY 1", "EUR\nUSD")
	})
}
