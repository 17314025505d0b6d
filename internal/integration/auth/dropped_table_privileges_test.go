package auth_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

func TestDropDoesNotHideARevocationFromACursor(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER ann; GRANT SELECT ON accounts TO ann")
		ann := f.ConnectAs("ann")
		ann.Run("BEGIN; DECLARE c CURSOR FOR SELECT balance FROM accounts")
		f.First.Run("REVOKE SELECT ON accounts FROM ann")
		f.First.Run("DROP TABLE accounts")
		require.Contains(t, ann.ListResponses(harness.NewQuery("FETCH c")), "error 42501", "the fetch was not denied")
	})
}

func TestRepeatableReadKeepsTheGrantsOfADroppedTable(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER ann; GRANT SELECT ON accounts TO ann")
		ann := f.ConnectAs("ann")
		ann.Run("BEGIN ISOLATION LEVEL REPEATABLE READ;" + harness.ReadBalance)
		f.Second.Run("DROP TABLE accounts")
		ann.RequireResult(harness.ReadBalance, "100")
	})
}

func TestRevocationAppliesToADroppedTable(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER ann; CREATE ROLE readers")
		ann := f.ConnectAs("ann")
		for _, change := range []string{
			"REVOKE SELECT ON accounts FROM readers; DROP TABLE accounts",
			"REVOKE SELECT ON accounts FROM readers; DROP TABLE accounts; CREATE TABLE accounts (id int); GRANT SELECT ON accounts TO ann",
			"DROP TABLE accounts; REVOKE readers FROM ann",
			"DROP TABLE accounts; CREATE TABLE accounts (id int)",
		} {
			for _, read := range []string{"FETCH c", harness.ReadBalance} {
				f.First.Run("DROP TABLE IF EXISTS accounts;" + harness.AccountsSchema + "; GRANT SELECT ON accounts TO readers; GRANT readers TO ann")
				ann.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE c CURSOR FOR SELECT balance FROM accounts")
				f.First.Run(change)
				time.Sleep(time.Second)
				ann.RequireDenied(read)
			}
		}
	})
}

func TestGrantOnADroppedTableOutlastsLaterGrants(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const retention = 4 * time.Second
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, Retention: retention})
		f.First.Run(harness.AccountsSchema + "; CREATE TABLE notes (id int); CREATE USER ann; GRANT SELECT ON accounts TO ann")
		ann := f.ConnectAs("ann")
		ann.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE c CURSOR FOR SELECT balance FROM accounts")
		for range 3 {
			f.First.Run("DROP TABLE IF EXISTS accounts; GRANT SELECT ON notes TO ann")
			time.Sleep(3 * retention)
			ann.RequireResult("FETCH c;"+harness.ReadBalance, "100\n100")
		}
	})
}
