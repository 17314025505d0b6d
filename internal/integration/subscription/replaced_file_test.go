package subscription_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

// startWithRoot subscribes to all tables, and to events through its root. events_1 is empty.
func startWithRoot(t *testing.T) *fixture {
	f := startFixture(t, administrationSchema)
	f.source.Run("ALTER PUBLICATION all_tables SET (publish_via_partition_root); INSERT INTO events VALUES (1, 1); INSERT INTO items VALUES (1, 1)")
	f.target.Run(f.formatCreate("all_tables"))
	f.requireEqualTables("events", "items")
	return f
}

// The catalog keeps only the last of several changes of a table's file. Autovacuum runs the same ANALYZE.
func TestOmittedChangeBeforeAnotherReplacementStops(t *testing.T) {
	const unloggedUpdate = "ALTER TABLE items SET UNLOGGED; UPDATE items SET amount = amount + 1; ALTER TABLE items SET LOGGED"
	f := startWithRoot(t)
	for _, test := range []struct {
		table      string
		statements []string
	}{
		{"events", []string{"TRUNCATE events_0", "ANALYZE events_0"}},
		{"events", []string{"INSERT INTO events VALUES (11, 1)", "TRUNCATE events_1", "INSERT INTO events VALUES (12, 1)", "VACUUM FULL events"}},
		{"events", []string{"TRUNCATE events_1", "INSERT INTO events VALUES (13, 1)", "ANALYZE events_1", "GRANT SELECT ON events_1 TO PUBLIC"}},
		{"items", []string{unloggedUpdate, "VACUUM FULL items"}},
		{"items", []string{"TRUNCATE items; INSERT INTO items VALUES (2, 2); " + unloggedUpdate}},
	} {
		f.runWhileBehind(test.statements...)
		require.Contains(t, f.waitUntilApplied(), test.table, "the subscription has not stopped after %q", test.statements)
		f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
		f.requireRepair(test.table, test.table)
	}
}

// The subscription applies later transactions before it can compare the table.
func TestTableCannotBeReadUntilItsComparisonSucceeds(t *testing.T) {
	f := startWithRoot(t)
	f.runWhileBehind("TRUNCATE events_0; INSERT INTO items VALUES (2, 2)", "ANALYZE events_0")
	f.target.Run("SET lock_timeout = 1")
	for range 2 {
		f.waitForResult("SELECT count(*) = 2 FROM items")
		f.target.RequireError("SELECT count(*) FROM events", sqlerror.ObjectNotInPrerequisiteState)
		f.requireStop("events")
		f.target.RequireError("SELECT count(*) FROM events_0", sqlerror.ObjectNotInPrerequisiteState)
		f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
	}
	f.target.Run("ALTER SUBSCRIPTION follower REFRESH PUBLICATION WITH (copy_data = false)")
	f.requireEqualTables()
	f.target.RequireResult("SELECT count(*) FROM events", "1")
}

func TestVacuumWithoutARemainingRowDoesNotStop(t *testing.T) {
	f := startWithRoot(t)
	f.runWhileBehind("VACUUM FULL events_1", "INSERT INTO events VALUES (11, 1)", "ANALYZE events_1", "VACUUM FULL items", "UPDATE items SET amount = 2")
	f.requireEqualTables("events", "items")
}

// A row from before the replacement is the proof, so rows that exist only here do not matter.
func TestVacuumWithARemainingRowComparesNothing(t *testing.T) {
	f := startWithRoot(t)
	f.target.Run("INSERT INTO items VALUES (2, 2); INSERT INTO events VALUES (2, 2)")
	f.runWhileBehind("VACUUM FULL items, events")
	require.Empty(t, f.waitUntilApplied())
}

