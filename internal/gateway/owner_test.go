package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/testcluster"
)

// In one direction the owner never gets the prewrite. In the other the store locks the row, but the writer never hears of it.
func TestSilentOwnerNeitherLosesNorRepeatsACommit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 6, MaxFanOut: 1})
		f.Network.SetDelay(func(string, string) time.Duration { return 200 * time.Microsecond })
		f.first.run(accountsSchema)
		// A commit needs its primary lock, so only the loss of another store's prewrite could go unnoticed.
		const rowCount = 12
		f.first.run(fmt.Sprintf("INSERT INTO accounts SELECT i, 100 FROM generate_series(4, %d) i; CALL tessel.presplit('accounts', %[1]d, '1', '%[1]d')", rowCount))
		var addToAll strings.Builder
		for id := range rowCount {
			fmt.Fprintf(&addToAll, "UPDATE accounts SET balance = balance + 1 WHERE id = %d;", 1+id)
		}
		time.Sleep(10 * time.Second)
		var longest time.Duration
		for i, writer := range []client{f.first, f.second, f.second, f.first} {
			f.Network.Block(fmt.Sprint("gateway-", 2-i%2), fmt.Sprint("gateway-", 1+i%2))
			start := time.Now()
			writer.run(addToAll.String())
			longest = max(longest, time.Since(start))
			writer.requireResult("SELECT DISTINCT balance FROM accounts", fmt.Sprint(101+i))
			f.Network.Heal() // The held prewrite now arrives.
			time.Sleep(5 * time.Second)
			writer.requireResult("SELECT DISTINCT balance FROM accounts", fmt.Sprint(101+i))
		}
		require.Greater(t, longest, 100*time.Millisecond, "one of the gateways must have used the other as the owner")
	})
}
