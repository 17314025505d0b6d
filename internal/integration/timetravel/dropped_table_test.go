package timetravel_test

import (
	"testing"

	"tessel/internal/integration/harness"
)

func TestReadAllDataReadsDroppedTableOnlyInOpenTransaction(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE ROLE dashboard LOGIN; GRANT pg_read_all_data TO dashboard; CREATE TABLE cards AS SELECT 4111 AS number")
		f.First.Run("CALL tessel.create_snapshot('close')")
		dashboard := f.ConnectAs("dashboard")
		dashboard.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM accounts")
		f.First.Run("DROP TABLE cards")
		dashboard.RequireResult("TABLE cards", "4111")
		dashboard.Run("COMMIT")

		dashboard.RequireDenied("CREATE TEMPORARY TABLE copied WITH (snapshot = 'close') AS TABLE cards")
		dashboard.RequireResult(harness.UseClose+harness.ListAccounts, harness.InitialRows)
		dashboard.RequireDenied("TABLE cards")
	})
}