// startItemWriters has two connections commit synchronously, and two asynchronously.
func (f *fixture) startItemWriters() (stop func()) {
	t := f.t
	var stops []func()
	for id := range 4 {
		connection := f.server.Connect(t)
		stops = append(stops, runInBackground(t, func(context.Context) {
			_, err := connection.Exec(context.Background(), fmt.Sprintf(
				"SET LOCAL synchronous_commit = %t; INSERT INTO items VALUES (%d, 0) ON CONFLICT (id) DO UPDATE SET amount = items.amount + 1", id%2 == 0, id))
			assert.NoError(t, err)
		}))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

func TestComparisonBesideConcurrentWritesDoesNotStop(t *testing.T) {
	f := startWithRoot(t)
	idle := harness.Client{Conn: f.server.Connect(t), T: t}
	idle.Run("BEGIN; INSERT INTO fees VALUES (1, 1)")
	stop := f.startItemWriters()
	f.requireNoRestart(func() {
		for range 3 {
			f.source.Run("TRUNCATE items")
			f.requireEqualTables()
		}
		stop()
		idle.Run("COMMIT")
	}, "items", "fees")
}

// The stream has the synchronous commits before they are visible, and the asynchronous ones only afterwards.
func TestComparisonOfASynchronousStandbyDoesNotStop(t *testing.T) {
	f := startWithRoot(t)
	f.source.Run("ALTER SYSTEM SET synchronous_standby_names = follower")
	f.source.Run("SELECT pg_reload_conf()")
	stop := f.startItemWriters()
	f.source.Run("SET synchronous_commit = local; TRUNCATE items")
	f.waitForResult("SELECT latest_end_time > '" + f.source.Run("SELECT now() + '4 s'") + "' OR state = 'stopped' FROM pg_stat_subscription, tessel.subscriptions")
	f.source.Run("ALTER SYSTEM RESET synchronous_standby_names")
	f.source.Run("SELECT pg_reload_conf()")
	stop()
	f.source.Run("INSERT INTO fees VALUES (1, 1)") // It flushes the asynchronous commits.
	f.requireEqualTables("items")
}

func TestComparisonAcceptsEachType(t *testing.T) {
	f := startFixture(t, `CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE samples (id int PRIMARY KEY, a bool, b numeric(6, 2), c float8, d float4, e char(4), f bytea, g date,
		h timestamptz, i timestamp, j interval, k uuid, l jsonb, m json, n text[], o mood, p time, q text)`)
	f.source.Run("ALTER TABLE samples ADD r bool, ADD s inet, ADD t char(4), ADD u numeric(6, 2)")
	f.target.Run("ALTER TABLE samples ADD r text, ADD s text, ADD t text, ADD u numeric, ADD extra int DEFAULT 1")
	f.target.Run(f.formatCreate("all_tables"))
	f.requireNoRestart(func() {
		f.source.Run(`TRUNCATE samples; INSERT INTO samples VALUES (0); INSERT INTO samples VALUES (1, true, 1.5, 1e-7 / 3, 0.1, 'a', '\x00ff', '2024-02-29', '2024-02-29 01:02:03.5+02',
			'infinity', '1 mon -2 days 00:00:01.5', gen_random_uuid(), '{"bb": 1.0, "a": [null]}', '{"a" :1}', '{a,NULL,"b c"}', 'calm', '01:02', 'é€', false, '10.0.0.1', 'b', 2)`)
	})
}

func TestTableCannotBeReadWhileItsRewriteIsPendingHere(t *testing.T) {
	const convertAmount = "ALTER TABLE entries ALTER amount TYPE numeric(12, 4) USING amount / 100"
	f := startFixture(t, plainEntries+"; CREATE TABLE markers (id int)")
	f.source.Run(firstEntry)
	f.target.Run(f.formatCreate("all_tables"))
	f.requireEqualTables("entries")
	f.runWhileBehind("INSERT INTO entries VALUES (2, 2, 2)", convertAmount, "INSERT INTO markers VALUES (1)")
	f.waitForResult("SELECT count(*) = 1 FROM markers")
	f.target.RequireError("SELECT * FROM entries", sqlerror.ObjectNotInPrerequisiteState)
	f.waitForResult("SELECT state = 'connecting' AND lag > '5 s' AND error LIKE '%rewritten table%entries%amount%' FROM tessel.subscriptions")
	f.target.Run(convertAmount)
	f.requireEqualTables("entries")
	f.target.RequireResult("SELECT error IS NULL FROM tessel.subscriptions", "t")
}
