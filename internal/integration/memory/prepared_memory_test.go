package memory_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestPreparedStatementsBeyondTheirShareAreParsedAgain(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		// Each statement is estimated at 8 MB, of a pool of 161 MB.
		const statementCount = 20
		comment := "/*" + strings.Repeat("x", 1_000_000) + "*/"
		for i := range statementCount {
			_, err := f.First.Prepare(t.Context(), fmt.Sprint("statement_", i), fmt.Sprintf("SELECT %s $1::int + %d", comment, i))
			require.NoError(t, err)
		}
		f.First.Run("SELECT 1; PREPARE halve (numeric) AS SELECT " + comment + " round($1 / 2, 1)")
		runtime.GC() // This frees the syntax trees that no session retains.
		f.First.RequireResult("EXECUTE halve (3)", "1.5")
		f.First.RequireResult("EXECUTE statement_18 (1)", "19")

		// The queued executions share one syntax tree.
		var batch pgx.Batch
		sums := make([]int, 50)
		for i := range sums {
			batch.Queue("statement_19", i).QueryRow(func(row pgx.Row) error { return row.Scan(&sums[i]) })
		}
		require.NoError(t, f.First.SendBatch(t.Context(), &batch).Close())
		for i, sum := range sums {
			require.Equal(t, i+19, sum)
		}
		harness.Client{Conn: f.Connect("gateway-1"), T: t}.RequireResult("SELECT "+strings.Repeat(comment, 7)+" 1", "1")
	})
}
