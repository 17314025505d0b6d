package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// quarantineSecondStore stops the damaged replica of account 7 on store-2, as verify did before release 0.3.0.
func (f fixture) quarantineSecondStore() {
	t := f.first.t
	f.damageRows("store-2", "diverged")
	regionID := f.first.run("SELECT min(region_id) FROM tessel.regions WHERE table_name = 'accounts'")
	for _, region := range f.ListRegions() {
		if fmt.Sprint(uint64(region.ID)) == regionID {
			response, err := protocol.StoreQuarantine.Call(t.Context(), f.Transport, "store-2:7000", &protocol.QuarantineRequest{Region: region.Route.Region})
			require.NoError(t, err)
			require.Empty(t, response.Failure)
		}
	}
	require.Contains(t, f.verifyReplicas(false, sqlerror.DataCorrupted), "the replica on store-2 is quarantined")
}

func TestDrainDoesNotCountQuarantinedReplica(t *testing.T) {
	runVerifyTest(t, 3, func(_ *testing.T, f fixture) {
		const selectState = "SELECT state FROM tessel.nodes WHERE name = 'store-2'"
		f.quarantineSecondStore()
		f.first.requireError("CALL tessel.start_drain('store-1')", sqlerror.ObjectNotInPrerequisiteState)
		f.first.requireResult(selectState, "needs repair")
		f.verifyReplicas(true, sqlerror.SuccessfulCompletion)
		f.WaitUntil("store-2 is active", func() bool { return f.first.run(selectState) == "active" })
		f.first.run("CALL tessel.start_drain('store-1')")
	})
}

func TestDecommissionCompletesBesideQuarantinedReplica(t *testing.T) {
	runVerifyTest(t, 3, func(_ *testing.T, f fixture) {
		f.quarantineSecondStore()
		f.first.run("CALL tessel.transfer_leader(" + f.first.run("SELECT min(region_id) FROM tessel.regions WHERE table_name = 'accounts'") + ", 'store-1')")
		f.AddStore()
		time.Sleep(2 * time.Second)
		f.first.run("CALL tessel.start_decommission('store-1')")
		f.WaitUntil("store-1 is decommissioned", func() bool {
			return f.first.run("SELECT state FROM tessel.nodes WHERE name = 'store-1'") == "decommissioned"
		})
		f.verifyReplicas(true, sqlerror.SuccessfulCompletion)
	})
}

func TestRepairBesideDrainedStoreFailsAtOnce(t *testing.T) {
	runVerifyTest(t, 3, func(t *testing.T, f fixture) {
		f.quarantineSecondStore()
		f.first.run("CALL tessel.start_drain('store-2')")
		startTime := time.Now()
		f.verifyReplicas(true, sqlerror.ObjectNotInPrerequisiteState)
		require.Less(t, time.Since(startTime), 10*time.Second)
		f.first.run("CALL tessel.resume_store('store-2')")
		time.Sleep(5 * time.Second)
		f.verifyReplicas(false, sqlerror.SuccessfulCompletion)
		f.first.run("CALL tessel.start_drain('store-1')")
	})
}

func TestGatewaysForgetCatalogOfReplacedReplica(t *testing.T) {
	runVerifyTest(t, 3, func(t *testing.T, f fixture) {
		f.first.run("ALTER TABLE accounts ADD COLUMN currency int")
		time.Sleep(10 * time.Second)
		f.Stop("store-2")
		testcluster.DamageRows(t, f.GetDisk("store-2"), "/data", "currency", "diverged")
		f.Restart("store-2")
		time.Sleep(5 * time.Second)
		f.first.run("CALL tessel.transfer_leader(1, 'store-2')")
		f.cyclePower("gateway-2")
		f.second.Conn = f.Connect("gateway-2")
		f.second.run("SELECT count(diverged) FROM accounts")
		f.verifyReplicas(false, sqlerror.DataCorrupted)
		f.second.requireError("SELECT count(diverged) FROM accounts", sqlerror.DataCorrupted)
		// The repair must stay possible after a restart, which needs a login.
		f.cyclePower("gateway-1")
		f.first.Conn = f.Connect("gateway-1")
		f.first.requireResult("SELECT count(*) FROM tessel.nodes WHERE role = 'store'", "3")
		f.repairDisputedRegion("store-1")
		f.second.requireResult("SELECT count(currency) FROM accounts", "0")
	})
}

func TestDisputedRegionKeepsItsReplicasBesideADecommission(t *testing.T) {
	runVerifyTest(t, 3, func(t *testing.T, f fixture) {
		f.damageRows("store-1", "")
		f.damageRows("store-2", "")
		regionID := f.findDisputedRegion()
		f.AddStore()
		time.Sleep(2 * time.Second)
		f.first.run("CALL tessel.start_decommission('store-3')")
		time.Sleep(time.Minute)
		f.first.requireResult("SELECT 'store-3' = ANY (replica_nodes) FROM tessel.regions WHERE region_id = "+regionID, "t")
		f.first.run("CALL tessel.resume_store('store-3')")
		f.repairDisputedRegion("store-3")
		f.first.requireResult("SELECT note FROM accounts WHERE id = 7", "original")
	})
}
