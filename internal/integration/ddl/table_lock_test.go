package ddl_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

// requireBlocked runs sql in a transaction that must wait for a table lock.
func requireBlocked(c harness.Client, sql string) {
	c.T.Helper()
	c.RequireError("BEGIN; SET LOCAL lock_timeout = '3s';"+sql, sqlerror.LockNotAvailable)
	c.Run("ROLLBACK")
}

func TestTableLockBlocksOnlyTheWritersThatUseItsTable(t *testing.T) {
	for _, change := range []string{harness.AddNote, "TRUNCATE accounts", "DROP TABLE accounts", "LOCK accounts", "LOCK accounts IN SHARE MODE"} {
		t.Run(change, func(t *testing.T) {
			harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
				f.First.Run(debitsSchema)
				f.First.Run("BEGIN;" + change)
				for _, sql := range []string{
					harness.InsertAccount, "DELETE FROM accounts WHERE id = 9", harness.ReadBalance + " FOR UPDATE", "INSERT INTO debits SELECT id FROM accounts",
					harness.ReadBalance + "; INSERT INTO debits VALUES (1)", "INSERT INTO debits VALUES (1);" + harness.ReadBalance,
					"LOCK accounts IN ROW EXCLUSIVE MODE", "CREATE TABLE fees (id int REFERENCES accounts)",
				} {
					requireBlocked(f.Second, sql)
				}
				f.Second.Run("SET statement_timeout = '100ms'")
				f.Second.RequireResult("BEGIN; LOCK accounts IN ACCESS SHARE MODE;"+harness.ReadBalance+"; COMMIT", "100")
				f.Second.Run("INSERT INTO debits VALUES (1)")
				f.First.Run("COMMIT")
			})
		})
	}
}

func TestTableLockEndsWithItsChange(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.Second.Run("SET lock_timeout = '1s'")
		for _, end := range []string{"ROLLBACK", "ROLLBACK TO s", "RELEASE s; SELECT 1 / 0", "SELECT pg_terminate_backend(pg_backend_pid())"} {
			f.First.Run("ROLLBACK; BEGIN; SAVEPOINT s;" + harness.AddNote)
			waitForWrite := f.Second.SendAndSleep(harness.AddToBalance, 500*time.Millisecond)
			_ = f.First.SendAndSleep(end, 0)()
			require.NoError(t, waitForWrite(), end)
			f.Second.RequireResult(harness.CountTableLocks, "0")
		}
	})
}

func TestChangeWaitsForAnOpenWriter(t *testing.T) {
	for _, change := range accountChanges {
		t.Run(change, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run(debitsSchema)
				f.Second.Run("BEGIN; SAVEPOINT s; ROLLBACK TO s; INSERT INTO accounts VALUES (4, 4) RETURNING id")
				waitForChange := f.First.SendAndSleep(change, 500*time.Millisecond)
				f.Second.Run("INSERT INTO debits VALUES (1); UPDATE accounts SET balance = 5 WHERE id = 4; COMMIT")
				require.NoError(t, waitForChange())
				require.Less(t, f.Second.ShowLastCommitTS(), f.First.ShowLastCommitTS())
			})
		})
	}
}

// The writer has no lock in the changed table, and has passed its check when the change begins.
func TestChangeCommitsAfterAWriterThatOnlyReadsItsTable(t *testing.T) {
	runWithCommitPauses(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(debitsSchema)
		f.Second.Run("BEGIN; INSERT INTO debits SELECT count(*) FROM accounts RETURNING id")
		f.First.Run("TRUNCATE accounts")
		f.Second.RequireError("COMMIT", sqlerror.SerializationFailure)

		f.First.Run(harness.InsertAccount)
		waitForWrite := startPausedCommit(f, "INSERT INTO debits SELECT count(*) FROM accounts", 1500*time.Millisecond)
		f.First.Run("TRUNCATE accounts")
		countAfterChange := f.First.Run("SELECT count(*) FROM debits")
		require.NoError(t, waitForWrite())
		f.First.RequireResult("SELECT id FROM debits", countAfterChange)
	})
}

