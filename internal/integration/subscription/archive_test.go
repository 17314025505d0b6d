package subscription_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
)

const widenFee = "ALTER TABLE entries ALTER fee TYPE bigint"

// startArchive returns a subscription to actions, which keeps the row with the ID 1 that purgeSQL has removed from the source.
func startArchive(t *testing.T, actions, purgeSQL string) *fixture {
	f := startFixture(t, plainEntries)
	f.source.Run(firstEntry + "; CREATE PUBLICATION ledger FOR TABLE entries WITH (publish = '" + actions + "')")
	f.target.Run(f.formatCreate("ledger"))
	f.requireEqualTables("entries")
	f.source.Run(purgeSQL + "; INSERT INTO entries VALUES (2, 2, 2)")
	require.Empty(t, f.waitUntilApplied())
	return f
}

// migrate runs sql on both sides while the subscription is disabled, and returns the result of waitUntilApplied.
func (f *fixture) migrate(sql string) (stopMessage string) {
	f.t.Helper()
	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	f.runOnBoth(sql)
	f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
	f.source.Run("SELECT pg_logical_emit_message(true, '', '')")
	return f.waitUntilApplied()
}

func TestArchiveStreamsAfterMigrationsAndStopsAfterAConversion(t *testing.T) {
	for actions, purgeSQL := range map[string]string{"insert, update": "DELETE FROM entries", "insert, update, delete": "TRUNCATE entries"} {
		t.Run(actions, func(t *testing.T) {
			f := startArchive(t, actions, purgeSQL)
			for _, sql := range []string{widenFee, "ALTER TABLE entries DROP amount; ALTER TABLE entries ADD amount int"} {
				require.Empty(t, f.migrate(sql), sql)
				f.target.RequireResult("SELECT sum(fee) FROM entries", "3")
			}
			f.runWhileBehind("ALTER TABLE entries ALTER fee TYPE int USING fee * 100", widenFee)
			f.requireStop("may differ", "rows that exist only here")
			require.NotRegexp(t, copyHintPattern, f.waitUntilApplied())
			f.target.Run("ALTER SUBSCRIPTION follower REFRESH PUBLICATION WITH (copy_data = false)")
			require.Empty(t, f.waitUntilApplied())
			f.target.RequireResult("SELECT sum(fee) FROM entries", "3")
		})
	}
}

func TestWideningAfterAnUnpublishedUpdateDoesNotStop(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1354", differentRows) {
		return
	}
	f := startArchive(t, "insert", "UPDATE entries SET fee = 5")
	require.Empty(t, f.migrate(widenFee))
}

func TestRestartOfThePublisherDoesNotStopAnArchive(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1396", differentRows) {
		return
	}
	f := startArchive(t, "insert, update", "DELETE FROM entries")
	f.target.Run("ALTER SUBSCRIPTION follower REFRESH PUBLICATION")
	f.source.Run("SELECT pg_logical_emit_message(true, '', '')")
	require.Empty(t, f.waitUntilApplied())
	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	f.followServer(f.server.StartClone(t, false))
	require.Empty(t, f.waitUntilApplied())
}

func TestConversionStopsAPublicationOfInserts(t *testing.T) {
	f := startArchive(t, "insert", "DELETE FROM entries")
	f.target.Run(widenFee)
	f.source.Run(widenFee + " USING fee * 100")
	f.requireStop(differentRows)
}

func TestWideningAfterAnUnpublishedInsertDoesNotStop(t *testing.T) {
	f := startArchive(t, "update, delete, truncate", "UPDATE entries SET fee = 5")
	require.Empty(t, f.migrate(widenFee))
	f.target.Run("ALTER TABLE entries ALTER id TYPE bigint")
	f.source.Run("ALTER TABLE entries ALTER id TYPE bigint USING id + 1")
	f.requireStop(differentRows)
}

// The publisher's hashes take two fetches.
func TestEachRowOfALargeArchiveIsCompared(t *testing.T) {
	f := startFixture(t, plainEntries)
	f.source.Run("INSERT INTO entries SELECT i, i, i FROM generate_series(1, 66000) i; CREATE PUBLICATION ledger FOR TABLE entries WITH (publish = 'insert, update')")
	f.target.Run(f.formatCreate("ledger"))
	require.Empty(t, f.waitUntilApplied())
	f.source.Run("DELETE FROM entries WHERE id <= 100")
	require.Empty(t, f.migrate(widenFee))
	f.target.Run("ALTER TABLE entries ALTER amount TYPE numeric")
	f.source.Run("ALTER TABLE entries ALTER amount TYPE numeric USING amount + (id = 4321)::int")
	f.requireStop(differentRows)
}

