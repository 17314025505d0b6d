package gateway_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/server"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// startPausedCommit returns once sql holds its locks, which it keeps for pause.
func (f fixture) startPausedCommit(sql string, pause time.Duration) (wait func() error) {
	paused := client{f.Connect("gateway-2"), f.first.t}
	paused.run(fmt.Sprintf("SET tessel.commit_pause = '%dms'", pause.Milliseconds()))
	return paused.sendAndSleep(sql, 100*time.Millisecond)
}

// startDelayedBuild starts sql on the first gateway, which stalls for 3 s once the definition has committed and the table is unlocked.
func (f fixture) startDelayedBuild(sql string) (wait func() error) {
	f.Network.SetDelay(func(from, _ string) time.Duration {
		if from == "gateway-1" {
			return 200 * time.Millisecond
		}
		return 0
	})
	waitForBuild := f.first.sendAndSleep(sql, 0)
	f.WaitUntil("the build has begun", func() bool {
		return f.second.run(countUnfinished) != "0" && f.second.run(countTableLocks) == "0"
	})
	f.Pause("gateway-1")
	time.AfterFunc(3*time.Second, f.resumeFirstGateway)
	return waitForBuild
}

func TestUniqueBuildKeepsNoEntryOfARemovedValue(t *testing.T) {
	for _, removal := range []string{"DELETE FROM payments WHERE id = 1", "UPDATE payments SET code = 8 WHERE id = 1"} {
		t.Run(removal, func(t *testing.T) {
			runWithCommitPauses(t, func(t *testing.T, f fixture) {
				f.first.run("CREATE TABLE payments (id int PRIMARY KEY, code int); INSERT INTO payments VALUES (1, 7)")
				waitForBuild := f.startDelayedBuild("CREATE UNIQUE INDEX ON payments (code)")
				waitForOther := f.startPausedCommit("CREATE TABLE unrelated (id int)", 7*time.Second) // It delays the publication.
				remover := client{f.Connect("gateway-2"), t}
				f.second.run("INSERT INTO payments VALUES (3, 7)")
				remover.run("BEGIN; " + removal)
				f.runPastRowLocks("DELETE FROM payments WHERE id = 3")
				time.Sleep(4500 * time.Millisecond)
				remover.run("COMMIT")
				require.NoError(t, waitForOther())
				require.NoError(t, waitForBuild())
				f.second.requireResult("SELECT count(*) FROM payments WHERE code = 7", "0")
				f.second.run("INSERT INTO payments VALUES (4, 7)")
			})
		})
	}
}

func TestOnConflictSkipsNoRowForAnIndexWhoseBuildFails(t *testing.T) {
	runWithCommitPauses(t, func(t *testing.T, f fixture) {
		waitForBuild := f.startDelayedBuild("CREATE UNIQUE INDEX ON accounts (balance)")
		const insert = "INSERT INTO accounts VALUES (5, 7) ON CONFLICT DO NOTHING"
		f.second.run("INSERT INTO accounts VALUES (4, 7)")
		f.second.requireError(insert, sqlerror.SerializationFailure)
		require.Equal(t, sqlerror.UniqueViolation, getCode(waitForBuild()))
		f.second.requireResult(insert, "INSERT 0 1")
	})
}

func TestColumnOfAFailingConstraintIsNeverVisible(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		waitForBuild := f.first.sendAndSleep("ALTER TABLE accounts ADD fee int DEFAULT 100 CHECK (pg_sleep(1)::text < '' OR fee < balance)", 500*time.Millisecond)
		f.second.requireError("UPDATE accounts SET fee = 7 WHERE id = 1", sqlerror.UndefinedColumn)
		require.Equal(t, sqlerror.CheckViolation, getCode(waitForBuild()))
	})
}

func TestCreateIndexIfNotExistsReportsOnlyAValidIndex(t *testing.T) {
	runWithCommitPauses(t, func(t *testing.T, f fixture) {
		const createUnique = "CREATE UNIQUE INDEX IF NOT EXISTS by_balance ON accounts (balance)"
		waitForBuild := f.startDelayedBuild(createUnique)
		require.Error(t, f.second.sendAndSleep(createUnique, 0)())
		require.Error(t, waitForBuild())

		const create = "CREATE INDEX IF NOT EXISTS by_code ON items (code)"
		require.Error(t, interruptBuild(t, f, create, f.Crash)())
		f.second.run(create)
		f.second.requireResult(countUnfinished, "0")
		require.Contains(t, f.second.run("EXPLAIN "+sumCodes), "by_code")
		f.second.requireResult(sumCodes, "300|44850")
	})
}

