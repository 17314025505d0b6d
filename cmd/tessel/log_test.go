package main

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func readHTTPBody(t require.TestingT, httpURL string) string {
	response, err := http.Get(httpURL)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return string(body)
}

func TestSlowQueryLogHoldsNoValues(t *testing.T) {
	t.Parallel()
	requireFailure(t, `the log format is "xml"`, "gateway", "--log-format", "xml")
	requireFailure(t, "must not be negative", "gateway", "--slow-query-threshold", "-1s")
	c := startProcessCluster(t, 1, 3)
	c.startNode("gateway-2", "--log-format", "json", "--slow-query-threshold", "1ns")
	c.waitUntilReady("gateway-2")
	for _, sql := range []string{
		"CREATE TABLE cards (number text PRIMARY KEY)", "CREATE USER ann PASSWORD 'secret'", "INSERT INTO cards VALUES ('secret'), ('secret 2') -- secret",
	} {
		require.NoError(t, runSQL(t.Context(), c.getURL("gateway-2"), sql))
	}
	require.Error(t, runSQL(t.Context(), c.getURL("gateway-2"), "INSERT INTO cards VALUES ($$secret$$)"))

	var statements []string
	for line := range strings.Lines(c.readLog("gateway-2")) {
		require.NotContains(t, line, "secret")
		var record struct{ Msg, User, SQLState, Query string }
		require.NoError(t, json.Unmarshal([]byte(line), &record), line)
		if record.Msg == "slow query" {
			statements = append(statements, strings.Join([]string{record.User, record.SQLState, record.Query}, " "))
		}
	}
	require.Equal(t, []string{
		"tessel 00000 CREATE TABLE cards (number text PRIMARY KEY)", "tessel 00000 CREATE USER ann PASSWORD ?",
		"tessel 00000 INSERT INTO cards VALUES (?)", "tessel 23505 INSERT INTO cards VALUES (?)",
	}, statements)
	require.Contains(t, readHTTPBody(t, "http://"+c.getAddress("gateway-2"+httpSuffix)+"/metrics"), "tessel_sql_slow_queries_total 4\n")
}
