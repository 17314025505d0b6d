package gateway_test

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

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestStatementTimeout(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("SET statement_timeout = '1s'")
		f.first.requireError(addToBalance+"; SELECT pg_sleep(2)", sqlerror.QueryCanceled)
		f.first.requireResult("SELECT pg_sleep(0.7); SELECT pg_sleep(0.7); "+readBalance, "\n\n100")
	})
}

func TestCancelRequest(t *testing.T) {
	for _, gatewayName := range []string{"gateway-1", "gateway-2"} {
		t.Run(gatewayName, func(t *testing.T) { testCancelRequest(t, gatewayName) })
	}
}

func testCancelRequest(t *testing.T, gatewayName string) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		sendCancelRequest := func(secretKey []byte) {
			config := f.NewConnConfig(gatewayName)
			socket, err := config.DialFunc(t.Context(), "tcp", fmt.Sprintf("%s:%d", config.Host, config.Port))
			require.NoError(t, err)
			frontend := pgproto3.NewFrontend(socket, socket)
			frontend.Send(&pgproto3.CancelRequest{ProcessID: f.first.PgConn().PID(), SecretKey: secretKey})
			require.NoError(t, frontend.Flush())
			_, err = frontend.Receive()
			require.Error(t, err, "the server closes the connection without a response")
			require.NoError(t, socket.Close())
		}
		secretKey := f.first.PgConn().SecretKey()
		time.AfterFunc(time.Second, func() { sendCancelRequest(secretKey) })
		f.first.requireError("SELECT pg_sleep(60)", sqlerror.QueryCanceled)

		// A request for an idle connection, or with the wrong key, cancels nothing.
		sendCancelRequest(secretKey)
		time.AfterFunc(time.Second, func() { sendCancelRequest(append([]byte{^secretKey[0]}, secretKey[1:]...)) })
		f.first.run("SELECT pg_sleep(2)")
	})
}

func TestDisconnectCancelsTheStatement(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.PgConn().Frontend().Send(&pgproto3.Query{String: "SELECT pg_sleep(2); " + addToBalance})
		require.NoError(t, f.first.PgConn().Frontend().Flush())
		time.Sleep(time.Second)
		require.NoError(t, f.first.Close(t.Context()))
		time.Sleep(3 * time.Second)
		f.second.requireResult(readBalance, "100")
	})
}

func TestMessagesThatArriveDuringASlowStatementAreKept(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		frontend := f.first.PgConn().Frontend()
		frontend.Send(&pgproto3.Parse{Query: "SELECT pg_sleep(2)"})
		frontend.Send(&pgproto3.Bind{})
		frontend.Send(&pgproto3.Execute{})
		frontend.Send(&pgproto3.Flush{})
		require.NoError(t, frontend.Flush())
		time.Sleep(time.Second)
		require.Contains(t, exchange(t, f.first.Conn, "", append(newExecution(readBalance), &pgproto3.Sync{})...), "100")
	})
}

func requireFatalError(t *testing.T, c client, expected sqlerror.Code) {
	message, err := c.PgConn().Frontend().Receive()
	require.NoError(t, err)
	require.Equal(t, "error "+string(expected), describeMessage(message))
	_, err = c.PgConn().Frontend().Receive()
	require.Error(t, err)
}

func TestIdleInTransactionTimeout(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("SET idle_in_transaction_session_timeout = '1s'")
		time.Sleep(2 * time.Second)
		f.first.run("BEGIN")
		requireFatalError(t, f.first, sqlerror.IdleInTransactionSessionTimeout)
	})
}

func TestMalformedMessagesEndTheConnection(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		for message, expected := range map[string]sqlerror.Code{
			string(binary.BigEndian.AppendUint32([]byte{'Q'}, 1<<30)): sqlerror.ProgramLimitExceeded,
			"?\x00\x00\x00\x04":     sqlerror.ProtocolViolation,
			"B\x00\x00\x00\x05\x00": sqlerror.ProtocolViolation,
		} {
			c := client{f.Connect("gateway-1"), t}
			_, err := io.WriteString(c.PgConn().Conn(), message)
			require.NoError(t, err)
			requireFatalError(t, c, expected)
		}
		f.first.requireResult(readBalance, "100")
	})
}

// The test runs on real time, because pgx waits for a mutex during COPY, which stops a virtual clock.
func TestLargeCopyAndResult(t *testing.T) {
	const rowCount = 30_000
	t.Parallel()
	c := client{testcluster.Start(t, testcluster.Options{MetaCount: 1, GatewayCount: 1}).Connect("gateway-1"), t}
	c.run(accountsSchema)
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
	c.run("CREATE UNIQUE INDEX ON accounts (id, balance)")
	c.run("CREATE INDEX ON accounts (balance)")
	c.requireResult("SELECT count(*) FROM accounts WHERE balance >= 0", fmt.Sprint(rowCount+3))
}

func TestIncompleteCopyLoadsNothing(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const copyAccounts = "COPY accounts FROM STDIN"
		require.Contains(t, exchange(t, f.first.Conn, "", &pgproto3.Query{String: copyAccounts},
			&pgproto3.CopyData{Data: []byte("4\t4\n")}, &pgproto3.CopyFail{Message: "disk error"}), "error 57014 at COPY accounts, line 1")

		f.first.PgConn().Frontend().Send(&pgproto3.Query{String: copyAccounts})
		f.first.PgConn().Frontend().Send(&pgproto3.CopyData{Data: []byte("4\t4\n")})
		require.NoError(t, f.first.PgConn().Frontend().Flush())
		time.Sleep(time.Second)
		require.NoError(t, f.first.PgConn().Conn().Close())
		time.Sleep(time.Second)
		f.second.requireResult("SELECT count(*) FROM accounts", "3")
	})
}

func TestExecuteDoesNotReuseTheSnapshotOfAnEarlierParse(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		frontend := f.first.PgConn().Frontend()
		frontend.Send(&pgproto3.Parse{Query: readBalance})
		frontend.Send(&pgproto3.Flush{})
		require.NoError(t, frontend.Flush())
		_, err := frontend.Receive()
		require.NoError(t, err)
		f.second.run(addToBalance)
		require.Contains(t, exchange(t, f.first.Conn, "", &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}), "101")
	})
}

func TestOversizedInputIsRefused(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.requireError("SELECT 1"+strings.Repeat(" ", 8<<20), sqlerror.ProgramLimitExceeded)
		f.first.run("CREATE TABLE blobs (name text PRIMARY KEY, body text)")
		f.first.requireError("INSERT INTO blobs VALUES (repeat('x', 10000))", sqlerror.ProgramLimitExceeded)
		// A gateway of the test cluster has 128 MiB for writes. With ON CONFLICT they are not staged.
		const insertBlobs = "BEGIN; INSERT INTO blobs SELECT i, repeat('x', 1000000) FROM generate_series(1, 80) i ON CONFLICT DO NOTHING"
		f.first.run(insertBlobs)
		neighbor := client{f.Connect("gateway-1"), f.first.t}
		neighbor.requireError(strings.Replace(insertBlobs, "SELECT i", "SELECT -i", 1), sqlerror.OutOfMemory)
		f.first.run("ROLLBACK")
		neighbor.run("ROLLBACK; " + insertBlobs)
	})
}
