package ddl_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/server"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// The entries of these rows exceed the memory of a build on a small gateway several times.
const sortedRowCount = 12_000

func TestLargeBuildIngestsFilesBesideWriters(t *testing.T) {
	for name, dataDirectory := range map[string]string{"temporary file": "/data", "no disk": ""} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, GatewayCount: 2, ConfigureNode: func(config *server.Config) {
					if config.Name == "gateway-1" {
						config.MemoryLimit, config.DataDir = 64<<20, dataDirectory
					}
				}})
				f.Second.Run(fmt.Sprintf(`CREATE TABLE notes (id int PRIMARY KEY, code text); CALL tessel.split_at('notes', '5000');
					SET tessel.staging_threshold = 1; INSERT INTO notes SELECT i, rpad(md5(i::text), 1000, 'x') FROM generate_series(1, %d) i`, sortedRowCount))
				ingestedBytes := f.SumCounters()["tessel_store_ingested_bytes_total"]
				stop := f.KeepRunning(func(i int) string {
					return fmt.Sprintf("UPDATE notes SET code = md5('%d') WHERE id = %d; DELETE FROM notes WHERE id = %d", -i-1, i*7919%sortedRowCount, i*104729%sortedRowCount)
				})
				f.First.Run("CREATE UNIQUE INDEX ON notes (code)")
				stop()
				require.Greater(t, f.SumCounters()["tessel_store_ingested_bytes_total"], ingestedBytes)
				f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)

				f.Second.Run("DROP INDEX notes_code_idx; INSERT INTO notes SELECT -1, code FROM notes ORDER BY id LIMIT 1 OFFSET 11000")
				f.First.RequireError("CREATE UNIQUE INDEX ON notes (code)", sqlerror.UniqueViolation)
				f.First.RequireError("BEGIN; CREATE TABLE unrelated (id int); CREATE UNIQUE INDEX ON notes (code); COMMIT", sqlerror.UniqueViolation)
			})
		})
	}
}

func TestBuildKeepsNoEntryOfARowDeletedAfterItsSnapshot(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.Second.Run("CREATE TABLE notes (id int PRIMARY KEY, code int); INSERT INTO notes SELECT i, -i FROM generate_series(0, 999) i")
		// Several deletions commit during each round trip of the build.
		f.Network.SetDelay(func(from, _ string) time.Duration {
			if from == "gateway-1" {
				return 100 * time.Millisecond
			}
			return 0
		})
		stop := f.KeepRunning(func(i int) string { return fmt.Sprint("DELETE FROM notes WHERE id = ", i) })
		f.First.Run("CREATE INDEX ON notes (code)")
		stop()
		f.Network.SetDelay(func(_, _ string) time.Duration { return 0 })
		f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
	})
}
