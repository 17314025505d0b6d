package ddl_test

import (
	"testing"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestImportIntoANewTableSurvivesUnrelatedSchemaChanges(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)")
		// The rows of RETURNING differ in a rerun, which therefore fails.
		const load = "CREATE TABLE loaded (id serial PRIMARY KEY, code int UNIQUE); INSERT INTO loaded (code) SELECT generate_series(1, 1000) RETURNING random()"
		for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ"} {
			f.First.Run("BEGIN ISOLATION LEVEL " + isolation + "; " + load + "; SAVEPOINT loaded")
			f.Second.Run("CREATE TEMPORARY TABLE scratch (id serial); ALTER TABLE items ADD COLUMN note text")
			f.First.RequireResult("SELECT count(*) FROM loaded", "1000")
			f.Second.Run("DROP TABLE scratch; ALTER TABLE items DROP COLUMN note")
			f.First.Run("ROLLBACK TO loaded; COMMIT")
			f.Second.RequireResult("SELECT count(*) FROM loaded", "1000")
			f.Second.RequireError("TABLE scratch", sqlerror.UndefinedTable)
			f.Second.Run("DROP TABLE loaded")
		}
		f.Second.Run("CREATE SCHEMA staging; CREATE SEQUENCE numbers; CREATE TYPE mood AS ENUM ('calm')")
		for _, conflict := range [][2]string{
			{load, "CREATE TABLE loaded_code_key (id int)"},
			{"CREATE TABLE staging.loaded (id int)", "DROP SCHEMA staging"},
			{"CREATE TABLE numbered (id int DEFAULT nextval('numbers'))", "DROP SEQUENCE numbers"},
			{"CREATE TABLE moods (mood mood)", "ALTER TYPE mood ADD VALUE 'tense' BEFORE 'calm'"},
			{"CREATE TABLE moods (mood mood)", "DROP TYPE mood"},
			{"CREATE TABLE notes (id int); INSERT INTO items VALUES (-2)", "ALTER TABLE items ADD CHECK (id > 0)"},
			{"CREATE TABLE copied AS TABLE items", "TRUNCATE items"},
		} {
			f.First.Run("BEGIN; " + conflict[0] + "; SAVEPOINT created; ROLLBACK TO created")
			f.Second.Run(conflict[1])
			f.First.RequireError("COMMIT", sqlerror.SerializationFailure)
		}
	})
}

func TestRevocationFailsAnOpenCreateTable(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER loader; GRANT CREATE ON SCHEMA public TO loader")
		loader := f.ConnectAs("loader")
		loader.Run("BEGIN; CREATE TABLE loaded (id int); SAVEPOINT created; ROLLBACK TO created")
		f.First.Run("REVOKE CREATE ON SCHEMA public FROM loader")
		loader.RequireError("COMMIT", sqlerror.SerializationFailure)
	})
}
