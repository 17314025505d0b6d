package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestDeadStoreCountsAsDownWhileItIsDecommissioning(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.AddStore()
		f.WaitUntil("the store has joined", func() bool { return f.First.Run("SELECT count(*) FROM tessel.nodes WHERE role = 'store'") == "4" })
		f.Crash("store-3")
		f.Crash("store-4")
		f.First.Run("CALL tessel.start_decommission('store-3')")
		f.WaitUntil("both stores are silent", func() bool { return f.First.Run("SELECT count(*) FROM tessel.nodes WHERE NOT is_live") == "2" })
		f.First.RequireResult("SELECT state FROM tessel.nodes WHERE name = 'store-3'", "decommissioning")
		require.EqualValues(t, 2, f.SumLabeledGauge("tessel_cluster_nodes", "down"))
	})
}
