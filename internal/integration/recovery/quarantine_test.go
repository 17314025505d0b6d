package recovery_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// quarantineSecondStore stops the damaged replica of account 7 on store-2, as verify did before release 0.3.0.
func quarantineSecondStore(f harness.Fixture) {
	t := f.First.T
	f.DamageRows("store-2", "diverged")
	regionID := f.First.Run("SELECT min(region_id) FROM tessel.regions WHERE table_name = 'accounts'")
	for _, region := range f.ListRegions() {
		if fmt.Sprint(uint64(region.ID)) == regionID {
			response, err := protocol.StoreQuarantine.Call(t.Context(), f.Transport, "store-2:7000", &protocol.QuarantineRequest{Region: region.Route.Region})
			require.NoError(t, err)
			require.Empty(t, response.Failure)
		}
	}
	require.Contains(t, f.VerifyReplicas(false, sqlerror.DataCorrupted), "the replica on store-2 is quarantined")
}

func TestDrainDoesNotCountQuarantinedReplica(t *testing.T) {
	harness.RunVerifyTest(t, 3, func(_ *testing.T, f harness.Fixture) {
		const selectState = "SELECT state FROM tessel.nodes WHERE name = 'store-2'"
		quarantineSecondStore(f)
		f.First.RequireError("CALL tessel.start_drain('store-1')", sqlerror.ObjectNotInPrerequisiteState)
		f.First.RequireResult(selectState, "needs repair")
		f.VerifyReplicas(true, sqlerror.SuccessfulCompletion)
		f.WaitUntil("store-2 is active", func() bool { return f.First.Run(selectState) == "active" })
		f.First.Run("CALL tessel.start_drain('store-1')")
	})
}

func TestDecommissionCompletesBesideQuarantinedReplica(t *testing.T) {
	harness.RunVerifyTest(t, 3, func(_ *testing.T, f harness.Fixture) {
		quarantineSecondStore(f)
		f.First.Run("CALL tessel.transfer_leader(" + f.First.Run("SELECT min(region_id) FROM tessel.regions WHERE table_name = 'accounts'") + ", 'store-1')")
		f.AddStore()
		time.Sleep(2 * time.Second)
		f.First.Run("CALL tessel.start_decommission('store-1')")
		f.WaitUntil("store-1 is decommissioned", func() bool {
			return f.First.Run("SELECT state FROM tessel.nodes WHERE name = 'store-1'") == "decommissioned"
		})
		f.VerifyReplicas(true, sqlerror.SuccessfulCompletion)
	})
}

func TestRepairBesideDrainedStoreFailsAtOnce(t *testing.T) {
	harness.RunVerifyTest(t, 3, func(t *testing.T, f harness.Fixture) {
		quarantineSecondStore(f)
		f.First.Run("CALL tessel.start_drain('store-2')")
		startTime := time.Now()
		f.VerifyReplicas(true, sqlerror.ObjectNotInPrerequisiteState)
		require.Less(t, time.Since(startTime), 10*time.Second)
		f.First.Run("CALL tessel.resume_store('store-2')")
		time.Sleep(5 * time.Second)
		f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
		f.First.Run("CALL tessel.start_drain('store-1')")
	})
}

func TestGatewaysForgetCatalogOfReplacedReplica(t *testing.T) {
	harness.RunVerifyTest(t, 3, func(t *testing.T, f harness.Fixture) {
		f.First.Run("ALTER TABLE accounts ADD COLUMN currency int")
		time.Sleep(10 * time.Second)
		f.Stop("store-2")
		testcluster.DamageRows(t, f.GetDisk("store-2"), "/data", "currency", "diverged")
		f.Restart("store-2")
		time.Sleep(5 * time.Second)
		f.First.Run("CALL tessel.transfer_leader(1, 'store-2')")
		f.CyclePower("gateway-2")
		f.Second.Conn = f.Connect("gateway-2")
		f.Second.Run("SELECT count(diverged) FROM accounts")
		f.VerifyReplicas(false, sqlerror.DataCorrupted)
		f.Second.RequireError("SELECT count(diverged) FROM accounts", sqlerror.DataCorrupted)
		// The repair must stay possible after a restart, which needs a login.
		f.CyclePower("gateway-1")
		f.First.Conn = f.Connect("gateway-1")
		f.First.RequireResult("SELECT count(*) FROM tessel.nodes WHERE role = 'store'", "3")
		f.RepairDisputedRegion("store-1")
		f.AcceptDataLoss()
		f.Second.RequireResult("SELECT count(currency) FROM accounts", "0")
	})
}

