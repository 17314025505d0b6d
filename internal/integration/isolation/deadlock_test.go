package isolation_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

const (
	entriesSchema = "CREATE TABLE entries (id int PRIMARY KEY)"
	importEntries = "SET tessel.staging_threshold = '1kB'; INSERT INTO entries SELECT generate_series(%d, %d)"
	// deadlockTimeout is the time within which the manual has a deadlock end.
	deadlockTimeout = 3 * time.Second
)

// lockKind has a statement that takes a lock, and one that waits for it.
type lockKind struct{ name, hold, request string }

// listLockKinds returns kinds whose locks conflict with none of another number.
func listLockKinds(number int) []lockKind {
	format := func(name, hold, request string) lockKind {
		replacer := strings.NewReplacer("#", fmt.Sprint(number))
		return lockKind{name, replacer.Replace(hold), replacer.Replace(request)}
	}
	const importRows = "SET tessel.staging_threshold = '1kB'; INSERT INTO table# SELECT generate_series"
	return []lockKind{
		format("row", "INSERT INTO table# VALUES (1)", "INSERT INTO table# VALUES (1)"),
		format("row and import", "INSERT INTO table# VALUES (3000)", importRows+"(1, 3000)"),
		format("import", importRows+"(3000, 6000)", importRows+"(1, 5000)"),
		format("session level", "SELECT pg_advisory_lock(#)", "SELECT pg_advisory_lock(#)"),
		format("upgrade", "SELECT pg_advisory_xact_lock_shared(#)", "SELECT pg_advisory_xact_lock_shared(#); SELECT pg_advisory_xact_lock(#)"),
		format("table", "LOCK TABLE table#", "INSERT INTO table# VALUES (1)"),
	}
}

func TestDeadlockOfAnyTwoKindsOfLockHasOneVictim(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE table1 (id int PRIMARY KEY); CREATE TABLE table2 (id int PRIMARY KEY)")
		for i, firstKind := range listLockKinds(1) {
			for _, secondKind := range listLockKinds(2)[:i+1] {
				if firstKind.name == "table" && !strings.Contains(secondKind.hold, "advisory") {
					continue // The holder of a table lock waits for no row.
				}
				f.First.Run("BEGIN; " + firstKind.hold)
				f.Second.Run("BEGIN; " + secondKind.hold)
				first := f.First.Send(secondKind.request)
				require.Equal(t, harness.WaitingResult, first.GetResult(), "%s waits for %s", firstKind.name, secondKind.name)
				second := f.Second.Send(firstKind.request)
				victim, survivor, pending, result := f.First, f.Second, second, ""
				select {
				case result = <-first:
				case result = <-second:
					victim, survivor, pending = f.Second, f.First, first
				case <-time.After(deadlockTimeout):
				}
				// The end of the victim may let the survivor's result arrive first.
				if result != "" && !strings.HasPrefix(result, "error") {
					victim, survivor, result, pending = survivor, victim, pending.GetResult(), make(harness.PendingQuery, 1)
					pending <- "done"
				}
				require.Equal(t, "error 40P01", result, "%s and %s", firstKind.name, secondKind.name)
				victim.Run("ROLLBACK; SELECT pg_advisory_unlock_all()")
				require.NotRegexp(t, "error|waits", pending.GetResult(), "%s and %s", firstKind.name, secondKind.name)
				survivor.Run("ROLLBACK; SELECT pg_advisory_unlock_all()")
			}
		}
	})
}

func TestRerunOfADeadlockReleasesItsAdvisoryLock(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const update = "UPDATE accounts SET balance = 2 * balance WHERE id = 1"
		for _, request := range []string{"SELECT pg_advisory_xact_lock(1)", "SELECT pg_advisory_xact_lock_shared(1)"} {
			f.First.Run("BEGIN; " + update)
			whole := f.Second.Send("BEGIN; SELECT pg_advisory_xact_lock(1); " + update + "; COMMIT")
			require.Equal(t, harness.WaitingResult, whole.GetResult())
			require.Equal(t, "COMMIT", f.First.Send(request+"; COMMIT").GetResult())
			require.Equal(t, "COMMIT", whole.GetResult())
		}
		f.First.RequireResult("SELECT balance, (SELECT count(*) FROM tessel.advisory_locks) FROM accounts WHERE id = 1", "1600|0")
	})
}

