package gateway_test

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

	"tessel/internal/sqlerror"
)

// listResponses sends messages, of which only the last ends an exchange, and returns the rows, command tags and errors.
func (c client) listResponses(parts ...any) (responses []string) {
	c.t.Helper()
	c.sendMessages(parts...)
	for {
		message, err := c.PgConn().Frontend().Receive()
		require.NoError(c.t, err)
		switch message := message.(type) {
		case *pgproto3.ReadyForQuery:
			return responses
		case *pgproto3.ErrorResponse:
			responses = append(responses, strings.TrimSpace("error "+message.Code+" "+message.ConstraintName))
		case *pgproto3.DataRow, *pgproto3.CommandComplete:
			responses = append(responses, describeMessage(message))
		}
	}
}

func newQuery(sql string) *pgproto3.Query { return &pgproto3.Query{String: sql} }

// runDuringSleep sends parts, which sleep for a second, and runs concurrentSQL on the other gateway meanwhile, past their row locks.
func (f fixture) runDuringSleep(concurrentSQL string, parts ...any) []string {
	var concurrent sync.WaitGroup
	defer concurrent.Wait()
	concurrent.Go(func() {
		time.Sleep(500 * time.Millisecond)
		f.dropRowLocks()
		_, err := f.second.PgConn().Exec(context.Background(), concurrentSQL).ReadAll()
		assert.NoError(f.second.t, err)
	})
	return f.first.listResponses(parts...)
}

func TestRerunRecomputesSettings(t *testing.T) {
	const storeBalance = "BEGIN; SELECT set_config('app.balance', balance::text, true) FROM accounts WHERE id = 1 FOR UPDATE; SELECT pg_sleep(1); "
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("PREPARE set_balance(int) AS UPDATE accounts SET balance = $1 WHERE id = 1")
		for _, withdrawal := range []string{
			"UPDATE accounts SET balance = current_setting('app.balance')::int - 10 WHERE id = 1",
			"EXECUTE set_balance(current_setting('app.balance')::int - 10)",
		} {
			f.first.run("UPDATE accounts SET balance = 100")
			require.Equal(t, []string{"BEGIN", "101", "SELECT 1", "", "SELECT 1", "UPDATE 1", "101", "SHOW", "COMMIT"},
				f.runDuringSleep(addToBalance, newQuery(storeBalance+withdrawal+"; SHOW app.balance; COMMIT")))
			f.first.requireResult(readBalance, "91")
		}
		f.runDuringSleep(addToBalance, newQuery("SELECT set_config('app.tenant', 'first', false); "+doubleBalance+"; SELECT pg_sleep(1); RESET app.tenant"))
		f.first.requireResult("SELECT current_setting('app.tenant'), ("+readBalance+")", "|184")
	})
}

func TestRerunRestoresCurrval(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE lines (order_id int)")
		f.first.run("INSERT INTO orders DEFAULT VALUES")
		const insertLine = "INSERT INTO lines VALUES (currval('orders_id_seq')); "
		f.first.run("BEGIN; " + insertLine + "INSERT INTO orders DEFAULT VALUES; " + insertLine + doubleBalance)
		f.runPastRowLocks(addToBalance)
		f.first.requireResult("COMMIT", "COMMIT")
		f.first.requireResult("SELECT order_id FROM lines ORDER BY 1", f.first.run("SELECT id FROM orders ORDER BY 1"))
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
	runOnCluster(t, func(t *testing.T, f fixture) {
		for _, c := range cases {
			f.first.run("DROP TABLE IF EXISTS a, b, c; CREATE TABLE a (id int PRIMARY KEY, branch int, amount int); CREATE TABLE b (id int PRIMARY KEY, branch int, amount int)")
			f.first.run("BEGIN; CREATE TABLE IF NOT EXISTS accounts (id int); " + c.statements + "; " + doubleBalance)
			f.runPastRowLocks(c.concurrent + "; UPDATE accounts SET balance = 1 WHERE id = 1")
			expected := map[bool]string{true: "COMMIT", false: "error 40001"}[c.isRerun]
			assert.Equal(t, []string{expected}, f.first.listResponses(newQuery("COMMIT")), "%+v", c)
		}
	})
}

func TestRerunRefusesUniqueIndexOnTableOfAnotherTransaction(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const createTable = "CREATE TABLE IF NOT EXISTS a (id int); "
		responses := f.runDuringSleep(createTable+"INSERT INTO a VALUES (1), (1)",
			newQuery(createTable+"CREATE UNIQUE INDEX ON a (id); "+addToBalance+"; SELECT pg_sleep(1)"))
		require.Equal(t, []string{"CREATE TABLE", "error 23505 a_id_idx"}, responses)
		f.first.requireResult(readBalance, "100")
	})
}

