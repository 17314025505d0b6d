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

// crashCatalogMajority crashes two stores of the catalog's region, but leaves accounts a majority.
func crashCatalogMajority(t *testing.T, f fixture) {
	var exclusiveVoters []protocol.NodeID
	var catalog *routing.Region
	f.WaitUntil("a voter of the catalog has no replica of accounts", func() bool {
		catalog = f.FindRegion(keys.TablePrefix(1))
		accounts := f.FindRegion(keys.TablePrefix(keys.FirstUserTableID))
		exclusiveVoters = slices.DeleteFunc(slices.Clone(catalog.Voters), func(id protocol.NodeID) bool { return slices.Contains(accounts.Voters, id) })
		if len(exclusiveVoters) == 0 {
			require.NoError(t, f.Meta.MoveRegion(t.Context(), accounts.ID))
		}
		return len(exclusiveVoters) > 0
	})
	f.Crash(f.GetStoreName(exclusiveVoters[0]))
	f.Crash(f.GetStoreName(catalog.Voters[slices.IndexFunc(catalog.Voters, func(id protocol.NodeID) bool { return id != exclusiveVoters[0] })]))
}

func requireCatalogIsNamed(t *testing.T, err error) {
	var serverError *pgconn.PgError
	require.ErrorAs(t, err, &serverError)
	require.Regexp(t, `key range \[/(min|[1-9]\b)`, serverError.Message+serverError.Detail)
}

func TestTablesAnswerWhileTheCatalogHasNoMajority(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 4})
		f.first.run(accountsSchema)
		time.Sleep(3 * time.Second) // The second gateway runs no statement before the crash.
		crashCatalogMajority(t, f)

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
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 4})
		f.first.run(accountsSchema)
		f.second.run("SET statement_timeout = '2s'")
		crashCatalogMajority(t, f)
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
