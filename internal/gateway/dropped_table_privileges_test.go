package gateway_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/testcluster"
)

func TestDropDoesNotHideARevocationFromACursor(t *testing.T) {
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
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE USER ann; GRANT SELECT ON accounts TO ann")
		ann := f.connectAs("ann")
		ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ;" + readBalance)
		f.second.run("DROP TABLE accounts")
		ann.requireResult(readBalance, "100")
	})
}

func TestRevocationAppliesToADroppedTable(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE USER ann; CREATE ROLE readers")
		ann := f.connectAs("ann")
		for _, change := range []string{
			"REVOKE SELECT ON accounts FROM readers; DROP TABLE accounts",
			"REVOKE SELECT ON accounts FROM readers; DROP TABLE accounts; CREATE TABLE accounts (id int); GRANT SELECT ON accounts TO ann",
			"DROP TABLE accounts; REVOKE readers FROM ann",
			"DROP TABLE accounts; CREATE TABLE accounts (id int)",
		} {
			for _, read := range []string{"FETCH c", readBalance} {
				f.first.run("DROP TABLE IF EXISTS accounts;" + accountsSchema + "; GRANT SELECT ON accounts TO readers; GRANT readers TO ann")
				ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE c CURSOR FOR SELECT balance FROM accounts")
				f.first.run(change)
				time.Sleep(time.Second)
				ann.requireDenied(read)
			}
		}
	})
}

func TestGrantOnADroppedTableOutlastsLaterGrants(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const retention = 4 * time.Second
		f := startFixture(t, testcluster.Options{MetaCount: 1, Retention: retention})
		f.first.run(accountsSchema + "; CREATE TABLE notes (id int); CREATE USER ann; GRANT SELECT ON accounts TO ann")
		ann := f.connectAs("ann")
		ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE c CURSOR FOR SELECT balance FROM accounts")
		for range 3 {
			f.first.run("DROP TABLE IF EXISTS accounts; GRANT SELECT ON notes TO ann")
			time.Sleep(3 * retention)
			ann.requireResult("FETCH c;"+readBalance, "100\n100")
		}
	})
}
