package txn_test

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
	"tessel/internal/transport"
	"tessel/internal/txn"
	"tessel/internal/txn/txntest"
)

// commitTogether commits 40 transactions at once, so that all but the first few share a batch. Each adds 1 to the rows
// that getRows returns for its index. It returns their latencies.
func commitTogether(f *txntest.Fixture, client *txn.Client, getRows func(index int) []int) []time.Duration {
	latencies, start := make([]time.Duration, 40), time.Now().Add(time.Second)
	var members sync.WaitGroup
	for index := range latencies {
		transaction := f.Begin(client)
		for _, row := range getRows(index) {
			require.NoError(f.T, transaction.Increment(txntest.EncodeKey(row), f.EncodeDeltas(1)))
		}
		members.Go(func() {
			time.Sleep(time.Until(start))
			_, err := transaction.Commit(f.T.Context(), nil)
			assert.NoError(f.T, err)
			latencies[index] = time.Since(start)
		})
	}
	members.Wait()
	return latencies
}

// All members share one row, and the odd ones also write to a slow region.
func TestMemberWaitsOnlyForItsOwnRegions(t *testing.T) {
	const slowDelay, fastLatency = 400 * time.Millisecond, 100 * time.Millisecond
	for name, isLeaderSlow := range map[string]bool{"slow leader": true, "slow followers": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			txntest.Run(t, testcluster.Options{StoreCount: outageStoreCount}, func(f *txntest.Fixture) {
				plan, writer := planOutage(f, isLeaderSlow), f.NewClient("writer").Transactions
				f.IsPlacementPaused.Store(true) // The plan must stay valid.
				f.Commit(f.BeginPut(writer, 0, plan.lostRow, plan.availableRow))
				// This batch puts the gateway's outcomes into the fast region.
				commitTogether(f, writer, func(int) []int { return []int{plan.availableRow} })
				delayWrites(f, slowDelay, func(source, destination string) bool {
					return (destination == plan.storeNames[0] || destination == plan.storeNames[1]) && !strings.HasPrefix(source, "meta")
				})
				latencies := commitTogether(f, writer, func(index int) []int { return []int{plan.availableRow, plan.lostRow}[:1+index%2] })
				for index := 0; index < len(latencies); index += 2 {
					assert.Less(f.T, latencies[index], fastLatency, "member %d", index)
				}
				assert.Greater(f.T, latencies[1], slowDelay)
				delayWrites(f, 0, func(string, string) bool { return false })
				f.RequireCounters(f.GetTimestamp(), 100, 20, 80, 100)
			})
		})
	}
}

// One store leads both regions, and only the followers of one are slow. The members that write there must wait for their locks.
func TestSlowRegionDoesNotDelayTheOtherRegionsOfItsStore(t *testing.T) {
	txntest.Run(t, testcluster.Options{StoreCount: outageStoreCount}, func(f *txntest.Fixture) {
		const slowDelay, fastLatency = 300 * time.Millisecond, 100 * time.Millisecond
		const regionCount = 24
		var splitKeys []keys.Key
		var rows []int
		for i := range regionCount {
			rows = append(rows, (i+1)*outageRegionRowCount)
			splitKeys = append(splitKeys, txntest.EncodeKey(rows[i]))
		}
		require.NoError(f.T, f.Meta.SplitAt(f.T.Context(), splitKeys...))
		writer := f.NewClient("writer").Transactions
		f.Commit(f.BeginPut(writer, 0, rows...))
		var slowRow, fastRow int
		var slowStores []string
		f.WaitUntil("two regions share their leader, but not both followers", func() bool {
			time.Sleep(20 * time.Second)
			for _, slowRow = range rows {
				for _, fastRow = range rows {
					slow, fast := f.FindRegionWithLeader(txntest.EncodeKey(slowRow)), f.FindRegionWithLeader(txntest.EncodeKey(fastRow))
					if slow.Leader == fast.Leader && slices.ContainsFunc(fast.Voters, func(id protocol.NodeID) bool { return !slices.Contains(slow.Voters, id) }) {
						for _, id := range slow.Voters {
							if id != slow.Leader {
								slowStores = append(slowStores, f.GetStoreName(id))
							}
						}
						return true
					}
				}
			}
			_ = f.Meta.MoveRegion(f.T.Context(), f.FindRegion(splitKeys[0]).ID) // The next round tries again.
			return false
		})
		f.IsPlacementPaused.Store(true) // The store must stay the leader of both.
		commitTogether(f, writer, func(int) []int { return []int{fastRow} })
		delayWrites(f, slowDelay, func(_, destination string) bool { return slices.Contains(slowStores, destination) })
		latencies := commitTogether(f, writer, func(index int) []int { return []int{fastRow, slowRow}[:1+index%2] })
		for index := 0; index < len(latencies); index += 2 {
			assert.Less(f.T, latencies[index], fastLatency, "member %d", index)
			assert.Greater(f.T, latencies[index+1], slowDelay, "member %d", index+1)
		}
	})
}

// A lone commit does not raise its timestamp above the reads that its gateway has answered, so the gateway must not answer for it.
func TestGatewayDoesNotCallALoneCommitPendingAboveItsTimestamp(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		listener, err := f.Network.Host("writer").Listen("writer:1")
		require.NoError(f.T, err)
		writer, server := f.NewClient("writer"), transport.NewServer(slog.New(slog.DiscardHandler))
		defer server.Close()
		writer.Transactions.ServeAsOwner(server, 99)
		server.Serve(listener)
		transaction := f.BeginPut(writer.Transactions, 1, txntest.LeftRow)
		transaction.HasLowestKeyAsPrimary = true
		commit := f.StartCommit(transaction).WaitUntilPaused()

		request := &protocol.OutcomesRequest{ReadTs: uint64(f.GetTimestamp()), Transactions: mvcc.AppendTransaction(nil, f.ListLocks()[0].Transaction)}
		response, err := protocol.GatewayReadBatches.Call(f.T.Context(), writer.Transport, "writer:1", request)
		commitTS, commitErr := commit.Resume(nil)
		require.NoError(f.T, errors.Join(err, commitErr))
		require.Greater(f.T, uint64(commitTS), response.Outcomes.CompleteThroughTimestamps[0])
		require.Less(f.T, response.Outcomes.CompleteThroughTimestamps[0], request.ReadTs)
	})
}
