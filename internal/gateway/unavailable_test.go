package gateway_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestTimeoutWithoutMajorityNamesTheKeyRange(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		statements := []string{
			"SELECT balance FROM accounts WHERE id = 1",
			"SELECT count(*) FROM accounts",
			"SELECT id FROM accounts ORDER BY id LIMIT 1",
			"UPDATE accounts SET balance = balance + 1 WHERE id = 1",
			"UPDATE accounts SET balance = 1 WHERE id = 1",
			"INSERT INTO accounts VALUES (4, 100)",
		}
		f.first.run(statements[3])
		f.Crash("store-1")
		f.Crash("store-2")
		time.Sleep(time.Second)
		// The second timeout ends before a store rejects anything.
		for _, timeout := range []string{"2s", "100ms"} {
			f.first.run("SET statement_timeout = '" + timeout + "'")
			for _, sql := range statements {
				var serverError *pgconn.PgError
				_, err := f.first.Exec(context.Background(), sql)
				require.ErrorAs(t, err, &serverError, sql)
				require.Contains(t, serverError.Message+serverError.Detail, "key range", "%s after %s", sql, timeout)
			}
		}
	})
}

var (
	catalogKey  = keys.TablePrefix(1)
	accountsKey = keys.TablePrefix(keys.FirstUserTableID)
)

func runOnFourStores(t *testing.T, test func(*testing.T, fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 4, AllowsCommitFaults: true})
		f.first.run(accountsSchema)
		test(t, f)
	})
}

// selectMajority returns a function that crashes two stores of the region of lostKey, but leaves that of keptKey a majority.
func (f fixture) selectMajority(lostKey, keptKey keys.Key) (crash func()) {
	var exclusiveVoters []protocol.NodeID
	var lost *routing.Region
	f.WaitUntil("the regions have different voters", func() bool {
		kept := f.FindRegion(keptKey)
		lost = f.FindRegion(lostKey)
		exclusiveVoters = slices.DeleteFunc(slices.Clone(lost.Voters), func(id protocol.NodeID) bool { return slices.Contains(kept.Voters, id) })
		if len(exclusiveVoters) == 0 {
			require.NoError(f.first.t, f.Meta.MoveRegion(context.Background(), kept.ID))
		}
		return len(exclusiveVoters) > 0
	})
	return func() {
		f.Crash(f.GetStoreName(exclusiveVoters[0]))
		f.Crash(f.GetStoreName(lost.Voters[slices.IndexFunc(lost.Voters, func(id protocol.NodeID) bool { return id != exclusiveVoters[0] })]))
	}
}

func requireCatalogIsNamed(t *testing.T, err error) {
	var serverError *pgconn.PgError
	require.ErrorAs(t, err, &serverError)
	require.Regexp(t, `key range \[/(min|[1-9]\b)`, serverError.Message+serverError.Detail)
}

func TestTablesAnswerWhileTheCatalogHasNoMajority(t *testing.T) {
	runOnFourStores(t, func(t *testing.T, f fixture) {
		time.Sleep(3 * time.Second) // The second gateway runs no statement before the crash.
		f.selectMajority(catalogKey, accountsKey)()

		f.first.run("SET statement_timeout = '2s'")
		_, err := f.first.Exec(t.Context(), "ALTER TABLE accounts ADD COLUMN note text")
		requireCatalogIsNamed(t, err)
		for _, c := range []client{f.first, f.second} {
			c.run("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
		}
		f.second.requireResult("SELECT * FROM accounts WHERE id = 1", "1|102")
	})
}

func TestCatalogWithoutMajorityDuringAChangeIsNamed(t *testing.T) {
	runOnFourStores(t, func(t *testing.T, f fixture) {
		f.second.run("SET statement_timeout = '2s'")
		f.selectMajority(catalogKey, accountsKey)()
		changeTS, err := f.Meta.GetTimestamp(t.Context())
		require.NoError(t, err)
		require.NoError(t, f.Meta.RaiseCatalogWatermark(t.Context(), changeTS))

		startTime := time.Now()
		_, err = f.second.Exec(t.Context(), readBalance)
		requireCatalogIsNamed(t, err)
		require.LessOrEqual(t, time.Since(startTime), 2*time.Second)

		for _, name := range f.ListNames("store") {
			f.Restart(name)
		}
		f.first.requireResult(readBalance, "100")
	})
}

func TestCatalogStaysInOneRegion(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE ROLE tellers; CREATE TABLE entries (id serial PRIMARY KEY); ANALYZE accounts")
		time.Sleep(10 * time.Second)
		require.Equal(t, keys.Span{Start: keys.Min, End: accountsKey}.String(), f.FindRegion(catalogKey).Span.String())
	})
}

func TestCatalogDoesNotDependOnTheRowsOfAChange(t *testing.T) {
	runOnFourStores(t, func(_ *testing.T, f fixture) {
		crash := f.selectMajority(accountsKey, catalogKey)
		f.first.run("SET tessel.commit_fault = abandon_before_primary")
		f.first.requireError("CREATE ROLE tellers; INSERT INTO accounts VALUES (4, 4)", sqlerror.TransactionRollback)
		crash()
		f.second.run("SET statement_timeout = '2s'")
		f.second.requireResult("SELECT tablename FROM pg_tables", "accounts")
	})
}

func TestTimeoutNamesTheKeyRangeOfALocksPrimary(t *testing.T) {
	runOnFourStores(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE entries (id bigint PRIMARY KEY)")
		crash := f.selectMajority(keys.TablePrefix(keys.FirstUserTableID+1), accountsKey)
		f.second.run("SET statement_timeout = '2s'; " + readBalance)
		f.first.run("SET tessel.commit_fault = abandon_before_primary")
		f.first.requireError("INSERT INTO entries VALUES (1); UPDATE accounts SET balance = 1 WHERE id = 1", sqlerror.TransactionRollback)
		crash()
		time.Sleep(4 * time.Second)
		var serverError *pgconn.PgError
		_, err := f.second.Exec(t.Context(), readBalance)
		require.ErrorAs(t, err, &serverError)
		require.Contains(t, serverError.Detail, "without a majority: key range")
	})
}
