package replication

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

var (
	firstSeed = flag.Uint64("first_seed", 1, "first seed of the random tests")
	seedCount = flag.Uint64("seed_count", 4, "number of seeds of the random tests")
)

const (
	randomNodeCount = 5
	randomKeyCount  = 12
)

// keyHistory is what clients have observed of one counter.
type keyHistory struct {
	mutex sync.Mutex
	// commitTimestamps holds those of the increments that were observed, by resulting count.
	commitTimestamps map[uint64]protocol.Timestamp
	acknowledged     map[uint64]bool
	maxObserved      uint64
	// maxPossible counts the increments that were proposed and not rejected.
	maxPossible uint64
	// maxReadTS holds the highest timestamp of a read, by the count that it returned.
	maxReadTS map[uint64]protocol.Timestamp
}

type randomRun struct {
	*testCluster
	histories [randomKeyCount]keyHistory
}

// runSeeds runs test for seedFactor times the requested number of seeds. A seed fixes the actions, but
// not the interleaving of goroutines.
func runSeeds(t *testing.T, seedFactor uint64, test func(c *randomRun, seed uint64)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount*seedFactor; seed++ {
		t.Run(fmt.Sprintf("first_seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			// A small log makes most lagging replicas need a snapshot.
			options := clusterOptions{randomNodeCount, 3, func(config *Config) { config.MaxLogSize = 256 << (seed % 3 * 5) }}
			runCluster(t, options, func(t *testing.T, c *testCluster) { test(&randomRun{testCluster: c}, seed) })
		})
	}
}

// TestRandomFaults runs increments and reads during splits, merges, moves, crashes and partitions.
func TestRandomFaults(t *testing.T) {
	runSeeds(t, 1, func(c *randomRun, seed uint64) {
		c.runActors(seed, 30*time.Second, actor{c.injectFault, 3 * time.Second})
		c.checkConvergence()
	})
}

// TestRandomLossOfNode checks that every region stays available when a node and its messages in flight
// are lost for good, at any step of a split, a merge or a move.
func TestRandomLossOfNode(t *testing.T) {
	runSeeds(t, 4, func(c *randomRun, seed uint64) {
		c.splitEvenly(randomKeyCount)
		lost := int(seed % 2)
		// Each peer receives a different prefix of the node's last messages.
		random := rand.New(rand.NewPCG(seed, seed))
		for _, node := range c.nodes {
			time.AfterFunc(time.Duration(700+random.IntN(120))*time.Millisecond, func() { c.network.Block(c.nodes[lost].name, node.name) })
		}
		c.runActors(seed, time.Second, slices.Repeat([]actor{{c.changeRandomRegion, 10 * time.Millisecond}}, 12)...)
		c.crash(lost)
		for number := range randomKeyCount {
			c.waitUntil(fmt.Sprintf("key %d accepts a write", number), func() bool {
				index, _ := c.waitForLeader(makeKey(number))
				_, err := c.tryIncrement(index, makeKey(number), 0)
				return err == nil
			})
		}
	})
}

// TestRandomRollbacks restarts one node at a time on a disk that has lost its last synced writes,
// while another node lags behind it.
func TestRandomRollbacks(t *testing.T) {
	runSeeds(t, 1, func(c *randomRun, seed uint64) {
		c.splitEvenly(randomKeyCount / 2)
		changers := slices.Repeat([]actor{{c.changeRandomRegion, 10 * time.Millisecond}}, 6)
		c.runActors(seed, 6*time.Second, append(changers, actor{c.rollBackDisk, 100 * time.Millisecond})...)
		c.checkConvergence()
	})
}

func (c *randomRun) rollBackDisk(random *rand.Rand) {
	index, lagging := random.IntN(randomNodeCount), random.IntN(randomNodeCount)
	oldDisk := c.nodes[index].disk.CrashClone(vfs.CrashCloneCfg{})
	c.network.Block(c.nodes[index].name, c.nodes[lagging].name)
	time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
	c.crash(index)
	c.network.Reset(c.nodes[index].name)
	c.network.Heal()
	c.nodes[index].disk = oldDisk
	c.start(index)
	time.Sleep(2 * time.Second) // The node catches up, so that no region has two faulty replicas.
}

// actor is an action that is repeated at random intervals.
type actor struct {
	act         func(*rand.Rand)
	maxInterval time.Duration
}

