package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

// lostStagingSchema ends with archive, whose region also gets each new key prefix.
const lostStagingSchema = `CREATE TABLE entry (id int PRIMARY KEY, amount int); INSERT INTO entry SELECT id, 1 FROM generate_series(1, 5000) id;
	CREATE TABLE archive (id int PRIMARY KEY, amount int)`

func TestMigrationAcrossLossOfItsStagedRowsFails(t *testing.T) {
	for name, migration := range map[string]string{
		"new table":      "CREATE TABLE moved (id int PRIMARY KEY, amount int); INSERT INTO moved SELECT * FROM entry; TRUNCATE entry",
		"existing table": "INSERT INTO archive SELECT * FROM entry; TRUNCATE entry",
		"rewrite":        "ALTER TABLE entry ALTER amount TYPE text",
	} {
		t.Run(name, func(t *testing.T) {
			runDataLossTest(t, lostStagingSchema, func(t *testing.T, f harness.Fixture) {
				f.Second.Run("SET tessel.staging_threshold = '64kB'")
				_, err := f.Abandon(loseWritesOfRegion(f, f.First.Run("SELECT max(region_id) FROM tessel.regions"), func() {
					f.Second.Run("BEGIN; LOCK TABLE entry; " + migration)
				}))
				require.NoError(t, err)
				f.Second.RequireError("COMMIT", sqlerror.TransactionRollback)
				f.First.RequireResult("SELECT sum(amount) FROM entry", "5000")

				f.AcceptDataLoss()
				f.Second.Run("BEGIN; LOCK TABLE entry; " + migration + "; COMMIT")
				f.First.RequireResult("SELECT count(*) FROM tessel.data_loss", "0")
			})
		})
	}
}

func TestOnlineBuildAcrossLossOfItsEntriesFails(t *testing.T) {
	runDataLossTest(t, lostStagingSchema, func(t *testing.T, f harness.Fixture) {
		wait := f.Second.SendAndSleep("ALTER TABLE entry ADD UNIQUE (id, amount), ADD CHECK (CASE WHEN id = 1 THEN pg_sleep(90)::text = '' END)", time.Second)
		_, err := f.Abandon(loseWritesOfRegion(f, f.First.Run("SELECT max(region_id) FROM tessel.regions"), func() { f.First.Run("INSERT INTO entry VALUES (0, 1)") }))
		require.NoError(t, err)
		require.ErrorContains(t, wait(), "the build may have lost rows")
		f.First.RequireResult("SELECT sum(amount) FROM entry", "5001")
	})
}
