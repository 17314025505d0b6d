package ddl_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

// slowCheck sleeps during its validation, on a row that the tests do not write.
const slowCheck = "CHECK (CASE WHEN id = 1 THEN pg_sleep(4)::text = '' ELSE balance > 0 END)"

func TestWriterWaitsForABuildBesideAnotherChange(t *testing.T) {
	for _, change := range []string{
		"ALTER TABLE accounts ADD note text",
		"ALTER TABLE accounts ADD note text DEFAULT 'none'; CREATE INDEX ON accounts (note)",
		"CREATE TABLE versions (id int); INSERT INTO versions VALUES (1)",
		"UPDATE accounts SET balance = 7 WHERE id = 2",
	} {
		t.Run(change, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				waitForBuild := f.First.SendAndSleep(change+"; CREATE INDEX by_balance ON accounts (balance); ALTER TABLE accounts ADD "+slowCheck, time.Second)
				startTime := time.Now()
				f.Second.Run("INSERT INTO accounts (id, balance) VALUES (4, 4); UPDATE accounts SET balance = balance + 1 WHERE id = 3")
				require.Greater(t, time.Since(startTime), time.Second, "the writer has not waited for the build")
				require.NoError(t, waitForBuild())
				requireIndexAgrees(f.Second, "by_balance", "accounts", "balance")
			})
		})
	}
}

func TestLoneBuildBlocksNoWriter(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.StoredLayouts, func(t *testing.T, f harness.Fixture) {
		waitForBuild := f.First.SendAndSleep("ALTER TABLE accounts ADD CONSTRAINT by_balance UNIQUE (balance, id), ADD "+slowCheck, time.Second)
		f.Second.Run("SET statement_timeout = '100ms'")
		f.Second.Run("INSERT INTO accounts (id, balance) VALUES (4, 4); UPDATE accounts SET balance = balance + 1 WHERE id = 3")
		require.NoError(t, waitForBuild())
		requireIndexAgrees(f.Second, "by_balance", "accounts", "balance")
	})
}

// requireIndexAgrees compares an index on an integer column with its table.
func requireIndexAgrees(c harness.Client, index, table, column string) {
	// The order and the limit make the planner choose the index, whether or not the table has statistics yet.
	query := fmt.Sprintf("SELECT * FROM (SELECT id, %s FROM %s ORDER BY %[1]s %%s LIMIT 100000) entries ORDER BY id", column, table)
	require.Contains(c.T, c.Run("EXPLAIN "+fmt.Sprintf(query, "")), index)
	c.RequireResult(fmt.Sprintf(query, ""), c.Run(fmt.Sprintf(query, "+ 0")))
}

// A write that commits during the drain is covered by the build. A slower one follows the change, and obeys the definitions.
func TestBuildBeforeCommitCoversConcurrentWrites(t *testing.T) {
	for write, expectedCode := range map[string]sqlerror.Code{
		"UPDATE accounts SET balance = 5 - balance WHERE id > 1":                "",
		"UPDATE accounts SET id = id + 1 WHERE id > 1":                          "",
		"UPDATE accounts SET balance = balance + 7 WHERE id = 2":                "",
		"DELETE FROM accounts WHERE id = 2; INSERT INTO accounts VALUES (0, 2)": "",
		"INSERT INTO accounts VALUES (4, 1)":                                    sqlerror.UniqueViolation,
		"INSERT INTO accounts VALUES (4, 4), (5, 4)":                            sqlerror.UniqueViolation,
		"UPDATE accounts SET balance = balance - 7 WHERE id = 2":                sqlerror.CheckViolation,
	} {
		for _, pause := range []time.Duration{500 * time.Millisecond, 6 * time.Second} {
			t.Run(fmt.Sprint(write, " ", pause), func(t *testing.T) {
				runWithCommitPauses(t, func(t *testing.T, f harness.Fixture) {
					f.First.Run("UPDATE accounts SET balance = id")
					waitForWrite := startPausedCommit(f, write, pause)
					buildErr := f.First.SendAndSleep("ALTER TABLE accounts ADD note text, ADD CONSTRAINT by_balance UNIQUE (balance), ADD "+slowCheck, 0)()
					laterErr, earlierErr := buildErr, waitForWrite()
					if pause > time.Second {
						laterErr, earlierErr = earlierErr, laterErr
					}
					require.NoError(t, earlierErr)
					require.Equal(t, cmp.Or(expectedCode, sqlerror.SuccessfulCompletion), harness.GetCode(laterErr), laterErr)
					if buildErr == nil {
						requireIndexAgrees(f.Second, "by_balance", "accounts", "balance")
					} else {
						f.Second.RequireError("SELECT note FROM accounts", sqlerror.UndefinedColumn)
					}
				})
			})
		}
	}
}

// The update commits after the pipeline's snapshot, and before its lock on items.
func TestBuildBeforeCommitCoversAnUpdateOfAllRows(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE items (id text PRIMARY KEY, code int); INSERT INTO items SELECT lpad(i::text, 2000, '0'), i FROM generate_series(0, 699) i")
		var batch pgconn.Batch
		for _, sql := range []string{"ALTER TABLE accounts ADD note text", "SELECT pg_sleep(4)", "CREATE UNIQUE INDEX by_code ON items (code)"} {
			batch.ExecParams(sql, nil, nil, nil, nil)
		}
		var build errgroup.Group
		build.Go(func() error { return f.First.PgConn().ExecBatch(t.Context(), &batch).Close() })
		time.Sleep(time.Second)
		f.Second.Run("SET statement_timeout = '2s'")
		f.Second.Run("UPDATE items SET code = 699 - code")
		require.NoError(t, build.Wait())
		requireIndexAgrees(f.Second, "by_code", "items", "code")
	})
}

// The result of the SELECT prevents a rerun, so the commit of either concurrent statement would fail the migration.
func TestConflictingStatementsWaitForABuildBeforeCommit(t *testing.T) {
	for _, concurrent := range []string{"CREATE TABLE unrelated (id int)", "UPDATE accounts SET balance = balance * 1 WHERE id = 2"} {
		t.Run(concurrent, func(t *testing.T) {
			runWithCommitPauses(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run("BEGIN; SELECT count(*) FROM accounts; UPDATE accounts SET balance = 7 WHERE id = 2; CREATE INDEX ON accounts (balance)")
				waitForConcurrent := f.Second.SendAndSleep(concurrent, 3*time.Second)
				f.First.Run("COMMIT")
				require.NoError(t, waitForConcurrent())
				f.Second.RequireResult("SELECT id FROM accounts WHERE balance = 7", "2")
			})
		})
	}
}

// The migration cannot be rerun, and the online build is ready to publish in the middle of it.
func TestOnlineBuildDoesNotFailALongerMigration(t *testing.T) {
	runWithCommitPauses(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE payments (id int PRIMARY KEY)")
		waitForBuild := f.Second.SendAndSleep("ALTER TABLE accounts ADD "+slowCheck, 100*time.Millisecond)
		f.First.Run("BEGIN; SELECT count(*) FROM payments; ALTER TABLE payments ADD code int; CREATE INDEX ON payments (code)")
		time.Sleep(6 * time.Second)
		f.First.Run("COMMIT")
		require.NoError(t, waitForBuild())
	})
}
