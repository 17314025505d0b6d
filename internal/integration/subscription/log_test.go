package subscription_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/pgtest"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/subscription"
)

// followServer makes server the source.
func (f *fixture) followServer(server *pgtest.Server) {
	f.server, f.source = server, harness.Client{Conn: server.Connect(f.t), T: f.t}
	f.target.Run(fmt.Sprintf("ALTER SUBSCRIPTION follower CONNECTION '%s'", server.URL))
	f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
}

func TestServerThatLacksAppliedTransactionsStops(t *testing.T) {
	for message, isPromoted := range map[string]bool{"has left it at": true, "but the publisher's log does not": false} {
		t.Run(fmt.Sprint("promoted=", isPromoted), func(t *testing.T) {
			f := startFixture(t, cardsSchema)
			f.target.Run(f.formatCreate("all_tables"))
			f.requireEqualTables()
			original := f.server
			outdated := original.StartClone(t, isPromoted)
			f.followServer(original)
			f.source.Run("INSERT INTO cards VALUES (1, 1)")
			f.requireEqualTables("cards")
			// Its log passes the applied LSN.
			harness.Client{Conn: outdated.Connect(t), T: t}.Run("INSERT INTO cards VALUES (2, 2); SELECT pg_switch_wal(); INSERT INTO cards VALUES (3, 3)")
			f.followServer(outdated)
			f.requireStop(message)

			f.followServer(original.StartClone(t, isPromoted))
			f.source.Run("INSERT INTO cards VALUES (4, 4)")
			f.requireEqualTables("cards")
		})
	}
}

// The log of the restored disk has passed the applied LSN when the subscription connects.
func TestRestoredDiskWithALongerLogStops(t *testing.T) {
	const growLogSQL = "SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()"
	for name, test := range map[string]struct {
		isCopied                      bool
		lostSQL, restoredSQL, message string
	}{
		"new transaction":  {true, growLogSQL, "INSERT INTO cards VALUES (3, 3)", "have passed that position without it"},
		"lost transaction": {true, "INSERT INTO cards VALUES (2, 2)", growLogSQL, "but the publisher's log does not"},
		"lost copy":        {false, "INSERT INTO cards VALUES (2, 2)", growLogSQL, "a restored disk"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, cardsSchema)
			f.target.Run(fmt.Sprintf("%s WITH (enabled = %t)", f.formatCreate("all_tables"), test.isCopied))
			if test.isCopied {
				f.requireEqualTables()
				f.source.Run("INSERT INTO cards VALUES (1, 1)")
				f.requireEqualTables("cards")
			}
			f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
			restored := f.server.StartClone(t, false)
			f.source = harness.Client{Conn: f.server.Connect(t), T: t}
			f.source.Run(test.lostSQL)
			f.followServer(f.server)
			f.requireEqualTables("cards")
			// A gateway that crashes has not reported its last transactions.
			f.editRecord(func(stored *catalog.Subscription, _ catalog.SourceTables) {
				stored.Status.LastCommit = catalog.SourceCommit{}
			})
			for _, sql := range []string{test.restoredSQL, growLogSQL, growLogSQL} {
				harness.Client{Conn: restored.Connect(t), T: t}.Run(sql)
			}
			f.followServer(restored)
			message := f.waitUntilApplied()
			require.Contains(t, message, test.message)
			if test.isCopied {
				for _, sql := range []string{"DROP SUBSCRIPTION follower", "TRUNCATE cards", f.formatCreate("all_tables")} {
					f.target.Run(sql)
				}
			} else {
				f.copyAgain(message)
			}
			f.requireEqualTables("cards")
		})
	}
}

func TestSlotThatIsReplacedBeforeTheFirstStartStops(t *testing.T) {
	f := startFixture(t, cardsSchema)
	f.target.Run(f.formatCreate("all_tables") + " WITH (enabled = false, copy_data = false)")
	f.runWhileBehind("INSERT INTO cards VALUES (1, 1)", "SELECT pg_drop_replication_slot('follower'), pg_create_logical_replication_slot('follower', 'pgoutput')")
	f.requireStop(`but replication slot "follower" has those from`)
}

