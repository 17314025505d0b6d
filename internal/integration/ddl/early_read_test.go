package ddl_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

// Each of the read, the change and the write names the parent or the partition, in all combinations.
func TestWriterConflictsWithAChangeOfTheRowsThatItHasRead(t *testing.T) {
	reads := []string{
		"SELECT balance FROM %s WHERE id = 1", "SELECT sum(balance) FROM %s", "SELECT id FROM %s WHERE balance = 5",
		"SELECT w.balance FROM accounts JOIN %s w USING (id) WHERE accounts.id < 2",
		"SAVEPOINT s; UPDATE %s SET balance = balance + 0 WHERE id = 1 RETURNING balance; ROLLBACK TO s",
	}
	changes := []string{
		"ALTER TABLE TOP ALTER balance TYPE bigint USING balance * 100", "TRUNCATE NAMED", "DROP TABLE NAMED",
		"LOCK TABLE NAMED; UPDATE NAMED SET balance = 500", "LOCK TABLE ONLY TOP; UPDATE NAMED SET balance = 500",
		"UPDATE NAMED SET balance = 500; COMMENT ON TABLE TOP IS 'in cents'",
	}
	harness.RunInEachLayout(t, func(t *testing.T, f harness.Fixture, layout harness.Layout) {
		names, caseCount := layout.ListNames("wallets"), 0
		for _, readName := range names {
			for _, changedName := range names {
				for _, change := range changes {
					f.First.Run("DROP TABLE IF EXISTS " + names[0] + ";" + layout.FormatCreateTable("wallets", "id int PRIMARY KEY, balance int", "id"))
					f.First.Run("CREATE INDEX ON " + names[0] + " (balance); INSERT INTO wallets VALUES (1, 5)")
					read := fmt.Sprintf(reads[caseCount%len(reads)], readName)
					caseCount++
					f.First.Run("BEGIN;" + read)
					f.Second.Run(strings.NewReplacer("TOP", names[0], "NAMED", changedName).Replace(change))
					result := <-f.First.Send("UPDATE accounts SET balance = 5 WHERE id = 1; COMMIT")
					require.Contains(t, []string{"error 40001", "error 42P01"}, result, "%s; %s on %s", read, change, changedName)
					f.First.Run("ROLLBACK")
				}
			}
		}
	})
}

func TestWriterConflictsWithTheRewriteOfAPartitionAtItsCommit(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(harness.ParentTable.FormatCreateTable("wallets", "id int PRIMARY KEY, balance int", "id") + "; INSERT INTO wallets VALUES (1, 5), (2, 5)")
		const copyBalance = "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE accounts SET balance = (SELECT balance FROM wallets WHERE id = 1) WHERE id = 1"
		f.First.Run(copyBalance)
		f.Second.Run("TRUNCATE wallets_high")
		f.First.RequireResult("COMMIT", "COMMIT")
		f.First.Run(copyBalance)
		f.Second.Run("TRUNCATE wallets_low")
		f.First.RequireError("COMMIT", sqlerror.SerializationFailure)
	})
}

func TestWriterDoesNotOverwriteTheSuccessorOfAPartitionThatItHasRead(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(harness.ParentTable.FormatCreateTable("wallets", "id int PRIMARY KEY, balance int", "id") + "; INSERT INTO wallets VALUES (1, 5), (2, 5)")
		unrelated := harness.Client{Conn: f.Connect("gateway-1"), T: f.First.T}
		unrelated.RequireResult("BEGIN; SELECT balance FROM wallets WHERE id = 2", "5")
		f.First.RequireResult("BEGIN; SELECT balance FROM wallets WHERE id = 1", "5")
		f.Second.Run(`ALTER TABLE wallets DETACH PARTITION wallets_low; CREATE TABLE wallets_cents PARTITION OF wallets FOR VALUES FROM (MINVALUE) TO (2);
			INSERT INTO wallets SELECT id, balance * 100 FROM wallets_low; UPDATE wallets SET balance = 7 WHERE id = 2`)
		f.First.RequireError("UPDATE wallets SET balance = 6 WHERE id = 1", sqlerror.SerializationFailure)
		unrelated.RequireResult("UPDATE wallets SET balance = balance + 1 WHERE id = 2; COMMIT", "COMMIT")
	})
}

func TestArchivingKeepsTheRowsOfATableThatIsAttachedAfterItsRead(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, removal := range []string{"TRUNCATE entries", "DROP TABLE entries", "DROP TABLE loaded"} {
			for _, read := range []string{"INSERT INTO archive TABLE entries", "INSERT INTO archive TABLE entries RETURNING id"} {
				f.First.Run(`DROP TABLE IF EXISTS entries, archive, loaded; CREATE TABLE entries (id int) PARTITION BY RANGE (id);
					CREATE TABLE archive (id int); CREATE TABLE loaded (id int); INSERT INTO loaded VALUES (11)`)
				f.First.Run("BEGIN;" + read)
				f.Second.Run("ALTER TABLE entries ATTACH PARTITION loaded FOR VALUES FROM (10) TO (20)")
				f.First.Run(removal)
				require.Equal(t, "error 40001", <-f.First.Send("COMMIT"), removal)
				f.First.RequireResult("TABLE entries", "11")
			}
		}
	})
}

