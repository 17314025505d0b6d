package isolation_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/timeouts"
)

const countAdvisoryLocks = "SELECT count(*) FROM tessel.advisory_locks"

func TestAdvisoryLockExcludesOtherGateways(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("SELECT pg_advisory_lock(1), pg_advisory_lock_shared(2), pg_advisory_lock(3, -4)")
		f.Second.RequireResult("SELECT key, key1, key2, mode FROM tessel.advisory_locks ORDER BY 1", "1|NULL|NULL|exclusive\n2|NULL|NULL|shared\nNULL|3|-4|exclusive")
		time.Sleep(3 * timeouts.AdvisoryLockLease)
		f.Second.RequireResult("SELECT pg_try_advisory_lock(1), pg_try_advisory_xact_lock_shared(1), pg_try_advisory_lock(2), pg_try_advisory_xact_lock_shared(2)", "f|f|f|t")
		f.Second.RequireError("SET LOCAL lock_timeout = '1s'; SELECT pg_advisory_lock(1)", sqlerror.LockNotAvailable)
		f.Second.RequireError("SET LOCAL statement_timeout = '1s'; SELECT pg_advisory_xact_lock(1)", sqlerror.QueryCanceled)
		f.Second.RequireError("SELECT id FROM accounts WHERE pg_try_advisory_lock(id) LIMIT 1", sqlerror.FeatureNotSupported)
		wait := f.Second.SendAndSleep("SELECT pg_advisory_lock(1); UPDATE accounts SET balance = balance * 2", time.Second)
		f.First.Run("UPDATE accounts SET balance = 1")
		require.NoError(t, f.First.Close(t.Context()))
		require.NoError(t, wait())
		f.Second.RequireResult(harness.SumBalances+"; "+countAdvisoryLocks, "6\n1")
	})
}

func TestAdvisoryLockOfATransactionEndsWithItOrItsSavepoint(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		const tryBoth = "SELECT pg_try_advisory_xact_lock(1), pg_try_advisory_xact_lock(2)"
		f.First.Run("BEGIN; SELECT pg_advisory_xact_lock(1); SAVEPOINT s; SELECT pg_advisory_xact_lock(1), pg_advisory_xact_lock(2)")
		f.Second.RequireResult(tryBoth, "f|f")
		f.First.Run("ROLLBACK TO s")
		f.Second.RequireResult(tryBoth, "f|t")
		f.First.Run("RELEASE s; SELECT pg_advisory_lock(2)")
		f.First.RequireError("SELECT 1 / 0", sqlerror.DivisionByZero)
		f.Second.RequireResult(tryBoth, "t|f")
	})
}

func TestRerunTakesAnAdvisoryLockOnce(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; SELECT pg_try_advisory_lock(1); INSERT INTO accounts VALUES (4, 4)")
		f.Second.Run("ALTER TABLE accounts ADD note text")
		f.First.RequireResult("COMMIT; SELECT pg_advisory_unlock(1); "+countAdvisoryLocks, "t\n0")
	})
}

func TestAdvisoryLocksDetectDeadlocks(t *testing.T) {
	for _, locks := range [][2]string{
		{"SELECT pg_advisory_lock(1)", "SELECT pg_advisory_lock(2)"},
		{"SELECT pg_advisory_xact_lock(1)", "SELECT pg_advisory_lock(2)"},
		{"SELECT pg_advisory_xact_lock(1)", "DELETE FROM accounts WHERE id = 1"},
	} {
		t.Run(locks[0]+locks[1], func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run("BEGIN; " + locks[0])
				f.Second.Run("BEGIN; " + locks[1])
				wait := f.First.SendAndSleep(locks[1], time.Millisecond)
				f.Second.RequireError(locks[0], sqlerror.DeadlockDetected)
				f.Second.Run("ROLLBACK; SELECT pg_advisory_unlock_all()")
				require.NoError(t, wait())
			})
		})
	}
}

// Each client adds to a balance that it has read without a row lock, so two holders at once would lose an update.
func TestAdvisoryLocksExcludeEachOtherWhileStoresFail(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const clientCount, roundCount = 12, 5
		var clients sync.WaitGroup
		for i := range clientCount {
			connection := f.Connect(fmt.Sprint("gateway-", i%2+1))
			lock, unlock := "SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)"
			if i%3 == 0 {
				lock, unlock = "BEGIN; SELECT pg_advisory_xact_lock(1)", "COMMIT"
			}
			clients.Go(func() {
				for range roundCount {
					var balance int
					_, lockErr := connection.Exec(t.Context(), lock)
					readErr := connection.QueryRow(t.Context(), harness.ReadBalance).Scan(&balance)
					time.Sleep(300 * time.Millisecond)
					_, writeErr := connection.Exec(t.Context(), fmt.Sprintf("UPDATE accounts SET balance = %d WHERE id = 1", balance+1))
					_, unlockErr := connection.Exec(t.Context(), unlock)
					assert.NoError(t, errors.Join(lockErr, readErr, writeErr, unlockErr))
				}
			})
		}
		for _, store := range []string{"store-1", "store-2", "store-3"} {
			time.Sleep(3 * time.Second)
			f.Crash(store)
			time.Sleep(2 * time.Second)
			f.Restart(store)
		}
		clients.Wait()
		f.First.RequireResult(harness.ReadBalance+"; "+countAdvisoryLocks, fmt.Sprint(100+clientCount*roundCount, "\n0"))
	})
}

