package batch

import (
	"cmp"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// fullBatchBytes is the size at which a batch takes no more members.
const fullBatchBytes = 2 << 20

// admission collects the members of one batch, and their credits. In a Lane, each member gets grants of its own instead.
// Its user holds the mutex of credits.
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
		credits: credits, minRowWindow: max(cmp.Or(credits.loneMinRowWindow, sharedMinRowWindow)/gatewayCount, smallestMinRowWindow), now: now,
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

// hasRoom reports whether the batch can take a member that writes to the store. With mayOverdraw, the window may be full.
func (a *admission) hasRoom(storeID protocol.NodeID, mayOverdraw bool) bool {
	granted := a.grants[storeID]
	switch {
	case a.sizeBytes >= fullBatchBytes:
		return false
	case storeID == 0 && !a.credits.isLane():
		return true // A key without a leader fails at once, and its member then waits for the region.
	case granted == nil:
		store := a.credits.getStore(storeID, a.now)
		return !store.isFull(a.minRowWindow) || mayOverdraw && !store.isOverdrawn || a.credits.isLane() && store.isProbeDue(a.now)
	default:
		// One batch with the whole window would be answered at once, and so enlarge the window each time.
		store := granted.store
		minWindow := store.getMinRowWindow(a.minRowWindow)
		return (!store.rows.isFull(minWindow, store.queueDelay+store.transitDelay) || mayOverdraw && store.isOverdrawn) && float64(2*granted.rowCredits-minWindow) < store.rows.answeredCredits
	}
}

// tryAdd adds candidate to the batch, or else sets its blockedIndex.
func (a *admission) tryAdd(candidate *member) bool {
	if a.credits.isLane() && candidate.ctx.Err() != nil {
		return true // Its caller has returned.
	}
	for i, region := range candidate.regions {
		if storeID := getLeader(region); !a.hasRoom(storeID, candidate.hasChangedQueue && storeID != candidate.getBlockingStore()) {
			candidate.blockedIndex = i
			return false
		}
	}
	for i, region := range candidate.regions {
		storeID, credits := getLeader(region), countRowCredits(candidate.Mutations[i].Key, len(candidate.Mutations[i].Value))
		if a.credits.isLane() {
			credits = candidate.regionCredits[i] + entryCredits
		} else if !a.writtenRegions[region] {
			a.writtenRegions[region], credits = true, credits+entryCredits
		}
		if a.grants[storeID] == nil {
			store := a.credits.getStore(storeID, a.now)
			store.isOverdrawn = store.isFull(a.minRowWindow)
			a.grants[storeID] = store.addGrant(a.now)
		}
		a.grants[storeID].addRow(credits)
	}
	if a.members, a.sizeBytes = append(a.members, candidate), a.sizeBytes+candidate.SizeBytes; a.credits.isLane() {
		candidate.grants, a.grants = a.grants, grantSet{}
	}
	return true
}
