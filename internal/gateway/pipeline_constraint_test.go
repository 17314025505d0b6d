package gateway_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/sqlerror"
)

func TestPipelineUsesItsOwnPendingConstraints(t *testing.T) {
	const index, insert = "CREATE UNIQUE INDEX ON fees (name)", "INSERT INTO fees VALUES (2, 'a', 5) ON CONFLICT "
	const upsert, setNotNull = insert + "(name) DO UPDATE SET amount = fees.amount + excluded.amount", "ALTER TABLE fees ALTER amount SET NOT NULL"
	const insertNull, rename = "INSERT INTO fees VALUES (2, 'b')", "ALTER TABLE fees RENAME amount TO price"
	const success = sqlerror.SuccessfulCompletion
	runOnCluster(t, func(t *testing.T, f fixture) {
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
			{[]string{setNotNull, rename}, success, "1|a|1"},
			{[]string{insertNull, setNotNull, rename}, sqlerror.NotNullViolation, "1|a|1"},
		} {
			f.first.run("DROP TABLE IF EXISTS fees; CREATE TABLE fees (id int PRIMARY KEY, name text, amount int); INSERT INTO fees VALUES (1, 'a', 1)")
			var batch pgconn.Batch
			for _, sql := range c.statements {
				batch.ExecParams(sql, nil, nil, nil, nil)
			}
			_, err := f.first.PgConn().ExecBatch(t.Context(), &batch).ReadAll()
			assert.Equal(t, c.code, getCode(err), c.statements)
			assert.Equal(t, c.rows, f.first.run("ROLLBACK; SELECT * FROM fees WHERE name = 'a'"), c.statements)
		}
	})
}

func TestPipelineValidatesAConstraintBeforeItsNextChange(t *testing.T) {
	const check, unique = "ALTER TABLE accounts ADD CONSTRAINT small CHECK (balance < 9)", "CREATE UNIQUE INDEX ON accounts (balance)"
	runOnCluster(t, func(t *testing.T, f fixture) {
		sendPipeline := func(statements ...string) error {
			var batch pgconn.Batch
			for _, sql := range statements {
				batch.ExecParams(sql, nil, nil, nil, nil)
			}
			return f.first.PgConn().ExecBatch(t.Context(), &batch).Close()
		}
		for _, change := range []string{"ALTER TABLE accounts DROP balance", "DELETE FROM accounts", "UPDATE accounts SET balance = id", "TRUNCATE accounts"} {
			require.Equal(t, sqlerror.CheckViolation, getCode(sendPipeline(check, "SELECT 1", change)), change)
			require.Equal(t, sqlerror.UniqueViolation, getCode(sendPipeline(unique, change)), change)
		}
		require.NoError(t, sendPipeline("ALTER TABLE accounts ADD code int", "ALTER TABLE accounts ADD UNIQUE (balance, code)", "UPDATE accounts SET code = id"))

		// A violating row commits after the validation.
		var migration errgroup.Group
		migration.Go(func() error {
			return sendPipeline("ALTER TABLE accounts ADD CHECK (balance > 0)", "ALTER TABLE accounts DROP balance", "SELECT pg_sleep(2)")
		})
		time.Sleep(time.Second)
		f.second.run("INSERT INTO accounts VALUES (4, -4)")
		require.Error(t, migration.Wait())
		f.second.requireResult("SELECT sum(balance) FROM accounts", "296")
	})
}
