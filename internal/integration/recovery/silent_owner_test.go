package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

func TestSilentOwnerNeitherLosesNorRepeatsACommit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 6, MaxFanOut: 1})
		f.Network.SetDelay(func(string, string) time.Duration { return 200 * time.Microsecond })
		f.First.Run(harness.AccountsSchema)
		// A commit needs its primary lock, so only the loss of another store's prewrite could go unnoticed.
		const rowCount = 12
		f.First.Run(fmt.Sprintf("INSERT INTO accounts SELECT i, 100 FROM generate_series(4, %d) i; CALL tessel.presplit('accounts', %[1]d, '1', '%[1]d')", rowCount))
		var addToAll strings.Builder
		for id := range rowCount {
			fmt.Fprintf(&addToAll, "UPDATE accounts SET balance = balance + 1 WHERE id = %d;", 1+id)
		}
		time.Sleep(10 * time.Second)
		var longest time.Duration
		for i, writer := range []harness.Client{f.First, f.Second, f.Second, f.First} {
			f.Network.Block(fmt.Sprint("gateway-", 2-i%2), fmt.Sprint("gateway-", 1+i%2))
			start := time.Now()
			writer.Run(addToAll.String())
			longest = max(longest, time.Since(start))
			writer.RequireResult("SELECT DISTINCT balance FROM accounts", fmt.Sprint(101+i))
			f.Network.Heal() // The held prewrite now arrives.
			time.Sleep(5 * time.Second)
			writer.RequireResult("SELECT DISTINCT balance FROM accounts", fmt.Sprint(101+i))
		}
		require.Greater(t, longest, 100*time.Millisecond, "one of the gateways must have used the other as the owner")
	})
}