// The client has copied the rows, so the transaction writes nothing before it removes them.
func TestMigrationConflictsWithAnotherOneBetweenItsReadAndItsLock(t *testing.T) {
	harness.RunInEachLayout(t, func(t *testing.T, f harness.Fixture, layout harness.Layout) {
		top := layout.ListNames("entries")[0]
		for _, other := range []string{
			"TRUNCATE entries; INSERT INTO entries VALUES (2)", "ALTER TABLE " + top + " ADD token uuid DEFAULT gen_random_uuid(); UPDATE entries SET id = 2",
			"DROP TABLE " + top + ";" + layout.FormatCreateTable("entries", "id int", "id") + "; INSERT INTO entries VALUES (2)",
		} {
			f.First.Run("DROP TABLE IF EXISTS " + top + ";" + layout.FormatCreateTable("entries", "id int", "id") + "; INSERT INTO entries VALUES (1)")
			f.First.RequireResult("BEGIN; SELECT id FROM entries", "1")
			f.Second.Run(other)
			require.Equal(t, "error 40001", <-f.First.Send("TRUNCATE entries; COMMIT"), other)
			f.First.RequireResult("SELECT id FROM entries", "2")
		}
	})
}

func TestWriterThatCreatesATableConflictsWithAChangeOfItsSource(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE rates AS SELECT 2 AS rate")
		f.First.RequireResult("BEGIN; UPDATE accounts SET balance = (TABLE rates) WHERE id = 1 RETURNING balance", "2")
		f.Second.Run("ALTER TABLE rates ALTER rate TYPE bigint USING rate * 100")
		f.First.RequireError("CREATE TABLE notes (); COMMIT", sqlerror.SerializationFailure)
	})
}

func TestArchivingKeepsTheRowsOfAPartitionThatIsDetachedAfterItsRead(t *testing.T) {
	const (
		detach = "ALTER TABLE entries DETACH PARTITION entries_1"
		create = "CREATE TABLE entries_1 PARTITION OF entries FOR VALUES FROM (0) TO (10); INSERT INTO entries VALUES (1)"
	)
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, testCase := range []struct {
			otherTransactions []string
			expected          string
		}{
			{[]string{"INSERT INTO entries VALUES (2)", detach}, "error 40001"},
			{[]string{detach, "INSERT INTO entries_1 VALUES (2)"}, "error 40001"},
			{[]string{"DROP TABLE entries_1; CREATE TABLE entries_1 AS SELECT 2 AS id"}, "error 40001"},
			{[]string{detach}, "COMMIT"},
		} {
			for _, removal := range []string{"DROP TABLE entries_1", "TRUNCATE entries_1"} {
				for _, isCreatedBetweenReads := range []bool{false, true} {
					f.First.Run("DROP TABLE IF EXISTS entries, entries_1; CREATE TABLE entries (id int) PARTITION BY RANGE (id)")
					if f.First.Run("BEGIN"); isCreatedBetweenReads {
						f.First.Run("TABLE entries")
					}
					f.Second.Run(create)
					f.First.RequireResult("TABLE entries", "1")
					for _, other := range testCase.otherTransactions {
						f.Second.Run(other)
					}
					require.Equal(t, testCase.expected, <-f.First.Send(removal+"; COMMIT"), "%v; %s; %t", testCase.otherTransactions, removal, isCreatedBetweenReads)
					f.First.Run("ROLLBACK")
				}
			}
		}
	})
}

func TestExpiryFailsAWriterOnlyIfThePartitionThatItHasReadHasASuccessor(t *testing.T) {
	const createOld = "CREATE TABLE entries_old PARTITION OF entries FOR VALUES FROM (MINVALUE) TO ('2000-01-01')"
	for successor, expected := range map[string]string{
		"SELECT": "COMMIT", "CREATE TABLE entries_default PARTITION OF entries DEFAULT": "error 40001",
		"ALTER TABLE entries SET (partition_retention = '1 year');" + createOld: "error 40001",
	} {
		t.Run(successor, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run(`CREATE TABLE entries (at timestamptz DEFAULT now(), request text) PARTITION BY RANGE (at);` + createOld + `;
					CREATE TABLE entries_new PARTITION OF entries FOR VALUES FROM ('2000-01-01') TO ('2001-01-01');
					ALTER TABLE entries SET (partition_interval = '1 day', partition_retention = '1 year')`)
				f.First.Run("BEGIN; SELECT count(*), gen_random_uuid() FROM entries WHERE request = 'first'")
				f.Second.Run("ALTER TABLE entries SET (partition_retention = '1 second')")
				f.WaitUntil("the expiry", func() bool { return f.Second.Run("SELECT to_regclass('entries_old') IS NULL") == "t" })
				f.Second.Run(successor)
				require.Equal(t, expected, <-f.First.Send("UPDATE accounts SET balance = 5 WHERE id = 1; COMMIT"))
			})
		})
	}
}
