package gateway_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

const sumBalances = "SELECT sum(balance) FROM accounts"

func TestEachStatementAtReadCommittedSeesAcknowledgedWrites(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.requireResult("BEGIN; "+sumBalances+"; DECLARE c CURSOR FOR "+sumBalances, "300")
		f.second.run(addToBalance + "; CREATE TABLE refunds (id int PRIMARY KEY); INSERT INTO refunds VALUES (1)")
		require.Equal(t, []string{"INSERT 0 0"},
			f.first.listResponses("INSERT INTO refunds SELECT 2 WHERE NOT EXISTS (SELECT FROM refunds)", &pgproto3.Sync{}))
		f.first.requireResult("UPDATE accounts SET balance = 0 WHERE id = 2; "+sumBalances+"; FETCH c", "201\n300")
		f.second.run("DELETE FROM accounts WHERE id = 3")
		f.first.requireResult("DELETE FROM accounts WHERE id = 3", "DELETE 0")
		require.Equal(t, []string{"", "SELECT 1", "102", "SELECT 1", "COMMIT"},
			f.runDuringSleep(addToBalance, newQuery("SELECT pg_sleep(1); "+sumBalances+"; COMMIT")))
	})
}

func TestStaleStatementsAtReadCommittedKeepTheirBound(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		time.Sleep(2 * time.Second)
		f.first.requireResult("SET tessel.max_staleness = '1s'; BEGIN READ ONLY; "+readBalance, "100")
		f.second.run(addToBalance)
		time.Sleep(2 * time.Second)
		f.first.requireResult(readBalance, "101")
	})
}

// As in PostgreSQL, a plain read protects a later write only at REPEATABLE READ.
func TestWriteAfterAPlainReadConflictsOnlyAtRepeatableRead(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		const write = "UPDATE accounts SET balance = 90 WHERE id = 1"
		f.first.requireResult("BEGIN ISOLATION LEVEL REPEATABLE READ; "+readBalance, "100")
		f.second.run(addToBalance)
		f.first.requireError(write, sqlerror.SerializationFailure)
		f.first.requireResult("ROLLBACK; BEGIN; "+readBalance, "101")
		f.second.run(addToBalance)
		f.first.run(write)
		f.first.requireResult("COMMIT; "+readBalance, "90")
	})
}

// The transfer's debit is on a row that the first transaction has written, so a merged result would show only its credit.
func TestQueryNeverMergesOwnWritesWithConflictingCommit(t *testing.T) {
	const transfer = "UPDATE accounts SET balance = balance - 30 WHERE id = 1; UPDATE accounts SET balance = balance + 30 WHERE id = 2"
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("BEGIN; " + doubleBalance)
		f.runPastRowLocks(transfer)
		f.first.requireResult(sumBalances+"; ROLLBACK", "370")

		for _, insertedCount := range []int{0, 3000} {
			f.first.run(fmt.Sprintf("BEGIN; INSERT INTO accounts SELECT -i, 0 FROM generate_series(1, %d) i; %s FOR UPDATE", insertedCount, readBalance))
			f.runPastRowLocks(transfer)
			f.first.requireError(sumBalances+" WHERE id > 0", sqlerror.SerializationFailure)
			f.first.run("ROLLBACK")
		}

		// The rerun cannot repeat the first tag, so no savepoint may lead to a commit without that update.
		f.first.requireResult("BEGIN; SAVEPOINT s; UPDATE accounts SET balance = 0 WHERE balance = 10; RELEASE s; SAVEPOINT s", "SAVEPOINT")
		f.runPastRowLocks(transfer)
		f.first.requireError(sumBalances, sqlerror.SerializationFailure)
		f.first.run("ROLLBACK TO s")
		f.first.requireError("COMMIT", sqlerror.SerializationFailure)
	})
}

func TestExistenceChecksAgreeWithLaterQueries(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, credit int); INSERT INTO users VALUES (1, 'ann', 0)")
		for _, c := range []struct{ concurrent, write, tag, email string }{
			{"DELETE FROM users", "INSERT INTO users VALUES (2, 'ann', 0)", "INSERT 0 1", "ann"},
			{"INSERT INTO users VALUES (3, 'bob', 0)", "UPDATE users SET credit = credit + 5 WHERE id = 3", "UPDATE 1", "bob"},
		} {
			f.first.run("BEGIN; INSERT INTO accounts VALUES (4, 0)")
			f.second.run(c.concurrent)
			time.Sleep(time.Second)
			f.first.requireResult(c.write, c.tag)
			f.first.requireResult("SELECT count(*) FROM users WHERE credit >= 0 AND lower(email) = '"+c.email+"'; ROLLBACK", "1")
		}
		f.first.run("BEGIN; INSERT INTO users VALUES (4, 'eve', 0)")
		f.runPastRowLocks("INSERT INTO users VALUES (5, 'eve', 0)")
		f.first.requireError("SELECT * FROM users", sqlerror.SerializationFailure)
	})
}

