package gateway_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"tessel/internal/sqlerror"
)

func TestPointWriteNeverMergesOwnWritesWithConflictingCommit(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		for _, write := range []string{
			"INSERT INTO accounts VALUES (1, 0), (2, 0) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance RETURNING balance",
			doubleBalance + " RETURNING balance; COMMIT",
		} {
			f.first.run("BEGIN; " + readBalance + " FOR UPDATE")
			f.runPastRowLocks("UPDATE accounts SET balance = balance + 1")
			f.first.requireError(write, sqlerror.SerializationFailure)
			f.first.run("ROLLBACK")
		}
	})
}

func TestRowInsertedAfterTheFirstStatementCanBeWritten(t *testing.T) {
	const insert, update = "INSERT INTO jobs VALUES (1, 0)", "UPDATE jobs SET state = state + 5"
	const upsert, read, other = insert + " ON CONFLICT (id) DO UPDATE SET state = 9", "TABLE jobs", "other: "
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE jobs (id int PRIMARY KEY, state int); CREATE INDEX ON jobs (state)")
		for _, c := range []struct {
			steps           []string
			response, state string
		}{
			{[]string{other + insert, update}, "COMMIT", "5"},
			{[]string{read, other + insert, other + update, read, read + " FOR UPDATE", update, read}, "COMMIT", "10"},
			{[]string{doubleBalance, other + insert, "DELETE FROM jobs"}, "COMMIT", "SELECT 0"},
			{[]string{doubleBalance, other + insert, update, other + addToBalance}, "error 40001", "0"},
			{[]string{other + insert, update, other + update}, "error 40001", "5"},
			{[]string{other + insert, read, other + update, read, update}, "COMMIT", "10"},
			{[]string{other + insert, upsert}, "COMMIT", "9"},
			{[]string{upsert, other + insert, other + update, read}, "error 40001", "5"},
		} {
			f.first.run("DELETE FROM jobs")
			f.first.run("BEGIN; " + read)
			assert.Equal(t, c.response, f.commitAfterSteps(c.steps), c.steps)
			assert.Equal(t, c.state, f.first.run("ROLLBACK; SELECT state FROM jobs"), c.steps)
		}
	})
}

// commitAfterSteps runs steps and COMMIT, and returns the first error or the last tag. f.second runs those with the prefix "other: ", past the row locks.
func (f fixture) commitAfterSteps(steps []string) (response string) {
	for _, step := range append(steps, "COMMIT") {
		if sql, isOther := strings.CutPrefix(step, "other: "); isOther {
			f.runPastRowLocks(sql)
		} else if !strings.HasPrefix(response, "error") {
			responses := f.first.listResponses(newQuery(sql))
			response = responses[len(responses)-1]
		}
	}
	return response
}

func TestSavepointSurvivesAFailedRerun(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("BEGIN; INSERT INTO accounts VALUES (4, 1); SAVEPOINT s; DELETE FROM accounts WHERE id = 1")
		f.runPastRowLocks("DELETE FROM accounts WHERE id = 1")
		f.first.requireError(sumBalances, sqlerror.SerializationFailure)
		f.first.requireResult("ROLLBACK TO s; COMMIT; "+sumBalances, "201")
	})
}

func TestCursorOutlastsTheReplacementOfItsTable(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE USER ann; GRANT SELECT ON accounts TO ann")
		ann := f.connectAs("ann")
		ann.run("BEGIN; DECLARE c CURSOR FOR SELECT balance FROM accounts")
		f.first.run("DROP TABLE accounts; CREATE TABLE accounts (id int); GRANT SELECT ON accounts TO ann")
		ann.requireResult("FETCH c", "100")
		f.first.run("REVOKE SELECT ON accounts FROM ann")
		ann.requireDenied("FETCH c")
	})
}

func TestQueryChecksOnlyTheWritesOfItsTables(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, credit int)")
		f.first.run("BEGIN; " + readBalance + " FOR UPDATE; INSERT INTO users VALUES (1, 'eve', 0)")
		f.runPastRowLocks(addToBalance)
		f.first.requireResult("TABLE users", "1|eve|0")
		f.first.requireError(readBalance, sqlerror.SerializationFailure)
	})
}