func TestChainOfWaitsWithoutACycleHasNoVictim(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		third := harness.Client{Conn: f.Connect("gateway-1"), T: t}
		f.First.Run("BEGIN; DELETE FROM accounts WHERE id = 1; SELECT pg_advisory_xact_lock_shared(2)")
		f.Second.Run("BEGIN; SELECT pg_advisory_xact_lock(1)")
		third.Run("BEGIN; DELETE FROM accounts WHERE id = 2; SELECT pg_advisory_xact_lock_shared(2)")
		pending := []harness.PendingQuery{f.Second.Send("DELETE FROM accounts WHERE id = 1; COMMIT"), third.Send("SELECT pg_advisory_lock(1); COMMIT")}
		time.Sleep(2 * deadlockTimeout)
		f.First.Run("COMMIT")
		require.Equal(t, []string{"COMMIT", "COMMIT"}, []string{pending[0].GetResult(), pending[1].GetResult()})
	})
}

func TestOnlineBuildIsInTheSearchForDeadlocks(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("SELECT pg_advisory_lock(1)")
		f.Second.Run("BEGIN; LOCK TABLE accounts")
		waiter := f.Second.Send("SELECT pg_advisory_xact_lock(1)")
		require.Equal(t, harness.WaitingResult, waiter.GetResult())
		require.Equal(t, "error 40P01", <-f.First.Send("SET statement_timeout = '5s'; CREATE INDEX ON accounts (balance)"))
		f.First.Run("SELECT pg_advisory_unlock(1)")
		require.Equal(t, "SELECT 1\n", waiter.GetResult())
	})
}

func TestEachKindOfWaitHonorsLockTimeout(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE table1 (id int PRIMARY KEY)")
		f.Second.Run("SET lock_timeout = '300ms'")
		for _, kind := range listLockKinds(1) {
			f.First.Run("BEGIN; " + kind.hold)
			require.Equal(t, "error 55P03", f.Second.Send(kind.request).GetResult(), kind.name)
			f.First.Run("ROLLBACK; SELECT pg_advisory_unlock_all()")
		}
	})
}

func TestImportWaitsForAnOpenWriterOfItsKey(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(entriesSchema)
		for _, hold := range []string{"INSERT INTO entries VALUES (3000)", fmt.Sprintf(importEntries, 2000, 4000)} {
			for end, expected := range map[string]string{"ROLLBACK": "INSERT 0 3000", "COMMIT": "error 23505"} {
				f.First.Run("TRUNCATE entries")
				f.First.Run("BEGIN; " + hold)
				f.Second.Run("BEGIN; SELECT 1 FROM accounts") // The client has a result, so no rerun hides a conflict.
				waiter := f.Second.Send(fmt.Sprintf(importEntries, 1, 3000))
				time.Sleep(12 * time.Second)
				f.First.Run(end)
				require.Equal(t, expected, waiter.GetResult(), "%s; %s", hold, end)
				f.Second.Run("ROLLBACK")
			}
		}
	})
}

func TestWaitersBehindAnIdleHolderSendFewMessages(t *testing.T) {
	const waiterCount, duration = 20, 2 * time.Second
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		var writeCount atomic.Int64
		f.Network.SetDelay(func(source, destination string) time.Duration {
			if source == "gateway-2" && strings.HasPrefix(destination, "store") {
				writeCount.Add(1)
			}
			return 100 * time.Microsecond
		})
		f.First.Run(entriesSchema)
		for _, hold := range []string{"LOCK TABLE accounts", "SELECT 1 FROM accounts WHERE id = 1 FOR UPDATE"} {
			f.First.Run("BEGIN; " + hold)
			var pending []harness.PendingQuery
			for i := range waiterCount {
				waiter := harness.Client{Conn: f.Connect("gateway-2"), T: t}
				waiter.Run(fmt.Sprintf("BEGIN; INSERT INTO entries VALUES (%d)", i))
				pending = append(pending, waiter.Send("SELECT 1 FROM accounts WHERE id = 1 FOR SHARE; ROLLBACK"))
				time.Sleep(time.Millisecond)
			}
			writeCount.Store(0)
			time.Sleep(duration)
			t.Log(hold, writeCount.Load())
			// Each waiter renews its row locks four times, on up to two stores, and searches for a deadlock once.
			require.Less(t, writeCount.Load(), int64(15*waiterCount), hold)
			f.First.Run("COMMIT")
			for _, waiter := range pending {
				require.Equal(t, "ROLLBACK", waiter.GetResult())
			}
		}
	})
}

