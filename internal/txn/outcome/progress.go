package outcome

import (
	"context"
	"sync"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// Progress is what a running batch tells readers. It has at most one decision in flight, and is safe for concurrent use.
type Progress struct {
	finder  *Finder
	startTS protocol.Timestamp

	mutex sync.Mutex
	// outcome has every decision that is not in flight.
	outcome mvcc.Outcome
	// maxReadTS is the highest timestamp at which a reader has asked.
	maxReadTS protocol.Timestamp
	// decisionDone is nil unless a decision is in flight, which commits at or above decisionTS.
	decisionDone chan struct{}
	decisionTS   protocol.Timestamp
	decisionTime time.Time
	// isFinished is set once the gateway no longer answers for the batch.
	isFinished bool
}

// Track lets readers find the batch at startTS until finish is called.
func (f *Finder) Track(startTS protocol.Timestamp) (progress *Progress, finish func()) {
	progress = &Progress{finder: f, startTS: startTS, outcome: mvcc.Outcome{Status: mvcc.StatusPending}}
	f.runningBatches.Store(startTS, progress)
	return progress, sync.OnceFunc(func() {
		f.runningBatches.Delete(startTS)
		progress.mutex.Lock()
		defer progress.mutex.Unlock()
		progress.isFinished = true
		progress.wakeReadersLocked()
	})
}

// BeginDecision must precede each commit command of the batch. It returns the timestamp for that command, which is above every read that was answered.
func (p *Progress) BeginDecision(oracleCommitTS protocol.Timestamp) (commitTS protocol.Timestamp) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	commitTS = max(oracleCommitTS, p.maxReadTS+1)
	// After a command without effect, a duplicate of it may still be on its way.
	if p.decisionDone == nil {
		p.decisionDone, p.decisionTS, p.decisionTime = make(chan struct{}), commitTS, time.Now()
	}
	return commitTS
}

// getDecisionAge returns how long the decision has been in flight, or 0 if there is none.
func (p *Progress) getDecisionAge() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.decisionDone == nil {
		return 0
	}
	return time.Since(p.decisionTime)
}

// FinishDecision takes an outcome that has the decision in flight, if there is one, or is closed.
func (p *Progress) FinishDecision(outcome mvcc.Outcome) {
	p.finder.Add(p.startTS, outcome)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.outcome = p.outcome.Merge(outcome); p.decisionDone != nil {
		p.finder.decisionLatency.record(time.Since(p.decisionTime))
	}
	p.wakeReadersLocked()
}

func (p *Progress) wakeReadersLocked() {
	if p.decisionDone != nil {
		close(p.decisionDone)
		p.decisionDone = nil
	}
}

// readOutcome returns an outcome that is complete at readTS, unless the batch finishes or ctx ends first.
func (p *Progress) readOutcome(ctx context.Context, readTS protocol.Timestamp) (outcome mvcc.Outcome, isKnown bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.maxReadTS = max(p.maxReadTS, readTS)
	// A later decision is above readTS, so one wait is enough.
	if done := p.decisionDone; done != nil && p.decisionTS <= readTS {
		p.mutex.Unlock()
		select {
		case <-done:
		case <-ctx.Done():
		}
		if p.mutex.Lock(); p.decisionDone == done {
			return mvcc.Outcome{}, false
		}
	}
	return p.outcome.Merge(mvcc.Outcome{Status: mvcc.StatusPending, CompleteThroughTS: readTS}), !p.isFinished
}
