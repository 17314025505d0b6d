package isolation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestPipelineUsesItsOwnPendingConstraints(t *testing.T) {
	const index, insert = "CREATE UNIQUE INDEX ON fees (name)", "INSERT INTO fees VALUES (2, 'a', 5) ON CONFLICT "
	const upsert, setNotNull = insert + "(name) DO UPDATE SET amount = fees.amount + excluded.amount", "ALTER TABLE fees ALTER amount SET NOT NULL"
	const insertNull, rename = "INSERT INTO fees VALUES (2, 'b')", "ALTER TABLE fees RENAME amount TO price"
	const insertDuplicate, success = "INSERT INTO fees VALUES (2, 'a', 5)", sqlerror.SuccessfulCompletion
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, c := range []struct {
			statements []string
			code       sqlerror.Code
			rows       string
		}{
			{[]string{index, upsert, upsert}, success, "1|a|11"},
			{[]string{index, insert + "DO NOTHING", "DELETE FROM fees WHERE id = 1"}, success, "SELECT 0"},
			{[]string{index, "UPDATE fees SET name = 'b'", upsert}, success, "2|a|5"},
			{[]string{index, upsert, "DELETE FROM fees", upsert}, success, "2|a|5"},
			{[]string{index, "BEGIN", "SAVEPOINT s", upsert, "ROLLBACK TO s", upsert, "COMMIT"}, success, "1|a|6"},
			{[]string{"INSERT INTO fees VALUES (3, 'a')", index, upsert}, sqlerror.UniqueViolation, "1|a|1"},
			{[]string{setNotNull, "ALTER TABLE fees ALTER amount DROP NOT NULL", insertNull}, success, "1|a|1"},
			{[]string{index, insertDuplicate, "DELETE FROM fees WHERE id = 1"}, sqlerror.UniqueViolation, "1|a|1"},
			{[]string{index, insertDuplicate, "DROP INDEX fees_name_idx"}, sqlerror.UniqueViolation, "1|a|1"},
			{[]string{index, "BEGIN", "SAVEPOINT s", "DELETE FROM fees", "ROLLBACK TO s", insertDuplicate}, sqlerror.UniqueViolation, "1|a|1"},
			{[]string{index, "DELETE FROM fees", insertDuplicate}, success, "2|a|5"},
			{[]string{setNotNull, insertNull}, sqlerror.NotNullViolation, "1|a|1"},
			{[]string{insertNull, setNotNull, "INSERT INTO accounts VALUES (1, 1)"}, sqlerror.NotNullViolation, "1|a|1"},
			{[]string{setNotNull, rename}, success, "1|a|1"},
			{[]string{insertNull, setNotNull, rename}, sqlerror.NotNullViolation, "1|a|1"},
		} {
			f.First.Run("DROP TABLE IF EXISTS fees; CREATE TABLE fees (id int PRIMARY KEY, name text, amount int); INSERT INTO fees VALUES (1, 'a', 1)")
			assert.Equal(t, c.code, harness.GetCode(f.First.SendPipeline(c.statements...)), c.statements)
			assert.Equal(t, c.rows, f.First.Run("ROLLBACK; SELECT * FROM fees WHERE name = 'a'"), c.statements)
		}
	})
}

func TestPipelineValidatesAConstraintBeforeItsNextChange(t *testing.T) {
	const check, unique = "ALTER TABLE accounts ADD CONSTRAINT small CHECK (balance < 9)", "CREATE UNIQUE INDEX ON accounts (balance)"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		sendPipeline := f.First.SendPipeline
		for _, change := range []string{"ALTER TABLE accounts DROP balance", "DELETE FROM accounts", "UPDATE accounts SET balance = id", "TRUNCATE accounts"} {
			require.Equal(t, sqlerror.CheckViolation, harness.GetCode(sendPipeline(check, "SELECT 1", change)), change)
			require.Equal(t, sqlerror.UniqueViolation, harness.GetCode(sendPipeline(unique, change)), change)
		}
		require.NoError(t, sendPipeline("ALTER TABLE accounts ADD code int", "ALTER TABLE accounts ADD UNIQUE (balance, code)", "UPDATE accounts SET code = id"))

		// A violating row is sent after the validation.
		var migration errgroup.Group
		migration.Go(func() error {
			return sendPipeline("ALTER TABLE accounts ADD CHECK (balance > 0)", "ALTER TABLE accounts DROP balance", "SELECT pg_sleep(2)")
		})
		time.Sleep(time.Second)
		f.Second.RequireError("INSERT INTO accounts (id, balance) VALUES (4, -4)", sqlerror.UndefinedColumn)
		require.NoError(t, migration.Wait())
	})
}

func TestPipelineReportsViolationOfItsNotNull(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE notes (note text)")
		require.Equal(t, sqlerror.NotNullViolation, harness.GetCode(f.First.SendPipeline("ALTER TABLE notes ALTER note SET NOT NULL", "INSERT INTO notes VALUES (NULL)")))
	})
}

