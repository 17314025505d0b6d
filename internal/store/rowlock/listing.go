package rowlock

import (
	"cmp"
	"maps"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

func (t *Table) listOwnersLocked() []*owner {
	return slices.SortedFunc(maps.Values(t.owners), func(a, b *owner) int { return cmp.Compare(a.GetId(), b.GetId()) })
}

func (l *lock) describeGrant(granted grant) *protocol.RowLockInfo {
	info := &protocol.RowLockInfo{Key: []byte(l.key), Owner: granted.owner.RowLockOwner, Mode: granted.mode}
	for _, waiter := range l.queue {
		info.Waiters = append(info.Waiters, waiter.owner.RowLockOwner)
	}
	return info
}

// ListPage returns up to maxVisitedCount grants from start on, which may be nil. next is nil after the last page.
func (t *Table) ListPage(start *protocol.RowLockPosition) (infos []*protocol.RowLockInfo, next *protocol.RowLockPosition) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	visitedCount := 0
	for _, holder := range t.listOwnersLocked() {
		var index uint32
		if holder.GetId() < start.GetOwnerId() {
			continue
		} else if holder.GetId() == start.GetOwnerId() {
			index = start.GetIndex()
		}
		for ; int(index) < len(holder.locks); index++ {
			if visitedCount++; visitedCount > maxVisitedCount {
				return infos, &protocol.RowLockPosition{OwnerId: holder.GetId(), Index: index}
			}
			held := holder.locks[index]
			if i := held.findGrant(holder); i >= 0 && held.grants[i].index == index {
				infos = append(infos, held.describeGrant(held.grants[i]))
			}
		}
	}
	return infos, nil
}

// ListAwaited returns the grants of the locks that have waiters, and of each owner's newest lock.
func (t *Table) ListAwaited() (infos []*protocol.RowLockInfo) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	selected := map[*lock]struct{}{}
	for _, holder := range t.owners {
		if holder.waiter != nil {
			selected[holder.waiter.lock] = struct{}{}
		} else if len(holder.locks) > 0 {
			selected[holder.locks[len(holder.locks)-1]] = struct{}{}
		}
	}
	for held := range selected {
		for _, granted := range held.grants {
			infos = append(infos, held.describeGrant(granted))
		}
	}
	return infos
}

// Sample returns the locks of the maxCount oldest holders, and the number of locked keys.
func (t *Table) Sample(maxCount int) (oldest []*protocol.HeldLocks, totalCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, holder := range t.listOwnersLocked() {
		sampled := &protocol.HeldLocks{StartTs: holder.GetId(), ProcessId: holder.GetProcessId()}
		visited := holder.locks[:min(len(holder.locks), maxVisitedCount)]
		sampled.LockCount = uint64(len(holder.locks) - len(visited))
		for _, held := range visited {
			if held.findGrant(holder) < 0 || keys.IsAdvisoryQueueKey(keys.Key(held.key)) {
				continue
			}
			if sampled.LockCount++; sampled.FirstKey == nil {
				sampled.FirstKey = []byte(held.key)
			}
			sampled.WaiterCount += uint32(len(held.queue))
		}
		if sampled.LockCount > 0 {
			if oldest = append(oldest, sampled); len(oldest) == maxCount {
				break
			}
		}
	}
	return oldest, uint64(len(t.locks))
}
