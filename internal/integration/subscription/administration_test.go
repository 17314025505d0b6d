package subscription_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestGeneratedAdministration and TestGeneratedMigrations")
	seedCount = flag.Uint64("seeds", 3, "the number of their seeds")
)

// events is published through its root, and logs by its partitions. The tables of the schema "imports" are published by that.
const (
	administrationSchema = `CREATE TABLE items (id int PRIMARY KEY, amount int); CREATE TABLE fees (id int PRIMARY KEY, amount int);
		CREATE TABLE events (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id); CREATE TABLE logs (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
		CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (0) TO (10); CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (10) TO (100);
		CREATE TABLE logs_0 PARTITION OF logs FOR VALUES FROM (0) TO (100); CREATE SCHEMA imports; CREATE TABLE imports.lines (id int PRIMARY KEY, amount int);
		CREATE TABLE contracts (id int PRIMARY KEY, body text)`
	administrationPublications = `CREATE TABLE rates (id int PRIMARY KEY DEFERRABLE INITIALLY DEFERRED, amount int); ALTER TABLE rates REPLICA IDENTITY FULL;
		ALTER TABLE contracts ALTER body SET STORAGE EXTERNAL; CREATE PUBLICATION roots FOR TABLE events, contracts WHERE (id > 0) WITH (publish_via_partition_root);
		CREATE PUBLICATION leaves FOR TABLE logs, rates, fees, TABLES IN SCHEMA imports; CREATE PUBLICATION items_0 FOR TABLE items`
)

var writtenTables = []string{"items", "fees", "events", "logs", "rates", "imports.lines"}

// administration is a change of the source. In its statements, # stands for a new number from 1 on.
type administration struct {
	// onTarget precedes onSource, whose statements are separated by semicolons.
	onTarget, onSource string
	// gap is a part of the error that the change causes, or empty if the subscription must go on.
	gap string
}

const newRange = " FOR VALUES FROM (#00) TO (#99)"

var harmlessAdministration = []administration{
	{onSource: "TRUNCATE items"},
	{onSource: "TRUNCATE events, logs"},
	{onSource: "GRANT SELECT ON fees TO PUBLIC; ALTER TABLE fees ALTER amount SET DEFAULT #"},
	{onSource: "ALTER PUBLICATION leaves ADD TABLE items; ALTER PUBLICATION leaves DROP TABLE items"},
	{onSource: "CREATE TABLE unpublished_# AS SELECT 1; DROP TABLE unpublished_#"},
	{onTarget: "ALTER TABLE fees ADD note_# text", onSource: "ALTER TABLE fees ADD note_# text; UPDATE fees SET note_# = 'a'"},
	{onTarget: "ALTER TABLE fees ADD rate_# numeric(4, 2) DEFAULT 1.5", onSource: "ALTER TABLE fees ADD rate_# numeric(4, 2) DEFAULT 1.5"},
	{onTarget: "CREATE TABLE events_#0 PARTITION OF events" + newRange, onSource: "CREATE TABLE events_#0 PARTITION OF events" + newRange + "; INSERT INTO events VALUES (#01, 1)"},
	{onSource: "INSERT INTO rates SELECT id, -# FROM rates; DELETE FROM rates WHERE amount <> -#"},
}

var omittedAdministration = []administration{
	{onSource: "ALTER PUBLICATION leaves DROP TABLE fees; INSERT INTO fees VALUES (#00, 1); ALTER PUBLICATION leaves ADD TABLE fees", gap: `"fees"`},
	{onSource: "ALTER PUBLICATION roots SET (publish = 'delete'); INSERT INTO contracts VALUES (#00); ALTER PUBLICATION roots SET (publish = 'insert, update, delete, truncate')", gap: "altered its publication"},
	{onSource: "ALTER TABLE imports.lines SET SCHEMA public; INSERT INTO lines VALUES (#00, 1); ALTER TABLE lines SET SCHEMA imports", gap: `"lines"`},
	{onSource: "ALTER TABLE imports.lines SET UNLOGGED; INSERT INTO imports.lines VALUES (#00, 1); ALTER TABLE imports.lines SET LOGGED", gap: `"lines"`},
	{onSource: "INSERT INTO events VALUES (9, 1) ON CONFLICT DO NOTHING; TRUNCATE events_0", gap: `"events"`},
	{onSource: "ALTER TABLE events DETACH PARTITION events_1; INSERT INTO events_1 VALUES (20 + #, 1); ALTER TABLE events ATTACH PARTITION events_1 FOR VALUES FROM (10) TO (100)", gap: `"events"`},
	{
		onTarget: "CREATE TABLE events_#0 PARTITION OF events" + newRange, gap: `"events"`,
		onSource: "CREATE TABLE events_#0 (LIKE events); INSERT INTO events_#0 VALUES (#01, 1); ALTER TABLE events ATTACH PARTITION events_#0" + newRange,
	},
	{
		onTarget: "CREATE TABLE events_#0 PARTITION OF events" + newRange, gap: `"events"`,
		onSource: "CREATE TABLE events_#0 PARTITION OF events" + newRange + "; INSERT INTO events VALUES (#01, 1); DROP TABLE events_#0",
	},
	{
		onTarget: "CREATE TABLE logs_# PARTITION OF logs" + newRange, gap: "has added table",
		onSource: "CREATE TABLE logs_# (LIKE logs); INSERT INTO logs_# VALUES (#01, 1); ALTER TABLE logs ATTACH PARTITION logs_#" + newRange,
	},
	{onSource: "INSERT INTO fees VALUES (#00, 1); ALTER TABLE fees ALTER amount TYPE int USING amount + 1", gap: "rewritten it"},
	{onTarget: "ALTER TABLE fees ADD tax_# int", onSource: "INSERT INTO fees VALUES (#00, 1); ALTER TABLE fees ADD tax_# int DEFAULT 5", gap: "another value"},
	{onTarget: "ALTER TABLE fees ADD salt_# float8", onSource: "INSERT INTO fees VALUES (#00, 1); ALTER TABLE fees ADD salt_# float8 DEFAULT random()", gap: "rewritten it"},
	{onSource: "INSERT INTO contracts VALUES (-#, repeat('a', 5000)); UPDATE contracts SET id = # WHERE id = -#", gap: "REPLICA IDENTITY FULL"},
}

