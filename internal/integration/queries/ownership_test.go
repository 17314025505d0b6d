package queries_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

const createAnalysts = "CREATE USER ann; CREATE USER bob; CREATE SCHEMA AUTHORIZATION ann; GRANT SELECT ON accounts TO ann"

func TestAnalystWorksOnlyInOwnSchema(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(createAnalysts + "; CREATE SEQUENCE shared")
		ann, bob := f.ConnectAs("ann"), f.ConnectAs("bob")
		ann.Run("BEGIN; CREATE TABLE staging (id serial PRIMARY KEY, amount int); INSERT INTO staging (amount) SELECT balance FROM accounts; CREATE INDEX ON staging (amount); COMMIT")
		ann.Run("ALTER TABLE staging ADD CHECK (amount > 0); ANALYZE staging; CREATE TABLE copied AS SELECT * FROM staging; TRUNCATE copied RESTART IDENTITY; DROP TABLE copied")
		ann.RequireResult("SELECT sum(amount) FROM ann.staging", "300")
		ann.RequireDenied("CREATE TABLE public.mine (id int)", "CREATE SCHEMA mine", "DROP TABLE accounts", "COMMENT ON TABLE accounts IS 'x'",
			"CREATE INDEX ON accounts (balance)", "ALTER TABLE accounts OWNER TO ann", "ALTER TABLE staging OWNER TO tessel", "ALTER SCHEMA public OWNER TO ann",
			"GRANT CREATE ON SCHEMA public TO ann", "GRANT SELECT ON accounts TO bob", "GRANT ALL ON ALL TABLES IN SCHEMA public TO ann", "ANALYZE accounts",
			"ALTER SEQUENCE shared OWNED BY staging.id", "ALTER SEQUENCE shared RESTART", "SELECT nextval('shared')", "REASSIGN OWNED BY tessel TO ann",
			"REVOKE TEMP ON DATABASE tessel FROM PUBLIC", "DROP INDEX accounts_pkey", "CREATE SEQUENCE mine OWNED BY accounts.id")

		ann.Run("GRANT SELECT ON staging TO bob")
		bob.RequireDenied("SELECT * FROM ann.staging", "CREATE TABLE ann.intruder (id int)", "DROP SCHEMA ann CASCADE")
		ann.Run("GRANT USAGE ON SCHEMA ann TO bob")
		bob.RequireResult("SELECT count(*) FROM ann.staging", "3")
		bob.RequireDenied("DROP TABLE ann.staging", "DELETE FROM ann.staging")

		f.First.RequireError("DROP ROLE ann", sqlerror.DependentObjectsStillExist)
		f.First.Run("REASSIGN OWNED BY ann TO bob; DROP ROLE ann")
		bob.Run("INSERT INTO ann.staging (amount) VALUES (1); DROP SCHEMA ann CASCADE")
	})
}

func TestViewHasOnlyThePrivilegesOfItsOwner(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(createAnalysts)
		ann, bob := f.ConnectAs("ann"), f.ConnectAs("bob")
		bob.RequireDenied("CREATE TEMP VIEW peek AS SELECT * FROM accounts", "CREATE TEMP TABLE peek AS SELECT * FROM accounts")
		ann.Run("CREATE VIEW totals AS SELECT sum(balance) FROM accounts; GRANT USAGE ON SCHEMA ann TO bob; GRANT SELECT ON totals TO bob")
		bob.RequireResult("SELECT * FROM ann.totals", "300")
		f.First.Run("CREATE VIEW outer_totals AS SELECT * FROM ann.totals; GRANT SELECT ON outer_totals TO bob; REVOKE SELECT ON accounts FROM ann")
		ann.RequireDenied("SELECT * FROM totals", "BEGIN; CREATE VIEW nested AS SELECT * FROM totals; SELECT * FROM nested")
		bob.RequireDenied("SELECT * FROM ann.totals", "SELECT * FROM outer_totals")
	})
}

