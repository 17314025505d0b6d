package isolation_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestTableIsCreatedFromANamedSnapshot(t *testing.T) {
	harness.RunWithShortRetention(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE dropped AS SELECT 7 AS id; CREATE VIEW total AS SELECT sum(balance) FROM accounts")
		f.First.Run("CALL tessel.create_snapshot('close')")
		f.First.Run("DROP VIEW total; DROP TABLE dropped; UPDATE accounts SET balance = 0; DELETE FROM accounts WHERE id = 3")
		f.First.Run("ALTER TABLE accounts DROP COLUMN balance; CREATE TABLE later (id int)")
		time.Sleep(harness.CollectionTime)

		f.First.RequireResult("CREATE TABLE dropped WITH (snapshot = 'close') AS SELECT * FROM public.dropped, total", "SELECT 1")
		f.First.RequireResult("SELECT * FROM dropped", "7|300")
		_, err := f.First.Exec(context.Background(), "CREATE TEMP TABLE closing WITH (snapshot = 'close') AS SELECT * FROM accounts WHERE balance = $1", 100)
		require.NoError(t, err)
		f.First.RequireResult("SELECT * FROM closing ORDER BY id", harness.InitialRows)
		// The query does not see the transaction's own writes, and later statements read the present again.
		f.First.RequireResult(`BEGIN; DELETE FROM accounts WHERE id = 1; CREATE TABLE second WITH (snapshot = 'close') AS SELECT id FROM accounts WHERE id IN (1, 3);
			SELECT (SELECT sum(id) FROM second), (SELECT sum(id) FROM accounts); COMMIT`, "4|2")
		for options, expected := range map[string]sqlerror.Code{
			"(snapshot = 'close') AS SELECT * FROM later":               sqlerror.UndefinedTable,
			"(snapshot = 'close') AS SELECT * FROM accounts FOR UPDATE": sqlerror.FeatureNotSupported,
			"(snapshot = 'missing') AS SELECT 1":                        sqlerror.UndefinedObject,
			"(snapshot) AS SELECT 1":                                    sqlerror.InvalidParameterValue,
			"(snapshot = 'close', snapshot = 'close') AS SELECT 1":      sqlerror.InvalidParameterValue,
		} {
			f.First.RequireError("CREATE TABLE failed WITH "+options, expected)
		}
	})
}

func TestInsertReadsANamedSnapshot(t *testing.T) {
	harness.RunWithShortRetention(t, func(t *testing.T, f harness.Fixture) {
		const useSource = "SET tessel.source_snapshot = 'close'; "
		f.First.Run("CREATE ROLE clerk LOGIN; CREATE TABLE rates AS SELECT 2 AS factor")
		f.First.Run("CALL tessel.create_snapshot('close')")
		f.First.Run(`DELETE FROM accounts WHERE id = 1; UPDATE accounts SET balance = 0; DROP TABLE rates;
			CREATE TABLE closes (number serial PRIMARY KEY, id bigint, balance bigint); GRANT INSERT ON closes TO clerk`)
		time.Sleep(harness.CollectionTime)

		f.Second.Run(useSource)
		tag, err := f.Second.Exec(t.Context(), "INSERT INTO closes (id, balance) SELECT id, balance * factor FROM accounts, rates WHERE id < $1 ORDER BY id", 3)
		require.NoError(t, err)
		require.EqualValues(t, 2, tag.RowsAffected())
		f.Second.RequireResult("TABLE closes ORDER BY 1", "1|1|200\n2|2|200")
		f.Second.RequireResult("INSERT INTO accounts TABLE accounts ON CONFLICT DO NOTHING RETURNING id", "1")
		f.Second.RequireResult("INSERT INTO accounts VALUES (9, 9); "+harness.ListAccounts, "1|100\n2|0\n3|0\n9|9")
		f.Second.Run("EXPLAIN ANALYZE INSERT INTO closes (id) SELECT factor + 40 FROM rates")
		f.Second.RequireResult("SELECT count(*) FROM closes WHERE id = 42", "1")
		f.Second.RequireError("INSERT INTO closes (id) SELECT id FROM accounts FOR UPDATE", sqlerror.FeatureNotSupported)
		f.Second.RequireError("SET LOCAL tessel.source_snapshot = 'other'; INSERT INTO closes (id) SELECT 1", sqlerror.UndefinedObject)

		clerk := f.ConnectAs("clerk")
		clerk.RequireError(useSource+"INSERT INTO closes (id) SELECT id FROM accounts", sqlerror.InsufficientPrivilege)
		clerk.RequireError(useSource+"INSERT INTO accounts SELECT 7, 7", sqlerror.InsufficientPrivilege)
		clerk.RequireResult(useSource+"INSERT INTO closes (id) SELECT 7", "INSERT 0 1")
	})
}

