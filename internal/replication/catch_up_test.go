package replication

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

// slowApplier delays the applies of the node at slowNodeIndex while isEnabled is set.
type slowApplier struct {
	StateMachine
	isEnabled *atomic.Bool
}

type slowMachine struct {
	RegionMachine
	isEnabled *atomic.Bool
}

const (
	slowNodeIndex = 2
	// applyTimePerByte gives each of the two workers 2.5 MB/s.
	applyTimePerByte                     = 400 * time.Nanosecond
	laggingRegionCount, laggingEntrySize = 16, 32 << 10
	laggingEntryCount, backlogBudget     = 12, 1 << 20
)

func (s slowApplier) Load(region *protocol.RegionDescriptor, machineState []byte) (RegionMachine, error) {
	machine, err := s.StateMachine.Load(region, machineState)
	return slowMachine{machine, s.isEnabled}, err
}

func (m slowMachine) Apply(batch *ApplyBatch, command Command) (any, error) {
	if m.isEnabled.Load() {
		time.Sleep(time.Duration(len(command.Data)) * applyTimePerByte)
	}
	return m.RegionMachine.Apply(batch, command)
}

// runWithSlowFollower runs test on laggingRegionCount regions that node 0 leads. Each is large enough to retain its log for a failed node.
func runWithSlowFollower(t *testing.T, maxBacklogSize int64, test func(c *testCluster)) {
	var isSlow atomic.Bool
	configure := func(config *Config) {
		if config.NodeID == 100+slowNodeIndex {
			config.StateMachine, config.MaxAppendBacklogSize = slowApplier{config.StateMachine, &isSlow}, maxBacklogSize
		}
	}
	runCluster(t, clusterOptions{nodeCount: 3, voterCount: 3, configure: configure}, func(t *testing.T, c *testCluster) {
		c.splitEvenly(laggingRegionCount)
		c.writeLargeEntries(1)
		c.waitUntilIdle()
		c.restart(slowNodeIndex) // The machines of a split are not wrapped.
		c.waitUntilIdle()
		isSlow.Store(true)
		test(c)
		c.waitUntilIdle()
		for i := range c.nodes {
			require.Zero(t, c.getHost(i).appendBacklogSize.Load(), "backlog of idle node %d", i)
		}
		require.Zero(t, c.sumMetric(selectSnapshots))
	})
}

func (c *testCluster) writeLargeEntries(entryCount int) {
	for range entryCount {
		var writers sync.WaitGroup
		for i := range laggingRegionCount {
			writers.Go(func() { c.incrementWithPadding(makeKey(i), laggingEntrySize) })
		}
		writers.Wait()
	}
}

// measureSlowFollower returns the highest size in bytes of the slow node's unapplied entries, until it has applied as much as node 0.
func (c *testCluster) measureSlowFollower() (peakSize int64) {
	c.waitUntil("the follower has caught up", func() bool {
		size, hasCaughtUp := int64(0), true
		for _, r := range c.getHost(slowNodeIndex).index.listReplicas() {
			leaderIndex := c.getHost(0).GetReplica(r.regionID).Status().AppliedIndex
			r.mutex.Lock()
			size, hasCaughtUp = size+r.log.EstimateSizeAfter(r.appliedIndex), hasCaughtUp && r.appliedIndex >= leaderIndex
			r.mutex.Unlock()
		}
		peakSize = max(peakSize, size)
		return hasCaughtUp
	})
	return peakSize
}

func TestReturningNodeGetsEntriesAsItAppliesThem(t *testing.T) {
	runWithSlowFollower(t, 1<<30, func(c *testCluster) {
		c.crash(slowNodeIndex)
		c.writeLargeEntries(laggingEntryCount)
		c.start(slowNodeIndex)
		startTime := time.Now()
		require.Less(c.t, c.measureSlowFollower(), int64(backlogBudget), "peak size of the unapplied entries")
		require.Less(c.t, time.Since(startTime), 2*laggingRegionCount*laggingEntryCount*laggingEntrySize*applyTimePerByte)
	})
}

func TestSlowFollowerBoundsItsBacklog(t *testing.T) {
	runWithSlowFollower(t, backlogBudget, func(c *testCluster) {
		startTime := time.Now()
		c.writeLargeEntries(laggingEntryCount)
		require.Less(c.t, time.Since(startTime), tickInterval, "duration of the commits")
		// The last entry of each region may be waiting for its commit.
		require.Less(c.t, c.measureSlowFollower(), int64(backlogBudget+2*laggingRegionCount*laggingEntrySize), "peak size of the unapplied entries")
	})
}

func TestAppendThatACommitNeedsIsDroppedOnlyOnce(t *testing.T) {
	runWithSlowFollower(t, backlogBudget, func(c *testCluster) {
		c.crash(1)
		follower := c.getHost(slowNodeIndex)
		follower.appendBacklogSize.Add(backlogBudget)
		c.writeLargeEntries(1)
		follower.appendBacklogSize.Add(-backlogBudget)
		require.Equal(c.t, laggingRegionCount, c.sumMetric(func(m *metrics) prometheus.Counter { return m.appendsDropped }))
		c.start(1)
	})
}

func TestRegionThatNeedsItsLaggingFollowerCatchesUpFirst(t *testing.T) {
	runWithSlowFollower(t, 1<<30, func(c *testCluster) {
		c.crash(slowNodeIndex)
		c.writeLargeEntries(laggingEntryCount)
		c.start(slowNodeIndex)
		c.waitUntil("the catch-up has begun", func() bool { return c.sumMetric(selectCatchUpBytes) > 0 })
		c.crash(1)
		startTime := time.Now()
		c.increment(makeKey(laggingRegionCount - 1))
		require.Less(c.t, time.Since(startTime), 6*tickInterval, "duration of the commit")
		c.start(1)
	})
}

func TestCatchUpWindowFollowsTheQueueDelay(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	window := catchUpWindow{size: minCatchUpWindow, maxQueueDelay: backgroundQueueDelay}
	for range 20 {
		window.adjustSize(window.size, roundTrip)
	}
	require.Equal(t, maxCatchUpWindow, window.size)
	for range 10 {
		window.adjustSize(window.size, roundTrip+2*backgroundQueueDelay)
	}
	require.Equal(t, minCatchUpWindow, window.size)
}
