package ddl_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

const (
	migrationSchema = `
		DROP TABLE IF EXISTS entries, balances, old_balances, archive, versions;
		CREATE TABLE entries (id int PRIMARY KEY, account int, amount bigint); INSERT INTO entries VALUES (1, 1, 100), (2, 2, 200);
		CREATE TABLE balances (account int PRIMARY KEY, balance bigint); INSERT INTO balances VALUES (1, 100), (2, 200);
		CREATE TABLE versions (id int PRIMARY KEY); INSERT INTO versions VALUES (1)`
	createBalances = "CREATE TABLE balances (account int PRIMARY KEY, balance bigint)"
	fillBalances   = "INSERT INTO balances SELECT account, sum(amount) FROM entries GROUP BY account"
	addFee         = "ALTER TABLE entries ADD fee bigint"
	backfillFee    = "UPDATE entries SET fee = amount / 10"
	updateVersion  = "UPDATE versions SET id = 2 WHERE id = 1"
	insertEntry    = "INSERT INTO entries (id, account, amount) VALUES (3, 1, 50)"
)

// ledgerWrites all write both tables, so PostgreSQL runs them before or after a transaction that begins with a change of either.
var ledgerWrites = []string{
	insertEntry + "; UPDATE balances SET balance = balance + 50 WHERE account = 1",
	"INSERT INTO balances VALUES (3, 50); INSERT INTO entries (id, account, amount) VALUES (3, 3, 50)",
	"UPDATE entries SET amount = amount + 500 WHERE id = 1; UPDATE balances SET balance = balance + 500 WHERE account = 1",
	"DELETE FROM entries WHERE id = 2; DELETE FROM balances WHERE account = 2",
	"INSERT INTO balances VALUES (4, 0); INSERT INTO entries (id, account, amount) SELECT 3, 1, -sum(amount) FROM entries",
}

var ledgerMigrations = [][]string{
	{"TRUNCATE balances", fillBalances},
	{"DROP TABLE balances", createBalances, fillBalances},
	{"ALTER TABLE balances RENAME TO old_balances", createBalances, fillBalances},
	{"ALTER TABLE balances DROP balance", "ALTER TABLE balances ADD balance bigint", "UPDATE balances b SET balance = (SELECT sum(amount) FROM entries WHERE account = b.account)"},
	{addFee, backfillFee, "UPDATE entries SET amount = NULL"},
	{addFee, backfillFee, "UPDATE entries SET fee = coalesce(fee, 0) + 1 WHERE id = 3"},
	{addFee, "CREATE TABLE archive AS TABLE entries", "DELETE FROM entries"},
	{addFee, "ALTER TABLE entries ALTER fee SET DEFAULT 0", backfillFee},
	{addFee + " DEFAULT 1", backfillFee, "ALTER TABLE entries ALTER fee DROP DEFAULT"},
	{addFee + ", ALTER fee SET DEFAULT 0", backfillFee, "CREATE INDEX ON entries (fee)"},
	{addFee + ", ADD tax bigint", backfillFee, "UPDATE entries SET tax = amount / 5", "CREATE INDEX ON entries (tax)"},
	{"CREATE INDEX ON entries (account)", "UPDATE entries SET amount = amount * 100"},
}

// generateMigration returns a change of a table and three more statements, which may be invalid in that order.
func generateMigration(random *rand.Rand) []string {
	changes := []string{addFee, addFee, addFee + " DEFAULT 7", "TRUNCATE balances", "CREATE INDEX ON entries (amount)", "ALTER TABLE balances ADD note int"}
	others := append([]string{
		backfillFee, updateVersion, fillBalances, "UPDATE entries SET fee = 5 WHERE id = 1", "UPDATE entries SET fee = 0 WHERE amount > 150",
		"ALTER TABLE entries ALTER fee SET DEFAULT 0", "UPDATE entries SET amount = amount * 2", "UPDATE entries SET amount = 1 WHERE id = 3",
		"UPDATE entries SET amount = 1 WHERE id = 2", "DELETE FROM entries WHERE amount < 150", "DELETE FROM balances", "UPDATE balances SET balance = 0",
		"CREATE TABLE archive AS SELECT id, amount FROM entries", "INSERT INTO versions SELECT sum(amount) FROM entries", "TRUNCATE entries",
		"UPDATE balances SET note = (SELECT count(*) FROM entries)", "INSERT INTO entries (id, account, amount) VALUES (9, 2, 9)",
	}, changes...)
	statements := []string{changes[random.IntN(len(changes))]}
	for range 3 {
		statements = append(statements, others[random.IntN(len(others))])
	}
	return statements
}

