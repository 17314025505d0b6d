package gateway_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

func TestReadTimestamp(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run(readBalance)
		readTS := f.first.run("SHOW tessel.last_read_timestamp")
		time.Sleep(time.Second)
		readTime := f.first.run("SELECT now()")
		time.Sleep(time.Second)
		f.first.run(addToBalance)
		commitTS := f.first.run("SHOW tessel.last_commit_timestamp")

		const readAt = "SET tessel.read_timestamp = '%s'; " + readBalance
		f.second.requireResult(fmt.Sprintf(readAt, readTS), "100")
		f.second.requireResult(fmt.Sprintf(readAt, readTime), "100")
		f.second.requireResult(fmt.Sprintf(readAt, commitTS), "101")
		f.second.requireResult("SHOW tessel.last_read_timestamp", commitTS)
		f.second.requireError(addToBalance, sqlerror.ReadOnlySQLTransaction)
		f.second.requireError(fmt.Sprintf(readAt, time.Now().Add(time.Minute).Format(time.RFC3339)), sqlerror.InvalidParameterValue)
		f.second.requireError(fmt.Sprintf(readAt, "1999-01-01"), sqlerror.SnapshotTooOld)
		f.second.requireResult(fmt.Sprintf(readAt, readTS)+"; RESET tessel.read_timestamp; "+readBalance, "100\n101")
		f.second.requireError(fmt.Sprintf("BEGIN; SELECT 1; "+readAt, readTS), sqlerror.ActiveSQLTransaction)
	})
}

func TestStaleReads(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		time.Sleep(5 * time.Second)
		f.second.run("SET tessel.max_staleness = '5s'")
		f.second.requireResult(readBalance, "100")
		f.first.run(addToBalance)
		f.second.requireResult(readBalance, "100")
		f.second.requireResult("BEGIN; "+readBalance, "101")
		f.second.requireResult("COMMIT; "+readBalance+"; "+doubleBalance, "101")
		time.Sleep(5 * time.Second)
		f.second.requireResult(readBalance, "202")
	})
}

func TestStartupParameters(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		config := f.NewConnConfig("gateway-1")
		config.RuntimeParams = map[string]string{"tessel.replica_read": "follower", "options": `-c statement_timeout=5s --application-name=a\ b`}
		connection, err := pgx.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		client{connection, t}.requireResult(
			"RESET ALL; SHOW tessel.replica_read; SHOW statement_timeout; SHOW application_name; "+readBalance, "follower\n5s\na b\n100")
		require.NoError(t, connection.Close(t.Context()))

		config.RuntimeParams["tessel.replica_read"] = "nearest"
		_, err = pgx.ConnectConfig(t.Context(), config)
		require.Equal(t, sqlerror.InvalidParameterValue, getCode(err))
	})
}

func TestRegionProceduresAndSystemTables(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const fromRegions = " FROM tessel.regions WHERE table_name = 'accounts'"
		f.first.run("CALL tessel.split_at('accounts', 2)")
		f.first.requireResult("SELECT start_key, cardinality(replica_nodes)"+fromRegions, "/100|3\n(2)|3")
		regionID := f.first.run("SELECT region_id" + fromRegions + " LIMIT 1")
		_, err := f.first.Exec(t.Context(), "CALL tessel.transfer_leader($1, $2)", regionID, "store-2")
		require.NoError(t, err)
		f.first.requireResult("SELECT leader_node"+fromRegions+" LIMIT 1", "store-2")
		f.first.run("CALL tessel.merge_region(" + regionID + ")")
		f.first.requireResult("SELECT completed_count FROM tessel.region_changes WHERE kind = 'merge'", "1")
		f.first.requireResult("SELECT sum(balance) FROM accounts", "300")

		f.first.requireError("CALL tessel.split_region(123456)", sqlerror.ObjectNotInPrerequisiteState)
		f.first.requireError("CALL tessel.split_at('accounts', 1, 2)", sqlerror.InvalidParameterValue)
		f.first.requireError("CALL tessel.scatter(NULL)", sqlerror.NullValueNotAllowed)
		f.first.requireError("CALL tessel.scatter()", sqlerror.UndefinedFunction)
		f.first.requireResult("SELECT role, count(*) FROM tessel.nodes WHERE is_live GROUP BY 1 ORDER BY 1", "gateway|2\nmeta|1\nstore|3")
		require.Contains(t, f.first.run("EXPLAIN ANALYZE SELECT sum(balance) FROM accounts"), "Read Timestamp")
	})
}

