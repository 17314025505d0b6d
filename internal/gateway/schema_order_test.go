package gateway_test

import (
	"context"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// runWithCommitFaults is runOnCluster with gateways that accept tessel.commit_pause.
func runWithCommitFaults(t *testing.T, test func(*testing.T, fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, AllowsCommitFaults: true})
		f.first.run(accountsSchema)
		test(t, f)
	})
}

// sendAndSleep sends sql and returns after delay. wait returns its error.
func (c client) sendAndSleep(sql string, delay time.Duration) (wait func() error) {
	var group errgroup.Group
	group.Go(func() error {
		_, err := c.PgConn().Exec(context.Background(), sql).ReadAll()
		return err
	})
	time.Sleep(delay)
	return group.Wait
}

func (c client) getLastCommitTS() uint64 {
	commitTS, err := strconv.ParseUint(c.run("SHOW tessel.last_commit_timestamp"), 10, 64)
	require.NoError(c.t, err)
	return commitTS
}

var accountChanges = []string{
	"TRUNCATE accounts",
	"DROP TABLE accounts",
	"DROP TABLE accounts; CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint)",
	"ALTER TABLE accounts RENAME TO old_accounts",
	"ALTER TABLE accounts RENAME balance TO amount",
	"ALTER TABLE accounts ADD note text DEFAULT 'none'",
	"ALTER TABLE accounts DROP balance",
	"ALTER TABLE accounts ALTER balance SET DEFAULT 1",
	"ALTER TABLE accounts ALTER balance DROP NOT NULL",
	"ALTER TABLE accounts ADD CHECK (balance > 0)",
	"CREATE INDEX ON accounts (balance)",
	"BEGIN; CREATE INDEX ON accounts (balance); INSERT INTO debits VALUES (0); COMMIT",
	"DROP INDEX by_id_and_balance",
}

const debitsSchema = "CREATE TABLE debits (id int PRIMARY KEY); CREATE INDEX by_id_and_balance ON accounts (id, balance)"

// The writer has its oracle timestamp when the change begins. The read of debits would raise its commit timestamp above the change's.
func TestChangeCommitsAfterTheWriterInFlight(t *testing.T) {
	for _, change := range accountChanges {
		t.Run(change, func(t *testing.T) {
			runWithCommitFaults(t, func(t *testing.T, f fixture) {
				f.first.run(debitsSchema)
				f.first.run("SET tessel.commit_pause = '1s'")
				waitForWriter := f.first.sendAndSleep("INSERT INTO debits VALUES (1); INSERT INTO accounts VALUES (4, 4) RETURNING id", 100*time.Millisecond)
				f.second.run(change)
				f.second.requireResult("SELECT count(*) FROM debits WHERE id = 1", "1")
				require.NoError(t, waitForWriter())
				require.Less(t, f.first.getLastCommitTS(), f.second.getLastCommitTS())
			})
		})
	}
}

// The change has its oracle timestamp when the writer begins to commit, and the writer's snapshot lacks it.
func TestWriterDoesNotOvertakeTheChangeInFlight(t *testing.T) {
	for _, change := range accountChanges {
		t.Run(change, func(t *testing.T) {
			runWithCommitFaults(t, func(t *testing.T, f fixture) {
				f.first.run(debitsSchema)
				f.second.run("BEGIN; INSERT INTO debits VALUES (1); INSERT INTO accounts VALUES (4, 4) RETURNING id")
				f.first.run("SET tessel.commit_pause = '1s'")
				waitForChange := f.first.sendAndSleep(change, 100*time.Millisecond)
				f.second.requireError("COMMIT", sqlerror.SerializationFailure)
				require.NoError(t, waitForChange())
				f.second.requireResult("SELECT count(*) FROM debits WHERE id = 1", "0")
			})
		})
	}
}

// The table lock expires with its gateway, and so does the lock on the definition.
func TestWritersResumeAfterTheGatewayOfAChangeCrashes(t *testing.T) {
	runWithCommitFaults(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE debits (id int PRIMARY KEY)")
		f.first.run("SET tessel.commit_pause = '1min'")
		waitForChange := f.first.sendAndSleep("TRUNCATE accounts", time.Second)
		startTime := time.Now()
		f.second.run("INSERT INTO debits VALUES (1)")
		f.second.requireResult("SELECT count(*) FROM accounts", "3")
		require.Less(t, time.Since(startTime), 100*time.Millisecond, "readers and the writers of other tables do not wait")

		f.Crash("gateway-1")
		require.Error(t, waitForChange())
		f.second.run("INSERT INTO accounts VALUES (4, 4) RETURNING id")
		require.Less(t, time.Since(startTime), 5*time.Second)
		f.second.requireResult("SELECT count(*) FROM accounts", "4")
	})
}

