package queries_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

func TestReadTimestamp(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(harness.ReadBalance)
		readTS := f.First.Run("SHOW tessel.last_read_timestamp")
		time.Sleep(time.Second)
		readTime := f.First.Run("SELECT now()")
		time.Sleep(time.Second)
		f.First.Run(harness.AddToBalance)
		commitTS := f.First.Run("SHOW tessel.last_commit_timestamp")

		const readAt = "SET tessel.read_timestamp = '%s'; " + harness.ReadBalance
		f.Second.RequireResult(fmt.Sprintf(readAt, readTS), "100")
		f.Second.RequireResult(fmt.Sprintf(readAt, readTime), "100")
		f.Second.RequireResult(fmt.Sprintf(readAt, commitTS), "101")
		f.Second.RequireResult("SHOW tessel.last_read_timestamp", commitTS)
		f.Second.RequireError(harness.AddToBalance, sqlerror.ReadOnlySQLTransaction)
		f.Second.RequireError(fmt.Sprintf(readAt, time.Now().Add(time.Minute).Format(time.RFC3339)), sqlerror.InvalidParameterValue)
		f.Second.RequireError(fmt.Sprintf(readAt, "1999-01-01"), sqlerror.SnapshotTooOld)
		f.Second.RequireResult(fmt.Sprintf(readAt, readTS)+"; RESET tessel.read_timestamp; "+harness.ReadBalance, "100\n101")
		f.Second.RequireError(fmt.Sprintf("BEGIN; SELECT 1; "+readAt, readTS), sqlerror.ActiveSQLTransaction)
	})
}

func TestStaleReads(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		time.Sleep(5 * time.Second)
		f.Second.Run("SET tessel.max_staleness = '5s'")
		f.Second.RequireResult(harness.ReadBalance, "100")
		f.First.Run(harness.AddToBalance)
		f.Second.RequireResult(harness.ReadBalance, "100")
		f.Second.RequireResult("BEGIN; "+harness.ReadBalance, "101")
		f.Second.RequireResult("COMMIT; "+harness.ReadBalance+"; "+harness.DoubleBalance, "101")
		time.Sleep(5 * time.Second)
		f.Second.RequireResult(harness.ReadBalance, "202")
	})
}

func TestStartupParameters(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		config := f.NewConnConfig("gateway-1")
		config.RuntimeParams = map[string]string{"tessel.replica_read": "follower", "options": `-c statement_timeout=5s --application-name=a\ b`}
		connection, err := pgx.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		harness.Client{Conn: connection, T: t}.RequireResult(
			"RESET ALL; SHOW tessel.replica_read; SHOW statement_timeout; SHOW application_name; "+harness.ReadBalance, "follower\n5s\na b\n100")
		require.NoError(t, connection.Close(t.Context()))

		config.RuntimeParams["tessel.replica_read"] = "nearest"
		_, err = pgx.ConnectConfig(t.Context(), config)
		require.Equal(t, sqlerror.InvalidParameterValue, harness.GetCode(err))
	})
}

func TestRegionProceduresAndSystemTables(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const fromRegions = " FROM tessel.regions WHERE table_name = 'accounts'"
		f.First.Run("CALL tessel.split_at('accounts', 2)")
		f.First.RequireResult("SELECT start_key, cardinality(replica_nodes)"+fromRegions, "/100|3\n(2)|3")
		regionID := f.First.Run("SELECT region_id" + fromRegions + " LIMIT 1")
		_, err := f.First.Exec(t.Context(), "CALL tessel.transfer_leader($1, $2)", regionID, "store-2")
		require.NoError(t, err)
		f.First.RequireResult("SELECT leader_node"+fromRegions+" LIMIT 1", "store-2")
		f.First.Run("CALL tessel.merge_region(" + regionID + ")")
		f.First.RequireResult("SELECT completed_count FROM tessel.region_changes WHERE kind = 'merge'", "1")
		f.First.RequireResult("SELECT sum(balance) FROM accounts", "300")

		f.First.RequireError("CALL tessel.split_region(123456)", sqlerror.ObjectNotInPrerequisiteState)
		f.First.RequireError("CALL tessel.split_at('accounts', 1, 2)", sqlerror.InvalidParameterValue)
		f.First.RequireError("CALL tessel.scatter(NULL)", sqlerror.NullValueNotAllowed)
		f.First.RequireError("CALL tessel.scatter()", sqlerror.UndefinedFunction)
		f.First.RequireResult("SELECT role, count(*) FROM tessel.nodes WHERE is_live GROUP BY 1 ORDER BY 1", "gateway|2\nmeta|1\nstore|3")
		require.Contains(t, f.First.Run("EXPLAIN ANALYZE SELECT sum(balance) FROM accounts"), "Read Timestamp")
	})
}

