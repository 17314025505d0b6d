package console

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/sql/activity"
	"tessel/internal/sql/catalog"
)

func TestHolderOfATableLockIsShownWithItsWaiters(t *testing.T) {
	s, described := newLargeSample(), &overview{}
	newLock := func(processID uint32, waiterIDs ...uint32) activity.SessionLock {
		held := &protocol.SessionLock{Key: catalog.GetTableLockKey(100), GrantTs: uint64(processID)}
		return activity.SessionLock{SessionLock: held, Owner: activity.LockOwner{Gateway: "gateway-1", ProcessID: processID}, WaiterIDs: waiterIDs}
	}
	var locks []activity.SessionLock
	for processID := range uint32(2 * maxLockCount) {
		locks = append(locks, newLock(1+processID))
	}
	blocking := newLock(99, 7)
	prewrite := lockHolder{LockOwner: blocking.Owner, oldest: &protocol.HeldLocks{StartTs: 98, FirstKey: blocking.Key}, commitLockCount: 3}
	s.lockHolders = addSessionLocks([]lockHolder{prewrite}, append(locks, blocking), time.Now())
	s.describeLocks(described)
	require.Len(t, described.Locks, maxLockCount)
	youngest := described.Locks[maxLockCount-1]
	youngest.AgeSeconds = 0
	require.Equal(t, lockRow{Key: "table lock", LockCount: 1, Gateway: "gateway-1", ProcessID: 99, WaiterCount: 1, StartTS: 99}, youngest)
}
