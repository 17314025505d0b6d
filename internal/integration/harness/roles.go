package harness

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func ConnectAs(t testing.TB, cluster *testcluster.Cluster, gatewayName, user string) *pgx.Conn {
	config := cluster.NewConnConfig(gatewayName)
	config.User = user
	connection, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close(context.Background())) })
	return connection
}

// ConnectAs connects to the gateway that f.first does not use.
func (f Fixture) ConnectAs(user string) Client {
	return Client{ConnectAs(f.First.T, f.Cluster, "gateway-2", user), f.First.T}
}

func (c Client) RequireDenied(statements ...string) {
	c.T.Helper()
	for _, sql := range statements {
		c.RequireError(sql, sqlerror.InsufficientPrivilege)
		c.Run("ROLLBACK")
	}
}
