package console

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tessel/internal/protocol"
	"tessel/internal/sql/activity"
)

// lockHolder is a transaction with its locks on all stores, as far as their samples have them.
type lockHolder struct {
	activity.LockOwner
	// oldest has the age, the start and the first key.
	oldest *protocol.HeldLocks
	// A committing transaction has both kinds of lock on the rows that it has locked before.
	rowLockCount, commitLockCount uint64
	waiterCount                   uint32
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
	owners, err := s.Activity.FindLockOwners(ctx, requested)
	for i, owner := range owners {
		holders[i].LockOwner = owner
	}
	return mergeHolders(holders, func(a, b lockHolder) bool { return a.ProcessID != 0 && a.ProcessID == b.ProcessID }), err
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
		described.Locks = append(described.Locks, lockRow{
			AgeSeconds: oldest.AgeSeconds, Table: s.formatter.GetTableName(oldest.FirstKey), Key: s.formatKey(oldest.FirstKey),
			LockCount: max(holder.rowLockCount, holder.commitLockCount), StartTS: oldest.StartTs,
			Gateway: holder.Gateway, User: holder.User, ProcessID: holder.ProcessID, WaiterCount: holder.waiterCount,
		})
	}
}
