package changefeed_test

import (
	"fmt"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/server"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

const publishAllSQL = "CREATE PUBLICATION everything FOR ALL TABLES"

func TestStreamHasWholeTransactionsInCommitOrder(t *testing.T) {
	harness.RunWithShortRetention(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(publishAllSQL + "; CREATE TABLE notes (body text)")
		f.First.Run("CALL tessel.split_at('accounts', 3)")
		c := startConsumer(f, "everything")
		f.First.Run(harness.TransferSQL)
		commitTS := f.First.ShowLastCommitTS()
		transactions, _ := c.receiveAll()
		require.Equal(t, pglogrepl.LSN(commitTS+1), transactions[0].EndLSN)
		for _, sql := range []string{
			"SET LOCAL tessel.commit_fault = abandon_after_primary;" + harness.TransferSQL,
			"BEGIN; DELETE FROM accounts; ROLLBACK", "SELECT * FROM accounts FOR UPDATE", "CREATE TEMPORARY TABLE scratch AS SELECT 1",
			"UPDATE accounts SET id = 4 WHERE id = 2; INSERT INTO notes VALUES ('a'), (NULL)",
			"UPDATE notes SET body = 'b' WHERE body = 'a'; DELETE FROM notes WHERE body IS NULL",
			"ALTER TABLE accounts REPLICA IDENTITY FULL; UPDATE accounts SET balance = 7 WHERE id = 4",
			"SET LOCAL tessel.staging_threshold = 1; INSERT INTO accounts SELECT i, i FROM generate_series(5, 6) i",
			"SET LOCAL tessel.staging_threshold = 1; UPDATE accounts SET balance = 0 WHERE id > 4; DELETE FROM accounts WHERE id > 5",
		} {
			f.First.Run(sql)
		}
		c.requireTransactions(
			"Update accounts 1|98; Update accounts 3|102",
			"Delete accounts old 2|NULL; Insert accounts 4|100; Insert notes NULL; Insert notes a",
			"Delete notes old NULL; Update notes old a b",
			"Update accounts old 4|100 4|7",
			"Insert accounts 5|5; Insert accounts 6|6",
			"Delete accounts old 6|6; Update accounts old 5|5 5|0")
	})
}

func TestRowFiltersColumnListsAndActions(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`ALTER TABLE accounts ADD secret text, ADD doubled bigint GENERATED ALWAYS AS (balance * 2) STORED;
			CREATE PUBLICATION rich FOR TABLE accounts (id, balance) WHERE (accounts.balance > 100);
			CREATE PUBLICATION odd_inserts FOR TABLE accounts (balance, id) WHERE (id % 2 = 1) WITH (publish = 'insert')`)
		c := startConsumer(f, `rich, "odd_inserts"`)
		for _, sql := range []string{
			"UPDATE accounts SET balance = balance + id - 1", "UPDATE accounts SET balance = balance - 1",
			"INSERT INTO accounts VALUES (4, 0, 'x'), (5, 0, 'x'), (6, 200, 'x')", "DELETE FROM accounts WHERE id > 3",
			"ALTER PUBLICATION rich SET (publish = 'delete')", "TRUNCATE accounts; INSERT INTO accounts VALUES (7, 0), (8, 500)",
		} {
			f.First.Run(sql)
		}
		c.requireTransactions("Insert accounts 2|101; Insert accounts 3|102", "Delete accounts old 2|NULL; Update accounts 3|101",
			"Insert accounts 5|0; Insert accounts 6|200", "Delete accounts old 6|NULL", "Insert accounts 7|0")
		f.First.Run("DROP PUBLICATION rich")
		c.requireEnd(sqlerror.UndefinedObject)
	})
}

func TestSchemaChangesApplyAtTheirCommit(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE PUBLICATION some_tables FOR TABLE accounts; CREATE TABLE later (id int PRIMARY KEY)")
		c := startConsumer(f, "some_tables")
		for _, sql := range []string{
			harness.AddToBalance, "ALTER TABLE accounts ADD note text DEFAULT 'none'", harness.AddToBalance,
			"ALTER TABLE accounts DROP note; ALTER TABLE accounts RENAME TO ledger; DELETE FROM ledger WHERE id = 3",
			"ALTER TABLE ledger ALTER balance TYPE numeric(6, 1)",
			"INSERT INTO later VALUES (1)", "ALTER PUBLICATION some_tables ADD TABLE later", "INSERT INTO later VALUES (2)",
			"TRUNCATE ledger, later; INSERT INTO later VALUES (3)", "DROP TABLE later", "INSERT INTO ledger VALUES (9, 9)",
		} {
			f.First.Run(sql)
		}
		c.requireTransactions("Update accounts 1|101", "Update accounts 1|102|none", "Delete ledger old 3|NULL",
			"Delete ledger old 1|NULL; Delete ledger old 2|NULL; Insert ledger 1|102.0; Insert ledger 2|100.0", "Insert later 2", "Insert later 3; Truncate later; Truncate ledger", "Insert ledger 9|9.0")
	})
}

