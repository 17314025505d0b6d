package queries_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/server"
	"tessel/internal/testcluster"
)

func TestScanIsRepeatedAfterItFindsADamagedBlock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const query, expected = "SELECT count(*), sum(length(body)) FROM notes", "20000|640000"
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, ConfigureNode: func(config *server.Config) { config.SegmentMemoryLimit = 64 << 10 }})
		f.First.Run(`CREATE TABLE notes (id bigint PRIMARY KEY, body text);
			INSERT INTO notes SELECT id, md5(id::text) FROM generate_series(1, 20000) AS id`)
		time.Sleep(harness.LeaderBalancingTime)
		f.First.RequireResult(query, expected)
		f.WaitUntil("each store has built the segment", func() bool { return f.SumCounters()["tessel_segment_built_rows_total"] >= 3*20000 })
		for _, store := range []string{"store-1", "store-2", "store-3"} {
			names, err := f.GetDisk(store).List("/data/segments")
			require.NoError(t, err)
			for _, name := range names {
				// The last block is read after the others have been delivered.
				content := harness.ReadFile(t, f.GetDisk(store), "/data/segments/"+name)
				content[len(content)-1] ^= 1
				harness.WriteFile(t, f.GetDisk(store), "/data/segments/"+name, content)
			}
		}
		f.First.RequireResult(query, expected)
		require.Positive(t, f.SumCounters()["tessel_segment_failures_total"])
	})
}

func TestLargeLoadBuildsSegmentsWithoutAScan(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const statementRowCount = 25_000
		f.First.Run("CREATE TABLE small (id int PRIMARY KEY); CREATE TABLE large (id int PRIMARY KEY)")
		for i, table := range []string{"small", "large", "large", "large", "large"} {
			var rows strings.Builder
			for id := range statementRowCount {
				fmt.Fprintln(&rows, i*statementRowCount+id)
			}
			f.First.CopyInto("COPY "+table+" FROM STDIN", []byte(rows.String()))
		}
		countBuiltRows := func() float64 { return f.SumCounters()["tessel_segment_built_rows_total"] }
		f.WaitUntil("each store has built the large table", func() bool { return countBuiltRows() >= 3*4*statementRowCount })
		time.Sleep(time.Minute)
		require.EqualValues(t, 3*4*statementRowCount, countBuiltRows())
	})
}
