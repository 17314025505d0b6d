package subscription_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tessel/internal/integration/harness"
	"tessel/internal/server"
	"tessel/internal/testcluster"
)

const itemsSchema = `
	CREATE TABLE items (id int PRIMARY KEY, amount int, note text, doubled int GENERATED ALWAYS AS (amount * 2) STORED);
	CREATE TABLE coded (id int PRIMARY KEY, amount int UNIQUE, note text);
	CREATE TABLE complete (id int PRIMARY KEY, amount int, note text);
	CREATE TABLE indexed (id int NOT NULL, amount int, note text); CREATE UNIQUE INDEX indexed_id ON indexed (id)`

var itemTables = []string{"items", "coded", "complete", "indexed"}

// generateChange returns a statement on few keys, so that the changes of a batch meet. It may violate a unique index.
func generateChange(random *rand.Rand) string {
	table, id, other := itemTables[random.IntN(len(itemTables))], random.IntN(12), random.IntN(12)
	note := []string{"NULL", "''", `E'a\tb\n\\N\r'`, `'\N'`, `'\.'`, fmt.Sprintf("repeat('%d', 3000)", other)}[random.IntN(6)]
	switch choice := random.IntN(400); {
	case choice == 0:
		return "TRUNCATE " + table
	case choice < 120:
		return fmt.Sprintf("INSERT INTO %s VALUES (%d, %d, %s)", table, id, other, note)
	case choice < 160:
		return fmt.Sprintf("DELETE FROM %s WHERE id = %d", table, id)
	case choice < 240:
		return fmt.Sprintf("UPDATE %s SET id = %d WHERE id = %d", table, other, id)
	case choice < 340:
		return fmt.Sprintf("UPDATE %s SET amount = %d WHERE id = %d", table, other, id)
	default:
		return fmt.Sprintf("UPDATE %s SET note = %s WHERE id = %d", table, note, id)
	}
}

func TestGeneratedChangesLeaveEqualTables(t *testing.T) {
	f := startFixture(t, itemsSchema)
	f.source.Run("ALTER TABLE complete REPLICA IDENTITY FULL; ALTER TABLE indexed REPLICA IDENTITY USING INDEX indexed_id")
	for _, table := range itemTables {
		f.source.Run("ALTER TABLE " + table + " ALTER note SET STORAGE EXTERNAL") // Long notes are TOAST values.
	}
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 16 {
		if round == 1 {
			f.target.Run(f.formatCreate("all_tables"))
		}
		var script strings.Builder
		for range 300 {
			fmt.Fprintf(&script, "BEGIN %s; EXCEPTION WHEN unique_violation THEN END;\n", generateChange(random))
			if random.IntN(10) == 0 {
				script.WriteString("COMMIT;\n")
			}
		}
		if f.source.Run("DO $$ BEGIN " + script.String() + " END $$"); round > 0 {
			f.requireEqualTables(itemTables...)
		}
	}
}

func TestValuesOfEachTypeArriveUnchanged(t *testing.T) {
	f := startFixture(t, `CREATE SCHEMA "Odd schema"; CREATE TABLE "Odd schema"."It's" (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, "the time" timestamptz,
		day date, span interval, ratio float8, amount numeric(12, 2), data bytea, document jsonb, tags text[], code char(4), token uuid, serial int GENERATED ALWAYS AS IDENTITY)`)
	const table = `"Odd schema"."It's"`
	const insert = "INSERT INTO " + table + ` VALUES (DEFAULT, '2024-02-03 04:05:06.789+02', '2024-02-03', '-1 day +2 hours', 0.1 + 0.2::float8, 1.5, '\x005c0a',
		'{"a": "b\n"}', '{"x y",NULL,"\\"}', 'é', gen_random_uuid())`
	f.source.Run("ALTER ROLE tessel SET DateStyle = 'SQL, DMY'; ALTER ROLE tessel SET extra_float_digits = -3; ALTER ROLE tessel SET IntervalStyle = sql_standard")
	f.source.Run(insert)
	f.target.Run(f.formatCreate("all_tables"))
	f.requireEqualTables(table)
	f.source.Run(insert + "; UPDATE " + table + " SET amount = amount + 1")
	f.requireEqualTables(table)
}

