package exec

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/plan"
	"tessel/internal/vector"
)

// maxNoteCount bounds the lines of a node that runs many times.
const maxNoteCount = 8

// Statistics collects the figures of EXPLAIN ANALYZE. The zero value is ready for use.
type Statistics struct {
	mutex sync.Mutex
	nodes map[*plan.Node]*nodeStatistics
}

type nodeStatistics struct {
	rowCount atomic.Int64
	// spilledSize is the bytes of the temporary files of the stores, at the root of their
	// fragment, or of the gateway, at the root of the plan.
	spilledSize atomic.Int64
	// runCount is 0 for a node of a fragment, which has only rowCount.
	runCount int
	// duration is the time from the start of a run to its end, without the time
	// that a serial consumer took.
	duration time.Duration
	notes    []string
}

func (s *Statistics) getNode(node *plan.Node) *nodeStatistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.nodes == nil {
		s.nodes = map[*plan.Node]*nodeStatistics{}
	}
	if s.nodes[node] == nil {
		s.nodes[node] = &nodeStatistics{}
	}
	return s.nodes[node]
}

// observe returns a consumer that measures one run of node, which stopTimer ends.
// s may be nil.
func (s *Statistics) observe(node *plan.Node, out consumer) (observed consumer, stopTimer func()) {
	if s == nil {
		return out, func() {}
	}
	statistics, start := s.getNode(node), time.Now()
	statistics.runCount++
	observed = out
	observed.newSink = func() sink {
		next := countRows(&statistics.rowCount, out.newSink())
		if out.isConcurrent {
			return next
		}
		return func(batch *vector.Batch) error {
			consumerStart := time.Now()
			defer func() { statistics.duration -= time.Since(consumerStart) }()
			return next(batch)
		}
	}
	return observed, func() { statistics.duration += time.Since(start) }
}

// countOutput is observe for a node that runs on several goroutines at once. s may be nil.
func (s *Statistics) countOutput(node *plan.Node, out consumer) consumer {
	if s == nil {
		return out
	}
	return consumer{newSink: func() sink { return countRows(&s.getNode(node).rowCount, out.newSink()) }, isConcurrent: out.isConcurrent}
}

// observeGather measures one run of a Gather or a Stage whose rows are not decoded, so that
// their count is that of its fragment. s may be nil.
func (s *Statistics) observeGather(node *plan.Node) (stopTimer func()) {
	if s == nil {
		return func() {}
	}
	_, stop := s.observe(node, consumer{})
	return func() {
		stop()
		s.getNode(node).rowCount.Store(s.getNode(node.Inputs[0]).rowCount.Load())
	}
}

func countRows(rowCount *atomic.Int64, next sink) sink {
	return func(batch *vector.Batch) error {
		rowCount.Add(int64(batch.RowCount))
		return next(batch)
	}
}

// addNote adds a line to node. s may be nil.
func (s *Statistics) addNote(node *plan.Node, line string) {
	if s == nil {
		return
	}
	statistics := s.getNode(node)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(statistics.notes) < maxNoteCount && !slices.Contains(statistics.notes, line) {
		statistics.notes = append(statistics.notes, line)
	}
}

// newAnnotator returns the function that adds a line to node, or nil if s is nil.
func (s *Statistics) newAnnotator(node *plan.Node) func(line string) {
	if s == nil {
		return nil
	}
	return func(line string) { s.addNote(node, line) }
}

// Annotate returns the lines of node for plan.Explain, after the execution has ended.
func (s *Statistics) Annotate(node *plan.Node) []string {
	statistics := s.nodes[node]
	if statistics == nil {
		return nil
	}
	line := fmt.Sprintf("Actual: rows=%d", statistics.rowCount.Load())
	if statistics.runCount > 0 {
		line += fmt.Sprintf(" time=%.3fms", statistics.duration.Seconds()*1000)
	}
	if statistics.runCount > 1 {
		line += fmt.Sprintf(" loops=%d", statistics.runCount)
	}
	lines := append([]string{line}, statistics.notes...)
	if size := statistics.spilledSize.Load(); size > 0 {
		lines = append(lines, fmt.Sprintf("Spilled: %d bytes", size))
	}
	return lines
}
