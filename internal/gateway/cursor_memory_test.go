package gateway_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

func TestCursorsLeaveTheReserveForSmallStatements(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		for query, minCount := range map[string]int{"SELECT * FROM accounts WHERE id = 1": 900, "SELECT generate_series(1, 100)": 100} {
			f.first.run("BEGIN")
			var err error
			count := 0
			for ; count < 5000 && err == nil; count++ {
				// The savepoint keeps the cursor open after the error.
				_, err = f.first.Exec(t.Context(), fmt.Sprintf("DECLARE c%d CURSOR FOR %s; MOVE 1 IN c%[1]d; SAVEPOINT opened", count, query))
			}
			require.Equal(t, sqlerror.OutOfMemory, getCode(err))
			require.Greater(t, count, minCount)
			for range 20 {
				client{f.Connect("gateway-1"), t}.requireResult("SELECT balance FROM accounts WHERE id = 1", "100")
			}
			f.first.run("ROLLBACK")
		}
	})
}
