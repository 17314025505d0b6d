package store

import (
	"time"

	"tessel/internal/protocol"
)

// Another program can take a disk below the limits of disk_space.go, with far more space left than a small deletion needs.
// Each leader may then still write a small share of what is left. That is no second limit of free space, because a
// series of deletions would reach it too, and leave no space for the compactions that must follow.

const (
	// The allowance of a kind of write is its reserveDivisor/allowanceDivisor of the free space above minAllowanceFreeBytes:
	// 1/64 for deletions, and 1/32 for their collection.
	allowanceDivisor      = 256
	minAllowanceFreeBytes = 4 << 20
	// A write takes at most 1/remainderDivisor of the rest of an allowance, so that a refused statement leaves some for smaller ones.
	remainderDivisor = 4
	// allowanceIdleTimeout ends the allowance of an earlier shortage. Writes that keep trying do not renew theirs.
	allowanceIdleTimeout = 10 * time.Minute
)

type allowanceKey struct {
	nodeID         protocol.NodeID
	reserveDivisor int64
}

// allowance counts the writes that have passed their limit on one disk since it had startFreeBytes.
type allowance struct {
	startFreeBytes, spentBytes int64
	checkTime                  time.Time
}

// getAllowanceLocked renews the allowance if the disk has more than at its start, since the earlier writes have then cost nothing.
func (l *diskSpaceLimiter) getAllowanceLocked(key allowanceKey, freeBytes int64) *allowance {
	if l.allowances == nil {
		l.allowances = map[allowanceKey]*allowance{}
	}
	if old := l.allowances[key]; old == nil || freeBytes > old.startFreeBytes || time.Since(old.checkTime) >= allowanceIdleTimeout {
		l.allowances[key] = &allowance{startFreeBytes: freeBytes}
	}
	l.allowances[key].checkTime = time.Now()
	return l.allowances[key]
}

// spendAllowance reports whether write fits in the allowance of each disk that is below its limit, and then counts it.
func (l *diskSpaceLimiter) spendAllowance(write diskWrite) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var allowances []*allowance
	for _, replica := range l.listLimitingReplicas(write.region) {
		space := l.getDiskSpace(replica.Node())
		if space == nil || write.getSpareBytes(space) >= 0 {
			continue
		}
		freeBytes := int64(space.FreeBytes)
		current := l.getAllowanceLocked(allowanceKey{replica.Node(), write.reserveDivisor}, freeBytes)
		if current.spentBytes+remainderDivisor*write.sizeBytes > (freeBytes-minAllowanceFreeBytes)/allowanceDivisor*write.reserveDivisor {
			return false
		}
		allowances = append(allowances, current)
	}
	for _, current := range allowances {
		current.spentBytes += write.sizeBytes
	}
	return true
}
