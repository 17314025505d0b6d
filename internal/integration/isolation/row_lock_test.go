package isolation_test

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

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
)

const firstRegion = "FROM tessel.regions WHERE table_name = 'accounts' LIMIT 1"

// loseRowLocks first lets placement move the leaders of new regions, each of which would learn the locks again.
func loseRowLocks(f harness.Fixture) {
	time.Sleep(5 * time.Second)
	f.DropRowLocks()
}

func TestRowLocksFollowTheirRegion(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.Network.SetDelay(func(string, string) time.Duration { return 200 * time.Microsecond })
		for _, lock := range []string{" FOR UPDATE", " FOR SHARE"} {
			f.First.Run("BEGIN; " + harness.ReadBalance + lock)
			waiter := harness.Client{Conn: f.Connect("gateway-2"), T: t}.Send(harness.DoubleBalance)
			for range 4 {
				target := f.Second.Run("SELECT (SELECT min(node) FROM unnest(replica_nodes) node WHERE node <> leader_node) " + firstRegion)
				f.Second.Run(fmt.Sprintf("CALL tessel.transfer_leader(%s, '%s')", f.Second.Run("SELECT region_id "+firstRegion), target))
				require.Equal(t, harness.WaitingResult, waiter.GetResult())
			}
			f.First.Run("COMMIT")
			require.Equal(t, "UPDATE 1", waiter.GetResult())
		}
		f.First.Run("BEGIN; SELECT FROM accounts FOR SHARE")
		f.Second.Run("CALL tessel.split_at('accounts', 2); CALL tessel.scatter('accounts')")
		f.Second.RequireResult("SELECT id FROM accounts FOR UPDATE SKIP LOCKED", "SELECT 0")
		f.Second.Run(fmt.Sprintf("CALL tessel.merge_region(%s)", f.Second.Run("SELECT region_id "+firstRegion)))
		f.Second.RequireResult("SELECT id FROM accounts FOR UPDATE SKIP LOCKED", "SELECT 0")
		f.First.RequireResult("COMMIT; "+harness.ReadBalance, "400")
	})
}

func TestLostLockFailsTheCommitIfAnotherTransactionHasTakenIt(t *testing.T) {
	const insertOther = "; INSERT INTO accounts VALUES (9, 0) RETURNING id"
	cases := []struct{ holder, other string }{
		{harness.DoubleBalance + " RETURNING id", harness.AddToBalance},
		{harness.ReadBalance + " FOR UPDATE" + insertOther, harness.ReadBalance + " FOR UPDATE"},
		{harness.ReadBalance + " FOR UPDATE", harness.ReadBalance + " FOR SHARE"},
		{harness.ReadBalance + " FOR SHARE" + insertOther, harness.ReadBalance + " FOR UPDATE"},
		{harness.ReadBalance + " FOR SHARE", harness.AddToBalance},
		{harness.AddToBalance + "; " + harness.ReadBalance, harness.AddToBalance},
		{"INSERT INTO accounts VALUES (4, 0) ON CONFLICT DO NOTHING RETURNING id", "INSERT INTO accounts VALUES (4, 1)"},
	}
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, c := range cases {
			t.Log(c.holder)
			f.First.Run("BEGIN; " + c.holder)
			loseRowLocks(f)
			f.Second.Run(c.other)
			f.First.RequireError("COMMIT", sqlerror.SerializationFailure)
		}
		f.First.RequireResult("SELECT balance FROM accounts ORDER BY id", "103\n100\n100\n1")

		f.First.Run("BEGIN; " + harness.ReadBalance + " FOR UPDATE")
		loseRowLocks(f)
		f.Second.Run(harness.AddToBalance + "; INSERT INTO accounts VALUES (103, 0)")
		f.First.RequireError("INSERT INTO accounts VALUES (103, 0)", sqlerror.SerializationFailure)

		f.First.Run("ROLLBACK; BEGIN; " + harness.DoubleBalance + " RETURNING id")
		loseRowLocks(f)
		f.First.RequireResult("COMMIT; "+harness.ReadBalance, "208")
	})
}

func TestLostSharedLockIsDetectedAfterItsOwnerHasLockedTheRowAgain(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, statements := range []string{harness.AddToBalance + " RETURNING id; COMMIT", harness.ReadBalance + " FOR SHARE; COMMIT"} {
			f.First.Run("BEGIN; " + harness.ReadBalance + " FOR SHARE")
			loseRowLocks(f)
			f.Second.Run("BEGIN; " + harness.DoubleBalance + " RETURNING id")
			waiter := f.First.Send(statements)
			require.Equal(t, harness.WaitingResult, waiter.GetResult(), statements)
			f.Second.Run("COMMIT")
			assert.Equal(t, "error "+string(sqlerror.SerializationFailure), waiter.GetResult(), statements)
			f.First.Run("ROLLBACK")
		}
	})
}

