package placement

import (
	"math"
	"slices"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// A machine that a region's leader could not reach gets no new replicas or leaders for a time that doubles with each failure.
var exclusionBackoff = timeutil.Backoff{Min: time.Minute, Max: 16 * time.Minute}

// saturatedBusyShare is the busyShare from which a machine of a triple takes part in few operators at a time.
const saturatedBusyShare = 0.7

// busyShareSmoothingTime is the time constant of meanBusyShare. A compaction or a host can take a whole core for 1 to 3 s.
const busyShareSmoothingTime = 6 * time.Second

// exclusion is a period whose length doubles each time, unless the last one is long past. The zero value has ended.
type exclusion struct {
	end      time.Time
	duration time.Duration
}

// start does nothing during the period.
func (e *exclusion) start(backoff timeutil.Backoff, now time.Time) {
	if now.Sub(e.end) > backoff.Max {
		e.duration = 0
	}
	if !now.Before(e.end) {
		e.duration = backoff.GetNextDelay(e.duration)
		e.end = now.Add(e.duration)
	}
}

// maxCapacity bounds the cores that count for a machine, since each hot region uses only a few.
const maxCapacity = 8

// machine is what the stores of one machine share: their cores and their network links.
type machine struct {
	// capacity is the number of cores that hot regions can use, at least 1.
	capacity int
	// load is that of its hot regions, as of the last heatPass.
	load int
	// busyShare is the measured share of the time in which its cores are not idle, or 0 if that is unknown.
	busyShare   float64
	isSaturated bool
	// meanBusyShare follows busyShare, as of meanTime. expectedChange is what the recently shed regions may yet add to it.
	meanBusyShare, expectedChange float64
	meanTime                      time.Time
	// isLeading tells whether commits wait for any of its stores, as of the last sheddingPass.
	isLeading bool
	// hasShed is set until sheddingHoldEnd, once regions have left because the machine lacked CPU time.
	hasShed         bool
	sheddingHoldEnd time.Time
	pace            movePace
	repairBudget    repairBudget
	// urgentRepairCount is the number of waiting operators with an urgentRepairLimit here.
	urgentRepairCount int
	// isDedicated is set until dedicationEnd. The machine then gets no further replicas.
	isDedicated   bool
	dedicationEnd time.Time
	// endMoveTime is when a growing end has last left it.
	endMoveTime time.Time
	// isUnreachable is set until exclusion ends.
	isUnreachable bool
	exclusion     exclusion
	// reassignmentTime is that of the last change of a sole leader in its group. During relief, the machine is given no triple.
	reassignmentTime time.Time
	relief           exclusion
	// Until settlingEnd the machine's group receives no regions and sheds only hot ones, because a change of a sole leader is imminent or recent.
	settlingEnd time.Time
}

// getUtilization returns the load per core with addedLoad.
func (m *machine) getUtilization(addedLoad int) int { return (m.load + addedLoad) / m.capacity }

// RecordHeartbeat takes the share of the time in which the store's machine is not idle. It ignores other nodes.
func (s *Scheduler) RecordHeartbeat(id protocol.NodeID, busyShare float64, now time.Time) {
	if store := s.stores[id]; store != nil {
		if !store.heartbeatTime.IsZero() && now.Sub(store.heartbeatTime) >= settlingTime {
			store.returnTime = now
		}
		store.heartbeatTime, store.machine.isSaturated = now, s.usesTriples && busyShare >= saturatedBusyShare
		store.machine.recordBusyShare(busyShare, now)
	}
}

func (m *machine) recordBusyShare(busyShare float64, now time.Time) {
	decay := math.Exp(-now.Sub(m.meanTime).Seconds() / busyShareSmoothingTime.Seconds())
	m.meanBusyShare, m.expectedChange = busyShare+decay*(m.meanBusyShare-busyShare), decay*m.expectedChange
	m.busyShare, m.meanTime = busyShare, now
}

// getSustainedBusyShare returns a share that the machine has now and has had for some seconds. It decides whether load leaves.
func (m *machine) getSustainedBusyShare() float64 { return min(m.busyShare, m.meanBusyShare) }

// getPeakBusyShare returns the higher of the present and the mean share, with the expected increase. It decides whether load arrives.
func (m *machine) getPeakBusyShare() float64 {
	return max(m.busyShare, m.meanBusyShare) + max(m.expectedChange, 0)
}

// lacksCPUTime reports whether new regions are to avoid the machine.
func (m *machine) lacksCPUTime() bool { return m.isSaturated || m.hasShed }

// assignMachines runs after the stores have changed. With too few machines for a region, the
// stores stand in for machines, as they do in a test cluster on one.
func (s *Scheduler) assignMachines() {
	names := map[machineKey]bool{}
	for _, store := range s.stores {
		if store.isMember() {
			names[store.getMachineKey()] = true
		}
	}
	for _, known := range s.machines {
		known.capacity = 1
	}
	for _, store := range s.stores {
		key, capacity := store.getMachineKey(), min(max(store.CoreCount, 1), maxCapacity)
		if len(names) < ReplicaCount {
			key.storeID, capacity = store.ID, 1
		}
		if s.machines[key] == nil {
			s.machines[key] = &machine{}
		}
		store.machine = s.machines[key]
		store.machine.capacity = max(store.machine.capacity, capacity)
	}
}

// machineKey has the zone, because the names of machines may repeat across zones.
type machineKey struct {
	zone, name string
	storeID    protocol.NodeID
}

func (s *store) getMachineKey() machineKey { return machineKey{zone: s.Zone, name: s.Machine} }

// UsesTriples reports whether the cluster is so large that each copyset has only ReplicaCount stores.
func (s *Scheduler) UsesTriples() bool {
	s.refreshStores()
	return s.usesTriples
}

// RecordUnreachable notes that a region's leader has failed to give the store a replica or the leadership, although both send heartbeats.
// A small cluster has no stores to spare, so the store is only the last choice there.
func (s *Scheduler) RecordUnreachable(id protocol.NodeID, now time.Time) {
	s.refreshStores()
	switch store := s.stores[id]; {
	case store == nil:
	case s.usesTriples:
		store.machine.isUnreachable = true
		store.machine.exclusion.start(exclusionBackoff, now)
	case !store.isLastChoice:
		store.isLastChoice, s.lastChoices = true, append(s.lastChoices, store)
		store.lastChoicePeriod.start(exclusionBackoff, now)
	}
}

func (s *Scheduler) expireExclusions(now time.Time) {
	s.lastChoices = slices.DeleteFunc(s.lastChoices, func(member *store) bool {
		if member.isLastChoice = now.Before(member.lastChoicePeriod.end); !member.isLastChoice {
			s.hasStoreChanged = true
		}
		return !member.isLastChoice
	})
	for _, excluded := range s.machines {
		if excluded.isUnreachable && !now.Before(excluded.exclusion.end) {
			excluded.isUnreachable, s.hasStoreChanged = false, true
		}
		if excluded.hasShed && !now.Before(excluded.sheddingHoldEnd) {
			excluded.hasShed, s.hasStoreChanged = false, true
		}
		if excluded.isDedicated && !now.Before(excluded.dedicationEnd) {
			excluded.isDedicated, s.hasStoreChanged = false, true
		}
	}
}
