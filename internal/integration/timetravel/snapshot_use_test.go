package timetravel_test

import (
	"testing"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestTableFromASnapshotNeedsItsEnums(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		const copyTable = "CREATE TABLE copied WITH (snapshot = 'before') AS TABLE tiers"
		f.First.Run("CREATE TYPE tier AS ENUM ('low', 'high'); CREATE TABLE tiers AS SELECT 'high'::tier AS tier")
		f.First.Run("CALL tessel.create_snapshot('before')")
		f.First.Run("DROP TABLE tiers; DROP TYPE tier; CREATE TYPE tier AS ENUM ('high', 'low')")
		f.First.RequireError(copyTable, sqlerror.UndefinedObject)
		f.First.Run("DROP TYPE tier; CREATE TYPE tier AS ENUM ('low', 'high')")
		f.First.Run(copyTable)
		f.Second.RequireResult("SELECT tier FROM copied WHERE tier > 'low'::tier", "high")
	})
}

func TestExportedSnapshotIsReadOnAnotherGateway(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN ISOLATION LEVEL REPEATABLE READ")
		importSnapshot := "SET TRANSACTION SNAPSHOT '" + f.First.Run("SELECT pg_export_snapshot()") + "'"
		f.Second.Run("DELETE FROM accounts")
		f.Second.RequireError("SELECT 1; "+importSnapshot, sqlerror.ActiveSQLTransaction)
		f.Second.RequireError(importSnapshot, sqlerror.FeatureNotSupported)
		f.Second.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; " + importSnapshot)
		f.Second.RequireResult("SELECT count(*) FROM accounts", "3")
		f.Second.Run("COMMIT")
		f.Second.RequireResult("SELECT count(*) FROM accounts", "0")
	})
}