// migrations keep the balances of accounts under the same names.
var migrations = map[string][]string{
	"rename, copy, drop": {
		"ALTER TABLE accounts RENAME TO old_accounts", "CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric)",
		"INSERT INTO accounts SELECT * FROM old_accounts", "DROP TABLE old_accounts",
	},
	"copy, drop, rename": {
		"CREATE TABLE new_accounts AS SELECT * FROM accounts", "DROP TABLE accounts", "ALTER TABLE new_accounts RENAME TO accounts",
	},
	"copy and swap the names": {
		"CREATE TABLE new_accounts AS SELECT * FROM accounts", "ALTER TABLE accounts RENAME TO old_accounts", "ALTER TABLE new_accounts RENAME TO accounts",
	},
	"copy through a view, truncate, refill": {
		"CREATE VIEW source AS SELECT * FROM accounts", "CREATE TABLE saved AS TABLE source", "TRUNCATE accounts", "INSERT INTO accounts TABLE saved",
	},
	"add, backfill and drop a column": {
		"ALTER TABLE accounts ADD amount numeric", "UPDATE accounts SET amount = balance",
		"ALTER TABLE accounts DROP balance", "ALTER TABLE accounts RENAME amount TO balance",
	},
}

// Each write commits after each statement of each migration, in both isolation levels.
func TestMigrationLosesNoConcurrentWrite(t *testing.T) {
	writes := map[string]string{
		"UPDATE accounts SET balance = balance + 7 WHERE id = 1": "307",
		"INSERT INTO accounts (id, balance) VALUES (4, 7)":       "307",
		"DELETE FROM accounts WHERE id = 1":                      "200",
	}
	for name, statements := range migrations {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, f fixture) {
				for write, expectedSum := range writes {
					for step := range 2 * len(statements) {
						isolation, done := []string{"READ COMMITTED", "REPEATABLE READ"}[step%2], step/2+1
						f.first.run("DROP VIEW IF EXISTS source; DROP TABLE IF EXISTS accounts, old_accounts, saved;" + accountsSchema)
						f.first.run("BEGIN ISOLATION LEVEL " + isolation + ";" + strings.Join(statements[:done], ";"))
						waitForWrite := f.second.sendAndSleep(write, 200*time.Millisecond)
						if err := f.first.sendAndSleep(strings.Join(statements[done:], ";")+"; COMMIT", 0)(); err != nil {
							require.Equal(t, sqlerror.SerializationFailure, getCode(err), err)
							f.first.run("ROLLBACK")
						}
						require.NoError(t, waitForWrite())
						require.Equal(t, expectedSum, f.second.run("SELECT sum(balance) FROM accounts"), "%s after %d statements at %s", write, done, isolation)
					}
				}
			})
		})
	}
}

func TestMigrationInOneQueryCommitsUnderLoad(t *testing.T) {
	for name, statements := range migrations {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, f fixture) {
				f.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
				const writerCount, insertCount = 4, 30
				var writers errgroup.Group
				for writer := range writerCount {
					connection := f.Connect("gateway-" + strconv.Itoa(writer%2+1))
					writers.Go(func() (err error) {
						for i := 0; i < insertCount && err == nil; i++ {
							_, err = connection.Exec(t.Context(), "INSERT INTO accounts (id, balance) VALUES ($1, 1)", 10+writerCount*i+writer)
						}
						return err
					})
				}
				time.Sleep(50 * time.Millisecond)
				f.first.run(strings.Join(statements, ";"))
				require.NoError(t, writers.Wait())
				f.second.requireResult("SELECT sum(balance) FROM accounts", strconv.Itoa(300+writerCount*insertCount))
			})
		})
	}
}

func TestReadBeforeAnAdditiveChangeDoesNotConflict(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("BEGIN; SELECT count(*) FROM accounts; ALTER TABLE accounts ADD note text DEFAULT 'none'")
		f.second.run("INSERT INTO accounts VALUES (4, 4)")
		f.first.run("COMMIT")
		f.second.requireResult("SELECT * FROM accounts WHERE id = 4", "4|4|none")
	})
}

