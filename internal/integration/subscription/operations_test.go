package subscription_test

import (
	"context"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/pgtest"
	"tessel/internal/sqlerror"
)

const cardsSchema = "CREATE TABLE cards (id int PRIMARY KEY, amount numeric(6, 2))"

func TestConflictOrChangedSchemaStopsUntilItsRemedy(t *testing.T) {
	f := startFixture(t, cardsSchema)
	f.source.Run("INSERT INTO cards VALUES (1, 1)")
	f.target.Run("INSERT INTO cards VALUES (9, 9)")
	f.target.Run(f.formatCreate("all_tables"))
	f.requireStop(`"cards" has rows before its copy`)
	f.target.Run("TRUNCATE cards")
	f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
	f.requireEqualTables("cards")
	for _, c := range []struct{ onTarget, onSource, message, remedy string }{
		{"INSERT INTO cards VALUES (2, 0)", "INSERT INTO cards VALUES (2, 2)", `(id)=(2) already exists. Correct the rows or the constraints of table "cards"`, "DELETE FROM cards WHERE id = 2"},
		{"DELETE FROM cards WHERE id = 1", "UPDATE cards SET amount = 5 WHERE id = 1", `(id)=(1) of table "public"."cards", which has 0 such rows`, "INSERT INTO cards VALUES (1, 1)"},
		{"ALTER TABLE cards ADD CONSTRAINT low CHECK (amount < 9)", "UPDATE cards SET amount = 9", `"low"`, "ALTER TABLE cards DROP CONSTRAINT low"},
		{"SELECT", "ALTER TABLE cards RENAME amount TO total; INSERT INTO cards VALUES (3, 3)", `"cards" lacks the published column "total"`, "ALTER TABLE cards RENAME amount TO total"},
		{"ALTER TABLE cards ADD fee numeric(6, 2)", "ALTER TABLE cards ADD fee numeric(8, 4); INSERT INTO cards VALUES (4, 4, 0.0001)",
			"numeric(6,2) here, and numeric(8,4) on the publisher", "ALTER TABLE cards DROP fee, ADD fee numeric(8, 4)"},
	} {
		f.target.Run(c.onTarget)
		f.source.Run(c.onSource)
		f.requireStop(c.message, "ENABLE")
		f.target.Run(c.remedy)
		f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
		f.requireEqualTables("cards")
	}

	f.runOnBoth("CREATE TABLE fees (id int PRIMARY KEY, amount int)")
	f.source.Run("INSERT INTO fees VALUES (1, 1); INSERT INTO cards VALUES (5, 5)")
	f.requireStop(`has added table "public"."fees"`, "REFRESH PUBLICATION")
	f.target.Run("ALTER SUBSCRIPTION follower REFRESH PUBLICATION")
	f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
	f.source.Run("UPDATE fees SET amount = 2")
	f.requireEqualTables("cards", "fees")

	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	f.source.Run("INSERT INTO cards VALUES (6, 6)")
	f.WaitUntil("the slot is advanced past a change", func() bool {
		_, err := f.source.Exec(t.Context(), "SELECT pg_replication_slot_advance('follower', pg_current_wal_flush_lsn())")
		return err == nil
	})
	f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
	f.requireStop(`but replication slot "follower" has those from`)
}

func TestStatementsRefuseBadInputAndLeaveNoSlot(t *testing.T) {
	f := startFixture(t, cardsSchema)
	create := f.formatCreate("all_tables")
	for sql, expected := range map[string]sqlerror.Code{
		f.formatCreate("missing"):                                                   sqlerror.UndefinedObject,
		create + " WITH (binary = true)":                                            sqlerror.FeatureNotSupported,
		create + " WITH (copy_data = 'perhaps')":                                    sqlerror.SyntaxError,
		create + " WITH (slot_name = NONE)":                                         sqlerror.SyntaxError,
		create + " WITH (slot_name = 'Not valid')":                                  "42602",
		"SELECT 1; " + create:                                                       sqlerror.ActiveSQLTransaction,
		"ALTER SUBSCRIPTION follower ENABLE":                                        sqlerror.UndefinedObject,
		"DROP SUBSCRIPTION follower":                                                sqlerror.UndefinedObject,
		"CREATE SUBSCRIPTION follower CONNECTION 'password' PUBLICATION all_tables": sqlerror.SyntaxError,
	} {
		f.target.RequireError(sql, expected)
	}
	f.source.Run("CREATE TABLE fees (id int)")
	f.target.RequireError(create, sqlerror.UndefinedTable)
	f.source.RequireResult("DROP TABLE fees; SELECT count(*) FROM pg_replication_slots", "0")

	f.target.Run(create + " WITH (run_as_owner = true)") // pg_dump 16 and later write it.
	f.target.RequireError(create, sqlerror.DuplicateObject)
	f.requireEqualTables("cards")
	f.target.RequireError("ALTER SUBSCRIPTION follower SET (slot_name = NONE)", sqlerror.ObjectNotInPrerequisiteState)
	f.target.Run("DROP SUBSCRIPTION follower")
	f.target.RequireResult("DROP SUBSCRIPTION IF EXISTS follower", "DROP SUBSCRIPTION")
	f.source.RequireResult("SELECT count(*) FROM pg_replication_slots WHERE NOT temporary", "0")
}

