package store

import (
	"context"
	"sync"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

const (
	// minLargePrewriteBytes marks the locks of a large transaction, and is the least change of all locks that counts as progress.
	minLargePrewriteBytes = 64 << 10
	// A wait for lock memory ends once there has been no progress for lockMemoryStallTimeout.
	lockMemoryPollInterval, lockMemoryStallTimeout, maxLockMemoryWait = 20 * time.Millisecond, 2 * time.Second, time.Minute
)

// lockMemory bounds the locks of large transactions. Every replica holds a transaction's rows in memory until it
// has committed, and the leader's own locks stand for theirs. The second half of the limit is for the oldest
// large transaction, so that many of them cannot fill it together and all fail. Small transactions do not pass here.
type lockMemory struct {
	limitBytes int64

	mutex sync.Mutex
	// admittedBytes are on their way to becoming locks. waitingBytes are those of the requests that wait.
	admittedBytes, waitingBytes int64
}

// admit waits until the prewrites among commands, which are of one transaction, fit. release follows their application.
func (m *lockMemory) admit(ctx context.Context, rows *mvcc.Engine, commands []*protocol.RegionCommand) (release func(), isAdmitted bool) {
	var sizeBytes int64
	var startTS protocol.Timestamp
	for _, command := range commands {
		prewrite := command.GetCommand().GetPrewrite()
		sizeBytes, startTS = sizeBytes+int64(len(prewrite.GetMutations())), protocol.Timestamp(prewrite.GetStartTs())
	}
	if sizeBytes == 0 {
		return func() {}, true
	}
	isQueueFull := m.add(&m.waitingBytes, sizeBytes) > m.limitBytes
	defer m.add(&m.waitingBytes, -sizeBytes)
	var lastBytes int64
	for startTime, progressTime := time.Now(), time.Now(); ctx.Err() == nil; timeutil.Sleep(ctx, lockMemoryPollInterval) {
		lockBytes, oldestTS := rows.MeasureLocks(minLargePrewriteBytes)
		if max(lockBytes-lastBytes, lastBytes-lockBytes) >= minLargePrewriteBytes {
			lastBytes, progressTime = lockBytes, time.Now()
		}
		isOldest := startTS <= oldestTS && oldestTS != protocol.MaxTimestamp
		isLastAttempt := isQueueFull && !isOldest || time.Since(progressTime) >= lockMemoryStallTimeout || time.Since(startTime) >= maxLockMemoryWait
		limitBytes := m.limitBytes / 2
		if isOldest || isLastAttempt {
			limitBytes = m.limitBytes
		}
		if m.tryAdmit(sizeBytes, limitBytes-lockBytes) {
			return func() { m.add(&m.admittedBytes, -sizeBytes) }, true
		} else if isLastAttempt {
			break
		}
	}
	return nil, false
}

// add changes one of the fields of m, and returns its new value.
func (m *lockMemory) add(field *int64, growth int64) int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	*field += growth
	return *field
}

func (m *lockMemory) tryAdmit(sizeBytes, freeBytes int64) (isAdmitted bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isAdmitted = m.admittedBytes+sizeBytes <= freeBytes; isAdmitted {
		m.admittedBytes += sizeBytes
	}
	return isAdmitted
}
