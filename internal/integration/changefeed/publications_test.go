package changefeed_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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

func TestStreamHasNoGapBeforeTheNameOfItsPublication(t *testing.T) {
	for _, change := range []string{"ALTER PUBLICATION ledger RENAME TO latest", "CREATE PUBLICATION latest FOR TABLE accounts"} {
		t.Run(change, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				for _, sql := range []string{"CREATE PUBLICATION ledger FOR TABLE accounts", createSlotSQL, harness.AddToBalance, change, harness.AddToBalance} {
					f.First.Run(sql)
				}
				c := openConsumer(f, "gateway-2")
				require.NoError(t, c.Start(t.Context(), "warehouse", 0, "latest"))
				c.requireTransactions("Update accounts 1|101", "Update accounts 1|102")
			})
		})
	}
}

func TestConflictingColumnListsEndAStreamOnlyAtAChange(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE PUBLICATION first FOR TABLE accounts; CREATE PUBLICATION second FOR TABLE accounts")
		c := startConsumer(f, "first, second")
		for _, sql := range []string{"ALTER PUBLICATION first SET TABLE accounts (id)", "ALTER PUBLICATION second SET TABLE accounts (id)", harness.AddToBalance} {
			f.First.Run(sql)
		}
		c.requireTransactions("Update accounts 1")
		f.First.Run("ALTER PUBLICATION first SET TABLE accounts")
		f.First.Run(harness.AddToBalance)
		c.requireEnd(sqlerror.FeatureNotSupported)
	})
}

func TestFailedExpressionDoesNotEndAStream(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE codes (id int PRIMARY KEY, code text); INSERT INTO codes VALUES (1, 'unknown');
			CREATE PUBLICATION ledger FOR TABLE codes, accounts WHERE (100 / balance > 0)`)
		c := startConsumer(f, "ledger")
		f.First.Run("UPDATE codes SET code = '1'; CREATE UNIQUE INDEX ON codes ((code::int))")
		f.First.Run("INSERT INTO accounts VALUES (4, 0), (5, 1); UPDATE accounts SET balance = 0 WHERE id = 1")
		c.requireTransactions("Update codes 1|1", "Delete accounts old 1|NULL; Insert accounts 5|1")
	})
}
