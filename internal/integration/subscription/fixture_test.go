package subscription_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/pgtest"
	"tessel/internal/sql/catalog"
	"tessel/internal/testcluster"
)

const password = "secret-of-the-source"

// fixture is a cluster and a PostgreSQL server with the same schema and the publication "all_tables".
type fixture struct {
	*testcluster.Cluster
	t              *testing.T
	server         *pgtest.Server
	source, target harness.Client
}

func startFixture(t *testing.T, schema string) *fixture {
	return startFixtureWith(t, testcluster.Options{MetaCount: 1, GatewayCount: 2}, schema)
}

func startFixtureWith(t *testing.T, options testcluster.Options, schema string) *fixture {
	t.Parallel()
	server := pgtest.Start(t, "--wal_level=logical", "--max_replication_slots=20", "--max_wal_senders=20")
	cluster := testcluster.Start(t, options)
	f := &fixture{cluster, t, server, harness.Client{Conn: server.Connect(t), T: t}, harness.Client{Conn: cluster.Connect("gateway-1"), T: t}}
	f.runOnBoth(schema)
	f.source.Run("CREATE PUBLICATION all_tables FOR ALL TABLES")
	return f
}

func (f *fixture) runOnBoth(sql string) {
	f.t.Helper()
	f.source.Run(sql)
	f.target.Run(sql)
}

func (f *fixture) formatCreate(publications string) string {
	return fmt.Sprintf("CREATE SUBSCRIPTION follower CONNECTION '%s&password=%s' PUBLICATION %s", f.server.URL, password, publications)
}

// waitForResult repeats a query on the cluster, also after an error, until it returns true.
func (f *fixture) waitForResult(sql string) {
	f.t.Helper()
	f.WaitUntil(sql, func() (isMet bool) { return f.target.QueryRow(f.t.Context(), sql).Scan(&isMet) == nil && isMet })
}

// waitUntilApplied waits until the subscription has applied all that the source has committed. If it stops instead, the result is its error.
func (f *fixture) waitUntilApplied() (stopMessage string) {
	f.t.Helper()
	endLSN := f.source.Run("SELECT pg_current_wal_flush_lsn()")
	f.WaitUntil("the subscription reaches "+endLSN, func() bool {
		var state, appliedLSN, message string
		err := f.target.QueryRow(f.t.Context(), "SELECT state, coalesce(applied_lsn, '0/0'), coalesce(error, '') FROM tessel.subscriptions").Scan(&state, &appliedLSN, &message)
		if state == "stopped" {
			stopMessage = message
			return true
		}
		return err == nil && state == "streaming" && f.source.Run(fmt.Sprintf("SELECT '%s'::pg_lsn >= '%s'", appliedLSN, endLSN)) == "t"
	})
	return stopMessage
}

// requireEqualTables compares the tables after waitUntilApplied.
func (f *fixture) requireEqualTables(names ...string) {
	f.t.Helper()
	require.Empty(f.t, f.waitUntilApplied())
	for _, name := range names {
		query := "SELECT * FROM " + name + " ORDER BY 1, 2"
		require.Equal(f.t, strings.Split(f.source.Run(query), "\n"), strings.Split(f.target.Run(query), "\n"), name)
	}
}

// requireNoRestart runs write while the subscription streams, and requires equal tables from the same connection to the source.
func (f *fixture) requireNoRestart(write func(), tableNames ...string) {
	f.t.Helper()
	f.requireEqualTables()
	const senderSQL = "SELECT active_pid FROM pg_replication_slots WHERE slot_name = 'follower'"
	senderID := f.source.Run(senderSQL)
	write()
	f.requireEqualTables(tableNames...)
	f.source.RequireResult(senderSQL, senderID)
}

// requireStop waits until the subscription has stopped with a message that has each of parts.
func (f *fixture) requireStop(parts ...string) {
	f.t.Helper()
	f.waitForResult("SELECT state = 'stopped' FROM tessel.subscriptions")
	message := f.target.Run("SELECT error FROM tessel.subscriptions")
	for _, part := range parts {
		require.Contains(f.t, message, part)
	}
}

var copyHintPattern = regexp.MustCompile(`To copy the table again, run (TRUNCATE .*?) here`)

// copyAgain follows the remedy in message.
func (f *fixture) copyAgain(message string) {
	f.t.Helper()
	require.Contains(f.t, message, "REFRESH PUBLICATION")
	for {
		if match := copyHintPattern.FindStringSubmatch(message); match != nil {
			f.target.Run(match[1])
		}
		// The statement names the next table that has a gap.
		_, err := f.target.Exec(f.t.Context(), "ALTER SUBSCRIPTION follower REFRESH PUBLICATION")
		refusal, isRefusal := errors.AsType[*pgconn.PgError](err)
		if !isRefusal || refusal.Hint == message || !copyHintPattern.MatchString(refusal.Hint) {
			require.NoError(f.t, err)
			return
		}
		message = refusal.Hint
	}
}

// requireRepair requires a stop with messagePart, and equal tables after its remedy.
func (f *fixture) requireRepair(messagePart string, tableNames ...string) {
	f.t.Helper()
	f.requireStop(messagePart)
	f.copyAgain(f.waitUntilApplied())
	f.requireEqualTables(tableNames...)
}

// runWhileBehind runs each of statements on the source while the subscription is disabled.
func (f *fixture) runWhileBehind(statements ...string) {
	f.t.Helper()
	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	for _, sql := range statements {
		f.source.Run(sql)
	}
	f.target.Run("ALTER SUBSCRIPTION follower ENABLE")
}

// connectOnce returns a connection for one use, or nil while the gateway is down.
func (f *fixture) connectOnce(ctx context.Context, gatewayName string) *pgx.Conn {
	connection, _ := pgx.ConnectConfig(ctx, f.NewConnConfig(gatewayName))
	return connection
}

// editRecord disables the subscription, and changes what it has stored.
func (f *fixture) editRecord(edit func(*catalog.Subscription, catalog.SourceTables)) {
	f.t.Helper()
	f.target.Run("ALTER SUBSCRIPTION follower DISABLE")
	definitions := catalog.New(f.Meta, f.Router, f.Transactions, nil, slog.New(slog.DiscardHandler))
	subscriptions, _, err := definitions.ListSubscriptions(f.t.Context())
	require.NoError(f.t, err)
	states, err := definitions.ReadSourceTables(f.t.Context(), subscriptions[0].ID)
	require.NoError(f.t, err)
	_, err = definitions.UpdateSubscription(f.t.Context(), subscriptions[0], 0, func(stored *catalog.Subscription) {
		edit(stored, states)
		stored.NewSourceTables = states
	})
	require.NoError(f.t, err)
}