func TestReadDuringAMigrationFailsALaterWriteOnlyIfItsDataHasChanged(t *testing.T) {
	for change, isRewritten := range map[string]bool{
		harness.AddNote + "; UPDATE accounts SET note = 'a'; CREATE INDEX ON accounts (note)": false,
		"LOCK accounts": false,
		harness.AddNote + "; UPDATE accounts SET balance = balance * 100": true,
		"UPDATE accounts SET balance = balance * 100;" + harness.AddNote:  true,
		"LOCK accounts; DELETE FROM accounts":                             true,
		"ALTER TABLE accounts RENAME TO old_accounts":                     true,
	} {
		t.Run(change, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run(debitsSchema)
				f.First.Run("BEGIN;" + change)
				f.Second.Run("BEGIN;" + harness.ReadBalance + "; SAVEPOINT s; ROLLBACK TO s")
				waitForWrite := f.Second.SendAndSleep("INSERT INTO debits VALUES (100); COMMIT", time.Second)
				f.First.Run("COMMIT")
				if err := waitForWrite(); isRewritten {
					require.Equal(t, sqlerror.SerializationFailure, harness.GetCode(err))
				} else {
					require.NoError(t, err)
				}
			})
		})
	}
}

func TestCopyBeforeTheLockOfItsSourceLosesNoWrite(t *testing.T) {
	const archive = "CREATE TABLE archive AS TABLE entries"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, statements := range [][]string{
			{archive, "TRUNCATE entries"},
			{"CREATE TABLE archive AS SELECT account, sum(amount) FROM entries GROUP BY 1", "DROP TABLE balances; ALTER TABLE archive RENAME TO balances"},
		} {
			migrationErr, writeErr := runInterleaved(f, statements, 1, ledgerWrites[1], "READ COMMITTED", false)
			require.NoError(t, writeErr)
			require.Equal(t, sqlerror.SerializationFailure, harness.GetCode(migrationErr))
			requireSerialResults(f, []string{"LOCK entries;" + statements[0], statements[1]}, ledgerWrites[0])
		}
		requireInterleavedCommits(f, []string{archive, "DROP TABLE versions"}, 1, ledgerWrites[0], false)
	})
}

func TestLockStatement(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.RequireError("LOCK accounts", sqlerror.NoActiveSQLTransaction)
		f.First.RequireError("BEGIN; LOCK missing", sqlerror.UndefinedTable)
		f.First.RequireError("ROLLBACK; BEGIN READ ONLY; LOCK accounts", sqlerror.ReadOnlySQLTransaction)
		f.First.Run("ROLLBACK; BEGIN;" + harness.InsertAccount)
		f.Second.RequireError("BEGIN; LOCK accounts NOWAIT", sqlerror.LockNotAvailable)
		f.First.RequireResult("LOCK accounts NOWAIT", "LOCK TABLE")
		f.Second.RequireError("ROLLBACK; BEGIN; LOCK accounts NOWAIT", sqlerror.LockNotAvailable)
		f.First.Run("COMMIT")
		f.Second.RequireResult("ROLLBACK; BEGIN; LOCK accounts NOWAIT; SELECT count(*) FROM accounts; COMMIT", "4")
	})
}

func TestFailedLockHasEndedWhenItsErrorReturns(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.Network.SetDelay(func(source, destination string) time.Duration {
			if source == "gateway-2" && strings.HasPrefix(destination, "store") {
				return 20 * time.Millisecond
			}
			return 0
		})
		f.First.Run("BEGIN;" + harness.InsertAccount)
		f.Second.RequireError("BEGIN; LOCK accounts NOWAIT", sqlerror.LockNotAvailable)
		f.First.Run("LOCK accounts NOWAIT; ROLLBACK")
	})
}

