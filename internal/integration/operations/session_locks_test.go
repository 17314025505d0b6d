package operations_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestMonitoringNamesTheHolderOfAnAdvisoryOrTableLock(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		monitor, holderID, waiterID := harness.Client{Conn: f.Connect("gateway-1"), T: t}, f.First.PgConn().PID(), f.Second.PgConn().PID()
		for _, test := range []struct{ hold, request, expected string }{
			{"SELECT pg_advisory_lock(777)", "SELECT pg_advisory_lock(777)", "|advisory lock 777|exclusive"},
			{"SELECT pg_advisory_xact_lock_shared(-1, 2)", "SELECT pg_advisory_xact_lock(-1, 2)", "|advisory lock (-1, 2)|shared"},
			{"ALTER TABLE accounts ADD note int", "UPDATE accounts SET balance = 1", "accounts|table lock|exclusive"},
		} {
			f.First.Run("BEGIN; " + test.hold)
			waiter := f.Second.Send(test.request)
			require.Equal(t, harness.WaitingResult, waiter.GetResult())
			monitor.RequireResult("SELECT coalesce(table_name, ''), key, mode, pid, gateway, waiting_pids FROM tessel.locks WHERE key <> 'schema change' AND mode <> 'commit'",
				fmt.Sprintf("%s|%d|gateway-1|{%d}", test.expected, holderID, waiterID))
			monitor.RequireResult(fmt.Sprintf("SELECT pg_blocking_pids(%d), pg_blocking_pids(%d)", waiterID, holderID), fmt.Sprintf("{%d}|{}", holderID))
			f.First.Run("ROLLBACK; SELECT pg_advisory_unlock_all()")
			require.NotRegexp(t, "error|waits", waiter.GetResult())
			f.Second.Run("SELECT pg_advisory_unlock_all()")
			monitor.RequireResult("SELECT count(*) FROM tessel.locks WHERE key LIKE '% lock%' OR key = 'schema change'", "0")
		}
	})
}
