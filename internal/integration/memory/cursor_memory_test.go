package memory_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestCursorsLeaveTheReserveForSmallStatements(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for query, minCount := range map[string]int{"SELECT * FROM accounts WHERE id = 1": 900, "SELECT generate_series(1, 100)": 100} {
			f.First.Run("BEGIN")
			var err error
			count := 0
			for ; count < 5000 && err == nil; count++ {
				// The savepoint keeps the cursor open after the error.
				_, err = f.First.Exec(t.Context(), fmt.Sprintf("DECLARE c%d CURSOR FOR %s; MOVE 1 IN c%[1]d; SAVEPOINT opened", count, query))
			}
			require.Equal(t, sqlerror.OutOfMemory, harness.GetCode(err))
			require.Greater(t, count, minCount)
			for range 20 {
				harness.Client{Conn: f.Connect("gateway-1"), T: t}.RequireResult("SELECT balance FROM accounts WHERE id = 1", "100")
			}
			f.First.Run("ROLLBACK")
		}
	})
}
