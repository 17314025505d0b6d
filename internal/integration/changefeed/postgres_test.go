package changefeed_test

import (
	"bytes"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
	"tessel/internal/pgtest"
	"tessel/internal/testcluster"
)

// startSubscriber returns a cluster, the URL of its second gateway, and a PostgreSQL server with the same schema.
func startSubscriber(t *testing.T, schema string) (f harness.Fixture, url string, subscriber harness.Client) {
	t.Parallel()
	postgres := pgtest.Start(t, "--wal_level=logical", "--wal_retrieve_retry_interval=100ms", "--wal_receiver_status_interval=1s", "--max_logical_replication_workers=8", "--max_worker_processes=12")
	f, subscriber = harness.StartFixture(t, testcluster.Options{MetaCount: 1}), harness.Client{Conn: postgres.Connect(t), T: t}
	f.First.Run(schema)
	subscriber.Run(schema)
	return f, f.ServeOnLoopback("gateway-2"), subscriber
}

// waitForEqualRows fails if the subscriber has reported an error.
func waitForEqualRows(f harness.Fixture, subscriber harness.Client, queries ...string) {
	for _, query := range queries {
		f.WaitUntil("the subscriber has the rows of "+query, func() bool { return subscriber.Run(query) == f.First.Run(query) })
	}
	subscriber.RequireResult("SELECT sum(apply_error_count + sync_error_count) FROM pg_stat_subscription_stats", "0")
}

const ledgerSchema = `
	CREATE TYPE state AS ENUM ('open', 'closed');
	CREATE TABLE accounts (id bigint PRIMARY KEY, email text UNIQUE, balance numeric(12, 2) NOT NULL, state state, tags text[], details jsonb,
		opened timestamptz, doubled numeric GENERATED ALWAYS AS (balance * 2) STORED);
	CREATE TABLE transfers (id bigint PRIMARY KEY, account_id bigint) PARTITION BY RANGE (id);
	CREATE TABLE early_transfers PARTITION OF transfers FOR VALUES FROM (0) TO (100);
	CREATE TABLE late_transfers PARTITION OF transfers DEFAULT;
	CREATE TABLE audit (note text, amount int, account_id bigint REFERENCES accounts);
	CREATE TABLE restored (id int NOT NULL, body bytea)`

func TestPostgreSQLSubscribes(t *testing.T) {
	for _, options := range []string{"binary = false", "binary = true, streaming = on"} {
		t.Run(options, func(t *testing.T) {
			f, url, subscriber := startSubscriber(t, ledgerSchema)
			f.First.Run(`INSERT INTO accounts SELECT i, 'user' || i, i, 'open', ARRAY['a b', NULL], '{"k": 1}', now() FROM generate_series(1, 500) i;
				INSERT INTO transfers SELECT i, i FROM generate_series(1, 200) i; INSERT INTO audit VALUES ('a', 1), ('a', 1), (NULL, 2);
				INSERT INTO restored VALUES (1, 'x'), (2, NULL); CREATE PUBLICATION ledger FOR ALL TABLES WITH (publish_via_partition_root)`)
			f.First.Run("ALTER TABLE restored ADD PRIMARY KEY (id)")
			subscriber.Run("ALTER TABLE restored ADD PRIMARY KEY (id)")
			subscriber.Run(fmt.Sprintf("CREATE SUBSCRIPTION ledger CONNECTION '%s' PUBLICATION ledger WITH (%s)", url, options))
			nextID := 1000
			f.WaitUntil("the tables are copied beside a writer", func() bool {
				nextID++
				f.First.Run(fmt.Sprintf("UPDATE accounts SET balance = balance + 1 WHERE id = 1; INSERT INTO transfers VALUES (%d, 1)", nextID))
				return subscriber.Run("SELECT count(*) FROM pg_subscription_rel WHERE srsubstate = 'r'") == "4"
			})
			tables := []string{"TABLE accounts ORDER BY 1", "TABLE transfers ORDER BY 1", "TABLE audit ORDER BY 1, 2", "TABLE restored ORDER BY 1"}
			waitForEqualRows(f, subscriber, tables...)
			for _, sql := range []string{
				"UPDATE accounts SET email = NULL WHERE id = 1; UPDATE accounts SET email = 'user1' WHERE id = 2; UPDATE accounts SET email = 'user2' WHERE id = 1",
				"DELETE FROM accounts WHERE id = 400; UPDATE accounts SET email = 'user400', state = 'closed' WHERE id = 3; INSERT INTO accounts VALUES (0, 'user3', 0)",
				"UPDATE transfers SET id = id + 500 WHERE id < 10", "UPDATE audit SET amount = amount + 1", "DELETE FROM audit WHERE note IS NULL",
				"UPDATE restored SET id = 3 WHERE id = 2; UPDATE restored SET id = 2 WHERE id = 1", "TRUNCATE early_transfers",
			} {
				f.First.Run(sql)
			}
			waitForEqualRows(f, subscriber, tables...)
			for _, server := range []harness.Client{subscriber, f.First} {
				server.Run("ALTER TABLE accounts ADD token uuid DEFAULT gen_random_uuid()") // A foreign key refers to the rewritten table.
				server.Run("ALTER TABLE audit ADD token uuid DEFAULT gen_random_uuid()")    // It has no key.
			}
			waitForEqualRows(f, subscriber, tables...)
			f.First.Run("TRUNCATE accounts CASCADE; INSERT INTO accounts VALUES (1, NULL, 5)")
			waitForEqualRows(f, subscriber, tables...)
			endLSN := f.First.Run("SELECT pg_current_wal_lsn()")
			waitForResult(f, fmt.Sprintf("SELECT slot_name, confirmed_flush_lsn >= '%s' FROM pg_replication_slots", endLSN), "ledger|t")
			subscriber.Run("DROP SUBSCRIPTION ledger")
			f.First.RequireResult("SELECT count(*) FROM pg_replication_slots", "0")
		})
	}
}

