package ddl_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestIndexIsNotAConstraint(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE t (code int); CREATE UNIQUE INDEX by_code ON t (code); ALTER TABLE t DROP CONSTRAINT IF EXISTS by_code")
		f.First.RequireError("ALTER TABLE t DROP CONSTRAINT by_code", sqlerror.UndefinedObject)
		f.First.RequireError("INSERT INTO t VALUES (1) ON CONFLICT ON CONSTRAINT by_code DO NOTHING", sqlerror.UndefinedObject)
		f.First.Run("ALTER TABLE t ADD CONSTRAINT by_code CHECK (code > 1)")
		f.First.Run("ALTER TABLE t DROP CONSTRAINT by_code")
		f.First.RequireError("INSERT INTO t VALUES (1), (1)", sqlerror.UniqueViolation)
	})
}

func TestGeneratedConstraintNames(t *testing.T) {
	longName := strings.Repeat("t", 60)
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		for definition, expectedNames := range map[string]string{
			"t (a int, b int CHECK (a < b), CHECK (t.a > 0 AND a < 9), CHECK (true))":      "t_a_check t_check t_check1",
			"t (UNIQUE (a), a int PRIMARY KEY, b int UNIQUE, CONSTRAINT named UNIQUE (b))": "named t_pkey",
			"t (a_b int CHECK (a_b > 0)); CREATE TABLE t_a (b int CHECK (b > 0))":          "t_a_b_check t_a_b_check1",
			longName + " (amount int UNIQUE)":                                              longName[:52] + "_amount_key",
		} {
			f.First.Run("BEGIN; CREATE TABLE " + definition)
			f.First.RequireResult("SELECT string_agg(conname, ' ' ORDER BY conname) FROM pg_constraint WHERE conname <> 'accounts_pkey'", expectedNames)
			f.First.Run("ROLLBACK")
		}
	})
}

func TestAlterTableDropsBeforeItAdds(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE t (id int, a int); ALTER TABLE t ALTER a SET DEFAULT 7, ALTER a DROP DEFAULT;
			ALTER TABLE t ADD b int DEFAULT 8, DROP IF EXISTS b; ALTER TABLE t ADD c int DEFAULT 9, ALTER c DROP DEFAULT;
			ALTER TABLE t ADD CONSTRAINT small CHECK (id < 9), DROP CONSTRAINT IF EXISTS small`)
		f.First.Run("ALTER TABLE t ADD CHECK (d > 0), ADD UNIQUE (d), ADD d int DEFAULT 1")
		f.First.RequireError("INSERT INTO t VALUES (9)", sqlerror.CheckViolation)
		f.First.Run("INSERT INTO t VALUES (1)")
		f.First.RequireResult("SELECT a, b, c IS NULL, d FROM t", "7|8|t|1")
	})
}

func TestRenameTableWithQualifiedCheck(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE fees (amount int, "limit" int, CHECK (fees.amount > 0 AND "fees" . amount < fees.limit))`)
		f.First.Run("ALTER TABLE fees RENAME TO old_fees; INSERT INTO old_fees VALUES (1, 2)")
		f.First.RequireError("INSERT INTO old_fees VALUES (2, 2)", sqlerror.CheckViolation)
	})
}

func TestAttributeNumbersOmitHiddenKey(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE t (a int); ALTER TABLE t ADD b int DEFAULT 1 UNIQUE")
		for _, query := range []string{
			"SELECT ordinal_position FROM information_schema.columns WHERE column_name = 'b'",
			"SELECT attnum FROM pg_attribute WHERE attname = 'b' AND attrelid = 't'::regclass",
			"SELECT indkey FROM pg_index WHERE indrelid = 't'::regclass",
			"SELECT conkey[1] FROM pg_constraint WHERE conrelid = 't'::regclass",
			"SELECT adnum FROM pg_attrdef WHERE adrelid = 't'::regclass",
		} {
			f.First.RequireResult(query, "2")
		}
		described, err := f.First.PgConn().Prepare(t.Context(), "", "SELECT b FROM t", nil)
		require.NoError(t, err)
		require.EqualValues(t, 2, described.Fields[0].TableAttributeNumber)
	})
}

func TestDropOfAMissingObjectRemovesNoLaterAddition(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.TopLayouts, func(_ *testing.T, f harness.Fixture) {
		for actions, expectedCode := range map[string]sqlerror.Code{
			"DROP CONSTRAINT pair, ADD CONSTRAINT pair UNIQUE (id, balance)":              sqlerror.UndefinedObject,
			"ADD fee int, DROP CONSTRAINT pair, ADD CONSTRAINT pair UNIQUE (id, balance)": sqlerror.UndefinedObject,
			"DROP note, ADD note text":                                sqlerror.UndefinedColumn,
			"ALTER fee DROP DEFAULT, ADD fee int DEFAULT 5":           sqlerror.UndefinedColumn,
			"ALTER fee DROP NOT NULL, ADD fee int NOT NULL DEFAULT 5": sqlerror.UndefinedColumn,
		} {
			f.First.RequireError("ALTER TABLE accounts "+actions, expectedCode)
		}
	})
}
