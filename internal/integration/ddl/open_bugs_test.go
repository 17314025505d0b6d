package ddl_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
)

func TestCascadeDropsADomainThatNamesTheRelation(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1514", `actual\s*: "1"`) {
		return
	}
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE SEQUENCE ids; CREATE DOMAIN entry_id AS bigint DEFAULT nextval('ids')")
		f.First.Run("DROP SEQUENCE ids CASCADE")
		f.First.RequireResult("SELECT count(*) FROM pg_type WHERE typname = 'entry_id'", "0")
	})
}

func TestOnConflictWithARowLockWaitsForALongBuild(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1515", `actual\s*: "error 40001"`) {
		return
	}
	runWithCommitPauses(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE payments (id int PRIMARY KEY, code int); INSERT INTO payments VALUES (1, 1)")
		waitForBuild := startDelayedBuild(f, "CREATE UNIQUE INDEX ON payments (code)")
		f.Second.Run("INSERT INTO payments VALUES (2, 7)")
		waitForOther := startPausedCommit(f, "CREATE TABLE unrelated (id int)", 13*time.Second) // It delays the publication.
		f.Second.Run("BEGIN; SELECT 1 FROM payments WHERE id = 1 FOR UPDATE")
		result := <-f.Second.Send("INSERT INTO payments VALUES (3, 7) ON CONFLICT DO NOTHING")
		f.Second.Run("ROLLBACK")
		require.NoError(t, waitForOther())
		require.NoError(t, waitForBuild())
		require.Equal(t, "INSERT 0 0", result)
	})
}
