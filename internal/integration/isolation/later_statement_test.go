package isolation_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestPointWriteNeverMergesOwnWritesWithConflictingCommit(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		for _, write := range []string{
			"INSERT INTO accounts VALUES (1, 0), (2, 0) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance RETURNING balance",
			harness.DoubleBalance + " RETURNING balance; COMMIT",
		} {
			f.First.Run("BEGIN; " + harness.ReadBalance + " FOR UPDATE")
			f.RunPastRowLocks("UPDATE accounts SET balance = balance + 1")
			f.First.RequireError(write, sqlerror.SerializationFailure)
			f.First.Run("ROLLBACK")
		}
	})
}

func TestRowInsertedAfterTheFirstStatementCanBeWritten(t *testing.T) {
	const insert, update = "INSERT INTO jobs VALUES (1, 0)", "UPDATE jobs SET state = state + 5"
	const upsert, read, other = insert + " ON CONFLICT (id) DO UPDATE SET state = 9", "TABLE jobs", "other: "
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE jobs (id int PRIMARY KEY, state int); CREATE INDEX ON jobs (state)")
		for _, c := range []struct {
			steps           []string
			response, state string
		}{
			{[]string{other + insert, update}, "COMMIT", "5"},
			{[]string{read, other + insert, other + update, read, read + " FOR UPDATE", update, read}, "COMMIT", "10"},
			{[]string{harness.DoubleBalance, other + insert, "DELETE FROM jobs"}, "COMMIT", "SELECT 0"},
			{[]string{harness.DoubleBalance, other + insert, update, other + harness.AddToBalance}, "error 40001", "0"},
			{[]string{other + insert, update, other + update}, "error 40001", "5"},
			{[]string{other + insert, read, other + update, read, update}, "COMMIT", "10"},
			{[]string{other + insert, upsert}, "COMMIT", "9"},
			{[]string{upsert, other + insert, other + update, read}, "error 40001", "5"},
		} {
			f.First.Run("DELETE FROM jobs")
			f.First.Run("BEGIN; " + read)
			assert.Equal(t, c.response, commitAfterSteps(f, c.steps), c.steps)
			assert.Equal(t, c.state, f.First.Run("ROLLBACK; SELECT state FROM jobs"), c.steps)
		}
	})
}

// commitAfterSteps runs steps and COMMIT, and returns the first error or the last tag. f.second runs those with the prefix "other: ", past the row locks.
func commitAfterSteps(f harness.Fixture, steps []string) (response string) {
	for _, step := range append(steps, "COMMIT") {
		if sql, isOther := strings.CutPrefix(step, "other: "); isOther {
			f.RunPastRowLocks(sql)
		} else if !strings.HasPrefix(response, "error") {
			responses := f.First.ListResponses(harness.NewQuery(sql))
			response = responses[len(responses)-1]
		}
	}
	return response
}

func TestSavepointSurvivesAFailedRerun(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; INSERT INTO accounts VALUES (4, 1); SAVEPOINT s; DELETE FROM accounts WHERE id = 1")
		f.RunPastRowLocks("DELETE FROM accounts WHERE id = 1")
		f.First.RequireError(harness.SumBalances, sqlerror.SerializationFailure)
		f.First.RequireResult("ROLLBACK TO s; COMMIT; "+harness.SumBalances, "201")
	})
}

func TestCursorOutlastsTheReplacementOfItsTable(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER ann; GRANT SELECT ON accounts TO ann")
		ann := f.ConnectAs("ann")
		ann.Run("BEGIN; DECLARE c CURSOR FOR SELECT balance FROM accounts")
		f.First.Run("DROP TABLE accounts; CREATE TABLE accounts (id int); GRANT SELECT ON accounts TO ann")
		ann.RequireResult("FETCH c", "100")
		f.First.Run("REVOKE SELECT ON accounts FROM ann")
		ann.RequireDenied("FETCH c")
	})
}