func dumpTables(c harness.Client) (dump string) {
	for table := range strings.SplitSeq(c.Run("SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1"), "\n") {
		dump += fmt.Sprintf("%s: %q\n", table, c.Run("SELECT * FROM "+table+" ORDER BY 1"))
	}
	return dump
}

// runSeriallyIn returns the tables after schema and transactions, or "" if one of them fails.
func runSeriallyIn(c harness.Client, schema string, transactions ...string) string {
	c.Run(schema)
	for _, sql := range transactions {
		if c.SendAndSleep("BEGIN;"+sql+"; COMMIT", 0)() != nil {
			c.Run("ROLLBACK")
			return ""
		}
	}
	return dumpTables(c)
}

// runInterleaved sends write after the first position statements of a migration. With isOneQuery, the client has no result before the commit.
func runInterleaved(f harness.Fixture, statements []string, position int, write, isolation string, isOneQuery bool) (migrationErr, writeErr error) {
	return runInterleavedIn(f, migrationSchema, statements, position, write, isolation, isOneQuery)
}

func runInterleavedIn(f harness.Fixture, schema string, statements []string, position int, write, isolation string, isOneQuery bool) (migrationErr, writeErr error) {
	f.First.Run(schema)
	firstPart, secondPart := "BEGIN ISOLATION LEVEL "+isolation+";"+strings.Join(statements[:position], ";"), strings.Join(statements[position:], ";")+"; COMMIT"
	var waitForMigration func() error
	if isOneQuery {
		waitForMigration = f.First.SendAndSleep(firstPart+"; SELECT pg_sleep(1);"+secondPart, 500*time.Millisecond)
	} else {
		f.First.Run(firstPart)
	}
	waitForWrite := f.Second.SendAndSleep(write, 50*time.Millisecond)
	if !isOneQuery {
		waitForMigration = f.First.SendAndSleep(secondPart, 0)
	}
	migrationErr = waitForMigration()
	f.First.Run("ROLLBACK")
	return migrationErr, waitForWrite()
}

// requireInterleavedCommits is runInterleaved at READ COMMITTED, after which both transactions must have committed.
func requireInterleavedCommits(f harness.Fixture, statements []string, position int, write string, isOneQuery bool) {
	migrationErr, writeErr := runInterleaved(f, statements, position, write, "READ COMMITTED", isOneQuery)
	require.NoError(f.First.T, migrationErr, "after %d statements", position)
	require.NoError(f.First.T, writeErr, "after %d statements", position)
}

// requireSerialResults interleaves write with a migration in every way. Either may fail only if it also does after the other.
func requireSerialResults(f harness.Fixture, statements []string, write string) {
	requireSerialResultsIn(f, migrationSchema, statements, write)
}

func requireSerialResultsIn(f harness.Fixture, schema string, statements []string, write string) {
	t, migration := f.First.T, strings.Join(statements, ";")
	writeFirst, migrationFirst := runSeriallyIn(f.First, schema, write, migration), runSeriallyIn(f.First, schema, migration, write)
	writeAlone, migrationAlone := runSeriallyIn(f.First, schema, write), runSeriallyIn(f.First, schema, migration)
	for position := 1; position <= len(statements); position++ {
		for mode := range 4 {
			isolation, isOneQuery := []string{"READ COMMITTED", "REPEATABLE READ"}[mode%2], mode >= 2
			migrationErr, writeErr := runInterleavedIn(f, schema, statements, position, write, isolation, isOneQuery)
			description := fmt.Sprintf("%q after %d statements of %q at %s, isOneQuery %t: %v, %v",
				write, position, statements, isolation, isOneQuery, migrationErr, writeErr)
			require.NotContains(t, []sqlerror.Code{harness.GetCode(migrationErr), harness.GetCode(writeErr)}, sqlerror.SerializationFailure, description)
			switch result := dumpTables(f.First); {
			case migrationErr != nil:
				require.Equal(t, []string{"", writeAlone}, []string{writeFirst, result}, description)
			case writeErr != nil:
				require.Equal(t, []string{"", migrationAlone}, []string{migrationFirst, result}, description)
			default:
				require.Contains(t, []string{writeFirst, migrationFirst}, result, description)
			}
		}
	}
}

