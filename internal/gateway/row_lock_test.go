package gateway_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
)

const firstRegion = "FROM tessel.regions WHERE table_name = 'accounts' LIMIT 1"

// loseRowLocks restarts all stores, because meta may not know yet which one leads the first account.
func (f fixture) loseRowLocks() {
	stores := f.ListNames("store")
	for _, store := range stores {
		f.Crash(store)
	}
	for _, store := range stores {
		f.Restart(store)
	}
	time.Sleep(3 * time.Second)
}

func TestRowLocksFollowTheirRegion(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.Network.SetDelay(func(string, string) time.Duration { return 200 * time.Microsecond })
		for _, lock := range []string{" FOR UPDATE", " FOR SHARE"} {
			f.first.run("BEGIN; " + readBalance + lock)
			waiter := client{f.Connect("gateway-2"), t}.send(doubleBalance)
			for range 4 {
				target := f.second.run("SELECT (SELECT min(node) FROM unnest(replica_nodes) node WHERE node <> leader_node) " + firstRegion)
				f.second.run(fmt.Sprintf("CALL tessel.transfer_leader(%s, '%s')", f.second.run("SELECT region_id "+firstRegion), target))
				require.Equal(t, waitingResult, waiter.getResult())
			}
			f.first.run("COMMIT")
			require.Equal(t, "UPDATE 1", waiter.getResult())
		}
		f.first.run("BEGIN; SELECT FROM accounts FOR SHARE")
		f.second.run("CALL tessel.split_at('accounts', 2); CALL tessel.scatter('accounts')")
		f.second.requireResult("SELECT id FROM accounts FOR UPDATE SKIP LOCKED", "SELECT 0")
		f.second.run(fmt.Sprintf("CALL tessel.merge_region(%s)", f.second.run("SELECT region_id "+firstRegion)))
		f.second.requireResult("SELECT id FROM accounts FOR UPDATE SKIP LOCKED", "SELECT 0")
		f.first.requireResult("COMMIT; "+readBalance, "400")
	})
}

func TestLostLockFailsTheCommitIfAnotherTransactionHasTakenIt(t *testing.T) {
	const insertOther = "; INSERT INTO accounts VALUES (9, 0) RETURNING id"
	cases := []struct{ holder, other string }{
		{doubleBalance + " RETURNING id", addToBalance},
		{readBalance + " FOR UPDATE" + insertOther, readBalance + " FOR UPDATE"},
		{readBalance + " FOR UPDATE", readBalance + " FOR SHARE"},
		{readBalance + " FOR SHARE" + insertOther, readBalance + " FOR UPDATE"},
		{readBalance + " FOR SHARE", addToBalance},
		{addToBalance + "; " + readBalance, addToBalance},
		{"INSERT INTO accounts VALUES (4, 0) ON CONFLICT DO NOTHING RETURNING id", "INSERT INTO accounts VALUES (4, 1)"},
	}
	runOnCluster(t, func(t *testing.T, f fixture) {
		for _, c := range cases {
			t.Log(c.holder)
			f.first.run("BEGIN; " + c.holder)
			f.loseRowLocks()
			f.second.run(c.other)
			f.first.requireError("COMMIT", sqlerror.SerializationFailure)
		}
		f.first.requireResult("SELECT balance FROM accounts ORDER BY id", "103\n100\n100\n1")

		f.first.run("BEGIN; " + readBalance + " FOR UPDATE")
		f.loseRowLocks()
		f.second.run(addToBalance + "; INSERT INTO accounts VALUES (103, 0)")
		f.first.requireError("INSERT INTO accounts VALUES (103, 0)", sqlerror.SerializationFailure)

		f.first.run("ROLLBACK; BEGIN; " + doubleBalance + " RETURNING id")
		f.loseRowLocks()
		f.first.requireResult("COMMIT; "+readBalance, "208")
	})
}

