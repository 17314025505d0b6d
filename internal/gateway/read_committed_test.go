package gateway_test

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

func TestStatementAfterASchemaChangeOfItsTransactionSeesEarlierCommits(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("BEGIN; CREATE TABLE copy (balance bigint)")
		f.second.run(addToBalance)
		f.first.requireResult("INSERT INTO copy "+readBalance+" RETURNING balance", "101")
		f.first.run("COMMIT")
	})
}

func TestLockingPortalSkipsRowsThatItsTransactionHasUpdatedSinceItsBind(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		frontend, end := f.first.PgConn().Frontend(), &pgproto3.Query{String: "SELECT 'end'"}
		for statement, expectedTag := range map[string]string{
			addToBalance: "SELECT 0", "UPDATE accounts SET balance = 7 WHERE id = 1": "SELECT 0", "DELETE FROM accounts WHERE id = 1": "SELECT 0",
			readBalance + " FOR UPDATE": "SELECT 1", "UPDATE accounts SET balance = 7 WHERE id = 2": "SELECT 1",
		} {
			for _, clause := range []string{" FOR UPDATE", " FOR SHARE"} {
				recordResponses(t, frontend, listMessages("BEGIN", &pgproto3.Parse{Query: readBalance + clause}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{}, end))
				responses := recordResponses(t, frontend, listMessages(statement, &pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{}, "ROLLBACK", end))
				require.Equal(t, expectedTag, responses[slices.Index(responses, "ROLLBACK")-5], "%s, then%s", statement, clause)
			}
		}
	})
}

func TestLockingPortalSkipsARowThatBothTransactionsHaveUpdated(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		frontend, end := f.first.PgConn().Frontend(), &pgproto3.Query{String: "SELECT 'end'"}
		recordResponses(t, frontend, listMessages("BEGIN", &pgproto3.Parse{Query: readBalance + " FOR UPDATE"}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{}, end))
		f.second.run(addToBalance)
		responses := recordResponses(t, frontend, listMessages("UPDATE accounts SET balance = 7 WHERE id = 1", &pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{}, "ROLLBACK", end))
		require.Contains(t, responses, "SELECT 0")
	})
}

func TestInsertThatDuplicatesAnOwnRowWaitsForNoOtherKey(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE TABLE users (id int PRIMARY KEY, name text UNIQUE)")
		f.first.run("BEGIN; INSERT INTO users VALUES (1, 'a')")
		f.second.run("SET lock_timeout = '1s'; BEGIN; INSERT INTO users VALUES (2, 'b')")
		f.second.requireError("INSERT INTO users VALUES (2, 'a')", sqlerror.UniqueViolation)
	})
}
