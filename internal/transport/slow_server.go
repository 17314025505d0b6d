package transport

import (
	"sync/atomic"
	"time"
)

const (
	// A server is slow while its last response took slowResponseTime and minHeldCallCount calls are open.
	slowResponseTime = 24 * time.Millisecond
	minHeldCallCount = 3
	// The writes to it are then a quarter of that response time apart, up to maxWriteInterval.
	maxWriteInterval = 32 * time.Millisecond
)

// writeSpacing bounds the packets that one client sends to a slow server. A server that all clients
// need, such as the leader of a hot region, would otherwise spend its CPU on receiving them.
type writeSpacing struct {
	// responseTime is the time.Duration of the call that has completed last.
	responseTime atomic.Int64
	// lastWrite belongs to the connection's writer.
	lastWrite time.Time
}

func (s *writeSpacing) recordResponse(start time.Time) {
	s.responseTime.Store(int64(time.Since(start)))
}

func (s *writeSpacing) waitBeforeWrite(openCallCount int) {
	if responseTime := time.Duration(s.responseTime.Load()); responseTime >= slowResponseTime && openCallCount >= minHeldCallCount {
		time.Sleep(min(responseTime/4, maxWriteInterval) - time.Since(s.lastWrite))
	}
	s.lastWrite = time.Now()
}
