package simulation

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/clustererror"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// delays draws the latency of each write to the network. One in a hundred takes 30 times as long.
type delays struct {
	mean time.Duration

	mutex  sync.Mutex
	random *rand.Rand
	// slowHost, if not empty, receives everything up to slowDelay later.
	slowHost string
}

const slowDelay = 400 * time.Millisecond

func newDelays(seed uint64, mean time.Duration) *delays {
	return &delays{mean: mean, random: rand.New(rand.NewPCG(seed, 100))}
}

func (d *delays) draw(_, destination string) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delay := time.Duration(d.random.ExpFloat64() * float64(d.mean))
	if d.random.IntN(100) == 0 {
		delay *= 30
	}
	if destination == d.slowHost {
		delay += drawDuration(d.random, slowDelay)
	}
	return delay
}

func (d *delays) setSlowHost(name string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.slowHost = name
}

var faults = map[string]func(*simulation){
	"crash": (*simulation).crashNode, "crash-gateway": (*simulation).crashGateway, "crash-several": (*simulation).crashSeveralNodes,
	"isolate": (*simulation).isolateNode, "split": (*simulation).splitNetwork, "block": (*simulation).blockRandomLinks,
	"reset": (*simulation).resetConnections, "slow": (*simulation).slowNode, "disk": (*simulation).replaceDisk,
	"rollback": (*simulation).rollBackDiskBriefly, "rollback-unnoticed": (*simulation).rollBackDiskUnnoticed,
	"pause": (*simulation).pauseNode, "stall": (*simulation).stallDisk, "messages": (*simulation).injectMessageFaults,
	"restart": (*simulation).restartGracefully, "drain": (*simulation).drainStore, "crash-in-outage": (*simulation).crashDuringOutage,
}

var faultNames = flag.String("faults", "crash,crash,crash-gateway,crash-several,isolate,pause,stall,split,block,reset,slow,messages,disk,rollback,rollback-unnoticed,restart,drain,crash-in-outage",
	"faults to draw from; a repeated name is drawn more often")

// injectFault injects one fault and ends it. The cluster may still be recovering when it returns.
func (s *simulation) injectFault() {
	name := drawItem(s.random, strings.Split(*faultNames, ",")...)
	require.Contains(s.t, faults, name)
	faults[name](s)
}

func (s *simulation) logf(format string, arguments ...any) {
	s.t.Helper()
	s.t.Logf(time.Now().Format("15:04:05.000 ")+format, arguments...)
}

// waitDuringFault waits for a time that is often too short for a failover, and sometimes outlasts most timeouts.
func (s *simulation) waitDuringFault() {
	time.Sleep(drawDuration(s.random, drawItem(s.random, 300*time.Millisecond, 2*time.Second, 2*time.Second, 7*time.Second)))
}

func (s *simulation) listNodes() []string {
	return slices.Concat(s.ListNames("meta"), s.ListNames("store"), s.ListNames("gateway"))
}

// drawServer returns a node with a disk: mostly a store, and the meta leader more often than its followers.
func (s *simulation) drawServer() string {
	store, meta := drawItem(s.random, s.ListNames("store")...), drawItem(s.random, s.ListNames("meta")...)
	return drawItem(s.random, store, store, store, meta, cmp.Or(s.GetMetaLeaderName(), meta))
}

func (s *simulation) drawSubset() []string {
	return slices.DeleteFunc(s.listNodes(), func(string) bool { return s.random.IntN(2) == 0 })
}

func (s *simulation) crashAndRestart(names ...string) {
	s.logf("crash %v", names)
	for _, name := range names {
		drawItem(s.random, s.CrashPartially, s.Kill)(name, vfs.CrashCloneCfg{UnsyncedDataPercent: drawItem(s.random, 0, 50, 100), RNG: rand.New(rand.NewPCG(s.random.Uint64(), 0))})
	}
	s.waitDuringFault()
	s.logf("restart %v", names)
	for _, name := range names {
		s.Restart(name)
	}
}

func (s *simulation) crashNode() { s.crashAndRestart(s.drawServer()) }

func (s *simulation) crashSeveralNodes() {
	s.crashAndRestart(drawItem(s.random, s.drawSubset(), s.listNodes())...)
}

