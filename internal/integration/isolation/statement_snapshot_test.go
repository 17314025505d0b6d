package isolation_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestEachStatementAtReadCommittedSeesAcknowledgedWrites(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.RequireResult("BEGIN; "+harness.SumBalances+"; DECLARE c CURSOR FOR "+harness.SumBalances, "300")
		f.Second.Run(harness.AddToBalance + "; CREATE TABLE refunds (id int PRIMARY KEY); INSERT INTO refunds VALUES (1)")
		require.Equal(t, []string{"INSERT 0 0"},
			f.First.ListResponses("INSERT INTO refunds SELECT 2 WHERE NOT EXISTS (SELECT FROM refunds)", &pgproto3.Sync{}))
		f.First.RequireResult("UPDATE accounts SET balance = 0 WHERE id = 2; "+harness.SumBalances+"; FETCH c", "201\n300")
		f.Second.Run("DELETE FROM accounts WHERE id = 3")
		f.First.RequireResult("DELETE FROM accounts WHERE id = 3", "DELETE 0")
		require.Equal(t, []string{"", "SELECT 1", "102", "SELECT 1", "COMMIT"},
			runDuringSleep(f, harness.AddToBalance, harness.NewQuery("SELECT pg_sleep(1); "+harness.SumBalances+"; COMMIT")))
	})
}

func TestStaleStatementsAtReadCommittedKeepTheirBound(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		time.Sleep(2 * time.Second)
		f.First.RequireResult("SET tessel.max_staleness = '1s'; BEGIN READ ONLY; "+harness.ReadBalance, "100")
		f.Second.Run(harness.AddToBalance)
		time.Sleep(2 * time.Second)
		f.First.RequireResult(harness.ReadBalance, "101")
	})
}

// As in PostgreSQL, a plain read protects a later write only at REPEATABLE READ.
func TestWriteAfterAPlainReadConflictsOnlyAtRepeatableRead(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		const write = "UPDATE accounts SET balance = 90 WHERE id = 1"
		f.First.RequireResult("BEGIN ISOLATION LEVEL REPEATABLE READ; "+harness.ReadBalance, "100")
		f.Second.Run(harness.AddToBalance)
		f.First.RequireError(write, sqlerror.SerializationFailure)
		f.First.RequireResult("ROLLBACK; BEGIN; "+harness.ReadBalance, "101")
		f.Second.Run(harness.AddToBalance)
		f.First.Run(write)
		f.First.RequireResult("COMMIT; "+harness.ReadBalance, "90")
	})
}

// The transfer's debit is on a row that the first transaction has written, so a merged result would show only its credit.
func TestQueryNeverMergesOwnWritesWithConflictingCommit(t *testing.T) {
	const transfer = "UPDATE accounts SET balance = balance - 30 WHERE id = 1; UPDATE accounts SET balance = balance + 30 WHERE id = 2"
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; " + harness.DoubleBalance)
		f.RunPastRowLocks(transfer)
		f.First.RequireResult(harness.SumBalances+"; ROLLBACK", "370")

		for _, insertedCount := range []int{0, 3000} {
			f.First.Run(fmt.Sprintf("BEGIN; INSERT INTO accounts SELECT -i, 0 FROM generate_series(1, %d) i; %s FOR UPDATE", insertedCount, harness.ReadBalance))
			f.RunPastRowLocks(transfer)
			f.First.RequireError(harness.SumBalances+" WHERE id > 0", sqlerror.SerializationFailure)
			f.First.Run("ROLLBACK")
		}

		// The rerun cannot repeat the first tag, so no savepoint may lead to a commit without that update.
		f.First.RequireResult("BEGIN; SAVEPOINT s; UPDATE accounts SET balance = 0 WHERE balance = 10; RELEASE s; SAVEPOINT s", "SAVEPOINT")
		f.RunPastRowLocks(transfer)
		f.First.RequireError(harness.SumBalances, sqlerror.SerializationFailure)
		f.First.Run("ROLLBACK TO s")
		f.First.RequireError("COMMIT", sqlerror.SerializationFailure)
	})
}

func TestExistenceChecksAgreeWithLaterQueries(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, credit int); INSERT INTO users VALUES (1, 'ann', 0)")
		for _, c := range []struct{ concurrent, write, tag, email string }{
			{"DELETE FROM users", "INSERT INTO users VALUES (2, 'ann', 0)", "INSERT 0 1", "ann"},
			{"INSERT INTO users VALUES (3, 'bob', 0)", "UPDATE users SET credit = credit + 5 WHERE id = 3", "UPDATE 1", "bob"},
		} {
			f.First.Run("BEGIN; INSERT INTO accounts VALUES (4, 0)")
			f.Second.Run(c.concurrent)
			time.Sleep(time.Second)
			f.First.RequireResult(c.write, c.tag)
			f.First.RequireResult("SELECT count(*) FROM users WHERE credit >= 0 AND lower(email) = '"+c.email+"'; ROLLBACK", "1")
		}
		f.First.Run("BEGIN; INSERT INTO users VALUES (4, 'eve', 0)")
		f.RunPastRowLocks("INSERT INTO users VALUES (5, 'eve', 0)")
		f.First.RequireError("SELECT * FROM users", sqlerror.SerializationFailure)
	})
}

