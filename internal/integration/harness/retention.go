package harness

import (
	"testing"
	"testing/synctest"
	"time"

	"tessel/internal/testcluster"
)

const (
	UseClose       = "SET tessel.read_timestamp = 'snapshot:close'; "
	UsePresent     = "RESET tessel.read_timestamp; "
	ListAccounts   = "SELECT id, balance FROM accounts ORDER BY id"
	InitialRows    = "1|100\n2|100\n3|100"
	ShortRetention = 2 * time.Second
	// CollectionTime suffices for several rounds of garbage collection after ShortRetention.
	CollectionTime = 15 * time.Second
)

func RunWithShortRetention(t *testing.T, test func(*testing.T, Fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 4, Retention: ShortRetention, AllowsCommitFaults: true})
		f.First.Run(AccountsSchema)
		test(t, f)
	})
}
