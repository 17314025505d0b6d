package harness

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

const (
	accountColumns = "id bigint PRIMARY KEY, balance bigint NOT NULL"
	insertAccounts = "INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100)"
	AccountsSchema = "CREATE TABLE accounts (" + accountColumns + "); " + insertAccounts
)

// Client is a connection whose methods fail the test on an unexpected result.
type Client struct {
	*pgx.Conn
	T *testing.T
}

// Fixture is a cluster with two gateways and the table accounts.
type Fixture struct {
	*testcluster.Cluster
	// first and second are connected to different gateways.
	First, Second Client
}

// StartFixture returns a fixture without tables.
func StartFixture(t *testing.T, options testcluster.Options) Fixture {
	options.GatewayCount = 2
	cluster := testcluster.Start(t, options)
	return Fixture{cluster, Client{cluster.Connect("gateway-1"), t}, Client{cluster.Connect("gateway-2"), t}}
}

// RunOnCluster runs test on virtual time.
func RunOnCluster(t *testing.T, test func(*testing.T, Fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := StartFixture(t, testcluster.Options{MetaCount: 1})
		f.First.Run(AccountsSchema)
		test(t, f)
	})
}

func GetCode(err error) sqlerror.Code {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		return sqlerror.Code(serverError.Code)
	}
	return sqlerror.GetCode(err)
}

// Run sends a simple query and returns its rows, one per line, or without rows its last command tag.
func (c Client) Run(sql string) string {
	c.T.Helper()
	results, err := c.PgConn().Exec(context.Background(), sql).ReadAll()
	require.NoError(c.T, err, sql)
	var lines []string
	for _, result := range results {
		for _, row := range result.Rows {
			lines = append(lines, formatRow(row))
		}
	}
	if lines == nil {
		return results[len(results)-1].CommandTag.String()
	}
	return strings.Join(lines, "\n")
}

func formatRow(row [][]byte) string {
	values := make([]string, len(row))
	for i, value := range row {
		if values[i] = string(value); value == nil {
			values[i] = "NULL"
		}
	}
	return strings.Join(values, "|")
}

func (c Client) RequireResult(sql, expected string) {
	c.T.Helper()
	require.Equal(c.T, expected, c.Run(sql), sql)
}

func (c Client) RequireError(sql string, expected sqlerror.Code) {
	c.T.Helper()
	_, err := c.PgConn().Exec(context.Background(), sql).ReadAll()
	require.Equal(c.T, expected, GetCode(err), "%s: %v", sql, err)
}
