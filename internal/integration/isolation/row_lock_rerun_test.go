package isolation_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestRerunAfterATableChangeKeepsItsLocksAndComparesItsRows(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		third := harness.Client{Conn: f.Connect("gateway-2"), T: t}
		for i, c := range []struct{ migration, response, balance string }{
			{"", "COMMIT", "181"},
			{"; UPDATE accounts SET added1 = 1", "COMMIT", "181"},
			{"; UPDATE accounts SET balance = 7", "error 40001", "15"},
		} {
			f.First.Run("UPDATE accounts SET balance = 100")
			f.First.Run("BEGIN; " + harness.ReadBalance + " FOR UPDATE")
			f.First.Run("UPDATE accounts SET balance = 90 WHERE id = 1")
			waiter := third.Send("UPDATE accounts SET balance = balance * 2 + 1 WHERE id = 1")
			require.Equal(t, harness.WaitingResult, waiter.GetResult())
			f.Second.Run(fmt.Sprintf("ALTER TABLE accounts ADD added%d int%s", i, c.migration))
			require.Equal(t, []string{c.response}, f.First.ListResponses(harness.NewQuery("COMMIT")), c.migration)
			require.Equal(t, "UPDATE 1", waiter.GetResult())
			f.First.RequireResult(harness.ReadBalance, c.balance)
		}
	})
}

func TestWholeTransactionsInOppositeOrdersNeverFail(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const workerCount, transferCount = 6, 10
		runWorkers(f, workerCount, func(index int, connection harness.Client) {
			for range transferCount {
				const update = "UPDATE accounts SET balance = balance %s 1 WHERE id = %d RETURNING id; SELECT pg_sleep(0.002);"
				sql := fmt.Sprintf("BEGIN ISOLATION LEVEL %s;"+update+update+"COMMIT",
					[]string{"READ COMMITTED", "REPEATABLE READ"}[index%2], "-", 1+index%3, "+", 1+(index+1)%3)
				_, err := connection.Exec(t.Context(), sql)
				assert.NoError(t, err)
			}
		})
		f.First.RequireResult("SELECT balance FROM accounts", "100\n100\n100")
	})
}

func TestLimitThatCannotReadFurtherRowsFailsOnAChangedRow(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, query := range []string{
			"SELECT id FROM accounts WHERE balance = 100 ORDER BY id FETCH FIRST ROW WITH TIES FOR UPDATE",
			"SELECT set_config('app.id', id::text, true) FROM accounts WHERE balance = 100 ORDER BY id LIMIT 1 FOR UPDATE",
		} {
			f.First.Run("UPDATE accounts SET balance = 100")
			f.First.Run("BEGIN; " + harness.DoubleBalance)
			require.Equal(t, "SELECT 1\n2", f.RunBesideLockHolder(query), "a rerun finds the next row")
		}
		f.First.RequireError("SELECT set_config('app.id', id::text, true) FROM accounts LIMIT 1 FOR UPDATE SKIP LOCKED", sqlerror.FeatureNotSupported)
		f.First.RequireError("SELECT * FROM (SELECT set_config('app.id', 'a', true) FROM accounts FOR UPDATE) locked", sqlerror.FeatureNotSupported)
		f.First.RequireResult("SELECT 1 / (id - 2) FROM accounts ORDER BY id LIMIT 1 FOR UPDATE", "-1")
	})
}

// The SHOW makes the gateway run the update before it has read the COMMIT.
func TestPipelineAtRepeatableReadIsRerunBeforeItsCommitArrives(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		responses := runDuringSleep(f, harness.AddToBalance,
			"BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT pg_sleep(1)", harness.DoubleBalance, "SHOW TimeZone", "COMMIT", &pgproto3.Sync{})
		require.Equal(t, "COMMIT", responses[len(responses)-1])
		f.First.RequireResult(harness.ReadBalance, "202")
	})
}

// The wait for the second row lets the pipeline read later than its snapshot, which has the inserted key.
func TestRepeatableReadNeverInsertsAKeyOfItsSnapshot(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.Second.Run("BEGIN; " + harness.ReadBalance + " FOR UPDATE")
		pipeline := f.First.Send("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO accounts VALUES (3, 1); " + harness.DoubleBalance + "; COMMIT")
		require.Equal(t, harness.WaitingResult, pipeline.GetResult())
		third := harness.Client{Conn: f.Connect("gateway-2"), T: t}
		third.Run("DELETE FROM accounts WHERE id = 3")
		f.Second.Run("ROLLBACK")
		require.Equal(t, "COMMIT", pipeline.GetResult())
		require.GreaterOrEqual(t, f.First.Run("SHOW tessel.last_read_timestamp"), third.Run("SHOW tessel.last_commit_timestamp"))
	})
}
