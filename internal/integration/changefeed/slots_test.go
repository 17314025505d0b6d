package changefeed_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func waitForResult(f harness.Fixture, sql, expected string) {
	f.WaitUntil(sql+" returns "+expected, func() bool { return f.First.Run(sql) == expected })
}

func TestSlotResumesOnAnotherGatewayBeyondTheRetention(t *testing.T) {
	harness.RunWithShortRetention(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(publishAllSQL)
		c := openConsumer(f, "gateway-2")
		snapshotName := c.run("CREATE_REPLICATION_SLOT warehouse LOGICAL pgoutput")[2]
		f.First.Run(harness.AddToBalance)
		f.First.RequireResult(fmt.Sprintf("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%s'; %s; COMMIT", snapshotName, harness.ListAccounts), harness.InitialRows)
		require.NoError(t, c.Start(t.Context(), "warehouse", 0, "everything"))
		confirmed := c.requireTransactions("Update accounts 1|101")
		require.NoError(t, c.Confirm(t.Context(), confirmed))
		waitForResult(f, "SELECT active, active_pid, confirmed_flush_lsn FROM pg_replication_slots", fmt.Sprintf("t|%d|%s", c.PID(), confirmed))
		f.First.Run(harness.AddToBalance)
		received := c.requireTransactions("Update accounts 1|102")

		successor := openConsumer(f, "gateway-1")
		require.Equal(t, sqlerror.ObjectInUse, harness.GetCode(successor.Start(t.Context(), "warehouse", 0, "everything")))
		f.First.RequireError("SELECT pg_drop_replication_slot('warehouse')", sqlerror.ObjectInUse)
		f.Crash("gateway-2")
		f.First.Run("DELETE FROM accounts WHERE id = 1")
		f.First.Run("DROP TABLE accounts")
		time.Sleep(3 * harness.CollectionTime)
		for startLSN, expected := range map[pglogrepl.LSN][]string{0: {"Update accounts 1|102", "Delete accounts old 1|NULL"}, received: {"Delete accounts old 1|NULL"}} {
			successor = openConsumer(f, "gateway-1")
			require.NoError(t, successor.Start(t.Context(), "warehouse", startLSN, "everything"))
			successor.requireTransactions(expected...)
			require.NoError(t, successor.Close(t.Context()))
			waitForResult(f, "SELECT active FROM pg_replication_slots", "f")
		}
	})
}

func TestSlotBeyondItsMaximumLagIsLost(t *testing.T) {
	harness.RunWithShortRetention(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(publishAllSQL + "; SET tessel.max_slot_lag = '10s'")
		c := startConsumer(f, "everything")
		f.First.RequireResult("SELECT max_lag, is_lost FROM tessel.replication_slots", "00:00:10|f")
		c.requireEnd(sqlerror.ObjectNotInPrerequisiteState) // It confirms nothing.
		f.First.RequireResult("SELECT wal_status, restart_lsn FROM pg_replication_slots", "lost|NULL")
		require.Greater(t, f.SumLabeledGauge("tessel_cluster_consumer_lag_seconds", "slot/warehouse"), 10.0)
		require.Equal(t, sqlerror.ObjectNotInPrerequisiteState, harness.GetCode(openConsumer(f, "gateway-1").Start(t.Context(), "warehouse", 0, "everything")))
		openConsumer(f, "gateway-1").run("DROP_REPLICATION_SLOT warehouse WAIT")
		f.First.RequireResult("SELECT count(*) FROM pg_replication_slots", "0")
	})
}

func TestTemporarySlotEndsWithItsSessionOrGateway(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(publishAllSQL)
		first, second := openConsumer(f, "gateway-2"), openConsumer(f, "gateway-2")
		first.run(`CREATE_REPLICATION_SLOT "first" TEMPORARY LOGICAL pgoutput (SNAPSHOT 'nothing')`)
		second.run("CREATE_REPLICATION_SLOT second TEMPORARY LOGICAL pgoutput NOEXPORT_SNAPSHOT")
		f.First.Run(harness.AddToBalance)
		time.Sleep(time.Minute)
		require.NoError(t, first.Start(t.Context(), "first", 0, "everything"))
		first.requireTransactions("Update accounts 1|101")
		require.NoError(t, first.Close(t.Context()))
		waitForResult(f, "SELECT slot_name, temporary, active FROM pg_replication_slots", "second|t|t")
		f.Crash("gateway-2")
		waitForResult(f, "SELECT count(*) FROM pg_replication_slots", "0")
	})
}

