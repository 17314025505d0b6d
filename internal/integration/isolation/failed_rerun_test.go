package isolation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestRerunChecksTheWritesBeforeASavepoint(t *testing.T) {
	const incrementLockedRow = "UPDATE accounts SET balance = balance + 1 WHERE id = 3"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.Second.Run("BEGIN; SELECT FROM accounts WHERE id = 3 FOR UPDATE")
		for _, failure := range []struct{ setting, statement, response string }{
			{"lock_timeout = 0", "INSERT INTO accounts VALUES (2, 0)", "error 23505 accounts_pkey"},
			{"lock_timeout = '2s'", incrementLockedRow, "error 55P03"},
			{"statement_timeout = '2s'", incrementLockedRow, "error 57014"},
		} {
			f.First.Run("RESET ALL; SET " + failure.setting)
			for _, write := range [][2]string{
				{"INSERT INTO accounts VALUES (1, 999) ON CONFLICT DO NOTHING", "INSERT 0 0"},
				{"UPDATE accounts SET balance = balance - 500 WHERE id = 1 AND balance >= 500", "UPDATE 0"},
				{"UPDATE accounts SET balance = balance + 1 WHERE id = 77", "UPDATE 0"},
			} {
				// Only a statement with a cached plan shares its call of Execute with the COMMIT.
				for range 2 {
					require.Equal(t, []string{"BEGIN", write[1], "SAVEPOINT", failure.response},
						f.First.ListResponses("BEGIN", write[0], "SAVEPOINT s", failure.statement, "COMMIT", &pgproto3.Sync{}), "%v, %v", failure, write)
					f.First.RequireResult("ROLLBACK TO s; "+harness.SumBalances, "300")
					f.First.RequireResult("COMMIT", "COMMIT")
				}
			}
		}
	})
}

