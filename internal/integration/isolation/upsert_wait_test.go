package isolation_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

const (
	totalsSchema = "CREATE TABLE totals (id serial PRIMARY KEY, code int UNIQUE, amount int); INSERT INTO totals (code) VALUES (1), (2)"
	upsertTotals = "INSERT INTO totals (code) VALUES %s ON CONFLICT (code) DO UPDATE SET amount = 1"
)

func TestUpsertsInTheSameOrderDoNotDeadlockOnAUniqueIndex(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(totalsSchema)
		f.First.Run("BEGIN; " + fmt.Sprintf(upsertTotals, "(1)"))
		f.Second.Run("BEGIN")
		waiter := f.Second.Send(fmt.Sprintf(upsertTotals, "(1), (2)"))
		require.Equal(t, harness.WaitingResult, waiter.GetResult())
		f.First.Run(fmt.Sprintf(upsertTotals, "(2)") + "; COMMIT")
		require.Equal(t, "INSERT 0 2", waiter.GetResult())
	})
}

func TestReferenceDoesNotBlockAnUpsertOfItsParent(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(totalsSchema + "; CREATE TABLE entries (code int REFERENCES totals (code))")
		f.First.Run("BEGIN; INSERT INTO entries VALUES (1)")
		require.Equal(t, "INSERT 0 1", f.Second.Send(fmt.Sprintf(upsertTotals, "(1)")).GetResult())
		for sql, expected := range map[string]string{
			fmt.Sprintf(upsertTotals, "(3), (1), (2)"):                              "INSERT 0 3",
			"INSERT INTO totals (code) VALUES (1), (4), (1) ON CONFLICT DO NOTHING": "INSERT 0 1",
			"INSERT INTO totals (code) VALUES (1) RETURNING id":                     "error 23505",
		} {
			require.Equal(t, expected, f.Second.Send(sql).GetResult(), sql)
		}
	})
}

func TestUpsertThatChangesAReferencedValueWaitsForAYoungerReference(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(totalsSchema + "; CREATE TABLE entries (code int REFERENCES totals (code))")
		f.Second.Run("BEGIN; DELETE FROM accounts WHERE id = 1")
		f.First.Run("BEGIN; INSERT INTO entries VALUES (1)")
		require.Equal(t, "error 23503", f.RunBesideLockHolder("INSERT INTO totals (code) VALUES (1) ON CONFLICT (code) DO UPDATE SET code = 9"))
	})
}

func TestInsertWaitsForAnImportOfItsKey(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(entriesSchema)
		for _, test := range []struct{ insert, end, expected string }{
			{"INSERT INTO entries VALUES (3000)", "COMMIT", "error 23505"},
			{"INSERT INTO entries VALUES (3000) RETURNING id", "ROLLBACK", "INSERT 0 1\n3000"},
			{"INSERT INTO entries VALUES (3000) ON CONFLICT DO NOTHING", "COMMIT", "INSERT 0 0"},
			{"BEGIN; SAVEPOINT a; ROLLBACK TO a; INSERT INTO entries VALUES (0), (3000) ON CONFLICT DO NOTHING RETURNING id", "COMMIT", "INSERT 0 1\n0"},
		} {
			f.First.Run("TRUNCATE entries")
			f.First.Run("BEGIN; " + fmt.Sprintf(importEntries, 1, 3000))
			f.First.Run("INSERT INTO entries VALUES (2999) ON CONFLICT DO NOTHING")
			waiter := f.Second.Send(test.insert)
			require.Equal(t, harness.WaitingResult, waiter.GetResult(), test.insert)
			f.First.RequireResult(fmt.Sprintf("SELECT pg_blocking_pids(%d)", f.Second.PgConn().PID()), fmt.Sprintf("{%d}", f.First.PgConn().PID()))
			f.First.Run(test.end)
			require.Equal(t, test.expected, waiter.GetResult(), test.insert)
		}
	})
}
