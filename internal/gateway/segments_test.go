package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// leaderBalancingTime lets leaders settle. A new leader has segments only after it has been scanned.
const leaderBalancingTime = 15 * time.Second

func TestScansMoveToSegmentsAndStayCurrent(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const query = "SELECT count(*), sum(balance) FROM accounts"
		checkQuery := func(expected, expectedSources string) {
			f.first.requireResult(query, expected)
			require.Contains(t, f.first.run("EXPLAIN ANALYZE "+query), expectedSources)
		}
		time.Sleep(leaderBalancingTime)
		require.Contains(t, f.first.run("EXPLAIN ANALYZE "+query), "Rows from row store: 3")
		time.Sleep(time.Second)
		checkQuery("3|300", "Rows from segments: 3")

		f.second.run("UPDATE accounts SET balance = balance + 5 WHERE id = 1")
		f.second.run("DELETE FROM accounts WHERE id = 2; INSERT INTO accounts VALUES (7, 1), (8, 2)")
		f.first.run("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 3")
		checkQuery("4|108", "Rows from segments: 4")
		f.first.run("SET tessel.use_segments = off")
		checkQuery("4|108", "Rows from row store: 4")
	})
}

func TestLeaderWithoutSegmentsDeclinesToFollower(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const query = "SELECT count(*) FROM notes"
		f.first.run(`CREATE TABLE notes (id bigint PRIMARY KEY, body text);
			INSERT INTO notes SELECT id, repeat('x', 1000) FROM generate_series(1, 3000) AS id`)
		time.Sleep(leaderBalancingTime)
		f.second.run("SET tessel.replica_read = 'follower'")
		f.second.requireResult(query, "3000")
		time.Sleep(time.Second)
		analysis := f.first.run("EXPLAIN ANALYZE " + query)
		require.Contains(t, analysis, "Stores: 2")
		require.Contains(t, analysis, "Rows from segments: 3000  Rows from row store: 0")
		time.Sleep(time.Second)
		require.Contains(t, f.first.run("EXPLAIN ANALYZE "+query), "Stores: 1")
	})
}
