package ddl_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestRewriteKeepsTheWritesThatPrecedeItsLock(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE wallets (id int PRIMARY KEY, balance int); INSERT INTO wallets VALUES (1, 10)")
		f.First.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		f.Second.Run("INSERT INTO wallets VALUES (2, 20)")
		f.Second.Run("BEGIN; UPDATE wallets SET balance = balance + 1 WHERE id = 1")
		wait := f.First.SendAndSleep("ALTER TABLE wallets ALTER balance TYPE numeric(20, 2)", 100*time.Millisecond)
		f.Second.Run("COMMIT")
		require.NoError(t, wait())
		f.Second.RequireResult("SELECT sum(balance) FROM wallets", "31")
		wait = f.Second.SendAndSleep("UPDATE wallets SET balance = balance + 0.5 WHERE id = 2", time.Second)
		f.First.Run("COMMIT")
		require.NoError(t, wait())
		f.Second.RequireResult("SELECT sum(balance) FROM wallets", "31.50")
	})
}

func TestRewriteStagesALargeTable(t *testing.T) {
	harness.RunWithShortRetention(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE entries (id int PRIMARY KEY, amount int); CREATE INDEX ON entries (amount)")
		f.First.Run("INSERT INTO entries SELECT i, i FROM generate_series(1, 5000) i; SET tessel.staging_threshold = '64kB'")
		f.First.RequireError("ALTER TABLE entries ALTER id TYPE text USING id % 4999", sqlerror.UniqueViolation)
		f.First.Run("ALTER TABLE entries ALTER amount TYPE numeric USING amount * 2, ADD token uuid UNIQUE DEFAULT gen_random_uuid()")
		f.Second.RequireResult("SELECT count(DISTINCT token), sum(amount), (SELECT id FROM entries WHERE amount = 10) FROM entries", "5000|25005000|5")
	})
}

func TestWideningRewritesNoRow(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		const listRegions = "SELECT min(region_id) FROM tessel.regions WHERE table_name = 'wallets'"
		f.First.Run("CREATE TABLE wallets (id smallint PRIMARY KEY, balance smallint); INSERT INTO wallets SELECT i, 32766 FROM generate_series(-1000, 1000) i")
		f.First.Run("UPDATE wallets SET balance = balance + 1 WHERE id = 1")
		f.Second.RequireResult("SELECT max(balance) FROM wallets", "32767") // This builds segments.
		regionID := f.First.Run(listRegions)
		f.First.Run("ALTER TABLE wallets ALTER id TYPE bigint, ALTER balance TYPE bigint")
		f.First.RequireResult(listRegions, regionID)
		f.First.Run("UPDATE wallets SET balance = balance + 5000000000 WHERE id = 1")
		for _, usesSegments := range []string{"on", "off"} {
			f.Second.RequireResult("SET tessel.use_segments = "+usesSegments+"; SELECT max(balance), count(*) FROM wallets WHERE id > -5", "5000032767|1005")
		}
	})
}

func TestPreparedStatementReadsANewEnumLabel(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TYPE state AS ENUM ('new'); CREATE TABLE orders (state state PRIMARY KEY)")
		for _, label := range []string{"paid", "held"} {
			f.Second.Run("ALTER TYPE state ADD VALUE '" + label + "' BEFORE 'new'")
			var returned string
			require.NoError(t, f.First.QueryRow(t.Context(), "INSERT INTO orders VALUES ($1) RETURNING state", label).Scan(&returned))
			require.Equal(t, label, returned)
		}
		f.First.RequireResult("SELECT array_agg(state ORDER BY state) FROM orders", "{paid,held}")
	})
}
