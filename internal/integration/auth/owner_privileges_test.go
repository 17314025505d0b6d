package auth_test

import (
	"fmt"
	"testing"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

const (
	createOwners = `CREATE USER ann; CREATE USER bob; GRANT CREATE ON SCHEMA public TO ann, bob;
		CREATE SEQUENCE invoice_numbers; SELECT setval('invoice_numbers', 100)`
	// drawNumber holds for every row.
	drawNumber = "nextval('invoice_numbers') > 0"
)

func TestForeignKeyActionLacksThePrivilegesOfItsCaller(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(createOwners + "; GRANT REFERENCES ON accounts TO ann")
		ann := f.ConnectAs("ann")
		for _, condition := range []string{
			"setval('invoice_numbers', 1) > 0", drawNumber, "currval('invoice_numbers') > 0", "pg_terminate_backend(pg_backend_pid())",
			"set_config('search_path', 'ann', false) <> ''", "pg_create_logical_replication_slot('leak', 'pgoutput') <> ''", "tessel_decode_row('', '') IS NULL",
		} {
			ann.Run(fmt.Sprintf(`CREATE TABLE notes (id bigint DEFAULT CASE WHEN %s THEN 2 END REFERENCES accounts ON DELETE SET DEFAULT);
				INSERT INTO notes VALUES (1)`, condition))
			f.First.RequireDenied("DELETE FROM accounts WHERE id = 1")
			ann.Run("DROP TABLE notes")
		}
		ann.Run("CREATE TABLE notes (id bigint REFERENCES accounts ON UPDATE CASCADE CHECK (CASE WHEN id > 1 THEN " + drawNumber + " END)); INSERT INTO notes VALUES (1)")
		f.First.RequireDenied("WITH moved AS (UPDATE accounts SET id = 9 WHERE id = 1) SELECT")
		f.First.RequireResult("SELECT nextval('invoice_numbers')", "101")
	})
}

func TestForeignKeyActionHasThePrivilegesOfItsTablesOwner(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(createOwners + "; GRANT REFERENCES ON accounts TO ann; GRANT SELECT, DELETE ON accounts TO bob")
		f.ConnectAs("ann").Run(`CREATE SEQUENCE fallback_ids START 3; CREATE TABLE notes (id bigint REFERENCES accounts ON DELETE SET DEFAULT
			DEFAULT CASE WHEN current_user = 'ann' AND session_user <> 'ann' THEN nextval('fallback_ids') END); INSERT INTO notes VALUES (1)`)
		f.ConnectAs("bob").Run("DELETE FROM accounts WHERE id = 1")
		f.First.RequireResult("TABLE notes", "3")
		// A grant of the caller's own transaction counts.
		f.First.RequireResult(`BEGIN; INSERT INTO accounts VALUES (101, 0); ALTER TABLE notes ALTER id SET DEFAULT nextval('invoice_numbers');
			GRANT USAGE ON invoice_numbers TO ann; DELETE FROM accounts WHERE id = 3; TABLE notes; COMMIT`, "101")
	})
}

func TestRewriteAndValidationLackThePrivilegesOfTheirCaller(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(createOwners + "; CREATE TYPE status AS ENUM ('paid')")
		ann := f.ConnectAs("ann")
		ann.Run("CREATE TABLE notes (id int, status status); INSERT INTO notes VALUES (1, 'paid')")
		const addCheck = "ALTER TABLE notes ADD CONSTRAINT draws CHECK (" + drawNumber + ")"
		f.First.RequireDenied(addCheck, addCheck+"; TABLE notes")
		f.First.Run("GRANT UPDATE ON invoice_numbers TO ann")
		ann.Run(addCheck)
		f.First.Run("REVOKE UPDATE ON invoice_numbers FROM ann")
		f.First.RequireDenied("ALTER TYPE status ADD VALUE 'draft' BEFORE 'paid'", "ALTER TABLE notes ALTER id TYPE text")
		// The expressions of the statement itself keep the privileges of its role.
		f.First.Run("ALTER TABLE notes DROP CONSTRAINT draws; ALTER TABLE notes ADD number bigint DEFAULT nextval('invoice_numbers')")
		f.First.RequireResult("SELECT number FROM notes", "102")
	})
}

func TestOwnerOfAnEnumGainsNoPrivilegesFromItsTables(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(createOwners + "; GRANT UPDATE ON invoice_numbers TO ann")
		bob := f.ConnectAs("bob")
		bob.Run("CREATE TYPE status AS ENUM ('paid'); CREATE DOMAIN amount AS int CHECK (" + drawNumber + ")")
		f.ConnectAs("ann").Run("CREATE TABLE notes (amount amount, status status); INSERT INTO notes VALUES (1, 'paid')")
		bob.RequireDenied("ALTER TYPE status ADD VALUE 'draft' BEFORE 'paid'")
	})
}

func TestOwnCheckOfAPartitionLacksThePrivilegesOfTheWriter(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(createOwners + `; CREATE TABLE events (id int, author text CHECK (author = current_user)) PARTITION BY RANGE (id);
			CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (10); ALTER TABLE early OWNER TO ann`)
		f.ConnectAs("ann").Run("ALTER TABLE early ADD CHECK (CASE WHEN id > 1 THEN " + drawNumber + " END)")
		f.First.Run("INSERT INTO events VALUES (1, current_user)")
		f.First.RequireDenied("INSERT INTO events VALUES (2, current_user)", "UPDATE events SET id = 2")
	})
}

func TestBuildObeysTheMemoryCeilingOfItsRole(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(createOwners + "; ALTER ROLE ann SET tessel.max_query_memory_limit = '4MB'")
		ann := f.ConnectAs("ann")
		const createNotes = "CREATE TABLE %s AS SELECT 'x' AS body FROM generate_series(1, 2); "
		ann.Run(fmt.Sprintf(createNotes, "notes"))
		for _, statement := range []string{
			"ALTER TABLE notes ADD CHECK (length(repeat(body, 8000000)) > 0)",
			"CREATE INDEX ON notes (length(repeat(body, 8000000)))",
			fmt.Sprintf(createNotes, "drafts") + "CREATE INDEX ON drafts (length(repeat(body, 8000000)))",
		} {
			ann.RequireError(statement, sqlerror.OutOfMemory)
			f.First.Run(statement)
		}
	})
}