func TestLostSharedLockIsDetectedAfterItsOwnerHasLockedTheRowAgain(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		for _, statements := range []string{addToBalance + " RETURNING id; COMMIT", readBalance + " FOR SHARE; COMMIT"} {
			f.first.run("BEGIN; " + readBalance + " FOR SHARE")
			f.loseRowLocks()
			f.second.run("BEGIN; " + doubleBalance + " RETURNING id")
			waiter := f.first.send(statements)
			require.Equal(t, waitingResult, waiter.getResult(), statements)
			f.second.run("COMMIT")
			assert.Equal(t, "error "+string(sqlerror.SerializationFailure), waiter.getResult(), statements)
			f.first.run("ROLLBACK")
		}
	})
}

func TestSharerFailsIfTheHolderOfALostLockCommitsFirst(t *testing.T) {
	cases := []struct{ holder, sharerEnd string }{
		{doubleBalance + " RETURNING id", "COMMIT"},
		{readBalance + " FOR UPDATE", "COMMIT"},
		{doubleBalance + " RETURNING id", "UPDATE accounts SET balance = 0 WHERE id = 1; COMMIT"},
	}
	runOnCluster(t, func(t *testing.T, f fixture) {
		for _, c := range cases {
			f.first.run("BEGIN; " + c.holder)
			f.loseRowLocks()
			f.second.run("BEGIN; " + readBalance + " FOR SHARE")
			f.first.run("COMMIT")
			assert.Equal(t, "error "+string(sqlerror.SerializationFailure), <-f.second.send(c.sharerEnd), c)
			f.second.run("ROLLBACK")
		}
		f.first.requireResult(readBalance, "400")
	})
}

func TestLostSharedLockFailsTheCommitAfterAnUpgradeWithoutAWrite(t *testing.T) {
	const share, upgrade = readBalance + " FOR SHARE", "INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET balance = 0 WHERE false"
	runOnCluster(t, func(t *testing.T, f fixture) {
		for _, statements := range [][]string{{share, upgrade}, {upgrade, share}, {share, upgrade, addToBalance}} {
			f.first.run("BEGIN")
			for _, statement := range statements {
				f.first.run(statement)
			}
			f.loseRowLocks()
			f.second.run(addToBalance)
			assert.Equal(t, "error "+string(sqlerror.SerializationFailure), <-f.first.send("COMMIT"), statements)
		}
	})
}

func TestSharersCommitAfterLosingTheirLocks(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("BEGIN; " + readBalance + " FOR SHARE")
		f.second.run("BEGIN; " + readBalance + " FOR SHARE")
		f.loseRowLocks()
		f.first.run("COMMIT")
		f.second.requireResult(doubleBalance+"; COMMIT; "+readBalance, "200")
	})
}

func TestReadThatWasRolledBackDoesNotConflictWithLaterIncrements(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		for _, statement := range []string{"BEGIN", addToBalance, "SAVEPOINT s", readBalance + " FOR SHARE", "ROLLBACK TO s"} {
			f.first.run(statement)
		}
		f.second.run(addToBalance)
		f.first.requireResult(readBalance, "102")
		f.first.run("COMMIT")
	})
}

func TestRowLocksLastAsLongAsTheirGateway(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("BEGIN; " + doubleBalance)
		waiter := f.second.send(addToBalance + " RETURNING balance")
		time.Sleep(30 * time.Second)
		require.Equal(t, waitingResult, waiter.getResult())
		crashTime := time.Now()
		f.Crash("gateway-1")
		require.Equal(t, "UPDATE 1\n101", <-waiter)
		require.Less(t, time.Since(crashTime), 5*time.Second)
	})
}

func TestRowLockIsReleasedThroughRelayAfterLinkBreaks(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		leader := f.second.run("SELECT leader_node " + firstRegion)
		f.first.run("BEGIN; " + doubleBalance)
		f.Network.Partition([]string{"gateway-1"}, []string{leader})
		start := time.Now()
		f.first.run("ROLLBACK")
		f.first.run(doubleBalance)
		require.Less(t, time.Since(start), 1500*time.Millisecond)
	})
}

