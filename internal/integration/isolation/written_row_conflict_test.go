package isolation_test

import (
	"testing"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

const createNamedAccount = `DROP TABLE IF EXISTS named;
	CREATE TABLE named (id int PRIMARY KEY, name text UNIQUE, balance int); INSERT INTO named VALUES (1, 'ann', 100)`

func TestUpsertLocksARowThatFailsItsCondition(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		for _, arbiter := range []string{"id", "name"} {
			upsert := "INSERT INTO named VALUES (1, 'ann'), (1, 'ann') ON CONFLICT (" + arbiter + ") DO UPDATE SET balance = 0 WHERE false RETURNING id"
			for _, concurrent := range []string{upsert, "UPDATE named SET balance = balance + 0 WHERE id = 1", "SELECT id FROM named FOR UPDATE"} {
				f.First.Run(createNamedAccount)
				f.First.Run("BEGIN;" + upsert)
				f.RunBesideLockHolder(concurrent)
				f.First.Run("BEGIN;" + upsert)
				f.RunPastRowLocks(concurrent)
				f.First.RequireError("COMMIT", sqlerror.SerializationFailure)
				f.First.Run(upsert)
				f.Second.RequireResult("SELECT * FROM named WHERE name = 'ann'", "1|ann|100")
			}
		}
	})
}

func TestQueryNeverMissesAnIncrementOfItsTransaction(t *testing.T) {
	const increment, lookup = "UPDATE named SET balance = balance + 40 WHERE id = 1", "SELECT balance FROM named WHERE name = 'ann'"
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		for _, concurrent := range []string{"DELETE FROM named", "UPDATE named SET id = 2"} {
			f.First.Run(createNamedAccount)
			f.First.Run("BEGIN;" + increment)
			f.RunPastRowLocks(concurrent)
			f.First.RequireError(lookup, sqlerror.SerializationFailure)
			f.First.Run("ROLLBACK")
		}
		f.First.Run(createNamedAccount)
		f.First.Run("BEGIN;" + increment)
		f.Second.Run(increment)
		f.First.RequireResult(lookup, "180")
		f.First.RequireResult("COMMIT", "COMMIT")
	})
}
