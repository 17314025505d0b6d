package admission

import (
	"context"
	"sync"

	"tessel/internal/syncutil"
)

// The permits of one poll are about 0.5 ms of work for each core. A poll costs about as much as half a transaction.
const permitsPerCore, minPermitCount = 8, 32

// GateClass selects a queue of a Gate. The queues take turns, so a backlog of one class hardly delays the others.
type GateClass int

// The classes.
const (
	GateQuery    GateClass = iota // A transaction starts with a query.
	GateWrite                     // A transaction starts with any other statement.
	GateResponse                  // A commit has ended, usually together with hundreds of others.
	gateClassCount
)

// Gate keeps the backlog of a gateway that lacks CPU time out of Go's run queues and the kernel's list of readable sockets.
// Both are FIFO, so a message of another node would wait there for thousands of sessions, at each of its steps.
//
// Go polls the network only on a processor whose run queue is empty. The gate lets a few sessions pass, and the next
// ones once such a poll has reached a PollMarker behind all messages that have arrived. So it needs no estimate of the
// capacity, and a session that blocks holds nothing.
//
// A nil Gate admits everything. It is safe for concurrent use. See journal/gateway-queues.md.
type Gate struct {
	permitsPerPoll int
	needsPoll      syncutil.Signal

	mutex sync.Mutex
	// permitCount is 0 while a queue is not empty. A poll is due while it is at most half of permitsPerPoll,
	// so that the sessions of an idle gateway do not wait for it.
	permitCount int
	// queues have a channel for each waiting session, oldest first.
	queues       [gateClassCount][]chan struct{}
	arrivalCount int
}

// NewGate returns a gate for a process with coreCount cores. It needs a call of Run.
func NewGate(coreCount int) *Gate {
	permitCount := max(coreCount*permitsPerCore, minPermitCount)
	return &Gate{permitsPerPoll: permitCount, permitCount: permitCount, needsPoll: syncutil.NewSignal()}
}

// Wait returns when the caller may go on, or with the error of ctx. The caller should hold no lock that others wait for.
func (g *Gate) Wait(ctx context.Context, class GateClass) error {
	if g == nil {
		return nil
	}
	admitted := g.enqueue(class)
	if admitted == nil {
		return nil
	}
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// enqueue returns nil if it has taken a permit.
func (g *Gate) enqueue(class GateClass) (admitted chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.arrivalCount++; g.permitCount == 0 {
		admitted = make(chan struct{})
		g.queues[class] = append(g.queues[class], admitted)
	} else if g.permitCount--; g.permitCount == g.permitsPerPoll/2 {
		g.needsPoll.Notify()
	}
	return admitted
}

// Run admits sessions until ctx ends or waitForPoll fails.
func (g *Gate) Run(ctx context.Context, waitForPoll func() error) error {
	var admitted []chan struct{}
	for {
		select {
		case <-g.needsPoll:
		case <-ctx.Done():
			return nil
		}
		if err := waitForPoll(); err != nil {
			return err
		}
		// A wake-up can be a system call, so it follows the release of the mutex.
		admitted = g.renewPermits(admitted[:0])
		for _, session := range admitted {
			close(session)
		}
	}
}

// renewPermits moves the sessions that get a permit to the end of admitted.
func (g *Gate) renewPermits(admitted []chan struct{}) []chan struct{} {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.permitCount = g.permitsPerPoll
	for previousCount := 0; g.permitCount != previousCount; {
		previousCount = g.permitCount
		for class, queue := range g.queues {
			if len(queue) > 0 && g.permitCount > 0 {
				admitted = append(admitted, queue[0])
				queue[0], g.queues[class] = nil, queue[1:]
				g.permitCount--
			}
		}
	}
	if g.permitCount <= g.permitsPerPoll/2 {
		g.needsPoll.Notify()
	}
	return admitted
}
