package isolation_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

// runDuringSleep sends parts, which sleep for a second, and runs concurrentSQL on the other gateway meanwhile, past their row locks.
func runDuringSleep(f harness.Fixture, concurrentSQL string, parts ...any) []string {
	var concurrent sync.WaitGroup
	defer concurrent.Wait()
	concurrent.Go(func() {
		time.Sleep(500 * time.Millisecond)
		f.DropRowLocks()
		_, err := f.Second.PgConn().Exec(context.Background(), concurrentSQL).ReadAll()
		assert.NoError(f.Second.T, err)
	})
	return f.First.ListResponses(parts...)
}

func TestRerunRecomputesSettings(t *testing.T) {
	const storeBalance = "BEGIN; SELECT set_config('app.balance', balance::text, true) FROM accounts WHERE id = 1 FOR UPDATE; SELECT pg_sleep(1); "
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("PREPARE set_balance(int) AS UPDATE accounts SET balance = $1 WHERE id = 1")
		for _, withdrawal := range []string{
			"UPDATE accounts SET balance = current_setting('app.balance')::int - 10 WHERE id = 1",
			"EXECUTE set_balance(current_setting('app.balance')::int - 10)",
		} {
			f.First.Run("UPDATE accounts SET balance = 100")
			require.Equal(t, []string{"BEGIN", "101", "SELECT 1", "", "SELECT 1", "UPDATE 1", "101", "SHOW", "COMMIT"},
				runDuringSleep(f, harness.AddToBalance, harness.NewQuery(storeBalance+withdrawal+"; SHOW app.balance; COMMIT")))
			f.First.RequireResult(harness.ReadBalance, "91")
		}
		runDuringSleep(f, harness.AddToBalance, harness.NewQuery("SELECT set_config('app.tenant', 'first', false); "+harness.DoubleBalance+"; SELECT pg_sleep(1); RESET app.tenant"))
		f.First.RequireResult("SELECT current_setting('app.tenant'), ("+harness.ReadBalance+")", "|184")
	})
}

func TestRerunRestoresCurrval(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE lines (order_id int)")
		f.First.Run("INSERT INTO orders DEFAULT VALUES")
		const insertLine = "INSERT INTO lines VALUES (currval('orders_id_seq')); "
		f.First.Run("BEGIN; " + insertLine + "INSERT INTO orders DEFAULT VALUES; " + insertLine + harness.DoubleBalance)
		f.RunPastRowLocks(harness.AddToBalance)
		f.First.RequireResult("COMMIT", "COMMIT")
		f.First.RequireResult("SELECT order_id FROM lines ORDER BY 1", f.First.Run("SELECT id FROM orders ORDER BY 1"))
	})
}

func TestRerunMustRepeatWhatTheClientWasTold(t *testing.T) {
	const swapTables = "ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b"
	cases := []struct {
		statements, concurrent string
		isRerun                bool
	}{
		{"DROP TABLE IF EXISTS c", "CREATE TABLE c (id int)", false},
		{"SET LOCAL client_min_messages = error; DROP TABLE IF EXISTS c", "CREATE TABLE c (id int)", false},
		{"CREATE TABLE IF NOT EXISTS c (id int)", "CREATE TABLE c (other int)", false},
		{"GRANT SELECT ON a TO PUBLIC", swapTables, false},
		{"INSERT INTO a VALUES (1, 7, 500)", "ALTER TABLE a DROP branch, ADD fee int", false},
		{"INSERT INTO a (id, amount) VALUES (1, 500)", swapTables, false},
		{"INSERT INTO a (id, amount) VALUES (1, 500)", "ALTER TABLE a RENAME amount TO old; ALTER TABLE a RENAME branch TO amount", false},
		{"INSERT INTO a SELECT * FROM b", "ALTER TABLE b DROP branch, ADD fee int", false},
		{"UPDATE accounts SET balance = length(set_config('app.old', balance::text, true)) WHERE id = 2; SHOW app.old",
			"UPDATE accounts SET balance = 5 WHERE id = 2", false},
		{"INSERT INTO a VALUES (1, 7, 500)", "ALTER TABLE a ADD fee int", true},
		{"UPDATE a SET amount = 1 WHERE branch = 7", "ALTER TABLE a ADD fee int", true},
		{"INSERT INTO a (id, amount) VALUES (1, 500)", "ALTER TABLE a DROP branch", true},
		{"UPDATE a SET amount = 1 WHERE id > 7", "ALTER TABLE a RENAME branch TO office", true},
		{"INSERT INTO a (id) SELECT second FROM b AS renamed (first, second)", "ALTER TABLE b DROP branch", false},
		{"DELETE FROM accounts WHERE id IN (SELECT balance FROM a)", "ALTER TABLE a ADD balance int", false},
		{"UPDATE a SET amount = length(to_jsonb(a)::text)", "ALTER TABLE a ADD fee int", false},
		{"INSERT INTO a SELECT * FROM b; SHOW TimeZone", "CREATE INDEX ON a (amount)", true},
		{"DROP TABLE IF EXISTS c; CREATE TABLE c (id serial PRIMARY KEY); INSERT INTO c DEFAULT VALUES; CREATE INDEX ON c (id)", "DROP TABLE b", true},
	}
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, c := range cases {
			f.First.Run("DROP TABLE IF EXISTS a, b, c; CREATE TABLE a (id int PRIMARY KEY, branch int, amount int); CREATE TABLE b (id int PRIMARY KEY, branch int, amount int)")
			f.First.Run("BEGIN; CREATE TABLE IF NOT EXISTS accounts (id int); " + c.statements + "; " + harness.DoubleBalance)
			f.RunPastRowLocks(c.concurrent + "; UPDATE accounts SET balance = 1 WHERE id = 1")
			expected := map[bool]string{true: "COMMIT", false: "error 40001"}[c.isRerun]
			assert.Equal(t, []string{expected}, f.First.ListResponses(harness.NewQuery("COMMIT")), "%+v", c)
		}
	})
}

