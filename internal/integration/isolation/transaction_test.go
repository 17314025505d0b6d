package isolation_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestConflictAfterOnlyCommandTagsIsRerun(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.RequireResult("BEGIN; "+harness.DoubleBalance, "UPDATE 1")
		f.RunPastRowLocks(harness.AddToBalance)
		f.First.RequireResult("COMMIT", "COMMIT")
		f.Second.RequireResult(harness.ReadBalance, "202")
	})
}

func TestConflictThatTheClientCouldNoticeFails(t *testing.T) {
	cases := map[string]struct{ begin, concurrent, expected string }{
		"rows were sent":           {"BEGIN; " + harness.ReadBalance + "; UPDATE accounts SET balance = 0 WHERE id = 1", harness.AddToBalance, "101"},
		"read after an increment":  {"BEGIN; " + harness.AddToBalance + "; " + harness.ReadBalance, harness.AddToBalance, "101"},
		"repeatable read":          {"BEGIN ISOLATION LEVEL REPEATABLE READ; " + harness.AddToBalance, harness.AddToBalance, "101"},
		"row count changes":        {"BEGIN; UPDATE accounts SET balance = 0 WHERE balance = 100", harness.AddToBalance, "101"},
		"incremented row is gone":  {"BEGIN; " + harness.AddToBalance, "DELETE FROM accounts WHERE id = 1", "SELECT 0"},
		"for update":               {"BEGIN; " + harness.ReadBalance + " FOR UPDATE", harness.AddToBalance, "101"},
		"rolled back to savepoint": {"BEGIN; SAVEPOINT s; ROLLBACK TO s; " + harness.DoubleBalance, harness.AddToBalance, "101"},
	}
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for name, c := range cases {
			t.Log(name)
			f.First.Run("DELETE FROM accounts WHERE id = 1; INSERT INTO accounts VALUES (1, 100)")
			f.First.Run(c.begin)
			f.RunPastRowLocks(c.concurrent)
			f.First.RequireError("COMMIT", sqlerror.SerializationFailure)
			f.First.RequireResult(harness.ReadBalance, c.expected)
		}
	})
}

func TestConcurrentInsertOfOneKey(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; INSERT INTO accounts VALUES (4, 1)")
		require.Equal(t, "error 23505", f.RunBesideLockHolder("INSERT INTO accounts VALUES (4, 2)"))

		const upsert = "INSERT INTO accounts VALUES (5, 1) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1"
		f.First.Run("BEGIN; " + upsert)
		f.RunBesideLockHolder(upsert)
		f.First.RequireResult("SELECT balance FROM accounts WHERE id > 3 ORDER BY id", "1\n2")

		f.First.Run("BEGIN; INSERT INTO accounts VALUES (6, 1)")
		f.RunPastRowLocks("INSERT INTO accounts VALUES (6, 2)")
		f.First.RequireError("COMMIT", sqlerror.UniqueViolation)

		f.First.Run("DELETE FROM accounts WHERE id = 5")
		f.First.Run("BEGIN; " + upsert)
		f.RunPastRowLocks(upsert)
		f.First.Run("COMMIT")
		f.First.RequireResult("SELECT balance FROM accounts WHERE id = 5", "2")
	})
}

func TestOnlyOneRequestGetsTheRowOfAnIdempotencyKey(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE requests (id serial PRIMARY KEY, name text UNIQUE); CREATE TABLE unkeyed (name text UNIQUE)")
		for _, target := range []string{"accounts VALUES (4, 0)", "requests (name) VALUES ('a')", "unkeyed VALUES ('a')", "unkeyed SELECT 'b'"} {
			insert := "INSERT INTO " + target + " ON CONFLICT DO NOTHING RETURNING 7"
			f.First.RequireResult("BEGIN; "+insert, "7")
			loser := f.Second.Send("BEGIN; " + insert)
			require.Equal(t, harness.WaitingResult, loser.GetResult())
			f.First.RequireResult("ROLLBACK; BEGIN", "BEGIN")
			require.Equal(t, "INSERT 0 1\n7", loser.GetResult())
			loser = f.First.Send(insert)
			require.Equal(t, harness.WaitingResult, loser.GetResult())
			f.Second.Run("COMMIT")
			require.Equal(t, "INSERT 0 0", loser.GetResult())
			f.First.RequireResult("COMMIT", "COMMIT")
		}
	})
}

func TestTransactionReadsOneSnapshot(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.RequireResult("BEGIN ISOLATION LEVEL REPEATABLE READ; "+harness.ReadBalance, "100")
		f.Second.Run(harness.AddToBalance + "; INSERT INTO accounts VALUES (4, 1)")
		f.First.RequireResult("SELECT sum(balance) FROM accounts", "300")
		f.First.RequireResult("COMMIT; SELECT sum(balance) FROM accounts", "302")
	})
}

func TestSerializableRefusesWrites(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.RequireResult("BEGIN ISOLATION LEVEL SERIALIZABLE; "+harness.ReadBalance, "100")
		f.First.RequireError(harness.AddToBalance, sqlerror.FeatureNotSupported)
	})
}

