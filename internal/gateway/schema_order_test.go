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

// runWithCommitPauses is runOnCluster with gateways that accept tessel.commit_pause.
func runWithCommitPauses(t *testing.T, test func(*testing.T, fixture)) {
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

func (c client) showLastCommitTS() uint64 {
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
	"ALTER TABLE accounts ADD fee int CHECK (fee > 0)",
	"BEGIN; CREATE INDEX ON accounts (balance); INSERT INTO debits VALUES (0); COMMIT",
	"DROP INDEX by_id_and_balance",
}

const debitsSchema = "CREATE TABLE debits (id int PRIMARY KEY); CREATE INDEX by_id_and_balance ON accounts (id, balance)"

// The writer has its oracle timestamp when the change begins. The read of debits would raise its commit timestamp above the change's.
func TestChangeCommitsAfterTheWriterInFlight(t *testing.T) {
	for _, change := range accountChanges {
		t.Run(change, func(t *testing.T) {
			runWithCommitPauses(t, func(t *testing.T, f fixture) {
				f.first.run(debitsSchema)
				f.first.run("SET tessel.commit_pause = '1s'")
				waitForWriter := f.first.sendAndSleep("INSERT INTO debits VALUES (1); INSERT INTO accounts VALUES (4, 4) RETURNING id", 100*time.Millisecond)
				f.second.run(change)
				f.second.requireResult("SELECT count(*) FROM debits WHERE id = 1", "1")
				require.NoError(t, waitForWriter())
				require.Less(t, f.first.showLastCommitTS(), f.second.showLastCommitTS())
			})
		})
	}
}

// The writer outlasts the drain. The change has its oracle timestamp when the writer begins to commit.
func TestWriterDoesNotOvertakeTheChangeInFlight(t *testing.T) {
	for _, change := range accountChanges {
		t.Run(change, func(t *testing.T) {
			runWithCommitPauses(t, func(t *testing.T, f fixture) {
				f.first.run(debitsSchema)
				// The random result keeps a rerun from hiding the failure.
				f.second.run("BEGIN; INSERT INTO debits VALUES (1); INSERT INTO accounts VALUES (4, 4) RETURNING id, random()")
				f.first.run("SET tessel.commit_pause = '1s'")
				waitForChange := f.first.sendAndSleep(change, 1500*time.Millisecond)
				f.second.requireError("COMMIT", sqlerror.SerializationFailure)
				require.NoError(t, waitForChange())
				f.second.requireResult("SELECT count(*) FROM debits WHERE id = 1", "0")
			})
		})
	}
}

// The table lock expires with its gateway, and so does the lock on the definition.
func TestWritersResumeAfterTheGatewayOfAChangeCrashes(t *testing.T) {
	runWithCommitPauses(t, func(t *testing.T, f fixture) {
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

// accountMigrations keep the balances of accounts under the same names.
var accountMigrations = map[string][]string{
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
	for name, statements := range accountMigrations {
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
	for name, statements := range accountMigrations {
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
		f.first.run("BEGIN; SELECT count(*) FROM accounts")
		f.second.run("INSERT INTO accounts VALUES (4, 4)")
		f.first.run("ALTER TABLE accounts ADD note text DEFAULT 'none'; ALTER TABLE accounts ALTER balance DROP NOT NULL; COMMIT")
		f.second.requireResult("SELECT * FROM accounts WHERE id = 4", "4|4|none")
	})
}

// The writer commits while the gateway of the change is paused, between its lock and its prewrite, for longer than the lock's TTL.
func TestChangeNoticesThatItsLockHasExpired(t *testing.T) {
	runWithCommitPauses(t, func(t *testing.T, f fixture) {
		// The row 5 commits just before the change locks the table, so its check sleeps under the lock.
		waitForWrite := f.startPausedCommit("INSERT INTO accounts VALUES (5, 5)", time.Second)
		waitForChange := f.first.sendAndSleep("ALTER TABLE accounts ADD fee int CHECK (CASE WHEN id = 5 THEN pg_sleep(2)::text = '' ELSE balance > 0 END)", 0)
		require.NoError(t, waitForWrite())
		time.Sleep(time.Second)
		f.second.requireResult("SELECT count(*) FROM tessel.locks WHERE key LIKE '/9/%'", "3") // The holder's key, and the intent and the lock of accounts.
		f.Pause("gateway-1")
		f.second.run("INSERT INTO accounts VALUES (4, -4)")
		f.resumeFirstGateway()
		require.Equal(t, sqlerror.CheckViolation, getCode(waitForChange()))
	})
}

func TestCommitChecksATableAfterNestedRollbacks(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		for _, change := range []string{"CREATE INDEX ON accounts (balance)", "TRUNCATE accounts", "ALTER TABLE accounts ADD CHECK (balance > 0)"} {
			f.first.run(`BEGIN; INSERT INTO accounts VALUES (4, -5); SAVEPOINT a; ALTER TABLE accounts ADD memo text;
				SAVEPOINT b; ROLLBACK TO b; ROLLBACK TO a`)
			f.second.run(change)
			f.first.requireError("COMMIT", sqlerror.SerializationFailure)
		}
	})
}

func TestMigrationByPrimaryKeyLosesNoWriteOfAnUnmatchedRow(t *testing.T) {
	for _, statement := range []string{
		"UPDATE accounts SET amount = balance WHERE id = 4",
		"UPDATE accounts SET amount = balance WHERE id = 1 AND balance = 7",
		"DELETE FROM accounts WHERE id = 4 RETURNING balance",
		"INSERT INTO accounts VALUES (1, 0) ON CONFLICT DO NOTHING",
	} {
		t.Run(statement, func(t *testing.T) {
			runOnCluster(t, func(_ *testing.T, f fixture) {
				f.first.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
				f.second.run("INSERT INTO accounts VALUES (4, 7)")
				f.first.run("ALTER TABLE accounts ADD amount bigint;" + statement + "; ALTER TABLE accounts DROP balance")
				f.first.requireError("COMMIT", sqlerror.SerializationFailure)
			})
		})
	}
}

func TestFailedChangeDoesNotFailTheNextOne(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.second.run("BEGIN; CREATE TABLE tiers (id int); SELECT 1")
		f.first.requireError("ALTER TABLE accounts ADD tier int DEFAULT 0 CHECK (tier > 0)", sqlerror.CheckViolation)
		time.Sleep(25 * time.Second)
		f.second.run("COMMIT")
		f.first.requireResult("SELECT count(*) FROM tiers", "0")
	})
}

