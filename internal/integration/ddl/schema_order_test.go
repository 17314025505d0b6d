package ddl_test

import (
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/integration/harness"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// runWithCommitPauses is RunOnCluster with gateways that accept tessel.commit_pause.
func runWithCommitPauses(t *testing.T, test func(*testing.T, harness.Fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, AllowsCommitFaults: true})
		f.First.Run(harness.AccountsSchema)
		test(t, f)
	})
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
			runWithCommitPauses(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run(debitsSchema)
				f.First.Run("SET tessel.commit_pause = '1s'")
				waitForWriter := f.First.SendAndSleep("INSERT INTO debits VALUES (1); INSERT INTO accounts VALUES (4, 4) RETURNING id", 100*time.Millisecond)
				f.Second.Run(change)
				f.Second.RequireResult("SELECT count(*) FROM debits WHERE id = 1", "1")
				require.NoError(t, waitForWriter())
				require.Less(t, f.First.ShowLastCommitTS(), f.Second.ShowLastCommitTS())
			})
		})
	}
}

// The writer outlasts the drain. The change has its oracle timestamp when the writer begins to commit.
func TestWriterDoesNotOvertakeTheChangeInFlight(t *testing.T) {
	for _, change := range accountChanges {
		t.Run(change, func(t *testing.T) {
			runWithCommitPauses(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run(debitsSchema)
				// The random result keeps a rerun from hiding the failure.
				f.Second.Run("BEGIN; INSERT INTO debits VALUES (1); INSERT INTO accounts VALUES (4, 4) RETURNING id, random()")
				f.First.Run("SET tessel.commit_pause = '1s'")
				waitForChange := f.First.SendAndSleep(change, 1500*time.Millisecond)
				f.Second.RequireError("COMMIT", sqlerror.SerializationFailure)
				require.NoError(t, waitForChange())
				f.Second.RequireResult("SELECT count(*) FROM debits WHERE id = 1", "0")
			})
		})
	}
}

// The table lock expires with its gateway, and so does the lock on the definition.
func TestWritersResumeAfterTheGatewayOfAChangeCrashes(t *testing.T) {
	runWithCommitPauses(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE debits (id int PRIMARY KEY)")
		f.First.Run("SET tessel.commit_pause = '1min'")
		waitForChange := f.First.SendAndSleep("TRUNCATE accounts", time.Second)
		startTime := time.Now()
		f.Second.Run("INSERT INTO debits VALUES (1)")
		f.Second.RequireResult("SELECT count(*) FROM accounts", "3")
		require.Less(t, time.Since(startTime), 100*time.Millisecond, "readers and the writers of other tables do not wait")

		f.Crash("gateway-1")
		require.Error(t, waitForChange())
		f.Second.Run("INSERT INTO accounts VALUES (4, 4) RETURNING id")
		require.Less(t, time.Since(startTime), 5*time.Second)
		f.Second.RequireResult("SELECT count(*) FROM accounts", "4")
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
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				for write, expectedSum := range writes {
					for step := range 2 * len(statements) {
						isolation, done := []string{"READ COMMITTED", "REPEATABLE READ"}[step%2], step/2+1
						f.First.Run("DROP VIEW IF EXISTS source; DROP TABLE IF EXISTS accounts, old_accounts, saved;" + harness.AccountsSchema)
						f.First.Run("BEGIN ISOLATION LEVEL " + isolation + ";" + strings.Join(statements[:done], ";"))
						waitForWrite := f.Second.SendAndSleep(write, 200*time.Millisecond)
						if err := f.First.SendAndSleep(strings.Join(statements[done:], ";")+"; COMMIT", 0)(); err != nil {
							require.Equal(t, sqlerror.SerializationFailure, harness.GetCode(err), err)
							f.First.Run("ROLLBACK")
						}
						require.NoError(t, waitForWrite())
						require.Equal(t, expectedSum, f.Second.Run("SELECT sum(balance) FROM accounts"), "%s after %d statements at %s", write, done, isolation)
					}
				}
			})
		})
	}
}

func TestMigrationInOneQueryCommitsUnderLoad(t *testing.T) {
	for name, statements := range accountMigrations {
		t.Run(name, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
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
				f.First.Run(strings.Join(statements, ";"))
				require.NoError(t, writers.Wait())
				f.Second.RequireResult("SELECT sum(balance) FROM accounts", strconv.Itoa(300+writerCount*insertCount))
			})
		})
	}
}

func TestReadBeforeAnAdditiveChangeDoesNotConflict(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.TopLayouts, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; SELECT count(*) FROM accounts")
		f.Second.Run("INSERT INTO accounts VALUES (4, 4)")
		f.First.Run("ALTER TABLE accounts ADD note text DEFAULT 'none'; ALTER TABLE accounts ALTER balance DROP NOT NULL; COMMIT")
		f.Second.RequireResult("SELECT * FROM accounts WHERE id = 4", "4|4|none")
	})
}

// The writer commits while the gateway of the change is paused, between its lock and its prewrite, for longer than the lock's TTL.
func TestChangeNoticesThatItsLockHasExpired(t *testing.T) {
	runWithCommitPauses(t, func(t *testing.T, f harness.Fixture) {
		// The row 5 commits just before the change locks the table, so its check sleeps under the lock.
		waitForWrite := startPausedCommit(f, "INSERT INTO accounts VALUES (5, 5)", time.Second)
		waitForChange := f.First.SendAndSleep("ALTER TABLE accounts ADD fee int CHECK (CASE WHEN id = 5 THEN pg_sleep(2)::text = '' ELSE balance > 0 END)", 0)
		require.NoError(t, waitForWrite())
		time.Sleep(time.Second)
		now, err := f.Meta.GetTimestamp(t.Context())
		require.NoError(t, err)
		locks, err := f.Transactions.ListTableLocks(t.Context(), catalog.GetTableLockSpan(), now)
		require.NoError(t, err)
		require.Len(t, locks, 3) // The holder's key, and the intent and the lock of accounts.
		f.Pause("gateway-1")
		f.Second.Run("INSERT INTO accounts VALUES (4, -4)")
		resumeFirstGateway(f)
		require.Equal(t, sqlerror.CheckViolation, harness.GetCode(waitForChange()))
	})
}