func TestDeadlockEndsAtOnceIfItsOldestTransactionClosesIt(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const lockRow = "SELECT 1 FROM accounts WHERE id = %d FOR UPDATE"
		for attempt := range 4 {
			f.First.Run("BEGIN; " + fmt.Sprintf(lockRow, 1))
			f.Second.Run("BEGIN; " + fmt.Sprintf(lockRow, 2))
			youngest := f.Second.Send(fmt.Sprintf(lockRow, 1))
			time.Sleep(5*time.Second + time.Duration(attempt)*130*time.Millisecond)
			startTime := time.Now()
			f.First.Run(fmt.Sprintf(lockRow, 2) + "; COMMIT")
			require.Less(t, time.Since(startTime), 50*time.Millisecond)
			require.Equal(t, "error 40P01", <-youngest)
			f.Second.Run("ROLLBACK")
		}
	})
}

func TestVictimThatCannotReleaseItsAdvisoryLockIsNotRerun(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("SET statement_timeout = '3s'; BEGIN; DELETE FROM accounts WHERE id = 1")
		f.Second.Run("SELECT pg_advisory_lock(2)")
		whole := f.Second.Send("SELECT pg_advisory_xact_lock(1), pg_advisory_unlock(2); DELETE FROM accounts WHERE id = 1")
		require.Equal(t, harness.WaitingResult, whole.GetResult())
		f.First.Run("SELECT pg_advisory_xact_lock(1); COMMIT")
		require.Equal(t, "error 40P01", <-whole)
	})
}

func TestQueueOfAnAdvisoryLockCausesNoDeadlock(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		job, monitor := harness.Client{Conn: f.Connect("gateway-1"), T: t}, harness.Client{Conn: f.Connect("gateway-1"), T: t}
		for _, hold := range []string{"SELECT pg_advisory_xact_lock_shared(1)", "SELECT pg_advisory_lock_shared(1)"} {
			f.First.Run("BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1")
			f.Second.Run("BEGIN; " + hold)
			exclusive := job.Send("SELECT pg_advisory_xact_lock(1)")
			require.Equal(t, harness.WaitingResult, exclusive.GetResult())
			queued := f.First.Send("SELECT pg_advisory_xact_lock_shared(1); COMMIT")
			require.Equal(t, harness.WaitingResult, queued.GetResult())
			monitor.RequireResult(fmt.Sprintf("SELECT pg_blocking_pids(%d)", f.First.PgConn().PID()), fmt.Sprintf("{%d}", job.PgConn().PID()))
			f.Second.Run("UPDATE accounts SET balance = 2 WHERE id = 1; COMMIT; SELECT pg_advisory_unlock_all()")
			require.Equal(t, []string{"COMMIT", "SELECT 1\n"}, []string{<-queued, <-exclusive}, hold)
		}
	})
}

func TestChangeDoesNotExtendItsWaitForAWriterThatWaitsForIt(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; INSERT INTO accounts (id, balance) VALUES (10, 1)")
		for i := range 3 {
			f.Second.Run(fmt.Sprintf("ALTER TABLE accounts ADD note%d text", i))
			f.First.Run(fmt.Sprintf("INSERT INTO accounts (id, balance) VALUES (%d, 1)", 11+i))
		}
		f.Second.Run("BEGIN; SELECT pg_advisory_xact_lock(1)")
		writer, startTime := f.First.Send("SELECT pg_advisory_xact_lock(1); COMMIT"), time.Now()
		f.Second.Run("ALTER TABLE accounts ADD fee int; COMMIT")
		require.Less(t, time.Since(startTime), deadlockTimeout)
		require.Equal(t, "COMMIT", <-writer)
	})
}

func TestVictimDiscardsItsStagedRowsBeforeItsWaitersWake(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners SELECT generate_series(1, 400);
			CREATE TABLE entries (id int PRIMARY KEY, owner_id int REFERENCES owners DEFERRABLE INITIALLY DEFERRED); INSERT INTO entries SELECT id, id FROM owners`)
		f.Network.SetDelay(func(_, _ string) time.Duration { return 200 * time.Microsecond })
		for _, client := range []harness.Client{f.First, f.Second} {
			client.Run("SET statement_timeout = '3s'; SET tessel.staging_threshold = 1")
		}
		const deleteOwners = "DELETE FROM owners WHERE id <= 200"
		f.First.Run("BEGIN; DELETE FROM entries WHERE owner_id <= 200")
		victim := f.Second.Send(deleteOwners)
		require.Equal(t, harness.WaitingResult, victim.GetResult())
		initialCount := f.SumCounters()["tessel_sql_transaction_reruns_total"]
		f.First.Run(deleteOwners + "; ROLLBACK")
		require.Equal(t, "error 23503", <-victim)
		require.Equal(t, initialCount+1, f.SumCounters()["tessel_sql_transaction_reruns_total"])
	})
}
