package simulation

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/routing"
	"tessel/internal/testcluster"
	"tessel/internal/workload/history"
)

const (
	failoverCount = 4
	// failoverHoldTime exceeds the bounds, so that a client that waits for the healing fails the test.
	failoverHoldTime = 3500 * time.Millisecond
	// failoverSettleTime lets the waits that began during a fault end before the next one.
	failoverSettleTime = time.Second
	zoneCount          = 3

	nodeFailoverBound = 1500 * time.Millisecond
	// partitionBound applies to the partition of a zone.
	partitionBound = 3 * time.Second
)

// failover is a fault that leaves every region a majority.
type failover struct {
	// inject returns the function that ends the fault.
	inject func(*simulation) (heal func())
	// bound is the longest that a client may wait for an answer.
	bound time.Duration
}

func newFailovers() map[string]failover {
	failovers := map[string]failover{"isolate-zone": {(*simulation).isolateZone, partitionBound}}
	targets := map[string]func(*simulation) string{
		"store":       func(s *simulation) string { return drawItem(s.random, s.ListNames("store")...) },
		"meta-leader": func(s *simulation) string { return s.GetMetaLeaderName() },
	}
	nodeFaults := map[string]func(*simulation, string) func(){
		"crash": func(s *simulation, name string) func() {
			s.Crash(name)
			return func() { s.Restart(name) }
		},
		"power-off": func(s *simulation, name string) func() {
			s.Pause(name)
			return func() { s.Crash(name); s.Network.Heal(); s.Restart(name) }
		},
		"stop": func(s *simulation, name string) func() {
			s.Stop(name)
			return func() { s.Restart(name) }
		},
		"pause": func(s *simulation, name string) func() {
			s.Pause(name)
			return func() { s.Network.Heal(); s.Resume(name) }
		},
		"isolate": func(s *simulation, name string) func() {
			s.Isolate(name)
			return s.Network.Heal
		},
		"stall-disk": func(s *simulation, name string) func() {
			s.StallDisk(name)
			return func() { s.Resume(name) }
		},
		"empty-disk": func(s *simulation, name string) func() {
			s.Crash(name)
			s.ReplaceDisk(name, nil)
			s.Restart(name)
			return func() {}
		},
		"partial-partition": (*simulation).separateFromSomeNodes,
	}
	for targetName, drawTarget := range targets {
		for faultName, inject := range nodeFaults {
			failovers[faultName+"-"+targetName] = failover{bound: nodeFailoverBound, inject: func(s *simulation) func() {
				name := drawTarget(s)
				s.logf("%s %s", faultName, name)
				return inject(s, name)
			}}
		}
	}
	return failovers
}

func (s *simulation) separateFromSomeNodes(name string) (heal func()) {
	others := slices.DeleteFunc(s.listNodes(), func(other string) bool { return other == name })
	s.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	others = others[:1+s.random.IntN(len(others)/2)]
	s.logf("partition %s from %v", name, others)
	s.Network.Partition([]string{name}, others)
	return s.Network.Heal
}

// isolateZone cuts off one meta node and a third of the stores. Replicas that have left their zone
// during an earlier fault must return first.
func (s *simulation) isolateZone() (heal func()) {
	s.WaitUntil("each region has a voter in each zone", func() bool {
		return !slices.ContainsFunc(s.ListRegions(), func(region *routing.Region) bool {
			zones := map[string]bool{}
			for _, id := range region.Voters {
				zones[s.Meta.FindStore(id).GetZone()] = true
			}
			return len(zones) < zoneCount
		})
	})
	zone := s.random.IntN(zoneCount)
	inside := []string{s.ListNames("meta")[zone]}
	for stores, i := s.ListNames("store"), zone; i < len(stores); i += zoneCount {
		inside = append(inside, stores[i])
	}
	s.logf("partition %v from the other nodes", inside)
	s.Network.Partition(inside, slices.DeleteFunc(append(s.listNodes(), "client"), func(name string) bool { return slices.Contains(inside, name) }))
	return s.Network.Heal
}

var failoverNames = flag.String("failovers", strings.Join(slices.Sorted(maps.Keys(newFailovers())), ","), "faults of TestFailover to draw from")

// longestStall keeps the longest wait of any client.
type longestStall struct {
	mutex sync.Mutex
	stall history.Stall
}

func (l *longestStall) add(stall history.Stall) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if stall.Duration > l.stall.Duration {
		l.stall = stall
	}
}

func (l *longestStall) take() (stall history.Stall) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stall, l.stall = l.stall, history.Stall{}
	return stall
}

// TestFailover bounds the longest wait of any client, from a fault until after its healing. The times are
// virtual: they show timeouts and round trips, and do not depend on the machine.
func TestFailover(t *testing.T) {
	stalls := map[string][]time.Duration{}
	for _, seedStalls := range collectSeedResults(t, *firstSeed, max(*seedCount/8, 1), runFailovers) {
		for name, durations := range seedStalls {
			stalls[name] = append(stalls[name], durations...)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(stalls)) {
		sorted := slices.Sorted(slices.Values(stalls[name]))
		count := len(sorted)
		t.Logf("%-30s count %4d, median %s, p99 %s, maximum %s", name, count, sorted[count/2], sorted[count*99/100], sorted[count-1])
	}
}

// runFailovers returns the longest wait during each fault, by the fault's name.
func runFailovers(t *testing.T, seed uint64) map[string][]time.Duration {
	stalls := map[string][]time.Duration{}
	random := rand.New(rand.NewPCG(seed, 0))
	s := startSimulation(t, seed, random, testcluster.Options{StoreCount: drawItem(random, 3, 6, 6, 9), ZoneCount: zoneCount, GatewayCount: 2})
	s.setMeanDelay(drawItem(random, 200*time.Microsecond, time.Millisecond))
	failovers := newFailovers()
	var longest longestStall
	report := s.runUnderLoad(longest.add, func() {
		for range failoverCount {
			s.waitForFullReplication()
			time.Sleep(drawDuration(random, time.Second))
			name := drawItem(random, strings.Split(*failoverNames, ",")...)
			require.Contains(t, failovers, name)
			heal := failovers[name].inject(s)
			time.Sleep(failoverHoldTime)
			s.logf("heal")
			heal()
			s.waitForFullReplication()
			time.Sleep(failoverSettleTime)
			stall := longest.take()
			stalls[name] = append(stalls[name], stall.Duration.Round(time.Millisecond))
			assert.LessOrEqual(t, stall.Duration, failovers[name].bound, "%s stalled a client: %+v", name, stall)
		}
	})
	for code := range report.ErrorCounts {
		// The writers lock rows in random order, so some of them deadlock.
		assert.Contains(t, []string{"40001", "40P01", "23505", "23514", "22003"}, code, "a statement failed for a reason other than a conflict")
	}
	return stalls
}
