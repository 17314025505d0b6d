package queries_test

import (
	"testing"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestDiscardTempDropsTablesInAReadOnlySession(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		for _, sql := range []string{
			"DISCARD TEMP", "SET tessel.max_staleness = '1s'; DISCARD TEMP", "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE scratch; DISCARD TEMP; COMMIT",
		} {
			f.First.Run("CREATE TEMPORARY TABLE scratch (id int)")
			f.First.Run("SET default_transaction_read_only = on")
			f.First.RequireError("DISCARD TEMP; DELETE FROM accounts", sqlerror.ReadOnlySQLTransaction)
			f.First.Run("TABLE scratch")
			f.First.Run(sql)
			f.First.Run("RESET ALL")
			f.First.RequireError("TABLE scratch", sqlerror.UndefinedTable)
		}

		f.First.Run("CREATE TEMPORARY TABLE scratch (id int)")
		f.First.RequireResult("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; "+harness.SumBalances, "300")
		f.Second.Run("DELETE FROM accounts")
		f.First.RequireResult("DISCARD TEMP; "+harness.SumBalances+"; COMMIT", "300")
		f.First.RequireError("TABLE scratch", sqlerror.UndefinedTable)
	})
}