// Each statement is a request of its own, so no rerun could hide a conflict.
func TestInteractiveMigrationHoldsBackWriters(t *testing.T) {
	for name, statements := range migrations {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, f fixture) {
				f.first.run("BEGIN; SELECT 1")
				if !strings.HasPrefix(statements[0], "ALTER") {
					f.first.run("LOCK accounts")
				}
				for _, sql := range statements {
					f.first.run(sql)
				}
				waitForWriter := f.second.start("INSERT INTO accounts (id, balance) VALUES (4, 7)")
				time.Sleep(10 * time.Second) // The lock outlasts its TTL.
				f.first.run("COMMIT")
				require.Empty(t, waitForWriter())
				f.second.requireResult("SELECT sum(balance) FROM accounts", "307")
			})
		})
	}
}

func TestWriterThatHasSeenRowsCommitsAfterTheLockIsReleased(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		for i, end := range []string{"COMMIT", "ROLLBACK", "SELECT 1 / 0"} {
			f.second.run("BEGIN; INSERT INTO accounts VALUES (" + strconv.Itoa(4+i) + ", 0) RETURNING id")
			f.first.run("BEGIN; LOCK accounts IN SHARE MODE")
			f.second.run("SELECT 1") // Its timestamp tells the idle gateway of the lock.
			waitForWriter := f.second.start("COMMIT")
			f.first.requireResult("SELECT count(*) FROM accounts", strconv.Itoa(3+i))
			f.first.start(end)
			require.Empty(t, waitForWriter(), end)
		}
	})
}

func TestLockFollowsTheNameOfItsTable(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		third := client{f.Connect("gateway-1"), t}
		f.first.run("BEGIN; LOCK accounts; DROP TABLE accounts; CREATE TABLE accounts (id int)")
		waitForLock := f.second.start("BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK accounts")
		f.first.run("INSERT INTO accounts VALUES (1); COMMIT")
		require.Empty(t, waitForLock())
		third.requireError("SET statement_timeout = '1s'; INSERT INTO accounts VALUES (2)", sqlerror.QueryCanceled)
		f.second.requireResult("TABLE accounts; COMMIT", "1")
	})
}

func TestWriteBeforeALockDoesNotCommitAfterItUnchecked(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		const insertOnce = "INSERT INTO refunds SELECT 1 WHERE NOT EXISTS (TABLE refunds)"
		f.first.run("CREATE TABLE refunds (order_id int)")
		f.first.run("BEGIN; " + insertOnce)
		f.second.run("BEGIN; LOCK refunds IN SHARE ROW EXCLUSIVE MODE; " + insertOnce + "; COMMIT")
		f.first.requireError("COMMIT", sqlerror.SerializationFailure)
		f.first.requireResult("SELECT count(*) FROM refunds", "1")
	})
}

func TestTableLocksDoNotDeadlock(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE debits (id int)")
		f.first.run("BEGIN; LOCK accounts; SELECT 1")
		f.second.run("BEGIN; LOCK debits; SELECT 1")
		waitForFirst := f.first.start("LOCK debits")
		f.second.run("LOCK accounts; COMMIT")
		require.Equal(t, sqlerror.SerializationFailure, waitForFirst())
	})
}

// The writer commits while the migration's gateway is paused for longer than the TTL of its lock.
func TestMigrationFailsAfterItsLockHasExpired(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("BEGIN; SELECT 1; " + strings.Join(migrations["rename, copy, drop"], ";"))
		f.Pause("gateway-1")
		f.second.run("INSERT INTO accounts VALUES (4, 7)")
		f.resumeFirstGateway()
		f.first.requireError("COMMIT", sqlerror.SerializationFailure)
		f.second.requireResult("SELECT sum(balance) FROM accounts", "307")
	})
}

func TestChangeThatWritesALockedTableWaits(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("BEGIN; SELECT 1; " + strings.Join(migrations["rename, copy, drop"], ";"))
		waitForWriter := f.second.start("CREATE ROLE tellers; INSERT INTO accounts VALUES (4, 7)")
		f.first.run("COMMIT")
		require.Empty(t, waitForWriter())
		f.second.requireResult("SELECT sum(balance) FROM accounts", "307")
	})
}

func TestStatementAfterAConcurrentChangeRerunsItsTransaction(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("BEGIN; CREATE TABLE debits (id int); INSERT INTO accounts VALUES (4, 4)")
		f.second.run("TRUNCATE accounts")
		f.first.requireResult("INSERT INTO debits SELECT id FROM accounts RETURNING id; COMMIT", "4")
	})
}

