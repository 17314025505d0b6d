package gateway_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/sqlerror"
)

const (
	countTableLocks = "SELECT count(*) FROM tessel.locks WHERE key LIKE '/9/%'"
	addNote         = "ALTER TABLE accounts ADD note text"
	insertAccount   = "INSERT INTO accounts (id, balance) VALUES (4, 4)"
)

// requireBlocked runs sql in a transaction that must wait for a table lock.
func (c client) requireBlocked(sql string) {
	c.t.Helper()
	c.requireError("BEGIN; SET LOCAL lock_timeout = '3s';"+sql, sqlerror.LockNotAvailable)
	c.run("ROLLBACK")
}

func TestTableLockBlocksOnlyTheWritersThatUseItsTable(t *testing.T) {
	for _, change := range []string{addNote, "TRUNCATE accounts", "DROP TABLE accounts", "LOCK accounts", "LOCK accounts IN SHARE MODE"} {
		t.Run(change, func(t *testing.T) {
			runOnCluster(t, func(_ *testing.T, f fixture) {
				f.first.run(debitsSchema)
				f.first.run("BEGIN;" + change)
				for _, sql := range []string{
					insertAccount, "DELETE FROM accounts WHERE id = 9", readBalance + " FOR UPDATE", "INSERT INTO debits SELECT id FROM accounts",
					readBalance + "; INSERT INTO debits VALUES (1)", "INSERT INTO debits VALUES (1);" + readBalance,
					"LOCK accounts IN ROW EXCLUSIVE MODE", "CREATE TABLE fees (id int)",
				} {
					f.second.requireBlocked(sql)
				}
				f.second.run("SET statement_timeout = '100ms'")
				f.second.requireResult("BEGIN; LOCK accounts IN ACCESS SHARE MODE;"+readBalance+"; COMMIT", "100")
				f.second.run("INSERT INTO debits VALUES (1)")
				f.first.run("COMMIT")
			})
		})
	}
}

func TestTableLockEndsWithItsChange(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.second.run("SET lock_timeout = '1s'")
		for _, end := range []string{"ROLLBACK", "ROLLBACK TO s", "RELEASE s; SELECT 1 / 0", "SELECT pg_terminate_backend(pg_backend_pid())"} {
			f.first.run("ROLLBACK; BEGIN; SAVEPOINT s;" + addNote)
			waitForWrite := f.second.sendAndSleep(addToBalance, 500*time.Millisecond)
			_ = f.first.sendAndSleep(end, 0)()
			require.NoError(t, waitForWrite(), end)
			f.second.requireResult(countTableLocks, "0")
		}
	})
}

func TestChangeWaitsForAnOpenWriter(t *testing.T) {
	for _, change := range accountChanges {
		t.Run(change, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, f fixture) {
				f.first.run(debitsSchema)
				f.second.run("BEGIN; SAVEPOINT s; ROLLBACK TO s; INSERT INTO accounts VALUES (4, 4) RETURNING id")
				waitForChange := f.first.sendAndSleep(change, 500*time.Millisecond)
				f.second.run("INSERT INTO debits VALUES (1); UPDATE accounts SET balance = 5 WHERE id = 4; COMMIT")
				require.NoError(t, waitForChange())
				require.Less(t, f.second.showLastCommitTS(), f.first.showLastCommitTS())
			})
		})
	}
}

// The writer has no lock in the changed table, and has passed its check when the change begins.
func TestChangeCommitsAfterAWriterThatOnlyReadsItsTable(t *testing.T) {
	runWithCommitPauses(t, func(t *testing.T, f fixture) {
		f.first.run(debitsSchema)
		f.second.run("BEGIN; INSERT INTO debits SELECT count(*) FROM accounts RETURNING id")
		f.first.run("TRUNCATE accounts")
		f.second.requireError("COMMIT", sqlerror.SerializationFailure)

		f.first.run(insertAccount)
		waitForWrite := f.startPausedCommit("INSERT INTO debits SELECT count(*) FROM accounts", 1500*time.Millisecond)
		f.first.run("TRUNCATE accounts")
		countAfterChange := f.first.run("SELECT count(*) FROM debits")
		require.NoError(t, waitForWrite())
		f.first.requireResult("SELECT id FROM debits", countAfterChange)
	})
}

