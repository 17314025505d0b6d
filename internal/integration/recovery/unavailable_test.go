package recovery_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/keys"
	"tessel/internal/sqlerror"
)

func TestTimeoutWithoutMajorityNamesTheKeyRange(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		statements := []string{
			"SELECT balance FROM accounts WHERE id = 1",
			"SELECT count(*) FROM accounts",
			"SELECT id FROM accounts ORDER BY id LIMIT 1",
			"UPDATE accounts SET balance = balance + 1 WHERE id = 1",
			"UPDATE accounts SET balance = 1 WHERE id = 1",
			"INSERT INTO accounts VALUES (4, 100)",
		}
		f.First.Run(statements[3])
		f.Crash("store-1")
		f.Crash("store-2")
		time.Sleep(time.Second)
		// The second timeout ends before a store rejects anything.
		for _, timeout := range []string{"2s", "100ms"} {
			f.First.Run("SET statement_timeout = '" + timeout + "'")
			for _, sql := range statements {
				var serverError *pgconn.PgError
				_, err := f.First.Exec(context.Background(), sql)
				require.ErrorAs(t, err, &serverError, sql)
				require.Contains(t, serverError.Message+serverError.Detail, "key range", "%s after %s", sql, timeout)
			}
		}
	})
}

func requireCatalogIsNamed(t *testing.T, err error) {
	var serverError *pgconn.PgError
	require.ErrorAs(t, err, &serverError)
	require.Regexp(t, `key range \[/(min|[1-9]\b)`, serverError.Message+serverError.Detail)
}

func TestTablesAnswerWhileTheCatalogHasNoMajority(t *testing.T) {
	harness.RunOnFourStores(t, func(t *testing.T, f harness.Fixture) {
		time.Sleep(3 * time.Second) // The second gateway runs no statement before the crash.
		f.SelectMajority(harness.CatalogKey, harness.AccountsKey)()

		f.First.Run("SET statement_timeout = '2s'")
		_, err := f.First.Exec(t.Context(), "ALTER TABLE accounts ADD COLUMN note text")
		requireCatalogIsNamed(t, err)
		for _, c := range []harness.Client{f.First, f.Second} {
			c.Run("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
		}
		f.Second.RequireResult("SELECT * FROM accounts WHERE id = 1", "1|102")
	})
}

func TestCatalogWithoutMajorityDuringAChangeIsNamed(t *testing.T) {
	harness.RunOnFourStores(t, func(t *testing.T, f harness.Fixture) {
		f.Second.Run("SET statement_timeout = '2s'")
		f.SelectMajority(harness.CatalogKey, harness.AccountsKey)()
		changeTS, err := f.Meta.GetTimestamp(t.Context())
		require.NoError(t, err)
		require.NoError(t, f.Meta.RaiseCatalogWatermark(t.Context(), changeTS))

		startTime := time.Now()
		_, err = f.Second.Exec(t.Context(), harness.ReadBalance)
		requireCatalogIsNamed(t, err)
		require.LessOrEqual(t, time.Since(startTime), 2*time.Second)

		for _, name := range f.ListNames("store") {
			f.Restart(name)
		}
		f.First.RequireResult(harness.ReadBalance, "100")
	})
}

func TestCatalogStaysInOneRegion(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE ROLE tellers; CREATE TABLE entries (id serial PRIMARY KEY); ANALYZE accounts")
		time.Sleep(10 * time.Second)
		require.Equal(t, keys.Span{Start: keys.Min, End: harness.AccountsKey}.String(), f.FindRegion(harness.CatalogKey).Span.String())
	})
}

func TestCatalogDoesNotDependOnTheRowsOfAChange(t *testing.T) {
	harness.RunOnFourStores(t, func(_ *testing.T, f harness.Fixture) {
		crash := f.SelectMajority(harness.AccountsKey, harness.CatalogKey)
		f.First.Run("SET tessel.commit_fault = abandon_before_primary")
		f.First.RequireError("CREATE ROLE tellers; INSERT INTO accounts VALUES (4, 4)", sqlerror.TransactionRollback)
		crash()
		f.Second.Run("SET statement_timeout = '2s'")
		f.Second.RequireResult("SELECT tablename FROM pg_tables", "accounts")
	})
}

func TestTimeoutNamesTheKeyRangeOfALocksPrimary(t *testing.T) {
	harness.RunOnFourStores(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE entries (id bigint PRIMARY KEY)")
		crash := f.SelectMajority(keys.TablePrefix(keys.FirstUserTableID+1), harness.AccountsKey)
		f.Second.Run("SET statement_timeout = '2s'; " + harness.ReadBalance)
		f.First.Run("SET tessel.commit_fault = abandon_before_primary")
		f.First.RequireError("INSERT INTO entries VALUES (1); UPDATE accounts SET balance = 1 WHERE id = 1", sqlerror.TransactionRollback)
		crash()
		time.Sleep(4 * time.Second)
		var serverError *pgconn.PgError
		_, err := f.Second.Exec(t.Context(), harness.ReadBalance)
		require.ErrorAs(t, err, &serverError)
		require.Contains(t, serverError.Detail, "without a majority: key range")
	})
}