func TestPartitionsArePublishedUnderTheirOwnNamesOrTheirParents(t *testing.T) {
	for isViaRoot, expected := range map[bool][]string{
		false: {"Insert high b|11; Insert low 1|a", "Delete low old 1|NULL; Insert high a|12", "Insert low 2|c", "Truncate low", "Truncate high; Truncate low", "Insert newest 21|d"},
		true:  {"Insert events 11|b; Insert events 1|a", "Delete events old 1|NULL; Insert events 12|a", "Insert events 2|c", "Delete events old 2|NULL", "Truncate events", "Insert events 21|d"},
	} {
		t.Run(fmt.Sprint("publish_via_partition_root=", isViaRoot), func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run(`CREATE TABLE events (id int PRIMARY KEY, body text) PARTITION BY RANGE (id);
					CREATE TABLE low PARTITION OF events FOR VALUES FROM (0) TO (10); CREATE TABLE high (body text, id int PRIMARY KEY)`)
				f.First.Run("ALTER TABLE events ATTACH PARTITION high FOR VALUES FROM (10) TO (20)")
				f.First.Run(fmt.Sprintf("CREATE PUBLICATION events FOR TABLE events WITH (publish_via_partition_root = %t)", isViaRoot))
				c := startConsumer(f, "events")
				for _, sql := range []string{
					"INSERT INTO events VALUES (1, 'a'), (11, 'b')", "UPDATE events SET id = 12 WHERE id = 1", "INSERT INTO low VALUES (2, 'c')", "TRUNCATE low", "TRUNCATE events",
					"CREATE TABLE newest PARTITION OF events FOR VALUES FROM (20) TO (30)", "INSERT INTO events VALUES (21, 'd')", "DROP TABLE newest",
				} {
					f.First.Run(sql)
				}
				c.requireTransactions(expected...)
			})
		})
	}
}

func TestCommitThatRemovesAPartitionKeepsItsChanges(t *testing.T) {
	for _, removal := range []string{"DROP TABLE high", "ALTER TABLE events DETACH PARTITION high"} {
		t.Run(removal, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run(`CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF events FOR VALUES FROM (0) TO (10);
					CREATE TABLE high PARTITION OF events DEFAULT; INSERT INTO events VALUES (20), (21);` + publishAllSQL + " WITH (publish_via_partition_root)")
				c := startConsumer(f, "everything")
				f.First.Run("UPDATE events SET id = 2 WHERE id = 20;" + removal)
				c.requireTransactions("Delete events old 20; Insert events 2")
			})
		})
	}
}

func TestRewriteRepeatsNoRowInAPublicationWithoutDeletes(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(publishAllSQL + " WITH (publish = 'insert, truncate')")
		c := startConsumer(f, "everything")
		f.First.Run("INSERT INTO accounts VALUES (4, 4); ALTER TABLE accounts ALTER balance TYPE numeric(6, 1)")
		f.First.Run("INSERT INTO accounts VALUES (5, 5)")
		f.First.Run("TRUNCATE accounts; INSERT INTO accounts VALUES (6, 6); ALTER TABLE accounts ALTER balance TYPE int")
		c.requireTransactions("Insert accounts 4|4.0", "Insert accounts 5|5.0", "Insert accounts 6|6; Truncate accounts")
	})
}

func TestTransactionLargerThanMemoryIsSentWhole(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 12_000
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 1})
		f.EditConfig("gateway-2", func(config *server.Config) { config.MemoryLimit = 64 << 20 })
		f.Stop("gateway-2")
		f.Restart("gateway-2")
		f.Connect("gateway-2")
		f.First.Run("CREATE TABLE wide (id int PRIMARY KEY, body text); " + publishAllSQL)
		c := startConsumer(f, "everything")
		f.First.Run("INSERT INTO wide VALUES (0, '')")
		f.First.Run(fmt.Sprintf("SET LOCAL tessel.staging_threshold = '1MB'; INSERT INTO wide SELECT i, repeat('x', 4000) FROM generate_series(1, %d) i", rowCount))
		f.First.Run("DELETE FROM wide WHERE id = 1")
		transactions, _ := c.receiveAll()
		require.Len(t, transactions, 3)
		isReceived := map[string]bool{}
		for _, change := range transactions[1].Changes {
			isReceived[*change.Row[0]] = len(*change.Row[1]) == 4000
		}
		require.Len(t, transactions[1].Changes, rowCount)
		for id := 1; id <= rowCount; id++ {
			require.True(t, isReceived[strconv.Itoa(id)], "row %d", id)
		}
	})
}

func TestVersionsOfOneRowArriveOnceAndInOrder(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("ALTER TABLE accounts ADD document text; UPDATE accounts SET document = repeat('x', 100000); CREATE PUBLICATION balances FOR TABLE accounts (id, balance)")
		f.First.Run(createSlotSQL)
		var expected []string
		for balance := 101; balance <= 160; balance++ {
			f.First.Run("UPDATE accounts SET balance = balance + 1 WHERE id < 3")
			expected = append(expected, fmt.Sprintf("Update accounts 1|%d; Update accounts 2|%[1]d", balance))
		}
		c := openConsumer(f, "gateway-2")
		require.NoError(t, c.Start(t.Context(), "warehouse", 0, "balances"))
		c.requireTransactions(expected...)
	})
}