func TestPendingChangeIsWidenedButNotConverted(t *testing.T) {
	const widenAmount, refresh = "ALTER TABLE entries ALTER amount TYPE numeric(18, 2)", "REFRESH PUBLICATION WITH (copy_data = false)"
	const convertFee, pending = widenFee + " USING fee * 100", "in a pending change"
	runMigrations(t, plainEntries, firstEntry, []migration{
		{name: "widening", publication: namedEntries, steps: []string{"DISABLE", insertSecond, "both: " + widenFee, "ENABLE"}},
		{name: "limit of an archive", publication: namedEntries + withoutTruncations,
			steps: []string{"DISABLE", insertSecond, "both: " + widenFee + "; " + widenAmount, "ENABLE"}},
		{name: "conversion on the publisher", publication: namedEntries, gap: differentRows,
			steps: []string{"DISABLE", insertSecond, "source: " + convertFee, "target: " + widenFee, "ENABLE"}},
		{name: "conversion", publication: namedEntries, gap: pending, steps: []string{"DISABLE", insertSecond, "both: " + convertFee, "ENABLE"}},
		{name: "accepted conversion", publication: namedEntries, gap: pending, steps: []string{"DISABLE", insertSecond, "both: " + convertFee, refresh, "ENABLE"}},
		{name: "accepted conversion to a type without a limit", publication: namedEntries, gap: pending,
			steps: []string{"DISABLE", insertSecond, "both: ALTER TABLE entries ALTER amount TYPE numeric USING amount * 100", refresh, "ENABLE"}},
		{name: "accepted widening", publication: namedEntries, steps: []string{"DISABLE", insertSecond, "both: " + widenAmount, refresh, "ENABLE"}},
		{name: "cast under another name", publication: namedEntries, steps: []string{"DISABLE", insertSecond, "both: " + widenFee + " USING fee::int8", "ENABLE"}},
		{name: "cast of an archive through text", publication: namedEntries + withoutTruncations,
			steps: []string{"DISABLE", insertSecond, "both: " + widenFee + " USING fee::text::bigint", "ENABLE"}},
	})
}

func TestRevertedConversionLetsAnArchiveApplyItsPendingChange(t *testing.T) {
	const convertAmount = "ALTER TABLE entries ALTER amount TYPE numeric USING amount * 100"
	f := startArchive(t, "insert, update", "DELETE FROM entries")
	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	f.source.Run("INSERT INTO entries VALUES (3, 3, 3); DELETE FROM entries WHERE id = 3")
	require.Contains(t, f.migrate(convertAmount), "back to the type numeric(10,2)")
	f.target.Run("ALTER TABLE entries ALTER amount TYPE numeric(10, 2) USING amount / 100")
	f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
	f.waitForResult(fmt.Sprintf("SELECT applied_lsn::pg_lsn >= '%s' FROM tessel.subscriptions", f.source.Run("SELECT pg_current_wal_flush_lsn()")))
	f.waitForResult("SELECT error LIKE '%rewritten table%' FROM tessel.subscriptions")
	f.target.Run(convertAmount)
	f.source.Run("INSERT INTO entries VALUES (4, 400, 4)")
	require.Empty(t, f.waitUntilApplied())
	f.target.RequireResult("SELECT sum(amount)::int FROM entries", "1000")
}

func TestArchiveStopsAfterAnUnloggedPeriod(t *testing.T) {
	f := startFixture(t, plainEntries)
	const insert = "INSERT INTO entries VALUES (3, 3, 3)"
	for _, c := range []struct{ actions, unloggedSQL string }{
		{"insert, update", insert}, {"insert, update, delete", insert}, {"insert, truncate", insert}, {"insert, update, delete", "DELETE FROM entries WHERE id = 2"},
	} {
		f.source.Run(fmt.Sprintf("%s; INSERT INTO entries VALUES (2, 2, 2); ALTER PUBLICATION all_tables SET (publish = '%s')", firstEntry, c.actions))
		f.target.Run(f.formatCreate("all_tables"))
		f.requireEqualTables("entries")
		f.source.Run("ALTER TABLE entries SET UNLOGGED;" + c.unloggedSQL + "; ALTER TABLE entries SET LOGGED")
		f.requireStop(differentRows)
		f.target.Run("DROP SUBSCRIPTION follower")
		f.runOnBoth("TRUNCATE entries")
	}
}