func TestRollbackToSavepointEndsPastAndStaleReads(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		for _, begin := range []string{"BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"} {
			f.First.Run("UPDATE accounts SET balance = 100")
			past := f.First.Run("SHOW tessel.last_commit_timestamp")
			f.Second.Run(harness.AddToBalance)
			f.First.RequireResult(begin+"; SAVEPOINT s; SET LOCAL tessel.read_timestamp = "+past+"; "+harness.ReadBalance, "100")
			f.First.RequireResult("ROLLBACK TO s; "+harness.ReadBalance+"; COMMIT", "101")

			f.First.RequireResult(begin+"; SET LOCAL tessel.read_timestamp = "+past+"; SAVEPOINT s; SET LOCAL tessel.read_timestamp = ''; "+harness.ReadBalance, "101")
			f.First.RequireResult("ROLLBACK TO s; "+harness.ReadBalance+"; COMMIT", "100")

			for _, end := range []string{"ROLLBACK TO s", "RELEASE s"} {
				f.First.Run(begin + "; SET LOCAL tessel.max_staleness = '5s'; SAVEPOINT s; SET TRANSACTION READ ONLY; " + harness.ReadBalance)
				f.First.RequireResult(end+"; "+harness.AddToBalance+"; COMMIT", "COMMIT")
			}
		}
	})
}

func TestPortalReadsTheSnapshotOfItsBind(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		bind := func(name string) harness.MessageList {
			return harness.ListMessages(&pgproto3.Parse{Query: harness.ReadBalance}, &pgproto3.Bind{DestinationPortal: name})
		}
		require.Equal(t, []string{"BEGIN", "UPDATE 1", "UPDATE 1", "200", "SELECT 1", "ROLLBACK"},
			f.First.ListResponses("BEGIN", harness.DoubleBalance, bind("p"), harness.DoubleBalance, &pgproto3.Execute{Portal: "p"}, "ROLLBACK", &pgproto3.Sync{}))

		f.First.ListResponses("BEGIN", bind("p"), &pgproto3.Sync{})
		f.Second.Run(harness.AddToBalance)
		require.Equal(t, []string{"100", "101", "SELECT 1"},
			f.First.ListResponses(&pgproto3.Execute{Portal: "p", MaxRows: 1}, harness.ReadBalance, &pgproto3.Sync{}))
	})
}

func TestAcceptedPastReadKeepsItsSnapshot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const retention = 4 * time.Second
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, Retention: retention})
		f.First.Run(harness.AccountsSchema)
		time.Sleep(2 * retention)
		acceptedCount := 0
		// The iterations start at different offsets from the heartbeats and the rounds of garbage collection.
		for range 25 {
			f.Second.Run(harness.AddToBalance)
			f.First.Run(fmt.Sprintf("SET tessel.read_timestamp = '%s'", f.Second.Run("SELECT now() - interval '3.94 s'")))
			responses := f.First.ListResponses(harness.NewQuery("BEGIN; " + harness.ReadBalance))
			if responses[1] != "error 72000" {
				acceptedCount++
				time.Sleep(2 * time.Second)
				f.First.RequireResult(harness.ReadBalance, responses[1])
			}
			f.First.Run("ROLLBACK; RESET tessel.read_timestamp")
			time.Sleep(1130 * time.Millisecond)
		}
		require.Positive(t, acceptedCount)
	})
}

func TestRestoreIsRefusedInReadOnlySession(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := volume.StartCluster(t, 1)
		f.First.Run(harness.AccountsSchema)
		f.First.Run(harness.CreateBackup)
		f.First.Run("DROP TABLE accounts")
		for _, setting := range []string{"default_transaction_read_only = on", "tessel.read_timestamp = " + f.First.Run("SHOW tessel.last_commit_timestamp")} {
			f.First.Run("SET " + setting)
			f.First.RequireError(harness.RestoreBackup, sqlerror.ReadOnlySQLTransaction)
			f.First.Run("RESET ALL")
		}
		f.First.RequireResult(harness.CountTables, "0")
		f.First.Run(harness.RestoreBackup)
		f.First.RequireResult(harness.SumBalances, "300")
	})
}

func TestBackupSavesTheStateAtTheReadTimestamp(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		source, target := volume.StartCluster(t, 1), volume.StartCluster(t, 1)
		source.First.Run(harness.AccountsSchema)
		past := source.First.Run("SHOW tessel.last_commit_timestamp")
		source.First.Run("DELETE FROM accounts; CREATE TABLE later (id int)")
		source.First.Run("SET tessel.read_timestamp = " + past + "; " + harness.CreateBackup)
		target.First.Run(harness.RestoreBackup)
		target.First.RequireResult(harness.SumBalances+"; "+harness.CountTables, "300\n1")
	})
}

func TestLargeTransactionNeverReadsTwoRowsWithOneUniqueValue(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, credit int)")
		f.First.Run("BEGIN; INSERT INTO users SELECT -i FROM generate_series(1, 2000) i; INSERT INTO users VALUES (1, 'eve')")
		f.RunPastRowLocks("INSERT INTO users VALUES (2, 'eve')")
		require.NotContains(t, f.First.ListResponses(harness.NewQuery("SELECT * FROM users WHERE id > 0")), "SELECT 2", "the query returned both rows")
	})
}