func TestRerunThatHasSentRowsIsNotRepeated(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE documents (version int, account_id int, body text); INSERT INTO documents VALUES (1, 1, repeat('x', 200000))`)
		secondWriter := harness.Client{Conn: f.Connect("gateway-2"), T: t}
		f.Second.Run("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 3; UPDATE documents SET version = 2, account_id = 2, body = repeat('y', 300000)")
		secondWriter.Run("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 2")
		pending := f.First.Send(`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT body, version FROM documents UNION ALL SELECT repeat('a', 20000), 0 ORDER BY 2;
			UPDATE accounts SET balance = balance * 2 WHERE id = (SELECT account_id FROM documents); UPDATE accounts SET balance = balance * 2 WHERE id = 3; COMMIT`)
		require.Equal(t, harness.WaitingResult, pending.GetResult())
		f.Second.Run("COMMIT")
		require.Equal(t, harness.WaitingResult, pending.GetResult())
		secondWriter.Run("UPDATE documents SET version = 3; COMMIT")
		require.Equal(t, "error 40001", pending.GetResult())
	})
}

// failRerunBefore runs a transaction whose statements follow a debit and precede a deadlock. Any rerun fails at the debit.
func failRerunBefore(f harness.Fixture, statements string) (result string) {
	f.First.Run("UPDATE accounts SET balance = 100")
	f.Second.Run("BEGIN; UPDATE accounts SET balance = 1 WHERE id = 2")
	pending := f.First.Send("BEGIN; SAVEPOINT s; UPDATE accounts SET balance = 100 / balance WHERE id = 1; " + statements + "; UPDATE accounts SET balance = 7 WHERE id = 2; COMMIT")
	require.Equal(f.First.T, harness.WaitingResult, pending.GetResult())
	f.Second.Run("UPDATE accounts SET balance = 0 WHERE id = 1; COMMIT")
	result = <-pending
	f.First.Run("ROLLBACK TO s")
	return result
}

func TestFailedRerunUndoesTheAdvisoryCallsThatItSkips(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		require.Equal(t, "error 22012", failRerunBefore(f, "SELECT pg_advisory_xact_lock(1), pg_advisory_lock(2)"))
		f.Second.RequireResult(countAdvisoryLocks, "0")
		f.First.Run("SELECT pg_advisory_xact_lock(1), pg_advisory_lock(3)")
		f.Second.RequireResult("SELECT key FROM tessel.advisory_locks ORDER BY 1", "1\n3")
		f.First.Run("ROLLBACK")

		// An unlock cannot be undone, so the client must not see it skipped.
		require.Equal(t, "error 40P01", failRerunBefore(f, "SELECT pg_advisory_unlock(3)"))
		f.Second.RequireResult(countAdvisoryLocks, "0")
	})
}

func TestFailedRerunKeepsTheAdvisoryLockThatTheClientWasGranted(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; INSERT INTO accounts VALUES (4, 4); SELECT pg_advisory_lock(1)")
		f.Second.Run("ALTER TABLE accounts RENAME TO renamed")
		f.First.RequireError("COMMIT", sqlerror.UndefinedTable)
		f.Second.RequireResult(countAdvisoryLocks, "1")
	})
}

func TestStatementsAfterARerunTakeNewSnapshots(t *testing.T) {
	for _, wait := range []string{"SELECT pg_advisory_xact_lock(1)", "SELECT pg_sleep(3)"} {
		t.Run(wait, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.Second.Run("SELECT pg_advisory_lock(1); BEGIN; UPDATE accounts SET id = 4 WHERE id = 3")
				pending := f.First.Send("UPDATE accounts SET balance = 0 WHERE id > 2; " + wait + "; " + harness.ReadBalance)
				require.Equal(t, harness.WaitingResult, pending.GetResult())
				f.Second.Run("COMMIT")
				time.Sleep(time.Second)
				f.Second.Run(harness.AddToBalance)
				f.Second.Run("SELECT pg_advisory_unlock(1)")
				require.Equal(t, "SELECT 1\n101", <-pending)
			})
		})
	}
}

func TestRerunRepeatsTheValueThatCurrvalHasReturned(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE payments (id serial PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY (INCREMENT -3), amount int)")
		for _, rowCount := range []int{1, 1000} {
			f.First.Run(fmt.Sprintf("BEGIN; INSERT INTO payments (amount) SELECT generate_series(1, %d)", rowCount))
			lastValues := f.First.Run("SELECT currval('payments_id_seq'), currval('payments_number_seq')")
			f.Second.Run(fmt.Sprintf("ALTER TABLE payments ADD note_%d text", rowCount))
			f.First.RequireResult("COMMIT; SELECT max(id), min(number) FROM payments", lastValues)
		}
	})
}

// K1150: the first write changes no row, which only the commit would have found.
func TestFailedPipelineReportsNoUnverifiedTag(t *testing.T) {
	const firstWrite = "UPDATE accounts SET balance = balance + 1 WHERE id = 77"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		requireFailure := func(secondWrite string) {
			for range 2 { // Only a statement with a cached plan shares its call of Execute with the COMMIT.
				responses := f.First.ListResponses("BEGIN", firstWrite, secondWrite, "COMMIT", &pgproto3.Sync{})
				require.NotContains(t, responses[:min(2, len(responses))], "UPDATE 1", secondWrite)
				require.Regexp(t, "^error (55P03|57014)", responses[len(responses)-1])
				f.First.RequireError("SELECT", sqlerror.InFailedSQLTransaction)
				f.First.Run("ROLLBACK")
			}
		}
		f.Second.Run("BEGIN; SELECT FROM accounts WHERE id = 3 FOR UPDATE")
		for _, setting := range []string{"lock_timeout = '2s'", "statement_timeout = '2s'"} {
			f.First.Run("RESET ALL; SET " + setting)
			requireFailure("UPDATE accounts SET balance = 0 WHERE id >= 3")
		}
		f.First.Run("SET statement_timeout = '500ms'")
		f.Network.Partition([]string{"gateway-1"}, f.ListNames("store"))
		requireFailure("UPDATE accounts SET balance = balance + 1 WHERE id = 2")
	})
}

func TestTimeoutAtTheStartOfARerunReportsNoUnverifiedTag(t *testing.T) {
	const debit = "BEGIN; UPDATE accounts SET balance = balance - 500 WHERE id = 1 AND balance >= 500; COMMIT"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		delayLinks(f, "gateway-1", "meta", 4*time.Millisecond)
		var responses []string
		for timeout := 1; !slices.Contains(responses, "COMMIT"); timeout++ {
			f.First.Run(fmt.Sprint("ROLLBACK; SET statement_timeout = ", timeout))
			responses = f.First.ListResponses(harness.NewQuery(debit))
			if !slices.Contains(responses, "error 40003") {
				require.NotContains(t, responses, "UPDATE 1", "statement_timeout = %d", timeout)
			}
		}
	})
}