func TestRerunRefusesUniqueIndexOnTableOfAnotherTransaction(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const createTable = "CREATE TABLE IF NOT EXISTS a (id int); "
		responses := runDuringSleep(f, createTable+"INSERT INTO a VALUES (1), (1)",
			harness.NewQuery(createTable+"CREATE UNIQUE INDEX ON a (id); "+harness.AddToBalance+"; SELECT pg_sleep(1)"))
		require.Equal(t, []string{"CREATE TABLE", "error 23505 a_id_idx"}, responses)
		f.First.RequireResult(harness.ReadBalance, "100")
	})
}

func TestPipelineThatPreparesAndClosesStatementsIsRerun(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		newPipeline := func(first, closed, prepared string) harness.MessageList {
			return harness.ListMessages("BEGIN", first, "SELECT pg_sleep(1)", &pgproto3.Close{ObjectType: 'S', Name: closed},
				&pgproto3.Parse{Name: prepared, Query: harness.DoubleBalance}, &pgproto3.Bind{PreparedStatement: prepared}, &pgproto3.Execute{},
				"COMMIT", &pgproto3.Sync{})
		}
		require.Equal(t, []string{"BEGIN", "101", "SELECT 1", "", "SELECT 1", "UPDATE 1", "COMMIT"},
			runDuringSleep(f, harness.AddToBalance, newPipeline(harness.ReadBalance+" FOR UPDATE", "absent", "first")))

		// The rerun fails before the Close and the Parse, so they count as skipped.
		require.Equal(t, []string{"BEGIN", "error 22012"},
			runDuringSleep(f, harness.AddToBalance, newPipeline("SELECT 1 / (balance - 203) FROM accounts WHERE id = 1 FOR UPDATE", "first", "second")))
		f.First.RequireResult("ROLLBACK; EXECUTE first", "UPDATE 1")
		f.First.RequireError("EXECUTE second", sqlerror.InvalidSQLStatementName)
	})
}

func TestWriteConflictIsNotReportedAsDuplicateKey(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		// The inserted key precedes the locked one, so a store meets it first.
		const lock, insert = harness.ReadBalance + " FOR UPDATE; ", "INSERT INTO accounts VALUES (%d, 0); "
		f.First.Run("BEGIN; " + lock + fmt.Sprintf(insert, -1))
		f.RunPastRowLocks(lock + fmt.Sprintf(insert, -1))
		f.First.RequireError("COMMIT", sqlerror.SerializationFailure)

		f.First.Run("BEGIN; " + lock)
		f.RunPastRowLocks(lock + fmt.Sprintf(insert, -2))
		responses := f.First.ListResponses(harness.NewQuery(fmt.Sprintf(insert, -2) + "COMMIT"))
		require.Equal(t, "error 40001", responses[len(responses)-1])
	})
}

func TestDuplicateKeyAtCommitNamesTheFirstUniqueConstraint(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE payment (id int PRIMARY KEY, account_id int, reference int UNIQUE); CREATE INDEX ON payment (account_id)")
		for _, row := range strings.Split(f.First.Run("SELECT region_id, table_name = 'payment' FROM tessel.regions WHERE table_name LIKE 'payment%'"), "\n") {
			regionID, isTable, _ := strings.Cut(row, "|")
			f.First.Run(fmt.Sprintf("CALL tessel.transfer_leader(%s, '%s')", regionID, map[string]string{"t": "store-1", "f": "store-2"}[isTable]))
		}
		f.Network.SetDelay(func(from, to string) time.Duration {
			if strings.HasPrefix(from, "gateway-1") && strings.HasPrefix(to, "store-1") {
				return 20 * time.Millisecond
			}
			return 0
		})
		const insert = "INSERT INTO payment VALUES (1, 700, 1)"
		f.Second.Run(insert)
		time.Sleep(time.Second)
		// pgx's CopyFrom can wait for a mutex, and so stop the virtual clock.
		results := f.First.PgConn().Exec(t.Context(), "COPY payment FROM STDIN CSV")
		f.First.PgConn().Frontend().Send(&pgproto3.CopyData{Data: []byte("1,700,1")})
		f.First.PgConn().Frontend().Send(&pgproto3.CopyDone{})
		require.NoError(t, f.First.PgConn().Frontend().Flush())
		copyErr := results.Close()
		_, insertErr := f.First.Exec(t.Context(), insert)
		for _, err := range []error{copyErr, insertErr} {
			violation, isViolation := errors.AsType[*pgconn.PgError](err)
			require.True(t, isViolation)
			require.Equal(t, "payment_pkey", violation.ConstraintName)
		}
	})
}

func TestRetryMayHaveOtherParameterTypes(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		selectParameter := func(oid uint32, value string) harness.MessageList {
			messages := harness.NewExecution("SELECT $1", value)
			messages[0].(*pgproto3.Parse).ParameterOIDs = []uint32{oid}
			return harness.ListMessages("BEGIN", messages, harness.DoubleBalance, &pgproto3.Sync{})
		}
		const numericOID, textOID = 1700, 25
		f.First.ListResponses(selectParameter(textOID, "a"))
		f.RunPastRowLocks(harness.AddToBalance)
		f.First.RequireError("COMMIT", sqlerror.SerializationFailure)
		require.Equal(t, []string{"BEGIN", "1.5", "SELECT 1", "UPDATE 1"}, f.First.ListResponses(selectParameter(numericOID, "1.5")))
	})
}
