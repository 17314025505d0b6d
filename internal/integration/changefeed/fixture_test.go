package changefeed_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/workload/feed"
)

const createSlotSQL = "SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')"

// consumer is a replication connection whose methods fail the test on an unexpected result.
type consumer struct {
	*feed.Consumer
	t *testing.T
	// writer is the connection that the test writes with.
	writer harness.Client
}

func connectConsumer(f harness.Fixture, gatewayName, user string) (consumer, error) {
	t, config := f.First.T, f.NewConnConfig(gatewayName)
	config.User = user
	connected, err := feed.Connect(t.Context(), &config.Config)
	if err == nil {
		t.Cleanup(func() { _ = connected.Close(context.Background()) }) // The server may have closed it.
	}
	return consumer{connected, t, f.First}, err
}

func openConsumer(f harness.Fixture, gatewayName string) consumer {
	c, err := connectConsumer(f, gatewayName, "tessel")
	require.NoError(f.First.T, err)
	return c
}

// startConsumer creates the slot "warehouse" and streams it on the gateway that f.First does not use.
func startConsumer(f harness.Fixture, publicationNames string) consumer {
	f.First.Run(createSlotSQL)
	c := openConsumer(f, "gateway-2")
	require.NoError(c.t, c.Start(c.t.Context(), "warehouse", 0, publicationNames))
	return c
}

func (c consumer) run(command string) []string {
	c.t.Helper()
	results, err := c.Exec(c.t.Context(), command).ReadAll()
	require.NoError(c.t, err, command)
	var values []string
	for _, row := range results[0].Rows {
		for _, value := range row {
			values = append(values, string(value))
		}
	}
	return values
}

func (c consumer) requireError(command string, expected sqlerror.Code) {
	c.t.Helper()
	_, err := c.Exec(c.t.Context(), command).ReadAll()
	require.Equal(c.t, expected, harness.GetCode(err), "%s: %v", command, err)
}

// receiveAll returns the transactions that were acknowledged before the call, and the position after them.
func (c consumer) receiveAll() (transactions []feed.Transaction, position pglogrepl.LSN) {
	c.t.Helper()
	endLSN, err := pglogrepl.ParseLSN(c.writer.Run("SELECT pg_current_wal_lsn()"))
	require.NoError(c.t, err)
	for position < endLSN {
		received, err := c.Receive(c.t.Context())
		require.NoError(c.t, err)
		if position = received.EndLSN; len(received.Changes) > 0 {
			transactions = append(transactions, received)
		}
	}
	return transactions, position
}

// requireTransactions takes each transaction as its changes, sorted and separated by "; ".
func (c consumer) requireTransactions(expected ...string) (position pglogrepl.LSN) {
	c.t.Helper()
	transactions, position := c.receiveAll()
	var actual []string
	for _, transaction := range transactions {
		var changes []string
		for _, change := range transaction.Changes {
			changes = append(changes, change.String())
		}
		actual = append(actual, strings.Join(slices.Sorted(slices.Values(changes)), "; "))
	}
	require.Equal(c.t, expected, actual)
	return position
}

// requireEnd reads the stream until it fails.
func (c consumer) requireEnd(expected sqlerror.Code) {
	c.t.Helper()
	for {
		if _, err := c.Receive(c.t.Context()); err != nil {
			require.Equal(c.t, expected, harness.GetCode(err), "%v", err)
			return
		}
	}
}
