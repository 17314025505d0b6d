package distributor_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/testcluster"
)

// The merges move several replicas of each region, and the partition interrupts them between two steps.
// The bound is in virtual time, so it checks the sum of the timeouts, not the machine's speed.
func TestScansContinueWhenZoneIsPartitionedDuringMoves(t *testing.T) {
	const zoneCount, zoneRegionCount, scanBound = 3, 60, 3 * time.Second
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{StoreCount: 9, ZoneCount: zoneCount, GatewayCount: 1}, zoneRegionCount)
		var lostHosts []string
		for i, name := range f.ListNames("store") {
			if i%zoneCount == 0 {
				lostHosts = append(lostHosts, name)
			}
		}
		otherHosts := slices.DeleteFunc(f.ListOtherHosts(""), func(name string) bool { return slices.Contains(lostHosts, name) })

		var background sync.WaitGroup
		defer background.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		writer := f.Connect(gatewayName)
		background.Go(func() {
			for id := 0; ctx.Err() == nil; id = (id + 7) % (rowCount / 2) {
				_, err := writer.Exec(t.Context(), fmt.Sprintf("UPDATE items SET label = 'y' WHERE id IN (%d, %d)", id, id+rowCount/2))
				if err != nil {
					t.Errorf("update of row %d: %v", id, err)
					return
				}
			}
		})
		initialMoveCount := f.getMoveCount()
		for pair := range slices.Chunk(f.listRegions(), 2) {
			background.Go(func() { _ = f.Meta.MergeRegion(ctx, pair[0].ID) }) // The partition fails most merges.
		}
		f.WaitUntil("the first replicas have moved", func() bool { return f.getMoveCount() >= initialMoveCount+zoneRegionCount/6 })

		f.Network.Partition(lostHosts, otherHosts)
		defer f.Network.Heal()
		for partitionStart := time.Now(); time.Since(partitionStart) < scanBound; time.Sleep(100 * time.Millisecond) {
			scanStart := time.Now()
			require.Equal(t, []int64{rowCount * (rowCount - 1) / 2}, f.requireIntegers("SELECT sum(id) FROM items"))
			require.Less(t, time.Since(scanStart), scanBound)
			t.Log("scan duration:", time.Since(scanStart))
		}
	})
}

func (f *fixture) getMoveCount() uint64 {
	status, err := f.Meta.GetClusterStatus(f.t.Context())
	require.NoError(f.t, err)
	return status.ChangeCounts.MoveCount
}