func TestLockNeedsABlockAndAPrivilege(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.requireError("LOCK accounts", sqlerror.NoActiveSQLTransaction)
		f.first.requireError("SELECT 1; LOCK accounts NOWAIT", sqlerror.FeatureNotSupported)
		f.first.run("CREATE USER teller; GRANT SELECT, INSERT ON accounts TO teller")
		teller := f.connectAs("teller")
		teller.run("BEGIN READ ONLY; LOCK accounts IN ACCESS SHARE MODE; COMMIT")
		teller.requireError("SELECT 1; LOCK accounts", sqlerror.InsufficientPrivilege)
		f.first.run("GRANT UPDATE ON accounts TO teller")
		teller.run("BEGIN; LOCK accounts; COMMIT")
	})
}

// The pipelined insert starts at a spare timestamp, which may precede the REVOKE.
func TestRevocationOrdersTheStatementsOfWriters(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE USER teller; GRANT INSERT ON accounts TO teller")
		open, pipelined := f.connectAs("teller"), f.connectAs("teller")
		open.run("BEGIN; INSERT INTO accounts VALUES (4, 0)")
		insert := func(id int) error {
			_, err := pipelined.Exec(t.Context(), "INSERT INTO accounts VALUES ($1, 0)", id)
			return err
		}
		require.NoError(t, insert(5))
		require.NoError(t, insert(6))
		f.first.run("REVOKE INSERT ON accounts FROM teller")
		require.Equal(t, sqlerror.InsufficientPrivilege, getCode(insert(7)))
		open.requireError("SAVEPOINT s; INSERT INTO accounts VALUES (8, 0)", sqlerror.InsufficientPrivilege)
		open.run("ROLLBACK TO s; COMMIT")
		f.second.requireResult("SELECT id FROM accounts WHERE id > 3 ORDER BY id", "4\n5\n6")
	})
}

// The statement waits for a row that the migration holds. Under its old definitions, the newest version has no balance or no row.
func TestStatementThatWaitsForARowOfAMigrationUsesTheNewSchema(t *testing.T) {
	for _, migration := range []string{
		strings.Join(migrations["add, backfill and drop a column"], ";") + "; UPDATE accounts SET balance = balance",
		strings.Join(migrations["rename, copy, drop"][:3], ";") + "; DELETE FROM old_accounts",
	} {
		for sql, expected := range map[string]string{
			"UPDATE accounts SET balance = balance - 5 WHERE id = 1 AND balance >= 5": "UPDATE 1",
			"DELETE FROM accounts WHERE balance = 100":                                "DELETE 3",
			"SELECT balance::text FROM accounts WHERE id = 1 FOR SHARE":               "100",
		} {
			t.Run(sql, func(t *testing.T) {
				runOnCluster(t, func(_ *testing.T, f fixture) {
					f.first.run("BEGIN;" + migration)
					var commit errgroup.Group
					commit.Go(func() error {
						time.Sleep(time.Second)
						return f.first.sendAndSleep("COMMIT", 0)()
					})
					f.second.requireResult("BEGIN;"+sql, expected)
					f.second.run("COMMIT")
					require.NoError(f.first.t, commit.Wait())
				})
			})
		}
	}
}

func TestFirstWriteWaitsForAMigrationAndDoesNotFail(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("BEGIN;" + strings.Join(migrations["rename, copy, drop"], ";"))
		f.second.run("BEGIN; SELECT count(*) FROM accounts")
		waitForWriter := f.second.start("UPDATE accounts SET balance = balance + 0.5 WHERE id = 1 RETURNING balance")
		f.first.run("COMMIT")
		require.Empty(t, waitForWriter())
		f.second.requireResult("COMMIT; SELECT sum(balance) FROM accounts", "300.5")
	})
}

func TestLockTimeoutBoundsTheWaitsForATable(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE TABLE debits (id int)")
		f.first.run("BEGIN; LOCK accounts")
		f.second.run("SET lock_timeout = '1s'")
		for _, sql := range []string{
			"DELETE FROM accounts", "INSERT INTO debits VALUES (1); DELETE FROM accounts", "TRUNCATE accounts", "SELECT 1; LOCK accounts",
		} {
			f.second.requireError(sql, sqlerror.LockNotAvailable)
		}
		f.first.requireResult("COMMIT; SELECT count(*) FROM accounts", "3")
	})
}