// runActors runs writers, readers, region changes and extraActors.
func (c *randomRun) runActors(seed uint64, duration time.Duration, extraActors ...actor) {
	for i := range c.histories {
		c.histories[i].commitTimestamps = make(map[uint64]protocol.Timestamp)
		c.histories[i].acknowledged = make(map[uint64]bool)
		c.histories[i].maxReadTS = make(map[uint64]protocol.Timestamp)
	}
	delays := rand.New(rand.NewPCG(seed, 0))
	c.network.SetDelay(func(string, string) time.Duration {
		if delays.IntN(32) == 0 {
			return time.Duration(delays.IntN(80)) * time.Millisecond
		}
		return time.Duration(1+delays.IntN(6)) * time.Millisecond
	})
	deadline := time.Now().Add(duration)
	var actors sync.WaitGroup
	for i, actor := range slices.Concat(
		slices.Repeat([]actor{{c.writeRandomKey, 40 * time.Millisecond}, {c.readRandomKey, 20 * time.Millisecond}}, 3),
		slices.Repeat([]actor{{c.changeRandomRegion, 100 * time.Millisecond}}, 2),
		[]actor{{c.removeStaleReplicas, 500 * time.Millisecond}}, extraActors,
	) {
		random := rand.New(rand.NewPCG(seed, uint64(i+1)))
		actors.Go(func() {
			for time.Now().Before(deadline) {
				time.Sleep(time.Duration(random.Int64N(int64(actor.maxInterval))))
				actor.act(random)
			}
		})
	}
	actors.Wait()
}

func (c *randomRun) writeRandomKey(random *rand.Rand) {
	number := random.IntN(randomKeyCount)
	index, _ := c.findLeader(makeKey(number))
	if index < 0 || random.IntN(8) == 0 {
		index = random.IntN(randomNodeCount)
	}
	history := &c.histories[number]
	history.mutex.Lock()
	history.maxPossible++
	history.mutex.Unlock()
	value, err := c.tryIncrement(index, makeKey(number), 0)
	history.mutex.Lock()
	defer history.mutex.Unlock()
	if err == nil {
		if history.acknowledged[value.count] {
			c.t.Errorf("key %d: two increments were acknowledged with count %d", number, value.count)
		}
		history.acknowledged[value.count] = true
		history.observe(c.t, value)
	} else if !errors.Is(err, ErrOutcomeUnknown) {
		history.maxPossible--
	}
}

func (h *keyHistory) observe(t testing.TB, value counter) {
	if commitTS, isKnown := h.commitTimestamps[value.count]; isKnown && commitTS != value.commitTS {
		t.Errorf("count %d was seen with commit timestamps %d and %d", value.count, commitTS, value.commitTS)
	}
	if value.count > h.maxPossible {
		t.Errorf("count %d exceeds the %d increments that may have been applied", value.count, h.maxPossible)
	}
	h.commitTimestamps[value.count], h.maxObserved = value.commitTS, max(h.maxObserved, value.count)
}

// readRandomKey reads on several nodes at one timestamp, so that later reads may use safe_ts.
func (c *randomRun) readRandomKey(random *rand.Rand) {
	var minCounts [randomKeyCount]uint64
	for i := range c.histories {
		c.histories[i].mutex.Lock()
		minCounts[i] = c.histories[i].maxObserved
		c.histories[i].mutex.Unlock()
	}
	readTS := c.getTimestamp()
	for range 4 {
		number, index := random.IntN(randomKeyCount), random.IntN(randomNodeCount)
		options := BarrierOptions{IsDataOnly: random.IntN(2) == 0}
		value, err := c.tryReadWithOptions(index, makeKey(number), readTS, options)
		if err != nil {
			continue
		} else if value.count < minCounts[number] {
			c.t.Errorf("key %d: node %d returned count %d after %d was observed", number, index, value.count, minCounts[number])
		}
		history := &c.histories[number]
		history.mutex.Lock()
		history.observe(c.t, value)
		if !options.IsDataOnly {
			history.maxReadTS[value.count] = max(history.maxReadTS[value.count], readTS)
		}
		history.mutex.Unlock()
	}
}

// checkTimestamps checks that no read missed an increment that committed at or before its timestamp.
func (h *keyHistory) checkTimestamps(t testing.TB) {
	var maxEarlierReadTS protocol.Timestamp
	for count := uint64(1); count <= h.maxObserved; count++ {
		maxEarlierReadTS = max(maxEarlierReadTS, h.maxReadTS[count-1])
		if commitTS, isKnown := h.commitTimestamps[count]; isKnown {
			require.Greater(t, commitTS, maxEarlierReadTS, "a read missed increment %d", count)
		}
	}
}

