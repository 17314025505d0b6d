package routing

import (
	"fmt"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// DisputedError reports a region that serves no rows, because its replicas have differed.
type DisputedError struct {
	RegionID protocol.RegionID
}

func (e *DisputedError) Error() string {
	return fmt.Sprintf("the replicas of region %d differ, so it answers nothing until it is repaired", e.RegionID)
}

// DescribeRepair returns the hint for a disputed region.
func DescribeRepair(id protocol.RegionID) string {
	return fmt.Sprintf("Compare the saved rows of the replicas, and run tessel verify --repair --region %d --source STORE.", id)
}

// CheckUndisputed returns a *DisputedError if the known route of a region in span is disputed.
func (r *Router) CheckUndisputed(span keys.Span) error {
	for _, region := range r.Snapshot().Cut(span) {
		if region != nil && region.Route.Region.IsDisputed {
			return &DisputedError{RegionID: region.ID}
		}
	}
	return nil
}
