package queries_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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

func TestTopNReadsItsOtherColumnsLast(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 48_000
		var readDelay atomic.Int64
		delayRead := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".segment") {
				time.Sleep(time.Duration(readDelay.Load()))
			}
			return nil
		})
		f := harness.StartFixture(t, testcluster.Options{
			MetaCount: 1, ConfigureNode: func(config *server.Config) { config.SegmentMemoryLimit = 64 << 10 },
			WrapFS: func(_ string, fs vfs.FS) vfs.FS { return errorfs.Wrap(fs, delayRead) },
		})
		f.First.Run(fmt.Sprintf(`CREATE TABLE notes (id int PRIMARY KEY, score int, grade int, body text, version int) PARTITION BY RANGE (id);
			CREATE TABLE first_notes PARTITION OF notes FOR VALUES FROM (0) TO (5000);
			CREATE TABLE reordered_notes (body text, version int, grade int, id int PRIMARY KEY, score int);
			ALTER TABLE notes ATTACH PARTITION reordered_notes FOR VALUES FROM (5000) TO (10000);
			CREATE TABLE other_notes PARTITION OF notes DEFAULT;
			INSERT INTO notes SELECT id, nullif(id * 7919 %% 10007, 5), id %% 3, md5(id::text), id FROM generate_series(1, %d) AS id`, rowCount))
		f.Second.Run("SET tessel.use_segments = off")
		time.Sleep(harness.LeaderBalancingTime)
		f.First.Run("SELECT count(*) FROM notes")
		f.WaitUntil("each store has built the segments", func() bool { return f.SumCounters()["tessel_segment_built_rows_total"] >= 3*rowCount })
		measureLoadedBytes := func(query string) float64 {
			startBytes := f.SumCounters()["tessel_segment_loaded_bytes_total"]
			f.First.RequireResult(query, f.Second.Run(query))
			return f.SumCounters()["tessel_segment_loaded_bytes_total"] - startBytes
		}
		compareQueries := func() {
			for _, order := range []string{"score, id", "score DESC, id", "score NULLS FIRST, id", "score DESC NULLS LAST, id", "grade, body", "body DESC", "-score, id"} {
				measureLoadedBytes("SELECT tableoid::regclass, body, id FROM notes WHERE id % 7 > 0 ORDER BY " + order + " LIMIT 9 OFFSET 2")
			}
		}
		readDelay.Store(int64(time.Millisecond))
		// Each block displaces the rows of the previous one.
		require.Less(t, 4*measureLoadedBytes("SELECT body FROM other_notes ORDER BY version DESC LIMIT 5"), measureLoadedBytes("SELECT max(body) FROM other_notes"))
		compareQueries()
		require.Positive(t, f.SumCounters()["tessel_segment_disk_reads_total"])

		// A read for an overlay holds a mutex, which would stop virtual time.
		readDelay.Store(0)
		f.First.Run("DELETE FROM notes WHERE score IN (0, 10006); UPDATE notes SET score = 5000 WHERE score IN (2, 10004); UPDATE notes SET score = -id WHERE id % 9000 = 1")
		compareQueries()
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
