package gateway_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// start runs sql in the background. wait returns its SQLSTATE, or "" after a success.
func (c client) start(sql string) (wait func() sqlerror.Code) {
	result := make(chan sqlerror.Code, 1)
	go func() {
		if _, err := c.PgConn().Exec(context.Background(), sql).ReadAll(); err != nil {
			result <- getCode(err)
		}
		close(result)
	}()
	time.Sleep(time.Second)
	return func() sqlerror.Code { return <-result }
}

func (c client) selectActivity(columns string) string {
	return fmt.Sprintf("SELECT %s FROM pg_stat_activity WHERE pid = %d", columns, c.PgConn().PID())
}

func (c client) selectSignal(function string) string {
	return fmt.Sprintf("SELECT %s(%d)", function, c.PgConn().PID())
}

func TestActivityOfAnotherGateway(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.second.requireResult("SELECT gateway, pid = pg_backend_pid(), state FROM pg_stat_activity ORDER BY 1", "gateway-1|f|idle\ngateway-2|t|active")
		describe := f.first.selectActivity("usename, application_name, state, date_trunc('second', now() - xact_start), query")
		f.first.run("SET application_name = 'till'")
		f.first.run("BEGIN; SELECT 1")
		time.Sleep(3 * time.Second)
		f.second.requireResult(describe, "tessel|till|idle in transaction|00:00:03|SELECT 1")

		wait := f.first.start("SELECT 2; SELECT pg_sleep(60)")
		f.second.requireResult(describe, "tessel|till|active|00:00:04|SELECT pg_sleep(60)")
		f.second.requireResult(f.first.selectSignal("pg_cancel_backend"), "t")
		require.Equal(t, sqlerror.QueryCanceled, wait())
		f.second.requireResult(f.first.selectActivity("state, date_trunc('second', state_change - query_start)"), "idle in transaction (aborted)|00:00:01")

		f.first.run("ROLLBACK; CREATE USER ann PASSWORD 'secret' /* secret */")
		f.second.requireResult(describe, "tessel|till|idle|NULL|CREATE USER ann PASSWORD ?")
		f.first.requireError("CALL tessel.absent('s3://bucket', 'secret')", sqlerror.UndefinedFunction)
		f.second.requireResult(f.first.selectActivity("query"), "CALL tessel.absent(?)")
		f.second.requireResult("SELECT pg_cancel_backend(1), pg_cancel_backend(-1), pg_terminate_backend(pg_backend_pid() + 1)", "f|f|f")
	})
}

func TestTerminateBackend(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		wait := f.first.start("BEGIN; " + addToBalance + "; SELECT pg_sleep(60); COMMIT")
		f.second.requireResult(f.first.selectSignal("pg_terminate_backend"), "t")
		require.Equal(t, sqlerror.AdminShutdown, wait())

		idle := client{f.Connect("gateway-1"), t}
		idle.run("BEGIN; " + addToBalance)
		f.second.requireResult(idle.selectSignal("pg_terminate_backend"), "t")
		_, err := idle.PgConn().ReceiveMessage(t.Context())
		require.Equal(t, sqlerror.AdminShutdown, getCode(err))

		// This client has not sent the Sync after its COMMIT.
		committed := client{f.Connect("gateway-1"), t}
		committed.run("BEGIN; UPDATE accounts SET balance = 7 WHERE id = 2")
		for _, message := range newExecution("COMMIT") {
			committed.PgConn().Frontend().Send(message)
		}
		require.NoError(t, committed.PgConn().Frontend().Flush())
		time.Sleep(time.Second)
		f.second.requireResult(committed.selectSignal("pg_terminate_backend")+"; SELECT balance FROM accounts WHERE id = 2", "t\n7")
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
		f.second.requireResult(client{blocked, t}.selectSignal("pg_terminate_backend"), "t")
		time.Sleep(2 * time.Second)
		f.second.requireResult("SELECT count(*) FROM pg_stat_activity; "+readBalance, "1\n100")
	})
}

func TestOnlySuperusersReachTheSessionsOfOtherRoles(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE USER ann IN ROLE pg_read_all_data")
		observer, own := client{connectAs(t, f.Cluster, "gateway-2", "ann"), t}, client{connectAs(t, f.Cluster, "gateway-1", "ann"), t}
		waitForOther, waitForOwn := f.first.start("SELECT pg_sleep(10)"), own.start("SELECT pg_sleep(60)")
		observer.requireResult(f.first.selectActivity("usename, state, query_start, query"), "tessel|NULL|NULL|<insufficient privilege>")
		observer.requireResult(own.selectActivity("usename, state, query"), "ann|active|SELECT pg_sleep(60)")
		for _, target := range []client{f.first, f.second} {
			observer.requireError(target.selectSignal("pg_cancel_backend"), sqlerror.InsufficientPrivilege)
			observer.requireError(target.selectSignal("pg_terminate_backend"), sqlerror.InsufficientPrivilege)
		}
		observer.requireResult(own.selectSignal("pg_cancel_backend"), "t")
		require.Equal(t, sqlerror.QueryCanceled, waitForOwn())
		require.Empty(t, waitForOther())
	})
}

func TestActivityDuringFaults(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{})
		const listStates = "SELECT gateway, state FROM pg_stat_activity ORDER BY 1"
		f.second.run(listStates)
		f.Crash(f.GetMetaLeaderName())
		f.second.requireResult(listStates, "gateway-1|idle\ngateway-2|active")

		f.Isolate("gateway-1")
		f.second.requireResult(listStates, "gateway-1|unreachable\ngateway-2|active")
		f.second.requireError(f.first.selectSignal("pg_cancel_backend"), sqlerror.SystemError)

		// Meta forgets the gateway, which keeps its process IDs when it returns.
		time.Sleep(time.Minute)
		f.second.requireResult(listStates, "gateway-2|active")
		f.Network.Heal()
		f.WaitUntil("gateway-1 answers", func() bool { return f.second.run(f.first.selectActivity("state")) == "idle" })
		f.second.requireResult(f.first.selectSignal("pg_terminate_backend"), "t")
	})
}
