package auth_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestRoleSettingsApplyAtLogin(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER ann; CREATE USER bob; ALTER ROLE ann SET statement_timeout = 60000; ALTER ROLE ann SET timezone TO 'Asia/Tokyo'")
		f.First.RequireResult("SELECT rolconfig FROM pg_roles WHERE rolname = 'ann'", "{TimeZone=Asia/Tokyo,statement_timeout=1min}")
		f.First.RequireError("ALTER ROLE ann SET statement_timeout = 'soon'", sqlerror.InvalidParameterValue)
		f.First.RequireError("ALTER ROLE ann SET no_such_setting = 1", sqlerror.UndefinedObject)
		f.First.RequireError("ALTER ROLE ann SET tessel.read_timestamp = 1", sqlerror.CantChangeRuntimeParameter)

		ann := f.ConnectAs("ann")
		ann.RequireResult("SET statement_timeout = 0; SHOW statement_timeout; RESET statement_timeout; SHOW statement_timeout; SHOW timezone", "0\n1min\nAsia/Tokyo")
		ann.RequireDenied("ALTER ROLE bob SET statement_timeout = 1")
		ann.Run("ALTER ROLE ann RESET timezone")
		f.ConnectAs("ann").RequireResult("SHOW timezone", "UTC")
		f.First.Run("ALTER ROLE ann RESET ALL")
		f.ConnectAs("ann").RequireResult("SHOW statement_timeout", "0")
	})
}

func TestRoleCannotRaiseItsCeilingsOrThoseOfItsGroups(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE ROLE analysts; CREATE USER ann IN ROLE analysts; ALTER ROLE analysts SET tessel.max_statement_timeout = '2s';
			ALTER ROLE analysts SET tessel.max_query_memory_limit = '1GB'; ALTER ROLE ann SET tessel.max_query_memory_limit = '64kB';
			ALTER ROLE ann SET tessel.max_statement_timeout = '1h'; ALTER ROLE ann SET tessel.max_idle_in_transaction_session_timeout = '5s'`)
		ann := f.ConnectAs("ann")
		for _, change := range []string{
			"SELECT", "SET statement_timeout = 0", "SET statement_timeout = '1d'", "RESET ALL", "SELECT set_config('statement_timeout', '0', false)",
		} {
			ann.Run(change)
			ann.RequireResult("SHOW statement_timeout", "2s")
		}
		ann.RequireResult("SET statement_timeout = '1s'; SHOW statement_timeout", "1s")
		ann.RequireError("SELECT pg_sleep(3)", sqlerror.QueryCanceled)
		ann.RequireError("SET tessel.query_memory_limit = '1GB'; SELECT count(DISTINCT i) FROM generate_series(1, 100000) i", sqlerror.OutOfMemory)
		ann.RequireError("SET tessel.max_statement_timeout = 0", sqlerror.CantChangeRuntimeParameter)
		ann.RequireDenied("ALTER ROLE ann RESET tessel.max_query_memory_limit", "ALTER ROLE ann SET tessel.max_query_memory_limit = '1GB'", "ALTER ROLE ann RESET ALL")

		ann.Run("ALTER ROLE ann SET statement_timeout = 0")
		config := f.NewConnConfig("gateway-1")
		config.User, config.RuntimeParams["idle_in_transaction_session_timeout"] = "ann", "0"
		connection, err := pgx.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		harness.Client{Conn: connection, T: t}.RequireResult("SHOW statement_timeout; SHOW idle_in_transaction_session_timeout", "2s\n5s")
		require.NoError(t, connection.Close(t.Context()))
	})
}

func TestConnectionLimitCountsTheSessionsOfAGateway(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.RequireError("CREATE USER ann CONNECTION LIMIT -2", sqlerror.InvalidParameterValue)
		f.First.RequireResult("CREATE USER ann CONNECTION LIMIT 1; SELECT rolconnlimit FROM pg_roles WHERE rolname = 'ann'", "1")
		ann, config := f.ConnectAs("ann"), f.NewConnConfig("gateway-2")
		config.User = "ann"
		_, err := pgx.ConnectConfig(t.Context(), config)
		require.Equal(t, sqlerror.TooManyConnections, harness.GetCode(err))

		require.NoError(t, ann.Close(t.Context()))
		time.Sleep(time.Second)
		f.ConnectAs("ann")
		f.First.Run("ALTER ROLE ann CONNECTION LIMIT -1")
		f.ConnectAs("ann")
	})
}