func TestRepairOfTheCatalogMarksEachTable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const widenSQL = "ALTER TABLE payments ALTER amount TYPE bigint"
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
		f.First.Run("CREATE TABLE payments (id int PRIMARY KEY, amount int); CREATE SEQUENCE numbers")
		f.First.Run(widenSQL + ", ADD remark text")
		f.First.Run("INSERT INTO payments VALUES (1, 5000000000, 'lost')")
		time.Sleep(10 * time.Second)
		f.Stop("store-2")
		testcluster.DamageRows(t, f.GetDisk("store-2"), "/data", "remark", "")
		f.Restart("store-2")
		time.Sleep(5 * time.Second)
		f.RepairDisputedRegion("store-2")
		f.Second.RequireError("SELECT amount FROM payments", sqlerror.ObjectNotInPrerequisiteState)
		f.Second.RequireError("SELECT nextval('numbers')", sqlerror.ObjectNotInPrerequisiteState)
		f.Second.RequireError(formatAcceptance("payments"), sqlerror.DatatypeMismatch)
		f.Second.Run(widenSQL)
		f.AcceptDataLoss()
		f.Second.RequireResult("ALTER TABLE payments ADD note text; TABLE payments", "1|5000000000|NULL")
	})
}

func TestDisputedRegionKeepsItsReplicasBesideADecommission(t *testing.T) {
	harness.RunVerifyTest(t, 3, func(t *testing.T, f harness.Fixture) {
		f.DamageRows("store-1", "")
		f.DamageRows("store-2", "")
		regionID := f.FindDisputedRegion()
		f.AddStore()
		time.Sleep(2 * time.Second)
		f.First.Run("CALL tessel.start_decommission('store-3')")
		time.Sleep(time.Minute)
		f.First.RequireResult("SELECT 'store-3' = ANY (replica_nodes) FROM tessel.regions WHERE region_id = "+regionID, "t")
		f.First.Run("CALL tessel.resume_store('store-3')")
		f.RepairDisputedRegion("store-3")
		f.First.RequireResult("SELECT note FROM accounts WHERE id = 7", "original")
	})
}

func TestDisputedRegionKeepsTheReplicaOfADownStoreUntilItsDecommission(t *testing.T) {
	for name, isDecommissioned := range map[string]bool{"returns": false, "decommissioned": true} {
		t.Run(name, func(t *testing.T) {
			harness.RunVerifyTest(t, 3, func(t *testing.T, f harness.Fixture) {
				f.DamageRows("store-1", "")
				f.DamageRows("store-2", "")
				hasReplica := "SELECT 'store-3' = ANY (replica_nodes), cardinality(replica_nodes) FROM tessel.regions WHERE region_id = " + f.FindDisputedRegion()
				f.AddStore()
				f.Crash("store-3")
				time.Sleep(2 * time.Minute)
				f.First.RequireResult(hasReplica, "t|3")
				if isDecommissioned {
					f.First.Run("CALL tessel.start_decommission('store-3')")
					time.Sleep(time.Minute)
					f.First.RequireResult(hasReplica, "f|3")
					return
				}
				f.Restart("store-3")
				time.Sleep(10 * time.Second)
				f.RepairDisputedRegion("store-3")
				f.First.RequireResult("SELECT note FROM accounts WHERE id = 7", "original")
			})
		})
	}
}