func TestQueryChecksOnlyTheWritesOfItsTables(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, credit int)")
		f.First.Run("BEGIN; " + harness.ReadBalance + " FOR UPDATE; INSERT INTO users VALUES (1, 'eve', 0)")
		f.RunPastRowLocks(harness.AddToBalance)
		f.First.RequireResult("TABLE users", "1|eve|0")
		f.First.RequireError(harness.ReadBalance, sqlerror.SerializationFailure)
	})
}

func TestLookUpAfterManyWritesFailsOnlyAfterALockIsLost(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, team int); CREATE INDEX ON users (team, email); INSERT INTO users VALUES (3, 'bob', 1)")
		f.First.Run("BEGIN; TABLE users; INSERT INTO users SELECT -i, i::text, -i FROM generate_series(1, 500) i")
		f.First.Run("INSERT INTO users VALUES (1, 'eve', 5); UPDATE users SET team = 7 WHERE id = 3; SAVEPOINT s")
		for _, condition := range []string{"id = -9", "email = '9'", "team IN (-9, 10)"} {
			assert.Contains(t, f.First.ListResponses(harness.NewQuery("SELECT * FROM users WHERE "+condition)), "SELECT 1", condition)
		}
		f.RunPastRowLocks("INSERT INTO users VALUES (2, 'eve', 5); UPDATE users SET team = 7, email = 'rob' WHERE id = 3")
		for _, query := range []string{
			"SELECT * FROM users WHERE id IN (1, 2)", "SELECT * FROM users WHERE email = 'rob'",
			"SELECT email FROM users WHERE team = 5", "SELECT id FROM users WHERE team = 7",
		} {
			f.First.RequireError(query, sqlerror.SerializationFailure)
			f.First.Run("ROLLBACK TO s")
		}
	})
}

func TestRollbackToSavepointKeepsTheCurrentCatalog(t *testing.T) {
	const deleteJob = "INSERT INTO accounts VALUES (4, 0); ROLLBACK TO s; DELETE FROM jobs WHERE id = 1 RETURNING name"
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE jobs (id int PRIMARY KEY, name text)")
		// The second round has cached plans, so its two writes share a snapshot.
		for _, name := range []string{"old", "new"} {
			f.First.Run("BEGIN; SELECT 1; SAVEPOINT s")
			f.Second.Run("TRUNCATE jobs; INSERT INTO jobs VALUES (1, '" + name + "')")
			f.First.RequireResult(deleteJob, name)
			f.First.Run("ROLLBACK")
		}
	})
}

func TestLargeTransactionReadsNoCommitThatContradictsItsWrites(t *testing.T) {
	const insertMany = "INSERT INTO users SELECT -i, i::text, -i FROM generate_series(1, 500) i"
	const move, readTeam = "other: UPDATE users SET team = 9 WHERE id = 3", "SELECT id FROM users WHERE team = 9"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, team int); CREATE INDEX ON users (team)")
		f.First.Run("INSERT INTO users SELECT i, NULL, 8 FROM generate_series(10, 5000) i")
		for _, steps := range [][]string{
			{"DELETE FROM users WHERE id = 3", move, readTeam},
			{"UPDATE users SET team = 2 WHERE id = 3", move, readTeam},
			{"DELETE FROM users WHERE id = 3", "TABLE users", move, "SELECT count(*) FROM users WHERE team IN (8, 9)"},
			{"INSERT INTO users VALUES (1, 'eve')", "other: INSERT INTO users VALUES (2, 'eve')", "SELECT * FROM users WHERE id = 2"},
			{"INSERT INTO users VALUES (1, 'eve')", "other: INSERT INTO users VALUES (2, 'eve')", "INSERT INTO users VALUES (4), (2) ON CONFLICT DO NOTHING"},
			{"INSERT INTO users VALUES (1, 'eve')", "other: INSERT INTO users VALUES (6000, 'eve')", "SELECT max(email) FROM users WHERE id >= 10"},
		} {
			f.First.Run("DELETE FROM users WHERE id < 10; INSERT INTO users VALUES (3, 'bob', 1)")
			f.First.Run("BEGIN; SELECT 1; " + insertMany)
			assert.Equal(t, "error 40001", commitAfterSteps(f, append(steps, "ROLLBACK")), steps)
			f.First.Run("ROLLBACK")
		}
	})
}
