package queries_test

import (
	"testing"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
	"tessel/internal/sqlerror"
)

func TestDiscardTempDropsTablesInAReadOnlySession(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1115", "SQLSTATE 25006") {
		return
	}
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TEMPORARY TABLE scratch (id int)")
		f.First.Run("SET default_transaction_read_only = on")
		f.First.Run("DISCARD TEMP")
		f.First.RequireError("TABLE scratch", sqlerror.UndefinedTable)
	})
}