// PostgreSQL 15 cannot decode on a standby, so this test runs only the queries that depend on recovery.
func TestPositionsOfAStandbyCanBeRead(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	server.RestartAsStandby(t)
	source, err := subscription.Connect(t.Context(), &catalog.Subscription{Name: "follower", ConnectionString: server.URL}, false)
	require.NoError(t, err)
	defer source.Disconnect()
	digest, err := source.ReadRowDigest(t.Context(), subscription.DigestQueries{SourceSQL: "SELECT 0 AS hash"})
	require.NoError(t, err)
	harness.Client{Conn: source.Conn, T: t}.RequireResult("SELECT pg_last_wal_replay_lsn()", digest.Flushed.LSN.String())
	require.True(t, digest.IncludesTransaction(3, digest.Flushed.LSN-1))
	require.False(t, digest.IncludesTransaction(3, digest.Flushed.LSN))
}

func TestInvalidatedSlotStops(t *testing.T) {
	f := startFixture(t, cardsSchema)
	f.source.Run("ALTER SYSTEM SET max_slot_wal_keep_size = 0")
	f.source.Run("SELECT pg_reload_conf()")
	f.target.Run(f.formatCreate("all_tables") + " WITH (enabled = false)")
	f.WaitUntil("the slot is invalidated", func() bool {
		f.source.Run("INSERT INTO cards SELECT count(*) FROM cards; SELECT pg_switch_wal(); CHECKPOINT")
		return f.source.Run("SELECT wal_status FROM pg_replication_slots") == "lost"
	})
	f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
	f.requireStop(`has invalidated replication slot "follower"`, "create it again")
	f.target.Run("DROP SUBSCRIPTION follower")
	f.source.RequireResult("SELECT count(*) FROM pg_replication_slots", "0")
}

func TestSetPublicationKeepsThePendingChanges(t *testing.T) {
	f := startFixture(t, cardsSchema)
	f.source.Run("CREATE PUBLICATION first FOR TABLE cards; CREATE PUBLICATION second; CREATE PUBLICATION filtered FOR TABLE cards WHERE (id > 2)")
	f.target.Run(f.formatCreate("first"))
	f.requireEqualTables()
	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	f.source.Run("INSERT INTO cards VALUES (1, 1)")
	f.source.Run("ALTER PUBLICATION second ADD TABLE cards")
	f.target.Run("ALTER SUBSCRIPTION follower SET PUBLICATION second")
	f.source.Run("DROP PUBLICATION first; INSERT INTO cards VALUES (2, 2)")
	f.source.Run("CREATE PUBLICATION third FOR TABLE cards")
	f.target.Run("ALTER SUBSCRIPTION follower SET PUBLICATION third")
	f.runWhileBehind("ALTER PUBLICATION second DROP TABLE cards; INSERT INTO cards VALUES (3, 3)")
	f.requireEqualTables("cards")
	f.target.RequireError("ALTER SUBSCRIPTION follower SET PUBLICATION filtered", sqlerror.ObjectNotInPrerequisiteState)
}

func TestRefreshWithoutACopyKeepsThePendingChangesOfPartitions(t *testing.T) {
	f := startFixture(t, "CREATE TABLE events (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id); CREATE TABLE events_all PARTITION OF events DEFAULT")
	f.target.Run(f.formatCreate("all_tables"))
	f.requireEqualTables()
	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	f.source.Run("INSERT INTO events VALUES (1, 1)")
	f.source.Run("ALTER PUBLICATION all_tables SET (publish_via_partition_root); INSERT INTO events VALUES (2, 2)")
	f.target.Run("ALTER SUBSCRIPTION follower REFRESH PUBLICATION WITH (copy_data = false)")
	f.runWhileBehind("INSERT INTO events VALUES (3, 3)")
	f.requireEqualTables("events")
}