func TestBuildDoesNotPublishALaterCheckOfTheSameName(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const add = "ALTER TABLE accounts ADD CONSTRAINT positive CHECK (CASE WHEN id = 1 THEN pg_sleep(4)::text = '' ELSE balance > 0 END)"
		waitForBuild := f.first.sendAndSleep(add, time.Second)
		f.second.run("ALTER TABLE accounts DROP CONSTRAINT positive")
		f.second.run("INSERT INTO accounts VALUES (4, -5)")
		f.second.requireError(add, sqlerror.CheckViolation)
		require.Equal(t, sqlerror.ObjectNotInPrerequisiteState, getCode(waitForBuild()))
		f.second.requireResult("SELECT count(*) FROM pg_constraint WHERE contype = 'c'", "0")
	})
}

func TestNotNullValidatesItsColumnAfterAConcurrentRename(t *testing.T) {
	runWithCommitPauses(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE payments (id int PRIMARY KEY, amount int, new_amount int DEFAULT 0); INSERT INTO payments VALUES (1, NULL)")
		waitForBuild := f.startDelayedBuild("ALTER TABLE payments ALTER amount SET NOT NULL")
		f.Network.Partition([]string{"gateway-1"}, f.ListNames("store"))
		f.second.run("ALTER TABLE payments RENAME amount TO old_amount; ALTER TABLE payments RENAME new_amount TO amount")
		f.Network.Heal()
		require.Equal(t, sqlerror.NotNullViolation, getCode(waitForBuild()))
	})
}

func TestTruncateCompletesTheBuildOfAPrimaryKey(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE staging (id int); INSERT INTO staging VALUES (1)")
		waitForBuild := f.first.sendAndSleep("ALTER TABLE staging ADD PRIMARY KEY (id), ADD CHECK (pg_sleep(2)::text = '')", time.Second)
		f.second.run("TRUNCATE staging")
		require.NoError(t, waitForBuild())
		f.second.requireResult(countUnfinished, "0")
		f.second.requireError("INSERT INTO staging VALUES (NULL)", sqlerror.NotNullViolation)
		f.second.requireError("INSERT INTO staging VALUES (1), (1)", sqlerror.UniqueViolation)
	})
}

func TestFailedBuildInACommitCommitsNothing(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE TABLE payments (id int PRIMARY KEY, memo text); INSERT INTO payments VALUES (1, repeat('x', 9000))")
		for _, other := range []string{"SELECT 1", "DELETE FROM accounts", "CREATE INDEX ON accounts (balance)", "CREATE ROLE teller"} {
			f.first.run("BEGIN; CREATE INDEX ON payments (memo); " + other)
			f.first.requireError("COMMIT", sqlerror.ProgramLimitExceeded)
			f.second.requireResult("SELECT count(*) FROM pg_index UNION ALL SELECT count(*) FROM accounts "+
				"UNION ALL SELECT count(*) FROM pg_roles WHERE rolname = 'teller' ORDER BY 1", "0\n2\n3")
		}
	})
}

// The index has several runs of entries, the transaction's own rows and those of concurrent writers. It outlasts its reservation.
func TestIndexBuiltInATransactionAgreesWithTheTable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, Retention: server.MinRetention})
		f.first.run("CREATE TABLE items (id int PRIMARY KEY, kind int, code int); INSERT INTO items SELECT i, i % 7, i FROM generate_series(-3, 18999) i")
		f.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		stopWriters := startItemWriters(t, f, 19_000)
		f.first.run(`BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE items SET kind = 8 WHERE id = -1; CREATE INDEX by_kind ON items (kind);
			UPDATE items SET kind = 9 WHERE id = -2; DELETE FROM items WHERE id = -3`)
		time.Sleep(50 * time.Millisecond)
		f.first.run("COMMIT")
		stopWriters()
		time.Sleep(2*time.Minute + 3*server.MinRetention)
		const indexQuery = "SELECT id, kind FROM items WHERE kind >= 0 ORDER BY id"
		require.Contains(t, f.second.run("EXPLAIN "+indexQuery), "by_kind")
		f.second.requireResult(indexQuery, f.second.run("SELECT id, kind FROM items WHERE kind + 0 >= 0 ORDER BY id"))
	})
}

func TestPipelineCommitsItsConstraintOnlyAtTheEnd(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		sendPipeline := f.first.sendPipeline
		for _, change := range []string{"ALTER TABLE accounts ADD fee int CHECK (fee >= 0)", "CREATE UNIQUE INDEX ON accounts (id, balance)"} {
			require.Equal(t, sqlerror.UniqueViolation, getCode(sendPipeline(change, "INSERT INTO accounts VALUES (1, 1)")))
			f.second.requireResult("SELECT * FROM accounts WHERE id = 1; SELECT count(*) FROM pg_index", "1|100\n1")
		}
		require.Equal(t, sqlerror.UniqueViolation, getCode(sendPipeline("CREATE UNIQUE INDEX ON accounts (balance)", "INSERT INTO accounts VALUES (4, 4)")))
		require.NoError(t, sendPipeline("ALTER TABLE accounts ADD CHECK (id > 0)", "ALTER TABLE accounts ADD UNIQUE (id, balance)", "INSERT INTO accounts VALUES (4, 4)"))
		f.second.requireResult(countUnfinished, "0")
	})
}
