package protocol_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

const createPayments = "CREATE TYPE status AS ENUM ('new', 'paid'); CREATE TABLE payments (id int PRIMARY KEY, status status, note text)"

func TestEnumParameterAcceptsItsDescribedType(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(createPayments)
		_, err := f.First.Exec(t.Context(), "INSERT INTO payments VALUES ($1, $2, $3)", pgx.QueryExecModeCacheDescribe, 1, "paid", "first")
		require.NoError(t, err)
		var count int
		const query = "SELECT count(*) FROM payments WHERE status > $1 AND status = ANY ($2) AND note = $3"
		require.NoError(t, f.First.QueryRow(t.Context(), query, pgx.QueryExecModeCacheDescribe, "new", []string{"paid"}, "first").Scan(&count))
		require.Equal(t, 1, count)
		f.First.RequireError("PREPARE by_id (text, text) AS SELECT FROM payments WHERE status = $1 AND id = $2", sqlerror.UndefinedFunction)
	})
}

func TestExecuteUsesTheCurrentEnum(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(createPayments)
		f.First.Run(`PREPARE declared (status, status[]) AS SELECT id FROM payments WHERE status = $1 AND status = ANY ($2);
			PREPARE inferred AS SELECT id FROM payments WHERE status = $1`)
		f.Second.Run("ALTER TYPE status ADD VALUE 'held' BEFORE 'paid'; INSERT INTO payments VALUES (1, 'held'), (2, 'paid')")
		f.First.RequireResult("EXECUTE declared ('held', '{held}'); EXECUTE declared ('paid'::status, '{paid}'); EXECUTE inferred ('paid'::status)", "1\n2\n2")
		f.Second.Run("ALTER TYPE status RENAME TO state")
		f.First.RequireResult("EXECUTE declared ('held', '{held}')", "1")
	})
}