func TestPipelineSeesItsConstraintsAsValid(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for query, expected := range map[string]string{
			"SELECT string_agg(conname, ',' ORDER BY conname) FROM pg_constraint WHERE conrelid = 'notes'::regclass": "notes_id_check,notes_pkey",
			"SELECT is_nullable FROM information_schema.columns WHERE table_name = 'notes' AND column_name = 'id'":   "NO",
			"SELECT note FROM notes GROUP BY id": "a",
			harness.CountUnfinished:              "0",
		} {
			f.First.Run("DROP TABLE IF EXISTS notes; CREATE TABLE notes (id int GENERATED ALWAYS AS (1) STORED, note text); INSERT INTO notes (note) VALUES ('a')")
			// A key on a generated column is built as an index.
			results, err := f.First.RunPipeline("ALTER TABLE notes ADD PRIMARY KEY (id), ADD CHECK (id > 0)", query)
			require.NoError(t, err, query)
			assert.Equal(t, expected, string(results[1].Rows[0][0]), query)
		}
	})
}

// The concurrent statement waits, and then obeys the constraints.
func TestWriterFollowsThePipelineThatAddsAConstraint(t *testing.T) {
	const check, unique = "ALTER TABLE notes ADD CONSTRAINT short CHECK (length(note) = 1)", "ALTER TABLE notes ADD UNIQUE (note)"
	const insert, erase = "INSERT INTO notes VALUES ", "UPDATE notes SET note = '-' WHERE id > 1"
	const upsert = insert + "(4, 'a'), (5, 'c') ON CONFLICT (note) DO NOTHING"
	const success = sqlerror.SuccessfulCompletion
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, c := range []struct {
			earlier           []string
			concurrent, later string
			code              sqlerror.Code
			rows              string
		}{
			{[]string{check, "DELETE FROM accounts WHERE id = 1"}, insert + "(2, 'long')", erase, sqlerror.CheckViolation, "1a"},
			{[]string{check, "TABLE notes"}, insert + "(2, 'long')", erase, sqlerror.CheckViolation, "1a"},
			{[]string{check, "ALTER TABLE notes DROP CONSTRAINT short"}, insert + "(2, 'long')", erase, success, "1a,2long"},
			{[]string{check, "TABLE notes"}, insert + "(2, 'b')", erase, success, "1a,2b"},
			{[]string{unique, "DELETE FROM accounts WHERE id = 1"}, insert + "(2, 'a')", erase, sqlerror.UniqueViolation, "1a"},
			{[]string{unique, insert + "(3, 'b')"}, insert + "(2, 'a')", "DELETE FROM notes", success, "2a"},
			{[]string{unique, insert + "(3, 'b')"}, insert + "(2, 'b')", "TABLE notes", sqlerror.UniqueViolation, "1a,3b"},
			{[]string{unique, insert + "(3, 'b') ON CONFLICT DO NOTHING"}, "UPDATE notes SET note = 'c' WHERE id = 1", upsert, sqlerror.UniqueViolation, "1a,3b,5c"},
			{[]string{unique, "UPDATE notes SET note = 'b'"}, "UPDATE notes SET note = 'b' WHERE id = 1", upsert, success, "1b,4a,5c"},
		} {
			f.First.Run("DROP TABLE IF EXISTS notes; CREATE TABLE notes (id int PRIMARY KEY, note text); " + insert + "(1, 'a')")
			var migration errgroup.Group
			migration.Go(func() error {
				return f.First.SendPipeline(slices.Concat(c.earlier, []string{"SELECT pg_sleep(2)", c.later})...)
			})
			time.Sleep(time.Second)
			assert.Equal(t, c.code, harness.GetCode(f.Second.SendAndSleep(c.concurrent, 0)()), c)
			assert.NoError(t, migration.Wait(), c)
			assert.Equal(t, c.rows, f.Second.Run("SELECT string_agg(id::text || note, ',' ORDER BY id) FROM notes"), c)
		}
	})
}

func TestUpsertEndsAfterAnUncheckedInsertHasHiddenItsRow(t *testing.T) {
	const upsert = "INSERT INTO customers VALUES (2, 'old', 1) ON CONFLICT (email) DO UPDATE SET visit_count = customers.visit_count + 1"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE customers (id int PRIMARY KEY, email text UNIQUE, visit_count int); INSERT INTO customers VALUES (1, 'old', 0)")
		f.First.Run("SET statement_timeout = '1s'")
		f.Network.SetDelay(func(string, string) time.Duration { return time.Millisecond }) // A loop of requests then reaches the timeout.
		for _, level := range []string{"READ COMMITTED", "REPEATABLE READ"} {
			f.First.Run("SET default_transaction_isolation = '" + level + "'")
			for statements, expected := range map[string][]string{
				"INSERT INTO customers VALUES (1, 'new', 0) ON CONFLICT DO NOTHING; ":              {"INSERT 0 0", "INSERT 0 1"},
				"INSERT INTO customers VALUES (1, 'new', 0); ":                                     {"error 23505 customers_pkey"},
				"INSERT INTO customers VALUES (1, 'new', 0); DELETE FROM customers WHERE id = 1; ": {"error 23505 customers_pkey"},
			} {
				require.Equal(t, expected, f.First.ListResponses(harness.NewQuery(statements+upsert)), "%s at %s", statements, level)
			}
		}
		f.First.RequireResult("TABLE customers", "1|old|2")
	})
}
