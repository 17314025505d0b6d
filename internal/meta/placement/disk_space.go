package placement

import (
	"slices"

	"tessel/internal/protocol"
)

// replicaDiskFactor is the disk space of a replica's rows and segments, as a multiple of its region's size.
const replicaDiskFactor = 2

// diskSpace accounts for the free space of a store, and for the replicas that its last heartbeat may not include.
type diskSpace struct {
	// reserveBytes is 0 while the free space is unknown.
	freeBytes, reserveBytes uint64
	// incomingBytes is for the running moves. receivedBytes is for those that ended since the last heartbeat, and since the one before it.
	incomingBytes uint64
	receivedBytes [2]uint64
	// lacksSpace is set while one more replica could take a part of the reserve.
	lacksSpace bool
	// isShortageReported is set from a true result of RecordDiskSpace until the store has space again.
	isShortageReported bool
}

type replicaCopy struct {
	receiver  *store
	sizeBytes uint64
}

// RecordDiskSpace takes the figures of a store's heartbeat, and reports whether the store has begun to lack space. It ignores other nodes.
func (s *Scheduler) RecordDiskSpace(id protocol.NodeID, freeBytes, reserveBytes uint64) (isNewShortage bool) {
	if member := s.stores[id]; member != nil {
		disk := &member.disk
		disk.freeBytes, disk.reserveBytes, disk.receivedBytes = freeBytes, reserveBytes, [2]uint64{0, disk.receivedBytes[0]}
		s.checkDiskSpace(disk)
		isNewShortage, disk.isShortageReported = disk.lacksSpace && !disk.isShortageReported, disk.lacksSpace
	}
	return isNewShortage
}

func (s *Scheduler) checkDiskSpace(disk *diskSpace) {
	neededBytes := disk.reserveBytes + disk.incomingBytes + disk.receivedBytes[0] + disk.receivedBytes[1] + replicaDiskFactor*s.largestRegionBytes
	lackedSpace := disk.lacksSpace
	// A cluster without its first region serves nothing, and that region is empty.
	disk.lacksSpace = disk.reserveBytes > 0 && disk.freeBytes < neededBytes && len(s.regions) > 0
	s.hasStoreChanged = s.hasStoreChanged || lackedSpace && !disk.lacksSpace
}

// reserveDiskSpace precedes the assignment of the region's load to target.
func (s *Scheduler) reserveDiskSpace(operator *Operator, target Target) {
	for _, member := range target.stores {
		if !slices.Contains(target.region.stores, member) {
			copied := replicaCopy{member, replicaDiskFactor * target.region.SizeBytes}
			operator.copies = append(operator.copies, copied)
			member.disk.incomingBytes += copied.sizeBytes
			s.checkDiskSpace(&member.disk)
		}
	}
}

func (o *Operator) finishCopies() {
	for _, copied := range o.copies {
		copied.receiver.disk.incomingBytes -= copied.sizeBytes
		copied.receiver.disk.receivedBytes[0] += copied.sizeBytes
	}
}
