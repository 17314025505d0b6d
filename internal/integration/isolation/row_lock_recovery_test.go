package isolation_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
)

func formatKeyClaim(id int) string {
	return fmt.Sprintf("INSERT INTO accounts VALUES (%d, 0) ON CONFLICT DO NOTHING RETURNING id", id)
}

// runWithThreeMetaNodes also starts a third gateway.
func runWithThreeMetaNodes(t *testing.T, test func(*testing.T, harness.Fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 3})
		f.Connect(f.AddGateway())
		f.First.Run(harness.AccountsSchema)
		f.Network.SetDelay(func(string, string) time.Duration { return 200 * time.Microsecond })
		time.Sleep(5 * time.Second) // Placement moves the leaders of new regions.
		test(t, f)
	})
}

func TestIdempotencyKeyHasOneWinnerAfterItsLeaderFails(t *testing.T) {
	runWithThreeMetaNodes(t, func(t *testing.T, f harness.Fixture) {
		listFailedNodes := []func(leader string) []string{
			func(leader string) []string { return []string{leader} },
			func(string) []string { return f.ListNames("store") },
			func(leader string) []string { return []string{leader, f.GetMetaLeaderName(), "gateway-3"} },
		}
		for i, listNodes := range listFailedNodes {
			id, pipelined := 10+i, harness.Client{Conn: f.Connect("gateway-2"), T: t}
			f.First.Run("BEGIN")
			f.First.RequireResult(formatKeyClaim(id), fmt.Sprint(id))
			nodes := listNodes(f.Second.Run("SELECT leader_node " + firstRegion))
			for _, name := range nodes {
				f.Crash(name)
			}
			losers := []harness.PendingQuery{f.Second.Send(formatKeyClaim(id)), pipelined.Send(fmt.Sprintf("INSERT INTO accounts VALUES (%d, 1) ON CONFLICT DO NOTHING", id))}
			time.Sleep(4 * time.Second)
			for _, name := range nodes {
				f.Restart(name)
			}
			time.Sleep(4 * time.Second)
			for _, loser := range losers {
				require.Equal(t, harness.WaitingResult, loser.GetResult(), nodes)
			}
			f.First.Run("COMMIT")
			for _, loser := range losers {
				require.Equal(t, "INSERT 0 0", <-loser, nodes)
			}
		}
	})
}

func TestGrantThatArrivesAfterTheReportToANewLeaderIsRequestedAgain(t *testing.T) {
	runWithThreeMetaNodes(t, func(t *testing.T, f harness.Fixture) {
		regionID, leader := f.Second.Run("SELECT region_id "+firstRegion), f.Second.Run("SELECT leader_node "+firstRegion)
		successor := slices.DeleteFunc(f.ListNames("store"), func(name string) bool { return name == leader })[0]
		f.First.Run("BEGIN; " + formatKeyClaim(10))
		f.Network.SetDelay(func(source, destination string) time.Duration {
			if source == leader && destination == "gateway-1" {
				return 250 * time.Millisecond
			}
			return 200 * time.Microsecond
		})
		delayed := f.First.Send(formatKeyClaim(11))
		time.Sleep(20 * time.Millisecond)
		f.Second.Run(fmt.Sprintf("CALL tessel.transfer_leader(%s, '%s')", regionID, successor))
		f.Second.Run("BEGIN")
		f.Second.RequireResult(formatKeyClaim(11), "11")
		require.Equal(t, harness.WaitingResult, delayed.GetResult())
		f.Second.Run("COMMIT")
		require.Equal(t, "INSERT 0 0", <-delayed)
	})
}

func TestNewLeaderLearnsMoreLocksThanOneReportHolds(t *testing.T) {
	runWithThreeMetaNodes(t, func(t *testing.T, f harness.Fixture) {
		third := harness.Client{Conn: f.Connect("gateway-3"), T: t}
		f.First.Run("INSERT INTO accounts SELECT i, 0 FROM generate_series(4, 36000) i")
		f.First.Run("BEGIN; SELECT FROM accounts WHERE id % 2 = 0 FOR SHARE")
		third.Run("BEGIN; SELECT FROM accounts WHERE id % 2 = 1 AND id > 1 FOR SHARE")
		f.Crash(f.Second.Run("SELECT leader_node " + firstRegion))
		f.Second.RequireResult("SELECT id FROM accounts FOR UPDATE SKIP LOCKED", "1")
	})
}

