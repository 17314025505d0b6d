package ddl_test

import (
	"testing"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

const createEntriesWithDefault = `CREATE TABLE entries (at timestamptz, amount int) PARTITION BY RANGE (at);
	CREATE TABLE entries_old PARTITION OF entries FOR VALUES FROM (MINVALUE) TO ('2000-01-01');
	CREATE TABLE entries_new PARTITION OF entries FOR VALUES FROM ('2000-01-01') TO ('2001-01-01');
	CREATE TABLE entries_default PARTITION OF entries DEFAULT; INSERT INTO entries VALUES ('1999-12-31', 5);
	ALTER TABLE entries SET (partition_interval = '1 day', partition_retention = '1 year')`

func TestWriterDoesNotOverwriteRowsThatMovedToTheDefaultPartition(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(createEntriesWithDefault)
		f.First.RequireResult("BEGIN; SELECT amount FROM entries WHERE at = '1999-12-31'", "5")
		f.Second.Run("DROP TABLE entries_old; INSERT INTO entries_default VALUES ('1999-12-31', 500)")
		f.First.RequireError("UPDATE entries SET amount = 6 WHERE at = '1999-12-31'", sqlerror.SerializationFailure)
	})
}

func TestExpiryBesideADefaultPartitionFailsNoWriter(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(createEntriesWithDefault)
		f.First.Run("BEGIN; SELECT count(*), gen_random_uuid() FROM entries WHERE amount = 7")
		f.Second.Run("ALTER TABLE entries SET (partition_retention = '1 second')")
		f.WaitUntil("the expiry", func() bool { return f.Second.Run("SELECT to_regclass('entries_old') IS NULL") == "t" })
		f.First.RequireResult("UPDATE accounts SET balance = 5 WHERE id = 1; COMMIT", "COMMIT")
	})
}