func TestCommitChecksATableAfterNestedRollbacks(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.TopLayouts, func(_ *testing.T, f harness.Fixture) {
		for _, change := range []string{"CREATE INDEX ON accounts (balance)", "TRUNCATE accounts", "ALTER TABLE accounts ADD CHECK (balance > 0)"} {
			f.First.Run(`BEGIN; INSERT INTO accounts VALUES (4, -5); SAVEPOINT a; ALTER TABLE accounts ADD memo text;
				SAVEPOINT b; ROLLBACK TO b; ROLLBACK TO a`)
			f.Second.Run(change)
			f.First.RequireError("COMMIT", sqlerror.SerializationFailure)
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
			harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
				f.First.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
				f.Second.Run("INSERT INTO accounts VALUES (4, 7)")
				f.First.Run("ALTER TABLE accounts ADD amount bigint;" + statement + "; ALTER TABLE accounts DROP balance")
				f.First.RequireError("COMMIT", sqlerror.SerializationFailure)
			})
		})
	}
}

func TestFailedChangeDoesNotFailTheNextOne(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.TopLayouts, func(_ *testing.T, f harness.Fixture) {
		f.Second.Run("BEGIN; CREATE TABLE tiers (id int); SELECT 1")
		f.First.RequireError("ALTER TABLE accounts ADD tier int DEFAULT 0 CHECK (tier > 0)", sqlerror.CheckViolation)
		time.Sleep(25 * time.Second)
		f.Second.Run("COMMIT")
		f.First.RequireResult("SELECT count(*) FROM tiers", "0")
	})
}

func TestTablesAnswerWithoutTheCatalogAfterAFailedChange(t *testing.T) {
	harness.RunOnFourStores(t, func(_ *testing.T, f harness.Fixture) {
		crash := f.SelectMajority(harness.CatalogKey, harness.AccountsKey)
		f.First.RequireError("ALTER TABLE accounts ADD tier int DEFAULT 0 CHECK (tier > 0)", sqlerror.CheckViolation)
		time.Sleep(2 * time.Second)
		crash()
		for _, c := range []harness.Client{f.First, f.Second} {
			c.Run("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
		}
		f.Second.RequireResult(harness.ReadBalance, "102")
	})
}

func TestTableWithoutAMajorityCanBeDropped(t *testing.T) {
	testChangeWithoutAMajority(t, "DROP TABLE")
}

func TestTableWithoutAMajorityCanBeTruncated(t *testing.T) {
	testChangeWithoutAMajority(t, "TRUNCATE TABLE")
}

func testChangeWithoutAMajority(t *testing.T, command string) {
	harness.RunOnFourStores(t, func(_ *testing.T, f harness.Fixture) {
		f.SelectMajority(harness.AccountsKey, harness.CatalogKey)()
		f.First.Run("SET statement_timeout = '5s'")
		f.First.RequireResult(command+" accounts", command)
	})
}

// The writer passes its check after the crash, and its region returns after the change.
func TestWriterOfAnUnavailableRegionDoesNotOvertakeADrop(t *testing.T) {
	harness.RunOnFourStores(t, func(t *testing.T, f harness.Fixture) {
		crash := f.SelectMajority(harness.AccountsKey, harness.CatalogKey)
		f.First.Run("SET tessel.commit_pause = '200ms'")
		f.Second.Run("SET statement_timeout = '5s'")
		waitForWriter := f.First.SendAndSleep("INSERT INTO accounts VALUES (4, 4)", 100*time.Millisecond)
		crash()
		changeErr := f.Second.SendAndSleep("DROP TABLE accounts; CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint)", 0)()
		f.CyclePower(f.ListNames("store")...)
		writerErr := waitForWriter()
		mayLackRow := writerErr != nil || changeErr == nil && f.First.ShowLastCommitTS() < f.Second.ShowLastCommitTS()
		require.True(t, mayLackRow || f.First.Run("SELECT count(*) FROM accounts WHERE id = 4") == "1", "the acknowledged row is lost")
	})
}

func TestSlowWritersCommitBesideRepeatedChanges(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.Layouts, func(t *testing.T, f harness.Fixture) {
		for _, changes := range [][2]string{
			{"ALTER TABLE accounts ALTER balance SET DEFAULT 1", "ALTER TABLE accounts ALTER balance DROP DEFAULT"},
			{"CREATE INDEX by_balance ON accounts (balance)", "DROP INDEX by_balance"},
		} {
			results := make(chan error, 2)
			for i := range cap(results) {
				writer := harness.Client{Conn: f.Connect("gateway-1"), T: t}
				writer.Run("SET statement_timeout = '6s'")
				go func() {
					_, err := writer.Exec(t.Context(), "UPDATE accounts SET balance = balance + 1 WHERE id = $1 AND pg_sleep(1)::text = ''", i+1)
					results <- err
				}()
			}
			for len(results) < cap(results) {
				for _, change := range changes {
					f.Second.Run(change)
					time.Sleep(200 * time.Millisecond)
				}
			}
			require.NoError(t, <-results)
			require.NoError(t, <-results)
		}
		f.Second.RequireResult("SELECT sum(balance) FROM accounts", "304")
	})
}
