package isolation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestEachStatementSeesEarlierCommits(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; INSERT INTO accounts VALUES (4, 0); DECLARE old CURSOR FOR SELECT sum(balance) FROM accounts; SAVEPOINT s")
		f.Second.Run(harness.AddToBalance + "; CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1)")
		f.First.RequireResult("SELECT sum(balance) FROM accounts", "301")
		f.First.RequireResult("FETCH old", "300")
		f.First.RequireResult("ROLLBACK TO s; INSERT INTO notes SELECT 2 WHERE NOT EXISTS (SELECT FROM notes)", "INSERT 0 0")
		f.Second.Run(harness.AddToBalance + "; CREATE TABLE other (id int)")
		_, err := f.First.Exec(t.Context(), "INSERT INTO other VALUES ($1)", 1)
		require.NoError(t, err)
		f.First.RequireResult("UPDATE accounts SET balance = balance * 2 WHERE id = 1"+" RETURNING balance", "204")
		f.Second.Run("UPDATE accounts SET balance = 7 WHERE id = 2")
		f.First.RequireResult("DELETE FROM accounts WHERE balance = 7", "DELETE 1")
		f.First.Run("COMMIT")
		f.Second.RequireResult("SELECT balance FROM accounts ORDER BY id", "204\n100\n0")
	})
}
