package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStaleTransactionKeepsGrantsOfDroppedTable(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE USER auditor; GRANT SELECT ON accounts TO auditor")
		time.Sleep(time.Second)
		auditor := f.connectAs("auditor")
		auditor.run("SET tessel.max_staleness = '100ms'")
		auditor.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
		require.Equal(t, "100", auditor.run(readBalance))
		f.first.run("DROP TABLE accounts")
		time.Sleep(2 * time.Second)
		auditor.requireResult(readBalance, "100")
		auditor.run("COMMIT; SET tessel.read_timestamp = '" + auditor.run("SHOW tessel.last_read_timestamp") + "'")
		auditor.requireDenied(readBalance)
	})
}