type administrationGenerator struct {
	*fixture
	random     *rand.Rand
	lastNumber int
}

func (g *administrationGenerator) generateWrites() (statements []string) {
	for range 1 + g.random.IntN(6) {
		table, id := writtenTables[g.random.IntN(len(writtenTables))], g.random.IntN(20)
		statements = append(statements, fmt.Sprintf([]string{
			"INSERT INTO %[1]s SELECT %[2]d, 0 WHERE NOT EXISTS (SELECT FROM %[1]s WHERE id = %[2]d)",
			"UPDATE %s SET amount = amount + 1 WHERE id <= %d",
			"DELETE FROM %s WHERE id = %d",
		}[g.random.IntN(3)], table, id))
	}
	return statements
}

// runAdministration runs change between writes, in transactions of random length.
func (g *administrationGenerator) runAdministration(change administration) {
	g.lastNumber++
	expand := strings.NewReplacer("#", fmt.Sprint(g.lastNumber)).Replace
	if change.onTarget != "" {
		g.target.Run(expand(change.onTarget))
	}
	statements := append(append(g.generateWrites(), strings.Split(expand(change.onSource), "; ")...), g.generateWrites()...)
	for len(statements) > 0 {
		count := 1 + g.random.IntN(len(statements))
		// The duplicates of a deferred key end with the next statement.
		transaction := strings.Join(statements[:count], "; ")
		if strings.Contains(statements[count-1], "rates SELECT id") {
			transaction, count = transaction+"; "+statements[count], count+1
		}
		g.t.Log(transaction)
		g.source.Run(transaction)
		statements = statements[count:]
	}
}

// replacePublication moves the table "items" to a new publication.
func (g *administrationGenerator) replacePublication(previousNumber int) {
	g.source.Run(fmt.Sprintf("CREATE PUBLICATION items_%d FOR TABLE items", previousNumber+1))
	g.target.Run(fmt.Sprintf("ALTER SUBSCRIPTION follower SET PUBLICATION roots, leaves, items_%d", previousNumber+1))
	g.source.Run(fmt.Sprintf("DROP PUBLICATION items_%d", previousNumber))
}

// skipChangesInSlot requires a stop after the slot has been advanced or replaced beside writes.
func (g *administrationGenerator) skipChangesInSlot() {
	g.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	g.WaitUntil("the slot is free", func() bool { return g.source.Run("SELECT bool_or(active) FROM pg_replication_slots") == "f" })
	g.runAdministration(administration{onSource: "INSERT INTO fees VALUES (#00, 1)"})
	g.source.Run([]string{
		"SELECT pg_replication_slot_advance('follower', pg_current_wal_flush_lsn())",
		"SELECT pg_drop_replication_slot('follower'), pg_create_logical_replication_slot('follower', 'pgoutput')",
	}[g.random.IntN(2)])
	g.target.Run("ALTER SUBSCRIPTION follower ENABLE")
	require.Contains(g.t, g.waitUntilApplied(), "slot")
}

func (g *administrationGenerator) requireEqual() {
	g.requireEqualTables(append(writtenTables, "contracts WHERE id > 0")...)
}