func TestRowLockIsRenewedAndReleasedAtTheSuccessorOfAStoppedStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, ShutdownTimeout: time.Minute})
		f.first.run(accountsSchema)
		time.Sleep(5 * time.Second) // Placement moves the leaders of new regions.
		f.first.run("BEGIN; " + doubleBalance)
		f.Stop(f.second.run("SELECT leader_node " + firstRegion))
		waiter := f.second.send(addToBalance + " RETURNING balance")
		time.Sleep(2 * timeouts.RowLockLease)
		require.Equal(t, waitingResult, waiter.getResult())
		f.first.run("COMMIT")
		start := time.Now()
		require.Equal(t, "UPDATE 1\n201", <-waiter)
		require.Less(t, time.Since(start), timeouts.RowLockRenewalInterval)
	})
}

func TestReleaseReachesTheCopiesOfFormerLeaders(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		time.Sleep(5 * time.Second) // Placement moves the leaders of new regions.
		regionID, leader := f.second.run("SELECT region_id "+firstRegion), f.second.run("SELECT leader_node "+firstRegion)
		followers := slices.DeleteFunc(f.ListNames("store"), func(name string) bool { return name == leader })
		f.first.run("BEGIN; " + doubleBalance)
		for _, target := range append(followers, leader) {
			f.second.run(fmt.Sprintf("CALL tessel.transfer_leader(%s, '%s')", regionID, target))
		}
		f.Crash(leader)
		start := time.Now()
		f.first.run("ROLLBACK")
		f.second.run(doubleBalance)
		require.Less(t, time.Since(start), 1500*time.Millisecond)
	})
}

// runWorkers calls work with count connections of both gateways, concurrently.
func (f fixture) runWorkers(count int, work func(index int, connection client)) {
	f.Network.SetDelay(func(string, string) time.Duration { return 200 * time.Microsecond })
	var workers sync.WaitGroup
	for i := range count {
		connection := client{f.Connect(fmt.Sprintf("gateway-%d", i%2+1)), f.first.t}
		workers.Go(func() { work(i, connection) })
	}
	workers.Wait()
}

func TestContendedPaymentsNeverFailOrOverdraw(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE payments (key int PRIMARY KEY); CALL tessel.split_at('accounts', 2); CALL tessel.split_at('accounts', 3)")
		f.runWorkers(12, func(worker int, connection client) {
			for i := range 15 {
				// Two workers send each payment, from account 2 or 3 to account 1.
				key := worker/2*100 + i
				assert.NoError(t, pgx.BeginFunc(t.Context(), connection, func(tx pgx.Tx) error {
					tag, err := tx.Exec(t.Context(), "INSERT INTO payments VALUES ($1) ON CONFLICT DO NOTHING", key)
					if tag.RowsAffected() == 0 {
						return err
					}
					var balance int
					if err := tx.QueryRow(t.Context(), "SELECT balance FROM accounts WHERE id = $1 FOR UPDATE", 2+i%2).Scan(&balance); err != nil || balance < 3 {
						return err
					}
					if _, err := tx.Exec(t.Context(), "UPDATE accounts SET balance = $1 WHERE id = $2", balance-3, 2+i%2); err != nil {
						return err
					}
					_, err = tx.Exec(t.Context(), "UPDATE accounts SET balance = balance + 3 WHERE id = 1")
					return err
				}))
			}
		})
		f.first.requireResult("SELECT count(*) FROM payments; SELECT balance FROM accounts ORDER BY id", "90\n298\n1\n1")
	})
}

