package meta

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"tessel/internal/protocol"
)

// retentionWindow measures the retention on the monotonic clock, so that a jump of the oracle's time does not shorten it.
type retentionWindow struct {
	// getRetention returns the cluster's current setting.
	getRetention func() time.Duration
	mutex        sync.Mutex
	// retention is the setting that samples refers to.
	retention time.Duration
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

func (s *state) applyRetention(nanoseconds int64) {
	s.cluster.RetentionNanoseconds = nanoseconds
	s.retentionNanoseconds.Store(nanoseconds)
}

func (s *state) applyRetentionWindow(window *protocol.RetentionWindow) {
	if window == nil {
		return
	}
	nextAge := time.Duration(window.NextAgeNanoseconds)
	s.cluster.RetentionWindow = window
	s.retentionSamples = [2][]retentionSample{s.retentionSamples[1], {
		{startTS: protocol.Timestamp(window.Start), sampleTime: time.Now()},
		{startTS: protocol.Timestamp(window.NextStart).Add(-nextAge), sampleTime: time.Now().Add(-nextAge)},
	}}
}

// inheritRetentionWindow continues the window of the previous leader, whose clock may have been behind. The state is locked.
func (s *state) inheritRetentionWindow(defaultRetention time.Duration) *retentionWindow {
	getRetention := func() time.Duration { return cmp.Or(time.Duration(s.retentionNanoseconds.Load()), defaultRetention) }
	window := &retentionWindow{getRetention: getRetention, retention: getRetention()}
	if s.gc.SafePoint != 0 {
		window.samples = []retentionSample{{startTS: protocol.Timestamp(s.gc.SafePoint), sampleTime: time.Now()}}
	}
	for _, samples := range s.retentionSamples {
		if samples != nil && (window.samples == nil || samples[0].getCurrentStart() >= window.samples[0].getCurrentStart()) {
			window.samples = slices.Clone(samples)
		}
	}
	return window
}

// describe returns what the next leader needs, given the oracle's currentTS.
func (w *retentionWindow) describe(currentTS protocol.Timestamp) *protocol.RetentionWindow {
	start := uint64(w.getStart(currentTS))
	window := &protocol.RetentionWindow{Start: start, NextStart: start}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.samples) > 1 {
		window.NextStart, window.NextAgeNanoseconds = uint64(w.samples[1].getCurrentStart()), int64(time.Since(w.samples[1].sampleTime))
	}
	return window
}

// updateRetentionLocked shifts the samples after a change of the setting.
func (w *retentionWindow) updateRetentionLocked() {
	if retention := w.getRetention(); retention != w.retention {
		for i := range w.samples {
			w.samples[i].startTS = w.samples[i].startTS.Add(w.retention - retention)
		}
		w.retention = retention
	}
}

// addSample records the oracle's currentTS.
func (w *retentionWindow) addSample(currentTS protocol.Timestamp) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.updateRetentionLocked()
	w.samples = append(w.samples, retentionSample{startTS: currentTS.Add(-w.retention), sampleTime: time.Now()})
	for len(w.samples) > 1 && time.Since(w.samples[1].sampleTime) >= w.retention {
		w.samples = w.samples[1:]
	}
}

// getStart returns the start of the window, given the oracle's currentTS.
func (w *retentionWindow) getStart(currentTS protocol.Timestamp) protocol.Timestamp {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.updateRetentionLocked()
	startTS := currentTS.Add(-w.retention)
	for _, sample := range w.samples {
		startTS = min(startTS, sample.getCurrentStart())
	}
	return startTS
}

func (s *timestampService) getRetentionStart(ctx context.Context, _ *protocol.MetaAck) (*protocol.RetentionStart, error) {
	now, err := s.getTimestamps(ctx, &protocol.GetTimestampsRequest{Count: 1})
	if err != nil {
		return nil, err
	}
	start := &protocol.RetentionStart{
		Timestamp:            uint64(s.retentionWindow.getStart(protocol.Timestamp(now.FirstTimestamp))),
		RetentionNanoseconds: int64(s.retentionWindow.getRetention()),
	}
	// A retention that has been raised brings back no version.
	s.state.inspect(func() { start.Timestamp = max(start.Timestamp, s.state.gc.SafePoint) })
	return start, nil
}

func (s *timestampService) setRetention(ctx context.Context, request *protocol.SetRetentionRequest) (*protocol.MetaAck, error) {
	return s.acknowledge(ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_SetRetention{SetRetention: request.RetentionNanoseconds}})
}
