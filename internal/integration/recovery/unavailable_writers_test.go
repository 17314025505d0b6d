package recovery_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/server"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
)

const (
	// largeWriterCount is three times the admissions of the gateway's pool.
	largeWriterCount = 12
	// outageDetectionTime exceeds the time after which a writer waits for a leader instead of repeating its request.
	outageDetectionTime = timeouts.LockTTL + time.Second
)

// formatLargeInsert returns a statement that needs an admission.
func formatLargeInsert(table string, id int) string {
	return fmt.Sprintf("INSERT INTO %s SELECT %d, line, repeat('x', 10000) FROM generate_series(1, 250) line", table, id)
}

// crashFollowers takes the majority of the region of lostKey only. Its leader remains, and leads the first table too.
func crashFollowers(t *testing.T, f harness.Fixture, lostKey keys.Key) {
	kept := f.FindRegion(harness.AccountsKey)
	require.NoError(t, f.Meta.MoveRegion(t.Context(), f.FindRegion(lostKey).ID))
	var lost *routing.Region
	isShared := func(id protocol.NodeID) bool { return slices.Contains(kept.Voters, id) }
	f.WaitUntil("the regions have different voters", func() bool {
		lost = f.FindRegion(lostKey)
		return len(lost.Voters) == len(kept.Voters) && slices.ContainsFunc(lost.Voters, func(id protocol.NodeID) bool { return !isShared(id) })
	})
	leaderID := lost.Voters[slices.IndexFunc(lost.Voters, isShared)]
	for _, id := range []protocol.RegionID{kept.ID, lost.ID, f.FindRegion(harness.CatalogKey).ID} {
		require.NoError(t, f.Meta.TransferLeader(t.Context(), id, f.GetStoreName(leaderID)))
	}
	f.First.Run("SELECT * FROM kept, lost")
	for _, id := range lost.Voters {
		if id != leaderID {
			f.Crash(f.GetStoreName(id))
		}
	}
}

// startWritersWithoutMajority starts a cluster in which the table kept is available and the table lost is not. It then sends
// largeWriterCount statements to the gateway of f.First.
func startWritersWithoutMajority(t *testing.T, formatStatement func(id int) string) (f harness.Fixture, writers []harness.PendingQuery) {
	f = harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 4, ConfigureNode: func(config *server.Config) {
		if config.Name == "gateway-1" {
			config.MemoryLimit = 128 << 20
		}
	}})
	f.IsPlacementPaused.Store(true)
	f.First.Run("CREATE TABLE kept (id int, line int, memo text, PRIMARY KEY (id, line))")
	f.First.Run("CREATE TABLE lost (id int, line int, memo text, PRIMARY KEY (id, line))")
	lostKey := keys.TablePrefix(keys.FirstUserTableID + 1)
	require.NoError(t, f.Meta.SplitAt(t.Context(), lostKey))
	crashFollowers(t, f, lostKey)
	for id := range largeWriterCount {
		writers = append(writers, harness.Client{Conn: f.Connect("gateway-1"), T: t}.Send(formatStatement(id)))
	}
	return f, writers
}

func requirePromptLargeInserts(f harness.Fixture) {
	time.Sleep(outageDetectionTime)
	for id := range 2 {
		require.Equal(f.First.T, "INSERT 0 250", f.First.Send(formatLargeInsert("kept", id)).GetResult(), "an insert into the available table")
		time.Sleep(4 * time.Second)
	}
}

// K1287: those writers kept the gateway's admissions, so each other large statement waited for 5 s.
func TestWritersOfUnavailableRegionHoldNoAdmission(t *testing.T) {
	for name, stagingThreshold := range map[string]string{"imports": "256kB", "commits": "32MB"} {
		for _, isOutageShort := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",isOutageShort=", isOutageShort), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					f, writers := startWritersWithoutMajority(t, func(id int) string {
						return fmt.Sprintf("SET tessel.staging_threshold = '%s'; %s", stagingThreshold, formatLargeInsert("lost", id))
					})
					deadline, expected := time.Now().Add(timeouts.RegionUnavailableTimeout+outageDetectionTime), "error 58000"
					if requirePromptLargeInserts(f); isOutageShort {
						expected = "INSERT 0 250"
						for _, name := range f.ListNames("store") {
							f.Restart(name)
						}
					}
					for _, writer := range writers {
						assert.Equal(t, expected, <-writer)
					}
					if isOutageShort {
						f.First.RequireResult("SELECT count(*) FROM lost", fmt.Sprint(largeWriterCount*250))
					} else {
						assert.False(t, time.Now().After(deadline), "the writers failed %v late", time.Since(deadline))
					}
				})
			})
		}
	}
}