// The simulation accepts 40P01, because its writers lock in random order. Here no cycle can form.
func TestLockersInKeyOrderNeverDeadlockUnderFaults(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const rowCount, faultCount = 6, 6
		f.first.run(fmt.Sprintf("INSERT INTO accounts SELECT i, 100 FROM generate_series(4, %d) i; CALL tessel.presplit('accounts', 3, '1', '%[1]d')", rowCount))
		var isDone atomic.Bool
		var commitCount atomic.Int64
		f.runWorkers(7, func(worker int, connection client) {
			random, stores := rand.New(rand.NewPCG(0, uint64(worker))), f.ListNames("store")
			for i := 0; worker == 0 && i < faultCount; i++ {
				<-connection.send("CALL tessel.scatter('accounts')")
				f.Crash(stores[i%len(stores)])
				time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
				f.Restart(stores[i%len(stores)])
				time.Sleep(500 * time.Millisecond)
			}
			for isDone.CompareAndSwap(false, worker == 0); !isDone.Load(); {
				low := 1 + random.IntN(rowCount-2)
				middle := low + 1 + random.IntN(rowCount-1-low)
				err := pgx.BeginFunc(t.Context(), connection, func(tx pgx.Tx) error {
					_, err := tx.Exec(t.Context(), "SELECT FROM accounts WHERE id IN ($1, $2) ORDER BY id FOR UPDATE", low, middle)
					if time.Sleep(20 * time.Millisecond); err == nil {
						_, err = tx.Exec(t.Context(), "UPDATE accounts SET balance = balance + 1 WHERE id > $1", middle)
					}
					return err
				})
				if serverError, _ := errors.AsType[*pgconn.PgError](err); serverError == nil || serverError.Code != string(sqlerror.SerializationFailure) {
					assert.NoError(t, err)
					commitCount.Add(1)
				}
			}
		})
		f.first.requireResult(fmt.Sprint("SELECT balance - 100 FROM accounts WHERE id = ", rowCount), fmt.Sprint(commitCount.Load()))
	})
}

func TestOutboxWorkersTakeEachMessageOnce(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE outbox (id int PRIMARY KEY, is_sent bool); INSERT INTO outbox SELECT i, false FROM generate_series(1, 900) i")
		var sentCount atomic.Int64
		f.runWorkers(8, func(_ int, connection client) {
			for ids := []int{0}; len(ids) > 0; sentCount.Add(int64(len(ids))) {
				assert.NoError(t, pgx.BeginFunc(t.Context(), connection, func(tx pgx.Tx) (err error) {
					rows, _ := tx.Query(t.Context(), "SELECT id FROM outbox WHERE NOT is_sent ORDER BY id LIMIT $1 FOR UPDATE SKIP LOCKED", 70)
					if ids, err = pgx.CollectRows(rows, pgx.RowTo[int]); err == nil {
						_, err = tx.Exec(t.Context(), "UPDATE outbox SET is_sent = true WHERE id = ANY($1)", ids)
					}
					return err
				}))
			}
		})
		require.EqualValues(t, 900, sentCount.Load())
	})
}

func TestBatchUpdatesFinishBesideSmallWrites(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const rowCount = 5000
		f.first.run(fmt.Sprintf("INSERT INTO accounts SELECT i, 100 FROM generate_series(4, %d) i; CALL tessel.presplit('accounts', 4, '1', '%[1]d')", rowCount))
		var finishedBatchCount, smallChange atomic.Int64
		f.runWorkers(6, func(worker int, connection client) {
			if worker < 2 {
				assert.Equal(t, fmt.Sprint("UPDATE ", rowCount), <-connection.send("UPDATE accounts SET balance = balance + 1000"))
				finishedBatchCount.Add(1)
			}
			for i := 0; worker >= 2 && finishedBatchCount.Load() < 2; i++ {
				guard := []string{"", " AND balance > 0"}[worker%2]
				assert.Equal(t, "UPDATE 1", <-connection.send(fmt.Sprintf("UPDATE accounts SET balance = balance - 1 WHERE id = %d%s", rowCount-(worker+i*37)%rowCount, guard)))
				smallChange.Add(-1)
			}
		})
		f.first.requireResult("SELECT sum(balance) FROM accounts", fmt.Sprint(2100*rowCount+smallChange.Load()))
	})
}

