package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
)

// counterBoundsTableID is the ID of the catalog's table of bounds.
const counterBoundsTableID keys.TableID = 12

func (f fixture) countBounds() int {
	t := f.first.t
	reader, err := f.Transactions.Begin(t.Context())
	require.NoError(t, err)
	defer reader.Close()
	rows, err := reader.Scan(t.Context(), keys.TableSpan(counterBoundsTableID))
	require.NoError(t, err)
	return len(rows)
}

func TestMaintenanceDeletesOnlyUnusedBounds(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		for _, name := range []string{"kept", "dropped", "restarted"} {
			f.first.run("CREATE SEQUENCE " + name + "; SELECT nextval('" + name + "') FROM generate_series(1, 5)")
			f.first.run("BEGIN; SELECT setval('" + name + "', 2); ROLLBACK")
		}
		require.Equal(t, 3, f.countBounds())
		f.first.run("DROP SEQUENCE dropped")
		// A sequence also names the counter that its last setval has replaced.
		for range 2 {
			f.first.run("SELECT setval('restarted', 1, false); SELECT nextval('restarted')")
		}
		time.Sleep(2 * time.Minute)
		require.Equal(t, 1, f.countBounds())
		f.first.requireResult("SELECT nextval('kept'), nextval('restarted')", "6|2")
	})
}
