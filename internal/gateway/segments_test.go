package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScansMoveToSegmentsAndStayCurrent(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const query = "SELECT count(*), sum(balance) FROM accounts"
		checkQuery := func(expected, expectedSources string) {
			f.first.requireResult(query, expected)
			require.Contains(t, f.first.run("EXPLAIN ANALYZE "+query), expectedSources)
		}
		f.first.run("SET tessel.replica_read = 'leader'")
		checkQuery("3|300", "Rows from row store: 3")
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
