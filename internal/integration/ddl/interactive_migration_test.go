package ddl_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestInteractiveMigrationHoldsBackWriters(t *testing.T) {
	for name, statements := range accountMigrations {
		t.Run(name, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run("BEGIN; SELECT 1")
				if !strings.HasPrefix(statements[0], "ALTER") {
					f.First.Run("LOCK accounts")
				}
				for _, sql := range statements {
					f.First.Run(sql)
				}
				waitForWriter := f.Second.SendAndSleep("INSERT INTO accounts (id, balance) VALUES (4, 7)", time.Second)
				time.Sleep(10 * time.Second) // The lock outlasts its TTL.
				f.First.Run("COMMIT")
				require.NoError(t, waitForWriter())
				f.Second.RequireResult("SELECT sum(balance) FROM accounts", "307")
			})
		})
	}
}

func TestWriterThatHasSeenRowsCommitsAfterTheLockIsReleased(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for i, end := range []string{"COMMIT", "ROLLBACK", "SELECT 1 / 0"} {
			f.Second.Run("BEGIN; INSERT INTO accounts VALUES (" + strconv.Itoa(4+i) + ", 0) RETURNING id")
			f.First.Run("BEGIN; LOCK accounts IN SHARE MODE")
			waitForWriter := f.Second.SendAndSleep("COMMIT", time.Second)
			f.First.RequireResult("SELECT count(*) FROM accounts", strconv.Itoa(3+i))
			require.Equal(t, end == "SELECT 1 / 0", f.First.SendAndSleep(end, time.Second)() != nil)
			require.NoError(t, waitForWriter(), end)
		}
	})
}

func TestLockFollowsTheNameOfItsTable(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.Layouts, func(t *testing.T, f harness.Fixture) {
		third := harness.Client{Conn: f.Connect("gateway-1"), T: t}
		f.First.Run("BEGIN; LOCK accounts; DROP TABLE accounts; CREATE TABLE accounts (id int)")
		waitForLock := f.Second.SendAndSleep("BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK accounts", time.Second)
		f.First.Run("INSERT INTO accounts VALUES (1); COMMIT")
		require.NoError(t, waitForLock())
		third.RequireError("SET statement_timeout = '1s'; INSERT INTO accounts VALUES (2)", sqlerror.QueryCanceled)
		f.Second.RequireResult("TABLE accounts; COMMIT", "1")
	})
}

func TestWriteBeforeALockDoesNotCommitAfterItUnchecked(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		const insertOnce = "INSERT INTO refunds SELECT 1 WHERE NOT EXISTS (TABLE refunds)"
		f.First.Run("CREATE TABLE refunds (order_id int)")
		f.First.Run("BEGIN; " + insertOnce)
		f.Second.Run("BEGIN; LOCK refunds IN SHARE ROW EXCLUSIVE MODE; " + insertOnce + "; COMMIT")
		f.First.RequireError("COMMIT", sqlerror.SerializationFailure)
		f.First.RequireResult("SELECT count(*) FROM refunds", "1")
	})
}

func TestChangeThatWritesALockedTableWaits(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; SELECT 1; " + strings.Join(accountMigrations["rename, copy, drop"], ";"))
		waitForWriter := f.Second.SendAndSleep("CREATE ROLE tellers; INSERT INTO accounts VALUES (4, 7)", time.Second)
		f.First.Run("COMMIT")
		require.NoError(t, waitForWriter())
		f.Second.RequireResult("SELECT sum(balance) FROM accounts", "307")
	})
}

func TestStatementAfterAConcurrentChangeRerunsItsTransaction(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.Layouts, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; CREATE TABLE debits (id int); INSERT INTO accounts VALUES (4, 4)")
		f.Second.Run("TRUNCATE accounts")
		f.First.RequireResult("INSERT INTO debits SELECT id FROM accounts RETURNING id; COMMIT", "4")
	})
}

