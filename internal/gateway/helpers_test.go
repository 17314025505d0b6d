package gateway_test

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

const accountsSchema = `
	CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL);
	INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100)`

// client is a connection whose methods fail the test on an unexpected result.
type client struct {
	*pgx.Conn
	t *testing.T
}

// fixture is a cluster with two gateways and the table accounts.
type fixture struct {
	*testcluster.Cluster
	// first and second are connected to different gateways.
	first, second client
}

// startFixture returns a fixture without tables.
func startFixture(t *testing.T, options testcluster.Options) fixture {
	options.GatewayCount = 2
	cluster := testcluster.Start(t, options)
	return fixture{cluster, client{cluster.Connect("gateway-1"), t}, client{cluster.Connect("gateway-2"), t}}
}

// runOnCluster runs test on virtual time.
func runOnCluster(t *testing.T, test func(*testing.T, fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1})
		f.first.run(accountsSchema)
		test(t, f)
	})
}

func getCode(err error) sqlerror.Code {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		return sqlerror.Code(serverError.Code)
	}
	return sqlerror.GetCode(err)
}

// run sends a simple query and returns its rows, one per line, or without rows its last command tag.
func (c client) run(sql string) string {
	c.t.Helper()
	results, err := c.PgConn().Exec(context.Background(), sql).ReadAll()
	require.NoError(c.t, err, sql)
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

func (c client) requireResult(sql, expected string) {
	c.t.Helper()
	require.Equal(c.t, expected, c.run(sql), sql)
}

func (c client) requireError(sql string, expected sqlerror.Code) {
	c.t.Helper()
	_, err := c.PgConn().Exec(context.Background(), sql).ReadAll()
	require.Equal(c.t, expected, getCode(err), "%s: %v", sql, err)
}