// crashDuringOutage crashes nodes whose logs have outlived the journal, because another replica is down.
func (s *simulation) crashDuringOutage() {
	down := s.drawServer()
	s.logf("crash %s", down)
	s.Crash(down)
	time.Sleep(2*time.Second + drawDuration(s.random, 3*time.Second))
	s.crashAndRestart(slices.DeleteFunc(s.drawSubset(), func(name string) bool { return name == down })...)
	time.Sleep(drawDuration(s.random, time.Second))
	s.logf("restart %s", down)
	s.Restart(down)
}

// crashGateway first cuts the gateway off from one store, so that its commits stop at different steps.
func (s *simulation) crashGateway() {
	gateway := drawItem(s.random, s.ListNames("gateway")...)
	s.Network.Block(gateway, drawItem(s.random, s.ListNames("store")...))
	time.Sleep(drawDuration(s.random, 300*time.Millisecond))
	s.crashAndRestart(gateway)
	s.Network.Heal()
}

func (s *simulation) restartGracefully() {
	name := drawItem(s.random, s.drawServer(), s.drawServer(), drawItem(s.random, s.ListNames("gateway")...))
	s.logf("stop %s gracefully", name)
	s.Stop(name)
	s.waitDuringFault()
	s.logf("restart %s", name)
	s.Restart(name)
}

// setStoreMode returns whether meta has accepted the mode.
func (s *simulation) setStoreMode(name string, mode protocol.StoreMode) (isAccepted bool) {
	s.WaitUntil("meta decides on the mode of "+name, func() bool {
		err := s.Meta.SetStoreMode(s.t.Context(), name, mode)
		s.logf("set %s to %s: %v", name, mode, err)
		isAccepted = err == nil
		return isAccepted || clustererror.HasType[*metaclient.ChangeError](err)
	})
	return isAccepted
}

// drainStore drains or decommissions a store, injects another fault meanwhile, and resumes the store.
func (s *simulation) drainStore() {
	name := drawItem(s.random, s.ListNames("store")...)
	if s.setStoreMode(name, drawItem(s.random, protocol.StoreMode_STORE_MODE_DRAIN, protocol.StoreMode_STORE_MODE_DECOMMISSION)) {
		time.Sleep(drawDuration(s.random, time.Second))
		drawItem(s.random, s.crashNode, s.isolateNode, s.pauseNode, s.waitDuringFault)()
		s.WaitUntil(name+" is resumed", func() bool { return s.setStoreMode(name, protocol.StoreMode_STORE_MODE_ACTIVE) })
	}
}

func (s *simulation) waitAndHeal() {
	s.waitDuringFault()
	s.logf("heal")
	s.Network.Heal()
}

func (s *simulation) isolateNode() {
	name := drawItem(s.random, s.drawServer(), s.drawServer(), drawItem(s.random, s.ListNames("gateway")...))
	s.logf("isolate %s", name)
	s.Isolate(name)
	s.waitAndHeal()
}

// pauseNode sometimes lets the node receive its requests before it ticks again.
func (s *simulation) pauseNode() {
	name := s.drawServer()
	s.logf("pause %s", name)
	s.Pause(name)
	s.waitAndHeal()
	time.Sleep(drawItem(s.random, 0, 50*time.Millisecond))
	s.Resume(name)
}

func (s *simulation) stallDisk() {
	name := s.drawServer()
	s.logf("stall the disk of %s", name)
	s.StallDisk(name)
	s.waitDuringFault()
	if s.random.IntN(4) == 0 {
		s.crashAndRestart(name)
	}
	s.logf("resume %s", name)
	s.Resume(name)
}

// injectMessageFaults affects far more messages than the seed's constant share.
func (s *simulation) injectMessageFaults() {
	s.logf("reorder, duplicate and drop messages")
	s.messages.setPercent(30)
	s.waitDuringFault()
	s.messages.setPercent(s.messageFaultPercent)
}

func (s *simulation) splitNetwork() {
	left := s.drawSubset()
	s.logf("partition %v from the other nodes", left)
	s.Network.Partition(left, slices.DeleteFunc(s.listNodes(), func(name string) bool { return slices.Contains(left, name) }))
	s.waitAndHeal()
}

// blockRandomLinks makes a partial, one-way partition around one node.
func (s *simulation) blockRandomLinks() {
	name := s.drawServer()
	for _, other := range s.drawSubset() {
		source, destination := name, other
		if s.random.IntN(2) == 0 {
			source, destination = other, name
		}
		s.logf("block %s to %s", source, destination)
		s.Network.Block(source, destination)
	}
	s.waitAndHeal()
}

