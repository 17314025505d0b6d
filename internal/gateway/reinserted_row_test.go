package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitingStatementSkipsARowInsertedUnderTheKeyOfADeletedOne(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		third := client{f.Connect("gateway-1"), t}
		for sql, expected := range map[string]string{
			"DELETE FROM accounts":                           "DELETE 2",
			"UPDATE accounts SET balance = 0":                "UPDATE 2",
			"SELECT id FROM accounts ORDER BY id FOR UPDATE": "SELECT 2\n1\n2",
			"SELECT id FROM accounts ORDER BY id FOR SHARE":  "SELECT 2\n1\n2",
		} {
			f.first.run("DELETE FROM accounts; INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100)")
			f.first.run("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE")
			waiter := f.second.send("BEGIN; " + sql)
			require.Equal(t, waitingResult, waiter.getResult(), sql)
			for _, change := range []string{"DELETE FROM accounts WHERE id = 3", "INSERT INTO accounts VALUES (3, 7)", "UPDATE accounts SET balance = 8 WHERE id > 1"} {
				third.run(change)
			}
			f.first.run("COMMIT")
			require.Equal(t, expected, waiter.getResult(), sql)
			third.requireResult("SELECT balance FROM accounts WHERE id = 3 FOR UPDATE", "8")
			f.second.requireResult("COMMIT; SELECT balance FROM accounts WHERE id = 3", "8")
		}
	})
}