func TestSharerFailsIfTheHolderOfALostLockCommitsFirst(t *testing.T) {
	cases := []struct{ holder, sharerEnd string }{
		{harness.DoubleBalance + " RETURNING id", "COMMIT"},
		{harness.ReadBalance + " FOR UPDATE", "COMMIT"},
		{harness.DoubleBalance + " RETURNING id", "UPDATE accounts SET balance = 0 WHERE id = 1; COMMIT"},
	}
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		loseRowLocks(f)
		for _, c := range cases {
			f.First.Run("BEGIN; " + c.holder)
			f.DropRowLocks() // The holder is too young to ask for its locks, as if it had lost them after that check.
			f.Second.Run("BEGIN; " + harness.ReadBalance + " FOR SHARE")
			f.First.Run("COMMIT")
			assert.Equal(t, "error "+string(sqlerror.SerializationFailure), <-f.Second.Send(c.sharerEnd), c)
			f.Second.Run("ROLLBACK")
		}
		f.First.RequireResult(harness.ReadBalance, "400")
	})
}

func TestLostSharedLockFailsTheCommitAfterAnUpgradeWithoutAWrite(t *testing.T) {
	const share, upgrade = harness.ReadBalance + " FOR SHARE", "INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET balance = 0 WHERE false"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, statements := range [][]string{{share, upgrade}, {upgrade, share}, {share, upgrade, harness.AddToBalance}} {
			f.First.Run("BEGIN")
			for _, statement := range statements {
				f.First.Run(statement)
			}
			loseRowLocks(f)
			f.Second.Run(harness.AddToBalance)
			assert.Equal(t, "error "+string(sqlerror.SerializationFailure), <-f.First.Send("COMMIT"), statements)
		}
	})
}

func TestSharersCommitAfterLosingTheirLocks(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; " + harness.ReadBalance + " FOR SHARE")
		f.Second.Run("BEGIN; " + harness.ReadBalance + " FOR SHARE")
		loseRowLocks(f)
		f.First.Run("COMMIT")
		f.Second.RequireResult(harness.DoubleBalance+"; COMMIT; "+harness.ReadBalance, "200")
	})
}

func TestReadThatWasRolledBackDoesNotConflictWithLaterIncrements(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, statement := range []string{"BEGIN", harness.AddToBalance, "SAVEPOINT s", harness.ReadBalance + " FOR SHARE", "ROLLBACK TO s"} {
			f.First.Run(statement)
		}
		f.Second.Run(harness.AddToBalance)
		f.First.RequireResult(harness.ReadBalance, "102")
		f.First.Run("COMMIT")
	})
}

func TestRowLocksLastAsLongAsTheirGateway(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; " + harness.DoubleBalance)
		waiter := f.Second.Send(harness.AddToBalance + " RETURNING balance")
		time.Sleep(30 * time.Second)
		require.Equal(t, harness.WaitingResult, waiter.GetResult())
		crashTime := time.Now()
		f.Crash("gateway-1")
		require.Equal(t, "UPDATE 1\n101", <-waiter)
		require.Less(t, time.Since(crashTime), 5*time.Second)
	})
}

func TestRowLockIsReleasedThroughRelayAfterLinkBreaks(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		leader := f.Second.Run("SELECT leader_node " + firstRegion)
		f.First.Run("BEGIN; " + harness.DoubleBalance)
		f.Network.Partition([]string{"gateway-1"}, []string{leader})
		start := time.Now()
		f.First.Run("ROLLBACK")
		f.First.Run(harness.DoubleBalance)
		require.Less(t, time.Since(start), 1500*time.Millisecond)
	})
}

func TestRowLockIsRenewedAndReleasedAtTheSuccessorOfAStoppedStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, ShutdownTimeout: time.Minute})
		f.First.Run(harness.AccountsSchema)
		time.Sleep(5 * time.Second) // Placement moves the leaders of new regions.
		f.First.Run("BEGIN; " + harness.DoubleBalance)
		f.Stop(f.Second.Run("SELECT leader_node " + firstRegion))
		waiter := f.Second.Send(harness.AddToBalance + " RETURNING balance")
		time.Sleep(2 * timeouts.RowLockLease)
		require.Equal(t, harness.WaitingResult, waiter.GetResult())
		f.First.Run("COMMIT")
		start := time.Now()
		require.Equal(t, "UPDATE 1\n201", <-waiter)
		require.Less(t, time.Since(start), timeouts.RowLockRenewalInterval)
	})
}

