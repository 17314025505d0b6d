package gateway_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

func TestRerunAfterATableChangeKeepsItsLocksAndComparesItsRows(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		third := client{f.Connect("gateway-2"), t}
		for i, c := range []struct{ migration, response, balance string }{
			{"", "COMMIT", "181"},
			{"; UPDATE accounts SET added1 = 1", "COMMIT", "181"},
			{"; UPDATE accounts SET balance = 7", "error 40001", "15"},
		} {
			f.first.run("UPDATE accounts SET balance = 100")
			f.first.run("BEGIN; " + readBalance + " FOR UPDATE")
			f.first.run("UPDATE accounts SET balance = 90 WHERE id = 1")
			waiter := third.send("UPDATE accounts SET balance = balance * 2 + 1 WHERE id = 1")
			require.Equal(t, waitingResult, waiter.getResult())
			f.second.run(fmt.Sprintf("ALTER TABLE accounts ADD added%d int%s", i, c.migration))
			require.Equal(t, []string{c.response}, f.first.listResponses(newQuery("COMMIT")), c.migration)
			require.Equal(t, "UPDATE 1", waiter.getResult())
			f.first.requireResult(readBalance, c.balance)
		}
	})
}

func TestWholeTransactionsInOppositeOrdersNeverFail(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const workerCount, transferCount = 6, 10
		f.runWorkers(workerCount, func(index int, connection client) {
			for range transferCount {
				const update = "UPDATE accounts SET balance = balance %s 1 WHERE id = %d RETURNING id; SELECT pg_sleep(0.002);"
				sql := fmt.Sprintf("BEGIN ISOLATION LEVEL %s;"+update+update+"COMMIT",
					[]string{"READ COMMITTED", "REPEATABLE READ"}[index%2], "-", 1+index%3, "+", 1+(index+1)%3)
				_, err := connection.Exec(t.Context(), sql)
				assert.NoError(t, err)
			}
		})
		f.first.requireResult("SELECT balance FROM accounts", "100\n100\n100")
	})
}

func TestLimitThatCannotReadFurtherRowsFailsOnAChangedRow(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		for _, query := range []string{
			"SELECT id FROM accounts WHERE balance = 100 ORDER BY id FETCH FIRST ROW WITH TIES FOR UPDATE",
			"SELECT set_config('app.id', id::text, true) FROM accounts WHERE balance = 100 ORDER BY id LIMIT 1 FOR UPDATE",
		} {
			f.first.run("UPDATE accounts SET balance = 100")
			f.first.run("BEGIN; " + doubleBalance)
			require.Equal(t, "SELECT 1\n2", f.runBesideLockHolder(query), "a rerun finds the next row")
		}
		f.first.requireError("SELECT set_config('app.id', id::text, true) FROM accounts LIMIT 1 FOR UPDATE SKIP LOCKED", sqlerror.FeatureNotSupported)
		f.first.requireError("SELECT * FROM (SELECT set_config('app.id', 'a', true) FROM accounts FOR UPDATE) locked", sqlerror.FeatureNotSupported)
		f.first.requireResult("SELECT 1 / (id - 2) FROM accounts ORDER BY id LIMIT 1 FOR UPDATE", "-1")
	})
}

// The SHOW makes the gateway run the update before it has read the COMMIT.
func TestPipelineAtRepeatableReadIsRerunBeforeItsCommitArrives(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		responses := f.runDuringSleep(addToBalance,
			"BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT pg_sleep(1)", doubleBalance, "SHOW TimeZone", "COMMIT", &pgproto3.Sync{})
		require.Equal(t, "COMMIT", responses[len(responses)-1])
		f.first.requireResult(readBalance, "202")
	})
}

// The wait for the second row lets the pipeline read later than its snapshot, which has the inserted key.
func TestRepeatableReadNeverInsertsAKeyOfItsSnapshot(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.second.run("BEGIN; " + readBalance + " FOR UPDATE")
		pipeline := f.first.send("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO accounts VALUES (3, 1); " + doubleBalance + "; COMMIT")
		require.Equal(t, waitingResult, pipeline.getResult())
		third := client{f.Connect("gateway-2"), t}
		third.run("DELETE FROM accounts WHERE id = 3")
		f.second.run("ROLLBACK")
		require.Equal(t, "COMMIT", pipeline.getResult())
		require.GreaterOrEqual(t, f.first.run("SHOW tessel.last_read_timestamp"), third.run("SHOW tessel.last_commit_timestamp"))
	})
}
