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