func TestOrdinaryRoleSeesTheLagButNoPassword(t *testing.T) {
	f := startFixture(t, cardsSchema)
	f.target.Run("CREATE ROLE analyst LOGIN")
	f.target.Run(f.formatCreate("all_tables"))
	analyst := harness.Client{Conn: harness.ConnectAs(t, f.Cluster, "gateway-1", "analyst"), T: t}
	f.waitForResult("SELECT lag IS NOT NULL FROM tessel.subscriptions")
	analyst.RequireResult("SELECT subname, latest_end_lsn IS NOT NULL FROM pg_stat_subscription", "follower|t")
	for _, view := range []string{"pg_subscription", "pg_stat_subscription", "tessel.subscriptions", "pg_stat_activity"} {
		require.NotContains(t, analyst.Run("SELECT * FROM "+view), password)
	}
	analyst.RequireError("ALTER SUBSCRIPTION follower DISABLE", sqlerror.InsufficientPrivilege)
}

// The source's LSN never stands still, and no published transaction has a commit time.
func TestAppliedTimeAdvancesBesideUnpublishedWrites(t *testing.T) {
	f := startFixture(t, cardsSchema)
	f.source.Run("CREATE PUBLICATION only_cards FOR TABLE cards; CREATE TABLE events (id int)")
	connection := f.server.Connect(t)
	runInBackground(t, func(context.Context) {
		_, err := connection.Exec(context.Background(), "INSERT INTO events VALUES (1)")
		assert.NoError(t, err)
	})
	f.target.Run(f.formatCreate("only_cards"))
	f.waitForResult("SELECT latest_end_time > '" + f.source.Run("SELECT now()") + "' FROM pg_stat_subscription")
}

func TestAppliedTimeStaysBeforeTheBacklogAfterAReconnection(t *testing.T) {
	f := startFixture(t, cardsSchema)
	f.source.Run("CREATE PUBLICATION only_cards FOR TABLE cards; CREATE TABLE events (id int); INSERT INTO cards VALUES (1, 1)")
	f.target.Run(f.formatCreate("only_cards"))
	f.requireEqualTables("cards")
	// The open transaction holds back restart_lsn, so a new sender reads for a while before it sends a change.
	harness.Client{Conn: f.server.Connect(t), T: t}.Run("BEGIN; INSERT INTO events SELECT generate_series(1, 300000)")
	f.source.Run("INSERT INTO events VALUES (0)")
	f.requireEqualTables()
	blocker := harness.Client{Conn: f.Connect("gateway-1"), T: t}
	blocker.Run("BEGIN; SELECT FROM cards FOR UPDATE")
	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	f.source.Run("UPDATE cards SET amount = 2")
	commitTime := f.source.Run("SELECT now()")
	f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
	f.waitForResult("SELECT count(*) = 1 FROM tessel.locks WHERE cardinality(waiting_pids) > 0")
	f.waitForResult("SELECT last_msg_receipt_time > '" + f.target.Run("SELECT now()") + "' FROM pg_stat_subscription")
	f.target.RequireResult("SELECT coalesce(latest_end_time < '"+commitTime+"', true) FROM pg_stat_subscription", "t")
	blocker.Run("ROLLBACK")
	f.waitForResult("SELECT latest_end_time > '" + f.source.Run("SELECT now()") + "' FROM pg_stat_subscription")
}

func TestSchemaOfATunedPublisherLoads(t *testing.T) {
	f := startFixture(t, "SELECT")
	f.source.Run(`CREATE TABLE notes (id int PRIMARY KEY, body text COMPRESSION pglz) WITH (autovacuum_vacuum_scale_factor = 0.01, toast.autovacuum_enabled = false);
		CREATE INDEX notes_body ON notes (body) WITH (deduplicate_items = off); INSERT INTO notes VALUES (1, 'a');
		ALTER TABLE notes ALTER body SET STORAGE EXTERNAL, ALTER body SET STATISTICS 1000, ALTER id SET (n_distinct = -1), CLUSTER ON notes_pkey`)
	load := exec.CommandContext(t.Context(), "bash", "-c", `set -o pipefail; "$1" "$2" --schema-only --no-publications --no-owner | "$3" "$4" -X -v ON_ERROR_STOP=1`, "load",
		pgtest.FindProgram(t, "pg_dump"), f.server.URL, pgtest.FindProgram(t, "psql"), f.ServeOnLoopback("gateway-1"))
	output, err := load.CombinedOutput()
	require.NoError(t, err, "%s", output)
	f.target.Run("SET transaction_timeout = 0") // The dumps of PostgreSQL 17 and later have it.
	f.target.Run("ALTER TABLE notes SET (autovacuum_enabled = false), RESET (fillfactor)")
	f.target.RequireError("ALTER TABLE notes ALTER missing SET STATISTICS 10", sqlerror.UndefinedColumn)
	f.target.Run(f.formatCreate("all_tables"))
	f.requireEqualTables("notes")
}

func TestDumpHasTheSubscriptionWithoutItsConnection(t *testing.T) {
	f := startFixture(t, cardsSchema)
	f.target.Run(f.formatCreate("all_tables"))
	dump, err := exec.CommandContext(t.Context(), pgtest.FindProgram(t, "pg_dump"), "--schema-only", f.ServeOnLoopback("gateway-1")).CombinedOutput()
	require.NoError(t, err, "%s", dump)
	f.target.Run("DROP SUBSCRIPTION follower")
	for line := range strings.Lines(string(dump)) {
		if strings.HasPrefix(line, "CREATE SUBSCRIPTION") || strings.HasPrefix(line, "ALTER SUBSCRIPTION") {
			f.target.Run(line)
		}
	}
	f.target.RequireResult("SELECT subname, subenabled, subslotname, subpublications FROM pg_subscription", "follower|f|follower|{all_tables}")
}
