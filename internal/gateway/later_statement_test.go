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
			"INSERT INTO accounts VALUES (1, 0), (2, 0) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance", doubleBalance,
		} {
			f.first.run("BEGIN; " + readBalance + " FOR UPDATE")
			f.second.run("UPDATE accounts SET balance = balance + 1")
			f.first.requireError(write+" RETURNING balance", sqlerror.SerializationFailure)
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
			{[]string{other + insert, read, other + update, read, update}, "error 40001", "5"},
			{[]string{other + insert, upsert}, "error 40001", "0"},
			{[]string{upsert, other + insert, other + update, read}, "error 40001", "5"},
		} {
			f.first.run("DELETE FROM jobs")
			f.first.run("BEGIN; " + read)
			var response string
			for _, step := range append(c.steps, "COMMIT") {
				if sql, isOther := strings.CutPrefix(step, other); isOther {
					f.second.run(sql)
				} else if !strings.HasPrefix(response, "error") {
					responses := f.first.listResponses(newQuery(sql))
					response = responses[len(responses)-1]
				}
			}
			assert.Equal(t, c.response, response, c.steps)
			assert.Equal(t, c.state, f.first.run("ROLLBACK; SELECT state FROM jobs"), c.steps)
		}
	})
}

func TestSavepointSurvivesAFailedRerun(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("BEGIN; INSERT INTO accounts VALUES (4, 1); SAVEPOINT s; DELETE FROM accounts WHERE id = 1")
		f.second.run("DELETE FROM accounts WHERE id = 1")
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
		f.second.run(addToBalance)
		f.first.requireResult("TABLE users", "1|eve|0")
		f.first.requireError(readBalance, sqlerror.SerializationFailure)
	})
}