func TestLookUpAfterManyWritesFailsOnlyAfterALockIsLost(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, team int); CREATE INDEX ON users (team, email); INSERT INTO users VALUES (3, 'bob', 1)")
		f.first.run("BEGIN; TABLE users; INSERT INTO users SELECT -i, i::text, -i FROM generate_series(1, 500) i")
		f.first.run("INSERT INTO users VALUES (1, 'eve', 5); UPDATE users SET team = 7 WHERE id = 3; SAVEPOINT s")
		for _, condition := range []string{"id = -9", "email = '9'", "team IN (-9, 10)"} {
			assert.Contains(t, f.first.listResponses(newQuery("SELECT * FROM users WHERE "+condition)), "SELECT 1", condition)
		}
		f.runPastRowLocks("INSERT INTO users VALUES (2, 'eve', 5); UPDATE users SET team = 7, email = 'rob' WHERE id = 3")
		for _, query := range []string{
			"SELECT * FROM users WHERE id IN (1, 2)", "SELECT * FROM users WHERE email = 'rob'",
			"SELECT email FROM users WHERE team = 5", "SELECT id FROM users WHERE team = 7",
		} {
			f.first.requireError(query, sqlerror.SerializationFailure)
			f.first.run("ROLLBACK TO s")
		}
	})
}

func TestRollbackToSavepointKeepsTheCurrentCatalog(t *testing.T) {
	const deleteJob = "INSERT INTO accounts VALUES (4, 0); ROLLBACK TO s; DELETE FROM jobs WHERE id = 1 RETURNING name"
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE TABLE jobs (id int PRIMARY KEY, name text)")
		// The second round has cached plans, so its two writes share a snapshot.
		for _, name := range []string{"old", "new"} {
			f.first.run("BEGIN; SELECT 1; SAVEPOINT s")
			f.second.run("TRUNCATE jobs; INSERT INTO jobs VALUES (1, '" + name + "')")
			f.first.requireResult(deleteJob, name)
			f.first.run("ROLLBACK")
		}
	})
}

func TestLargeTransactionReadsNoCommitThatContradictsItsWrites(t *testing.T) {
	const insertMany = "INSERT INTO users SELECT -i, i::text, -i FROM generate_series(1, 500) i"
	const move, readTeam = "other: UPDATE users SET team = 9 WHERE id = 3", "SELECT id FROM users WHERE team = 9"
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, team int); CREATE INDEX ON users (team)")
		f.first.run("INSERT INTO users SELECT i, NULL, 8 FROM generate_series(10, 5000) i")
		for _, steps := range [][]string{
			{"DELETE FROM users WHERE id = 3", move, readTeam},
			{"UPDATE users SET team = 2 WHERE id = 3", move, readTeam},
			{"DELETE FROM users WHERE id = 3", "TABLE users", move, "SELECT count(*) FROM users WHERE team IN (8, 9)"},
			{"INSERT INTO users VALUES (1, 'eve')", "other: INSERT INTO users VALUES (2, 'eve')", "SELECT * FROM users WHERE id = 2"},
			{"INSERT INTO users VALUES (1, 'eve')", "other: INSERT INTO users VALUES (2, 'eve')", "INSERT INTO users VALUES (4), (2) ON CONFLICT DO NOTHING"},
			{"INSERT INTO users VALUES (1, 'eve')", "other: INSERT INTO users VALUES (6000, 'eve')", "SELECT max(email) FROM users WHERE id >= 10"},
		} {
			f.first.run("DELETE FROM users WHERE id < 10; INSERT INTO users VALUES (3, 'bob', 1)")
			f.first.run("BEGIN; SELECT 1; " + insertMany)
			assert.Equal(t, "error 40001", f.commitAfterSteps(append(steps, "ROLLBACK")), steps)
			f.first.run("ROLLBACK")
		}
	})
}
