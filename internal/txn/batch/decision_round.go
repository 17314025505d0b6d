package batch

import (
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
)

// A busy gateway has several open batches. If each decided by itself, the gateway would nearly always have a decision in flight,
// for which scans wait, and the leader of its outcomes would have no idle time. So they decide together, in rounds.

// decisionRound is the decisions that share one timestamp and one request.
type decisionRound struct {
	scheduler *decisionScheduler
	// takers has a function for each batch, which fixes the members of its decision.
	takers     []func()
	hasStarted chan struct{}

	isRequested atomic.Bool
	// hasTimestamp is closed once timestamp or err is set.
	hasTimestamp chan struct{}
	timestamp    protocol.Timestamp
	err          error
}

// getTimestamp requests the timestamp on its first call, which follows all takers.
func (r *decisionRound) getTimestamp() (protocol.Timestamp, error) {
	if !r.isRequested.Swap(true) {
		r.timestamp, r.err = r.scheduler.getTimestamp()
		close(r.hasTimestamp)
	}
	<-r.hasTimestamp
	return r.timestamp, r.err
}

// decisionScheduler forms the rounds of one gateway. It is safe for concurrent use.
type decisionScheduler struct {
	getTimestamp func() (protocol.Timestamp, error)

	mutex sync.Mutex
	// nextRound is nil unless a batch waits for it.
	nextRound     *decisionRound
	lastStartTime time.Time
}

func (s *decisionScheduler) newRound() *decisionRound {
	return &decisionRound{scheduler: s, hasStarted: make(chan struct{}), hasTimestamp: make(chan struct{})}
}

// joinRound returns the next round once that has called take. Rounds are interval apart; with 0, the caller gets one of its own.
func (s *decisionScheduler) joinRound(interval time.Duration, take func()) *decisionRound {
	if interval == 0 {
		take()
		return s.newRound()
	}
	s.mutex.Lock()
	isFirst, delay := s.nextRound == nil, interval-time.Since(s.lastStartTime)
	if isFirst {
		s.nextRound = s.newRound()
	}
	round := s.nextRound
	round.takers = append(round.takers, take)
	s.mutex.Unlock()
	if isFirst {
		time.Sleep(delay)
		s.startRound(round)
	}
	<-round.hasStarted
	return round
}

func (s *decisionScheduler) startRound(round *decisionRound) {
	s.mutex.Lock()
	s.nextRound, s.lastStartTime = nil, time.Now()
	s.mutex.Unlock()
	for _, take := range round.takers {
		take()
	}
	close(round.hasStarted)
}
