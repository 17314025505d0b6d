package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/sqlerror"
)

const (
	readBalance   = "SELECT balance FROM accounts WHERE id = 1"
	doubleBalance = "UPDATE accounts SET balance = balance * 2 WHERE id = 1"
	addToBalance  = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
)

func TestConflictAfterOnlyCommandTagsIsRerun(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.requireResult("BEGIN; "+doubleBalance, "UPDATE 1")
		f.runPastRowLocks(addToBalance)
		f.first.requireResult("COMMIT", "COMMIT")
		f.second.requireResult(readBalance, "202")
	})
}

func TestConflictThatTheClientCouldNoticeFails(t *testing.T) {
	cases := map[string]struct{ begin, concurrent, expected string }{
		"rows were sent":           {"BEGIN; " + readBalance + "; UPDATE accounts SET balance = 0 WHERE id = 1", addToBalance, "101"},
		"read after an increment":  {"BEGIN; " + addToBalance + "; " + readBalance, addToBalance, "101"},
		"repeatable read":          {"BEGIN ISOLATION LEVEL REPEATABLE READ; " + addToBalance, addToBalance, "101"},
		"row count changes":        {"BEGIN; UPDATE accounts SET balance = 0 WHERE balance = 100", addToBalance, "101"},
		"incremented row is gone":  {"BEGIN; " + addToBalance, "DELETE FROM accounts WHERE id = 1", "SELECT 0"},
		"for update":               {"BEGIN; " + readBalance + " FOR UPDATE", addToBalance, "101"},
		"rolled back to savepoint": {"BEGIN; SAVEPOINT s; ROLLBACK TO s; " + doubleBalance, addToBalance, "101"},
	}
	runOnCluster(t, func(t *testing.T, f fixture) {
		for name, c := range cases {
			t.Log(name)
			f.first.run("DELETE FROM accounts WHERE id = 1; INSERT INTO accounts VALUES (1, 100)")
			f.first.run(c.begin)
			f.runPastRowLocks(c.concurrent)
			f.first.requireError("COMMIT", sqlerror.SerializationFailure)
			f.first.requireResult(readBalance, c.expected)
		}
	})
}

func TestConcurrentInsertOfOneKey(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("BEGIN; INSERT INTO accounts VALUES (4, 1)")
		require.Equal(t, "error 23505", f.runBesideLockHolder("INSERT INTO accounts VALUES (4, 2)"))

		const upsert = "INSERT INTO accounts VALUES (5, 1) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1"
		f.first.run("BEGIN; " + upsert)
		f.runBesideLockHolder(upsert)
		f.first.requireResult("SELECT balance FROM accounts WHERE id > 3 ORDER BY id", "1\n2")

		f.first.run("BEGIN; INSERT INTO accounts VALUES (6, 1)")
		f.runPastRowLocks("INSERT INTO accounts VALUES (6, 2)")
		f.first.requireError("COMMIT", sqlerror.UniqueViolation)

		f.first.run("DELETE FROM accounts WHERE id = 5")
		f.first.run("BEGIN; " + upsert)
		f.runPastRowLocks(upsert)
		f.first.run("COMMIT")
		f.first.requireResult("SELECT balance FROM accounts WHERE id = 5", "2")
	})
}

func TestOnlyOneRequestGetsTheRowOfAnIdempotencyKey(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE requests (id serial PRIMARY KEY, name text UNIQUE); CREATE TABLE unkeyed (name text UNIQUE)")
		for _, target := range []string{"accounts VALUES (4, 0)", "requests (name) VALUES ('a')", "unkeyed VALUES ('a')", "unkeyed SELECT 'b'"} {
			insert := "INSERT INTO " + target + " ON CONFLICT DO NOTHING RETURNING 7"
			f.first.requireResult("BEGIN; "+insert, "7")
			loser := f.second.send("BEGIN; " + insert)
			require.Equal(t, waitingResult, loser.getResult())
			f.first.requireResult("ROLLBACK; BEGIN", "BEGIN")
			require.Equal(t, "INSERT 0 1\n7", loser.getResult())
			loser = f.first.send(insert)
			require.Equal(t, waitingResult, loser.getResult())
			f.second.run("COMMIT")
			require.Equal(t, "INSERT 0 0", loser.getResult())
			f.first.requireResult("COMMIT", "COMMIT")
		}
	})
}