func TestRollbackToSavepointEndsPastAndStaleReads(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		for _, begin := range []string{"BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"} {
			f.first.run("UPDATE accounts SET balance = 100")
			past := f.first.run("SHOW tessel.last_commit_timestamp")
			f.second.run(addToBalance)
			f.first.requireResult(begin+"; SAVEPOINT s; SET LOCAL tessel.read_timestamp = "+past+"; "+readBalance, "100")
			f.first.requireResult("ROLLBACK TO s; "+readBalance+"; COMMIT", "101")

			f.first.requireResult(begin+"; SET LOCAL tessel.read_timestamp = "+past+"; SAVEPOINT s; SET LOCAL tessel.read_timestamp = ''; "+readBalance, "101")
			f.first.requireResult("ROLLBACK TO s; "+readBalance+"; COMMIT", "100")

			for _, end := range []string{"ROLLBACK TO s", "RELEASE s"} {
				f.first.run(begin + "; SET LOCAL tessel.max_staleness = '5s'; SAVEPOINT s; SET TRANSACTION READ ONLY; " + readBalance)
				f.first.requireResult(end+"; "+addToBalance+"; COMMIT", "COMMIT")
			}
		}
	})
}

func TestPortalReadsTheSnapshotOfItsBind(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		bind := func(name string) messageList {
			return listMessages(&pgproto3.Parse{Query: readBalance}, &pgproto3.Bind{DestinationPortal: name})
		}
		require.Equal(t, []string{"BEGIN", "UPDATE 1", "UPDATE 1", "200", "SELECT 1", "ROLLBACK"},
			f.first.listResponses("BEGIN", doubleBalance, bind("p"), doubleBalance, &pgproto3.Execute{Portal: "p"}, "ROLLBACK", &pgproto3.Sync{}))

		f.first.listResponses("BEGIN", bind("p"), &pgproto3.Sync{})
		f.second.run(addToBalance)
		require.Equal(t, []string{"100", "101", "SELECT 1"},
			f.first.listResponses(&pgproto3.Execute{Portal: "p", MaxRows: 1}, readBalance, &pgproto3.Sync{}))
	})
}

func TestAcceptedPastReadKeepsItsSnapshot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const retention = 4 * time.Second
		f := startFixture(t, testcluster.Options{MetaCount: 1, Retention: retention})
		f.first.run(accountsSchema)
		time.Sleep(2 * retention)
		acceptedCount := 0
		// The iterations start at different offsets from the heartbeats and the rounds of garbage collection.
		for range 25 {
			f.second.run(addToBalance)
			f.first.run(fmt.Sprintf("SET tessel.read_timestamp = '%s'", f.second.run("SELECT now() - interval '3.94 s'")))
			responses := f.first.listResponses(newQuery("BEGIN; " + readBalance))
			if responses[1] != "error 72000" {
				acceptedCount++
				time.Sleep(2 * time.Second)
				f.first.requireResult(readBalance, responses[1])
			}
			f.first.run("ROLLBACK; RESET tessel.read_timestamp")
			time.Sleep(1130 * time.Millisecond)
		}
		require.Positive(t, acceptedCount)
	})
}

func TestRestoreIsRefusedInReadOnlySession(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		f := volume.startCluster(t, 1)
		f.first.run(accountsSchema)
		f.first.run(createBackup)
		f.first.run("DROP TABLE accounts")
		for _, setting := range []string{"default_transaction_read_only = on", "tessel.read_timestamp = " + f.first.run("SHOW tessel.last_commit_timestamp")} {
			f.first.run("SET " + setting)
			f.first.requireError(restoreBackup, sqlerror.ReadOnlySQLTransaction)
			f.first.run("RESET ALL")
		}
		f.first.requireResult(countTables, "0")
		f.first.run(restoreBackup)
		f.first.requireResult(sumBalances, "300")
	})
}

func TestBackupSavesTheStateAtTheReadTimestamp(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		source, target := volume.startCluster(t, 1), volume.startCluster(t, 1)
		source.first.run(accountsSchema)
		past := source.first.run("SHOW tessel.last_commit_timestamp")
		source.first.run("DELETE FROM accounts; CREATE TABLE later (id int)")
		source.first.run("SET tessel.read_timestamp = " + past + "; " + createBackup)
		target.first.run(restoreBackup)
		target.first.requireResult(sumBalances+"; "+countTables, "300\n1")
	})
}

func TestLargeTransactionNeverReadsTwoRowsWithOneUniqueValue(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, credit int)")
		f.first.run("BEGIN; INSERT INTO users SELECT -i FROM generate_series(1, 2000) i; INSERT INTO users VALUES (1, 'eve')")
		f.runPastRowLocks("INSERT INTO users VALUES (2, 'eve')")
		require.NotContains(t, f.first.listResponses(newQuery("SELECT * FROM users WHERE id > 0")), "SELECT 2", "the query returned both rows")
	})
}
