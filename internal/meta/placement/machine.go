package placement

import (
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// A machine that a region's leader could not reach gets no new replicas or leaders for a time that doubles with each failure.
var exclusionBackoff = timeutil.Backoff{Min: time.Minute, Max: 16 * time.Minute}

// maxCapacity bounds the cores that count for a machine, since each hot region uses only a few.
const maxCapacity = 8

// machine is what the stores of one machine share: their cores and their network links.
type machine struct {
	// capacity is the number of cores that hot regions can use, at least 1.
	capacity int
	// load is that of its hot regions, as of the last heatPass.
	load int
	// busyShare is the measured share of the time in which its cores are not idle, or 0 if that is unknown.
	busyShare float64
	// isDedicated is set until dedicationEnd. The machine then gets no further replicas.
	isDedicated   bool
	dedicationEnd time.Time
	// isUnreachable is set until exclusionEnd. exclusionTime is the length of the last exclusion.
	isUnreachable bool
	exclusionEnd  time.Time
	exclusionTime time.Duration
	// reassignmentTime is when the machine last gained or lost the leadership of a triple. It gains none for reliefDuration afterwards.
	reassignmentTime time.Time
	reliefDuration   time.Duration
}

// getUtilization returns the load per core with addedLoad.
func (m *machine) getUtilization(addedLoad int) int { return (m.load + addedLoad) / m.capacity }

// SetBusyShare records the share of the time in which the store's machine is not idle. It ignores other nodes.
func (s *Scheduler) SetBusyShare(id protocol.NodeID, busyShare float64) {
	if store := s.stores[id]; store != nil {
		store.machine.busyShare = busyShare
	}
}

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
// A small cluster has no stores to spare, and ignores it.
func (s *Scheduler) RecordUnreachable(id protocol.NodeID, now time.Time) {
	s.refreshStores()
	if store := s.stores[id]; store != nil && s.usesTriples && !store.machine.isUnreachable {
		failed := store.machine
		if now.Sub(failed.exclusionEnd) > exclusionBackoff.Max {
			failed.exclusionTime = 0
		}
		failed.exclusionTime = exclusionBackoff.GetNextDelay(failed.exclusionTime)
		failed.isUnreachable, failed.exclusionEnd = true, now.Add(failed.exclusionTime)
	}
}

func (s *Scheduler) expireExclusions(now time.Time) {
	for _, excluded := range s.machines {
		if excluded.isUnreachable && !now.Before(excluded.exclusionEnd) {
			excluded.isUnreachable, s.hasStoreChanged = false, true
		}
		if excluded.isDedicated && !now.Before(excluded.dedicationEnd) {
			excluded.isDedicated, s.hasStoreChanged = false, true
		}
	}
}