func (s *simulation) resetConnections() {
	for range 20 {
		name := drawItem(s.random, s.listNodes()...)
		s.logf("reset the connections of %s", name)
		s.Network.Reset(name)
		time.Sleep(drawDuration(s.random, 100*time.Millisecond))
	}
}

func (s *simulation) slowNode() {
	name := s.drawServer()
	s.logf("delay the messages to %s", name)
	s.delays.setSlowHost(name)
	s.waitDuringFault()
	s.delays.setSlowHost("")
}

// replaceDisk restarts a node on an empty or an old disk. The promises need a majority of each
// region's replicas, so no other replica may be missing before or lost until the repair.
func (s *simulation) replaceDisk() {
	s.waitForFullReplication()
	name := s.drawServer()
	var disk *vfs.MemFS
	if s.random.IntN(3) > 0 {
		disk = s.CopyDisk(name)
		s.waitDuringFault()
	}
	s.logf("replace the disk of %s; empty: %t", name, disk == nil)
	s.Crash(name)
	s.ReplaceDisk(name, disk)
	s.Restart(name)
	s.waitForRepair(name)
}

// waitForRepair gives a node with an old disk the time to catch up, or to register under a new ID.
func (s *simulation) waitForRepair(name string) {
	time.Sleep(2 * time.Second)
	s.abandonIfAwaited(name)
	s.waitForFullReplication()
}

// rollBackDiskBriefly loses so few synced writes that the disk counter may not show it.
func (s *simulation) rollBackDiskBriefly() {
	s.rollBackDisk(func(name, lagging string) *vfs.MemFS {
		disk := s.CopyDisk(name)
		s.Isolate(lagging)
		time.Sleep(drawDuration(s.random, 300*time.Millisecond))
		return disk
	}, s.waitDuringFault)
}

// rollBackDiskUnnoticed loses seconds of writes, during which the node cannot raise its disk counter. The copy
// may have a fence against the lagging node, and the outage exceeds the timeouts of all elections.
func (s *simulation) rollBackDiskUnnoticed() {
	s.rollBackDisk(func(name, lagging string) *vfs.MemFS {
		s.Isolate(lagging)
		s.waitDuringFault()
		s.Network.Partition([]string{name}, slices.DeleteFunc(s.ListNames("meta"), func(other string) bool { return other == name }))
		disk := s.CopyDisk(name)
		s.waitDuringFault()
		return disk
	}, func() { time.Sleep(12 * time.Second) })
}

// rollBackDisk restarts a node on the copy that copyDisk returns. One other node has missed the later writes, and
// another, which may be the only one that has them, is unreachable during waitDuringOutage.
func (s *simulation) rollBackDisk(copyDisk func(name, lagging string) *vfs.MemFS, waitDuringOutage func()) {
	s.waitForFullReplication()
	names := s.ListNames(drawItem(s.random, "store", "store", "store", "meta"))
	s.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	name, lagging, current := names[0], names[1], names[2]
	s.logf("roll back the disk of %s, while %s lags and then %s is isolated", name, lagging, current)
	disk := copyDisk(name, lagging)
	drawItem(s.random, s.CrashPartially, s.Kill)(name, vfs.CrashCloneCfg{})
	s.ReplaceDisk(name, disk)
	s.Network.Reset(lagging)
	s.Network.Heal()
	s.Isolate(current)
	s.Restart(name)
	waitDuringOutage()
	s.logf("heal")
	s.Network.Heal()
	s.waitForRepair(name)
}

// waitForFullReplication waits until every node is live under one ID, and every region has a leader and three live voters.
func (s *simulation) waitForFullReplication() {
	s.t.Helper()
	s.WaitUntil("every node and replica is live", func() bool {
		status, err := s.Meta.GetClusterStatus(s.t.Context())
		require.NoError(s.t, err)
		liveNodes := map[protocol.NodeID]bool{}
		for _, node := range status.Nodes {
			if node.Node.Role != protocol.NodeRole_NODE_ROLE_GATEWAY {
				if !node.Node.IsLive {
					return false
				}
				liveNodes[node.Node.ID()] = true
			}
		}
		return len(liveNodes) == len(s.listNodes())-len(s.ListNames("gateway")) && !slices.ContainsFunc(s.ListRegions(), func(region *routing.Region) bool {
			return region.Leader == 0 || len(region.Voters) < 3 || slices.ContainsFunc(region.Voters, func(id protocol.NodeID) bool { return !liveNodes[id] })
		})
	})
}
