package main

import (
	"regexp"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

// Only a gateway that has its own process has a gate.
func TestTransactionsAndCommitsPassTheGate(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, 1, 3)
	conn, err := pgx.Connect(t.Context(), c.getURL("gateway-1"))
	require.NoError(t, err)
	defer func() { require.NoError(t, conn.Close(t.Context())) }()
	// The 61 transactions and their 31 commits need several polls.
	for index := range 61 {
		sql := []string{"SELECT * FROM events", "INSERT INTO events VALUES (gen_random_uuid())"}[index%2]
		if index == 0 {
			sql = "CREATE TABLE events (id uuid PRIMARY KEY)"
		}
		_, err := conn.Exec(t.Context(), sql)
		require.NoError(t, err)
	}
	metrics := readHTTPBody(t, "http://"+c.getAddress("gateway-1"+httpSuffix)+"/metrics")
	match := regexp.MustCompile(`\ntessel_sql_gate_arrivals_total (\d+)\n`).FindStringSubmatch(metrics)
	require.NotNil(t, match)
	arrivalCount, err := strconv.Atoi(match[1])
	require.NoError(t, err)
	require.GreaterOrEqual(t, arrivalCount, 61+31)
}