func TestPresplitCutsEqualRanges(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CALL tessel.presplit('accounts', 4, -10, 30)")
		f.First.RequireResult("SELECT start_key FROM tessel.regions WHERE table_name = 'accounts'", "/100\n(-10)\n(0)\n(10)\n(20)")
		f.First.RequireError("CALL tessel.presplit('accounts', 4, 30, 30)", sqlerror.InvalidParameterValue)
		f.First.RequireError("CALL tessel.presplit('accounts', 0, 1, 30)", sqlerror.InvalidParameterValue)

		f.First.Run("CALL tessel.split_at_keys('accounts', ARRAY['25', '22', '25'])")
		f.First.RequireResult("SELECT start_key FROM tessel.regions WHERE table_name = 'accounts' OFFSET 4", "(20)\n(22)\n(25)")
		f.First.RequireError("CALL tessel.split_at_keys('accounts', ARRAY['1', NULL])", sqlerror.InvalidParameterValue)
		f.First.Run("CALL tessel.split_at_keys('accounts', '{}')")

		f.First.Run("CREATE TABLE events (id uuid PRIMARY KEY)")
		f.First.Run("CALL tessel.presplit('events', 400, '00000000-0000-0000-0000-000000000000', 'ffffffff-ffff-ffff-ffff-ffffffffffff')")
		f.First.RequireResult("SELECT count(*), count(DISTINCT leader_node) FROM tessel.regions WHERE table_name = 'events'", "401|3")
	})
}

func TestLocksTableListsACommittingTransaction(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		transaction, err := f.Transactions.Begin(t.Context())
		require.NoError(t, err)
		require.NoError(t, transaction.Delete(rowcodec.AppendKeyDatum(keys.TablePrefix(keys.FirstUserTableID), types.Int8, types.NewInt(2))))
		_, err = transaction.Commit(t.Context(), func(context.Context, protocol.Timestamp) error {
			time.Sleep(time.Second)
			f.First.RequireResult("SELECT table_name, key, age >= '1s' FROM tessel.locks", "accounts|(2)|t")
			return nil
		})
		require.NoError(t, err)
	})
}

func TestResultsOfExpressionsCountAgainstTheMemoryLimit(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("INSERT INTO accounts SELECT i, i FROM generate_series(100, 1099) i; SET tessel.query_memory_limit = '16MB'")
		for _, query := range []string{
			"SELECT count(*) FROM accounts WHERE length(repeat(id::text, 100000)) = 1",
			"SELECT max(length(repeat('x', 100000 + i))) FROM generate_series(1, 1000) i",
			"SELECT length(repeat(now()::text, 1000000))",
		} {
			f.First.RequireError(query, sqlerror.OutOfMemory)
		}
		// Only the current batch, and the current run of a subquery, count.
		f.First.RequireResult("SELECT max(length(repeat(i::text, 200))) FROM generate_series(1, 99999) i", "1000")
		f.First.RequireResult("SELECT max((SELECT length(repeat('x', 2000000 + i)) LIMIT i)) FROM generate_series(1, 20) i", "2000020")
	})
}

func TestClausesWithoutTheirBehaviorAreRefused(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.RequireError("CREATE TABLE periods (id int PRIMARY KEY, length interval day)", sqlerror.FeatureNotSupported)
		f.First.RequireError("CREATE UNLOGGED TABLE periods (id int PRIMARY KEY)", sqlerror.FeatureNotSupported)
	})
}

func TestQueryMemoryLimit(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		const query = "SELECT count(DISTINCT i) FROM generate_series(1, 100000) i"
		f.First.RequireError("SET tessel.query_memory_limit = '64kB'; "+query, sqlerror.OutOfMemory)
		f.First.RequireResult(query, "100000")
	})
}
