package ddl_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/server"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// startPausedCommit returns once sql holds its locks, which it keeps for pause.
func startPausedCommit(f harness.Fixture, sql string, pause time.Duration) (wait func() error) {
	paused := harness.Client{Conn: f.Connect("gateway-2"), T: f.First.T}
	paused.Run(fmt.Sprintf("SET tessel.commit_pause = '%dms'", pause.Milliseconds()))
	return paused.SendAndSleep(sql, 100*time.Millisecond)
}

// startDelayedBuild starts sql on the first gateway, which stalls for 3 s once the definition has committed and the table is unlocked.
func startDelayedBuild(f harness.Fixture, sql string) (wait func() error) {
	f.Network.SetDelay(func(from, _ string) time.Duration {
		if from == "gateway-1" {
			return 200 * time.Millisecond
		}
		return 0
	})
	waitForBuild := f.First.SendAndSleep(sql, 0)
	f.WaitUntil("the build has begun", func() bool {
		return f.Second.Run(harness.CountUnfinished) != "0" && f.Second.Run(harness.CountTableLocks) == "0"
	})
	f.Pause("gateway-1")
	time.AfterFunc(3*time.Second, func() { resumeFirstGateway(f) })
	return waitForBuild
}

func TestUniqueBuildKeepsNoEntryOfARemovedValue(t *testing.T) {
	for _, removal := range []string{"DELETE FROM payments WHERE id = 1", "UPDATE payments SET code = 8 WHERE id = 1"} {
		t.Run(removal, func(t *testing.T) {
			runWithCommitPauses(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run("CREATE TABLE payments (id int PRIMARY KEY, code int); INSERT INTO payments VALUES (1, 7)")
				waitForBuild := startDelayedBuild(f, "CREATE UNIQUE INDEX ON payments (code)")
				waitForOther := startPausedCommit(f, "CREATE TABLE unrelated (id int)", 7*time.Second) // It delays the publication.
				remover := harness.Client{Conn: f.Connect("gateway-2"), T: t}
				f.Second.Run("INSERT INTO payments VALUES (3, 7)")
				remover.Run("BEGIN; " + removal)
				f.RunPastRowLocks("DELETE FROM payments WHERE id = 3")
				time.Sleep(4500 * time.Millisecond)
				remover.Run("COMMIT")
				require.NoError(t, waitForOther())
				require.NoError(t, waitForBuild())
				f.Second.RequireResult("SELECT count(*) FROM payments WHERE code = 7", "0")
				f.Second.Run("INSERT INTO payments VALUES (4, 7)")
			})
		})
	}
}

func TestOnConflictSkipsNoRowForAnIndexWhoseBuildFails(t *testing.T) {
	runWithCommitPauses(t, func(t *testing.T, f harness.Fixture) {
		waitForBuild := startDelayedBuild(f, "CREATE UNIQUE INDEX ON accounts (balance)")
		const insert = "INSERT INTO accounts VALUES (5, 7) ON CONFLICT DO NOTHING"
		f.Second.Run("INSERT INTO accounts VALUES (4, 7)")
		f.Second.RequireResult(insert, "INSERT 0 1")
		require.Equal(t, sqlerror.UniqueViolation, harness.GetCode(waitForBuild()))
		f.Second.RequireResult("SELECT count(*) FROM accounts WHERE balance = 7", "2")
	})
}

func TestColumnOfAFailingConstraintIsNeverVisible(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.TopLayouts, func(t *testing.T, f harness.Fixture) {
		waitForBuild := f.First.SendAndSleep("ALTER TABLE accounts ADD fee int DEFAULT 100 CHECK (pg_sleep(1)::text < '' OR fee < balance)", 500*time.Millisecond)
		f.Second.RequireError("UPDATE accounts SET fee = 7 WHERE id = 1", sqlerror.UndefinedColumn)
		require.Equal(t, sqlerror.CheckViolation, harness.GetCode(waitForBuild()))
	})
}

func TestCreateIndexIfNotExistsReportsOnlyAValidIndex(t *testing.T) {
	runWithCommitPauses(t, func(t *testing.T, f harness.Fixture) {
		const createUnique = "CREATE UNIQUE INDEX IF NOT EXISTS by_balance ON accounts (balance)"
		waitForBuild := startDelayedBuild(f, createUnique)
		require.Error(t, f.Second.SendAndSleep(createUnique, 0)())
		require.Error(t, waitForBuild())

		const create = "CREATE INDEX IF NOT EXISTS by_code ON items (code)"
		require.Error(t, interruptBuild(t, f, create, f.Crash)())
		f.Second.Run(create)
		f.Second.RequireResult(harness.CountUnfinished, "0")
		require.Contains(t, f.Second.Run("EXPLAIN "+harness.SumCodes), "by_code")
		f.Second.RequireResult(harness.SumCodes, "300|44850")
	})
}

func TestBuildDoesNotPublishALaterCheckOfTheSameName(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.StoredLayouts, func(t *testing.T, f harness.Fixture) {
		const add = "ALTER TABLE accounts ADD CONSTRAINT positive CHECK (CASE WHEN id = 1 THEN pg_sleep(4)::text = '' ELSE balance > 0 END)"
		waitForBuild := f.First.SendAndSleep(add, time.Second)
		f.Second.Run("ALTER TABLE accounts DROP CONSTRAINT positive")
		f.Second.Run("INSERT INTO accounts VALUES (4, -5)")
		f.Second.RequireError(add, sqlerror.CheckViolation)
		require.Equal(t, sqlerror.ObjectNotInPrerequisiteState, harness.GetCode(waitForBuild()))
		f.Second.RequireResult("SELECT count(*) FROM pg_constraint WHERE contype = 'c'", "0")
	})
}

