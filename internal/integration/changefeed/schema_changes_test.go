package changefeed_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

const partitionedSchema = `CREATE TABLE events (day int NOT NULL, amount int%s) PARTITION BY RANGE (day);
	CREATE TABLE low PARTITION OF events FOR VALUES FROM (0) TO (10); INSERT INTO events VALUES (1, 100), (2, 200);
	CREATE TABLE spare (amount int, day int NOT NULL); INSERT INTO spare VALUES (0, 10);
	CREATE TABLE archive (day int NOT NULL, amount int%[1]s) PARTITION BY RANGE (day);
	CREATE PUBLICATION ledger FOR TABLE events, archive, accounts WITH (publish_via_partition_root)`

func startWithUnfilledColumns(f harness.Fixture, names string) consumer {
	c := openConsumer(f, "gateway-2")
	c.run(fmt.Sprintf("SET tessel.unfilled_columns = '%s'", names))
	require.NoError(c.t, c.Start(c.t.Context(), "warehouse", 0, "ledger"))
	return c
}

func TestCommitIsTheDifferenceOfEachTablesRows(t *testing.T) {
	const key, convert = ", PRIMARY KEY (day)", "ALTER TABLE events ALTER amount TYPE numeric(6, 1) USING amount / 100.0"
	for name, test := range map[string]struct {
		key, sql string
		expected []string
	}{
		"attach with a rewrite": {key, "INSERT INTO spare VALUES (1, 11); ALTER TABLE events ATTACH PARTITION spare FOR VALUES FROM (10) TO (20); INSERT INTO events VALUES (12, 2)",
			[]string{"Insert events 11|1; Insert events 12|2"}},
		"truncate and drop":           {key, "TRUNCATE low; INSERT INTO low VALUES (3, 0); DROP TABLE low", []string{"Delete events old 1|NULL; Delete events old 2|NULL; Insert events 3|0"}},
		"truncate the parent":         {key, "INSERT INTO low VALUES (3, 0); TRUNCATE events; DROP TABLE low", []string{"Truncate events"}},
		"truncate and drop the table": {key, "TRUNCATE accounts; DROP TABLE accounts", []string{"Truncate accounts"}},
		"rewrite after a detach":      {key, "ALTER TABLE events DETACH PARTITION low; ALTER TABLE low ALTER amount TYPE text USING 'x'", nil},
		"move to another parent": {key, "DELETE FROM low WHERE day = 1; ALTER TABLE events DETACH PARTITION low; ALTER TABLE archive ATTACH PARTITION low DEFAULT; INSERT INTO archive VALUES (3, 0)",
			[]string{"Delete archive old 1|NULL; Delete events old 1|NULL; Insert archive 3|0"}},
		"rename and rewrite": {key, "ALTER TABLE events RENAME TO entries; DELETE FROM low WHERE day = 2; ALTER TABLE entries ALTER amount TYPE text USING 'x'",
			[]string{"Delete entries old 1|NULL; Delete entries old 2|NULL; Insert entries 1|x"}},
		"convert the key": {key, "DELETE FROM accounts WHERE id > 1; ALTER TABLE accounts ALTER id TYPE text USING 'a' || id", []string{"Insert accounts a1|100; Truncate accounts"}},
		"convert a value and the key": {", id int DEFAULT 0, PRIMARY KEY (day, id)", convert + "; ALTER TABLE events ALTER id TYPE int USING id + 1; INSERT INTO events VALUES (3, 3)",
			[]string{"Insert events 3|3.0|0"}},
		"convert and truncate":     {"", convert + "; TRUNCATE low", []string{"Delete events old 1|1.0; Delete events old 2|2.0"}},
		"convert without a key":    {"", convert, nil},
		"convert and write no key": {"", convert + "; UPDATE events SET amount = 7 WHERE day = 1; INSERT INTO events VALUES (3, 3)", []string{"Insert events 3|3.0; Update events old 1|1.0 1|7.0"}},
		"add a serial without a key": {"", "DELETE FROM events; INSERT INTO events VALUES (3, 3); ALTER TABLE events ADD number serial",
			[]string{"Delete events old 1|100; Delete events old 2|200; Insert events 3|3; Update events old 3|3|NULL 3|3|1"}},
		"add a serial key": {"", "ALTER TABLE events ADD number serial, ADD PRIMARY KEY (day, number); DELETE FROM events WHERE day = 2",
			[]string{"Delete events old 2|200|2; Update events old 1|100|NULL 1|100|1; Update events old 2|200|NULL 2|200|2"}},
		"fill with NULL":             {"", "ALTER TABLE events ADD number int DEFAULT CASE WHEN random() > 2 THEN 1 END", nil},
		"fill an unpublished column": {"", "ALTER PUBLICATION ledger SET TABLE events (day, amount); ALTER TABLE events ADD number serial", nil},
	} {
		t.Run(name, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run(fmt.Sprintf(partitionedSchema, test.key))
				f.First.Run(createSlotSQL)
				c := startWithUnfilledColumns(f, "events.number")
				f.First.Run(test.sql)
				c.requireTransactions(test.expected...)
			})
		})
	}
}