func TestTemporaryTablesEndWithTheirSession(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(createAnalysts)
		first, second := f.ConnectAs("ann"), f.ConnectAs("ann")
		first.Run("CREATE TEMP TABLE accounts AS SELECT 1 AS id")
		second.Run("CREATE TEMP TABLE accounts AS SELECT 2 AS id; CREATE TEMP VIEW blocker AS SELECT balance FROM public.accounts")
		for range 2 {
			first.RequireResult("SELECT max(id) FROM accounts", "1")
			second.RequireResult("SELECT max(id) FROM accounts", "2")
			f.Second.RequireResult("SELECT max(id) FROM accounts", "3")
		}
		foreignName := second.Run("SELECT pg_my_temp_schema()::regnamespace::text") + ".accounts"
		first.RequireError("SELECT * FROM "+foreignName, sqlerror.UndefinedTable)
		first.RequireError("DROP TABLE "+foreignName, sqlerror.InvalidSchemaName)

		// The temporary view prevents this change for as long as it exists.
		const dropColumn = "BEGIN; ALTER TABLE public.accounts DROP balance"
		f.First.RequireError(dropColumn, sqlerror.DependentObjectsStillExist)
		f.First.Run("ROLLBACK; " + second.SelectSignal("pg_terminate_backend"))
		time.Sleep(5 * time.Second)
		f.First.Run(dropColumn + "; ROLLBACK")
		first.RequireResult("SELECT max(id) FROM accounts", "1")

		first.Run("CREATE TEMP VIEW blocker AS SELECT balance FROM public.accounts")
		f.Isolate("gateway-2")
		time.Sleep(2 * time.Minute)
		f.First.Run(dropColumn + "; ROLLBACK")
		f.Network.Heal()

		f.First.Run("REVOKE TEMPORARY ON DATABASE tessel FROM PUBLIC; GRANT TEMP ON DATABASE tessel TO ann")
		time.Sleep(5 * time.Second)
		f.ConnectAs("bob").RequireDenied("CREATE TEMP TABLE mine (id int)")
		f.ConnectAs("ann").Run("CREATE TEMP TABLE mine (id int)")
	})
}

func TestBackupKeepsSchemasAndOwnersButNothingTemporary(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		source, target := volume.StartCluster(t, 1), volume.StartCluster(t, 1)
		source.First.Run(harness.AccountsSchema + ";" + createAnalysts + "; GRANT CREATE ON SCHEMA public TO bob; COMMENT ON SCHEMA public IS 'shared'")
		source.ConnectAs("ann").Run(`CREATE TABLE accounts (id serial PRIMARY KEY); INSERT INTO accounts DEFAULT VALUES; COMMENT ON TABLE accounts IS 'mine';
			CREATE VIEW own AS TABLE accounts; CREATE TEMP TABLE scratch (id int)`)
		source.Second.Run(harness.CreateBackup)
		target.First.Run("CREATE TABLE unrelated (id int)")
		target.First.Run(harness.RestoreBackup)
		ann := target.ConnectAs("ann")
		ann.RequireResult("INSERT INTO accounts DEFAULT VALUES RETURNING id > 1; SELECT count(*), obj_description('accounts'::regclass) FROM own", "t\n2|mine")
		ann.Run("DROP TABLE accounts CASCADE")
		target.ConnectAs("bob").Run("CREATE TABLE shared (id int)")
		target.First.RequireResult("SELECT obj_description('public'::regnamespace), count(*) FROM pg_namespace WHERE nspname LIKE 'pg_temp%'", "shared|0")
	})
}

func TestTemporaryTableLocksNoOtherTableAndFailsNoMigration(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		loader := harness.Client{Conn: f.Connect("gateway-2"), T: t}
		loader.Run("CREATE TEMP TABLE staging (id int); INSERT INTO staging VALUES (1)")
		loader.Run("BEGIN; DELETE FROM staging; INSERT INTO staging VALUES (4); CREATE UNIQUE INDEX ON staging (id); INSERT INTO accounts SELECT id, 0 FROM staging")
		f.Second.RequireResult(harness.CountTableLocks, "0")
		loader.Run("COMMIT")
		loader.RequireResult(harness.CountUnfinished, "0")

		f.First.Run("BEGIN; SAVEPOINT s; ROLLBACK TO s;" + harness.AddNote) // This cannot be rerun.
		require.NoError(t, loader.Close(t.Context()))
		time.Sleep(5 * time.Second)
		f.First.Run("COMMIT")
	})
}
