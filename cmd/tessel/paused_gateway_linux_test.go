package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/localcluster"
)

// K1103: the gateway resumes with each statement and the end of its connection in one socket.
func TestPausedGatewayCommitsNothingForAClosedConnection(t *testing.T) {
	const clientCount = 20
	directory, options := t.TempDir(), localcluster.NewOptions()
	require.NoError(t, options.ChooseFreePorts())
	requireSuccess(t, "cluster", "start", "--data-dir", directory, "--metas", "1", "--stores", "1", "--gateways", "1", "--memory-limit", "2GiB", "--base-port", strconv.Itoa(options.BasePort))
	t.Cleanup(func() { requireSuccess(t, "cluster", "stop", "--data-dir", directory) })
	cluster, err := localcluster.Open(directory)
	require.NoError(t, err)
	clients := make([]*pgx.Conn, 1+clientCount)
	for i := range clients {
		clients[i], err = pgx.Connect(t.Context(), cluster.GetSQLURLs()[0])
		require.NoError(t, err)
		_, err = clients[i].Exec(t.Context(), "CREATE TABLE IF NOT EXISTS payments (id int PRIMARY KEY)")
		require.NoError(t, err)
	}
	reader := clients[clientCount]
	countRows := func(table string) (rowCount int) {
		require.NoError(t, reader.QueryRow(t.Context(), "SELECT count(*) FROM "+table).Scan(&rowCount))
		return rowCount
	}

	gateway, err := cluster.FindNode("gateway-1")
	require.NoError(t, err)
	require.NoError(t, gateway.Signal(syscall.SIGSTOP))
	require.Eventually(t, func() bool {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", gateway.PID))
		return err == nil && strings.Contains(string(status), "T (stopped)")
	}, time.Minute, 10*time.Millisecond)
	for i, client := range clients[:clientCount] {
		client.PgConn().Frontend().Send(&pgproto3.Query{String: fmt.Sprintf("INSERT INTO payments VALUES (%d)", i)})
		require.NoError(t, client.PgConn().Frontend().Flush())
		require.NoError(t, client.PgConn().Conn().Close())
	}
	time.Sleep(2 * time.Second) // Another gateway would now report this one as unreachable.
	require.NoError(t, gateway.Signal(syscall.SIGCONT))
	for countRows("pg_stat_activity WHERE pid IS NOT NULL") > 1 {
		time.Sleep(10 * time.Millisecond)
	}
	require.Zero(t, countRows("payments"))
}