func TestCommitFollowsItsChangesOfDefinitions(t *testing.T) {
	const rename, add, key = "ALTER TYPE kind RENAME VALUE 'b' TO 'x'", "ALTER TYPE kind ADD VALUE 'n' BEFORE 'b'", ", PRIMARY KEY (day, id, kind)"
	const convert = "ALTER TABLE events ALTER id TYPE numeric"
	for name, test := range map[string]struct {
		key, sql string
		expected []string
	}{
		"add and rename without a key": {"", add + "; " + rename, nil},
		"rename and add without a key": {"", rename + "; ALTER TYPE kind ADD VALUE 'n' BEFORE 'x'", nil},
		"add and rename":               {key, add + "; " + rename, []string{"Delete events old 1|1|x|NULL; Insert events 1|1|x|0"}},
		"truncate, add and rename":     {key, "TRUNCATE low; " + add + "; " + rename, []string{"Delete events old 1|1|x|NULL"}},
		"drop and rename":              {key, "TRUNCATE low; DROP TABLE low; " + rename, []string{"Delete events old 1|1|x|NULL"}},
		"widen, write and convert": {key, "ALTER TABLE events ALTER amount TYPE bigint; UPDATE events SET amount = 5000000000; " + convert,
			[]string{"Update events 1|1|b|5000000000"}},
		"default, delete and add": {"", "ALTER TABLE events ADD fee int DEFAULT 7; DELETE FROM events; " + add, []string{"Delete events old 1|1|b|0|7"}},
		"default, delete and key": {"", "ALTER TABLE events ADD fee int DEFAULT 7; DELETE FROM events; ALTER TABLE events ADD PRIMARY KEY (day, id)",
			[]string{"Delete events old 1|1|b|0|7"}},
		"rename, write and convert": {key, "ALTER TABLE events RENAME TO entries; UPDATE entries SET amount = 1; ALTER TABLE entries ALTER id TYPE numeric",
			[]string{"Update entries 1|1|b|1"}},
		"append, write and convert": {key, "ALTER TYPE kind ADD VALUE 'c'; INSERT INTO events VALUES (2, 2, 'c', 0); " + convert, []string{"Insert events 2|2|c|0"}},
	} {
		t.Run(name, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run(fmt.Sprintf(`CREATE TYPE kind AS ENUM ('a', 'b'); CREATE TABLE events (day int, id int, kind kind, amount int%s) PARTITION BY RANGE (day);
					CREATE TABLE low PARTITION OF events DEFAULT; INSERT INTO events VALUES (1, 1, 'b', 0);
					CREATE PUBLICATION ledger FOR TABLE events WITH (publish_via_partition_root)`, test.key))
				c := startConsumer(f, "ledger")
				f.First.Run(test.sql)
				c.requireTransactions(test.expected...)
			})
		})
	}
}

func TestCommitThatDeclaresAKeySendsWholePreviousRows(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE notes (amount int); INSERT INTO notes VALUES (7); CREATE PUBLICATION ledger FOR TABLE notes")
		c := startConsumer(f, "ledger")
		f.First.Run("ALTER TABLE notes ADD id int; UPDATE notes SET id = 1; CREATE UNIQUE INDEX notes_id ON notes (id); ALTER TABLE notes ADD PRIMARY KEY USING INDEX notes_id")
		f.First.Run("DELETE FROM notes")
		c.requireTransactions("Update notes old 7|NULL 7|1", "Delete notes old NULL|1")
	})
}

func TestWriteBetweenConversionsThatFitsNoTypeEndsTheStream(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(fmt.Sprintf(partitionedSchema, ""))
		c := startConsumer(f, "ledger")
		f.First.Run("ALTER TABLE events ALTER amount TYPE text; INSERT INTO events VALUES (3, 'x'); ALTER TABLE events ALTER amount TYPE int USING length(amount)")
		c.requireEnd(sqlerror.ObjectNotInPrerequisiteState)
	})
}

