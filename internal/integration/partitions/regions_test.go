package partitions_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/server"
	"tessel/internal/testcluster"
)

func TestNextPartitionTakesTheRegionsOfItsPredecessor(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 5, ConfigureNode: func(config *server.Config) { config.MergeHoldTime = time.Minute }})
		f.First.Run(`CREATE TABLE entries (account int, at timestamptz, note text, PRIMARY KEY (account, at)) PARTITION BY RANGE (at);
			CREATE TABLE today PARTITION OF entries FOR VALUES FROM ('2000-01-01 00:00:00+00') TO ('2000-01-01 00:00:40+00');
			CREATE TABLE tomorrow PARTITION OF entries FOR VALUES FROM ('2000-01-01 00:00:40+00') TO ('2000-01-01 01:00:00+00');
			INSERT INTO entries SELECT a, timestamptz '2000-01-01 00:00:00+00' + s * interval '1 s', repeat('x', 200) FROM generate_series(1, 40) a, generate_series(0, 39) s`)
		// The region of account 99 is empty, and the two of account 20 differ only in time.
		for _, key := range []string{"'10'", "'20', '2000-01-01 00:00:00+00'", "'20', '2000-01-01 00:00:39+00'", "'30'", "'99'"} {
			f.First.Run("CALL tessel.split_at('today', " + key + ")")
		}
		f.First.Run("CALL tessel.scatter('today')")
		listStarts := func() string {
			return f.First.Run("SELECT string_agg(start_key, ' ' ORDER BY start_key) FROM tessel.regions WHERE table_name = 'tomorrow' AND start_key LIKE '(%'")
		}
		require.Equal(t, "NULL", listStarts())
		f.WaitUntil("the boundaries", func() bool { return listStarts() == "(10) (20) (30)" })
		f.First.RequireResult("SELECT now() < '2000-01-01 00:00:40+00'", "t")
		for _, start := range []string{"(10)", "(30)"} {
			placement := fmt.Sprintf("SELECT count(DISTINCT (SELECT array_agg(n ORDER BY n) FROM unnest(replica_nodes) n)) FROM tessel.regions WHERE start_key = '%s'", start)
			f.WaitUntil("the placement", func() bool { return f.First.Run(placement) == "1" })
		}
		time.Sleep(2 * time.Minute)
		require.Equal(t, "(10) (20) (30)", listStarts())
		f.First.RequireResult("SELECT count(*) FROM tessel.regions WHERE table_name = 'today'", "1")
	})
}

func TestDroppedPartitionFreesItsRegionsAfterTheRetention(t *testing.T) {
	harness.RunWithShortRetention(t, func(_ *testing.T, f harness.Fixture) {
		createDays(f, 3, 2000)
		f.First.Run("CALL tessel.presplit('days', 4, '0', '4')")
		const measure = "SELECT count(*) || ' ' || (sum(size_bytes) > 0) FROM tessel.regions WHERE table_name LIKE 'day\\_%'"
		f.WaitUntil("the sizes", func() bool { return f.First.Run(measure) == "15 true" })
		regionCount := len(f.ListRegions())
		f.First.Run("DROP TABLE day_0, day_1")
		f.WaitUntil("the merges", func() bool { return len(f.ListRegions()) <= regionCount-10 })
		f.First.RequireResult("SELECT count(*), min(day) FROM days", "2000|2")
	})
}