func TestArchiveNoticesADeleteOfAllRowsInAnUnloggedPeriod(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1512", "the subscription streams on with a deleted row") {
		return
	}
	f := startFixture(t, plainEntries)
	f.source.Run(firstEntry + "; ALTER PUBLICATION all_tables SET (publish = 'insert, update, delete')")
	f.target.Run(f.formatCreate("all_tables"))
	f.requireEqualTables("entries")
	f.source.Run("ALTER TABLE entries SET UNLOGGED; DELETE FROM entries; ALTER TABLE entries SET LOGGED")
	if f.waitUntilApplied() == "" {
		require.Equal(t, "0", f.target.Run("SELECT count(*) FROM entries"), "the subscription streams on with a deleted row")
	}
}

func requirePurgeDoesNotStop(t *testing.T, actions, purgeSQL string) {
	f := startFixture(t, plainEntries)
	f.source.Run(fmt.Sprintf("%s; ALTER PUBLICATION all_tables SET (publish = '%s')", firstEntry, actions))
	f.target.Run(f.formatCreate("all_tables"))
	f.requireEqualTables("entries")
	f.runWhileBehind(purgeSQL+" entries; INSERT INTO entries VALUES (2, 2, 2); UPDATE entries SET fee = 5", "VACUUM FULL entries")
	require.Empty(t, f.waitUntilApplied(), "the purge has stopped the subscription")
}

func TestPurgeDoesNotStopAnArchiveWithoutRemovals(t *testing.T) {
	requirePurgeDoesNotStop(t, "insert, update", "DELETE FROM")
}

func TestPurgeDoesNotStopAnArchiveWithDeletes(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1393", "the purge has stopped the subscription") {
		return
	}
	requirePurgeDoesNotStop(t, "insert, update, delete", "TRUNCATE")
}

func TestConversionReachesAPendingRowThatThePublisherHasRemoved(t *testing.T) {
	const convertAmount, unconverted = "ALTER TABLE entries ALTER amount TYPE numeric USING amount * 100", `column "amount" that ALTER TABLE ... USING has not converted`
	const writeAndRemove = "INSERT INTO entries VALUES (3, 3, 3); DELETE FROM entries WHERE id = 3"
	for name, run := range map[string]func(*testing.T, *fixture){
		"behind": func(t *testing.T, f *fixture) {
			f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
			f.source.Run(writeAndRemove)
			require.Contains(t, f.migrate(convertAmount), unconverted)
		},
		"converted here first": func(_ *testing.T, f *fixture) {
			f.target.Run(convertAmount)
			f.source.Run(writeAndRemove)
			f.requireStop(unconverted)
		},
		"same type without a remaining row": func(t *testing.T, f *fixture) {
			f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
			f.source.Run(writeAndRemove + "; DELETE FROM entries")
			require.Contains(t, f.migrate("ALTER TABLE entries ALTER amount TYPE numeric(10, 2) USING amount * 100"), "rewritten it")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startArchive(t, "insert, update", "DELETE FROM entries")
			run(t, f)
			f.target.Run("ALTER SUBSCRIPTION follower REFRESH PUBLICATION WITH (copy_data = false)")
			require.Empty(t, f.waitUntilApplied())
			f.target.RequireResult("SELECT amount::int FROM entries WHERE id = 3", "3")
		})
	}
}

func TestConversionReachesAPendingRowOfAPartition(t *testing.T) {
	f := startFixture(t, partitionedEntries)
	f.source.Run("ALTER PUBLICATION all_tables SET (publish = 'insert, update')")
	f.target.Run(f.formatCreate("all_tables"))
	f.requireEqualTables("entries")
	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	f.source.Run("INSERT INTO entries VALUES (3, 3); DELETE FROM entries")
	require.Contains(t, f.migrate("ALTER TABLE entries ALTER amount TYPE bigint USING amount * 100"), "in a pending change")
}

func TestArchiveAppliesTheChangesThatFollowAConversion(t *testing.T) {
	f := startArchive(t, "insert, update", "DELETE FROM entries")
	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	f.runOnBoth("ALTER TABLE entries ALTER amount TYPE numeric USING amount * 100")
	f.runWhileBehind("INSERT INTO entries VALUES (3, 300, 3)")
	require.Empty(t, f.waitUntilApplied())
	f.source.Run("INSERT INTO entries VALUES (4, 400, 4)")
	require.Empty(t, f.waitUntilApplied())
	f.target.RequireResult("SELECT sum(amount)::int FROM entries", "1000")
}

func TestPendingChangeOfAnArchiveIsNotWidened(t *testing.T) {
	f := startArchive(t, "insert, update", "DELETE FROM entries")
	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	f.source.Run("INSERT INTO entries VALUES (3, 3, 3); DELETE FROM entries WHERE id = 3")
	require.Contains(t, f.migrate(widenFee+" USING fee * 100"), "bigint")
}
