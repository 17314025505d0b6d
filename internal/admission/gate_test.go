package admission

import (
	"context"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// gateFixture has a gate whose polls end only in finishPoll.
type gateFixture struct {
	gate           *Gate
	polls          chan struct{}
	admittedCounts [gateClassCount]atomic.Int64
}

func newGateFixture(t *testing.T) *gateFixture {
	f := &gateFixture{gate: NewGate(1), polls: make(chan struct{})}
	go func() {
		_ = f.gate.Run(t.Context(), func() error {
			select {
			case <-f.polls:
			case <-t.Context().Done():
			}
			return t.Context().Err()
		})
	}()
	return f
}

func (f *gateFixture) startSessions(ctx context.Context, class GateClass, count int) {
	for range count {
		go func() {
			if f.gate.Wait(ctx, class) == nil {
				f.admittedCounts[class].Add(1)
			}
		}()
	}
	synctest.Wait()
}

// finishPoll reports whether the gate was waiting for a poll.
func (f *gateFixture) finishPoll() bool {
	defer synctest.Wait()
	select {
	case f.polls <- struct{}{}:
		return true
	default:
		return false
	}
}

func TestGateBoundsTheSessionsBetweenPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGateFixture(t)
		f.startSessions(t.Context(), GateWrite, 10*minPermitCount)
		for pollCount := range 10 {
			require.EqualValues(t, (pollCount+1)*minPermitCount, f.admittedCounts[GateWrite].Load())
			require.True(t, f.finishPoll())
		}
		require.False(t, f.finishPoll(), "an idle gate must not poll")
	})
}

func TestQueryPassesTheBacklogOfOtherClasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newGateFixture(t)
		f.startSessions(t.Context(), GateWrite, 1000)
		f.startSessions(t.Context(), GateResponse, 1000)
		f.startSessions(t.Context(), GateQuery, 2)
		require.True(t, f.finishPoll())
		require.EqualValues(t, 2, f.admittedCounts[GateQuery].Load())
		require.EqualValues(t, minPermitCount/2-1, f.admittedCounts[GateResponse].Load())
		require.EqualValues(t, minPermitCount+minPermitCount/2-1, f.admittedCounts[GateWrite].Load())
	})
}

func TestGateAdmitsEverySessionOfAnyBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, expected := newGateFixture(t), 0
		for count := range 3 * minPermitCount {
			ctx, cancel := context.WithCancel(t.Context())
			f.startSessions(ctx, GateQuery, count%5)
			f.startSessions(t.Context(), GateWrite, count)
			f.startSessions(ctx, GateResponse, count%7)
			for cancel(); f.finishPoll(); {
			}
			expected += count
			require.EqualValues(t, expected, f.admittedCounts[GateWrite].Load())
			require.Greater(t, f.gate.permitCount, minPermitCount/2)
		}
	})
}

// On one processor, Go polls the network only after 10 ms while goroutines are runnable. The marker must force a poll.
func TestPollMarkerFollowsEarlierMessages(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	marker, err := NewPollMarker()
	require.NoError(t, err)
	defer func() { require.NoError(t, marker.Close()) }()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	var receivedCount atomic.Int64
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer func() { require.NoError(t, writer.Close()) }()
	receiver.Go(func() {
		defer func() { _ = reader.Close() }()
		for buffer := make([]byte, 1); ; receivedCount.Add(1) {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	})
	const messageCount = 200
	promptCount := 0
	for index := range int64(messageCount) {
		_, err := writer.Write([]byte{0})
		require.NoError(t, err)
		// The receiver is runnable after the first wait, and has run after the second.
		require.NoError(t, marker.Wait())
		require.NoError(t, marker.Wait())
		if receivedCount.Load() > index {
			promptCount++
		}
	}
	// The runtime's monitor thread polls too, and may be preempted before it has queued the receiver.
	require.Greater(t, promptCount, messageCount/2)
}
