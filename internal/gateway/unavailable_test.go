package gateway_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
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
