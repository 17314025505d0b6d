package recovery_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
)

// fetchUserChecksums returns each store's checksum of the readable versions of the last region.
func fetchUserChecksums(f harness.Fixture) map[string][]byte {
	t, regions := f.First.T, f.ListRegions()
	region := regions[len(regions)-1]
	readTS, err := f.Meta.GetTimestamp(t.Context())
	require.NoError(t, err)
	request := &protocol.ChecksumRequest{
		ReadTs: uint64(readTS), Region: region.Route.Region, Spans: []*protocol.Span{protocol.NewSpan(keys.TableSpan(keys.DecodeTableID(region.Span.Start)))},
	}
	checksums := map[string][]byte{}
	for _, name := range f.ListNames("store") {
		response, err := protocol.StoreChecksum.Call(t.Context(), f.Transport, name+":7000", request)
		require.NoError(t, err)
		require.NotEmpty(t, response.Checksum)
		checksums[name] = response.Checksum
	}
	return checksums
}

// This is why only an operator chooses the source: the repair that is right in the second history loses a row in the first.
func TestTwoLostInsertsEqualOneLostDeletion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, Retention: 2 * time.Second})
		f.First.Run("CREATE TABLE notes (id int PRIMARY KEY, note text); INSERT INTO notes VALUES (1, 'original' || repeat('x', 600)), (2, 'other')")
		time.Sleep(10 * time.Second)
		restorers := map[string]func(vfs.FS){}
		restoreRecords := func(name string) {
			f.Stop(name)
			restorers[name](f.GetDisk(name))
			f.Restart(name)
			time.Sleep(5 * time.Second)
		}
		for _, name := range f.ListNames("store") {
			f.Stop(name)
			restorers[name] = testcluster.SaveRecords(t, f.GetDisk(name), "/data")
			f.Restart(name)
			time.Sleep(5 * time.Second)
		}
		f.DamageRows("store-1", "")
		f.DamageRows("store-3", "")
		lostInserts := fetchUserChecksums(f)
		require.NotEqual(t, lostInserts["store-1"], lostInserts["store-2"])
		restoreRecords("store-1")
		restoreRecords("store-3")

		f.First.RequireResult("DELETE FROM notes WHERE id = 1", "DELETE 1")
		time.Sleep(20 * time.Second)
		restoreRecords("store-2")
		require.Equal(t, lostInserts, fetchUserChecksums(f))
		f.RepairDisputedRegion("store-1")
		f.First.RequireResult("SELECT id FROM notes", "2")
	})
}