// changeRandomRegion ignores errors, which are expected during faults.
func (c *randomRun) changeRandomRegion(random *rand.Rand) {
	key := makeKey(random.IntN(randomKeyCount))
	index, leader := c.findLeader(key)
	if index < 0 {
		return
	}
	host, region := c.getHost(index), leader.Region
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Duration(random.Int64N(int64(requestTimeout))))
	defer cancel()
	source, target := region.Replicas[random.IntN(len(region.Replicas))].Node(), c.nodes[random.IntN(randomNodeCount)].id
	switch random.IntN(6) {
	case 0:
		_, _ = c.trySplit(index, region, key)
	case 1:
		_ = host.TransferLeader(ctx, region.ID(), source)
	case 2:
		_, _ = host.MoveReplica(ctx, region.ID(), source, target)
	default:
		_, right := c.findLeader(region.EndKey)
		if right.Region == nil {
			return
		}
		for _, replica := range right.Region.Replicas {
			if region.FindReplica(replica.Node()) == nil && right.Region.FindReplica(source) == nil {
				_, _ = host.MoveReplica(ctx, region.ID(), source, replica.Node())
				return
			}
		}
		_, _ = host.Merge(ctx, region.ID(), protocol.Epoch(region.Epoch), right.Region.ID())
	}
}

// removeStaleReplicas shows one node a descriptor of another, as the routing table would.
func (c *randomRun) removeStaleReplicas(random *rand.Rand) {
	if r := c.getHost(random.IntN(randomNodeCount)).FindReplica(makeKey(random.IntN(randomKeyCount))); r != nil {
		_ = c.getHost(random.IntN(randomNodeCount)).RemoveStaleReplicas(c.t.Context(), r.Region())
	}
}

func (c *randomRun) injectFault(random *rand.Rand) {
	first, second := random.IntN(randomNodeCount), random.IntN(randomNodeCount)
	switch random.IntN(7) {
	case 0:
		c.crash(first)
	case 1:
		c.crash(first)
		c.crash(second)
	case 2:
		c.isolate(first)
	case 3:
		c.network.Block(c.nodes[first].name, c.nodes[second].name)
	case 4:
		c.network.Reset(c.nodes[first].name)
	case 5:
		c.isolate(first)
		c.crash(second)
	case 6:
		for i := range c.nodes {
			c.crash(i)
		}
	}
	time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
	if random.IntN(2) == 0 {
		c.network.Reset(c.nodes[first].name) // Messages that the partition held back are lost.
	}
	c.network.Heal()
	for i := range c.nodes {
		if !c.isUp(i) {
			c.start(i)
		}
	}
}

// checkConvergence checks that all regions accept writes, go idle, and agree on all their replicas.
func (c *randomRun) checkConvergence() {
	c.waitUntil("only current replicas are left", func() bool {
		isCurrent := true
		for number := range randomKeyCount {
			_, leader := c.waitForLeader(makeKey(number))
			for i, node := range c.nodes {
				require.NoError(c.t, c.getHost(i).RemoveStaleReplicas(c.t.Context(), leader.Region))
				r, isMember := c.getHost(i).FindReplica(makeKey(number)), leader.Region.FindReplica(node.id) != nil
				isCurrent = isCurrent && (r != nil) == isMember && (r == nil || r.Region().Epoch == leader.Region.Epoch)
			}
			isCurrent = isCurrent && !isMoving(leader.Region)
		}
		return isCurrent
	})
	c.waitUntilIdle()
	for number := range randomKeyCount {
		key, history := makeKey(number), &c.histories[number]
		history.maxPossible++
		expected := c.increment(key)
		require.Greater(c.t, expected.count, history.maxObserved)
		history.observe(c.t, expected)
		history.checkTimestamps(c.t)
		_, leader := c.waitForLeader(key)
		require.Len(c.t, leader.Region.Replicas, 3)
		for i, node := range c.nodes {
			if leader.Region.FindReplica(node.id) != nil {
				require.Equal(c.t, expected, c.read(i, key))
			} else {
				c.requireNoData(i, key)
			}
		}
	}
}

func (c *testCluster) requireNoData(index int, key keys.Key) {
	c.t.Helper()
	value, err := getCounter(c.nodes[index].config.Engine.DB, key)
	require.NoError(c.t, err)
	require.Zero(c.t, value, "node %d has data of key %x", index, key)
}
