package replication

import (
	"errors"
	"fmt"

	"tessel/internal/protocol"
)

// ErrOutcomeUnknown means that a proposal entered the log, and may or may not be applied.
var ErrOutcomeUnknown = errors.New("outcome of the proposal is unknown")

// RejectionError means that a request had no effect and never will, so it may be sent again.
type RejectionError struct {
	RegionID protocol.RegionID
	Code     protocol.RegionErrorCode
	Reason   string
}

func (e *RejectionError) Error() string { return fmt.Sprintf("region %d: %s", e.RegionID, e.Reason) }

func newNotFoundError(regionID protocol.RegionID) error {
	return &RejectionError{regionID, protocol.RegionErrorCode_REGION_ERROR_CODE_NOT_FOUND, "no replica on this node"}
}

func newNotLeaderError(regionID protocol.RegionID) error {
	return &RejectionError{regionID, protocol.RegionErrorCode_REGION_ERROR_CODE_NOT_LEADER, "replica is not the leader"}
}

func newStaleEpochError(region *protocol.RegionDescriptor, requested protocol.Epoch) error {
	reason := fmt.Sprintf("requested epoch %d differs from the replica's epoch %d", requested, region.Epoch)
	return &RejectionError{region.ID(), protocol.RegionErrorCode_REGION_ERROR_CODE_STALE_EPOCH, reason}
}

func newUnavailableError(regionID protocol.RegionID, reason string) error {
	return &RejectionError{regionID, protocol.RegionErrorCode_REGION_ERROR_CODE_UNAVAILABLE, reason}
}
