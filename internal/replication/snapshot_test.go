package replication

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication/layout"
	"tessel/internal/replication/snapshot"
	"tessel/internal/storage"
)

// largeKeyCount keys with largePaddingSize make a snapshot of several chunks.
const (
	largeKeyCount    = 12
	largePaddingSize = snapshot.ChunkSize / 4
)

func (c *testCluster) writeLargeRegion() {
	for i := range largeKeyCount {
		c.incrementWithPadding(makeKey(i), largePaddingSize)
	}
}

func (c *testCluster) requireLargeRegion(index int, expectedCount uint64) {
	c.t.Helper()
	for i := range largeKeyCount {
		require.Equal(c.t, expectedCount, c.read(index, makeKey(i)).count)
		padding, closer, err := c.nodes[index].config.Engine.Get(append([]byte{paddingPrefix}, makeKey(i)...))
		require.NoError(c.t, err)
		require.Len(c.t, padding, largePaddingSize)
		require.NoError(c.t, closer.Close())
	}
	names, err := c.nodes[index].disk.List("engine/snapshots")
	require.NoError(c.t, err)
	require.Empty(c.t, names)
}

// captureChunk returns a snapshot of one chunk, from a replica on node 0 for the one on node index.
func (c *testCluster) captureChunk(regionID protocol.RegionID, index int) *protocol.SnapshotChunk {
	r := c.getHost(0).GetReplica(regionID)
	r.mutex.Lock()
	receiver := r.findMemberOnPeer(r.host.peers.getPeer(c.nodes[index].id))
	r.mutex.Unlock()
	header, view := r.captureSnapshot(receiver)
	chunk := &protocol.SnapshotChunk{Header: header, IsLast: true}
	for spanIndex, span := range (counterStore{}).EngineSpans(header.State.Region.Span()) {
		require.NoError(c.t, storage.ScanSpan(view, span, func(key, value []byte) error {
			chunk.Records = snapshot.AppendRecord(chunk.Records, spanIndex, key, value)
			return nil
		}))
	}
	require.NoError(c.t, view.Close())
	return chunk
}

func (c *testCluster) deliverChunk(index int, chunk *protocol.SnapshotChunk) error {
	_, err := c.getHost(index).handleSnapshotChunk(c.t.Context(), chunk)
	return err
}

func TestSnapshotOverSplitsRestoresAllChildren(t *testing.T) {
	runWithShortLog(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(2))
		c.crash(2)
		c.splitEvenly(3)
		expected := []counter{c.overflowLog(makeKey(0)), c.increment(makeKey(1)), c.increment(makeKey(2))}
		// The children have only one replica left, so a replica that does not lead must send their snapshots.
		time.Sleep(time.Second)
		c.start(2)
		c.waitUntil("the parent is replaced", func() bool { return c.sumMetric(selectSnapshots) > 0 })
		c.crash(0)
		for i := range expected {
			require.Equal(t, expected[i], c.read(2, makeKey(i)))
		}
	})
}

func TestSnapshotKeepsTermAndVote(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.isolate(2)
		c.increment(makeKey(0))
		before := c.getHost(2).GetReplica(firstRegionID)
		require.NoError(t, c.deliverChunk(2, c.captureChunk(firstRegionID, 2)))
		c.restart(2)
		after := c.getHost(2).GetReplica(firstRegionID)
		require.Greater(t, after.Status().AppliedIndex, before.Status().AppliedIndex)
		after.mutex.Lock()
		defer after.mutex.Unlock()
		require.NotZero(t, after.vote)
		require.Equal(t, []uint64{before.term, before.vote}, []uint64{after.term, after.vote})
	})
}

func TestSnapshotKeepsRecoveryAsItWas(t *testing.T) {
	for _, isRecovering := range []bool{false, true} {
		runVoters(t, func(t *testing.T, c *testCluster) {
			c.isolate(2)
			c.increment(makeKey(0))
			if isRecovering {
				c.restart(2)
			}
			replaced := c.getHost(2).GetReplica(firstRegionID)
			require.NoError(t, c.deliverChunk(2, c.captureChunk(firstRegionID, 2)))
			installed := c.getHost(2).GetReplica(firstRegionID)
			require.NotSame(t, replaced, installed)
			require.Equal(t, !isRecovering, installed.ConfirmsTerm(installed.Status().Term))
		})
	}
}

func TestSnapshotOfMissingVoterNeedsRecoveryUnlessRegionIsNew(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		runVoters(t, func(t *testing.T, c *testCluster) {
			c.isolate(2)
			regions := c.split(makeKey(1))
			c.configure = func(config *Config) {
				if config.FirstNewRegionID = regions[1].ID() + 1; isNew {
					config.FirstNewRegionID--
				}
			}
			c.restart(2)
			for _, region := range regions {
				require.NoError(t, c.deliverChunk(2, c.captureChunk(region.ID(), 2)))
			}
			child := c.getHost(2).GetReplica(regions[1].ID())
			require.Equal(t, isNew, child.ConfirmsTerm(child.Status().Term))
		})
	}
}