func TestAdvisoryLockOfAFailedGatewayExpires(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("SELECT pg_advisory_lock(1)")
		f.Crash("gateway-1")
		startTime := time.Now()
		f.Second.Run("SELECT pg_advisory_lock(1)")
		require.Less(t, time.Since(startTime), timeouts.AdvisoryLockLease+time.Second)
	})
}

func TestSessionThatHasLostItsAdvisoryLockCommitsNothing(t *testing.T) {
	for _, write := range []string{"INSERT INTO accounts VALUES (4, 4)", "CREATE TABLE notes ()"} {
		t.Run(write, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run("SELECT pg_advisory_lock(1)")
				f.First.Run("BEGIN; " + write)
				f.Pause("gateway-1")
				f.Second.Run("SELECT pg_advisory_lock(1)")
				wait := f.First.SendAndSleep("COMMIT", time.Second)
				f.Resume("gateway-1")
				f.Network.Heal()
				require.Error(t, wait())
				f.Second.RequireResult("SELECT count(*), to_regclass('notes') FROM accounts; "+countAdvisoryLocks, "3|NULL\n1")
			})
		})
	}
}

func TestCanceledStatementKeepsNoNewAdvisoryLock(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("SELECT pg_advisory_lock(1)")
		f.First.RequireError("SET LOCAL statement_timeout = '1s'; SELECT pg_advisory_lock(1), pg_try_advisory_lock_shared(2), pg_sleep(2)", sqlerror.QueryCanceled)
		f.First.RequireResult("SELECT key FROM tessel.advisory_locks; SELECT pg_advisory_unlock(1); "+countAdvisoryLocks, "1\nt\n0")
		f.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		for timeoutMilliseconds := 1; timeoutMilliseconds <= 30; timeoutMilliseconds++ {
			result := <-f.First.Send(fmt.Sprintf("SET LOCAL statement_timeout = %d; SELECT pg_advisory_lock(7)", timeoutMilliseconds))
			f.Second.RequireResult(countAdvisoryLocks, map[string]string{"error 57014": "0", "SELECT 1\n": "1"}[result])
			f.First.Run("SELECT pg_advisory_unlock_all()")
		}
		require.Equal(t, "0", f.Second.Run(countAdvisoryLocks))
	})
}

func TestSharersOfAnAdvisoryLockDelayNeitherEachOtherNorTheirRenewals(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const clientCount, holderCount = 60, 10
		sharers := make([]harness.Client, clientCount)
		for i := range sharers {
			if sharers[i] = (harness.Client{Conn: f.Connect(fmt.Sprint("gateway-", i%2+1)), T: t}); i < holderCount {
				sharers[i].Run(fmt.Sprintf("SELECT pg_advisory_lock(%d)", 100+i))
			}
		}
		f.Network.SetDelay(func(_, _ string) time.Duration { return 10 * time.Millisecond })
		var clients sync.WaitGroup
		endTime := time.Now().Add(timeouts.AdvisoryLockLease + 2*time.Second)
		for _, sharer := range sharers {
			clients.Go(func() {
				for startTime := time.Now(); startTime.Before(endTime); startTime = time.Now() {
					assert.Equal(t, "SELECT 1\n", <-sharer.Send("SELECT pg_advisory_xact_lock_shared(1)"))
					assert.Less(t, time.Since(startTime), timeouts.AdvisoryLockLease/2)
				}
			})
		}
		for time.Now().Before(endTime) {
			assert.Equal(t, fmt.Sprint(holderCount), f.First.Run(countAdvisoryLocks+" WHERE mode = 'exclusive'"))
			time.Sleep(time.Second)
		}
		clients.Wait()
		f.First.RequireResult(countAdvisoryLocks, fmt.Sprint(holderCount))
	})
}

// Changes of several sessions and keys share commits, and some are abandoned by a timeout while they wait or run.
func TestAdvisoryLocksOfBothModesExcludeEachOtherUnderTimeouts(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const clientCount, roundCount, keyCount = 16, 30, 3
		f.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		var clients sync.WaitGroup
		var references [keyCount]sync.RWMutex
		for i := range clientCount {
			client, random := harness.Client{Conn: f.Connect(fmt.Sprint("gateway-", i%2+1)), T: t}, rand.New(rand.NewPCG(1, uint64(i)))
			clients.Go(func() {
				for range roundCount {
					key := random.IntN(keyCount)
					function, tryLock, unlock := "pg_advisory_lock_shared", references[key].TryRLock, references[key].RUnlock
					if random.IntN(4) == 0 {
						function, tryLock, unlock = "pg_advisory_lock", references[key].TryLock, references[key].Unlock
					}
					result := <-client.Send(fmt.Sprintf("SET LOCAL statement_timeout = %d; SELECT pg_advisory_lock_shared(%d), %s(%d)", 1+random.IntN(300), keyCount+random.IntN(2), function, key))
					if result == "error 57014" {
						continue
					}
					if assert.Equal(t, "SELECT 1\n|", result) && assert.True(t, tryLock(), "%s(%d) was granted beside a conflicting holder", function, key) {
						time.Sleep(10 * time.Millisecond)
						unlock()
					}
					assert.Equal(t, "SELECT 1\n", <-client.Send("SELECT pg_advisory_unlock_all()"))
				}
			})
		}
		clients.Wait()
		f.First.RequireResult(countAdvisoryLocks, "0")
	})
}
