package changefeed_test

import (
	"testing"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestOptionIsUnderstoodOrRefused(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const actionsSQL = "SELECT pubinsert, pubupdate, pubdelete, pubviaroot FROM pg_publication"
		f.First.Run(publishAllSQL + " WITH (publish = insert, publish_via_partition_root = yes)")
		f.First.RequireResult(actionsSQL, "t|f|f|t")
		f.First.Run(`ALTER PUBLICATION everything SET (publish = "update, delete", publish_via_partition_root = off)`)
		f.First.Run("CREATE SUBSCRIPTION follower CONNECTION 'dbname=unused' PUBLICATION everything WITH (connect = off, slot_name = first_slot)")
		f.First.Run("ALTER SUBSCRIPTION follower SET (slot_name = second_slot)")
		for _, sql := range []string{
			"ALTER PUBLICATION everything SET (publish)", "ALTER PUBLICATION everything SET (publish = insert[])",
			"ALTER PUBLICATION everything SET (publish = insert(1))", "ALTER PUBLICATION everything SET (publish = +)",
			"ALTER SUBSCRIPTION follower SET (slot_name)", "ALTER SUBSCRIPTION follower SET (slot_name = '')",
			"COPY accounts TO STDOUT (NULL)", "COPY accounts TO STDOUT (FREEZE sometimes)", "VACUUM (quickly) accounts",
		} {
			f.First.RequireError(sql, sqlerror.SyntaxError)
		}
		f.First.Run("VACUUM (FULL, ANALYZE, VERBOSE false) accounts")
		f.First.RequireResult(actionsSQL, "f|t|t|f")
		f.First.RequireResult("SELECT subslotname FROM pg_subscription", "second_slot")
	})
}

func TestRowFilterKeepsTheMeaningOfItsLiterals(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE days (day date PRIMARY KEY); CREATE TABLE times (id int PRIMARY KEY, booked timestamptz);
			SET LOCAL DateStyle = DMY; SET LOCAL TimeZone = 'Asia/Tokyo';
			CREATE PUBLICATION recent FOR TABLE days WHERE (day >= '01/12/2024'), times WHERE (booked >= '01/12/2024 09:00')`)
		c := startConsumer(f, "recent")
		f.First.Run("INSERT INTO days VALUES ('2024-11-30'), ('2024-12-01'); INSERT INTO times VALUES (1, '2024-11-30 23:59Z'), (2, '2024-12-01 00:00Z')")
		c.requireTransactions("Insert days 2024-12-01; Insert times 2|2024-12-01 00:00:00+00")
		f.First.RequireResult("SELECT rowfilter FROM pg_publication_tables WHERE tablename = 'days'", "(day >= '2024-12-01')")
	})
}
