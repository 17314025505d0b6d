package subscription_test

import (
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

func TestPendingChangeIsWidenedButNotConverted(t *testing.T) {
	runMigrations(t, plainEntries, firstEntry, []migration{
		{name: "widening", publication: namedEntries, steps: []string{"DISABLE", insertSecond, "both: " + widenFee, "ENABLE"}},
		{name: "conversion", publication: namedEntries, gap: differentRows, steps: []string{"DISABLE", insertSecond, "both: " + widenFee + " USING fee * 100", "ENABLE"}},
	})
}

func TestConversionReachesAPendingRowThatThePublisherHasRemoved(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1356", `actual\s*: "3"`) {
		return
	}
	f := startArchive(t, "insert, update", "DELETE FROM entries")
	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	f.source.Run("INSERT INTO entries VALUES (3, 3, 3); DELETE FROM entries WHERE id = 3")
	if f.migrate("ALTER TABLE entries ALTER amount TYPE numeric USING amount * 100") == "" {
		f.target.RequireResult("SELECT amount::int FROM entries WHERE id = 3", "300")
	}
}

func TestPendingChangeOfAnArchiveIsNotWidened(t *testing.T) {
	f := startArchive(t, "insert, update", "DELETE FROM entries")
	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	f.source.Run("INSERT INTO entries VALUES (3, 3, 3); DELETE FROM entries WHERE id = 3")
	require.Contains(t, f.migrate(widenFee+" USING fee * 100"), "bigint")
}
