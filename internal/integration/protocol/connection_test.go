package protocol_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestStatementTimeout(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("SET statement_timeout = '1s'")
		f.First.RequireError(harness.AddToBalance+"; SELECT pg_sleep(2)", sqlerror.QueryCanceled)
		f.First.RequireResult("SELECT pg_sleep(0.7); SELECT pg_sleep(0.7); "+harness.ReadBalance, "\n\n100")
	})
}

func TestCancelRequest(t *testing.T) {
	for _, gatewayName := range []string{"gateway-1", "gateway-2"} {
		t.Run(gatewayName, func(t *testing.T) { testCancelRequest(t, gatewayName) })
	}
}

func testCancelRequest(t *testing.T, gatewayName string) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		sendCancelRequest := func(secretKey []byte) {
			config := f.NewConnConfig(gatewayName)
			socket, err := config.DialFunc(t.Context(), "tcp", fmt.Sprintf("%s:%d", config.Host, config.Port))
			require.NoError(t, err)
			frontend := pgproto3.NewFrontend(socket, socket)
			frontend.Send(&pgproto3.CancelRequest{ProcessID: f.First.PgConn().PID(), SecretKey: secretKey})
			require.NoError(t, frontend.Flush())
			_, err = frontend.Receive()
			require.Error(t, err, "the server closes the connection without a response")
			require.NoError(t, socket.Close())
		}
		secretKey := f.First.PgConn().SecretKey()
		time.AfterFunc(time.Second, func() { sendCancelRequest(secretKey) })
		f.First.RequireError("SELECT pg_sleep(60)", sqlerror.QueryCanceled)

		// A request for an idle connection, or with the wrong key, cancels nothing.
		sendCancelRequest(secretKey)
		time.AfterFunc(time.Second, func() { sendCancelRequest(append([]byte{^secretKey[0]}, secretKey[1:]...)) })
		f.First.Run("SELECT pg_sleep(2)")
	})
}

func TestDisconnectCancelsTheStatement(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.PgConn().Frontend().Send(&pgproto3.Query{String: "SELECT pg_sleep(2); " + harness.AddToBalance})
		require.NoError(t, f.First.PgConn().Frontend().Flush())
		time.Sleep(time.Second)
		require.NoError(t, f.First.Close(t.Context()))
		time.Sleep(3 * time.Second)
		f.Second.RequireResult(harness.ReadBalance, "100")
	})
}

func TestMessagesThatArriveDuringASlowStatementAreKept(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		frontend := f.First.PgConn().Frontend()
		frontend.Send(&pgproto3.Parse{Query: "SELECT pg_sleep(2)"})
		frontend.Send(&pgproto3.Bind{})
		frontend.Send(&pgproto3.Execute{})
		frontend.Send(&pgproto3.Flush{})
		require.NoError(t, frontend.Flush())
		time.Sleep(time.Second)
		require.Contains(t, exchange(t, f.First.Conn, "", append(harness.NewExecution(harness.ReadBalance), &pgproto3.Sync{})...), "100")
	})
}

func requireFatalError(t *testing.T, c harness.Client, expected sqlerror.Code) {
	message, err := c.PgConn().Frontend().Receive()
	require.NoError(t, err)
	require.Equal(t, "error "+string(expected), harness.DescribeMessage(message))
	_, err = c.PgConn().Frontend().Receive()
	require.Error(t, err)
}

func TestIdleInTransactionTimeout(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("SET idle_in_transaction_session_timeout = '1s'")
		time.Sleep(2 * time.Second)
		f.First.Run("BEGIN")
		requireFatalError(t, f.First, sqlerror.IdleInTransactionSessionTimeout)
	})
}

func TestMalformedMessagesEndTheConnection(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for message, expected := range map[string]sqlerror.Code{
			string(binary.BigEndian.AppendUint32([]byte{'Q'}, 1<<30)): sqlerror.ProgramLimitExceeded,
			"?\x00\x00\x00\x04":     sqlerror.ProtocolViolation,
			"B\x00\x00\x00\x05\x00": sqlerror.ProtocolViolation,
		} {
			c := harness.Client{Conn: f.Connect("gateway-1"), T: t}
			_, err := io.WriteString(c.PgConn().Conn(), message)
			require.NoError(t, err)
			requireFatalError(t, c, expected)
		}
		f.First.RequireResult(harness.ReadBalance, "100")
	})
}

