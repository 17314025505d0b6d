package isolation_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"tessel/internal/integration/harness"
)

const (
	rankColumns = " (rank int PRIMARY KEY, name text, balance int); "
	createRanks = "DROP TABLE IF EXISTS ranks, renamed; CREATE TABLE ranks" + rankColumns + "INSERT INTO ranks VALUES (1, 'ann', 100), (9, 'eve', 0)"
	insertRank  = "other: INSERT INTO ranks VALUES (2, 'bob', 0)"
)

func TestRowThatMovesInSeveralCommitsLosesNoUpdateAtRepeatableRead(t *testing.T) {
	const read, write = "SELECT balance FROM ranks WHERE name = 'ann'", "UPDATE ranks SET balance = 110 WHERE name = 'ann'"
	const deposit, swap = "other: UPDATE ranks SET balance = balance + 50 WHERE name = 'ann'", "other: UPDATE ranks SET rank = 3 - rank WHERE rank IN (1, 2)"
	const reload = "other: TRUNCATE ranks; INSERT INTO ranks VALUES (1, 'ann', 150); ALTER TABLE ranks RENAME TO renamed"
	const writeRenamed, createIndex = "UPDATE renamed SET balance = 110", "other: CREATE INDEX by_name ON ranks (name, balance)"
	const insertMany = "INSERT INTO ranks SELECT -i FROM generate_series(1, 1500) i ON CONFLICT DO NOTHING"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, steps := range [][]string{
			{read, insertRank, swap, deposit, write},
			{"SELECT balance FROM ranks WHERE rank = 1", insertRank, swap, deposit, write},
			{"other: " + insertMany, insertMany, "SELECT balance FROM ranks WHERE rank = 1", insertRank, swap, deposit, write},
			{createIndex, read, insertRank, swap, deposit, write},
			{createIndex, read, "other: DROP INDEX by_name", insertRank, swap, deposit, write},
			{"DECLARE c CURSOR FOR " + read, insertRank, swap, deposit, read + " FOR UPDATE", read, "FETCH c", write},
			{read, insertRank, swap, "other: DELETE FROM ranks WHERE rank = 2", "other: INSERT INTO ranks VALUES (3, 'ann', 150)", write},
			{read, "other: INSERT INTO ranks VALUES (2, 'ann', 150)", "other: DELETE FROM ranks WHERE rank = 1", write},
			{"SELECT balance FROM ranks WHERE rank = 1", "other: INSERT INTO ranks VALUES (2, 'ann', 100)", deposit + " AND rank = 2", "other: DELETE FROM ranks WHERE rank = 1", write},
			{read, reload, writeRenamed},
			{read, reload, "TRUNCATE renamed", "INSERT INTO renamed VALUES (1, 'ann', 110)"},
			{read, deposit, "other: CREATE TABLE renamed" + rankColumns + "INSERT INTO renamed TABLE ranks; DROP TABLE ranks", writeRenamed},
		} {
			f.First.Run(createRanks)
			f.First.Run("BEGIN ISOLATION LEVEL REPEATABLE READ")
			expected := "error 40001"
			if strings.Contains(strings.Join(steps, ";"), "renamed") {
				expected = "error 42P01"
			}
			assert.Equal(t, expected, commitAfterSteps(f, steps), steps)
			f.First.Run("ROLLBACK")
		}
	})
}

func TestUpdateOfNewRowCommitsBesideUnrelatedDeletion(t *testing.T) {
	const readAll, readRange = "SELECT count(*) FROM ranks", "SELECT count(*) FROM ranks WHERE rank < 5"
	const write, deleteLast = "UPDATE ranks SET balance = 7 WHERE rank = 2", "other: DELETE FROM ranks WHERE rank = 9"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, steps := range [][]string{
			{readRange, insertRank, deleteLast, write},
			{readRange, deleteLast, insertRank, write, readAll, readAll},
			{"SELECT name FROM ranks WHERE rank = 1", deleteLast, insertRank, write},
			{readRange, insertRank + "; UPDATE ranks SET balance = 1 WHERE rank = 9", write},
			{readAll, "other: UPDATE ranks SET balance = 1; INSERT INTO ranks VALUES (3)", insertRank, "other: UPDATE ranks SET name = 'b' WHERE rank = 2", write},
		} {
			f.First.Run(createRanks)
			f.First.Run("BEGIN")
			assert.Equal(t, "COMMIT", commitAfterSteps(f, steps), steps)
			assert.Equal(t, "7", f.First.Run("ROLLBACK; SELECT balance FROM ranks WHERE rank = 2"), steps)
		}
	})
}

func TestUpdateOfNewRowCommitsBesideDeletionInAReadRange(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(createRanks)
		assert.Equal(t, "COMMIT", commitAfterSteps(f, []string{
			"BEGIN; SELECT count(*) FROM ranks", insertRank, "other: DELETE FROM ranks WHERE rank = 9", "UPDATE ranks SET balance = 7 WHERE rank = 2",
		}))
		f.Second.RequireResult("SELECT balance FROM ranks WHERE rank = 2", "7")
	})
}
