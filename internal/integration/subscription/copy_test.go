package subscription_test

import (
	"context"
	"fmt"
	"regexp"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// startBlockedCopy returns once all eight writers wait in the tables queue_1 to queue_8, whose copy precedes that of the tables of schema.
func startBlockedCopy(t *testing.T, schema, sourceSQL string) (f *fixture, unblock func()) {
	var queues, inserts string
	for _, number := range "12345678" {
		queues += "CREATE TABLE queue_" + string(number) + " (id int PRIMARY KEY);"
		inserts += "INSERT INTO queue_" + string(number) + " VALUES (1);"
	}
	f = startFixtureWith(t, testcluster.Options{MetaCount: 1, GatewayCount: 2, BackupVolume: vfs.NewMem()}, queues+schema)
	f.source.Run(inserts + sourceSQL)
	blocker := harness.Client{Conn: f.Connect("gateway-1"), T: t}
	blocker.Run("BEGIN;" + inserts)
	f.target.Run(f.formatCreate("all_tables"))
	f.WaitUntil("all writers have begun", func() bool {
		return f.source.Run("SELECT count(*) >= 8 FROM pg_stat_activity WHERE query LIKE 'COPY%queue%'") == "t"
	})
	return f, func() { _ = blocker.Close(t.Context()) } // Its gateway may have ended the connection.
}

func TestCopyOutlastsARewriteOnTheSource(t *testing.T) {
	for name, sql := range map[string]string{"vacuum": "VACUUM FULL entries", "truncate": "TRUNCATE entries", "alter": "ALTER TABLE entries ALTER id TYPE int USING id + 0"} {
		t.Run(name, func(t *testing.T) {
			f, unblock := startBlockedCopy(t, "CREATE TABLE entries (id int PRIMARY KEY, memo text)",
				`ALTER TABLE entries SET (fillfactor = 10); INSERT INTO entries SELECT i, repeat('x', 400) FROM generate_series(1, 1500) i`)
			connection, isDone := f.server.Connect(t), make(chan error, 1)
			go func() {
				_, err := connection.Exec(context.Background(), sql)
				isDone <- err
			}()
			f.WaitUntil("the statement waits or has ended", func() bool {
				return len(isDone) > 0 || f.source.Run("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted") == "t"
			})
			assert.Empty(t, isDone, "the copy has not locked the table")
			unblock()
			require.NoError(t, <-isDone)
			if name == "alter" {
				f.requireRepair(`rewritten it with a change of column "id"`, "entries")
			}
			f.requireEqualTables("entries")
		})
	}
}

func TestSlotThatIsReplacedDuringTheCopyStops(t *testing.T) {
	f, unblock := startBlockedCopy(t, cardsSchema, "")
	f.source.Run("INSERT INTO cards VALUES (1, 1)")
	f.source.Run("SELECT pg_drop_replication_slot('follower'), pg_create_logical_replication_slot('follower', 'pgoutput')")
	unblock()
	f.requireStop(`but replication slot "follower" has those from`)
}

func TestIncompleteCopyCannotBeRead(t *testing.T) {
	f, unblock := startBlockedCopy(t, cardsSchema+"; CREATE VIEW all_cards AS SELECT * FROM cards; CREATE TABLE unused (id int)", "INSERT INTO cards VALUES (1, 1)")
	f.target.Run("SET lock_timeout = 1")
	for _, sql := range []string{"SELECT count(*) FROM all_cards", "COPY cards TO STDOUT", "UPDATE cards SET amount = 0 WHERE id = 1", "INSERT INTO unused SELECT id FROM cards"} {
		f.target.RequireError(sql, sqlerror.ObjectNotInPrerequisiteState)
	}
	f.target.RequireResult("RESET lock_timeout; SELECT count(*) FROM unused", "0")
	unblock()
	f.requireEqualTables("cards")
}

func TestBackupNamesTheIncompleteCopies(t *testing.T) {
	f, unblock := startBlockedCopy(t, "CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE events_all PARTITION OF events DEFAULT",
		"ALTER PUBLICATION all_tables SET (publish_via_partition_root); INSERT INTO events VALUES (1)")
	callProcedure := func(name, location, options string) string {
		return harness.Fixture{Cluster: f.Cluster, First: f.target}.CollectNotices(
			fmt.Sprintf("CALL tessel.%s('/backups/%s', '', '', ''%s)", name, location, options), sqlerror.SuccessfulCompletion)
	}
	require.Regexp(t, "copying them: queue_1, .*, events\n", callProcedure("create_backup", "single", ""))
	require.Contains(t, callProcedure("restore_backup", "single", ", tables => 'events_all', into_schema => 'past'"), "copying them: past.events_all\n")
	f.target.Run("SET lock_timeout = 1")
	f.target.RequireError("SELECT * FROM past.events_all", sqlerror.ObjectNotInPrerequisiteState)
	f.target.Run(regexp.MustCompile(`DROP SUBSCRIPTION \w+`).FindString(f.target.Run("SELECT error FROM tessel.subscriptions WHERE state = 'stopped'")))
	f.target.RequireResult("RESET lock_timeout; SELECT count(*) FROM past.events_all", "0")
	callProcedure("start_continuous_backup", "log", "")
	formatPresent := func() string { return ", to_time => '" + f.target.Run("SELECT now()") + "'" }
	duringCopy := formatPresent()
	unblock()
	f.requireEqualTables()
	require.NotContains(t, callProcedure("check_backup", "log", formatPresent()), "incomplete")
	require.Contains(t, callProcedure("check_backup", "log", duringCopy), "copying them: queue_1")
}

func TestRefreshedTableCannotBeReadBeforeTheOthersReachIt(t *testing.T) {
	f := startFixture(t, cardsSchema+"; CREATE TABLE fees (id int PRIMARY KEY, amount int)")
	f.source.Run("INSERT INTO cards VALUES (1, 0); CREATE PUBLICATION ledger FOR TABLE cards")
	f.target.Run(f.formatCreate("ledger"))
	f.requireEqualTables("cards")
	blocker := harness.Client{Conn: f.Connect("gateway-1"), T: t}
	blocker.Run("BEGIN; SELECT FROM cards WHERE id = 1 FOR UPDATE")
	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	f.source.Run("UPDATE cards SET amount = -5; INSERT INTO fees VALUES (1, 5); ALTER PUBLICATION ledger ADD TABLE fees")
	f.target.Run("ALTER SUBSCRIPTION follower REFRESH PUBLICATION")
	f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
	f.waitForResult("SELECT count(*) = 1 FROM tessel.locks WHERE cardinality(waiting_pids) > 0")
	f.target.Run("SET lock_timeout = 1")
	const totalSQL = "SELECT (SELECT sum(amount) FROM cards) + (SELECT sum(amount) FROM fees)"
	f.target.RequireError(totalSQL, sqlerror.ObjectNotInPrerequisiteState)
	f.target.RequireResult("RESET lock_timeout; SELECT amount FROM cards", "0.00")
	blocker.Run("ROLLBACK")
	f.requireEqualTables("cards", "fees")
	f.target.RequireResult(totalSQL, "0.00")
}

func TestRefreshCopiesATruncatedTableWithoutAStop(t *testing.T) {
	f := startFixture(t, cardsSchema)
	f.source.Run("INSERT INTO cards VALUES (1, 1)")
	f.target.Run(f.formatCreate("all_tables"))
	f.requireEqualTables("cards")
	for _, state := range []string{"ENABLE", "DISABLE"} {
		for _, sql := range []string{"ALTER SUBSCRIPTION follower " + state, "TRUNCATE cards", "ALTER SUBSCRIPTION follower REFRESH PUBLICATION", "ALTER SUBSCRIPTION follower ENABLE"} {
			f.target.Run(sql)
		}
		f.requireEqualTables("cards")
	}
}

func TestTableThatAppearsBeforeTheCopyStops(t *testing.T) {
	f := startFixture(t, cardsSchema)
	f.target.Run(f.formatCreate("all_tables") + " WITH (enabled = false)")
	f.runOnBoth("CREATE TABLE fees (id int PRIMARY KEY, amount int)")
	f.runWhileBehind("INSERT INTO fees VALUES (1, 1)")
	f.requireRepair(`has added table "public"."fees"`, "fees")
}

// The former gateway keeps its connections, and with them the temporary slot.
func TestCopyOfAnIsolatedGatewayIsEnded(t *testing.T) {
	f, unblock := startBlockedCopy(t, cardsSchema, "INSERT INTO cards VALUES (1, 1)")
	slotName := f.source.Run("SELECT slot_name FROM pg_replication_slots WHERE temporary")
	isolated := f.target.Run("SELECT gateway FROM tessel.subscriptions")
	f.Isolate(isolated)
	f.WaitUntil("the slot is dropped", func() bool {
		return f.source.Run("SELECT count(*) FROM pg_replication_slots WHERE slot_name = '"+slotName+"'") == "0"
	})
	f.Network.Heal()
	unblock()
	f.target = harness.Client{Conn: f.Connect(map[string]string{"gateway-1": "gateway-2", "gateway-2": "gateway-1"}[isolated]), T: t}
	f.requireEqualTables("cards")
}
