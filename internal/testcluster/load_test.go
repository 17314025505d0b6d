package testcluster_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
	"tessel/internal/timeutil"
)

// writeRows writes 8,000 rows of accountTable a second, with the indexes that getIndex returns, until ctx ends.
func writeRows(ctx context.Context, t *testing.T, cluster *testcluster.Cluster, getIndex func() int) {
	writeValues(ctx, t, cluster, getIndex, nil)
}

// writeValues is writeRows with a value for each row.
func writeValues(ctx context.Context, t *testing.T, cluster *testcluster.Cluster, getIndex func() int, value []byte) {
	var commits sync.WaitGroup
	defer commits.Wait()
	for timeutil.Sleep(ctx, 5*time.Millisecond) {
		transaction, err := cluster.Transactions.Begin(t.Context())
		require.NoError(t, err)
		for range 40 {
			require.NoError(t, transaction.Put(getRowKey(accountTable, getIndex()), value))
		}
		commits.Go(func() {
			_, err := transaction.Commit(t.Context(), nil)
			assert.NoError(t, err)
		})
	}
}

func TestLoadSplitsRandomKeysButNotIncreasingOnes(t *testing.T) {
	runCluster(t, testcluster.Options{MetaCount: 1, StoreCount: 6}, func(t *testing.T, cluster *testcluster.Cluster) {
		rowCount := 0
		// listLeaders writes for duration, and returns the leader of each region of the table.
		listLeaders := func(duration time.Duration, getIndex func() int) (leaders []protocol.NodeID) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			writeRows(ctx, t, cluster, func() int { rowCount++; return getIndex() })
			for _, region := range cluster.ListRegions() {
				if !region.Span.Intersect(keys.TableSpan(accountTable)).IsEmpty() {
					leaders = append(leaders, region.Leader)
				}
			}
			return slices.Sorted(slices.Values(leaders))
		}
		require.Len(t, listLeaders(11*time.Second, func() int { return rowCount }), 1)
		// Each key is written once, so that no commit conflicts.
		leaders := listLeaders(23*time.Second, func() int { return 1<<30 + rand.N(1<<10)<<20 + rowCount })
		require.Greater(t, len(slices.Compact(leaders)), 1)
	})
}

func TestBurstChangesNoPlacement(t *testing.T) {
	runCluster(t, testcluster.Options{MetaCount: 1, StoreCount: 6}, func(t *testing.T, cluster *testcluster.Cluster) {
		countOperators := func() float64 { return cluster.SumCounters()["tessel_meta_operators_total"] }
		splitAccounts(t, cluster, 1)
		time.Sleep(5 * time.Second)
		before, rowCount := countOperators(), 0
		ctx, cancel := context.WithTimeout(t.Context(), 900*time.Millisecond)
		defer cancel()
		writeRows(ctx, t, cluster, func() int { rowCount++; return rand.N(1<<10)<<20 + rowCount })
		time.Sleep(5 * time.Second)
		require.Equal(t, before, countOperators())
	})
}

func TestGrowingEndMovesWithoutItsOlderRows(t *testing.T) {
	runFleet(t, smallFleetMachineCount, 2, func(t *testing.T, f *fleet) {
		const rangeSize = 1 << 30
		f.presplit(accountTable, 1)
		f.WaitUntil("balancing by count has separated the two regions", func() bool {
			regions := f.ListRegions()
			return len(regions) == 2 && !slices.ContainsFunc(regions[0].Route.Region.Replicas, func(replica *protocol.Replica) bool {
				return regions[1].Route.Region.FindReplica(replica.Node()) != nil
			})
		})
		ctx, cancel := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		defer writer.Wait()
		defer cancel()
		findStores := func(index int) []protocol.NodeID {
			return slices.Sorted(slices.Values(f.FindRegion(getRowKey(accountTable, index)).Voters))
		}
		first, rowCount := findStores(0), 0
		writer.Go(func() {
			writeValues(ctx, t, f.Cluster, func() int { rowCount++; return rowCount%2*rangeSize + rowCount }, make([]byte, 300))
		})
		var movedStart int
		f.WaitUntil("one of the two ends has moved", func() bool {
			return slices.ContainsFunc([]int{0, rangeSize}, func(start int) bool {
				movedStart = start
				return !slices.Equal(first, findStores(start+rangeSize/2))
			})
		})
		require.Equal(t, first, findStores(movedStart+1000))
	})
}