func TestTablesAnswerWithoutTheCatalogAfterAFailedChange(t *testing.T) {
	runOnFourStores(t, func(_ *testing.T, f fixture) {
		crash := f.selectMajority(catalogKey, accountsKey)
		f.first.requireError("ALTER TABLE accounts ADD tier int DEFAULT 0 CHECK (tier > 0)", sqlerror.CheckViolation)
		time.Sleep(2 * time.Second)
		crash()
		for _, c := range []client{f.first, f.second} {
			c.run("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
		}
		f.second.requireResult(readBalance, "102")
	})
}

func TestTableWithoutAMajorityCanBeDropped(t *testing.T) {
	testChangeWithoutAMajority(t, "DROP TABLE")
}

func TestTableWithoutAMajorityCanBeTruncated(t *testing.T) {
	testChangeWithoutAMajority(t, "TRUNCATE TABLE")
}

func testChangeWithoutAMajority(t *testing.T, command string) {
	runOnFourStores(t, func(_ *testing.T, f fixture) {
		f.selectMajority(accountsKey, catalogKey)()
		f.first.run("SET statement_timeout = '5s'")
		f.first.requireResult(command+" accounts", command)
	})
}

// The writer passes its check after the crash, and its region returns after the change.
func TestWriterOfAnUnavailableRegionDoesNotOvertakeADrop(t *testing.T) {
	runOnFourStores(t, func(t *testing.T, f fixture) {
		crash := f.selectMajority(accountsKey, catalogKey)
		f.first.run("SET tessel.commit_pause = '200ms'")
		f.second.run("SET statement_timeout = '5s'")
		waitForWriter := f.first.sendAndSleep("INSERT INTO accounts VALUES (4, 4)", 100*time.Millisecond)
		crash()
		changeErr := f.second.sendAndSleep("DROP TABLE accounts; CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint)", 0)()
		f.cyclePower(f.ListNames("store")...)
		writerErr := waitForWriter()
		mayLackRow := writerErr != nil || changeErr == nil && f.first.showLastCommitTS() < f.second.showLastCommitTS()
		require.True(t, mayLackRow || f.first.run("SELECT count(*) FROM accounts WHERE id = 4") == "1", "the acknowledged row is lost")
	})
}

func TestSlowWritersCommitBesideRepeatedChanges(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		for _, changes := range [][2]string{
			{"ALTER TABLE accounts ALTER balance SET DEFAULT 1", "ALTER TABLE accounts ALTER balance DROP DEFAULT"},
			{"CREATE INDEX by_balance ON accounts (balance)", "DROP INDEX by_balance"},
		} {
			results := make(chan error, 2)
			for i := range cap(results) {
				writer := client{f.Connect("gateway-1"), t}
				writer.run("SET statement_timeout = '6s'")
				go func() {
					_, err := writer.Exec(t.Context(), "UPDATE accounts SET balance = balance + 1 WHERE id = $1 AND pg_sleep(1)::text = ''", i+1)
					results <- err
				}()
			}
			for len(results) < cap(results) {
				for _, change := range changes {
					f.second.run(change)
					time.Sleep(200 * time.Millisecond)
				}
			}
			require.NoError(t, <-results)
			require.NoError(t, <-results)
		}
		f.second.requireResult("SELECT sum(balance) FROM accounts", "304")
	})
}