func TestRevocationOrdersTheStatementsOfWriters(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER teller; GRANT INSERT ON accounts TO teller")
		open, pipelined := f.ConnectAs("teller"), f.ConnectAs("teller")
		open.Run("BEGIN; INSERT INTO accounts VALUES (4, 0)")
		insert := func(id int) error {
			_, err := pipelined.Exec(t.Context(), "INSERT INTO accounts VALUES ($1, 0)", id)
			return err
		}
		require.NoError(t, insert(5))
		require.NoError(t, insert(6))
		f.First.Run("REVOKE INSERT ON accounts FROM teller")
		require.Equal(t, sqlerror.InsufficientPrivilege, harness.GetCode(insert(7)))
		open.RequireError("SAVEPOINT s; INSERT INTO accounts VALUES (8, 0)", sqlerror.InsufficientPrivilege)
		open.Run("ROLLBACK TO s; COMMIT")
		f.Second.RequireResult("SELECT id FROM accounts WHERE id > 3 ORDER BY id", "4\n5\n6")
	})
}

func TestStatementThatWaitsForARowOfAMigrationUsesTheNewSchema(t *testing.T) {
	for _, migration := range []string{
		strings.Join(accountMigrations["add, backfill and drop a column"], ";") + "; UPDATE accounts SET balance = balance",
		strings.Join(accountMigrations["rename, copy, drop"][:3], ";") + "; DELETE FROM old_accounts",
	} {
		for sql, expected := range map[string]string{
			"UPDATE accounts SET balance = balance - 5 WHERE id = 1 AND balance >= 5": "UPDATE 1",
			"DELETE FROM accounts WHERE balance = 100":                                "DELETE 3",
			"SELECT balance::text FROM accounts WHERE id = 1 FOR SHARE":               "100",
		} {
			t.Run(sql, func(t *testing.T) {
				harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
					f.First.Run("BEGIN;" + migration)
					var commit errgroup.Group
					commit.Go(func() error {
						time.Sleep(time.Second)
						return f.First.SendAndSleep("COMMIT", 0)()
					})
					f.Second.RequireResult("BEGIN;"+sql, expected)
					f.Second.Run("COMMIT")
					require.NoError(f.First.T, commit.Wait())
				})
			})
		}
	}
}

func TestLockTimeoutBoundsTheWaitsForATable(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.Layouts, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE debits (id int)")
		f.First.Run("BEGIN; LOCK accounts")
		f.Second.Run("SET lock_timeout = '1s'")
		for _, sql := range []string{
			"DELETE FROM accounts", "INSERT INTO debits VALUES (1); DELETE FROM accounts", "TRUNCATE accounts", "SELECT 1; LOCK accounts",
		} {
			f.Second.RequireError(sql, sqlerror.LockNotAvailable)
		}
		f.First.RequireResult("COMMIT; SELECT count(*) FROM accounts", "3")
	})
}

func TestFailedBuildRollsBackItsTransaction(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, repeat('x', 10000))")
		for _, begin := range []string{"BEGIN;", "BEGIN ISOLATION LEVEL REPEATABLE READ;"} {
			for sql, code := range map[string]sqlerror.Code{
				"CREATE INDEX ON notes (body)":                                     sqlerror.ProgramLimitExceeded,
				"CREATE INDEX ON accounts (balance); CREATE INDEX ON notes (body)": sqlerror.ProgramLimitExceeded,
				"CREATE UNIQUE INDEX ON accounts (balance)":                        sqlerror.UniqueViolation,
				"ALTER TABLE accounts ADD CHECK (id < 4)":                          sqlerror.CheckViolation,
			} {
				f.First.RequireError(begin+"INSERT INTO accounts VALUES (4, 4);"+sql+"; COMMIT", code)
				f.First.Run("ROLLBACK")
				f.Second.RequireResult("SELECT count(*) FROM accounts; SELECT count(*) FROM pg_indexes", "3\n2")
			}
		}
		f.First.RequireError("BEGIN; CREATE INDEX ON notes (body); COMMIT", sqlerror.ProgramLimitExceeded)
		f.Second.RequireResult("SELECT count(*) FROM pg_indexes", "2")
	})
}
