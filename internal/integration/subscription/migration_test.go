package subscription_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/sql/catalog"

	"tessel/internal/integration/harness"
)

func TestRefreshCopiesATruncatedTableInAnyState(t *testing.T) {
	f := startWithRoot(t)
	const refresh = "ALTER SUBSCRIPTION follower REFRESH PUBLICATION"
	f.target.Run("TRUNCATE items")
	f.target.Run(refresh)
	f.requireEqualTables("items")

	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	f.target.Run("TRUNCATE events")
	f.target.Run(refresh)
	f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
	f.requireEqualTables("events")

	// A table that was accepted while empty stays so until the next TRUNCATE.
	f.target.Run("TRUNCATE items, events")
	f.target.Run(refresh + " WITH (copy_data = false)")
	f.target.Run(refresh)
	f.requireEqualTables()
	f.target.RequireResult("SELECT (SELECT count(*) FROM items) + (SELECT count(*) FROM events)", "0")
	f.target.Run("TRUNCATE items, events")
	f.target.Run(refresh)
	f.requireEqualTables("items", "events")
}

func TestPendingInsertGetsTheMissingValueOfANewColumn(t *testing.T) {
	f := startWithRoot(t)
	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	f.source.Run("INSERT INTO items VALUES (2, 2), (3, 3); DELETE FROM items WHERE id = 3; INSERT INTO events VALUES (11, 1)")
	for _, table := range []string{"items", "events"} {
		for _, action := range []string{"ADD fee int DEFAULT 3", "ALTER fee DROP DEFAULT", "ADD tax int", "ALTER tax SET DEFAULT 4", `ADD tags text[] DEFAULT '{a,"b\\c"}'`} {
			f.runOnBoth("ALTER TABLE " + table + " " + action)
		}
		f.source.Run("INSERT INTO " + table + " VALUES (4, 4)")
	}
	f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
	f.requireEqualTables("items", "events")
}

func TestPartitionAdministrationDoesNotStop(t *testing.T) {
	f := startWithRoot(t)
	f.target.Run("CREATE TABLE events_2 PARTITION OF events FOR VALUES FROM (100) TO (200)")
	f.runWhileBehind("CREATE TABLE events_2 (LIKE events INCLUDING ALL); ALTER TABLE events ATTACH PARTITION events_2 FOR VALUES FROM (100) TO (200)", "INSERT INTO events VALUES (100, 1)")
	f.requireEqualTables("events")

	const createPartition = "CREATE TABLE events_3 PARTITION OF events FOR VALUES FROM (200) TO (300)"
	f.runOnBoth("ALTER TABLE events ALTER id SET DEFAULT 0, ALTER amount SET DEFAULT 0")
	f.target.Run(createPartition)
	f.source.Run(createPartition + "; INSERT INTO events VALUES (200, 1)")
	f.requireEqualTables("events")

	// The reader keeps the detachment pending.
	f.target.Run("DROP TABLE events_2")
	reader := harness.Client{Conn: f.server.Connect(t), T: t}
	reader.Run("BEGIN; SELECT count(*) FROM events")
	detacher, result := f.server.Connect(t), make(chan error, 1)
	go func() {
		_, err := detacher.Exec(t.Context(), "ALTER TABLE events DETACH PARTITION events_2 CONCURRENTLY")
		result <- err
	}()
	f.WaitUntil("the detachment is pending", func() bool { return f.source.Run("SELECT bool_or(inhdetachpending) FROM pg_inherits") == "t" })
	f.source.Run("ALTER TABLE fees ALTER amount SET DEFAULT 1; INSERT INTO events VALUES (2, 1)")
	f.requireEqualTables("events")
	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	reader.Run("COMMIT")
	require.NoError(t, <-result)
	f.runWhileBehind("DROP TABLE events_2", "TRUNCATE events", "GRANT SELECT ON events_0 TO PUBLIC")
	f.requireEqualTables("events")
}

func TestNewFileBesideAColumnChangeStopsOnlyIfRowsDiffer(t *testing.T) {
	f := startWithRoot(t)
	f.runWhileBehind("ALTER TABLE events ALTER amount SET NOT NULL", "VACUUM FULL events")
	f.requireEqualTables("events")
	f.target.Run("ALTER TABLE items ADD fee int DEFAULT 3")
	f.runWhileBehind("ALTER TABLE items ADD fee int DEFAULT 3", "VACUUM FULL items")
	f.requireEqualTables("items")
	f.target.Run("ALTER TABLE events ADD note text")
	f.source.Run("TRUNCATE events; ALTER TABLE events ADD note text")
	f.requireEqualTables("events")

	f.target.Run("ALTER TABLE items ADD tax int")
	f.runWhileBehind("ALTER TABLE items ADD tax int DEFAULT 5", "VACUUM FULL items")
	f.requireRepair("items", "items")
	f.runWhileBehind("ALTER TABLE items ALTER fee TYPE int USING fee * 100", "ALTER TABLE items ALTER fee SET NOT NULL")
	f.requireRepair("items", "items")
}

func TestRenamedEnumLabelStops(t *testing.T) {
	f := startFixture(t, "CREATE TYPE kind AS ENUM ('open'); CREATE TABLE accounts (id int PRIMARY KEY, kind kind)")
	f.source.Run("INSERT INTO accounts VALUES (1, 'open')")
	f.target.Run(f.formatCreate("all_tables"))
	f.requireEqualTables("accounts")
	f.runWhileBehind("ALTER TYPE kind RENAME VALUE 'open' TO 'active'")
	require.NotEmpty(t, f.waitUntilApplied(), "the subscription streams with the previous label")
	f.target.Run("ALTER TYPE kind RENAME VALUE 'open' TO 'active'")
	f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
	f.requireEqualTables("accounts")
	f.target.Run("ALTER TYPE kind RENAME VALUE 'active' TO 'valid'")
	f.source.Run("ALTER TYPE kind RENAME VALUE 'active' TO 'valid'; INSERT INTO accounts VALUES (2, 'valid')")
	f.requireEqualTables("accounts")
}

func TestRefreshCopiesATruncatedTableOfAnEarlierRelease(t *testing.T) {
	f := startFixture(t, "CREATE TABLE cards (id int PRIMARY KEY, amount int); CREATE TABLE declined (id int PRIMARY KEY); TRUNCATE declined")
	f.source.Run("INSERT INTO cards VALUES (1, 1); INSERT INTO declined VALUES (1)")
	f.target.Run(f.formatCreate("all_tables") + " WITH (copy_data = false)")
	f.editRecord(func(_ *catalog.Subscription, states catalog.SourceTables) { clear(states) })
	for _, sql := range []string{"ALTER SUBSCRIPTION follower ENABLE", "TRUNCATE cards", "ALTER SUBSCRIPTION follower REFRESH PUBLICATION"} {
		f.target.Run(sql)
	}
	f.requireEqualTables("cards")
	f.target.RequireResult("SELECT count(*) FROM declined", "0")
}