func TestSnapshotOfChildIsRejectedUntilParentSplits(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		resume := c.pause(2, firstRegionID)
		child := c.split(makeKey(1))[1]
		expected := c.increment(makeKey(1))
		chunk := c.captureChunk(child.ID(), 2)
		require.ErrorContains(t, c.deliverChunk(2, chunk), "overlaps")
		resume()
		require.Equal(t, expected, c.read(2, makeKey(1)))
		c.move(makeKey(1), 2, 3)
		time.Sleep(settleTime)
		require.NoError(t, c.getHost(2).logWriter.sync(t.Context()))
		c.restart(2)
		require.ErrorContains(t, c.deliverChunk(2, chunk), "was removed")
	})
}

func TestLateSplitDoesNotReviveRemovedChild(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.increment(makeKey(1))
		c.isolate(2)
		child := c.split(makeKey(1))[1]
		// The state after a delayed snapshot of the parent has arrived on a node that removed the child.
		host := c.getHost(2)
		host.index.update(func() {
			host.index.tombstones[child.ID()] = tombstone{minReplicaID: child.FindReplica(c.nodes[2].id).ID() + 1}
		})
		c.network.Heal()
		c.read(2, makeKey(0))
		require.Nil(t, host.FindReplica(makeKey(1)))
		c.requireNoData(2, makeKey(1))
	})
}

func TestMalformedSnapshotChangesNothing(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.splitEvenly(2)
		time.Sleep(settleTime)
		c.isolate(2)
		expected := c.increment(makeKey(0))
		valid := c.captureChunk(firstRegionID, 2)
		for _, corrupt := range []func(*protocol.SnapshotChunk){
			func(chunk *protocol.SnapshotChunk) { chunk.Records = chunk.Records[:len(chunk.Records)-3] },
			func(chunk *protocol.SnapshotChunk) {
				chunk.Records = snapshot.AppendRecord(nil, 0, append([]byte{counterPrefix}, makeKey(1)...), nil)
			},
			func(chunk *protocol.SnapshotChunk) { chunk.Header.ToReplicaId++ },
			func(chunk *protocol.SnapshotChunk) { chunk.Header.State = nil },
			func(chunk *protocol.SnapshotChunk) { chunk.Header = nil },
		} {
			chunk := valid.CloneVT()
			corrupt(chunk)
			require.Error(t, c.deliverChunk(2, chunk))
		}
		c.network.Heal()
		require.Equal(t, expected, c.read(2, makeKey(0)))
		require.Zero(t, c.sumMetric(selectSnapshots))
	})
}

func TestAcknowledgedWritesSurvivePowerLossOfAllNodes(t *testing.T) {
	runWithShortLog(t, func(t *testing.T, c *testCluster) {
		c.splitEvenly(2)
		c.move(makeKey(1), 2, 3)
		for range 3 {
			expected := []counter{c.overflowLog(makeKey(0)), c.overflowLog(makeKey(1))}
			for i := range c.nodes {
				c.crash(i)
			}
			for i := range c.nodes {
				c.start(i)
			}
			require.Equal(t, expected, []counter{c.read(2, makeKey(0)), c.read(3, makeKey(1))})
		}
	})
}

// copyDiskAtEachSyncOfInstallation makes node 2 install a snapshot from files.
func (c *testCluster) copyDiskAtEachSyncOfInstallation() []*vfs.MemFS {
	c.writeLargeRegion()
	c.crash(2)
	c.writeLargeRegion()
	c.start(2)
	node, disk := c.nodes[2], c.nodes[2].disk
	var crashedDisks workQueue[*vfs.MemFS]
	node.beforeSync.Store(new(func() { crashedDisks.push(disk.CrashClone(vfs.CrashCloneCfg{})) }))
	c.waitUntil("the snapshot is installed", func() bool { return c.sumMetric(selectSnapshots) > 0 })
	node.beforeSync.Store(nil)
	return crashedDisks.takeAll()
}

func TestInstallationSurvivesCrashAtEveryStep(t *testing.T) {
	runWithShortLog(t, func(t *testing.T, c *testCluster) {
		node, hasResumed := c.nodes[2], false
		for _, crashedDisk := range c.copyDiskAtEachSyncOfInstallation() {
			c.crash(2)
			node.disk = crashedDisk
			isPending := hasPendingIngestion(t, crashedDisk)
			c.start(2)
			if hasResumed = hasResumed || isPending; isPending {
				value, err := getCounter(node.config.Engine.DB, makeKey(0))
				require.NoError(t, err)
				require.EqualValues(t, 2, value.count, "Open completes the ingestion")
			}
			c.requireLargeRegion(2, 2)
		}
		require.True(t, hasResumed)
	})
}

