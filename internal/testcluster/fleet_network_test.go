package testcluster_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	linkDelay = time.Millisecond
	// packetCost is what a one-core machine spends on sending or receiving a packet: 9,000 round trips a second.
	// Meta nodes and gateways are largeMachineSpeedup times as fast.
	packetCost, largeMachineSpeedup = 55 * time.Microsecond, 4
	// The first packets between two machines that were silent for linkExpiryTime take up to maxLinkSetupTime.
	linkExpiryTime, maxLinkSetupTime = 30 * time.Second, 2 * time.Second
)

// hostPair is sorted.
type hostPair [2]string

func newHostPair(a, b string) hostPair { return hostPair{min(a, b), max(a, b)} }

type machineLink struct{ readyTime, lastUseTime time.Time }

// fleetNetwork delays packets as a network of small machines and tunnels does, and counts them. A write is one packet.
type fleetNetwork struct {
	machineCount int

	mutex sync.Mutex
	// busyTimes has the time until which each machine works off its packets.
	busyTimes map[string]time.Time
	// stallEndTimes has the time until which each machine neither sends nor receives.
	stallEndTimes map[string]time.Time
	links         map[hostPair]*machineLink
	areLinksSetUp bool
	// packetCounts is keyed by nodes, as is connectionCounts, which counts the open ones.
	packetCounts, connectionCounts map[hostPair]int
}

func newFleetNetwork(machineCount int) *fleetNetwork {
	return &fleetNetwork{
		machineCount: machineCount, busyTimes: map[string]time.Time{}, stallEndTimes: map[string]time.Time{}, links: map[hostPair]*machineLink{},
		packetCounts: map[hostPair]int{}, connectionCounts: map[hostPair]int{},
	}
}

func isStore(host string) bool { return strings.HasPrefix(host, "store-") }

// getMachine follows Options.MachineCount.
func (n *fleetNetwork) getMachine(host string) string {
	suffix, isStore := strings.CutPrefix(host, "store-")
	if number, err := strconv.Atoi(suffix); isStore && err == nil {
		return fmt.Sprint("machine-", (number-1)%n.machineCount+1)
	}
	return host
}

func (n *fleetNetwork) getDelay(source, destination string) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.packetCounts[newHostPair(source, destination)]++
	now, machines := time.Now(), newHostPair(n.getMachine(source), n.getMachine(destination))
	link := n.links[machines]
	if link == nil || now.Sub(link.lastUseTime) > linkExpiryTime {
		link = &machineLink{readyTime: now.Add(rand.N(maxLinkSetupTime))}
		n.links[machines] = link
	}
	link.lastUseTime = now
	if n.areLinksSetUp {
		link.readyTime = now
	}
	delay := link.readyTime.Sub(now)
	for _, host := range []string{source, destination} {
		machine, cost := n.getMachine(host), packetCost
		if !isStore(host) {
			cost /= largeMachineSpeedup
		}
		queueTime := max(n.busyTimes[machine].Sub(now), 0) + cost
		n.busyTimes[machine], delay = now.Add(queueTime), max(delay, queueTime, n.stallEndTimes[machine].Sub(now))
	}
	return delay + linkDelay
}

// stall holds back the packets of a machine or a gateway for duration, and returns when that has passed.
func (n *fleetNetwork) stall(machine string, duration time.Duration) {
	n.mutex.Lock()
	n.stallEndTimes[machine] = time.Now().Add(duration)
	n.mutex.Unlock()
	time.Sleep(duration)
}

// setUpLinks ends the setup of all links, as continuous traffic between all machines would.
func (n *fleetNetwork) setUpLinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.areLinksSetUp = true
}

type countedConn struct {
	net.Conn
	uncount func()
}

func (c countedConn) Close() error {
	c.uncount()
	return c.Conn.Close()
}

func (n *fleetNetwork) wrapDialed(conn net.Conn) net.Conn {
	getHost := func(address net.Addr) string { return strings.TrimSuffix(address.String(), ":0") }
	addCount := func(count int) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.connectionCounts[newHostPair(getHost(conn.LocalAddr()), getHost(conn.RemoteAddr()))] += count
	}
	addCount(1)
	return countedConn{Conn: conn, uncount: sync.OnceFunc(func() { addCount(-1) })}
}

// traffic holds a count for each node and each of its peers.
type traffic map[string]map[string]int

func newTraffic(counts map[hostPair]int) traffic {
	created := traffic{}
	for pair, count := range counts {
		for i := 0; i < len(pair) && count > 0; i++ {
			if created[pair[i]] == nil {
				created[pair[i]] = map[string]int{}
			}
			created[pair[i]][pair[1-i]] = count
		}
	}
	return created
}

// takeTraffic returns the packets since its last call, and the open connections.
func (n *fleetNetwork) takeTraffic() (packets, connections traffic) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	defer clear(n.packetCounts)
	return newTraffic(n.packetCounts), newTraffic(n.connectionCounts)
}

// findMaximums returns the highest total count and number of peers among the nodes of role, with peers of peerRole.
func (t traffic) findMaximums(role, peerRole string) (maxCount, maxPeerCount int) {
	for host, counts := range t {
		total, peerCount := 0, 0
		for peer, count := range counts {
			if strings.HasPrefix(host, role) && strings.HasPrefix(peer, peerRole) {
				total, peerCount = total+count, peerCount+1
			}
		}
		maxCount, maxPeerCount = max(maxCount, total), max(maxPeerCount, peerCount)
	}
	return maxCount, maxPeerCount
}