func TestPublicationsSelectRowsColumnsAndPartitions(t *testing.T) {
	f := startFixture(t, "CREATE TABLE cards (id int PRIMARY KEY, country text)")
	f.target.Run("CREATE TABLE events (day int PRIMARY KEY, amount int)")
	f.source.Run(`ALTER TABLE cards ADD number text; CREATE TABLE events (day int PRIMARY KEY, amount int) PARTITION BY RANGE (day);
		CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (10); CREATE TABLE late PARTITION OF events DEFAULT;
		CREATE PUBLICATION "Low" FOR TABLE cards (id, country) WHERE (id < 3), events WITH (publish_via_partition_root);
		CREATE PUBLICATION high FOR TABLE cards (id, country) WHERE (id > 7);
		CREATE VIEW published AS SELECT id, country FROM cards WHERE id NOT BETWEEN 3 AND 7;
		INSERT INTO cards SELECT i, 'de', 'number' FROM generate_series(1, 9) i; INSERT INTO events VALUES (1, 1), (20, 2)`)
	f.target.Run("CREATE VIEW published AS SELECT * FROM cards")
	f.target.Run(f.formatCreate(`"Low", high`))
	f.requireEqualTables("published", "events")
	f.source.Run("UPDATE cards SET id = id + 10 WHERE id = 5; UPDATE cards SET id = 5 WHERE id = 1; UPDATE events SET day = 30 WHERE day = 1")
	f.requireEqualTables("published", "events")
}

func TestTransactionOfSeveralPartsAppearsAtOnce(t *testing.T) {
	f := startFixture(t, "CREATE TABLE items (id int PRIMARY KEY, note text)")
	f.target.Run(f.formatCreate("all_tables"))
	f.requireEqualTables("items")
	f.source.Run(`INSERT INTO items SELECT i, repeat('x', 1000) FROM generate_series(1, 10000) i;
		UPDATE items SET id = -id WHERE id % 1000 = 0; DELETE FROM items WHERE id % 1000 = 1`)
	f.waitForResult("SELECT count(*) > 0 FROM items")
	f.target.RequireResult("SELECT count(*), min(id) FROM items", "9990|-10000")
	f.requireEqualTables("items")
}

// Each batch begins while the previous one commits. A conflict between them would restart the stream.
func TestConsecutiveBatchesDoNotConflict(t *testing.T) {
	f := startFixture(t, "CREATE TABLE journal (id int PRIMARY KEY, note text); CREATE TABLE flags (id int PRIMARY KEY, value int)")
	f.target.Run(f.formatCreate("all_tables"))
	steps := []string{"INSERT INTO flags VALUES (1, 0)", "", "UPDATE flags SET value = value + 1", "", "DELETE FROM flags"}
	f.requireNoRestart(func() {
		for i := range 301 {
			f.source.Run(fmt.Sprintf("INSERT INTO journal VALUES (%d); SELECT pg_sleep(0.002); %s", i, steps[i%len(steps)]))
		}
	}, "journal", "flags")
}

// Without deletes and unique indexes, concurrent batches divide a table's changes by their keys.
func TestConcurrentBatchesKeepTheOrderOfEachRow(t *testing.T) {
	f := startFixture(t, "CREATE TABLE counters (id int PRIMARY KEY, value int); CREATE INDEX ON counters (value)")
	f.target.Run(f.formatCreate("all_tables"))
	random := rand.New(rand.NewPCG(5, 6))
	f.requireNoRestart(func() {
		for i := range 600 {
			f.source.Run(fmt.Sprintf("INSERT INTO counters VALUES (%d, 0), (%d, 0) ON CONFLICT (id) DO UPDATE SET value = counters.value + 1",
				i/3+random.IntN(4), -1-random.IntN(100)))
		}
	}, "counters", "counters WHERE value = 1")
}

