package isolation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestStaleTransactionKeepsGrantsOfDroppedTable(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER auditor; GRANT SELECT ON accounts TO auditor")
		time.Sleep(time.Second)
		auditor := f.ConnectAs("auditor")
		auditor.Run("SET tessel.max_staleness = '100ms'")
		auditor.Run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
		require.Equal(t, "100", auditor.Run(harness.ReadBalance))
		f.First.Run("DROP TABLE accounts")
		time.Sleep(2 * time.Second)
		auditor.RequireResult(harness.ReadBalance, "100")
		auditor.Run("COMMIT; SET tessel.read_timestamp = '" + auditor.Run("SHOW tessel.last_read_timestamp") + "'")
		auditor.RequireDenied(harness.ReadBalance)
	})
}