// The migration waits for a fast holder. It passes the lock of a slow one, which is then rerun.
func TestMigrationAndRowLockHolderDoNotDeadlock(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		for holdTime, expected := range map[time.Duration]string{100 * time.Millisecond: "201", 3 * time.Second: "202"} {
			f.first.run("UPDATE accounts SET balance = 100")
			f.first.run("BEGIN; " + doubleBalance)
			migration := f.second.send("BEGIN; LOCK accounts; UPDATE accounts SET balance = balance + 1; COMMIT")
			time.Sleep(holdTime)
			f.first.run("COMMIT")
			require.Equal(t, "COMMIT", migration.getResult())
			f.first.requireResult(readBalance, expected)
		}
	})
}

func TestLockTableNamesHoldersAndWaiters(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, AllowsCommitFaults: true})
		f.first.run(accountsSchema)
		const listLocks = "SELECT key, mode, pid, usename, gateway, waiting_pids, is_abandoned FROM tessel.locks WHERE table_name = 'accounts'"
		observer, holderID, waiterID := client{f.Connect("gateway-2"), t}, f.first.PgConn().PID(), f.second.PgConn().PID()
		f.first.run("BEGIN; SELECT FROM accounts WHERE id = 2 FOR SHARE; " + addToBalance)
		waiter := f.second.send(doubleBalance)
		require.Equal(t, waitingResult, waiter.getResult())
		observer.requireResult(listLocks, fmt.Sprintf("(1)|increment|%d|tessel|gateway-1|{%d}|f\n(2)|shared|%[1]d|tessel|gateway-1|{}|f", holderID, waiterID))
		observer.requireResult(fmt.Sprintf("SELECT pg_blocking_pids(%d), pg_blocking_pids(%d)", waiterID, holderID), fmt.Sprintf("{%d}|{}", holderID))
		f.Crash("gateway-1")
		observer.requireResult(listLocks+" LIMIT 1", fmt.Sprintf("(1)|increment|NULL|NULL|NULL|{%d}|t", waiterID))
		require.Equal(t, "UPDATE 1", <-waiter)

		f.second.run("SET tessel.commit_pause = '2s'")
		require.Equal(t, waitingResult, f.second.send(addToBalance).getResult())
		observer.requireResult(listLocks, fmt.Sprintf("(1)|commit|%d|tessel|gateway-2|{}|f", waiterID))
		time.Sleep(2 * time.Second)
		f.second.requireError("RESET tessel.commit_pause; SET LOCAL tessel.commit_fault = abandon_before_primary; "+addToBalance, sqlerror.TransactionRollback)
		observer.requireResult(listLocks, "(1)|commit|NULL|NULL|NULL|{}|t")
	})
}

func TestLockTableListsLargeTransactionsInPages(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, AllowsCommitFaults: true})
		const countLocks = "SELECT mode, count(*), count(DISTINCT key) FROM tessel.locks WHERE table_name = 'items' GROUP BY mode"
		f.first.run("CREATE TABLE items (id int PRIMARY KEY)")
		f.first.run("SET tessel.commit_pause = '2s'")
		insert := f.first.send("INSERT INTO items SELECT generate_series(1, 10000)")
		require.Equal(t, waitingResult, insert.getResult())
		f.second.requireResult(strings.Replace(countLocks, "WHERE", "WHERE mode = 'commit' AND", 1), "commit|10000|10000")
		require.Equal(t, "INSERT 0 10000", <-insert)

		f.first.run("BEGIN; SELECT FROM items FOR SHARE")
		f.second.requireResult(countLocks, "shared|10000|10000")
		f.second.requireResult("SELECT mode FROM tessel.locks LIMIT 1", "shared")
	})
}

func TestLargeAutocommitWriteWaitsForItsLastRow(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("INSERT INTO accounts SELECT i, 100 FROM generate_series(4, 5000) i")
		f.first.run("BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 4999; UPDATE accounts SET balance = 7 WHERE id = 5000")
		large := f.second.send("UPDATE accounts SET balance = balance * 2 WHERE balance >= 100")
		require.Equal(t, waitingResult, large.getResult())
		f.first.run("COMMIT")
		require.Equal(t, "UPDATE 4999", large.getResult())
		f.first.requireResult("SELECT balance FROM accounts WHERE id >= 4998 ORDER BY id", "200\n202\n7")
	})
}
