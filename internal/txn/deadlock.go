package txn

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

// The wait-for graph has two kinds of edge. The leader of a row knows whom its waiters wait for, and the gateways know that of
// session locks. A cycle of rows alone is found by asking only stores, and its youngest transaction is the victim. Any other cycle has a holder of
// a session lock that waits. Only such holders ask the gateways, and the one whose wait began last finds the cycle. So the writers that
// a table lock stops send nothing. That finder ends its own wait.

// sessionSearchInterval precedes each search by the holder of a session lock. In that time, the stores learn of a wait for one.
const sessionSearchInterval = timeouts.RowLockRenewalInterval

// sessionWaitKey is the protocol.RowLockNotice.AwaitedKey of an owner whose session waits, but not in that owner's name.
var sessionWaitKey = keys.TablePrefix(0)

// findCycle returns the nodes on a path from start back to it, or nil. It passes only the nodes that isPassed accepts.
func findCycle(start *protocol.RowLockBlocker, getID func(*protocol.RowLockOwner) uint64, isPassed func(*protocol.RowLockOwner) bool,
	listBlockers func(*protocol.RowLockBlocker) []*protocol.RowLockBlocker,
) []*protocol.RowLockBlocker {
	visited := map[uint64]bool{}
	var search func(current *protocol.RowLockBlocker) []*protocol.RowLockBlocker
	search = func(current *protocol.RowLockBlocker) []*protocol.RowLockBlocker {
		for _, blocker := range listBlockers(current) {
			id := getID(blocker.GetOwner())
			if id == getID(start.Owner) {
				return []*protocol.RowLockBlocker{current}
			}
			if !visited[id] && isPassed(blocker.GetOwner()) {
				visited[id] = true
				if path := search(blocker); path != nil {
					return slices.Insert(path, 0, current)
				}
			}
		}
		return nil
	}
	return search(start)
}

func listProcessIDs(nodes []*protocol.RowLockBlocker) (ids []uint32) {
	for _, node := range nodes {
		ids = append(ids, node.Owner.GetProcessId())
	}
	return ids
}

// searchRowDeadlocks calls abort if waiter is the youngest in a cycle of rows, until ctx ends. Each store confirms its edge when
// it is asked, and a wait in a cycle ends only with its statement, so stale notices show no cycle.
//
// Only a new wait closes a cycle. So the first search passes all owners, and has the victim's store end its wait. The
// later ones, which become rare, pass only older owners. They find what that has missed.
func (c *Client) searchRowDeadlocks(ctx context.Context, waiter *protocol.RowLockBlocker, abort context.CancelCauseFunc) {
	passesAll, dequeuedIDs := true, map[uint64]bool{}
	isPassed := func(owner *protocol.RowLockOwner) bool { return passesAll || owner.GetId() < waiter.Owner.Id }
	listBlockers := func(current *protocol.RowLockBlocker) []*protocol.RowLockBlocker {
		return c.findBlockers(ctx, current, &protocol.RowLockBlockersRequest{AwaitsOlderBlocker: current == waiter, AcceptsPresentBlocker: passesAll})
	}
	for start := time.Now(); timeutil.Sleep(ctx, timeouts.GetDeadlockCheckDelay(time.Since(start))); {
		cycle := findCycle(waiter, (*protocol.RowLockOwner).GetId, isPassed, listBlockers)
		if passesAll = passesAll && cycle != nil; cycle == nil {
			continue
		}
		if c.endQueueWait(ctx, cycle, dequeuedIDs) {
			continue
		}
		victim := slices.MaxFunc(cycle, func(a, b *protocol.RowLockBlocker) int { return cmp.Compare(a.Owner.GetId(), b.Owner.GetId()) })
		index := slices.Index(cycle, victim)
		if processIDs := listProcessIDs(slices.Concat(cycle[index:], cycle[:index])); victim == waiter {
			abort(&DeadlockError{Cycle: processIDs})
		} else {
			c.findBlockers(ctx, victim, &protocol.RowLockBlockersRequest{DeadlockCycle: processIDs})
		}
	}
}

// endQueueWait asks that those of waiters that are not in dequeuedIDs leave the queues of advisory locks, adds them, and reports whether there were any.
// Only a shared request does, because the lock may be free for that. Otherwise a later search finds the cycle again.
func (c *Client) endQueueWait(ctx context.Context, waiters []*protocol.RowLockBlocker, dequeuedIDs map[uint64]bool) (isEnded bool) {
	for _, waiter := range waiters {
		if id := waiter.GetOwner().GetId(); keys.IsAdvisoryQueueKey(waiter.GetAwaitedKey()) && !dequeuedIDs[id] {
			dequeuedIDs[id], isEnded = true, true
			c.findBlockers(ctx, waiter, &protocol.RowLockBlockersRequest{DeadlockCycle: []uint32{waiter.Owner.ProcessId}})
		}
	}
	return isEnded
}

// findBlockers sends request, to which it adds waiter. It returns nil after a failure, because the search is repeated.
func (c *Client) findBlockers(ctx context.Context, waiter *protocol.RowLockBlocker, request *protocol.RowLockBlockersRequest) (blockers []*protocol.RowLockBlocker) {
	if len(waiter.GetAwaitedKey()) == 0 || slices.Equal(waiter.AwaitedKey, sessionWaitKey) {
		return nil
	}
	request.WaiterId, request.Key = waiter.Owner.GetId(), waiter.AwaitedKey
	_ = routing.DispatchKeys(ctx, c.router, toLeader, []keys.Key{request.Key}, getKey, func(ctx context.Context, batch routing.KeyBatch[keys.Key]) ([]keys.Key, error) {
		response, _ := routing.Call(ctx, batch.Store, protocol.StoreFindRowLockBlockers, request)
		blockers = response.GetBlockers()
		return nil, nil
	})
	return blockers
}

