package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

const createAnalysts = "CREATE USER ann; CREATE USER bob; CREATE SCHEMA AUTHORIZATION ann; GRANT SELECT ON accounts TO ann"

func TestAnalystWorksOnlyInOwnSchema(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run(createAnalysts + "; CREATE SEQUENCE shared")
		ann, bob := f.connectAs("ann"), f.connectAs("bob")
		ann.run("BEGIN; CREATE TABLE staging (id serial PRIMARY KEY, amount int); INSERT INTO staging (amount) SELECT balance FROM accounts; CREATE INDEX ON staging (amount); COMMIT")
		ann.run("ALTER TABLE staging ADD CHECK (amount > 0); ANALYZE staging; CREATE TABLE copied AS SELECT * FROM staging; TRUNCATE copied RESTART IDENTITY; DROP TABLE copied")
		ann.requireResult("SELECT sum(amount) FROM ann.staging", "300")
		ann.requireDenied("CREATE TABLE public.mine (id int)", "CREATE SCHEMA mine", "DROP TABLE accounts", "COMMENT ON TABLE accounts IS 'x'",
			"CREATE INDEX ON accounts (balance)", "ALTER TABLE accounts OWNER TO ann", "ALTER TABLE staging OWNER TO tessel", "ALTER SCHEMA public OWNER TO ann",
			"GRANT CREATE ON SCHEMA public TO ann", "GRANT SELECT ON accounts TO bob", "GRANT ALL ON ALL TABLES IN SCHEMA public TO ann", "ANALYZE accounts",
			"ALTER SEQUENCE shared OWNED BY staging.id", "ALTER SEQUENCE shared RESTART", "SELECT nextval('shared')", "REASSIGN OWNED BY tessel TO ann",
			"REVOKE TEMP ON DATABASE tessel FROM PUBLIC", "DROP INDEX accounts_pkey", "CREATE SEQUENCE mine OWNED BY accounts.id")

		ann.run("GRANT SELECT ON staging TO bob")
		bob.requireDenied("SELECT * FROM ann.staging", "CREATE TABLE ann.intruder (id int)", "DROP SCHEMA ann CASCADE")
		ann.run("GRANT USAGE ON SCHEMA ann TO bob")
		bob.requireResult("SELECT count(*) FROM ann.staging", "3")
		bob.requireDenied("DROP TABLE ann.staging", "DELETE FROM ann.staging")

		f.first.requireError("DROP ROLE ann", sqlerror.DependentObjectsStillExist)
		f.first.run("REASSIGN OWNED BY ann TO bob; DROP ROLE ann")
		bob.run("INSERT INTO ann.staging (amount) VALUES (1); DROP SCHEMA ann CASCADE")
	})
}

func TestViewHasOnlyThePrivilegesOfItsOwner(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run(createAnalysts)
		ann, bob := f.connectAs("ann"), f.connectAs("bob")
		bob.requireDenied("CREATE TEMP VIEW peek AS SELECT * FROM accounts", "CREATE TEMP TABLE peek AS SELECT * FROM accounts")
		ann.run("CREATE VIEW totals AS SELECT sum(balance) FROM accounts; GRANT USAGE ON SCHEMA ann TO bob; GRANT SELECT ON totals TO bob")
		bob.requireResult("SELECT * FROM ann.totals", "300")
		f.first.run("CREATE VIEW outer_totals AS SELECT * FROM ann.totals; GRANT SELECT ON outer_totals TO bob; REVOKE SELECT ON accounts FROM ann")
		ann.requireDenied("SELECT * FROM totals", "BEGIN; CREATE VIEW nested AS SELECT * FROM totals; SELECT * FROM nested")
		bob.requireDenied("SELECT * FROM ann.totals", "SELECT * FROM outer_totals")
	})
}

