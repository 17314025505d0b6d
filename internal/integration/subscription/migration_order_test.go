package subscription_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

// migration has steps for the table "entries". Each is "source: SQL", "target: SQL", "both: SQL", "apply", "DISABLE" or "ENABLE".
type migration struct {
	name, publication string
	steps             []string
	// gap is a part of the error with which the subscription must stop, or empty if it must stay equal. remedySQL precedes the new copy on the source.
	gap, remedySQL string
}

// runMigrations runs each of migrations on a new subscription. schema has the table, and rowsSQL its first rows.
func runMigrations(t *testing.T, schema, rowsSQL string, migrations []migration) {
	f := startFixture(t, "SELECT")
	for _, m := range migrations {
		t.Log(m.name)
		f.runOnBoth(schema)
		f.source.Run(rowsSQL + "; CREATE PUBLICATION ledger " + m.publication)
		f.target.Run(f.formatCreate("ledger"))
		f.requireEqualTables("entries")
		for _, step := range m.steps {
			switch side, sql, _ := strings.Cut(step, ": "); side {
			case "source":
				f.source.Run(sql)
			case "target":
				f.target.Run(sql)
			case "both":
				f.target.Run(sql)
				f.source.Run(sql)
			case "apply":
				f.waitUntilApplied()
			default:
				f.target.Run("ALTER SUBSCRIPTION follower " + step)
			}
		}
		f.source.Run("SELECT pg_logical_emit_message(true, '', '')") // The subscription checks the catalog before it passes this.
		if message := f.waitUntilApplied(); m.gap != "" {
			require.Contains(t, message, m.gap, m.name)
			f.source.Run(m.remedySQL + "; SELECT")
			if strings.HasSuffix(m.publication, withoutTruncations) {
				require.NotRegexp(t, copyHintPattern, message, m.name)
				f.target.Run("TRUNCATE entries") // These tables have no row that the publisher has removed.
			}
			f.copyAgain(message)
		}
		f.requireEqualTables("entries")
		f.target.Run("DROP SUBSCRIPTION follower")
		f.source.Run("DROP PUBLICATION ledger")
		f.runOnBoth("DROP TABLE entries; DROP TYPE IF EXISTS kind")
	}
}

const (
	plainEntries, firstEntry = "CREATE TABLE entries (id int PRIMARY KEY, amount numeric(10, 2), fee int)", "INSERT INTO entries VALUES (1, 1, 1)"
	insertSecond             = "source: INSERT INTO entries VALUES (2, 2, 2)"
	namedEntries             = "FOR TABLE entries"
	withoutTruncations       = " WITH (publish = 'insert, update, delete')"
	differentRows            = "replaced its rows"
)

func TestReusedColumnNameStopsIfRowsDiffer(t *testing.T) {
	const replaceFee = "ALTER TABLE entries DROP fee; ALTER TABLE entries RENAME cents TO fee"
	runMigrations(t, plainEntries, firstEntry, []migration{
		{name: "rename and add", publication: namedEntries, gap: "entries",
			steps: []string{"DISABLE", insertSecond, "both: ALTER TABLE entries RENAME fee TO old_fee; ALTER TABLE entries ADD fee int", "ENABLE"}},
		{name: "drop and add", publication: namedEntries, gap: differentRows,
			steps: []string{"DISABLE", insertSecond, "both: ALTER TABLE entries DROP fee; ALTER TABLE entries ADD fee int DEFAULT 0", "ENABLE"}},
		{name: "backfill, drop and rename", publication: namedEntries, steps: []string{
			"both: ALTER TABLE entries ADD cents int", "source: UPDATE entries SET cents = fee * 100", "apply", "source: " + replaceFee, insertSecond, "apply", "target: " + replaceFee, "ENABLE"}},
	})
}

func TestConversionStopsIfRowsDiffer(t *testing.T) {
	const convertFee = "source: ALTER TABLE entries ALTER fee TYPE int USING fee * 100"
	runMigrations(t, plainEntries, firstEntry, []migration{
		{name: "pending insert", publication: namedEntries, gap: differentRows,
			steps: []string{"DISABLE", insertSecond, "both: ALTER TABLE entries ALTER amount TYPE numeric USING amount * 100", "ENABLE"}},
		{name: "before a widening", publication: namedEntries, gap: differentRows, steps: []string{"DISABLE", convertFee, "both: ALTER TABLE entries ALTER fee TYPE bigint", "ENABLE"}},
		{name: "label renamed after its use", publication: namedEntries, gap: differentRows, steps: []string{
			"source: CREATE TYPE kind AS ENUM ('a')", "target: ALTER TABLE entries ADD kind text", "source: ALTER TABLE entries ADD kind kind", "apply", "DISABLE",
			"source: ALTER TYPE kind ADD VALUE 'b'", "source: UPDATE entries SET kind = 'b'; ALTER TYPE kind RENAME VALUE 'b' TO 'c'", "ENABLE"}},
	})
}

