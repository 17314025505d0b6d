package ddl_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
)

func TestFailedBuildLeavesNothingOfItsTransaction(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.StoredLayouts, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE ROLE reporting")
		const describeAccounts = `SELECT relowner, relreplident, relacl, obj_description(oid, 'pg_class'), col_description(oid, 2), current_setting('TimeZone')
			FROM pg_class WHERE relname = 'accounts'`
		expected := f.First.Run(describeAccounts)
		for _, change := range []string{
			"ALTER TABLE accounts OWNER TO reporting", "ALTER TABLE accounts REPLICA IDENTITY FULL", "COMMENT ON TABLE accounts IS 'unique'",
			"COMMENT ON COLUMN accounts.balance IS 'unique'", "SET TimeZone = 'Asia/Tokyo'", "SELECT set_config('TimeZone', 'Asia/Tokyo', false)",
			"REVOKE DELETE ON accounts FROM tessel", "GRANT SELECT ON accounts TO reporting",
		} {
			f.First.RequireError(change+"; ALTER TABLE accounts ADD UNIQUE (balance)", sqlerror.UniqueViolation)
			f.First.RequireError(change+"; ALTER TABLE accounts ADD CHECK (balance < 0)", sqlerror.CheckViolation)
			f.First.RequireResult(describeAccounts, expected)
			f.First.RequireResult(harness.CountUnfinished, "0")
		}
	})
}

func TestAdvisoryLockOfATransactionOutlastsItsBuild(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.StoredLayouts, func(t *testing.T, f harness.Fixture) {
		waitForBuild := f.First.SendAndSleep("SELECT pg_advisory_xact_lock(1); ALTER TABLE accounts ADD "+slowCheck, time.Second)
		f.Second.RequireResult(harness.CountUnfinished, "1")
		f.Second.RequireResult("SELECT pg_try_advisory_xact_lock(1)", "f")
		require.NoError(t, waitForBuild())
		f.Second.RequireResult("SELECT pg_try_advisory_xact_lock(1)", "t")
	})
}

// requireReferencedKeyIsBuilt waits for the hidden index of accounts.
func requireReferencedKeyIsBuilt(f harness.Fixture) {
	definitions := catalog.New(f.Meta, f.Router, f.Transactions, nil, slog.New(slog.DiscardHandler))
	f.WaitUntil("the index of the referenced key", func() bool {
		snapshot, err := definitions.FetchCurrentSnapshot(context.Background())
		require.NoError(f.First.T, err)
		indexes := snapshot.Lookup(catalog.PublicSchema, "accounts").Table.Indexes
		return len(indexes) == 1 && !indexes[0].IsBuilding
	})
}

// The timeouts end in each phase of the commit and of the build that follows it.
func TestResultOfACommitWithAForeignKeyIsItsOutcome(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const migration = "BEGIN; DROP TABLE old_entries; CREATE TABLE entries (account_id bigint REFERENCES accounts); SET LOCAL statement_timeout = %d"
		f.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		counts := map[string]int{}
		for timeoutMillis := 3; counts["COMMIT"] < 4; timeoutMillis += 1 + timeoutMillis/3 {
			f.First.Run("DROP TABLE IF EXISTS entries, old_entries; CREATE TABLE old_entries ()")
			f.First.Run(fmt.Sprintf(migration, timeoutMillis))
			result := <-f.First.Send("COMMIT")
			counts[result]++
			switch tables := f.Second.Run("SELECT tablename FROM pg_tables WHERE tablename LIKE '%entries'"); result {
			case "COMMIT":
				require.Equal(t, "entries", tables)
				requireReferencedKeyIsBuilt(f)
			case "error 57014":
				require.Equal(t, "old_entries", tables, "after a timeout of %d ms", timeoutMillis)
			default:
				require.Equal(t, "error 40003", result)
			}
		}
		require.Positive(t, counts["error 57014"])
	})
}

func TestCommentOnANewIndexKeepsItsBuildOnline(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.StoredLayouts, func(t *testing.T, f harness.Fixture) {
		f.First.RequireError("CREATE UNIQUE INDEX by_balance ON accounts (balance); COMMENT ON INDEX by_balance IS 'undone'", sqlerror.UniqueViolation)
		waitForBuild := f.First.SendAndSleep(
			"CREATE INDEX by_balance ON accounts (balance); COMMENT ON INDEX by_balance IS 'kept'; ALTER TABLE accounts ADD "+slowCheck, time.Second)
		f.Second.RequireResult(harness.CountTableLocks, "0")
		require.NoError(t, waitForBuild())
		f.Second.RequireResult("SELECT description FROM pg_description", "kept")
	})
}
