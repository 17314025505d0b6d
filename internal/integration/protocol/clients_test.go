package protocol_test

import (
	"net/url"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/pgtest"
	"tessel/internal/testcluster"
)

// startLoopbackCluster returns a URL with the user and database of pgtest's.
func startLoopbackCluster(t *testing.T) string {
	address, err := url.Parse(testcluster.Start(t, testcluster.Options{MetaCount: 1, GatewayCount: 1}).ServeOnLoopback("gateway-1"))
	require.NoError(t, err)
	address.Path = "/postgres"
	return address.String()
}

// runClient runs a program with serverURL as its last argument, and returns its output.
func runClient(t *testing.T, serverURL, program string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, append(arguments, serverURL)...)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// requireSameOutput runs a client against PostgreSQL and against Tessel.
func requireSameOutput(t *testing.T, program string, arguments ...string) {
	expected := runClient(t, pgtest.Start(t).URL, program, arguments...)
	require.Equal(t, expected, runClient(t, startLoopbackCluster(t), program, arguments...))
}

func TestPsql(t *testing.T) {
	t.Parallel()
	requireSameOutput(t, pgtest.FindProgram(t, "psql"), "-X", "-v", "ON_ERROR_STOP=1", "-f", "testdata/drivers/describe.psql")
}

func TestPgbench(t *testing.T) {
	t.Parallel()
	serverURL, pgbench := startLoopbackCluster(t), pgtest.FindProgram(t, "pgbench")
	runClient(t, serverURL, pgbench, "--initialize", "--quiet")
	for _, protocol := range []string{"simple", "extended", "prepared"} {
		// The script reads a balance, so a conflict reaches pgbench, which retries.
		output := runClient(t, serverURL, pgbench, "--no-vacuum", "--protocol", protocol, "--client", "2", "--transactions", "10", "--max-tries", "1000")
		require.Contains(t, output, "actually processed: 20/20")
	}
	output := runClient(t, serverURL, pgtest.FindProgram(t, "psql"), "-XAt", "-c", `SELECT count(*),
		sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts), sum(delta) = (SELECT sum(bbalance) FROM pgbench_branches) FROM pgbench_history`)
	require.Equal(t, "60|t|t", strings.TrimSpace(output))
}

func TestDumpRestoresIntoPostgreSQLAndTessel(t *testing.T) {
	t.Parallel()
	psql, sourceURL, dumpPath := pgtest.FindProgram(t, "psql"), startLoopbackCluster(t), filepath.Join(t.TempDir(), "ledger.dump")
	runPsql := func(serverURL string, arguments ...string) string {
		return runClient(t, serverURL, psql, append([]string{"-XqAt", "-v", "ON_ERROR_STOP=1"}, arguments...)...)
	}
	describe := func(serverURL string) string {
		return runPsql(serverURL, "-c", `SELECT * FROM ledger.payments ORDER BY id; SELECT state, "Fees" FROM a_view ORDER BY 1; TABLE altered; COPY without_key TO STDOUT;
			SELECT indexname FROM pg_indexes WHERE schemaname = 'ledger' ORDER BY 1; SELECT col_description('ledger.payments'::regclass, 7);
			SELECT has_table_privilege('auditor', 'ledger.totals', 'select'), has_table_privilege('auditor', 'ledger.payments', 'select');
			INSERT INTO ledger.payments (amount) VALUES (100) RETURNING id > 20, line > 20, reference > 119, status, fee, created`)
	}
	runPsql(sourceURL, "-f", "testdata/drivers/dump.psql")
	runClient(t, sourceURL, pgtest.FindProgram(t, "pg_dump"), "--format=directory", "--jobs=3", "--file", dumpPath)
	require.Contains(t, runClient(t, sourceURL, pgtest.FindProgram(t, "pg_dumpall"), "--no-role-passwords", "--dbname"), "CREATE ROLE auditor;")
	expected := describe(sourceURL)
	for _, targetURL := range []string{pgtest.Start(t).URL, startLoopbackCluster(t)} {
		runPsql(targetURL, "-c", "CREATE ROLE auditor")
		runClient(t, targetURL, pgtest.FindProgram(t, "pg_restore"), "--no-owner", "--exit-on-error", dumpPath, "--dbname")
		require.Equal(t, expected, describe(targetURL))
	}
	// describe has inserted a row, and the primary key is not an added index here.
	runClient(t, sourceURL, pgtest.FindProgram(t, "pg_restore"), "--clean", "--exit-on-error", dumpPath, "--dbname")
	require.Equal(t, expected, describe(sourceURL))
}

func TestPartitionsSurviveDumpsInBothDirections(t *testing.T) {
	t.Parallel()
	runPsql := func(serverURL string, arguments ...string) string {
		return runClient(t, serverURL, pgtest.FindProgram(t, "psql"), append([]string{"-XqAt", "-v", "ON_ERROR_STOP=1"}, arguments...)...)
	}
	describe := func(serverURL string) string {
		output := runPsql(serverURL, "-c", "SET TimeZone = 'UTC'", "-c", `\d+ events`, "-c", `\d+ early`, "-c", `\d events_note`, "-c",
			`SELECT tableoid::regclass, * FROM events ORDER BY id; SELECT inhrelid::regclass::text, inhparent::regclass FROM pg_inherits ORDER BY 1;
			SELECT bool_and(indisvalid) FROM pg_index`)
		return strings.ReplaceAll(output, "nextval('public.", "nextval('") // A default keeps the schema with which the dump has written it.
	}
	sourceURL := startLoopbackCluster(t)
	runPsql(sourceURL, "-c", `CREATE TABLE events (id bigserial, at timestamptz, note text, PRIMARY KEY (id, at), UNIQUE (note, at)) PARTITION BY RANGE (at);
		CREATE INDEX events_note ON events (note);
		CREATE TABLE early PARTITION OF events (note NOT NULL) FOR VALUES FROM (MINVALUE) TO ('2024-01-02 00:00+00');
		CREATE TABLE rest PARTITION OF events DEFAULT;
		INSERT INTO events VALUES (1, '2023-01-01 00:00+00', 'a'), (2, '2025-01-01 00:00+00', NULL)`)
	expected := describe(sourceURL)
	for _, targetURL := range []string{pgtest.Start(t).URL, startLoopbackCluster(t)} {
		dumpPath := filepath.Join(t.TempDir(), "events.sql")
		runClient(t, sourceURL, pgtest.FindProgram(t, "pg_dump"), "--no-owner", "--file", dumpPath)
		runPsql(targetURL, "-f", dumpPath)
		require.Equal(t, expected, describe(targetURL))
		sourceURL = targetURL
	}
}