func TestReadDuringAMigrationFailsALaterWriteOnlyIfItsDataHasChanged(t *testing.T) {
	for change, isRewritten := range map[string]bool{
		addNote + "; UPDATE accounts SET note = 'a'; CREATE INDEX ON accounts (note)": false,
		"LOCK accounts": false,
		addNote + "; UPDATE accounts SET balance = balance * 100": true,
		"UPDATE accounts SET balance = balance * 100;" + addNote:  true,
		"LOCK accounts; DELETE FROM accounts":                     true,
		"ALTER TABLE accounts RENAME TO old_accounts":             true,
	} {
		t.Run(change, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, f fixture) {
				f.first.run(debitsSchema)
				f.first.run("BEGIN;" + change)
				f.second.run("BEGIN;" + readBalance + "; SAVEPOINT s; ROLLBACK TO s")
				waitForWrite := f.second.sendAndSleep("INSERT INTO debits VALUES (100); COMMIT", time.Second)
				f.first.run("COMMIT")
				if err := waitForWrite(); isRewritten {
					require.Equal(t, sqlerror.SerializationFailure, getCode(err))
				} else {
					require.NoError(t, err)
				}
			})
		})
	}
}

func TestCopyBeforeTheLockOfItsSourceLosesNoWrite(t *testing.T) {
	const archive = "CREATE TABLE archive AS TABLE entries"
	runOnCluster(t, func(t *testing.T, f fixture) {
		for _, statements := range [][]string{
			{archive, "TRUNCATE entries"},
			{"CREATE TABLE archive AS SELECT account, sum(amount) FROM entries GROUP BY 1", "DROP TABLE balances; ALTER TABLE archive RENAME TO balances"},
		} {
			migrationErr, writeErr := f.runInterleaved(statements, 1, ledgerWrites[1], "READ COMMITTED", false)
			require.NoError(t, writeErr)
			require.Equal(t, sqlerror.SerializationFailure, getCode(migrationErr))
			f.requireSerialResults([]string{"LOCK entries;" + statements[0], statements[1]}, ledgerWrites[0])
		}
		f.requireInterleavedCommits([]string{archive, "DROP TABLE versions"}, 1, ledgerWrites[0], false)
	})
}

func TestLockStatement(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.requireError("LOCK accounts", sqlerror.NoActiveSQLTransaction)
		f.first.requireError("BEGIN; LOCK missing", sqlerror.UndefinedTable)
		f.first.requireError("ROLLBACK; BEGIN READ ONLY; LOCK accounts", sqlerror.ReadOnlySQLTransaction)
		f.first.run("ROLLBACK; BEGIN;" + insertAccount)
		f.second.requireError("BEGIN; LOCK accounts NOWAIT", sqlerror.LockNotAvailable)
		f.first.requireResult("LOCK accounts NOWAIT", "LOCK TABLE")
		f.second.requireError("ROLLBACK; BEGIN; LOCK accounts NOWAIT", sqlerror.LockNotAvailable)
		f.first.run("COMMIT")
		f.second.requireResult("ROLLBACK; BEGIN; LOCK accounts NOWAIT; SELECT count(*) FROM accounts; COMMIT", "4")
	})
}

func TestConstraintInABlockIsValidatedByItsStatement(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("BEGIN; ALTER TABLE accounts ADD code int; SAVEPOINT s")
		f.first.requireError("ALTER TABLE accounts ALTER code SET NOT NULL", sqlerror.NotNullViolation)
		f.first.run("ROLLBACK TO s; UPDATE accounts SET code = 1; ALTER TABLE accounts ALTER code SET NOT NULL; SAVEPOINT s")
		f.first.requireError("CREATE UNIQUE INDEX by_code ON accounts (code)", sqlerror.UniqueViolation)
		f.first.run("ROLLBACK TO s; UPDATE accounts SET code = id; CREATE UNIQUE INDEX by_code ON accounts (code); SAVEPOINT s")
		f.first.requireError("INSERT INTO accounts VALUES (4, 4, 1)", sqlerror.UniqueViolation)
		f.first.run("ROLLBACK TO s; DELETE FROM accounts WHERE id = 1; INSERT INTO accounts VALUES (4, 4, 1); COMMIT")
		f.second.requireIndexAgrees("by_code", "accounts", "code")
		f.second.requireError(insertAccount+", (5, 5)", sqlerror.NotNullViolation)
	})
}

func TestSilentGatewayDelaysAChangeBySeconds(t *testing.T) {
	runWithCommitPauses(t, func(_ *testing.T, f fixture) {
		waitForWrite := f.startPausedCommit(insertAccount, 200*time.Millisecond)
		f.Pause("gateway-2")
		f.first.run("SET statement_timeout = '4s'")
		f.first.run("TRUNCATE accounts")
		f.Resume("gateway-2")
		f.Network.Heal()
		require.NoError(f.first.t, waitForWrite())
		f.first.requireResult("SELECT id FROM accounts", "4")
	})
}

