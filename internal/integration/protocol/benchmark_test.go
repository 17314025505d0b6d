package protocol_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

// The benchmarks run the client and the whole cluster in one process, so use a profile to
// tell the gateway's share.

func startBenchmarkCluster(b *testing.B) *pgx.Conn {
	cluster := testcluster.Start(b, testcluster.Options{MetaCount: 1, GatewayCount: 1})
	_, err := cluster.Connect("gateway-1").Exec(b.Context(), harness.AccountsSchema+`;
		CREATE TABLE entries (account_id bigint, transfer_id bigint, amount bigint NOT NULL, PRIMARY KEY (account_id, transfer_id));
		CREATE USER teller; GRANT ALL ON accounts, entries TO teller`)
	require.NoError(b, err)
	connection := harness.ConnectAs(b, cluster, "gateway-1", "teller")
	b.ReportAllocs()
	return connection
}

func BenchmarkPipelinedTransfer(b *testing.B) {
	connection := startBenchmarkCluster(b)
	for transferID := 0; b.Loop(); transferID++ {
		batch := &pgx.Batch{}
		batch.Queue("BEGIN")
		batch.Queue("UPDATE accounts SET balance = balance - $1 WHERE id = $2", 5, 1)
		batch.Queue("UPDATE accounts SET balance = balance + $1 WHERE id = $2", 5, 2)
		batch.Queue("INSERT INTO entries VALUES ($1, $3, 0 - $4::bigint), ($2, $3, $4)", 1, 2, transferID, 5)
		batch.Queue("COMMIT")
		require.NoError(b, connection.SendBatch(b.Context(), batch).Close())
	}
}

func BenchmarkPointRead(b *testing.B) {
	connection := startBenchmarkCluster(b)
	for b.Loop() {
		var balance int64
		require.NoError(b, connection.QueryRow(b.Context(), "SELECT balance FROM accounts WHERE id = $1", 1).Scan(&balance))
	}
}