func TestReleaseReachesTheCopiesOfFormerLeaders(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		time.Sleep(5 * time.Second) // Placement moves the leaders of new regions.
		regionID, leader := f.Second.Run("SELECT region_id "+firstRegion), f.Second.Run("SELECT leader_node "+firstRegion)
		followers := slices.DeleteFunc(f.ListNames("store"), func(name string) bool { return name == leader })
		f.First.Run("BEGIN; " + harness.DoubleBalance)
		for _, target := range append(followers, leader) {
			f.Second.Run(fmt.Sprintf("CALL tessel.transfer_leader(%s, '%s')", regionID, target))
		}
		f.Crash(leader)
		start := time.Now()
		f.First.Run("ROLLBACK")
		f.Second.Run(harness.DoubleBalance)
		require.Less(t, time.Since(start), 1500*time.Millisecond)
	})
}

// runWorkers calls work with count connections of both gateways, concurrently.
func runWorkers(f harness.Fixture, count int, work func(index int, connection harness.Client)) {
	f.Network.SetDelay(func(string, string) time.Duration { return 200 * time.Microsecond })
	var workers sync.WaitGroup
	for i := range count {
		connection := harness.Client{Conn: f.Connect(fmt.Sprintf("gateway-%d", i%2+1)), T: f.First.T}
		workers.Go(func() { work(i, connection) })
	}
	workers.Wait()
}

func TestContendedPaymentsNeverFailOrOverdraw(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE payments (key int PRIMARY KEY); CALL tessel.split_at('accounts', 2); CALL tessel.split_at('accounts', 3)")
		runWorkers(f, 12, func(worker int, connection harness.Client) {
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
		f.First.RequireResult("SELECT count(*) FROM payments; SELECT balance FROM accounts ORDER BY id", "90\n298\n1\n1")
	})
}

// The simulation accepts 40P01, because its writers lock in random order. Here no cycle can form.
func TestLockersInKeyOrderNeverDeadlockUnderFaults(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const rowCount, faultCount = 6, 6
		f.First.Run(fmt.Sprintf("INSERT INTO accounts SELECT i, 100 FROM generate_series(4, %d) i; CALL tessel.presplit('accounts', 3, '1', '%[1]d')", rowCount))
		var isDone atomic.Bool
		var commitCount atomic.Int64
		runWorkers(f, 7, func(worker int, connection harness.Client) {
			random, stores := rand.New(rand.NewPCG(0, uint64(worker))), f.ListNames("store")
			for i := 0; worker == 0 && i < faultCount; i++ {
				<-connection.Send("CALL tessel.scatter('accounts')")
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
		f.First.RequireResult(fmt.Sprint("SELECT balance - 100 FROM accounts WHERE id = ", rowCount), fmt.Sprint(commitCount.Load()))
	})
}

func TestOutboxWorkersTakeEachMessageOnce(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE outbox (id int PRIMARY KEY, is_sent bool); INSERT INTO outbox SELECT i, false FROM generate_series(1, 900) i")
		var sentCount atomic.Int64
		runWorkers(f, 8, func(_ int, connection harness.Client) {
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
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const rowCount = 5000
		f.First.Run(fmt.Sprintf("INSERT INTO accounts SELECT i, 100 FROM generate_series(4, %d) i; CALL tessel.presplit('accounts', 4, '1', '%[1]d')", rowCount))
		var finishedBatchCount, smallChange atomic.Int64
		runWorkers(f, 6, func(worker int, connection harness.Client) {
			if worker < 2 {
				assert.Equal(t, fmt.Sprint("UPDATE ", rowCount), <-connection.Send("UPDATE accounts SET balance = balance + 1000"))
				finishedBatchCount.Add(1)
			}
			for i := 0; worker >= 2 && finishedBatchCount.Load() < 2; i++ {
				guard := []string{"", " AND balance > 0"}[worker%2]
				assert.Equal(t, "UPDATE 1", <-connection.Send(fmt.Sprintf("UPDATE accounts SET balance = balance - 1 WHERE id = %d%s", rowCount-(worker+i*37)%rowCount, guard)))
				smallChange.Add(-1)
			}
		})
		f.First.RequireResult("SELECT sum(balance) FROM accounts", fmt.Sprint(2100*rowCount+smallChange.Load()))
	})
}

// The migration waits for a fast holder. It passes the lock of a slow one, which is then rerun.
func TestMigrationAndRowLockHolderDoNotDeadlock(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for holdTime, expected := range map[time.Duration]string{100 * time.Millisecond: "201", 3 * time.Second: "202"} {
			f.First.Run("UPDATE accounts SET balance = 100")
			f.First.Run("BEGIN; " + harness.DoubleBalance)
			migration := f.Second.Send("BEGIN; LOCK accounts; UPDATE accounts SET balance = balance + 1; COMMIT")
			time.Sleep(holdTime)
			f.First.Run("COMMIT")
			require.Equal(t, "COMMIT", migration.GetResult())
			f.First.RequireResult(harness.ReadBalance, expected)
		}
	})
}