func TestTransactionReadsOneSnapshot(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.requireResult("BEGIN ISOLATION LEVEL REPEATABLE READ; "+readBalance, "100")
		f.second.run(addToBalance + "; INSERT INTO accounts VALUES (4, 1)")
		f.first.requireResult("SELECT sum(balance) FROM accounts", "300")
		f.first.requireResult("COMMIT; SELECT sum(balance) FROM accounts", "302")
	})
}

func TestSerializableRefusesWrites(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.requireResult("BEGIN ISOLATION LEVEL SERIALIZABLE; "+readBalance, "100")
		f.first.requireError(addToBalance, sqlerror.FeatureNotSupported)
	})
}

// Each batch reads the contended row, so its results must come from the attempt that commits.
func TestContendedPipelinesReturnTheResultsOfTheirLastAttempt(t *testing.T) {
	const connectionCount, batchCount = 8, 10
	runOnCluster(t, func(t *testing.T, f fixture) {
		balances := make([]int, connectionCount*batchCount)
		var group errgroup.Group
		for i := range connectionCount {
			connection := f.Connect(fmt.Sprintf("gateway-%d", i%2+1))
			group.Go(func() error {
				for j := range batchCount {
					batch := &pgx.Batch{}
					batch.Queue("BEGIN ISOLATION LEVEL REPEATABLE READ")
					batch.Queue(readBalance).QueryRow(func(row pgx.Row) error { return row.Scan(&balances[i*batchCount+j]) })
					batch.Queue(addToBalance)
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
		f.first.requireResult("SELECT balance FROM accounts ORDER BY id", "180\n20\n100")
	})
}

func TestInteractiveIncrementsOfOneRowDoNotFail(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("BEGIN; " + addToBalance)
		f.second.run("BEGIN; " + addToBalance)
		f.first.run("INSERT INTO accounts VALUES (4, 0)")
		f.second.run("COMMIT")
		f.first.run("COMMIT")
		f.first.requireResult(readBalance, "102")
	})
}

// A repeated write-only statement starts at a timestamp from before the other gateway's change.
func TestWriteOnlyStatementSeesTheLatestSchemaAndRows(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE notes (id serial PRIMARY KEY, v int NOT NULL, n numeric(5,1))")
		execute := func(sql string, arguments ...any) (string, sqlerror.Code) {
			tag, err := f.first.Exec(t.Context(), sql, arguments...)
			return tag.String(), getCode(err)
		}
		requireTag := func(expected, sql string, arguments ...any) {
			tag, code := execute(sql, arguments...)
			require.Equal(t, sqlerror.SuccessfulCompletion, code, sql)
			require.Equal(t, expected, tag, sql)
		}
		const insert, increment = "INSERT INTO notes (v) VALUES ($1)", "UPDATE notes SET n = n + $1 WHERE id = $2"
		requireTag("INSERT 0 1", insert, 1)
		requireTag("UPDATE 1", increment, "1", 1)

		f.second.run("INSERT INTO notes VALUES (500, 1, 1)")
		// The amount has more digits than the column, so the statement reads its row after all.
		requireTag("UPDATE 1", increment, "0.25", 500)
		f.second.run("ALTER TABLE notes ALTER v DROP NOT NULL")
		requireTag("INSERT 0 1", insert, nil)
		f.second.run("SELECT setval('notes_id_seq', 1000)")
		requireTag("INSERT 0 1", insert, 7)
		f.second.requireResult("SELECT id FROM notes WHERE v = 7", "1001")

		requireTag("INSERT 0 1", insert, 8)
		f.second.run("DROP TABLE notes")
		_, code := execute(increment, "1", nil)
		require.Equal(t, sqlerror.UndefinedTable, code)
	})
}

func TestForUpdateCoversTheRowsThatOffsetSkips(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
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
				f.first.requireResult("BEGIN; "+query+c.clause+" FOR UPDATE", c.rows)
				require.Equal(t, id <= c.lastLockedID, f.second.run(fmt.Sprintf("SELECT id FROM accounts WHERE id = %d FOR SHARE SKIP LOCKED", id)) == "SELECT 0")
				f.runPastRowLocks(fmt.Sprint("UPDATE accounts SET balance = 0 WHERE id = ", id))
				expected := map[bool]string{true: "error 40001", false: "COMMIT"}[id <= c.lastLockedID]
				require.Equal(t, []string{expected}, f.first.listResponses(newQuery("COMMIT")), "%s, id %d", c.clause, id)
			}
		}
		f.first.requireError(query+"OFFSET -1 LIMIT 1 FOR UPDATE", "2201X")
		f.first.requireError(query+"OFFSET 2 LIMIT -1 FOR UPDATE", "2201W")
	})
}