func TestConstraintInABlockIsValidatedByItsStatement(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; ALTER TABLE accounts ADD code int; SAVEPOINT s")
		f.First.RequireError("ALTER TABLE accounts ALTER code SET NOT NULL", sqlerror.NotNullViolation)
		f.First.Run("ROLLBACK TO s; UPDATE accounts SET code = 1; ALTER TABLE accounts ALTER code SET NOT NULL; SAVEPOINT s")
		f.First.RequireError("CREATE UNIQUE INDEX by_code ON accounts (code)", sqlerror.UniqueViolation)
		f.First.Run("ROLLBACK TO s; UPDATE accounts SET code = id; CREATE UNIQUE INDEX by_code ON accounts (code); SAVEPOINT s")
		f.First.RequireError("INSERT INTO accounts VALUES (4, 4, 1)", sqlerror.UniqueViolation)
		f.First.Run("ROLLBACK TO s; DELETE FROM accounts WHERE id = 1; INSERT INTO accounts VALUES (4, 4, 1); COMMIT")
		requireIndexAgrees(f.Second, "by_code", "accounts", "code")
		f.Second.RequireError(harness.InsertAccount+", (5, 5)", sqlerror.NotNullViolation)
	})
}

func TestSilentGatewayDelaysAChangeBySeconds(t *testing.T) {
	runWithCommitPauses(t, func(_ *testing.T, f harness.Fixture) {
		waitForWrite := startPausedCommit(f, harness.InsertAccount, 200*time.Millisecond)
		f.Pause("gateway-2")
		f.First.Run("SET statement_timeout = '4s'")
		f.First.Run("TRUNCATE accounts")
		f.Resume("gateway-2")
		f.Network.Heal()
		require.NoError(f.First.T, waitForWrite())
		f.First.RequireResult("SELECT id FROM accounts", "4")
	})
}

// Each payment is sent statement by statement. Migrations lock the two tables in the order that deadlocks in PostgreSQL.
func TestMigrationsFailNoPayment(t *testing.T) {
	const writerCount = 6
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(migrationSchema + "; TRUNCATE entries, balances; CREATE TABLE archive (amount bigint); INSERT INTO balances SELECT i, 0 FROM generate_series(0, 9) i")
		f.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		var writers errgroup.Group
		done := make(chan struct{})
		for index := range writerCount {
			writer := harness.Client{Conn: f.Connect(fmt.Sprint("gateway-", index%2+1)), T: t}
			writers.Go(func() error { return sendPayments(writer, done, index, writerCount) })
		}
		for _, migration := range [][]string{
			{addFee, backfillFee, "CREATE INDEX ON entries (fee)"},
			{"ALTER TABLE entries ADD note text", "ALTER TABLE balances ADD note text", "CREATE UNIQUE INDEX ON balances (account, balance)"},
			{"ALTER TABLE entries DROP note", "ALTER TABLE balances ADD code int", "UPDATE balances SET code = account", "ALTER TABLE balances ALTER code SET NOT NULL"},
			{"ALTER TABLE entries RENAME TO old_entries", "CREATE TABLE entries (id int CONSTRAINT rotated PRIMARY KEY, account int, amount bigint)",
				"INSERT INTO archive SELECT amount FROM old_entries", "DROP TABLE old_entries"},
			{"LOCK entries", "INSERT INTO archive SELECT amount FROM entries", "TRUNCATE entries"},
		} {
			time.Sleep(100 * time.Millisecond)
			f.First.Run("BEGIN; SELECT * FROM versions")
			for _, sql := range append(migration, "UPDATE versions SET id = id + 1", "COMMIT") {
				require.NoError(t, f.First.SendAndSleep(sql, 0)(), "%s in %s", sql, strings.Join(migration, "; "))
			}
		}
		close(done)
		require.NoError(t, writers.Wait())
		f.First.RequireResult("SELECT sum(amount) = (SELECT sum(balance) FROM balances) FROM (SELECT amount FROM entries UNION ALL TABLE archive) e", "t")
	})
}