func hasPendingIngestion(t *testing.T, disk *vfs.MemFS) bool {
	db, err := pebble.Open("engine", &pebble.Options{FS: disk, ReadOnly: true, Logger: storage.Logger{Destination: discardLogger()}})
	require.NoError(t, err)
	pending := &protocol.PendingIngestion{}
	_, err = storage.ReadRecord(db, []byte{layout.HostPrefix, layout.IngestionTag}, pending)
	require.NoError(t, err)
	require.NoError(t, db.Close())
	return len(pending.FileNames) > 0
}

func TestLogIsRetainedDuringRateLimitedSnapshot(t *testing.T) {
	options := clusterOptions{4, 3, func(config *Config) { config.SnapshotRate = snapshot.ChunkSize }}
	runCluster(t, options, func(t *testing.T, c *testCluster) {
		c.writeLargeRegion()
		start, moved := time.Now(), make(chan struct{})
		go func() {
			c.move(makeKey(0), 2, 3)
			close(moved)
		}()
		var expected counter
		for isMoving := true; isMoving; {
			expected = c.incrementWithPadding(makeKey(largeKeyCount), 1000)
			select {
			case <-moved:
				isMoving = false
			default:
			}
		}
		require.GreaterOrEqual(t, time.Since(start), 2*time.Second, "3 MiB at 1 MiB/s, with a burst of 1 MiB")
		require.Equal(t, 1, c.sumMetric(selectSnapshots))
		require.Equal(t, expected, c.read(3, makeKey(largeKeyCount)))
		c.requireLargeRegion(3, 1)
	})
}

func TestMoveWaitsForLearnerThatHasCaughtUp(t *testing.T) {
	const delay = 3 * time.Second
	options := clusterOptions{4, 3, func(config *Config) {
		config.AwaitLearner = func(context.Context, keys.Span) { time.Sleep(delay) }
	}}
	runCluster(t, options, func(t *testing.T, c *testCluster) {
		c.writeLargeRegion()
		start := time.Now()
		c.move(makeKey(0), 2, 3)
		require.GreaterOrEqual(t, time.Since(start), delay)
		require.Equal(t, 1, c.sumMetric(selectSnapshots))
	})
}

func TestInterruptedSnapshotIsSentAgain(t *testing.T) {
	options := clusterOptions{3, 3, func(config *Config) { config.SnapshotRate, config.MaxLogSize = snapshot.ChunkSize, 256 }}
	runCluster(t, options, func(t *testing.T, c *testCluster) {
		c.crash(2)
		c.writeLargeRegion()
		c.start(2)
		time.Sleep(1500 * time.Millisecond)
		require.Zero(t, c.sumMetric(selectSnapshots))
		c.network.Reset("node2")
		c.crash(0)
		time.Sleep(3 * snapshotSessionTicks * tickInterval)
		c.requireLargeRegion(2, 1)
	})
}

func TestLogIsSpilledForLaggingReplicaAndThenDeleted(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		countKeys := func(index int, prefix []byte) (count int) {
			require.NoError(t, storage.ScanSpan(c.nodes[index].config.Engine.DB, keys.PrefixSpan(prefix), func(_, _ []byte) error {
				count++
				return nil
			}))
			return count
		}
		journalPrefix, spilledPrefix := []byte{layout.HostPrefix, layout.JournalTag}, layout.MakeRecordKey(firstRegionID, layout.LogEntrySuffix)
		c.writeLargeRegion()
		c.waitUntilIdle()
		c.crash(2)
		c.writeLargeRegion()
		time.Sleep(3 * checkpointInterval)
		require.Zero(t, countKeys(1, journalPrefix))
		require.GreaterOrEqual(t, countKeys(1, spilledPrefix), largeKeyCount)

		c.restart(0)
		c.restart(1)
		c.start(2)
		c.requireLargeRegion(2, 2)
		require.Zero(t, c.sumMetric(selectSnapshots))
		time.Sleep(3 * checkpointInterval)
		for index := range 3 {
			require.Zero(t, countKeys(index, journalPrefix)+countKeys(index, spilledPrefix))
		}
	})
}

func TestMachineStateSurvivesRestartAndTravelsInSnapshot(t *testing.T) {
	runWithShortLog(t, func(t *testing.T, c *testCluster) {
		key := makeKey(5)
		c.crash(2)
		c.overflowLog(key)
		time.Sleep(time.Second)
		c.start(2)
		c.waitUntil("the snapshot is installed", func() bool { return c.sumMetric(selectSnapshots) > 0 })
		c.restart(1)
		for _, nodeIndex := range []int{1, 2} {
			require.EqualValues(t, key, c.getHost(nodeIndex).GetReplica(firstRegionID).Machine().(*counterMachine).loadedState)
		}
	})
}