func TestEachKeyHasOneWinnerUnderStoreFaults(t *testing.T) {
	runWithThreeMetaNodes(t, func(t *testing.T, f harness.Fixture) {
		const faultCount, firstID = 8, 100
		var isDone atomic.Bool
		var winners sync.Map
		var nextID atomic.Int64
		runWorkers(f, 9, func(worker int, connection harness.Client) {
			random, stores := rand.New(rand.NewPCG(0, uint64(worker))), f.ListNames("store")
			for i := 0; worker == 0 && i < faultCount; i++ {
				<-connection.Send(fmt.Sprintf("CALL tessel.split_at('accounts', %d); CALL tessel.scatter('accounts')", firstID+nextID.Load()/4+2))
				if store := stores[i%len(stores)]; i%2 == 0 {
					f.Crash(store)
					time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
					f.Restart(store)
				} else {
					f.Isolate(store)
					time.Sleep(1500 * time.Millisecond)
					f.Network.Heal()
				}
				time.Sleep(time.Second)
			}
			for isDone.CompareAndSwap(false, worker == 0); !isDone.Load(); {
				id := firstID + int(nextID.Add(1)/4)
				if result := <-connection.Send("BEGIN; " + formatKeyClaim(id)); result != "INSERT 0 0" {
					_, hasOtherWinner := winners.LoadOrStore(id, worker)
					assert.False(t, hasOtherWinner, "key %d", id)
					assert.Equal(t, fmt.Sprintf("INSERT 0 1\n%d", id), result)
					time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
				}
				assert.Equal(t, "COMMIT", <-connection.Send("COMMIT"))
			}
		})
	})
}

func TestRequestThatAPartitionHasDelayedLocksNothingAfterItsTransaction(t *testing.T) {
	runWithThreeMetaNodes(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(harness.DoubleBalance)
		f.Network.Partition([]string{"gateway-1"}, []string{f.Second.Run("SELECT leader_node " + firstRegion)})
		f.First.Run("BEGIN; " + harness.DoubleBalance + "; ROLLBACK")
		time.Sleep(time.Second)
		f.Network.Heal()
		time.Sleep(500 * time.Millisecond)
		f.Second.RequireResult(harness.ReadBalance+" FOR UPDATE NOWAIT", "200")
	})
}

func TestQueryFailsAfterAnotherWriteOfAnyOfManyLocks(t *testing.T) {
	const lockAll, sum = "BEGIN; UPDATE accounts SET balance = balance * 2 RETURNING 1", "SELECT sum(balance) FROM accounts"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("INSERT INTO accounts SELECT i, 0 FROM generate_series(4, 2000) i")
		// The transaction's own locks are lost, and it takes another one afterwards.
		f.First.Run(lockAll)
		loseRowLocks(f)
		f.First.Run("INSERT INTO accounts VALUES (2001, 0)")
		f.First.RequireResult(sum, "600")
		f.Second.Run(harness.AddToBalance)
		f.First.RequireError(sum, sqlerror.SerializationFailure)
		f.First.Run("ROLLBACK")

		// The holder of a lost lock, which is too young to ask for it, commits past an intact one.
		f.Second.Run("BEGIN; " + harness.DoubleBalance)
		f.DropRowLocks()
		f.First.Run(lockAll)
		f.First.RequireResult(sum, "602")
		f.Second.Run("COMMIT")
		f.First.RequireError(sum, sqlerror.SerializationFailure)
		f.First.Run("ROLLBACK")

		// Intact locks pass in other regions and under other leaders.
		f.First.Run(lockAll)
		for _, change := range []string{"CALL tessel.split_at('accounts', 1000)", "CALL tessel.scatter('accounts')"} {
			f.Second.Run(change)
			f.First.RequireResult(sum, "804")
		}
		f.First.Run("COMMIT")
	})
}

func TestLocksOutlastALongReportWithASlowPage(t *testing.T) {
	const rowCount = 90_000
	runWithThreeMetaNodes(t, func(t *testing.T, f harness.Fixture) {
		worker := harness.Client{Conn: f.Connect("gateway-1"), T: t}
		claim := fmt.Sprintf("SELECT id FROM accounts WHERE id = %d FOR UPDATE SKIP LOCKED", rowCount)
		f.First.Run(fmt.Sprintf("INSERT INTO accounts SELECT i, 0 FROM generate_series(4, %d) i", rowCount))
		f.First.Run(fmt.Sprintf("BEGIN; SELECT count(*) FROM (SELECT FROM accounts WHERE id < %d FOR SHARE) locked", rowCount))
		worker.Run("BEGIN; " + claim)
		regionID, leader := f.Second.Run("SELECT region_id "+firstRegion), f.Second.Run("SELECT leader_node "+firstRegion)
		successor := slices.DeleteFunc(f.ListNames("store"), func(name string) bool { return name == leader })[0]
		// The six pages take longer than timeouts.RowLockRecoveryTimeout, and the answer for one of them is late.
		startTime := time.Now()
		f.Network.SetDelay(func(source, destination string) time.Duration {
			switch elapsed := time.Since(startTime); {
			case source == "gateway-1" && strings.HasPrefix(destination, "meta") && elapsed > time.Second && elapsed < 1700*time.Millisecond:
				return 600 * time.Millisecond
			case strings.HasPrefix(source, "meta") && strings.HasPrefix(destination, "store"):
				return 600 * time.Millisecond
			default:
				return 200 * time.Microsecond
			}
		})
		f.Second.Run(fmt.Sprintf("CALL tessel.transfer_leader(%s, '%s')", regionID, successor))
		f.Second.RequireResult(claim, "SELECT 0")
		require.Greater(t, time.Since(startTime), timeouts.RowLockRecoveryTimeout)
		f.Second.RequireResult("SELECT count(*) FROM (SELECT FROM accounts WHERE id % 1000 = 0 FOR UPDATE SKIP LOCKED) locked", "0")
	})
}