func TestTemporaryTablesEndWithTheirSession(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run(createAnalysts)
		first, second := f.connectAs("ann"), f.connectAs("ann")
		first.run("CREATE TEMP TABLE accounts AS SELECT 1 AS id")
		second.run("CREATE TEMP TABLE accounts AS SELECT 2 AS id; CREATE TEMP VIEW blocker AS SELECT balance FROM public.accounts")
		for range 2 {
			first.requireResult("SELECT max(id) FROM accounts", "1")
			second.requireResult("SELECT max(id) FROM accounts", "2")
			f.second.requireResult("SELECT max(id) FROM accounts", "3")
		}
		foreignName := second.run("SELECT pg_my_temp_schema()::regnamespace::text") + ".accounts"
		first.requireError("SELECT * FROM "+foreignName, sqlerror.UndefinedTable)
		first.requireError("DROP TABLE "+foreignName, sqlerror.InvalidSchemaName)

		// The temporary view prevents this change for as long as it exists.
		const dropColumn = "BEGIN; ALTER TABLE public.accounts DROP balance"
		f.first.requireError(dropColumn, sqlerror.DependentObjectsStillExist)
		f.first.run("ROLLBACK; " + second.selectSignal("pg_terminate_backend"))
		time.Sleep(5 * time.Second)
		f.first.run(dropColumn + "; ROLLBACK")
		first.requireResult("SELECT max(id) FROM accounts", "1")

		first.run("CREATE TEMP VIEW blocker AS SELECT balance FROM public.accounts")
		f.Isolate("gateway-2")
		time.Sleep(2 * time.Minute)
		f.first.run(dropColumn + "; ROLLBACK")
		f.Network.Heal()

		f.first.run("REVOKE TEMPORARY ON DATABASE tessel FROM PUBLIC; GRANT TEMP ON DATABASE tessel TO ann")
		time.Sleep(5 * time.Second)
		f.connectAs("bob").requireDenied("CREATE TEMP TABLE mine (id int)")
		f.connectAs("ann").run("CREATE TEMP TABLE mine (id int)")
	})
}

func TestBackupKeepsSchemasAndOwnersButNothingTemporary(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		source, target := volume.startCluster(t, 1), volume.startCluster(t, 1)
		source.first.run(accountsSchema + ";" + createAnalysts + "; GRANT CREATE ON SCHEMA public TO bob; COMMENT ON SCHEMA public IS 'shared'")
		source.connectAs("ann").run(`CREATE TABLE accounts (id serial PRIMARY KEY); INSERT INTO accounts DEFAULT VALUES; COMMENT ON TABLE accounts IS 'mine';
			CREATE VIEW own AS TABLE accounts; CREATE TEMP TABLE scratch (id int)`)
		source.second.run(createBackup)
		target.first.run("CREATE TABLE unrelated (id int)")
		target.first.run(restoreBackup)
		ann := target.connectAs("ann")
		ann.requireResult("INSERT INTO accounts DEFAULT VALUES RETURNING id > 1; SELECT count(*), obj_description('accounts'::regclass) FROM own", "t\n2|mine")
		ann.run("DROP TABLE accounts CASCADE")
		target.connectAs("bob").run("CREATE TABLE shared (id int)")
		target.first.requireResult("SELECT obj_description('public'::regnamespace), count(*) FROM pg_namespace WHERE nspname LIKE 'pg_temp%'", "shared|0")
	})
}

func TestTemporaryTableLocksNoOtherTableAndFailsNoMigration(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		loader := client{f.Connect("gateway-2"), t}
		loader.run("CREATE TEMP TABLE staging (id int); INSERT INTO staging VALUES (1)")
		loader.run("BEGIN; DELETE FROM staging; INSERT INTO staging VALUES (4); CREATE UNIQUE INDEX ON staging (id); INSERT INTO accounts SELECT id, 0 FROM staging")
		f.second.requireResult(countTableLocks, "0")
		loader.run("COMMIT")
		loader.requireResult(countUnfinished, "0")

		f.first.run("BEGIN; SAVEPOINT s; ROLLBACK TO s;" + addNote) // This cannot be rerun.
		require.NoError(t, loader.Close(t.Context()))
		time.Sleep(5 * time.Second)
		f.first.run("COMMIT")
	})
}
