package history

import (
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"tessel/internal/protocol"
)

const (
	// maxReadAge is how far stale reads and reads at a given timestamp go back.
	maxReadAge = 4 * time.Second
	// maxPendingEventCount is the number of unchecked events at which the clients wait.
	maxPendingEventCount = 200_000
	maxViolationCount    = 10
)

// operation is a transaction whose events are not all recorded.
type operation struct {
	startTime time.Duration
	// lowerBound is the lowest timestamp that the promises allow it.
	lowerBound protocol.Timestamp
}

// acknowledgement says that commitTS was known to be acknowledged at knownTime.
type acknowledgement struct {
	knownTime time.Duration
	commitTS  protocol.Timestamp
}

// recorder collects the events of concurrent clients, and knows which of them are ready to be checked.
type recorder struct {
	startTime time.Time
	// violated is closed at the first violation.
	violated chan struct{}

	mutex sync.Mutex
	// lastTime makes the clock strictly increasing, so that it orders events at the same instant of virtual time.
	lastTime time.Duration
	// acknowledgements increases in both fields. Only its first element is older than maxReadAge at the last takeEvents.
	acknowledgements []acknowledgement
	operations       map[*operation]struct{}
	commits          []commitEvent
	reads            []readEvent
	refusals         []refusalEvent
	report           Report
}

func newRecorder() *recorder {
	return &recorder{
		startTime: time.Now(), violated: make(chan struct{}), acknowledgements: []acknowledgement{{}}, operations: map[*operation]struct{}{},
		report: Report{ErrorCounts: map[string]int{}},
	}
}

func (r *recorder) getTime() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.advanceClock()
}

func (r *recorder) advanceClock() time.Duration {
	r.lastTime = max(r.lastTime+1, time.Since(r.startTime))
	return r.lastTime
}

// findAcknowledgement returns the index of the last acknowledgement that was known at limit.
func (r *recorder) findAcknowledgement(limit time.Duration) int {
	return max(sort.Search(len(r.acknowledgements), func(i int) bool { return r.acknowledgements[i].knownTime > limit })-1, 0)
}

// beginOperation registers an operation that must see the commits acknowledged more than age ago. age is at most maxReadAge.
func (r *recorder) beginOperation(age time.Duration) *operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	started := &operation{startTime: r.advanceClock()}
	started.lowerBound = r.acknowledgements[r.findAcknowledgement(started.startTime-age)].commitTS
	r.operations[started] = struct{}{}
	return started
}

func (r *recorder) endOperation(ended *operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.operations, ended)
}

func (r *recorder) recordCommit(commit commitEvent) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.commits = append(r.commits, commit)
	r.report.CommitCount++
	if commit.ackTime != 0 && commit.gapStart == 0 && commit.commitTS > r.acknowledgements[len(r.acknowledgements)-1].commitTS {
		r.acknowledgements = append(r.acknowledgements, acknowledgement{knownTime: r.advanceClock(), commitTS: commit.commitTS})
	}
}

func (r *recorder) recordRead(read readEvent) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reads = append(r.reads, read)
}

func (r *recorder) recordRefusal(refusal refusalEvent) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	refusal.endTime = r.advanceClock()
	r.refusals = append(r.refusals, refusal)
}

// takeEvents returns the events since the last call, and the timestamp that no further event may be below.
func (r *recorder) takeEvents() (commits []commitEvent, reads []readEvent, refusals []refusalEvent, limit protocol.Timestamp) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.acknowledgements = r.acknowledgements[r.findAcknowledgement(r.advanceClock()-maxReadAge):]
	limit = r.acknowledgements[0].commitTS
	for running := range r.operations {
		limit = min(limit, running.lowerBound)
	}
	commits, reads, r.commits, r.reads = r.commits, r.reads, nil, nil
	refusals, r.refusals = r.refusals, nil
	return commits, reads, refusals, limit
}

func (r *recorder) recordViolation(violation Violation) {
	r.updateReport(func(report *Report) {
		if len(report.Violations) == 0 {
			close(r.violated)
		}
		if len(report.Violations) < maxViolationCount {
			report.Violations = append(report.Violations, violation)
		}
	})
}

func (r *recorder) updateReport(update func(*Report)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.report)
}

func (r *recorder) copyReport() *Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := r.report
	report.ErrorCounts, report.Violations, report.Stalls = maps.Clone(report.ErrorCounts), slices.Clone(report.Violations), slices.Clone(report.Stalls)
	return &report
}