// The test runs on real time, because pgx waits for a mutex during COPY, which stops a virtual clock.
func TestLargeCopyAndResult(t *testing.T) {
	const rowCount = 30_000
	t.Parallel()
	c := harness.Client{Conn: testcluster.Start(t, testcluster.Options{MetaCount: 1, GatewayCount: 1}).Connect("gateway-1"), T: t}
	c.Run(harness.AccountsSchema)
	source := pgx.CopyFromSlice(rowCount, func(i int) ([]any, error) { return []any{i + 4, i}, nil })
	copiedCount, err := c.CopyFrom(t.Context(), pgx.Identifier{"accounts"}, []string{"id", "balance"}, source)
	require.NoError(t, err)
	require.EqualValues(t, rowCount, copiedCount)
	rows, _ := c.Query(t.Context(), "SELECT id FROM accounts ORDER BY id")
	ids, err := pgx.CollectRows(rows, pgx.RowTo[int])
	require.NoError(t, err)
	require.Len(t, ids, rowCount+3)
	for i, id := range ids {
		require.Equal(t, i+1, id)
	}
	// The backfill takes more than one chunk.
	c.Run("CREATE UNIQUE INDEX ON accounts (id, balance)")
	c.Run("CREATE INDEX ON accounts (balance)")
	c.RequireResult("SELECT count(*) FROM accounts WHERE balance >= 0", fmt.Sprint(rowCount+3))
}

func TestIncompleteCopyLoadsNothing(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const copyAccounts = "COPY accounts FROM STDIN"
		require.Contains(t, exchange(t, f.First.Conn, "", &pgproto3.Query{String: copyAccounts},
			&pgproto3.CopyData{Data: []byte("4\t4\n")}, &pgproto3.CopyFail{Message: "disk error"}), "error 57014 at COPY accounts, line 1")

		f.First.PgConn().Frontend().Send(&pgproto3.Query{String: copyAccounts})
		f.First.PgConn().Frontend().Send(&pgproto3.CopyData{Data: []byte("4\t4\n")})
		require.NoError(t, f.First.PgConn().Frontend().Flush())
		time.Sleep(time.Second)
		require.NoError(t, f.First.PgConn().Conn().Close())
		time.Sleep(time.Second)
		f.Second.RequireResult("SELECT count(*) FROM accounts", "3")
	})
}

func TestExecuteDoesNotReuseTheSnapshotOfAnEarlierParse(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		frontend := f.First.PgConn().Frontend()
		frontend.Send(&pgproto3.Parse{Query: harness.ReadBalance})
		frontend.Send(&pgproto3.Flush{})
		require.NoError(t, frontend.Flush())
		_, err := frontend.Receive()
		require.NoError(t, err)
		f.Second.Run(harness.AddToBalance)
		require.Contains(t, exchange(t, f.First.Conn, "", &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}), "101")
	})
}

func TestOversizedInputIsRefused(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.RequireError("SELECT 1"+strings.Repeat(" ", 8<<20), sqlerror.ProgramLimitExceeded)
		f.First.Run("CREATE TABLE blobs (name text PRIMARY KEY, body text)")
		f.First.RequireError("INSERT INTO blobs VALUES (repeat('x', 10000))", sqlerror.ProgramLimitExceeded)
		// A gateway of the test cluster has 128 MiB for writes. Below the threshold they are not staged.
		const insertBlobs = "BEGIN; SET LOCAL tessel.staging_threshold = '1GB'; INSERT INTO blobs SELECT i, repeat('x', 1000000) FROM generate_series(1, 80) i ON CONFLICT DO NOTHING"
		f.First.Run(insertBlobs)
		neighbor := harness.Client{Conn: f.Connect("gateway-1"), T: f.First.T}
		neighbor.RequireError(strings.Replace(insertBlobs, "SELECT i", "SELECT -i", 1), sqlerror.OutOfMemory)
		f.First.Run("ROLLBACK")
		neighbor.Run("ROLLBACK; " + insertBlobs)
	})
}
