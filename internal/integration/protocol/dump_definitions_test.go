package protocol_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
	"tessel/internal/pgtest"
	"tessel/internal/testcluster"
)

// restrictCommand matches the lines of a plain dump that have a random key.
var restrictCommand = regexp.MustCompile(`(?m)^\\(un)?restrict .*\n`)

func createPlainDump(t *testing.T, serverURL string) string {
	return restrictCommand.ReplaceAllString(runClient(t, serverURL, pgtest.FindProgram(t, "pg_dump"), "--no-owner", "--no-publications"), "")
}

func runScript(t *testing.T, serverURL, script string) {
	scriptPath := filepath.Join(t.TempDir(), "script.sql")
	require.NoError(t, os.WriteFile(scriptPath, []byte(script), 0o600))
	runClient(t, serverURL, pgtest.FindProgram(t, "psql"), "-Xq", "-v", "ON_ERROR_STOP=1", "-f", scriptPath)
}

func TestDumpLacksUnfinishedChecks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, GatewayCount: 1})
	sourceURL := cluster.ServeOnLoopback("gateway-1")
	client, builder := harness.Client{Conn: cluster.Connect("gateway-1"), T: t}, harness.Client{Conn: cluster.Connect("gateway-1"), T: t}
	client.Run(`CREATE TABLE payments (id int PRIMARY KEY CHECK (id > 0), amount int, note text); INSERT INTO payments VALUES (1, -1, '');
		COMMENT ON CONSTRAINT payments_id_check ON payments IS 'valid'`)
	expected := createPlainDump(t, sourceURL)

	waitForBuild := builder.SendAndSleep("ALTER TABLE payments ADD CONSTRAINT positive CHECK (pg_sleep(3600)::text = '' AND amount > id), ALTER note SET NOT NULL", 0)
	cluster.WaitUntil("the build has begun", func() bool { return client.Run(harness.CountUnfinished) == "2" })
	client.Run("COMMENT ON CONSTRAINT positive ON payments IS 'unfinished'")
	dump := createPlainDump(t, sourceURL)
	client.RequireResult(harness.CountUnfinished, "2")
	client.RequireResult(builder.SelectSignal("pg_cancel_backend"), "t")
	require.Error(t, waitForBuild())

	require.Equal(t, expected, dump)
	runScript(t, pgtest.Start(t).URL, dump)
	runScript(t, startLoopbackCluster(t), dump)
}

func TestDumpOfStableExpressionLoadsIntoPostgreSQL(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1501", "generation expression is not immutable") {
		return
	}
	sourceURL := startLoopbackCluster(t)
	runScript(t, sourceURL, "CREATE TABLE payments (id int PRIMARY KEY, bank text, reference text GENERATED ALWAYS AS (concat(bank, '/', id)) STORED)")
	runScript(t, pgtest.Start(t).URL, createPlainDump(t, sourceURL))
}