func TestSlotsWithRowFiltersShareATable(t *testing.T) {
	f, url, subscriber := startSubscriber(t, "CREATE TABLE accounts (id bigint PRIMARY KEY, secret text, balance bigint)")
	f.First.Run("INSERT INTO accounts SELECT i, 'secret', i FROM generate_series(1, 100) i")
	for remainder := range 2 {
		f.First.Run(fmt.Sprintf("CREATE PUBLICATION part_%d FOR TABLE accounts (id, balance) WHERE (id %% 2 = %[1]d)", remainder))
		subscriber.Run(fmt.Sprintf("CREATE SUBSCRIPTION part_%d CONNECTION '%s' PUBLICATION part_%[1]d", remainder, url+"&options=-ctessel.max_slot_lag%3D12h"))
	}
	const query = "SELECT id, balance FROM accounts ORDER BY id"
	waitForEqualRows(f, subscriber, query)
	f.First.Run("UPDATE accounts SET balance = balance * 2; INSERT INTO accounts VALUES (101, 'secret', 0), (102, 'secret', 0)")
	waitForEqualRows(f, subscriber, query)
	subscriber.RequireResult("SELECT count(secret) FROM accounts", "0")
	f.First.RequireResult("SELECT DISTINCT max_lag FROM tessel.replication_slots", "12:00:00")
}

func TestPgRecvlogicalResumesAfterItsEndPosition(t *testing.T) {
	t.Parallel()
	f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
	url := f.ServeOnLoopback("gateway-2")
	runProgram := func(name string, arguments ...string) string {
		var errorText bytes.Buffer
		command := exec.CommandContext(t.Context(), pgtest.FindProgram(t, name), append(arguments, "--dbname", url)...)
		command.Stderr = &errorText
		output, err := command.Output()
		require.NoError(t, err, errorText.String())
		require.Empty(t, errorText.String())
		return string(output)
	}
	f.First.Run("CREATE TABLE notes (id int PRIMARY KEY, body text); CREATE PUBLICATION notes FOR TABLE notes (id, body) WHERE (id > 0)")
	runProgram("pg_recvlogical", "--slot", "notes", "--create-slot", "--plugin", "pgoutput")
	for id, body := range []string{"filtered note", "first note", "second note"} {
		f.First.Run(fmt.Sprintf("INSERT INTO notes VALUES (%d, '%s')", id, body))
		output := runProgram("pg_recvlogical", "--slot", "notes", "--start", "--no-loop", "--file", "-", "--option", "proto_version=1", "--option", "publication_names=notes",
			"--endpos", f.First.Run("SELECT pg_current_wal_lsn()"))
		require.Equal(t, min(id, 1), strings.Count(output, " note"), "%q", output)
		require.Equal(t, id > 0, strings.Contains(output, body), "%q", output)
		waitForResult(f, "SELECT active FROM pg_replication_slots", "f")
	}
	runProgram("pg_recvlogical", "--slot", "notes", "--drop-slot")
	require.Contains(t, runProgram("pg_dump", "--schema-only"), "ALTER PUBLICATION notes ADD TABLE ONLY public.notes (id, body) WHERE ((id > 0));")
	require.Contains(t, runProgram("psql", "--no-psqlrc", "--command", `\dRp+`), `"public.notes" (id, body) WHERE (id > 0)`)
	require.Contains(t, runProgram("psql", "--no-psqlrc", "--command", `\d notes`), `"notes" (id, body) WHERE (id > 0)`)
}

func TestDumpOfARowFilterWithAnEnumLoadsIntoPostgreSQL(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1395", "invalid publication WHERE expression") {
		return
	}
	f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
	f.First.Run(`CREATE TYPE status AS ENUM ('settled'); CREATE TABLE payments (id int PRIMARY KEY, status status);
		CREATE PUBLICATION settled FOR TABLE payments WHERE (status = 'settled')`)
	dump, err := exec.CommandContext(t.Context(), pgtest.FindProgram(t, "pg_dump"), "--no-owner", f.ServeOnLoopback("gateway-2")).Output()
	require.NoError(t, err)
	load := exec.CommandContext(t.Context(), pgtest.FindProgram(t, "psql"), "-Xq", "-v", "ON_ERROR_STOP=1", pgtest.Start(t).URL)
	load.Stdin = bytes.NewReader(dump)
	output, err := load.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