func TestPipelineThatPreparesAndClosesStatementsIsRerun(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		newPipeline := func(first, closed, prepared string) messageList {
			return listMessages("BEGIN", first, "SELECT pg_sleep(1)", &pgproto3.Close{ObjectType: 'S', Name: closed},
				&pgproto3.Parse{Name: prepared, Query: doubleBalance}, &pgproto3.Bind{PreparedStatement: prepared}, &pgproto3.Execute{},
				"COMMIT", &pgproto3.Sync{})
		}
		require.Equal(t, []string{"BEGIN", "101", "SELECT 1", "", "SELECT 1", "UPDATE 1", "COMMIT"},
			f.runDuringSleep(addToBalance, newPipeline(readBalance+" FOR UPDATE", "absent", "first")))

		// The rerun fails before the Close and the Parse, so they count as skipped.
		require.Equal(t, []string{"BEGIN", "error 22012"},
			f.runDuringSleep(addToBalance, newPipeline("SELECT 1 / (balance - 203) FROM accounts WHERE id = 1 FOR UPDATE", "first", "second")))
		f.first.requireResult("ROLLBACK; EXECUTE first", "UPDATE 1")
		f.first.requireError("EXECUTE second", sqlerror.InvalidSQLStatementName)
	})
}

func TestWriteConflictIsNotReportedAsDuplicateKey(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		// The inserted key precedes the locked one, so a store meets it first.
		const lock, insert = readBalance + " FOR UPDATE; ", "INSERT INTO accounts VALUES (%d, 0); "
		f.first.run("BEGIN; " + lock + fmt.Sprintf(insert, -1))
		f.runPastRowLocks(lock + fmt.Sprintf(insert, -1))
		f.first.requireError("COMMIT", sqlerror.SerializationFailure)

		f.first.run("BEGIN; " + lock)
		f.runPastRowLocks(lock + fmt.Sprintf(insert, -2))
		responses := f.first.listResponses(newQuery(fmt.Sprintf(insert, -2) + "COMMIT"))
		require.Equal(t, "error 40001", responses[len(responses)-1])
	})
}

func TestDuplicateKeyAtCommitNamesTheFirstUniqueConstraint(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE payment (id int PRIMARY KEY, account_id int, reference int UNIQUE); CREATE INDEX ON payment (account_id)")
		for _, row := range strings.Split(f.first.run("SELECT region_id, table_name = 'payment' FROM tessel.regions WHERE table_name LIKE 'payment%'"), "\n") {
			regionID, isTable, _ := strings.Cut(row, "|")
			f.first.run(fmt.Sprintf("CALL tessel.transfer_leader(%s, '%s')", regionID, map[string]string{"t": "store-1", "f": "store-2"}[isTable]))
		}
		f.Network.SetDelay(func(from, to string) time.Duration {
			if strings.HasPrefix(from, "gateway-1") && strings.HasPrefix(to, "store-1") {
				return 20 * time.Millisecond
			}
			return 0
		})
		const insert = "INSERT INTO payment VALUES (1, 700, 1)"
		f.second.run(insert)
		time.Sleep(time.Second)
		// pgx's CopyFrom can wait for a mutex, and so stop the virtual clock.
		results := f.first.PgConn().Exec(t.Context(), "COPY payment FROM STDIN CSV")
		f.first.PgConn().Frontend().Send(&pgproto3.CopyData{Data: []byte("1,700,1")})
		f.first.PgConn().Frontend().Send(&pgproto3.CopyDone{})
		require.NoError(t, f.first.PgConn().Frontend().Flush())
		copyErr := results.Close()
		_, insertErr := f.first.Exec(t.Context(), insert)
		for _, err := range []error{copyErr, insertErr} {
			violation, isViolation := errors.AsType[*pgconn.PgError](err)
			require.True(t, isViolation)
			require.Equal(t, "payment_pkey", violation.ConstraintName)
		}
	})
}

func TestRetryMayHaveOtherParameterTypes(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		selectParameter := func(oid uint32, value string) messageList {
			messages := newExecution("SELECT $1", value)
			messages[0].(*pgproto3.Parse).ParameterOIDs = []uint32{oid}
			return listMessages("BEGIN", messages, doubleBalance, &pgproto3.Sync{})
		}
		const numericOID, textOID = 1700, 25
		f.first.listResponses(selectParameter(textOID, "a"))
		f.runPastRowLocks(addToBalance)
		f.first.requireError("COMMIT", sqlerror.SerializationFailure)
		require.Equal(t, []string{"BEGIN", "1.5", "SELECT 1", "UPDATE 1"}, f.first.listResponses(selectParameter(numericOID, "1.5")))
	})
}