// waitingSessions has the waiting sessions of all gateways that have answered, by process ID. It is immutable.
type waitingSessions map[uint32]*protocol.SessionLocks

// waitingSessionCall is a call to the gateways that the searches of one gateway share.
type waitingSessionCall struct {
	startTime time.Time
	// done is closed once sessions is complete.
	done     chan struct{}
	sessions waitingSessions
}

func (call *waitingSessionCall) waitForSessions(ctx context.Context) waitingSessions {
	select {
	case <-call.done:
		return call.sessions
	case <-ctx.Done():
		return nil
	}
}

// fetchWaitingSessions returns the result of a call that began less than maxAge ago, or later. The client has one in flight at most.
func (c *Client) fetchWaitingSessions(ctx context.Context, maxAge time.Duration) waitingSessions {
	last := c.waitingSessionCall.Load()
	if last != nil {
		isRecent := time.Since(last.startTime) < maxAge
		if sessions := last.waitForSessions(ctx); isRecent || ctx.Err() != nil {
			return sessions
		}
	}
	next := &waitingSessionCall{startTime: time.Now(), done: make(chan struct{}), sessions: waitingSessions{}}
	if c.waitingSessionCall.CompareAndSwap(last, next) {
		go func() { // It ends with the client.
			defer close(next.done)
			response, _ := metaclient.Call(c.ctx, c.meta, protocol.CallGateways, &protocol.GatewayCall{ListsWaitingSessions: true})
			if response != nil {
				c.hasOlderGateway.Store(slices.ContainsFunc(response.Answers, func(answer *protocol.GatewayAnswer) bool { return !answer.HasWaitingSessions && !answer.IsMissing }))
			}
			for _, answer := range response.GetAnswers() {
				for _, session := range answer.GetSessionLocks() {
					next.sessions[session.ProcessId] = session
				}
			}
		}()
	}
	return c.waitingSessionCall.Load().waitForSessions(ctx)
}

// HasOlderGateway reports whether the last search has met a gateway of release 0.5.1 or earlier, which reports no session locks.
func (c *Client) HasOlderGateway() bool { return c.hasOlderGateway.Load() }

// searchSessionDeadlocks calls abort if the session with processID is in a cycle and its last holder of session locks to wait, until ctx ends.
// The gateways answer at different times, so a cycle counts only among the records that are the same in two successive calls.
func (c *Client) searchSessionDeadlocks(ctx context.Context, processID uint32, abort context.CancelCauseFunc) {
	dequeuedIDs := map[uint64]bool{}
	for isWaiting := true; isWaiting; isWaiting = timeutil.Sleep(ctx, sessionSearchInterval) {
		earlier := c.fetchWaitingSessions(ctx, sessionSearchInterval/2)
		if c.findSessionCycle(ctx, earlier, processID) == nil {
			continue
		}
		unchanged := maps.Clone(c.fetchWaitingSessions(ctx, 0))
		maps.DeleteFunc(unchanged, func(id uint32, session *protocol.SessionLocks) bool {
			return earlier[id].GetVersion() != session.Version
		})
		cycle := c.findSessionCycle(ctx, unchanged, processID)
		var rowWaits []*protocol.RowLockBlocker
		for _, id := range cycle {
			rowWaits = append(rowWaits, unchanged[id].GetAwaitedRow())
		}
		if cycle != nil && !c.endQueueWait(ctx, rowWaits, dequeuedIDs) {
			abort(&DeadlockError{Cycle: cycle, HasSessionLock: true})
		}
	}
}

// findSessionCycle returns nil for a cycle of rows alone.
func (c *Client) findSessionCycle(ctx context.Context, sessions waitingSessions, processID uint32) []uint32 {
	searcher := sessions[processID]
	if searcher == nil {
		return nil
	}
	getID := func(owner *protocol.RowLockOwner) uint64 { return cmp.Or(uint64(owner.GetProcessId()), owner.GetId()) }
	isPassed := func(owner *protocol.RowLockOwner) bool {
		other := sessions[owner.GetProcessId()]
		return len(other.GetHeld()) == 0 || cmp.Or(cmp.Compare(other.WaitStartNanoseconds, searcher.WaitStartNanoseconds), cmp.Compare(other.ProcessId, processID)) < 0
	}
	newNode := func(processID uint32) *protocol.RowLockBlocker {
		return &protocol.RowLockBlocker{Owner: &protocol.RowLockOwner{ProcessId: processID}}
	}
	holders := protocol.IndexSessionLocks(maps.Values(sessions))
	cycle := listProcessIDs(findCycle(newNode(processID), getID, isPassed, func(current *protocol.RowLockBlocker) []*protocol.RowLockBlocker {
		session := sessions[current.Owner.GetProcessId()]
		// Another transaction of the same session, such as one of an online build, is no blocker that this search could end.
		blockers := slices.DeleteFunc(c.findBlockers(ctx, cmp.Or(session.GetAwaitedRow(), current), &protocol.RowLockBlockersRequest{}),
			func(blocker *protocol.RowLockBlocker) bool { return getID(blocker.Owner) == getID(current.Owner) })
		for _, holder := range holders.ListBlockers(session) {
			blockers = append(blockers, newNode(holder.ProcessID))
		}
		return blockers
	}))
	if !slices.ContainsFunc(cycle, func(id uint32) bool { return len(sessions[id].GetAwaited()) > 0 }) {
		return nil // searchRowDeadlocks chooses the victim.
	}
	return cycle
}