// Each seed runs a third of the changes that the stream omits, so any three consecutive seeds run all.
func TestGeneratedAdministration(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			g := &administrationGenerator{fixture: startFixture(t, administrationSchema), random: rand.New(rand.NewPCG(seed, 0))}
			g.target.Run("CREATE TABLE rates (id int PRIMARY KEY, amount int)")
			g.source.Run("DROP PUBLICATION all_tables; " + administrationPublications)
			for _, table := range writtenTables {
				g.source.Run("INSERT INTO " + table + " SELECT i, 0 FROM generate_series(0, 19) i")
			}
			g.target.Run(g.formatCreate("roots, leaves, items_0"))
			g.requireEqual()
			publicationNumber := 0
			for _, index := range g.random.Perm(len(omittedAdministration)) {
				if uint64(index)%3 != seed%3 {
					continue
				}
				for _, isHarmless := range []bool{true, false} {
					isBehind := g.random.IntN(2) == 0
					if t.Log("behind:", isBehind); isBehind {
						g.target.Run("ALTER SUBSCRIPTION follower DISABLE")
					}
					if !isHarmless {
						g.runAdministration(omittedAdministration[index])
					} else {
						for range 3 {
							g.runAdministration(harmlessAdministration[g.random.IntN(len(harmlessAdministration))])
						}
						if g.random.IntN(2) == 0 {
							g.replacePublication(publicationNumber)
							publicationNumber++
						}
					}
					if isBehind {
						g.target.Run("ALTER SUBSCRIPTION follower ENABLE")
					}
					if !isHarmless {
						g.requireStop()
						message := g.waitUntilApplied()
						require.Regexp(t, omittedAdministration[index].gap+"|no longer published", message)
						g.copyAgain(message)
					}
					g.requireEqual()
				}
			}
			g.skipChangesInSlot()
		})
	}
}

func TestMaintenanceAndEqualMigrationsDoNotStop(t *testing.T) {
	f := startFixture(t, administrationSchema)
	f.source.Run(`ALTER PUBLICATION all_tables SET (publish_via_partition_root); INSERT INTO items VALUES (1, 1), (2, 2); INSERT INTO events VALUES (1, 1), (11, 1)`)
	f.target.Run(f.formatCreate("all_tables"))
	f.requireNoRestart(func() {
		f.runOnBoth("CREATE TABLE empty (id int)")
		f.source.Run("VACUUM FULL items, fees, events, logs, empty")
		f.requireEqualTables()
		f.source.Run("UPDATE items SET amount = 3; INSERT INTO fees VALUES (1, 1)")
		f.source.Run("CLUSTER items USING items_pkey")
		f.requireEqualTables()
		f.runOnBoth("ALTER TABLE items ALTER amount TYPE bigint")
		f.source.Run("UPDATE items SET amount = 5000000000")
		f.requireEqualTables()
		f.target.Run("DROP TABLE events_0, fees")
		f.source.Run("INSERT INTO fees VALUES (2, 2); DROP TABLE events_0, fees")
	}, "items", "events")

	f.source.Run("DROP TABLE events_1")
	f.requireStop(`dropped its partition "events_1"`)
	f.target.Run("ALTER SUBSCRIPTION follower REFRESH PUBLICATION WITH (copy_data = false)")
	f.requireEqualTables("items")
	f.target.RequireResult("SELECT count(*) FROM events", "1")
}

func TestTableThatWasSeenUnloggedIsCopiedAgain(t *testing.T) {
	f := startFixture(t, cardsSchema)
	f.source.Run("INSERT INTO cards VALUES (1, 1)")
	f.target.Run(f.formatCreate("all_tables"))
	f.requireEqualTables()
	f.source.Run("ALTER TABLE cards SET UNLOGGED")
	f.requireStop("no longer published")
	f.source.Run("INSERT INTO cards VALUES (2, 2); ALTER TABLE cards SET LOGGED")
	f.source.Run("VACUUM FULL cards")
	f.requireRepair("no longer published", "cards")
}

// A table that a publication names cannot become unlogged, so its new file needs no proof.
func TestVacuumOfABusyTableDoesNotStop(t *testing.T) {
	f := startFixture(t, cardsSchema)
	f.source.Run("CREATE PUBLICATION ledger FOR TABLE cards; INSERT INTO cards VALUES (1, 1)")
	f.target.Run(f.formatCreate("ledger"))
	f.requireEqualTables()
	f.runWhileBehind("VACUUM FULL cards", "UPDATE cards SET amount = 2")
	f.requireEqualTables("cards")
}

func TestExchangedColumnNamesStop(t *testing.T) {
	const exchangeSQL = "ALTER TABLE entries RENAME debit TO spare; ALTER TABLE entries RENAME credit TO debit; ALTER TABLE entries RENAME spare TO credit"
	f := startFixture(t, "CREATE TABLE entries (id int PRIMARY KEY, debit int, credit int)")
	requireEqualColumns := func() {
		f.requireEqualTables()
		const query = "SELECT id, debit, credit FROM entries ORDER BY id"
		f.target.RequireResult(query, f.source.Run(query))
	}
	f.source.Run("INSERT INTO entries VALUES (1, 1, 0)")
	f.target.Run(f.formatCreate("all_tables"))
	requireEqualColumns()

	f.source.Run(exchangeSQL + "; INSERT INTO entries VALUES (2, 2, 0)")
	require.Contains(t, f.waitUntilApplied(), `the name "credit" for the column that is called "debit" here`)
	f.target.Run(exchangeSQL)
	f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
	requireEqualColumns()

	f.runWhileBehind(exchangeSQL, "INSERT INTO entries VALUES (3, 3, 0)", exchangeSQL)
	message := f.waitUntilApplied()
	require.Contains(t, message, "belong to other columns than here")
	f.copyAgain(message)
	requireEqualColumns()
}