// Each batch reads the contended row, so its results must come from the attempt that commits.
func TestContendedPipelinesReturnTheResultsOfTheirLastAttempt(t *testing.T) {
	const connectionCount, batchCount = 8, 10
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		balances := make([]int, connectionCount*batchCount)
		var group errgroup.Group
		for i := range connectionCount {
			connection := f.Connect(fmt.Sprintf("gateway-%d", i%2+1))
			group.Go(func() error {
				for j := range batchCount {
					batch := &pgx.Batch{}
					batch.Queue("BEGIN ISOLATION LEVEL REPEATABLE READ")
					batch.Queue(harness.ReadBalance).QueryRow(func(row pgx.Row) error { return row.Scan(&balances[i*batchCount+j]) })
					batch.Queue(harness.AddToBalance)
					batch.Queue("UPDATE accounts SET balance = balance - $1 WHERE id = $2", 1, 2)
					batch.Queue("COMMIT")
					if err := connection.SendBatch(t.Context(), batch).Close(); err != nil {
						return err
					}
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
		slices.Sort(balances)
		for i, balance := range balances {
			require.Equal(t, 100+i, balance)
		}
		f.First.RequireResult("SELECT balance FROM accounts ORDER BY id", "180\n20\n100")
	})
}

func TestInteractiveIncrementsOfOneRowDoNotFail(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; " + harness.AddToBalance)
		f.Second.Run("BEGIN; " + harness.AddToBalance)
		f.First.Run("INSERT INTO accounts VALUES (4, 0)")
		f.Second.Run("COMMIT")
		f.First.Run("COMMIT")
		f.First.RequireResult(harness.ReadBalance, "102")
	})
}

// A repeated write-only statement starts at a timestamp from before the other gateway's change.
func TestWriteOnlyStatementSeesTheLatestSchemaAndRows(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE notes (id serial PRIMARY KEY, v int NOT NULL, n numeric(5,1))")
		execute := func(sql string, arguments ...any) (string, sqlerror.Code) {
			tag, err := f.First.Exec(t.Context(), sql, arguments...)
			return tag.String(), harness.GetCode(err)
		}
		requireTag := func(expected, sql string, arguments ...any) {
			tag, code := execute(sql, arguments...)
			require.Equal(t, sqlerror.SuccessfulCompletion, code, sql)
			require.Equal(t, expected, tag, sql)
		}
		const insert, increment = "INSERT INTO notes (v) VALUES ($1)", "UPDATE notes SET n = n + $1 WHERE id = $2"
		requireTag("INSERT 0 1", insert, 1)
		requireTag("UPDATE 1", increment, "1", 1)

		f.Second.Run("INSERT INTO notes VALUES (500, 1, 1)")
		// The amount has more digits than the column, so the statement reads its row after all.
		requireTag("UPDATE 1", increment, "0.25", 500)
		f.Second.Run("ALTER TABLE notes ALTER v DROP NOT NULL")
		requireTag("INSERT 0 1", insert, nil)
		f.Second.Run("SELECT setval('notes_id_seq', 1000)")
		requireTag("INSERT 0 1", insert, 7)
		f.Second.RequireResult("SELECT id FROM notes WHERE v = 7", "1001")

		requireTag("INSERT 0 1", insert, 8)
		f.Second.Run("DROP TABLE notes")
		_, code := execute(increment, "1", nil)
		require.Equal(t, sqlerror.UndefinedTable, code)
	})
}

func TestForUpdateCoversTheRowsThatOffsetSkips(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const query = "SELECT id FROM accounts ORDER BY id "
		for _, c := range []struct {
			clause, rows string
			lastLockedID int
		}{
			{"OFFSET 1 LIMIT 1", "2", 2},
			{"OFFSET (SELECT 1) FETCH FIRST ROW WITH TIES", "2", 2},
			{"OFFSET 1 + (random() * 0)::int LIMIT 1", "2", 2},
			{"OFFSET 2 LIMIT 9223372036854775807", "3", 3},
			{"OFFSET 5", "SELECT 0", 3},
			{"OFFSET NULL LIMIT 1", "1", 1},
			{"OFFSET 1 LIMIT 0", "SELECT 0", 0},
		} {
			for id := 1; id <= 3; id++ {
				f.First.RequireResult("BEGIN; "+query+c.clause+" FOR UPDATE", c.rows)
				require.Equal(t, id <= c.lastLockedID, f.Second.Run(fmt.Sprintf("SELECT id FROM accounts WHERE id = %d FOR SHARE SKIP LOCKED", id)) == "SELECT 0")
				f.RunPastRowLocks(fmt.Sprint("UPDATE accounts SET balance = 0 WHERE id = ", id))
				expected := map[bool]string{true: "error 40001", false: "COMMIT"}[id <= c.lastLockedID]
				require.Equal(t, []string{expected}, f.First.ListResponses(harness.NewQuery("COMMIT")), "%s, id %d", c.clause, id)
			}
		}
		f.First.RequireError(query+"OFFSET -1 LIMIT 1 FOR UPDATE", "2201X")
		f.First.RequireError(query+"OFFSET 2 LIMIT -1 FOR UPDATE", "2201W")
	})
}