// Each payment is sent statement by statement. Migrations lock the two tables in the order that deadlocks in PostgreSQL.
func TestMigrationsFailNoPayment(t *testing.T) {
	const writerCount = 6
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run(migrationSchema + "; TRUNCATE entries, balances; CREATE TABLE archive (amount bigint); INSERT INTO balances SELECT i, 0 FROM generate_series(0, 9) i")
		f.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		var writers errgroup.Group
		done := make(chan struct{})
		for index := range writerCount {
			writer := client{f.Connect(fmt.Sprint("gateway-", index%2+1)), t}
			writers.Go(func() error { return writer.sendPayments(done, index, writerCount) })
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
			f.first.run("BEGIN; SELECT * FROM versions")
			for _, sql := range append(migration, "UPDATE versions SET id = id + 1", "COMMIT") {
				require.NoError(t, f.first.sendAndSleep(sql, 0)(), "%s in %s", sql, strings.Join(migration, "; "))
			}
		}
		close(done)
		require.NoError(t, writers.Wait())
		f.first.requireResult("SELECT sum(amount) = (SELECT sum(balance) FROM balances) FROM (SELECT amount FROM entries UNION ALL TABLE archive) e", "t")
	})
}

// sendPayments pays into one of two accounts until done is closed. The IDs of its entries start at firstID.
func (c client) sendPayments(done <-chan struct{}, firstID, idStep int) error {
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
			if err := c.sendAndSleep(sql, 0)(); err != nil {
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
			runOnCluster(t, func(t *testing.T, f fixture) {
				f.first.run(migrationSchema)
				f.second.run("BEGIN; SELECT balance FROM balances WHERE account = 1")
				f.first.run("UPDATE balances SET balance = 150 WHERE account = 1")
				f.second.run("UPDATE balances SET balance = balance + 50 WHERE account = 1")
				f.first.run("BEGIN;" + addFee)
				waitForPayment := f.second.sendAndSleep(insertEntry+"; COMMIT", time.Second)
				f.first.run(change + "; COMMIT")
				require.Equal(t, expectedCode, getCode(waitForPayment()))
			})
		})
	}
}

// The first writer changes the catalog without a table, and so queues behind the migration. Its rerun needs the row of the second, which then changes the catalog too.
func TestQueuedChangeDoesNotDeadlockWithARowLock(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run(debitsSchema + "; CREATE SEQUENCE numbers")
		queued := client{f.Connect("gateway-1"), t}
		queued.run("SET statement_timeout = '20s'")
		f.first.run("BEGIN; ALTER TABLE debits ADD note text")
		waitForQueued := queued.sendAndSleep(readBalance+" FOR UPDATE; SELECT setval('numbers', 5)", time.Second)
		waitForOther := f.second.sendAndSleep("BEGIN;"+readBalance+" FOR UPDATE; SELECT pg_sleep(1); CREATE TEMP TABLE staging (id int); COMMIT", time.Second)
		f.first.run("COMMIT")
		require.NoError(t, errors.Join(waitForQueued(), waitForOther()))
	})
}

// The writer has passed its check when its gateway is cut off from the stores, and sends its commit again after the change has begun.
func TestCheckedCommitDoesNotOvertakeAChange(t *testing.T) {
	for _, outage := range []time.Duration{1400 * time.Millisecond, 1700 * time.Millisecond, 2200 * time.Millisecond} {
		t.Run(outage.String(), func(t *testing.T) {
			runWithCommitPauses(t, func(t *testing.T, f fixture) {
				f.first.run(debitsSchema)
				f.second.run("SELECT count(*) FROM accounts; INSERT INTO debits VALUES (-1); SET tessel.commit_pause = '50ms'")
				waitForWrite := f.second.sendAndSleep("INSERT INTO debits SELECT count(*) FROM accounts", 25*time.Millisecond)
				f.Network.Partition([]string{"gateway-2"}, f.ListNames("store"))
				time.AfterFunc(outage, f.Network.Heal)
				time.Sleep(50 * time.Millisecond)
				f.first.run("TRUNCATE accounts")
				// Unless the writer has committed, this read raises its timestamp above the change's.
				hasPreceded := f.first.run("SELECT count(*) FROM debits") == "2"
				require.NoError(t, waitForWrite())
				f.first.requireResult("SELECT max(id) FROM debits", map[bool]string{true: "3", false: "0"}[hasPreceded])
			})
		})
	}
}
