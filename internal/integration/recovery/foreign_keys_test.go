package recovery_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

const listForeignKeyValidity = "SELECT conname, convalidated FROM pg_constraint WHERE contype = 'f' ORDER BY 1"

func TestAcceptedDataLossInvalidatesForeignKeys(t *testing.T) {
	const schema = `CREATE TABLE payers (id int PRIMARY KEY, bank_id int, previous_id int); CREATE TABLE banks (id int PRIMARY KEY);
		CREATE TABLE debits (payer_id int CONSTRAINT to_lost REFERENCES payers, bank_id int CONSTRAINT unrelated REFERENCES banks);
		ALTER TABLE payers ADD CONSTRAINT from_lost FOREIGN KEY (bank_id) REFERENCES banks, ADD CONSTRAINT within_lost FOREIGN KEY (previous_id) REFERENCES payers`
	runDataLossTest(t, schema, func(t *testing.T, f harness.Fixture) {
		_, err := f.Abandon(loseWritesOfRegion(f, findRegionAt(f, 1), func() { f.First.Run("INSERT INTO payers VALUES (1); INSERT INTO debits VALUES (1)") }))
		require.NoError(t, err)
		require.Contains(t, f.CollectNotices("ALTER TABLE payers SET (accept_data_loss)", sqlerror.SuccessfulCompletion), `"to_lost" of table "debits" is now NOT VALID`)
		f.Second.RequireResult(listForeignKeyValidity, "from_lost|f\nto_lost|f\nunrelated|t\nwithin_lost|f")
		f.Second.RequireError("ALTER TABLE debits VALIDATE CONSTRAINT to_lost", sqlerror.ForeignKeyViolation)
		f.Second.RequireError("INSERT INTO debits VALUES (2)", sqlerror.ForeignKeyViolation)
		f.Second.Run("INSERT INTO payers VALUES (1)")
		f.Second.Run("ALTER TABLE debits VALIDATE CONSTRAINT to_lost")
	})
}

func TestRepairInvalidatesForeignKeys(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 3})
		f.First.Run("CREATE TABLE payers (id int PRIMARY KEY, note text)")
		f.First.Run("CREATE TABLE debits (payer_id int CONSTRAINT to_lost REFERENCES payers)")
		f.First.Run("INSERT INTO payers VALUES (1, 'row-text'); INSERT INTO debits VALUES (1)")
		time.Sleep(time.Second)
		f.Stop("store-2")
		testcluster.DamageRows(t, f.GetDisk("store-2"), "/data", "row-text", "")
		f.Restart("store-2")
		time.Sleep(5 * time.Second)
		require.Contains(t, f.RepairRegion(f.FindDisputedRegion(), "store-2", sqlerror.IndexCorrupted), "is now NOT VALID")
		f.Second.RequireResult(listForeignKeyValidity, "to_lost|f")
		f.Second.RequireError("ALTER TABLE debits VALIDATE CONSTRAINT to_lost", sqlerror.ForeignKeyViolation)
	})
}
