package meta

import (
	"context"
	"sync"
	"time"

	"tessel/internal/protocol"
)

// retentionWindow measures the retention on the monotonic clock, so that a jump of the oracle's time does not shorten it.
type retentionWindow struct {
	retention time.Duration
	mutex     sync.Mutex
	// samples is in order of time, and has at most one from before the window.
	samples []retentionSample
}

// retentionSample is the oracle's time minus the retention, at sampleTime.
type retentionSample struct {
	startTS    protocol.Timestamp
	sampleTime time.Time
}

func (s retentionSample) getCurrentStart() protocol.Timestamp {
	return s.startTS.Add(time.Since(s.sampleTime))
}

func (s *state) applyRetentionStart(start uint64) {
	if start != 0 {
		s.cluster.RetentionStart = start
		s.retentionStarts = [2]retentionSample{s.retentionStarts[1], {startTS: protocol.Timestamp(start), sampleTime: time.Now()}}
	}
}

// inheritRetentionWindow continues the window of the previous leader, whose clock may have been behind. The state is locked.
func (s *state) inheritRetentionWindow(retention time.Duration) *retentionWindow {
	window, startTS := &retentionWindow{retention: retention}, protocol.Timestamp(s.gc.SafePoint)
	for _, sample := range s.retentionStarts {
		if sample.startTS != 0 {
			startTS = max(startTS, sample.getCurrentStart())
		}
	}
	if startTS != 0 {
		window.samples = []retentionSample{{startTS: startTS, sampleTime: time.Now()}}
	}
	return window
}

// addSample records the oracle's currentTS.
func (w *retentionWindow) addSample(currentTS protocol.Timestamp) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.samples = append(w.samples, retentionSample{startTS: currentTS.Add(-w.retention), sampleTime: time.Now()})
	for len(w.samples) > 1 && time.Since(w.samples[1].sampleTime) >= w.retention {
		w.samples = w.samples[1:]
	}
}

// getStart returns the start of the window, given the oracle's currentTS.
func (w *retentionWindow) getStart(currentTS protocol.Timestamp) protocol.Timestamp {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	startTS := currentTS.Add(-w.retention)
	for _, sample := range w.samples {
		startTS = min(startTS, sample.getCurrentStart())
	}
	return startTS
}

func (l *leader) getRetentionStart(ctx context.Context, _ *protocol.MetaAck) (*protocol.RetentionStart, error) {
	now, err := l.getTimestamps(ctx, &protocol.GetTimestampsRequest{Count: 1})
	if err != nil {
		return nil, err
	}
	return &protocol.RetentionStart{Timestamp: uint64(l.retentionWindow.getStart(protocol.Timestamp(now.FirstTimestamp)))}, nil
}
