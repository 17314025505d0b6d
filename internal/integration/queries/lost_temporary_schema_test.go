package queries_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestSessionEndsWhenAnotherGatewayHasDroppedItsTemporaryTables(t *testing.T) {
	const createTable, deleteRows = "CREATE TEMP TABLE accounts (id int PRIMARY KEY)", "DELETE FROM accounts"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		cases := []struct{ before, after, expected string }{
			{createTable, deleteRows, "error 57P01"},
			{createTable, "DROP TABLE accounts", "error 57P01"},
			{createTable, "CREATE TEMP TABLE other (); " + deleteRows, "error 57P01"},
			{createTable + "; COMMIT; DISCARD TEMP; COMMIT; " + createTable, "INSERT INTO accounts VALUES (9)", "error 57P01"},
			{createTable + "; COMMIT; BEGIN; DISCARD TEMP; ROLLBACK", deleteRows, "error 57P01"},
			{createTable + "; COMMIT; DISCARD TEMP", harness.SumBalances, "SELECT 1\n300"},
			{"BEGIN; " + createTable + "; ROLLBACK", harness.SumBalances, "SELECT 1\n300"},
		}
		clients := make([]harness.Client, len(cases))
		for i, c := range cases {
			clients[i] = harness.Client{Conn: f.Connect("gateway-1"), T: t}
			clients[i].Run(c.before)
		}
		for _, host := range append(f.ListNames("meta"), f.ListNames("store")...) {
			f.Network.Block("gateway-1", host)
		}
		time.Sleep(2 * time.Minute)
		f.Network.Heal()
		time.Sleep(10 * time.Second)
		for i, c := range cases {
			require.Equal(t, c.expected, <-clients[i].Send(c.after), c.before)
			if c.expected == "error 57P01" {
				require.Error(t, clients[i].Ping(t.Context()))
			}
		}
		f.Second.RequireResult("SELECT count(*) FROM accounts", "3")
	})
}
