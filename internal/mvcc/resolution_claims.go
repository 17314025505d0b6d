package mvcc

import (
	"math"
	"slices"
	"sync"
	"time"

	"tessel/internal/protocol"
)

// minIncrementalHolderCount is the number of a region's lock holders from which a claim may skip those without a new outcome.
const minIncrementalHolderCount = 32

// ResolutionSource has the outcomes that a store knows.
type ResolutionSource interface {
	// Find returns what is known about the transaction at startTS, which is at least that it is pending.
	Find(startTS protocol.Timestamp) Outcome
	// ListDecidedSince returns the start_ts of each outcome that has decided more members at or after position, and the position of
	// the next outcome. If there are more than maxCount, or some are no longer known, it lists none and isComplete is false.
	ListDecidedSince(position uint64, maxCount int) (decided []protocol.Timestamp, nextPosition uint64, isComplete bool)
}

// claimCursor records which outcomes of a ResolutionSource have been compared with the locks of one region.
type claimCursor struct {
	mutex        sync.Mutex
	position     uint64
	fullScanTime time.Time
}

// advance returns the outcomes since the last call, or needsFullScan if all holderCount holders must be checked.
func (c *claimCursor) advance(source ResolutionSource, holderCount int, claimedAfter time.Time) (decided []protocol.Timestamp, needsFullScan bool) {
	if holderCount < minIncrementalHolderCount {
		return nil, true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var isComplete bool
	if decided, c.position, isComplete = source.ListDecidedSince(c.position, holderCount); isComplete && c.fullScanTime.After(claimedAfter) {
		return decided, false
	}
	c.fullScanTime = time.Now()
	return nil, true
}

// ClaimResolutions returns the resolutions that source has for the holders of the region's locks, which
// the caller is to propose. It leaves out those that it has returned since claimedAfter.
//
// In a region with many holders it checks only the new outcomes, if it has checked all holders since claimedAfter.
// A lock that is written after its outcome is known waits for the next such check, or for a writer that it blocks.
func (e *Engine) ClaimResolutions(regionID protocol.RegionID, claimedAfter time.Time, source ResolutionSource) (resolutions []*protocol.Resolution) {
	locked := e.getRegion(regionID)
	if locked == nil {
		return nil
	}
	claimHolder := func(startTS protocol.Timestamp, groups []*lockGroup) {
		newest, claimedRevision := groups[len(groups)-1], int64(0)
		if newest.resolutionTime.Load().After(claimedAfter) {
			if claimedRevision = newest.claimedRevision.Load(); claimedRevision == math.MaxInt64 {
				return
			}
		}
		if outcome := source.Find(startTS); outcome.GetRevision() > claimedRevision {
			newest.resolutionTime.Store(time.Now())
			newest.claimedRevision.Store(outcome.GetRevision())
			if slices.ContainsFunc(groups, func(group *lockGroup) bool { return outcome.releasesLock(group.getFullRun()) }) {
				resolutions = append(resolutions, outcome.NewResolution(startTS))
			}
		}
	}
	locked.mutex.RLock()
	defer locked.mutex.RUnlock()
	decided, needsFullScan := locked.claims.advance(source, len(locked.locks.groups), claimedAfter)
	if needsFullScan {
		for startTS, groups := range locked.locks.iterateHolders() {
			claimHolder(startTS, groups)
		}
	}
	for _, startTS := range decided {
		if groups := locked.locks.findGroups(startTS); len(groups) > 0 {
			claimHolder(startTS, groups)
		}
	}
	return resolutions
}