func TestMigrationsFailNoPaymentThatWritesItsTablesInEitherOrder(t *testing.T) {
	const createEntries = "CREATE TABLE entries (id bigint DEFAULT nextval('entry_ids'), account int, amount bigint)"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE SEQUENCE entry_ids; CREATE TABLE archive (amount bigint); CREATE TABLE balances (account int PRIMARY KEY, balance bigint);" +
			"INSERT INTO balances VALUES (0, 0), (1, 0);" + createEntries)
		f.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		var writers errgroup.Group
		var isDone atomic.Bool
		for index := range 16 {
			writer, account := harness.Client{Conn: f.Connect(fmt.Sprint("gateway-", index%2+1)), T: t}, index/4%2
			statements := []string{
				"BEGIN", fmt.Sprintf("UPDATE balances SET balance = balance + 1 WHERE account = %d RETURNING account", account),
				fmt.Sprintf("INSERT INTO entries (account, amount) VALUES (%d, 1) RETURNING id", account), "COMMIT",
			}
			if index/2%2 == 0 {
				slices.Reverse(statements[1:3])
			}
			writers.Go(func() (err error) {
				for i := 0; err == nil && (i%len(statements) != 0 || !isDone.Load()); i++ {
					err = writer.SendAndSleep(statements[i%len(statements)], 0)()
				}
				return err
			})
		}
		rotation := []string{"ALTER TABLE entries RENAME TO old_entries", createEntries, "INSERT INTO archive SELECT amount FROM old_entries", "DROP TABLE old_entries"}
		for _, migration := range [][]string{
			rotation, rotation, {strings.Join(rotation, "; ")},
			{"ALTER TABLE balances ADD note text", "ALTER TABLE entries ADD note text"},
			{"ALTER TABLE entries DROP note", "ALTER TABLE balances DROP note"},
		} {
			time.Sleep(300 * time.Millisecond)
			for _, sql := range slices.Concat([]string{"BEGIN"}, migration, []string{"COMMIT"}) {
				require.NoError(t, f.First.SendAndSleep(sql, 0)(), sql)
			}
		}
		isDone.Store(true)
		require.NoError(t, writers.Wait())
		f.First.RequireResult("SELECT sum(amount) = (SELECT sum(balance) FROM balances) FROM (SELECT amount FROM entries UNION ALL TABLE archive) e", "t")
		f.First.RequireResult("SELECT count(*) = count(DISTINCT id) FROM entries", "t")
	})
}

func TestRerunAfterAMigrationRepeatsAReturnedSequenceValueUnlessItWasSet(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE entries (id serial PRIMARY KEY)")
		f.First.RequireResult("BEGIN; INSERT INTO entries DEFAULT VALUES RETURNING id", "1")
		f.Second.Run("ALTER TABLE entries ADD note text")
		f.Second.RequireResult("INSERT INTO entries DEFAULT VALUES RETURNING id", "2")
		f.First.Run("COMMIT")
		f.First.RequireResult("SELECT id FROM entries ORDER BY id", "1\n2")

		f.First.RequireResult("BEGIN; INSERT INTO entries DEFAULT VALUES RETURNING id", "3")
		f.Second.Run("ALTER TABLE entries DROP note; SELECT setval('entries_id_seq', 100)")
		f.First.RequireError("COMMIT", sqlerror.SerializationFailure)

		// After a setval that goes back, the sequence returns that value to another transaction.
		f.Second.Run("SELECT setval('entries_id_seq', 200)")
		f.First.RequireResult("BEGIN; INSERT INTO entries DEFAULT VALUES RETURNING id", "201")
		f.Second.Run("ALTER TABLE entries ADD note text; SELECT setval('entries_id_seq', 200)")
		f.Second.RequireResult("SELECT nextval('entries_id_seq')", "201")
		f.First.RequireError("COMMIT", sqlerror.SerializationFailure)
	})
}

