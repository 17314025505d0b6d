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
	queues      [gateClassCount]gateQueue

	arrivalCount, waiterCount int
}

// gateQueue is a linked list, oldest first, so that nothing is allocated under the gate's mutex. During a garbage
// collection an allocation can take milliseconds, and queries would wait for the mutex behind hundreds of writers.
type gateQueue struct{ first, last *gateWaiter }

type gateWaiter struct {
	admitted chan struct{}
	next     *gateWaiter
}

func (q *gateQueue) push(waiter *gateWaiter) {
	if q.first == nil {
		q.first = waiter
	} else {
		q.last.next = waiter
	}
	q.last = waiter
}

// pop returns nil if the queue is empty.
func (q *gateQueue) pop() (waiter *gateWaiter) {
	if waiter = q.first; waiter != nil {
		q.first = waiter.next
	}
	return waiter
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
	if g.takePermit(class, nil) {
		return nil
	}
	waiter := &gateWaiter{admitted: make(chan struct{})}
	if g.takePermit(class, waiter) {
		return nil
	}
	select {
	case <-waiter.admitted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// takePermit reports whether a permit was free. Otherwise it queues waiter, unless that is nil.
func (g *Gate) takePermit(class GateClass, waiter *gateWaiter) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.permitCount == 0 {
		if waiter != nil {
			g.queues[class].push(waiter)
			g.arrivalCount, g.waiterCount = g.arrivalCount+1, g.waiterCount+1
		}
		return false
	}
	if g.arrivalCount, g.permitCount = g.arrivalCount+1, g.permitCount-1; g.permitCount == g.permitsPerPoll/2 {
		g.needsPoll.Notify()
	}
	return true
}

// Run admits sessions until ctx ends or waitForPoll fails.
func (g *Gate) Run(ctx context.Context, waitForPoll func() error) error {
	admitted := make([]chan struct{}, 0, g.permitsPerPoll)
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
	for class := GateQuery; g.waiterCount > 0 && g.permitCount > 0; class = (class + 1) % gateClassCount {
		if waiter := g.queues[class].pop(); waiter != nil {
			admitted, g.waiterCount, g.permitCount = append(admitted, waiter.admitted), g.waiterCount-1, g.permitCount-1
		}
	}
	if g.permitCount <= g.permitsPerPoll/2 {
		g.needsPoll.Notify()
	}
	return admitted
}
