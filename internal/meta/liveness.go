package meta

import (
	"cmp"
	"sync"
	"time"

	"tessel/internal/protocol"
)

const cpuSmoothingTime = 2 * time.Second

type heartbeat struct {
	time time.Time
	// servedDuration is the reading of livenessTracker.clock at time.
	servedDuration time.Duration
	usage          *protocol.NodeUsage
	// activity is the last sample of a store, which an earlier heartbeat may have carried.
	activity *protocol.StoreActivity
	// lag is what another store has last reported of this one, at lagTime, since this heartbeat.
	lag     *protocol.FollowerLag
	lagTime time.Time
}

// livenessTracker holds the last heartbeat of each node in this term.
type livenessTracker struct {
	startTime time.Time
	clock     *commitClock
	// inheritedSilences has the silences of the earlier terms. It is immutable.
	inheritedSilences map[protocol.NodeID]time.Duration

	mutex      sync.Mutex
	heartbeats map[protocol.NodeID]heartbeat
}

func (t *livenessTracker) record(id protocol.NodeID, usage *protocol.NodeUsage, activity *protocol.StoreActivity) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, previous := time.Now(), t.heartbeats[id]
	if usage != nil && previous.usage != nil {
		// A mean in which the earlier heartbeats count as cpuSmoothingTime. A restart resets the CPU time.
		elapsedSeconds := now.Sub(previous.time).Seconds()
		getMean := func(busySeconds, previousMean float64) float64 {
			return (busySeconds + previousMean*cpuSmoothingTime.Seconds()) / (elapsedSeconds + cpuSmoothingTime.Seconds())
		}
		usage.BusyCoreCount = getMean(max(usage.CpuSeconds-previous.usage.CpuSeconds, 0), previous.usage.BusyCoreCount)
		if idleSeconds := usage.MachineIdleSeconds - previous.usage.MachineIdleSeconds; previous.usage.MachineIdleSeconds > 0 && idleSeconds >= 0 {
			usage.MachineUtilization = max(getMean(elapsedSeconds-idleSeconds, previous.usage.MachineUtilization), 0)
		}
	}
	servedDuration, _ := t.clock.read()
	t.heartbeats[id] = heartbeat{time: now, servedDuration: servedDuration, usage: usage, activity: cmp.Or(activity, previous.activity)}
	for _, lag := range activity.GetFollowerLags() {
		if follower, isKnown := t.heartbeats[protocol.NodeID(lag.NodeId)]; isKnown {
			follower.lag, follower.lagTime = lag, now
			t.heartbeats[protocol.NodeID(lag.NodeId)] = follower
		}
	}
}

// findLast treats the start of the term as a heartbeat of every node that was not overdue.
func (t *livenessTracker) findLast(id protocol.NodeID) heartbeat {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if last, ok := t.heartbeats[id]; ok {
		return last
	}
	return heartbeat{servedDuration: -t.inheritedSilences[id], usage: &protocol.NodeUsage{}}
}
