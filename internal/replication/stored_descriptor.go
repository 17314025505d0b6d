package replication

import (
	"tessel/internal/protocol"
	"tessel/internal/storage"
)

// ReadDescriptor returns the descriptor that the replica in engine has applied, or nil if there is no replica. It needs no Host.
func ReadDescriptor(engine *storage.Engine, regionID protocol.RegionID) (*protocol.RegionDescriptor, error) {
	state := &protocol.RegionState{}
	_, err := storage.ReadRecord(engine, makeRecordKey(regionID, regionStateSuffix), state)
	return state.Region, err
}
