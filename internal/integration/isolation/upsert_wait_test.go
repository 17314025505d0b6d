package isolation_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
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
	if knownbug.ExpectFailure(t, "K1059", `actual  : "waits"`) {
		return
	}
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(totalsSchema + "; CREATE TABLE entries (code int REFERENCES totals (code))")
		f.First.Run("BEGIN; INSERT INTO entries VALUES (1)")
		require.Equal(t, "INSERT 0 1", f.Second.Send(fmt.Sprintf(upsertTotals, "(1)")).GetResult())
	})
}
