package recovery_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

func TestLagOfDownStoreOutlastsItsLeaders(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const lagMetric = "tessel_cluster_follower_lag_seconds"
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 3, StoreDownTime: 5 * time.Second})
		f.First.Run("CREATE TABLE accounts AS SELECT 100 AS balance")
		time.Sleep(time.Second)
		f.Crash("store-3")
		f.First.Run("UPDATE accounts SET balance = 0")
		time.Sleep(5 * time.Second)
		f.Crash("store-1")
		f.Crash("store-2")
		time.Sleep(10 * time.Second)
		require.Greater(t, f.SumGauge(lagMetric), 10.0)

		f.Restart("store-1")
		f.Restart("store-2")
		f.Restart("store-3")
		f.WaitUntil("the store has caught up", func() bool { return f.SumGauge(lagMetric) == 0 })
		time.Sleep(5 * time.Second) // The restarted replicas need each other's reports.
		f.Crash("store-3")
		f.First.Run("UPDATE accounts SET balance = 1")
		f.WaitUntil("the store lags again", func() bool { return f.SumGauge(lagMetric) > 2 })
		f.AddStore()
		f.WaitUntil("its replicas are replaced", func() bool { return f.SumGauge(lagMetric) == 0 })
	})
}
