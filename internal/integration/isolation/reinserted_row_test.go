package isolation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestWaitingStatementSkipsARowInsertedUnderTheKeyOfADeletedOne(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		third := harness.Client{Conn: f.Connect("gateway-1"), T: t}
		for sql, expected := range map[string]string{
			"DELETE FROM accounts":                           "DELETE 2",
			"UPDATE accounts SET balance = 0":                "UPDATE 2",
			"SELECT id FROM accounts ORDER BY id FOR UPDATE": "SELECT 2\n1\n2",
			"SELECT id FROM accounts ORDER BY id FOR SHARE":  "SELECT 2\n1\n2",
		} {
			f.First.Run("DELETE FROM accounts; INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100)")
			f.First.Run("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE")
			waiter := f.Second.Send("BEGIN; " + sql)
			require.Equal(t, harness.WaitingResult, waiter.GetResult(), sql)
			for _, change := range []string{"DELETE FROM accounts WHERE id = 3", "INSERT INTO accounts VALUES (3, 7)", "UPDATE accounts SET balance = 8 WHERE id > 1"} {
				third.Run(change)
			}
			f.First.Run("COMMIT")
			require.Equal(t, expected, waiter.GetResult(), sql)
			third.RequireResult("SELECT balance FROM accounts WHERE id = 3 FOR UPDATE", "8")
			f.Second.RequireResult("COMMIT; SELECT balance FROM accounts WHERE id = 3", "8")
		}
	})
}