func TestNotNullValidatesItsColumnAfterAConcurrentRename(t *testing.T) {
	runWithCommitPauses(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE payments (id int PRIMARY KEY, amount int, new_amount int DEFAULT 0); INSERT INTO payments VALUES (1, NULL)")
		waitForBuild := startDelayedBuild(f, "ALTER TABLE payments ALTER amount SET NOT NULL")
		f.Network.Partition([]string{"gateway-1"}, f.ListNames("store"))
		f.Second.Run("ALTER TABLE payments RENAME amount TO old_amount; ALTER TABLE payments RENAME new_amount TO amount")
		f.Network.Heal()
		require.Equal(t, sqlerror.NotNullViolation, harness.GetCode(waitForBuild()))
	})
}

func TestTruncateCompletesTheBuildOfAPrimaryKey(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE staging (number int, id int GENERATED ALWAYS AS (number) STORED); INSERT INTO staging VALUES (1)")
		waitForBuild := f.First.SendAndSleep("ALTER TABLE staging ADD PRIMARY KEY (id), ADD CHECK (pg_sleep(2)::text = '')", time.Second)
		f.Second.Run("TRUNCATE staging")
		require.NoError(t, waitForBuild())
		f.Second.RequireResult(harness.CountUnfinished, "0")
		f.Second.RequireError("INSERT INTO staging VALUES (NULL)", sqlerror.NotNullViolation)
		f.Second.RequireError("INSERT INTO staging VALUES (1), (1)", sqlerror.UniqueViolation)
	})
}

func TestFailedBuildInACommitCommitsNothing(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE payments (id int PRIMARY KEY, memo text); INSERT INTO payments VALUES (1, repeat('x', 9000))")
		for _, other := range []string{"SELECT 1", "DELETE FROM accounts", "CREATE INDEX ON accounts (balance)", "CREATE ROLE teller"} {
			f.First.Run("BEGIN; CREATE INDEX ON payments (memo); " + other)
			f.First.RequireError("COMMIT", sqlerror.ProgramLimitExceeded)
			f.Second.RequireResult("SELECT count(*) FROM pg_index UNION ALL SELECT count(*) FROM accounts "+
				"UNION ALL SELECT count(*) FROM pg_roles WHERE rolname = 'teller' ORDER BY 1", "0\n2\n3")
		}
	})
}

// The index has several runs of entries, the transaction's own rows and those of concurrent writers. It outlasts its reservation.
func TestIndexBuiltInATransactionAgreesWithTheTable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, Retention: server.MinRetention})
		f.First.Run("CREATE TABLE items (id int PRIMARY KEY, kind int, code int); INSERT INTO items SELECT i, i % 7, i FROM generate_series(-3, 18999) i")
		f.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		stopWriters := startItemWriters(t, f, 19_000)
		f.First.Run(`BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE items SET kind = 8 WHERE id = -1; CREATE INDEX by_kind ON items (kind);
			UPDATE items SET kind = 9 WHERE id = -2; DELETE FROM items WHERE id = -3`)
		time.Sleep(50 * time.Millisecond)
		f.First.Run("COMMIT")
		stopWriters()
		time.Sleep(2*time.Minute + 3*server.MinRetention)
		const indexQuery = "SELECT id, kind FROM items WHERE kind >= 0 ORDER BY id"
		require.Contains(t, f.Second.Run("EXPLAIN "+indexQuery), "by_kind")
		f.Second.RequireResult(indexQuery, f.Second.Run("SELECT id, kind FROM items WHERE kind + 0 >= 0 ORDER BY id"))
	})
}

func TestPipelineCommitsItsConstraintOnlyAtTheEnd(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		sendPipeline := f.First.SendPipeline
		for _, change := range []string{"ALTER TABLE accounts ADD fee int CHECK (fee >= 0)", "CREATE UNIQUE INDEX ON accounts (id, balance)"} {
			require.Equal(t, sqlerror.UniqueViolation, harness.GetCode(sendPipeline(change, "INSERT INTO accounts VALUES (1, 1)")))
			f.Second.RequireResult("SELECT * FROM accounts WHERE id = 1; SELECT count(*) FROM pg_index", "1|100\n1")
		}
		require.Equal(t, sqlerror.UniqueViolation, harness.GetCode(sendPipeline("CREATE UNIQUE INDEX ON accounts (balance)", "INSERT INTO accounts VALUES (4, 4)")))
		require.NoError(t, sendPipeline("ALTER TABLE accounts ADD CHECK (id > 0)", "ALTER TABLE accounts ADD UNIQUE (id, balance)", "INSERT INTO accounts VALUES (4, 4)"))
		f.Second.RequireResult(harness.CountUnfinished, "0")
	})
}

func TestOnConflictWaitsForTheBuildOfTheIndexThatRefusesItsRow(t *testing.T) {
	const insert = "INSERT INTO accounts VALUES (5, 7) ON CONFLICT DO NOTHING"
	for _, begin := range []string{"SELECT 1", "BEGIN; SELECT 1 FROM accounts WHERE id = 1 FOR UPDATE"} {
		t.Run(begin, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run("UPDATE accounts SET balance = id")
				waitForBuild := startDelayedBuild(f, "CREATE UNIQUE INDEX ON accounts (balance)")
				f.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
				f.Second.Run("INSERT INTO accounts VALUES (4, 7)")
				f.Second.Run("SET lock_timeout = '100ms'")
				f.Second.RequireError(insert, sqlerror.LockNotAvailable)
				f.Second.Run("RESET lock_timeout")
				f.Second.Run(begin)
				require.Equal(t, "INSERT 0 0", <-f.Second.Send(insert))
				f.Second.Run("COMMIT")
				require.NoError(t, waitForBuild())
			})
		})
	}
}
