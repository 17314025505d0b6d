package timetravel_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

func TestUnreportedSnapshotsSurviveSilenceOfGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retention = 8 * time.Second
		f := harness.StartFixture(t, testcluster.Options{Retention: retention})
		f.First.Run(harness.AccountsSchema)
		time.Sleep(retention)
		// This age is below half of the retention, so the transaction does not wait for a heartbeat.
		pastTime := time.Now().Add(-3 * time.Second)
		f.First.Run("SET tessel.read_timestamp = '" + pastTime.Format(time.RFC3339Nano) + "'")
		f.First.RequireResult("BEGIN ISOLATION LEVEL REPEATABLE READ; "+harness.ReadBalance, "100")
		f.Second.RequireResult("BEGIN ISOLATION LEVEL REPEATABLE READ; "+harness.ReadBalance, "100")
		writer := harness.Client{Conn: f.Connect("gateway-2"), T: t}
		writer.Run(harness.AddToBalance)
		f.Network.Partition(f.ListNames("gateway"), f.ListNames("meta"))
		time.Sleep(3 * retention)
		f.Network.Heal()
		time.Sleep(retention)
		f.First.RequireResult(harness.SumBalances, "300")
		f.Second.RequireResult(harness.SumBalances, "300")
	})
}

func TestGarbageCollectionResumesAfterLeaseOfCrashedGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retention = 8 * time.Second
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 3, Retention: retention})
		time.Sleep(retention)
		f.Crash("gateway-1")
		time.Sleep(2 * retention)
		require.Greater(t, f.SumGauge("tessel_cluster_gc_delay_seconds"), retention.Seconds(), "the lease holds the safe point")
		for range 8 {
			f.Restart(f.GetMetaLeaderName())
			time.Sleep(6 * time.Second)
		}
		require.Less(t, f.SumGauge("tessel_cluster_gc_delay_seconds"), (retention / 2).Seconds())
	})
}
