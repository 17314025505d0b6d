package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

// cachePlans runs statements twice in transactions that roll back, so that their next runs start without a timestamp.
func (c client) cachePlans(statements ...string) {
	for range 2 {
		c.run("BEGIN")
		for _, statement := range statements {
			c.run(statement)
		}
		c.run("ROLLBACK")
	}
}

func TestWriteByKeySeesRowsCommittedSinceThePreviousStatement(t *testing.T) {
	const addToNewRow, setHeldRow = "UPDATE accounts SET balance = balance + 1 WHERE id = 4", "UPDATE accounts SET balance = 0 WHERE id = 2 AND balance = 7"
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.cachePlans(addToBalance, addToNewRow, setHeldRow)
		f.first.run("BEGIN")
		f.first.run(addToBalance)
		f.second.run("INSERT INTO accounts VALUES (4, 0)")
		f.first.requireResult(addToNewRow, "UPDATE 1")

		// Only a snapshot with the second update makes the statement wait for the row's holder.
		f.second.run("UPDATE accounts SET balance = 7 WHERE id = 2")
		f.second.run("BEGIN; SELECT FROM accounts WHERE id = 2 FOR UPDATE")
		update := f.first.send(setHeldRow)
		require.Equal(t, waitingResult, update.getResult())
		f.second.run("COMMIT")
		require.Equal(t, "UPDATE 1", update.getResult())
		f.first.run("COMMIT")
		f.second.requireResult("SELECT balance FROM accounts ORDER BY id", "101\n0\n100\n1")
	})
}

func TestFirstWriteOfATableUsesItsCurrentDefinition(t *testing.T) {
	const insertNote = "INSERT INTO notes (id) VALUES (1)"
	for change, expected := range map[string]string{
		"ALTER TABLE notes ALTER body SET DEFAULT 'new'":                                     "1|new",
		"DROP TABLE notes; CREATE TABLE notes (body text DEFAULT 'new', id int PRIMARY KEY)": "new|1",
		"INSERT INTO notes VALUES (1, 'duplicate'); TRUNCATE notes":                          "1|old",
	} {
		for _, earlierStatement := range []string{"SHOW timezone", readBalance + " FOR UPDATE"} {
			t.Run(change+" after "+earlierStatement, func(t *testing.T) {
				runOnCluster(t, func(_ *testing.T, f fixture) {
					f.first.run("CREATE TABLE notes (id int PRIMARY KEY, body text DEFAULT 'old')")
					f.first.cachePlans(addToBalance, insertNote)
					f.first.run("BEGIN")
					f.first.run(earlierStatement)
					f.second.run(change)
					f.first.requireResult(insertNote, "INSERT 0 1")
					f.first.run("COMMIT")
					f.second.requireResult("SELECT * FROM notes", expected)
				})
			})
		}
	}
}

func TestRevocationReachesATransactionThatStartsAtASpareTimestamp(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE USER checkout; GRANT SELECT, UPDATE ON accounts TO checkout")
		checkout := f.connectAs("checkout")
		checkout.cachePlans(addToBalance)
		f.first.run("REVOKE UPDATE ON accounts FROM checkout")
		checkout.run("BEGIN")
		checkout.requireError(addToBalance, sqlerror.InsufficientPrivilege)
	})
}
