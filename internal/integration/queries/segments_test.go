package queries_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestScansMoveToSegmentsAndStayCurrent(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const query = "SELECT count(*), sum(balance) FROM accounts"
		checkQuery := func(expected, expectedSources string) {
			f.First.RequireResult(query, expected)
			require.Contains(t, f.First.Run("EXPLAIN ANALYZE "+query), expectedSources)
		}
		time.Sleep(harness.LeaderBalancingTime)
		require.Contains(t, f.First.Run("EXPLAIN ANALYZE "+query), "Rows from row store: 3")
		time.Sleep(time.Second)
		checkQuery("3|300", "Rows from segments: 3")

		f.Second.Run("UPDATE accounts SET balance = balance + 5 WHERE id = 1")
		f.Second.Run("DELETE FROM accounts WHERE id = 2; INSERT INTO accounts VALUES (7, 1), (8, 2)")
		f.First.Run("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 3")
		checkQuery("4|108", "Rows from segments: 4")
		f.First.Run("SET tessel.use_segments = off")
		checkQuery("4|108", "Rows from row store: 4")
	})
}

func TestLeaderWithoutSegmentsDeclinesToFollower(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const query = "SELECT count(*) FROM notes"
		f.First.Run(`CREATE TABLE notes (id bigint PRIMARY KEY, body text);
			INSERT INTO notes SELECT id, repeat('x', 1000) FROM generate_series(1, 3000) AS id`)
		time.Sleep(harness.LeaderBalancingTime)
		f.Second.Run("SET tessel.replica_read = 'follower'")
		f.Second.RequireResult(query, "3000")
		time.Sleep(time.Second)
		analysis := f.First.Run("EXPLAIN ANALYZE " + query)
		require.Contains(t, analysis, "Stores: 2")
		require.Contains(t, analysis, "Rows from segments: 3000  Rows from row store: 0")
		time.Sleep(time.Second)
		require.Contains(t, f.First.Run("EXPLAIN ANALYZE "+query), "Stores: 1")
	})
}
