package batch

import (
	"time"

	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// fullBatchBytes is the size at which a batch takes no more members.
const fullBatchBytes = 2 << 20

// admission collects the members of one batch, and their credits. Its user holds the mutex of credits.
type admission struct {
	credits      *creditTable
	minRowWindow int
	now          time.Time

	members   []*member
	sizeBytes int
	grants    grantSet
	// writtenRegions has the regions whose log entry is paid for.
	writtenRegions map[*routing.Region]bool
}

func newAdmission(credits *creditTable, gatewayCount int, now time.Time) *admission {
	return &admission{
		credits: credits, minRowWindow: max(sharedMinRowWindow/gatewayCount, smallestMinRowWindow), now: now,
		grants: grantSet{}, writtenRegions: map[*routing.Region]bool{},
	}
}

// getLeader returns 0 for nil.
func getLeader(region *routing.Region) protocol.NodeID {
	if region == nil {
		return 0
	}
	return region.Leader
}

// hasRoom reports whether the batch can take a member that writes to the store.
func (a *admission) hasRoom(storeID protocol.NodeID) bool {
	granted := a.grants[storeID]
	switch {
	case a.sizeBytes >= fullBatchBytes:
		return false
	case storeID == 0:
		return true // A key without a leader fails at once, and its member then waits for the region.
	case granted == nil:
		store := a.credits.getStore(storeID, a.now)
		return !store.rows.isFull(store.getMinRowWindow(a.minRowWindow), store.transitDelay) && !store.prewrites.isFull(minPrewriteWindow, store.transitDelay)
	default:
		// One batch with the whole window would be answered at once, and so enlarge the window each time.
		rows, minWindow := &granted.store.rows, granted.store.getMinRowWindow(a.minRowWindow)
		return !rows.isFull(minWindow, granted.store.transitDelay) && float64(2*granted.rowCredits-minWindow) < rows.answeredCredits
	}
}

// tryAdd adds candidate to the batch, or else sets its blockedIndex.
func (a *admission) tryAdd(candidate *member) bool {
	for i, region := range candidate.regions {
		if !a.hasRoom(getLeader(region)) {
			candidate.blockedIndex = i
			return false
		}
	}
	for i, region := range candidate.regions {
		storeID, credits := getLeader(region), 1+len(candidate.Mutations[i].Value)/bytesPerCredit
		if !a.writtenRegions[region] {
			a.writtenRegions[region], credits = true, credits+entryCredits
		}
		if a.grants[storeID] == nil {
			a.grants[storeID] = a.credits.getStore(storeID, a.now).addGrant(a.now)
		}
		a.grants[storeID].addRow(credits)
	}
	a.members, a.sizeBytes = append(a.members, candidate), a.sizeBytes+candidate.SizeBytes
	return true
}