func TestUpdatesWithoutDeletesReleaseUniqueValuesFirst(t *testing.T) {
	harness.RunWithShortRetention(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE cards (id int PRIMARY KEY, slot int NOT NULL UNIQUE, code text); CREATE UNIQUE INDEX by_code ON cards (code);
			INSERT INTO cards VALUES (1, 1, 'a'), (2, 2, 'b'), (3, 3, NULL); CREATE PUBLICATION ledger FOR TABLE cards WITH (publish = 'insert, update')`)
		c := startConsumer(f, "ledger")
		f.First.Run("UPDATE cards SET slot = slot + 1")
		f.First.Run("UPDATE cards SET code = translate(code, 'ab', 'ba'); DROP INDEX by_code")
		transactions, _ := c.receiveAll()
		require.Len(t, transactions, 2)
		require.Equal(t, "[Update cards 3|4|NULL Update cards 2|3|b Update cards 1|2|a]", fmt.Sprint(transactions[0].Changes))
		require.Contains(t, []string{"[Update cards 1|2|NULL Update cards 2|3|a Update cards 1|2|b]", "[Update cards 2|3|NULL Update cards 1|2|b Update cards 2|3|a]"}, fmt.Sprint(transactions[1].Changes))
		f.First.Run("UPDATE cards SET slot = 5 - slot WHERE id < 3")
		transactions, _ = c.receiveAll()
		require.Contains(t, []string{
			"[Delete cards old 1|NULL|NULL Update cards 2|2|a Insert cards 1|3|b]", "[Delete cards old 2|NULL|NULL Update cards 1|3|b Insert cards 2|2|a]",
		}, fmt.Sprint(transactions[0].Changes))
		f.First.Run("UPDATE cards SET id = 4 WHERE id = 3; DELETE FROM cards WHERE id = 1")
		f.First.Run("SET LOCAL tessel.commit_fault = abandon_after_primary; UPDATE cards SET id = 5 WHERE id = 4")
		c.requireTransactions("Delete cards old 3|NULL|NULL; Insert cards 4|4|NULL", "Delete cards old 4|NULL|NULL; Insert cards 5|4|NULL")
	})
}

func TestConversionWhileAPublicationIsMissingIsOmitted(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, sql := range []string{
			fmt.Sprintf(partitionedSchema, ""), createSlotSQL, "DROP PUBLICATION ledger",
			"ALTER TABLE events ALTER amount TYPE int USING amount / 100; INSERT INTO events VALUES (3, 3)",
			"CREATE PUBLICATION ledger FOR TABLE events WITH (publish_via_partition_root)",
		} {
			f.First.Run(sql)
		}
		c := openConsumer(f, "gateway-2")
		require.NoError(t, c.Start(t.Context(), "warehouse", 0, "ledger"))
		c.requireTransactions("Insert events 3|3")
	})
}

// The slot begins between the conversion and its commit.
func TestConversionBeforeAnySlotAndPublicationEndsTheStream(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(fmt.Sprintf(partitionedSchema, "") + "; DROP PUBLICATION ledger")
		f.First.Run("BEGIN; ALTER TABLE events ALTER amount TYPE int USING amount / 100; INSERT INTO events VALUES (3, 3)")
		f.Second.Run(createSlotSQL)
		f.First.Run("COMMIT")
		f.First.Run("CREATE PUBLICATION ledger FOR TABLE events WITH (publish_via_partition_root)")
		c := openConsumer(f, "gateway-2")
		require.NoError(t, c.Start(t.Context(), "warehouse", 0, "ledger"))
		c.requireEnd(sqlerror.ObjectNotInPrerequisiteState)
	})
}

func TestVolatileValuesOfAnIdentityEndTheStreamUntilTheyAreDeclared(t *testing.T) {
	for columnName, sql := range map[string]string{
		"token":  "ALTER TABLE events ADD token uuid DEFAULT gen_random_uuid()",
		"amount": "ALTER TABLE events ALTER amount TYPE uuid USING gen_random_uuid()",
		"number": "ALTER TABLE events ADD number serial, ADD PRIMARY KEY (day, number)",
	} {
		t.Run(columnName, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run(fmt.Sprintf(partitionedSchema, ""))
				c := startConsumer(f, "ledger")
				f.First.Run(sql)
				c.requireEnd(sqlerror.ObjectNotInPrerequisiteState)
				f.WaitUntil("the slot is released", func() bool { return f.First.Run("SELECT active FROM pg_replication_slots") == "f" })
				transactions, _ := startWithUnfilledColumns(f, "archive.token,events."+columnName).receiveAll()
				require.Len(t, transactions, 1)
				require.Regexp(t, `^\[(Update events old \S+\|NULL \S+ ?){2}\]$`, fmt.Sprint(transactions[0].Changes))
			})
		})
	}
}