func TestStreamEndsWithItsClientSessionOrGateway(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(publishAllSQL)
		c := startConsumer(f, "everything")
		restart := func() {
			waitForResult(f, "SELECT active FROM pg_replication_slots", "f")
			c = openConsumer(f, "gateway-2")
			require.NoError(t, c.Start(t.Context(), "warehouse", 0, "everything"))
		}
		f.First.RequireResult(fmt.Sprintf("SELECT pg_terminate_backend(%d)", c.PID()), "t")
		c.requireEnd(sqlerror.AdminShutdown)
		restart()
		time.Sleep(2 * time.Minute) // The client sends nothing.
		f.First.Run(harness.AddToBalance)
		f.First.Run("SELECT pg_replication_slot_advance('warehouse', pg_current_wal_lsn())")
		restart()
		c.requireTransactions()
		f.Stop("gateway-2")
		f.First.RequireResult("SELECT active FROM pg_replication_slots", "f")
	})
}

func TestReplicationNeedsItsRoleAttribute(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(publishAllSQL + "; CREATE USER analyst; CREATE USER loader REPLICATION; GRANT ALL ON accounts TO analyst;" + createSlotSQL)
		_, err := connectConsumer(f, "gateway-1", "analyst")
		require.Equal(t, sqlerror.InsufficientPrivilege, harness.GetCode(err))
		analyst := f.ConnectAs("analyst")
		analyst.RequireDenied("SELECT pg_create_logical_replication_slot('own', 'pgoutput')", "SELECT pg_drop_replication_slot('warehouse')",
			"SELECT pg_replication_slot_advance('warehouse', '0/0')", "CREATE PUBLICATION own", "DROP PUBLICATION everything",
			"ALTER PUBLICATION everything SET (publish = '')", "ALTER PUBLICATION everything RENAME TO own", "ALTER PUBLICATION everything OWNER TO analyst", "ALTER ROLE analyst REPLICATION")
		f.First.Run("CREATE PUBLICATION own; ALTER PUBLICATION own OWNER TO analyst")
		analyst.RequireDenied("ALTER PUBLICATION own ADD TABLE accounts", "ALTER PUBLICATION own ADD TABLES IN SCHEMA public")
		f.First.RequireError("DROP ROLE analyst", sqlerror.DependentObjectsStillExist)
		analyst.Run("DROP PUBLICATION own")

		c, err := connectConsumer(f, "gateway-2", "loader")
		require.NoError(t, err)
		c.requireError("TABLE accounts", sqlerror.InsufficientPrivilege)
		require.NoError(t, c.Start(t.Context(), "warehouse", 0, "everything"))
		f.First.Run(harness.AddToBalance)
		c.requireTransactions("Update accounts 1|101")
		f.First.Run("ALTER ROLE loader NOREPLICATION")
		c.requireEnd(sqlerror.InsufficientPrivilege)
	})
}

func TestInvalidReplicationCommandsLeaveTheConnectionUsable(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(publishAllSQL + ";" + createSlotSQL)
		const start, options = "START_REPLICATION SLOT warehouse LOGICAL ", " (proto_version '1', publication_names 'everything'"
		c := openConsumer(f, "gateway-1")
		for code, commands := range map[sqlerror.Code][]string{
			sqlerror.SyntaxError: {"IDENTIFY_SYSTEM now", "DROP_REPLICATION_SLOT", `DROP_REPLICATION_SLOT "`, start + "0/0" + options, start + "0/0" + options + ", binary 'maybe')"},
			sqlerror.FeatureNotSupported: {
				"BASE_BACKUP", "START_REPLICATION 0/0", "CREATE_REPLICATION_SLOT a PHYSICAL", "CREATE_REPLICATION_SLOT a LOGICAL wal2json",
				"CREATE_REPLICATION_SLOT a LOGICAL pgoutput (TWO_PHASE)", start + "0/0", start + "0/0" + options + ", origin 'none')",
			},
			sqlerror.InvalidName:               {`CREATE_REPLICATION_SLOT "A-1" LOGICAL pgoutput`, start + "0/0 (proto_version '1', publication_names 'a b')"},
			sqlerror.DuplicateObject:           {"CREATE_REPLICATION_SLOT warehouse LOGICAL pgoutput"},
			sqlerror.UndefinedObject:           {"DROP_REPLICATION_SLOT missing", start + "0/0 (proto_version '1', publication_names 'missing')"},
			sqlerror.InvalidParameterValue:     {start + "7FFFFFFF/0" + options + ")", start + "0/0 (proto_version '1')"},
			sqlerror.InvalidTextRepresentation: {start + "12" + options + ")"},
			sqlerror.ActiveSQLTransaction:      {"CREATE_REPLICATION_SLOT a LOGICAL pgoutput USE_SNAPSHOT"},
		} {
			for _, command := range commands {
				c.requireError(command, code)
			}
		}
		require.Equal(t, []string{"warehouse"}, c.run("SELECT slot_name FROM pg_replication_slots"))
		require.Equal(t, c.run("IDENTIFY_SYSTEM")[0], openConsumer(f, "gateway-2").run("identify_system;")[0])
		f.First.RequireError("IDENTIFY_SYSTEM", sqlerror.SyntaxError)
	})
}
