package isolation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestModifyingWithRechecksRowsThatItHasWaitedFor(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE archive (id int, balance bigint)")
		f.First.Run("BEGIN; " + harness.DoubleBalance + "; UPDATE accounts SET balance = 0 WHERE id = 2")
		wait := f.Second.SendAndSleep("WITH moved AS (DELETE FROM accounts WHERE balance > 0 RETURNING *) INSERT INTO archive SELECT * FROM moved", time.Second)
		f.First.Run("COMMIT")
		require.NoError(t, wait())
		f.First.RequireResult("SELECT * FROM archive ORDER BY id; SELECT id FROM accounts", "1|200\n3|100\n2")
	})
}

func TestModifyingWithIsAWrite(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		const removeAll = "WITH removed AS (DELETE FROM accounts) SELECT 1"
		f.First.Run("CREATE ROLE reader LOGIN; GRANT SELECT ON accounts TO reader")
		f.ConnectAs("reader").RequireError(removeAll, sqlerror.InsufficientPrivilege)
		f.First.RequireError("BEGIN READ ONLY; "+removeAll, sqlerror.ReadOnlySQLTransaction)
		f.Second.Run("EXPLAIN " + removeAll)
		f.Second.RequireResult(harness.SumBalances, "300")
		f.Second.Run("SET tessel.max_staleness = '10s'")
		f.Second.RequireResult(removeAll+"; SELECT count(*) FROM accounts", "1\n0")
	})
}