func TestPublicationWithoutTruncationsHidesNoRewrite(t *testing.T) {
	runMigrations(t, plainEntries, firstEntry, []migration{
		{name: "missing value", publication: namedEntries + withoutTruncations, gap: differentRows,
			steps: []string{"both: ALTER TABLE entries ADD tax int DEFAULT 3", "apply", "source: ALTER TABLE entries ALTER tax TYPE int USING tax * 100"}},
		{name: "unlogged period", publication: "FOR ALL TABLES" + withoutTruncations, gap: differentRows,
			steps: []string{"source: ALTER TABLE entries SET UNLOGGED; UPDATE entries SET fee = 100; ALTER TABLE entries SET LOGGED"}},
		{name: "truncation", publication: "FOR ALL TABLES" + withoutTruncations,
			steps: []string{"source: TRUNCATE entries", insertSecond, "apply", "target: DELETE FROM entries WHERE id = 1"}},
	})
}

func TestTruncationHereIsFollowedByACopy(t *testing.T) {
	runMigrations(t, plainEntries, firstEntry, []migration{
		{name: "insert before REFRESH", publication: namedEntries, steps: []string{"target: TRUNCATE entries", insertSecond, "apply", "REFRESH PUBLICATION"}},
		{name: "dropped and created", publication: namedEntries, gap: "has removed here", steps: []string{"target: DROP TABLE entries; " + plainEntries, insertSecond}},
	})
}

func TestBatchThatHasWaitedForATruncationCommitsNoRow(t *testing.T) {
	f := startFixture(t, plainEntries)
	f.source.Run(firstEntry)
	f.target.Run(f.formatCreate("all_tables"))
	f.requireEqualTables("entries")
	operator := harness.Client{Conn: f.Connect("gateway-1"), T: t}
	operator.Run("BEGIN; TRUNCATE entries")
	f.source.Run("INSERT INTO entries VALUES (2, 2, 2)")
	f.waitForResult("SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name = 'subscription follower' AND state = 'active' AND query ~ '^(COPY|COMMIT)'")
	operator.Run("COMMIT")
	f.requireStop("has removed here")
	f.target.Run("ALTER SUBSCRIPTION follower REFRESH PUBLICATION")
	f.requireEqualTables("entries")
}

const (
	partitionedEntries = `CREATE TABLE entries (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
		CREATE TABLE entries_0 PARTITION OF entries FOR VALUES FROM (0) TO (10)`
	viaRoot, nextPartition = namedEntries + " WITH (publish_via_partition_root)", "TABLE entries_1 PARTITION OF entries FOR VALUES FROM (10) TO (20)"
	insertNext             = "INSERT INTO entries VALUES (10, 1)"
)

func TestRowsThatAreRoutedDifferentlyAreCompared(t *testing.T) {
	runMigrations(t, partitionedEntries+"; CREATE TABLE others PARTITION OF entries DEFAULT", "INSERT INTO entries VALUES (1, 1), (99, 1)", []migration{
		{name: "late row", publication: viaRoot, gap: differentRows,
			steps: []string{"source: UPDATE entries SET amount = 2", "apply", "target: DROP TABLE entries_0", "source: INSERT INTO entries VALUES (2, 1)", "apply", "source: DROP TABLE entries_0"}},
		{name: "early row", publication: viaRoot, gap: differentRows, steps: []string{
			"target: CREATE " + nextPartition, "source: DELETE FROM others; " + insertNext, "apply", "source: TRUNCATE others; ANALYZE entries; CREATE " + nextPartition}},
		{name: "no such row", publication: viaRoot, steps: []string{"target: CREATE " + nextPartition, "source: " + insertNext, "both: DROP TABLE entries_0"}},
	})
}

func TestOmittedChangeOfANewPartitionStops(t *testing.T) {
	const attach = "CREATE TABLE entries_1 (LIKE entries); ALTER TABLE entries ATTACH PARTITION entries_1 FOR VALUES FROM (10) TO (20)"
	runMigrations(t, partitionedEntries, "INSERT INTO entries VALUES (1, 1)", []migration{
		{name: "unlogged", publication: viaRoot, gap: "SET LOGGED", remedySQL: "ALTER TABLE entries_1 SET LOGGED",
			steps: []string{"target: CREATE " + nextPartition, "source: CREATE UNLOGGED " + nextPartition + "; " + insertNext}},
		{name: "attached and truncated", publication: viaRoot, gap: differentRows,
			steps: []string{"DISABLE", "target: CREATE " + nextPartition, "source: " + attach, "source: " + insertNext, "source: TRUNCATE entries_1", "ENABLE"}},
		{name: "truncated in place", publication: viaRoot, gap: differentRows,
			steps: []string{"target: CREATE " + nextPartition, "source: CREATE " + nextPartition + "; " + insertNext + "; TRUNCATE entries_1"}},
	})
}