// The first batch waits for the client, the client for the second batch's row, and the second batch for the first.
func TestLaterBatchReleasesItsLocksForABlockedEarlierOne(t *testing.T) {
	f := startFixture(t, "CREATE TABLE counters (id int PRIMARY KEY, value int)")
	f.target.Run(f.formatCreate("all_tables"))
	f.requireEqualTables()
	f.source.Run("INSERT INTO counters VALUES (1, 0), (2, 0)")
	f.requireEqualTables("counters")
	client := harness.Client{Conn: f.Connect("gateway-2"), T: t}
	client.Run("BEGIN; SELECT FROM counters WHERE id = 1 FOR UPDATE")
	f.source.Run("UPDATE counters SET value = 1 WHERE id = 1")
	f.waitForResult("SELECT count(*) = 1 FROM tessel.locks WHERE cardinality(waiting_pids) > 0")
	f.source.Run("UPDATE counters SET value = 2 WHERE id = 2")
	f.waitForResult("SELECT count(*) = 2 FROM tessel.locks WHERE mode = 'exclusive'")
	client.RequireResult("SET LOCAL lock_timeout = '1min'; SELECT value FROM counters WHERE id = 2 FOR UPDATE", "0")
	client.Run("ROLLBACK")
	f.requireEqualTables("counters")
}

// The gateway's pool has less than 39 MiB.
func startSmallGatewayFixture(t *testing.T, schema string) *fixture {
	return startFixtureWith(t, testcluster.Options{MetaCount: 1, StoreCount: 1, GatewayCount: 1, ConfigureNode: func(config *server.Config) {
		if strings.HasPrefix(config.Name, "gateway") {
			config.MemoryLimit = 64 << 20
		}
	}}, schema)
}

func TestTransactionsLargerThanTheGatewayMemory(t *testing.T) {
	f := startSmallGatewayFixture(t, `CREATE TABLE documents (id int PRIMARY KEY, version int, body text);
		CREATE TABLE pages (id int PRIMARY KEY, document_id int REFERENCES documents)`)
	f.target.Run(f.formatCreate("all_tables"))
	f.runOnBoth("CREATE VIEW summaries AS SELECT id, version, md5(body) FROM documents")
	f.requireNoRestart(func() {
		f.source.Run("INSERT INTO documents SELECT i, 0, repeat(md5(i::text), 500) FROM generate_series(1, 3000) i")
		// These messages omit the unchanged bodies, so they are small.
		f.source.Run("UPDATE documents SET version = 1; UPDATE documents SET id = -id WHERE id % 7 = 0; DELETE FROM documents WHERE id % 3 = 0")
	}, "summaries")
}

func TestGeneratedChangesFollowTheStagedOnesOfTheirTransaction(t *testing.T) {
	f := startSmallGatewayFixture(t, itemsSchema+"; CREATE TABLE filler (body text)")
	f.source.Run("ALTER TABLE complete REPLICA IDENTITY FULL; ALTER TABLE indexed REPLICA IDENTITY USING INDEX indexed_id")
	f.target.Run(f.formatCreate("all_tables"))
	random := rand.New(rand.NewPCG(7, 8))
	var script strings.Builder
	for range 8 {
		for range 150 {
			fmt.Fprintf(&script, "BEGIN %s; EXCEPTION WHEN unique_violation THEN END;\n", generateChange(random))
		}
		// A new description of a table ends the merging of changes.
		script.WriteString("ALTER TABLE filler SET (fillfactor = 100); INSERT INTO filler SELECT repeat('x', 10000) FROM generate_series(1, 250);\n")
	}
	f.requireNoRestart(func() { f.source.Run("DO $$ BEGIN " + script.String() + " END $$") }, itemTables...)

	f.target.Run("INSERT INTO items VALUES (100, 0)")
	f.source.Run("INSERT INTO items VALUES (100, 1); INSERT INTO filler SELECT repeat('x', 10000) FROM generate_series(1, 500)")
	f.requireStop(`(id)=(100) already exists. Correct the rows or the constraints of table "items"`)
	f.target.RequireResult("SELECT count(*) FROM filler", "2000")
}
