package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
)

func TestDropDoesNotHideARevocationFromACursor(t *testing.T) {
	if knownbug.ExpectFailure(t, "K169", "the fetch was not denied") {
		return
	}
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE USER ann; GRANT SELECT ON accounts TO ann")
		ann := f.connectAs("ann")
		ann.run("BEGIN; DECLARE c CURSOR FOR SELECT balance FROM accounts")
		f.first.run("REVOKE SELECT ON accounts FROM ann")
		f.first.run("DROP TABLE accounts")
		require.Contains(t, ann.listResponses(newQuery("FETCH c")), "error 42501", "the fetch was not denied")
	})
}

func TestRepeatableReadKeepsTheGrantsOfADroppedTable(t *testing.T) {
	if knownbug.ExpectFailure(t, "K170", "permission denied for table accounts") {
		return
	}
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE USER ann; GRANT SELECT ON accounts TO ann")
		ann := f.connectAs("ann")
		ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ;" + readBalance)
		f.second.run("DROP TABLE accounts")
		ann.requireResult(readBalance, "100")
	})
}