// sendPayments pays into one of two accounts until done is closed. The IDs of its entries start at firstID.
func sendPayments(c harness.Client, done <-chan struct{}, firstID, idStep int) error {
	account := firstID / 2 % 2
	for id := firstID; ; id += idStep {
		select {
		case <-done:
			return nil
		default:
		}
		for _, sql := range []string{
			"BEGIN", fmt.Sprint("SELECT balance FROM balances WHERE account = ", account, []string{"", " FOR UPDATE"}[firstID%2]),
			fmt.Sprint("UPDATE balances SET balance = balance + 1 WHERE account = ", account),
			fmt.Sprintf("INSERT INTO entries (id, account, amount) VALUES (%d, %d, 1)", id, account), "COMMIT",
		} {
			if err := c.SendAndSleep(sql, 0)(); err != nil {
				return fmt.Errorf("%s: %w", sql, err)
			}
		}
	}
}

// The payment holds a row of balances and waits for entries. Its first query has another result by the time of its rerun.
func TestRerunAfterAMigrationKeepsAnEarlyQuery(t *testing.T) {
	for change, expectedCode := range map[string]sqlerror.Code{
		"ALTER TABLE balances ADD note int; UPDATE balances SET note = 1":           sqlerror.SuccessfulCompletion,
		"ALTER TABLE balances ADD note int; UPDATE balances SET balance = -balance": sqlerror.SerializationFailure,
	} {
		t.Run(change, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run(migrationSchema)
				f.Second.Run("BEGIN; SELECT balance FROM balances WHERE account = 1")
				f.First.Run("UPDATE balances SET balance = 150 WHERE account = 1")
				f.Second.Run("UPDATE balances SET balance = balance + 50 WHERE account = 1")
				f.First.Run("BEGIN;" + addFee)
				waitForPayment := f.Second.SendAndSleep(insertEntry+"; COMMIT", time.Second)
				f.First.Run(change + "; COMMIT")
				require.Equal(t, expectedCode, harness.GetCode(waitForPayment()))
			})
		})
	}
}

// The first writer changes the catalog without a table, and so queues behind the migration. Its rerun needs the row of the second, which then changes the catalog too.
func TestQueuedChangeDoesNotDeadlockWithARowLock(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(debitsSchema + "; CREATE SEQUENCE numbers")
		queued := harness.Client{Conn: f.Connect("gateway-1"), T: t}
		queued.Run("SET statement_timeout = '20s'")
		f.First.Run("BEGIN; ALTER TABLE debits ADD note text")
		waitForQueued := queued.SendAndSleep(harness.ReadBalance+" FOR UPDATE; SELECT setval('numbers', 5)", time.Second)
		waitForOther := f.Second.SendAndSleep("BEGIN;"+harness.ReadBalance+" FOR UPDATE; SELECT pg_sleep(1); CREATE TEMP TABLE staging (id int); COMMIT", time.Second)
		f.First.Run("COMMIT")
		require.NoError(t, errors.Join(waitForQueued(), waitForOther()))
	})
}

// The writer has passed its check when its gateway is cut off from the stores, and sends its commit again after the change has begun.
func TestCheckedCommitDoesNotOvertakeAChange(t *testing.T) {
	for _, outage := range []time.Duration{1400 * time.Millisecond, 1700 * time.Millisecond, 2200 * time.Millisecond} {
		t.Run(outage.String(), func(t *testing.T) {
			runWithCommitPauses(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run(debitsSchema)
				f.Second.Run("SELECT count(*) FROM accounts; INSERT INTO debits VALUES (-1); SET tessel.commit_pause = '50ms'")
				waitForWrite := f.Second.SendAndSleep("INSERT INTO debits SELECT count(*) FROM accounts", 25*time.Millisecond)
				f.Network.Partition([]string{"gateway-2"}, f.ListNames("store"))
				time.AfterFunc(outage, f.Network.Heal)
				time.Sleep(50 * time.Millisecond)
				f.First.Run("TRUNCATE accounts")
				// Unless the writer has committed, this read raises its timestamp above the change's.
				hasPreceded := f.First.Run("SELECT count(*) FROM debits") == "2"
				require.NoError(t, waitForWrite())
				f.First.RequireResult("SELECT max(id) FROM debits", map[bool]string{true: "3", false: "0"}[hasPreceded])
			})
		})
	}
}
