package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// A full disk refuses new rows, but a deletion needs space too until its rows are collected. Each kind of write may therefore
// take the disks of its region down to a share of their reserve, and so leaves space for the kinds that follow it.
// Changes of the catalog, the removal of dropped tables, and the commands that end locks have no limit.

const (
	stagingReserveDivisor    = 2
	prewriteReserveDivisor   = 4
	collectionReserveDivisor = 8
	// minCountedWriteBytes is the size from which a prewrite is checked even if meta knows of no full disk.
	minCountedWriteBytes = 16 << 10
	// freeSpaceToleranceBytes is the smallest memtable. One flush takes that much, so a smaller reserve cannot be divided.
	freeSpaceToleranceBytes = 1 << 20
	// A write counts for one or two periods, until the free space that a peer reports includes it.
	diskReportPeriod = 400 * time.Millisecond
	// pendingWriteFactor allows for the copies in the log and the engine, and for the other leaders that write to a disk.
	pendingWriteFactor = 8
)

var errNoDiskSpace = errors.New("a disk of the region has no space for more deletions")

// pendingWrites are the bytes that this store has admitted for one disk in the period that began at startTime, and in the one before.
type pendingWrites struct {
	startTime                   time.Time
	currentBytes, previousBytes int64
}

func (w *pendingWrites) advancePeriod(now time.Time) {
	if elapsed := now.Sub(w.startTime); elapsed >= 2*diskReportPeriod {
		*w = pendingWrites{startTime: now}
	} else if elapsed >= diskReportPeriod {
		*w = pendingWrites{startTime: now, previousBytes: w.currentBytes}
	}
}

// diskSpaceLimiter slows the writes to a disk in proportion to the space that is left for them, so that they stop at their limit.
type diskSpaceLimiter struct {
	// getDiskSpace returns nil if the node's space is unknown.
	getDiskSpace func(protocol.NodeID) *protocol.DiskSpace

	mutex      sync.Mutex
	pending    map[protocol.NodeID]pendingWrites
	allowances map[allowanceKey]*allowance
}

// diskWrite is a request for sizeBytes on each disk of region, which must leave 1/reserveDivisor of its reserve and promisedBytes.
type diskWrite struct {
	region                                   *protocol.RegionDescriptor
	sizeBytes, reserveDivisor, promisedBytes int64
}

// getSpareBytes returns what space has beyond the needs of w.
func (w diskWrite) getSpareBytes(space *protocol.DiskSpace) int64 {
	return int64(space.FreeBytes) + freeSpaceToleranceBytes - int64(space.ReserveBytes)/w.reserveDivisor - w.promisedBytes - w.sizeBytes
}

// healthyReserveFactor excludes disks that fill up together with an exhausted one, since a second stall would end the majority.
const healthyReserveFactor = 2

func (l *diskSpaceLimiter) isExhausted(replica *protocol.Replica) bool {
	return l.getDiskSpace(replica.Node()).IsExhausted()
}

// listLimitingReplicas returns the replicas whose disks limit the writes to region. An exhausted disk counts as a failed one
// if a majority of the voters have healthyReserveFactor times their reserve: its store stalls at the end of its log, and the others go on.
func (l *diskSpaceLimiter) listLimitingReplicas(region *protocol.RegionDescriptor) []*protocol.Replica {
	replicas := region.GetReplicas()
	if !slices.ContainsFunc(replicas, l.isExhausted) {
		return replicas
	}
	voterCount, healthyCount := 0, 0
	for _, replica := range replicas {
		if replica.GetRole() != protocol.ReplicaRole_REPLICA_ROLE_VOTER {
			continue
		}
		voterCount++
		if space := l.getDiskSpace(replica.Node()); space != nil && space.FreeBytes >= healthyReserveFactor*space.ReserveBytes {
			healthyCount++
		}
	}
	if healthyCount <= voterCount/2 {
		return replicas
	}
	return slices.DeleteFunc(slices.Clone(replicas), l.isExhausted)
}

// hasSpace ignores the pending writes.
func (l *diskSpaceLimiter) hasSpace(write diskWrite) bool {
	return !slices.ContainsFunc(l.listLimitingReplicas(write.region), func(replica *protocol.Replica) bool {
		space := l.getDiskSpace(replica.Node())
		return space != nil && write.getSpareBytes(space) < 0
	})
}

// tryAdmit counts write as pending, unless the writes that are pending already may take its space.
func (l *diskSpaceLimiter) tryAdmit(write diskWrite) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pending == nil {
		l.pending = map[protocol.NodeID]pendingWrites{}
	}
	now := time.Now()
	for _, replica := range l.listLimitingReplicas(write.region) {
		space, pending := l.getDiskSpace(replica.Node()), l.pending[replica.Node()]
		if pending.advancePeriod(now); space != nil && pendingWriteFactor*(pending.currentBytes+pending.previousBytes) > write.getSpareBytes(space) {
			return false
		}
	}
	for _, replica := range write.region.GetReplicas() {
		pending := l.pending[replica.Node()]
		pending.advancePeriod(now)
		pending.currentBytes += write.sizeBytes
		l.pending[replica.Node()] = pending
	}
	return true
}