func TestMigrationBesideAWriterHasASerialResult(t *testing.T) {
	for index, statements := range ledgerMigrations {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
				for _, write := range ledgerWrites {
					requireSerialResults(f, statements, write)
				}
			})
		})
	}
}

// formatMigrationSchema returns migrationSchema with its entries and balances in layout.
func formatMigrationSchema(layout harness.Layout) string {
	return strings.NewReplacer(
		"DROP TABLE IF EXISTS ", "DROP TABLE IF EXISTS entries_parent, balances_parent, ",
		"CREATE TABLE entries (id int PRIMARY KEY, account int, amount bigint)", layout.FormatCreateTable("entries", "id int PRIMARY KEY, account int, amount bigint", "id"),
		createBalances, layout.FormatCreateTable("balances", "account int PRIMARY KEY, balance bigint", "account"),
	).Replace(migrationSchema)
}

func TestGeneratedMigrationBesideAWriterHasASerialResult(t *testing.T) {
	for layout, seedCount := range map[harness.Layout]int{harness.PlainTable: 30, harness.ParentTable: 10, harness.PartitionTable: 10} {
		// Only the parent can add a column.
		replacer := strings.NewReplacer("ALTER TABLE entries", "ALTER TABLE "+layout.ListNames("entries")[0], "ALTER TABLE balances", "ALTER TABLE "+layout.ListNames("balances")[0])
		for seed := range seedCount {
			t.Run(fmt.Sprint(layout, " ", seed), func(t *testing.T) {
				harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
					random, schema := rand.New(rand.NewPCG(uint64(seed), 0)), formatMigrationSchema(layout)
					var migration string
					for migration == "" || runSeriallyIn(f.First, schema, migration) == "" {
						migration = replacer.Replace(strings.Join(generateMigration(random), ";"))
					}
					requireSerialResultsIn(f, schema, strings.Split(migration, ";"), ledgerWrites[seed%len(ledgerWrites)])
				})
			})
		}
	}
}

// The query of versions prevents a rerun, as that of a migration tool does.
func TestUsualMigrationsCommitBesideAWriter(t *testing.T) {
	for index, statements := range [][]string{
		{addFee, backfillFee},
		{addFee + " DEFAULT 0", backfillFee, "CREATE INDEX ON entries (fee)"},
		{addFee + " DEFAULT -1.5::numeric", "UPDATE entries SET fee = (SELECT max(balance) FROM balances)"},
		{addFee, "UPDATE entries SET fee = 1 WHERE id = 1", "UPDATE entries SET amount = 2 WHERE id = 2"},
		{addFee, "SELECT id FROM entries", "UPDATE entries SET fee = 1 WHERE id = 1"},
		{addFee, "ALTER TABLE entries ALTER fee SET DEFAULT 0"},
		{addFee, "CREATE TABLE archive AS TABLE entries"},
		{addFee, backfillFee, "CREATE TABLE archive (id int)", "UPDATE versions SET id = id"},
		{"TRUNCATE balances", "INSERT INTO balances VALUES (9, 0)"},
		{"ALTER TABLE balances RENAME TO old_balances", createBalances},
		{"ALTER TABLE entries DROP account"},
	} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
				requireSerialResults(f, slices.Concat([]string{"SELECT * FROM versions"}, statements, []string{updateVersion}), ledgerWrites[0])
			})
		})
	}
}

// The writer changes only the source of the rebuild, which PostgreSQL does not lock either.
func TestRebuildCommitsBesideAWriterOfItsSource(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		requireSerialResults(f, []string{"SELECT * FROM versions; TRUNCATE balances", fillBalances}, insertEntry)

		// The write precedes the lock. A snapshot that precedes the write cannot tell it from one whose UPDATE of balances matched no row.
		statements := []string{"SELECT * FROM versions", "TRUNCATE balances", fillBalances}
		const readRebuilt = "SELECT balance FROM balances WHERE account = 1"
		for _, isOneQuery := range []bool{false, true} {
			requireInterleavedCommits(f, statements, 1, insertEntry, isOneQuery)
			f.First.RequireResult(readRebuilt, "150")
		}
		require.NoError(t, errors.Join(runInterleaved(f, statements, 1, insertEntry, "REPEATABLE READ", true)))
		f.First.RequireResult(readRebuilt, "150")
		migrationErr, writeErr := runInterleaved(f, statements, 1, insertEntry, "REPEATABLE READ", false)
		require.NoError(t, writeErr)
		require.Equal(t, sqlerror.SerializationFailure, harness.GetCode(migrationErr))
	})
}
