package console

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/protocol"
	"tessel/internal/sql/activity"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/system"
)

// lockHolder is a transaction with its locks on all stores, as far as their samples have them.
type lockHolder struct {
	activity.LockOwner
	// oldest has the age, the start and the first key.
	oldest *protocol.HeldLocks
	// A committing transaction has both kinds of lock on the rows that it has locked before.
	rowLockCount, commitLockCount uint64
	waiterCount                   uint32
	// sessionLock is nil, or the advisory lock or table lock that is shown instead of the first key. sessionLockCount counts all of those.
	sessionLock      *activity.SessionLock
	sessionLockCount uint64
}

// mergeHolders joins the holders that are one transaction, and keeps their order.
func mergeHolders(holders []lockHolder, isSame func(a, b lockHolder) bool) (merged []lockHolder) {
	for _, holder := range holders {
		index := slices.IndexFunc(merged, func(known lockHolder) bool { return isSame(known, holder) })
		if index < 0 {
			merged = append(merged, holder)
			continue
		}
		known := &merged[index]
		known.ProcessID = cmp.Or(known.ProcessID, holder.ProcessID)
		known.rowLockCount += holder.rowLockCount
		known.commitLockCount += holder.commitLockCount
		known.waiterCount += holder.waiterCount
		known.sessionLockCount += holder.sessionLockCount
		if added := holder.sessionLock; added != nil && (known.sessionLock == nil || len(added.WaiterIDs) > len(known.sessionLock.WaiterIDs)) {
			known.sessionLock = added
		}
	}
	return merged
}

// selectOldestHolders returns up to maxLockCount, the oldest first. Of their owners, only a row lock's process ID is known.
func selectOldestHolders(stores []*protocol.StoreActivity) []lockHolder {
	var samples []*protocol.HeldLocks
	for _, store := range stores {
		samples = append(samples, store.OldestLocks...)
	}
	slices.SortStableFunc(samples, func(a, b *protocol.HeldLocks) int {
		return cmp.Or(cmp.Compare(a.StartTs, b.StartTs), bytes.Compare(a.FirstKey, b.FirstKey))
	})
	var holders []lockHolder
	for _, held := range samples {
		if len(holders) == maxLockCount && holders[maxLockCount-1].oldest.StartTs != held.StartTs {
			break
		}
		holder := lockHolder{LockOwner: activity.LockOwner{ProcessID: held.ProcessId}, oldest: held, waiterCount: held.WaiterCount}
		if held.RegionId == 0 {
			holder.rowLockCount = held.LockCount
		} else {
			holder.commitLockCount = held.LockCount
		}
		holders = mergeHolders(append(holders, holder), func(a, b lockHolder) bool { return a.oldest.StartTs == b.oldest.StartTs })
	}
	return holders
}

// findLockHolders asks the gateways for the sessions of the oldest holders. A session's row locks and its commit can differ in their start.
func (s *sampler) findLockHolders(ctx context.Context, stores []*protocol.StoreActivity) ([]lockHolder, error) {
	holders := selectOldestHolders(stores)
	requested := make([]*protocol.RowLockOwner, len(holders))
	for i, holder := range holders {
		requested[i] = &protocol.RowLockOwner{Id: holder.oldest.StartTs, ProcessId: holder.ProcessID}
	}
	var sessionLocks []activity.SessionLock
	var listing errgroup.Group
	listing.Go(func() (err error) {
		sessionLocks, err = s.Activity.ListSessionLocks(ctx)
		return err
	})
	owners, err := s.Activity.FindLockOwners(ctx, requested)
	for i, owner := range owners {
		holders[i].LockOwner = owner
	}
	err = errors.Join(err, listing.Wait())
	holders = addSessionLocks(holders, sessionLocks, s.Meta.ConvertLocalTime(time.Now()))
	return holders[:min(len(holders), maxLockCount)], err
}

// addSessionLocks returns one holder for each session. The oldest is first.
func addSessionLocks(holders []lockHolder, locks []activity.SessionLock, now time.Time) []lockHolder {
	// The prewrites of a table lock count only if no gateway has listed that. The row locks in their span are those of definitions.
	holders = slices.DeleteFunc(holders, func(holder lockHolder) bool {
		return catalog.GetTableLockSpan().ContainsKey(holder.oldest.FirstKey) &&
			(holder.rowLockCount > 0 || slices.ContainsFunc(locks, func(lock activity.SessionLock) bool { return lock.Owner == holder.LockOwner }))
	})
	for i, lock := range locks {
		oldest := &protocol.HeldLocks{StartTs: lock.GrantTs, AgeSeconds: max(now.Sub(protocol.Timestamp(lock.GrantTs).Time()), 0).Seconds()}
		holders = append(holders, lockHolder{LockOwner: lock.Owner, oldest: oldest, waiterCount: uint32(len(lock.WaiterIDs)), sessionLock: &locks[i], sessionLockCount: 1})
	}
	slices.SortStableFunc(holders, func(a, b lockHolder) int { return cmp.Compare(a.oldest.StartTs, b.oldest.StartTs) })
	holders = mergeHolders(holders, func(a, b lockHolder) bool { return a.ProcessID != 0 && a.ProcessID == b.ProcessID })
	// An advisory lock may be held for days, and must not displace a transaction.
	isIdle := func(holder lockHolder) bool {
		return holder.waiterCount == 0 && holder.rowLockCount+holder.commitLockCount == 0
	}
	for i := len(holders) - 1; i >= 0 && len(holders) > maxLockCount; i-- {
		if isIdle(holders[i]) {
			holders = slices.Delete(holders, i, i+1)
		}
	}
	return holders
}

type lockRow struct {
	AgeSeconds float64 `json:"ageSeconds"`
	Table      string  `json:"table"`
	Key        string  `json:"key"`
	LockCount  uint64  `json:"lockCount"`
	// Gateway is empty if no gateway has claimed the locks. ProcessID is 0 if they belong to no single session.
	Gateway     string `json:"gateway"`
	User        string `json:"user"`
	ProcessID   uint32 `json:"processId"`
	WaiterCount uint32 `json:"waiterCount"`
	// StartTS is too large for a JSON number.
	StartTS uint64 `json:"startTs,string"`
}

func (s *sample) describeLocks(described *overview) {
	for _, store := range s.activity.Stores {
		described.LockCount += store.LockCount
	}
	for _, holder := range s.lockHolders {
		oldest := holder.oldest
		var tableName, key string
		if holder.sessionLock != nil {
			tableName, key = system.DescribeSessionLock(*holder.sessionLock, s.catalog)
		} else {
			tableName, key = s.formatter.GetTableName(oldest.FirstKey), s.formatKey(oldest.FirstKey)
		}
		described.Locks = append(described.Locks, lockRow{
			AgeSeconds: oldest.AgeSeconds, Table: tableName, Key: key,
			LockCount: max(holder.rowLockCount, holder.commitLockCount) + holder.sessionLockCount, StartTS: oldest.StartTs,
			Gateway: holder.Gateway, User: holder.User, ProcessID: holder.ProcessID, WaiterCount: holder.waiterCount,
		})
	}
}
