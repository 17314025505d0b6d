package queries_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestScanOfLeaderMakesFollowersBuildSegments(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const query = "SELECT sum(balance) FROM accounts"
		time.Sleep(harness.LeaderBalancingTime)
		f.First.RequireResult("SET tessel.replica_read = 'leader';"+query, "300")
		time.Sleep(time.Second)
		f.First.Run("SET tessel.replica_read = 'follower'")
		require.Contains(t, f.First.Run("EXPLAIN ANALYZE "+query), "Rows from segments: 3  Rows from row store: 0")
	})
}
