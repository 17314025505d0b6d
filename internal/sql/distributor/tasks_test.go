package distributor

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/exec"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// newDistribution returns the distribution in which a store holds getSize bytes of a partition.
func newDistribution(storeCount int, getSize func(storeIndex, partition int) int64) *distribution {
	d := &distribution{byStore: map[*routing.Store]*partitionSizes{}}
	for index := range storeCount {
		sizes := new(partitionSizes)
		for partition := range sizes {
			sizes[partition] = getSize(index, partition)
		}
		d.byStore[&routing.Store{ID: protocol.NodeID(index + 1)}] = sizes
		d.total.add(sizes[:])
	}
	return d
}

func TestReceiverCountFollowsTheSizeOfTheData(t *testing.T) {
	for _, test := range []struct {
		storeCount        int
		size              int64
		expectedTaskCount int
	}{
		{3, 300 << 10, 1}, {3, 3 << 20, 3}, {3, 600 << 20, 10},
		{3000, 3 << 20, 1}, {3000, 750 << 20, 16}, {3000, 100 << 30, exec.PartitionCount},
	} {
		d := newDistribution(test.storeCount, func(int, int) int64 { return test.size / int64(test.storeCount) / exec.PartitionCount })
		require.Equal(t, test.expectedTaskCount, d.countTasks(DefaultExchangeThreshold, maxTaskSize), "%+v", test)
	}
}

func TestTasksCoverEachPartitionOnceAndIsolateAHotOne(t *testing.T) {
	const hotPartition = 7
	d := newDistribution(4, func(_, partition int) int64 {
		if partition == hotPartition {
			return 1000
		}
		return 1
	})
	tasks := d.createTasks(4)
	require.Equal(t, []uint32{hotPartition}, tasks[0].partitions)
	var partitions []uint32
	for _, created := range tasks {
		partitions = append(partitions, created.partitions...)
	}
	slices.Sort(partitions)
	require.Len(t, partitions, exec.PartitionCount)
	require.Len(t, slices.Compact(partitions), exec.PartitionCount)
}

func TestTasksRunWhereTheirKeyRangesAre(t *testing.T) {
	const storeCount = 5
	d := newDistribution(storeCount, func(storeIndex, partition int) int64 {
		if partition%storeCount == storeIndex {
			return 96
		}
		return 1
	})
	require.EqualValues(t, 96*exec.PartitionCount, d.countLocalBytes(d.createTasks(storeCount)))
}

func TestLargeInputOnOneStoreIsSpread(t *testing.T) {
	listStores := func() []*routing.Store { return []*routing.Store{{ID: 11}, {ID: 12}, {ID: 13}} }
	for size, expectedCount := range map[int64]int{3 << 20: 0, 6 << 20: 2, 1 << 30: 3} {
		d := newDistribution(1, func(int, int) int64 { return size / exec.PartitionCount })
		require.Len(t, d.chooseExtraStores(DefaultExchangeThreshold, listStores), expectedCount, size)
	}
}