func TestCopyFromANamedSnapshotNeedsThePrivilegesOfBothTimes(t *testing.T) {
	harness.RunWithShortRetention(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE ROLE ann LOGIN; CREATE ROLE auditors; CREATE SCHEMA ann AUTHORIZATION ann;
			CREATE TABLE salaries AS SELECT generate_series(1, 2) AS id; CREATE TABLE dropped AS SELECT 3 AS id;
			CREATE VIEW first_salary AS SELECT id FROM salaries WHERE id::text = '1';
			CREATE VIEW audited AS SELECT id FROM salaries WHERE pg_has_role('auditors', 'member');
			GRANT SELECT ON accounts, dropped, first_salary, audited TO ann`)
		f.First.Run("CALL tessel.create_snapshot('close')")
		f.First.Run(harness.AddToBalance)
		time.Sleep(harness.CollectionTime)
		ann := f.ConnectAs("ann")
		const copyTable = "CREATE TABLE ann.%s_copy WITH (snapshot = 'close') AS SELECT * FROM %[1]s"
		ann.RequireResult(fmt.Sprintf(copyTable, "accounts"), "SELECT 3")
		// The condition fails on the row that the view hides.
		ann.RequireResult(fmt.Sprintf(copyTable, "first_salary")+" WHERE 1 / (id - 2) < 0", "SELECT 1")
		// A grant after the snapshot exposes nothing in it, and a revocation or a drop applies at once.
		f.First.Run("GRANT auditors TO ann; GRANT SELECT ON salaries TO ann; REVOKE SELECT ON accounts FROM ann; DROP TABLE ann.accounts_copy, dropped")
		ann.RequireResult(fmt.Sprintf(copyTable, "audited"), "SELECT 0")
		for _, table := range []string{"salaries", "accounts", "dropped"} {
			ann.RequireError(fmt.Sprintf(copyTable, table), sqlerror.InsufficientPrivilege)
			ann.RequireError("SET LOCAL tessel.source_snapshot = 'close'; INSERT INTO ann.audited_copy SELECT id FROM "+table, sqlerror.InsufficientPrivilege)
		}
	})
}

func TestInsertWithinWithReadsTheSource(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const (
			useSource = "BEGIN; SET LOCAL tessel.source_snapshot = 'close'; "
			undo      = "undone AS (INSERT INTO accounts SELECT * FROM %s ON CONFLICT (id) DO UPDATE SET balance = excluded.balance RETURNING *)"
		)
		f.First.Run("CREATE ROLE clerk LOGIN; CREATE TABLE dropped AS SELECT 3 AS id, 7 AS balance")
		f.First.Run("CALL tessel.create_snapshot('close')")
		f.First.Run("UPDATE accounts SET balance = id; DROP TABLE dropped; CREATE TABLE audit (total bigint); INSERT INTO audit VALUES (5)")
		undoAll := fmt.Sprintf(undo, "accounts")
		for _, test := range []struct{ statement, result, balances string }{
			{"WITH " + undoAll + " SELECT count(*) FROM undone", "3", "300"},
			{"WITH " + fmt.Sprintf(undo, "dropped") + " SELECT balance FROM undone", "7", "10"},
			// The main SELECT reads the present, and an item that an INSERT reads is a part of its query.
			{"WITH " + undoAll + " SELECT sum(undone.balance), sum(accounts.balance), min(total) FROM undone JOIN accounts USING (id), audit", "300|6|5", "300"},
			{"WITH base AS (TABLE accounts), old AS (TABLE base), " + fmt.Sprintf(undo, "old") + " SELECT sum(balance) FROM old", "300", "300"},
			{"WITH " + undoAll + " INSERT INTO audit SELECT sum(undone.balance + accounts.balance) FROM undone JOIN accounts USING (id) RETURNING total", "600", "300"},
			{"WITH locked AS (SELECT * FROM audit FOR UPDATE), " + undoAll + " UPDATE audit SET total = (SELECT sum(balance) FROM accounts, locked) RETURNING total", "6", "300"},
			{"WITH one AS (SELECT id FROM accounts WHERE balance = 1), removed AS (DELETE FROM accounts WHERE id IN (TABLE one) RETURNING id) " +
				"INSERT INTO accounts SELECT id + 10, balance FROM accounts JOIN removed USING (id) RETURNING *", "11|100", "105"},
		} {
			f.First.RequireResult(useSource+test.statement, test.result)
			f.First.RequireResult("SELECT sum(balance) FROM accounts", test.balances)
			f.First.Run("ROLLBACK")
		}
		f.First.Run("GRANT ALL ON accounts, audit TO clerk")
		clerk := f.ConnectAs("clerk")
		clerk.Run("SET tessel.source_snapshot = 'close'")
		clerk.RequireDenied("WITH " + undoAll + " SELECT 1")
		clerk.RequireResult("WITH added AS (INSERT INTO audit VALUES (1)) SELECT sum(balance) FROM accounts", "6")
		clerk.RequireDenied("WITH added AS (INSERT INTO audit VALUES (1)) SELECT * FROM tessel.locks")

		f.Second.Run("SET tessel.source_snapshot = 'close'")
		f.Second.RequireError("WITH old AS (SELECT * FROM accounts FOR UPDATE), "+fmt.Sprintf(undo, "old")+" SELECT 1", sqlerror.FeatureNotSupported)
		var balance int64
		require.NoError(t, f.Second.QueryRow(t.Context(), "WITH "+fmt.Sprintf(undo, "dropped WHERE id = $1")+" SELECT balance + $2 FROM undone", 3, 1).Scan(&balance))
		require.EqualValues(t, 8, balance)
	})
}

func TestTargetOfAnInsertFromASourceHasThePresentTypes(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE DOMAIN amount AS int CHECK (VALUE < 1000); CREATE TYPE status AS ENUM ('open', 'paid');
			CREATE TABLE invoices (id int PRIMARY KEY, status status); INSERT INTO invoices VALUES (500, 'paid'); CREATE SEQUENCE numbers`)
		f.First.Run("CALL tessel.create_snapshot('close')")
		f.First.Run("DROP DOMAIN amount; DROP SEQUENCE numbers; CREATE DOMAIN amount AS int CHECK (VALUE < 100); ALTER TYPE status ADD VALUE 'draft' BEFORE 'open'")
		f.First.Run(`CREATE DOMAIN later AS int; CREATE TABLE payments (id int CHECK (id::amount IS NOT NULL));
			CREATE TABLE copies (id int CHECK (id::later > 0), old status, new status DEFAULT 'draft'::status)`)

		f.First.Run("SET tessel.source_snapshot = 'close'")
		f.First.RequireError("INSERT INTO payments SELECT id FROM invoices", sqlerror.CheckViolation)
		f.First.RequireResult("INSERT INTO copies TABLE invoices RETURNING id::later, old, new", "500|paid|draft")
		f.First.RequireResult("INSERT INTO copies VALUES (500::amount, 'draft', DEFAULT) RETURNING *", "500|draft|draft")
		f.First.RequireResult("INSERT INTO invoices TABLE invoices ON CONFLICT (id) DO UPDATE SET status = 'draft'::status RETURNING status", "draft")
		f.First.RequireResult("WITH removed AS (DELETE FROM copies RETURNING old) INSERT INTO copies SELECT id, status FROM invoices, removed WHERE old = status RETURNING *", "500|paid|draft")
		f.First.RequireError("INSERT INTO payments SELECT last_value FROM numbers", sqlerror.UndefinedTable)
	})
}
