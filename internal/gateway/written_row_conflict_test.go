package gateway_test

import (
	"testing"

	"tessel/internal/sqlerror"
)

const createNamedAccount = `DROP TABLE IF EXISTS named;
	CREATE TABLE named (id int PRIMARY KEY, name text UNIQUE, balance int); INSERT INTO named VALUES (1, 'ann', 100)`

func TestUpsertLocksARowThatFailsItsCondition(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		for _, arbiter := range []string{"id", "name"} {
			upsert := "INSERT INTO named VALUES (1, 'ann'), (1, 'ann') ON CONFLICT (" + arbiter + ") DO UPDATE SET balance = 0 WHERE false RETURNING id"
			for _, concurrent := range []string{upsert, "UPDATE named SET balance = balance + 0 WHERE id = 1", "SELECT id FROM named FOR UPDATE"} {
				f.first.run(createNamedAccount)
				f.first.run("BEGIN;" + upsert)
				f.runBesideLockHolder(concurrent)
				f.first.run("BEGIN;" + upsert)
				f.runPastRowLocks(concurrent)
				f.first.requireError("COMMIT", sqlerror.SerializationFailure)
				f.first.run(upsert)
				f.second.requireResult("SELECT * FROM named WHERE name = 'ann'", "1|ann|100")
			}
		}
	})
}

func TestQueryNeverMissesAnIncrementOfItsTransaction(t *testing.T) {
	const increment, lookup = "UPDATE named SET balance = balance + 40 WHERE id = 1", "SELECT balance FROM named WHERE name = 'ann'"
	runOnCluster(t, func(_ *testing.T, f fixture) {
		for _, concurrent := range []string{"DELETE FROM named", "UPDATE named SET id = 2"} {
			f.first.run(createNamedAccount)
			f.first.run("BEGIN;" + increment)
			f.runPastRowLocks(concurrent)
			f.first.requireError(lookup, sqlerror.SerializationFailure)
			f.first.run("ROLLBACK")
		}
		f.first.run(createNamedAccount)
		f.first.run("BEGIN;" + increment)
		f.second.run(increment)
		f.first.requireResult(lookup, "180")
		f.first.requireResult("COMMIT", "COMMIT")
	})
}
