package partitions_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestRemovalOfAKeySeesPartitionsThatChangeWhileItWaits(t *testing.T) {
	changes := map[string]string{
		"created":  "CREATE TABLE day_2 PARTITION OF days FOR VALUES FROM (2) TO (3); INSERT INTO days VALUES (2, 2)",
		"attached": "CREATE TABLE day_2 (day int, payer_id int); INSERT INTO day_2 VALUES (2, 2); ALTER TABLE days ATTACH PARTITION day_2 FOR VALUES FROM (2) TO (3)",
		"detached": "ALTER TABLE days DETACH PARTITION day_1; INSERT INTO day_1 VALUES (1, 2)",
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run(`CREATE TABLE payers (id int PRIMARY KEY); INSERT INTO payers VALUES (1), (2);
					CREATE TABLE days (day int, payer_id int REFERENCES payers) PARTITION BY RANGE (day); CREATE TABLE day_1 PARTITION OF days FOR VALUES FROM (1) TO (2)`)
				third := harness.Client{Conn: f.Connect("gateway-2"), T: t}
				wait := f.Second.SendAndSleep("DELETE FROM payers WHERE id = 2 AND (SELECT pg_sleep(20)) IS NOT NULL", time.Second)
				third.Run(change)
				require.Contains(t, []sqlerror.Code{sqlerror.ForeignKeyViolation, sqlerror.SerializationFailure}, harness.GetCode(wait()))
				f.First.RequireResult("SELECT count(*) FROM payers", "2")
			})
		})
	}
}

func TestPolicyGivesPartitionsTheForeignKeys(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE payers (id int PRIMARY KEY); INSERT INTO payers VALUES (1);
			CREATE TABLE ticks (at timestamptz DEFAULT now(), payer_id int REFERENCES payers) PARTITION BY RANGE (at)
			WITH (partition_interval = '5 s', partition_retention = '5 s', partition_premake = 1); INSERT INTO ticks (payer_id) VALUES (1)`)
		f.First.RequireError("DELETE FROM payers", sqlerror.ForeignKeyViolation)
		f.WaitUntil("the expiry of the row", func() bool { return f.First.Run("SELECT count(*) FROM ticks") == "0" })
		f.First.Run("DELETE FROM payers")
		f.First.RequireError("INSERT INTO ticks (payer_id) VALUES (1)", sqlerror.ForeignKeyViolation)
		f.First.RequireResult("SELECT count(*) = (SELECT count(*) FROM pg_inherits) FROM pg_constraint WHERE conparentid <> 0", "t")
		f.First.RequireError("CREATE TABLE days (day int PRIMARY KEY) PARTITION BY RANGE (day); CREATE TABLE notes (day int REFERENCES days)", sqlerror.FeatureNotSupported)
	})
}