// admit returns errNoDiskSpace if write does not fit. It calls beforeWait whenever it waits for the next reports.
func (l *diskSpaceLimiter) admit(ctx context.Context, write diskWrite, beforeWait func()) error {
	for l.hasSpace(write) {
		if l.tryAdmit(write) {
			return nil
		} else if beforeWait(); !timeutil.Sleep(ctx, diskReportPeriod/4) {
			return ctx.Err()
		}
	}
	return errNoDiskSpace
}

// isUserRow is false for the catalog, whose changes may drop a table.
func isUserRow(mutation mvcc.Mutation) bool {
	return keys.DecodeTableID(mutation.Key) >= keys.FirstUserTableID
}

// needsDiskSpace is false for deletions and changes of the catalog, because they free space.
func needsDiskSpace(mutation mvcc.Mutation) bool {
	return mutation.Kind != mvcc.KindDelete && mutation.Kind != mvcc.KindLock && isUserRow(mutation)
}

// hasFullDisk reports whether a disk that limits the writes to region refuses new rows.
func (s *Store) hasFullDisk(region *protocol.RegionDescriptor) bool {
	// The first condition keeps the lookups of peers out of the usual case.
	return slices.ContainsFunc(region.GetReplicas(), s.isDiskFull) && slices.ContainsFunc(s.diskSpace.listLimitingReplicas(region), s.isDiskFull)
}

// findRefusedMutations returns the test for the mutations of a small prewrite that the disks of region have no space for, or nil.
// The test may spend an allowance, so it must be called at most once for each mutation.
func (s *Store) findRefusedMutations(region *protocol.RegionDescriptor) func(mvcc.Mutation) bool {
	if !s.hasFullDisk(region) {
		return nil
	} else if s.diskSpace.hasSpace(diskWrite{region: region, reserveDivisor: prewriteReserveDivisor}) {
		return needsDiskSpace
	}
	return func(mutation mvcc.Mutation) bool {
		write := diskWrite{region: region, sizeBytes: int64(mutation.GetChargedSize()), reserveDivisor: prewriteReserveDivisor}
		return needsDiskSpace(mutation) || isUserRow(mutation) && !s.diskSpace.spendAllowance(write)
	}
}

// admitToDisks returns the first row of a prewrite that the disks of its region have no space for, or nil.
func (s *Store) admitToDisks(ctx context.Context, command *protocol.RegionCommand, slot *bulkSlot) (refusedKey keys.Key, err error) {
	replica, prewrite := s.host.GetReplica(protocol.RegionID(command.GetRegionId())), command.GetCommand().GetPrewrite()
	if replica == nil {
		return nil, nil
	}
	write := diskWrite{region: replica.Region(), sizeBytes: int64(len(prewrite.GetMutations())), reserveDivisor: stagingReserveDivisor}
	if write.sizeBytes < minCountedWriteBytes {
		return findMutationKey(prewrite, s.findRefusedMutations(write.region)), nil
	} else if s.hasFullDisk(write.region) {
		if key := findMutationKey(prewrite, needsDiskSpace); key != nil {
			return key, nil
		}
	}
	isStaged := prewrite.GetStagedRun() != nil
	if !isStaged {
		// The resolution of a lock writes its row again, and cannot be refused.
		write.reserveDivisor = prewriteReserveDivisor
		write.promisedBytes, _ = s.rows.MeasureLocks(minLargePrewriteBytes)
	}
	if err = s.diskSpace.admit(ctx, write, slot.release); !errors.Is(err, errNoDiskSpace) {
		return nil, err
	} else if !isStaged && findMutationKey(prewrite, needsDiskSpace) == nil && s.diskSpace.spendAllowance(write) {
		return nil, nil
	}
	return findMutationKey(prewrite, isUserRow), nil
}

// findMutationKey returns the key of the first mutation that matches, or nil. isMatch may be nil.
func findMutationKey(prewrite *protocol.Prewrite, isMatch func(mvcc.Mutation) bool) keys.Key {
	if isMatch == nil {
		return nil
	}
	mutations, _ := mvcc.ParseMutationList(prewrite.GetMutations()) // WaitForPrewrite refuses a malformed list.
	for i := range mutations.Len() {
		if mutation := mutations.Get(i); isMatch(mutation) {
			return mutation.Key
		}
	}
	return nil
}

// admitCollection waits until the disks of region have space for the tombstones of collect.
func (s *Store) admitCollection(ctx context.Context, region *protocol.RegionDescriptor, collect *protocol.Collect) error {
	if len(collect.GetDroppedSpans()) > 0 || len(collect.GetStorageKeys()) == 0 && collect.GetDeletionFile() == nil {
		return nil
	}
	write := diskWrite{region: region, sizeBytes: int64(collect.SizeVT()), reserveDivisor: collectionReserveDivisor}
	if err := s.diskSpace.admit(ctx, write, func() {}); !errors.Is(err, errNoDiskSpace) || !s.diskSpace.spendAllowance(write) {
		return err
	}
	return nil
}

func (s *Store) isDiskFull(replica *protocol.Replica) bool {
	node := s.meta.FindStore(replica.Node())
	return node.GetIsDiskFull() && node.IsLive
}
