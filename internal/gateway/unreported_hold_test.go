package gateway_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/testcluster"
)

func TestUnreportedSnapshotsSurviveSilenceOfGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retention = 8 * time.Second
		f := startFixture(t, testcluster.Options{Retention: retention})
		f.first.run(accountsSchema)
		time.Sleep(retention)
		// This age is below half of the retention, so the transaction does not wait for a heartbeat.
		pastTime := time.Now().Add(-3 * time.Second)
		f.first.run("SET tessel.read_timestamp = '" + pastTime.Format(time.RFC3339Nano) + "'")
		f.first.requireResult("BEGIN ISOLATION LEVEL REPEATABLE READ; "+readBalance, "100")
		f.second.requireResult("BEGIN ISOLATION LEVEL REPEATABLE READ; "+readBalance, "100")
		writer := client{f.Connect("gateway-2"), t}
		writer.run(addToBalance)
		f.Network.Partition(f.ListNames("gateway"), f.ListNames("meta"))
		time.Sleep(3 * retention)
		f.Network.Heal()
		time.Sleep(retention)
		f.first.requireResult(sumBalances, "300")
		f.second.requireResult(sumBalances, "300")
	})
}

func TestGarbageCollectionResumesAfterLeaseOfCrashedGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retention = 8 * time.Second
		f := startFixture(t, testcluster.Options{MetaCount: 3, Retention: retention})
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
