package replication

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

const (
	codeUnavailable = protocol.RegionErrorCode_REGION_ERROR_CODE_UNAVAILABLE
	codeNotLeader   = protocol.RegionErrorCode_REGION_ERROR_CODE_NOT_LEADER
	codeStaleEpoch  = protocol.RegionErrorCode_REGION_ERROR_CODE_STALE_EPOCH
	codeNotFound    = protocol.RegionErrorCode_REGION_ERROR_CODE_NOT_FOUND
	// settleTime lets all messages that are in flight arrive, and is shorter than a tick.
	settleTime = 20 * networkDelay
)

// runVoters runs test on three voters and one spare node.
func runVoters(t *testing.T, test func(t *testing.T, c *testCluster)) {
	runCluster(t, clusterOptions{nodeCount: 4, voterCount: 3}, test)
}

// runWithShortLog is runVoters with a log so short that a replica which misses writes needs a snapshot.
func runWithShortLog(t *testing.T, test func(t *testing.T, c *testCluster)) {
	runCluster(t, clusterOptions{4, 3, func(config *Config) { config.MaxLogSize = 256 }}, test)
}

// pause keeps the workers from a replica, which still queues messages and answers barriers, until resume.
func (c *testCluster) pause(index int, regionID protocol.RegionID) (resume func()) {
	time.Sleep(settleTime)
	r := c.getHost(index).GetReplica(regionID)
	require.NoError(c.t, r.ownership.Acquire(c.t.Context()))
	return sync.OnceFunc(r.releaseOwnership)
}

// forceElection makes a replica campaign although its leader is live, and waits until it leads.
func (c *testCluster) forceElection(index int, regionID protocol.RegionID) {
	r := c.getHost(index).GetReplica(regionID)
	r.inbox.pushEnvelope(envelope{message: r.newLocalMessage(raftpb.MsgTimeoutNow, 0, r.Status().Term)})
	r.schedule()
	c.waitUntil("the replica leads", func() bool { return r.Status().IsLeader })
}

// submitIncrement starts an increment, and returns once the node has done all that it can without waiting.
func (c *testCluster) submitIncrement(index int, region *protocol.RegionDescriptor, key keys.Key) <-chan Result {
	results := make(chan Result, 1)
	c.getHost(index).Submit(slices.Values([]Proposal{{
		RegionID: region.ID(), Epoch: protocol.Epoch(region.Epoch), Data: encodeIncrement(key, 0), NeedsCommitTimestamp: true,
	}}), func(result Result) { results <- result })
	synctest.Wait()
	return results
}

type readResult struct {
	value counter
	err   error
}

// startRead runs tryRead in the background at a new timestamp.
func (c *testCluster) startRead(index int, key keys.Key) <-chan readResult {
	results, readTS := make(chan readResult, 1), c.getTimestamp()
	go func() {
		value, err := c.tryRead(index, key, readTS)
		results <- readResult{value, err}
	}()
	time.Sleep(settleTime)
	return results
}

func (c *testCluster) getRegion(index int, key keys.Key) *protocol.RegionDescriptor {
	return c.getHost(index).FindReplica(key).Region()
}

// overflowLog increments key until a replica that misses the increments needs a snapshot.
func (c *testCluster) overflowLog(key keys.Key) (last counter) {
	for range 8 {
		last = c.incrementWithPadding(key, 200)
	}
	return last
}