func TestPresplitCutsEqualRanges(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CALL tessel.presplit('accounts', 4, -10, 30)")
		f.first.requireResult("SELECT start_key FROM tessel.regions WHERE table_name = 'accounts'", "/100\n(-10)\n(0)\n(10)\n(20)")
		f.first.requireError("CALL tessel.presplit('accounts', 4, 30, 30)", sqlerror.InvalidParameterValue)
		f.first.requireError("CALL tessel.presplit('accounts', 0, 1, 30)", sqlerror.InvalidParameterValue)

		f.first.run("CALL tessel.split_at_keys('accounts', ARRAY['25', '22', '25'])")
		f.first.requireResult("SELECT start_key FROM tessel.regions WHERE table_name = 'accounts' OFFSET 4", "(20)\n(22)\n(25)")
		f.first.requireError("CALL tessel.split_at_keys('accounts', ARRAY['1', NULL])", sqlerror.InvalidParameterValue)
		f.first.run("CALL tessel.split_at_keys('accounts', '{}')")

		f.first.run("CREATE TABLE events (id uuid PRIMARY KEY)")
		f.first.run("CALL tessel.presplit('events', 400, '00000000-0000-0000-0000-000000000000', 'ffffffff-ffff-ffff-ffff-ffffffffffff')")
		f.first.requireResult("SELECT count(*), count(DISTINCT leader_node) FROM tessel.regions WHERE table_name = 'events'", "401|3")
	})
}

func TestLocksTableListsACommittingTransaction(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		transaction, err := f.Transactions.Begin(t.Context())
		require.NoError(t, err)
		require.NoError(t, transaction.Delete(rowcodec.AppendKeyDatum(keys.TablePrefix(keys.FirstUserTableID), types.Int8, types.NewInt(2))))
		_, err = transaction.Commit(t.Context(), func(context.Context, protocol.Timestamp) error {
			time.Sleep(time.Second)
			f.first.requireResult("SELECT table_name, key, age >= '1s' FROM tessel.locks", "accounts|(2)|t")
			return nil
		})
		require.NoError(t, err)
	})
}

func TestResultsOfExpressionsCountAgainstTheMemoryLimit(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("INSERT INTO accounts SELECT i, i FROM generate_series(100, 1099) i; SET tessel.query_memory_limit = '16MB'")
		for _, query := range []string{
			"SELECT count(*) FROM accounts WHERE length(repeat(id::text, 100000)) = 1",
			"SELECT max(length(repeat('x', 100000 + i))) FROM generate_series(1, 1000) i",
			"SELECT length(repeat(now()::text, 1000000))",
		} {
			f.first.requireError(query, sqlerror.OutOfMemory)
		}
		// Only the current batch, and the current run of a subquery, count.
		f.first.requireResult("SELECT max(length(repeat(i::text, 200))) FROM generate_series(1, 99999) i", "1000")
		f.first.requireResult("SELECT max((SELECT length(repeat('x', 2000000 + i)) LIMIT i)) FROM generate_series(1, 20) i", "2000020")
	})
}

func TestClausesWithoutTheirBehaviorAreRefused(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.requireError("CREATE TABLE periods (id int PRIMARY KEY, length interval day)", sqlerror.FeatureNotSupported)
		f.first.requireError("CREATE UNLOGGED TABLE periods (id int PRIMARY KEY)", sqlerror.FeatureNotSupported)
	})
}

func TestQueryMemoryLimit(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		const query = "SELECT count(DISTINCT i) FROM generate_series(1, 100000) i"
		f.first.requireError("SET tessel.query_memory_limit = '64kB'; "+query, sqlerror.OutOfMemory)
		f.first.requireResult(query, "100000")
	})
}
