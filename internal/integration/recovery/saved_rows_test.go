package recovery_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

// runSavedRowsTest abandons store-2, which has crashed right after change, and calls test with its rows in the table saved.
func runSavedRowsTest(t *testing.T, change func(harness.Fixture), test func(harness.Client)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, MinStagedFileBytes: 1, AllowsCommitFaults: true})
		f.First.Run("CREATE TABLE journal (id int PRIMARY KEY); CREATE TABLE payments (id int PRIMARY KEY, amount int); CREATE TABLE history (id int PRIMARY KEY)")
		f.First.Run("INSERT INTO payments SELECT generate_series(1, 100), 0")
		f.First.Run("CALL tessel.start_drain('store-2')") // A follower learns late that an entry is committed.
		time.Sleep(5 * time.Second)
		f.Second.Run("SET tessel.staging_threshold = 1")
		change(f)
		synctest.Wait()
		f.Crash("store-2")
		f.Crash("gateway-2")
		f.Network.SetDelay(func(_, _ string) time.Duration { return 0 })
		f.CyclePower("store-1", "store-3")
		time.Sleep(7 * time.Second)
		f.AbandonStore("store-2")
		f.RequireRefusal("store-2")
		fileNames, err := f.GetDisk("store-2").List("/data/replaced")
		require.NoError(t, err)
		require.Len(t, fileNames, 4, "the regions of the catalog and of the three tables")
		loadSavedRows(f, "store-2")
		f.First.Run("CREATE VIEW decoded AS SELECT tessel_decode_row(key, value) AS fields, value, lock_start_ts FROM saved")
		require.Equal(t, "100", f.First.Run("SELECT count(*) FROM decoded WHERE fields->>'table' = 'payments' AND lock_start_ts IS NULL"))
		test(f.First)
	})
}

func TestAbandonedStoreReplaysEntryWithFile(t *testing.T) {
	runSavedRowsTest(t, func(f harness.Fixture) {
		countEntryFiles := func() int {
			names, err := f.GetDisk("store-2").List("/data/store/entries")
			require.NoError(f.First.T, err)
			return len(names)
		}
		f.Crash("store-3") // The commit of each entry now waits for store-2.
		time.Sleep(5 * time.Second)
		const latency = 20 * time.Millisecond
		f.Network.SetDelay(func(_, _ string) time.Duration { return latency })
		initialCount := countEntryFiles()
		f.Second.SendAndSleep("INSERT INTO history SELECT generate_series(1, 500)", 0)
		for deadline := time.Now().Add(time.Minute); countEntryFiles() == initialCount; time.Sleep(time.Millisecond) {
			require.True(f.First.T, time.Now().Before(deadline), "store-2 has got no entry file")
		}
		time.Sleep(latency / 2)
	}, func(c harness.Client) {
		c.RequireResult("SELECT count(*) FROM decoded WHERE fields->>'table' = 'history'", "0")
	})
}

func TestSavedRowsIncludeSealedStagings(t *testing.T) {
	const change = `SET tessel.commit_fault = abandon_after_primary; SET tessel.staging_threshold = DEFAULT; INSERT INTO journal VALUES (1);
		SET tessel.staging_threshold = 1; UPDATE payments SET amount = id WHERE id <= 60; DELETE FROM payments WHERE id > 90;
		INSERT INTO payments SELECT generate_series(101, 120), 0; UPDATE payments SET amount = 1 WHERE id BETWEEN 51 AND 60;
		SET tessel.staging_threshold = DEFAULT; UPDATE payments SET amount = 1001 WHERE id = 1`
	runSavedRowsTest(t, func(f harness.Fixture) { f.Second.Run(change) }, func(c harness.Client) {
		c.RequireResult(`SELECT count(*), sum((fields->'row'->>'amount')::int) FROM decoded
			WHERE fields->>'table' = 'payments' AND lock_start_ts IS NOT NULL`, "80|2285")
		c.RequireResult("SELECT count(*) FROM decoded WHERE value IS NULL", "10")
	})
}
