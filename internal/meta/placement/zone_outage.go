package placement

import "time"

// The loss of a zone leaves every region with two replicas. Rebuilding them all would copy a third of the cluster's data into
// zones that have it already, give each store a dozen more peers, and be undone when the zone returns. So a cluster of
// triples waits for the zone, unless its stores are decommissioned or replaced.
const (
	// zoneRepairDelay is how long after most stores of a zone have become silent they keep their replicas.
	zoneRepairDelay = 15 * time.Minute
	// zoneReturnDelay is how long the last of them keep theirs once most have returned.
	zoneReturnDelay = time.Minute
)

type zoneOutage struct {
	// repairTime is when isRepairing is set.
	repairTime  time.Time
	isRepairing bool
	// hasEnded is set while at most half of the zone's stores are silent.
	hasEnded bool
}

// findZoneOutages follows a change of the stores.
func (s *Scheduler) findZoneOutages(now time.Time) {
	// surpluses has the number of silent stores with replicas, less that of the running ones.
	surpluses := map[string]int{}
	for _, member := range s.stores {
		if isSilent := member.State == StoreSuspect || member.MayReturn; isSilent && member.loads[replicaLoad].total > 0 {
			surpluses[member.Zone]++
		} else if !isSilent && member.State != StoreDown {
			surpluses[member.Zone]--
		}
	}
	for zone, surplus := range surpluses {
		if outage := s.zoneOutages[zone]; surplus > 0 && s.usesTriples && (outage == nil || outage.hasEnded) {
			s.zoneOutages[zone] = &zoneOutage{repairTime: now.Add(zoneRepairDelay)}
		}
	}
	for zone, outage := range s.zoneOutages {
		if surpluses[zone] <= 0 && !outage.hasEnded {
			outage.hasEnded, outage.repairTime = true, now.Add(min(outage.repairTime.Sub(now), zoneReturnDelay))
		}
	}
}

func (s *Scheduler) expireZoneOutages(now time.Time) {
	for zone, outage := range s.zoneOutages {
		if !outage.isRepairing && !now.Before(outage.repairTime) {
			outage.isRepairing = true
			for _, member := range s.stores {
				if member.Zone == zone && member.State == StoreDown {
					s.checkRegionsOf(member)
				}
			}
		}
		if outage.isRepairing && outage.hasEnded {
			delete(s.zoneOutages, zone)
		}
	}
}

// isLost reports whether the replicas of the store are to be rebuilt although it does not run.
func (s *Scheduler) isLost(member *store) bool {
	if member.State != StoreDown {
		return false
	}
	outage := s.zoneOutages[member.Zone]
	return !member.MayReturn || outage == nil || outage.isRepairing
}
