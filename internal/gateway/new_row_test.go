package gateway_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
	"tessel/internal/testcluster"
)

func TestUpdateOfNewRowCommitsBesideUnrelatedDeletion(t *testing.T) {
	if knownbug.ExpectFailure(t, "K180", `actual  : "error 40001"`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1})
		f.first.run("CREATE TABLE jobs (id int PRIMARY KEY, state text); INSERT INTO jobs VALUES (1, 'done')")
		f.first.run("BEGIN ISOLATION LEVEL READ COMMITTED")
		require.Equal(t, "COMMIT", f.commitAfterSteps([]string{
			"SELECT count(*) FROM jobs",
			"other: INSERT INTO jobs VALUES (2, 'new')",
			"other: DELETE FROM jobs WHERE id = 1",
			"UPDATE jobs SET state = 'running' WHERE id = 2",
		}))
		f.first.requireResult("TABLE jobs", "2|running")
	})
}