func TestLockTableNamesHoldersAndWaiters(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, AllowsCommitFaults: true})
		f.First.Run(harness.AccountsSchema)
		const listLocks = "SELECT key, mode, pid, usename, gateway, waiting_pids, is_abandoned FROM tessel.locks WHERE table_name = 'accounts'"
		observer, holderID, waiterID := harness.Client{Conn: f.Connect("gateway-2"), T: t}, f.First.PgConn().PID(), f.Second.PgConn().PID()
		f.First.Run("BEGIN; SELECT FROM accounts WHERE id = 2 FOR SHARE; " + harness.AddToBalance)
		waiter := f.Second.Send(harness.DoubleBalance)
		require.Equal(t, harness.WaitingResult, waiter.GetResult())
		observer.RequireResult(listLocks, fmt.Sprintf("(1)|increment|%d|tessel|gateway-1|{%d}|f\n(2)|shared|%[1]d|tessel|gateway-1|{}|f", holderID, waiterID))
		observer.RequireResult(fmt.Sprintf("SELECT pg_blocking_pids(%d), pg_blocking_pids(%d)", waiterID, holderID), fmt.Sprintf("{%d}|{}", holderID))
		f.Crash("gateway-1")
		observer.RequireResult(listLocks+" LIMIT 1", fmt.Sprintf("(1)|increment|NULL|NULL|NULL|{%d}|t", waiterID))
		require.Equal(t, "UPDATE 1", <-waiter)

		f.Second.Run("SET tessel.commit_pause = '2s'")
		require.Equal(t, harness.WaitingResult, f.Second.Send(harness.AddToBalance).GetResult())
		observer.RequireResult(listLocks, fmt.Sprintf("(1)|commit|%d|tessel|gateway-2|{}|f", waiterID))
		time.Sleep(2 * time.Second)
		f.Second.RequireError("RESET tessel.commit_pause; SET LOCAL tessel.commit_fault = abandon_before_primary; "+harness.AddToBalance, sqlerror.TransactionRollback)
		observer.RequireResult(listLocks, "(1)|commit|NULL|NULL|NULL|{}|t")
	})
}

func TestLockTableListsLargeTransactionsInPages(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, AllowsCommitFaults: true})
		const countLocks = "SELECT mode, count(*), count(DISTINCT key) FROM tessel.locks WHERE table_name = 'items' GROUP BY mode"
		f.First.Run("CREATE TABLE items (id int PRIMARY KEY)")
		f.First.Run("SET tessel.commit_pause = '2s'")
		insert := f.First.Send("INSERT INTO items SELECT generate_series(1, 10000)")
		require.Equal(t, harness.WaitingResult, insert.GetResult())
		f.Second.RequireResult(strings.Replace(countLocks, "WHERE", "WHERE mode = 'commit' AND", 1), "commit|10000|10000")
		require.Equal(t, "INSERT 0 10000", <-insert)

		f.First.Run("BEGIN; SELECT FROM items FOR SHARE")
		f.Second.RequireResult(countLocks, "shared|10000|10000")
		f.Second.RequireResult("SELECT mode FROM tessel.locks LIMIT 1", "shared")
	})
}

func TestLargeAutocommitWriteWaitsForItsLastRow(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("INSERT INTO accounts SELECT i, 100 FROM generate_series(4, 5000) i")
		f.First.Run("BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 4999; UPDATE accounts SET balance = 7 WHERE id = 5000")
		large := f.Second.Send("UPDATE accounts SET balance = balance * 2 WHERE balance >= 100")
		require.Equal(t, harness.WaitingResult, large.GetResult())
		f.First.Run("COMMIT")
		require.Equal(t, "UPDATE 4999", large.GetResult())
		f.First.RequireResult("SELECT balance FROM accounts WHERE id >= 4998 ORDER BY id", "200\n202\n7")
	})
}
