package ddl_test

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestSchemaChangeIsVisibleAtOnceOnAnotherGateway(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.TopLayouts, func(t *testing.T, f harness.Fixture) {
		readAccount := func() ([]any, error) {
			rows, _ := f.Second.Query(t.Context(), "SELECT * FROM accounts WHERE id = $1", 1)
			return pgx.CollectOneRow(rows, pgx.CollectableRow.Values)
		}
		_, err := readAccount()
		require.NoError(t, err)
		f.First.Run("ALTER TABLE accounts ADD COLUMN note text DEFAULT 'new'")
		_, err = readAccount()
		require.Equal(t, sqlerror.FeatureNotSupported, harness.GetCode(err), "the prepared statement has another result type")
		values, err := readAccount()
		require.NoError(t, err)
		require.Equal(t, []any{int64(1), int64(100), "new"}, values)

		f.First.Run("TRUNCATE accounts")
		f.Second.RequireResult("SELECT count(*) FROM accounts", "0")
		f.First.Run("DROP TABLE accounts")
		f.Second.RequireError("SELECT count(*) FROM accounts", sqlerror.UndefinedTable)
	})
}

func TestOlderSnapshotSeesItsOwnSchema(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.Layouts, func(_ *testing.T, f harness.Fixture) {
		createdTS := f.First.Run("SHOW tessel.last_commit_timestamp")
		f.First.Run("DROP TABLE accounts; CREATE TABLE accounts (name text); CREATE TABLE later (id int)")
		f.Second.RequireResult("SELECT count(*) FROM accounts", "0")
		f.Second.Run("SET tessel.read_timestamp = '" + createdTS + "'")
		f.Second.RequireResult("SELECT * FROM accounts WHERE id = 1", "1|100")
		f.Second.RequireError("SELECT * FROM later", sqlerror.UndefinedTable)
		f.Second.RequireResult("RESET tessel.read_timestamp; SELECT count(*) FROM later", "0")
	})
}

func TestWriterNoticesConcurrentSchemaChange(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.Layouts, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; INSERT INTO accounts VALUES (4, 4)")
		f.Second.Run("TRUNCATE accounts")
		f.First.Run("COMMIT")
		f.Second.RequireResult("SELECT * FROM accounts", "4|4")

		f.First.Run("BEGIN; INSERT INTO accounts VALUES (5, 5) RETURNING id")
		f.Second.Run("CREATE TABLE unrelated (id int)")
		f.First.Run("COMMIT")

		f.First.Run("BEGIN; INSERT INTO accounts VALUES (6, 6) RETURNING id")
		f.Second.Run("DROP TABLE accounts")
		f.First.RequireError("COMMIT", sqlerror.SerializationFailure)
	})
}

func TestConcurrentSchemaChanges(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; CREATE TABLE a (id int); INSERT INTO a VALUES (1)")
		f.Second.Run("CREATE TABLE b (id int)")
		f.First.Run("COMMIT")
		f.Second.RequireResult("SELECT (SELECT count(*) FROM a), (SELECT count(*) FROM b)", "1|0")

		f.First.Run("BEGIN; CREATE TABLE c (id int)")
		f.Second.Run("CREATE TABLE c (id int)")
		f.First.RequireError("COMMIT", sqlerror.DuplicateTable)
	})
}

// With the stores cut off, a statement succeeds only if it reads no catalog key.
func TestCatalogCacheNeedsNoStoreAfterAnAbortedChange(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		abortedTS, err := f.Meta.GetTimestamp(t.Context())
		require.NoError(t, err)
		require.NoError(t, f.Meta.RaiseCatalogWatermark(t.Context(), abortedTS))
		f.First.RequireResult(harness.ReadBalance, "100")
		time.Sleep(30 * time.Second)
		f.First.RequireResult(harness.ReadBalance, "100")
		for _, name := range f.ListNames("store") {
			f.Isolate(name)
		}
		f.First.RequireResult("SELECT tablename FROM pg_tables", "accounts")
		f.First.RequireError(harness.ReadBalance, sqlerror.SystemError)
	})
}

func TestSequenceValuesAreUniqueAcrossGateways(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		const insert = "INSERT INTO numbered (v) SELECT generate_series(1, 100)"
		f.First.Run("CREATE TABLE numbered (id serial PRIMARY KEY, v int); " + insert)
		f.Second.Run(insert)
		f.First.Run(insert + "; SELECT setval('numbered_id_seq', 100000)")
		f.Second.RequireResult("INSERT INTO numbered DEFAULT VALUES RETURNING id", "100001")
		f.Second.RequireResult("SELECT count(*) FROM numbered", "301")
	})
}

func TestUnsupportedStatementsAreNamed(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for sql, construct := range map[string]string{
			"CREATE TABLE t (a int UNIQUE DEFERRABLE)":     "DEFERRABLE",
			"CREATE UNLOGGED TABLE t (a int)":              "UNLOGGED",
			"CREATE TABLE t (a int) PARTITION BY HASH (a)": "PARTITION",
			"create extension other":                       "CREATE EXTENSION",
			"LISTEN channel":                               "LISTEN",
			"COPY accounts FROM 'accounts.csv'":            "COPY with a file",
			"EXPLAIN (FORMAT json) SELECT 1":               "FORMAT json",
			"SET DateStyle = 'German'":                     "DateStyle",
		} {
			_, err := f.First.Exec(t.Context(), sql)
			require.Equal(t, sqlerror.FeatureNotSupported, harness.GetCode(err), sql)
			require.ErrorContains(t, err, construct)
		}
	})
}

func TestEverySystemTableCanBeRead(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE t (id serial PRIMARY KEY, a text UNIQUE CHECK (a <> '')); CREATE VIEW v AS SELECT a FROM t")
		names := strings.Fields(f.First.Run("SELECT table_schema || '.' || table_name FROM information_schema.tables"))
		require.Subset(t, names, []string{"public.v", "tessel.regions", "pg_catalog.pg_class"})
		for _, name := range names {
			f.First.Run("SELECT * FROM " + name)
		}
	})
}

func TestSchemaChangeDoesNotChangeTheMeaningOfAView(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE flags (account_id bigint, balance bigint); INSERT INTO flags VALUES (1, 0), (2, 100);
			CREATE VIEW flagged AS SELECT id FROM accounts WHERE EXISTS (SELECT * FROM flags WHERE account_id = id AND balance > 0);
			CREATE TABLE limits (id bigint, amount bigint); INSERT INTO limits VALUES (1, 5);
			CREATE VIEW limited AS SELECT count(*) FROM accounts NATURAL JOIN limits;
			CREATE VIEW amounts AS SELECT amount FROM limits;
			CREATE VIEW small AS SELECT count(*) FROM accounts WHERE EXISTS (SELECT FROM amounts WHERE id + 3 < amount)`)
		for _, sql := range []string{
			"ALTER TABLE flags ADD id bigint DEFAULT 2", "ALTER TABLE flags DROP balance", "ALTER TABLE flags RENAME balance TO total",
			"ALTER TABLE limits ADD balance bigint", "CREATE OR REPLACE VIEW amounts AS SELECT amount, id FROM limits",
		} {
			f.First.RequireError(sql, sqlerror.DependentObjectsStillExist)
		}
		f.First.Run("ALTER TABLE flags ADD note text; CREATE OR REPLACE VIEW amounts AS SELECT amount * id AS amount, id AS other FROM limits")
		f.Second.RequireResult("TABLE flagged; TABLE limited; TABLE small; TABLE amounts", "2\n1\n1\n5|1")
	})
}
