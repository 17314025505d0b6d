package isolation_test

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestStatementAfterASchemaChangeOfItsTransactionSeesEarlierCommits(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; CREATE TABLE copy (balance bigint)")
		f.Second.Run(harness.AddToBalance)
		f.First.RequireResult("INSERT INTO copy "+harness.ReadBalance+" RETURNING balance", "101")
		f.First.Run("COMMIT")
	})
}

func TestLockingPortalSkipsRowsThatItsTransactionHasUpdatedSinceItsBind(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		frontend, end := f.First.PgConn().Frontend(), &pgproto3.Query{String: "SELECT 'end'"}
		for statement, expectedTag := range map[string]string{
			harness.AddToBalance: "SELECT 0", "UPDATE accounts SET balance = 7 WHERE id = 1": "SELECT 0", "DELETE FROM accounts WHERE id = 1": "SELECT 0",
			harness.ReadBalance + " FOR UPDATE": "SELECT 1", "UPDATE accounts SET balance = 7 WHERE id = 2": "SELECT 1",
		} {
			for _, clause := range []string{" FOR UPDATE", " FOR SHARE"} {
				harness.RecordResponses(t, frontend, harness.ListMessages("BEGIN", &pgproto3.Parse{Query: harness.ReadBalance + clause}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{}, end))
				responses := harness.RecordResponses(t, frontend, harness.ListMessages(statement, &pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{}, "ROLLBACK", end))
				require.Equal(t, expectedTag, responses[slices.Index(responses, "ROLLBACK")-5], "%s, then%s", statement, clause)
			}
		}
	})
}

func TestLockingPortalSkipsARowThatBothTransactionsHaveUpdated(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		frontend, end := f.First.PgConn().Frontend(), &pgproto3.Query{String: "SELECT 'end'"}
		harness.RecordResponses(t, frontend, harness.ListMessages("BEGIN", &pgproto3.Parse{Query: harness.ReadBalance + " FOR UPDATE"}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{}, end))
		f.Second.Run(harness.AddToBalance)
		responses := harness.RecordResponses(t, frontend, harness.ListMessages("UPDATE accounts SET balance = 7 WHERE id = 1", &pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{}, "ROLLBACK", end))
		require.Contains(t, responses, "SELECT 0")
	})
}

func TestInsertThatDuplicatesAnOwnRowWaitsForNoOtherKey(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE users (id int PRIMARY KEY, name text UNIQUE)")
		f.First.Run("BEGIN; INSERT INTO users VALUES (1, 'a')")
		f.Second.Run("SET lock_timeout = '1s'; BEGIN; INSERT INTO users VALUES (2, 'b')")
		f.Second.RequireError("INSERT INTO users VALUES (2, 'a')", sqlerror.UniqueViolation)
	})
}
