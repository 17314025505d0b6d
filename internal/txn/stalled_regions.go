package txn

import (
	"maps"
	"slices"
	"sync"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/routing"
)

// stallTTL is above the time between two failures of a prewrite on a region without a leader.
const stallTTL = 3 * time.Second

// stalledRegions holds the regions whose last command has failed without bringing a newer route. It
// affects only when commits start.
type stalledRegions struct {
	mutex sync.Mutex
	// failureTimes is keyed by the routing table's entry, so a new leader or epoch ends a stall.
	failureTimes map[*routing.Region]time.Time
}

func newStalledRegions() *stalledRegions {
	return &stalledRegions{failureTimes: map[*routing.Region]time.Time{}}
}

func (s *stalledRegions) add(region *routing.Region) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failureTimes[region] = time.Now()
}

func (s *stalledRegions) remove(region *routing.Region) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.failureTimes, region)
}

func (s *stalledRegions) contains(region *routing.Region) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	failureTime, isFound := s.failureTimes[region]
	return isFound && time.Since(failureTime) <= stallTTL
}

// separateWriters returns the members that write to a stalled region of routes, and the others.
func (s *stalledRegions) separateWriters(routes *routing.Table, members []*groupMember) (writers, others []*groupMember) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.failureTimes) == 0 {
		return nil, members
	}
	minFailureTime := time.Now().Add(-stallTTL)
	maps.DeleteFunc(s.failureTimes, func(region *routing.Region, failureTime time.Time) bool {
		return failureTime.Before(minFailureTime) || routes.Find(region.Span.Start) != region
	})
	isStalled := func(mutation mvcc.Mutation) bool { return !s.failureTimes[routes.Find(mutation.Key)].IsZero() }
	for _, member := range members {
		if slices.ContainsFunc(member.mutations, isStalled) {
			writers = append(writers, member)
		} else {
			others = append(others, member)
		}
	}
	return writers, others
}
