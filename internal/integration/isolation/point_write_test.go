package isolation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

// cachePlans runs statements twice in transactions that roll back, so that their next runs start without a timestamp.
func cachePlans(c harness.Client, statements ...string) {
	for range 2 {
		c.Run("BEGIN")
		for _, statement := range statements {
			c.Run(statement)
		}
		c.Run("ROLLBACK")
	}
}

func TestWriteByKeySeesRowsCommittedSinceThePreviousStatement(t *testing.T) {
	const addToNewRow, setHeldRow = "UPDATE accounts SET balance = balance + 1 WHERE id = 4", "UPDATE accounts SET balance = 0 WHERE id = 2 AND balance = 7"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		cachePlans(f.First, harness.AddToBalance, addToNewRow, setHeldRow)
		f.First.Run("BEGIN")
		f.First.Run(harness.AddToBalance)
		f.Second.Run("INSERT INTO accounts VALUES (4, 0)")
		f.First.RequireResult(addToNewRow, "UPDATE 1")

		// Only a snapshot with the second update makes the statement wait for the row's holder.
		f.Second.Run("UPDATE accounts SET balance = 7 WHERE id = 2")
		f.Second.Run("BEGIN; SELECT FROM accounts WHERE id = 2 FOR UPDATE")
		update := f.First.Send(setHeldRow)
		require.Equal(t, harness.WaitingResult, update.GetResult())
		f.Second.Run("COMMIT")
		require.Equal(t, "UPDATE 1", update.GetResult())
		f.First.Run("COMMIT")
		f.Second.RequireResult("SELECT balance FROM accounts ORDER BY id", "101\n0\n100\n1")
	})
}

func TestFirstWriteOfATableUsesItsCurrentDefinition(t *testing.T) {
	const insertNote = "INSERT INTO notes (id) VALUES (1)"
	for change, expected := range map[string]string{
		"ALTER TABLE notes ALTER body SET DEFAULT 'new'":                                     "1|new",
		"DROP TABLE notes; CREATE TABLE notes (body text DEFAULT 'new', id int PRIMARY KEY)": "new|1",
		"INSERT INTO notes VALUES (1, 'duplicate'); TRUNCATE notes":                          "1|old",
	} {
		for _, earlierStatement := range []string{"SHOW timezone", harness.ReadBalance + " FOR UPDATE"} {
			t.Run(change+" after "+earlierStatement, func(t *testing.T) {
				harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
					f.First.Run("CREATE TABLE notes (id int PRIMARY KEY, body text DEFAULT 'old')")
					cachePlans(f.First, harness.AddToBalance, insertNote)
					f.First.Run("BEGIN")
					f.First.Run(earlierStatement)
					f.Second.Run(change)
					f.First.RequireResult(insertNote, "INSERT 0 1")
					f.First.Run("COMMIT")
					f.Second.RequireResult("SELECT * FROM notes", expected)
				})
			})
		}
	}
}

func TestRevocationReachesATransactionThatStartsAtASpareTimestamp(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER checkout; GRANT SELECT, UPDATE ON accounts TO checkout")
		checkout := f.ConnectAs("checkout")
		cachePlans(checkout, harness.AddToBalance)
		f.First.Run("REVOKE UPDATE ON accounts FROM checkout")
		checkout.Run("BEGIN")
		checkout.RequireError(harness.AddToBalance, sqlerror.InsufficientPrivilege)
	})
}
