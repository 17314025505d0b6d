package operations_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// start runs sql in the background. wait returns its SQLSTATE, or "" after a success.
func start(c harness.Client, sql string) (wait func() sqlerror.Code) {
	result := make(chan sqlerror.Code, 1)
	go func() {
		if _, err := c.PgConn().Exec(context.Background(), sql).ReadAll(); err != nil {
			result <- harness.GetCode(err)
		}
		close(result)
	}()
	time.Sleep(time.Second)
	return func() sqlerror.Code { return <-result }
}

func selectActivity(c harness.Client, columns string) string {
	return fmt.Sprintf("SELECT %s FROM pg_stat_activity WHERE pid = %d", columns, c.PgConn().PID())
}

func TestActivityOfAnotherGateway(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.Second.RequireResult("SELECT gateway, pid = pg_backend_pid(), state FROM pg_stat_activity ORDER BY 1", "gateway-1|f|idle\ngateway-2|t|active")
		describe := selectActivity(f.First, "usename, application_name, state, date_trunc('second', now() - xact_start), query")
		f.First.Run("SET application_name = 'till'")
		f.First.Run("BEGIN; SELECT 1")
		time.Sleep(3 * time.Second)
		f.Second.RequireResult(describe, "tessel|till|idle in transaction|00:00:03|SELECT 1")

		wait := start(f.First, "SELECT 2; SELECT pg_sleep(60)")
		f.Second.RequireResult(describe, "tessel|till|active|00:00:04|SELECT pg_sleep(60)")
		f.Second.RequireResult(f.First.SelectSignal("pg_cancel_backend"), "t")
		require.Equal(t, sqlerror.QueryCanceled, wait())
		f.Second.RequireResult(selectActivity(f.First, "state, date_trunc('second', state_change - query_start)"), "idle in transaction (aborted)|00:00:01")

		f.First.Run("ROLLBACK; CREATE USER ann PASSWORD 'secret' /* secret */")
		f.Second.RequireResult(describe, "tessel|till|idle|NULL|CREATE USER ann PASSWORD ?")
		f.First.RequireError("CALL tessel.absent('s3://bucket', 'secret')", sqlerror.UndefinedFunction)
		f.Second.RequireResult(selectActivity(f.First, "query"), "CALL tessel.absent(?)")
		f.Second.RequireResult("SELECT pg_cancel_backend(1), pg_cancel_backend(-1), pg_terminate_backend(pg_backend_pid() + 1)", "f|f|f")
	})
}

func TestTerminateBackend(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		wait := start(f.First, "BEGIN; "+harness.AddToBalance+"; SELECT pg_sleep(60); COMMIT")
		f.Second.RequireResult(f.First.SelectSignal("pg_terminate_backend"), "t")
		require.Equal(t, sqlerror.AdminShutdown, wait())

		idle := harness.Client{Conn: f.Connect("gateway-1"), T: t}
		idle.Run("BEGIN; " + harness.AddToBalance)
		f.Second.RequireResult(idle.SelectSignal("pg_terminate_backend"), "t")
		_, err := idle.PgConn().ReceiveMessage(t.Context())
		require.Equal(t, sqlerror.AdminShutdown, harness.GetCode(err))

		// This client has not sent the Sync after its COMMIT.
		committed := harness.Client{Conn: f.Connect("gateway-1"), T: t}
		committed.Run("BEGIN; UPDATE accounts SET balance = 7 WHERE id = 2")
		for _, message := range harness.NewExecution("COMMIT") {
			committed.PgConn().Frontend().Send(message)
		}
		require.NoError(t, committed.PgConn().Frontend().Flush())
		time.Sleep(time.Second)
		f.Second.RequireResult(committed.SelectSignal("pg_terminate_backend")+"; SELECT balance FROM accounts WHERE id = 2", "t\n7")
		var commandTag string
		for message, err := committed.PgConn().ReceiveMessage(t.Context()); err == nil; message, err = committed.PgConn().ReceiveMessage(t.Context()) {
			if complete, isComplete := message.(*pgproto3.CommandComplete); isComplete {
				commandTag = string(complete.CommandTag)
			}
		}
		require.Equal(t, "COMMIT", commandTag)

		// This client reads nothing, so its session waits to write.
		blocked := f.Connect("gateway-1")
		blocked.PgConn().Exec(t.Context(), "SELECT repeat('x', 1000) FROM generate_series(1, 100000)")
		time.Sleep(time.Second)
		f.Second.RequireResult(harness.Client{Conn: blocked, T: t}.SelectSignal("pg_terminate_backend"), "t")
		time.Sleep(2 * time.Second)
		f.Second.RequireResult("SELECT count(*) FROM pg_stat_activity; "+harness.ReadBalance, "1\n100")
	})
}

func TestOnlySuperusersReachTheSessionsOfOtherRoles(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER ann IN ROLE pg_read_all_data")
		observer, own := harness.Client{Conn: harness.ConnectAs(t, f.Cluster, "gateway-2", "ann"), T: t}, harness.Client{Conn: harness.ConnectAs(t, f.Cluster, "gateway-1", "ann"), T: t}
		waitForOther, waitForOwn := start(f.First, "SELECT pg_sleep(10)"), start(own, "SELECT pg_sleep(60)")
		observer.RequireResult(selectActivity(f.First, "usename, state, query_start, query"), "tessel|NULL|NULL|<insufficient privilege>")
		observer.RequireResult(selectActivity(own, "usename, state, query"), "ann|active|SELECT pg_sleep(60)")
		for _, target := range []harness.Client{f.First, f.Second} {
			observer.RequireError(target.SelectSignal("pg_cancel_backend"), sqlerror.InsufficientPrivilege)
			observer.RequireError(target.SelectSignal("pg_terminate_backend"), sqlerror.InsufficientPrivilege)
		}
		observer.RequireResult(own.SelectSignal("pg_cancel_backend"), "t")
		require.Equal(t, sqlerror.QueryCanceled, waitForOwn())
		require.Empty(t, waitForOther())
	})
}

func TestActivityDuringFaults(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{})
		const listStates = "SELECT gateway, state FROM pg_stat_activity ORDER BY 1"
		f.Second.Run(listStates)
		f.Crash(f.GetMetaLeaderName())
		f.Second.RequireResult(listStates, "gateway-1|idle\ngateway-2|active")

		f.Isolate("gateway-1")
		f.Second.RequireResult(listStates, "gateway-1|unreachable\ngateway-2|active")
		f.Second.RequireError(f.First.SelectSignal("pg_cancel_backend"), sqlerror.SystemError)

		// Meta forgets the gateway, which keeps its process IDs when it returns.
		time.Sleep(time.Minute)
		f.Second.RequireResult(listStates, "gateway-2|active")
		f.Network.Heal()
		f.WaitUntil("gateway-1 answers", func() bool { return f.Second.Run(selectActivity(f.First, "state")) == "idle" })
		f.Second.RequireResult(f.First.SelectSignal("pg_terminate_backend"), "t")
	})
}
