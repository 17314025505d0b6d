package meta

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tessel/internal/membership"
	"tessel/internal/protocol"
	"tessel/internal/syncutil"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

// gatewayCallTimeout is how long a call waits for the gateways' answers.
const gatewayCallTimeout = 2 * time.Second

// lockOwnerTimeout replaces it for a call that lists locks or their owners, because the locks of a crashed gateway last only a few seconds.
const lockOwnerTimeout = 300 * time.Millisecond

// pollPausePerGateway spaces the polls of a busy gateway in a large cluster, to 2,000 a second in all. Each new leader of a region makes a call.
const pollPausePerGateway = 500 * time.Microsecond

// callRelay holds the calls that wait for gateways.
type callRelay struct {
	*term
	// arrivals fires after a call was added.
	arrivals syncutil.Broadcast
	mutex    sync.Mutex
	// calls is keyed by call ID. It and the calls' fields are guarded by mutex.
	calls map[uint64]*relayedCall
}

type relayedCall struct {
	*protocol.GatewayCall
	// awaited holds the names of the gateways that have not answered.
	awaited map[protocol.NodeID]string
	answers []*protocol.GatewayAnswer
	// isAnswered is closed when awaited becomes empty.
	isAnswered chan struct{}
}

// chooseGatewayIndex keeps the index that a gateway has. A new one gets a free index, which is rarely one that was just freed.
func (s *state) chooseGatewayIndex(node *protocol.Node) uint32 {
	if index := cmp.Or(node.GatewayIndex, s.nodes[node.ID()].GetNode().GetGatewayIndex()); index != 0 {
		return index
	}
	isUsed := map[uint32]bool{}
	for _, gateway := range s.gateways {
		isUsed[gateway.GatewayIndex] = true
	}
	index := uint32(node.NodeId%protocol.MaxGatewayIndex) + 1
	for attempt := 0; isUsed[index] && attempt < protocol.MaxGatewayIndex; attempt++ {
		index = index%protocol.MaxGatewayIndex + 1
	}
	return index
}

func (r *callRelay) callGateways(ctx context.Context, request *protocol.GatewayCall) (*protocol.CallGatewaysResponse, error) {
	request.CallId = membership.GenerateID()
	call := &relayedCall{GatewayCall: request, awaited: map[protocol.NodeID]string{}, isAnswered: make(chan struct{})}
	r.state.inspect(func() {
		for id, node := range r.state.gateways {
			switch {
			case cmp.Or(request.GatewayIndex, node.GatewayIndex) != node.GatewayIndex:
			case node.IsLive:
				call.awaited[id] = node.Name
			case !node.IsStopping && !node.IsReplaced:
				call.answers = append(call.answers, &protocol.GatewayAnswer{GatewayName: node.Name, IsMissing: true})
			}
		}
	})
	if len(call.awaited) > 0 {
		r.runCall(ctx, call)
	}
	for name := range maps.Values(call.awaited) {
		call.answers = append(call.answers, &protocol.GatewayAnswer{GatewayName: name, IsMissing: true})
	}
	slices.SortFunc(call.answers, func(a, b *protocol.GatewayAnswer) int { return cmp.Compare(a.GatewayName, b.GatewayName) })
	return &protocol.CallGatewaysResponse{Answers: call.answers}, ctx.Err()
}

func (r *callRelay) runCall(ctx context.Context, call *relayedCall) {
	r.mutex.Lock()
	if r.calls == nil {
		r.calls = map[uint64]*relayedCall{}
	}
	r.calls[call.CallId] = call
	r.mutex.Unlock()
	r.arrivals.Fire()
	timeout := gatewayCallTimeout
	if len(call.LockOwners) > 0 || call.ListsSessionLocks {
		timeout = lockOwnerTimeout
	} else if call.RowLockRecovery != nil {
		timeout = timeouts.RowLockReportTimeout
	}
	select {
	case <-call.isAnswered:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.calls, call.CallId)
}

func (r *callRelay) pollGatewayCalls(ctx context.Context, request *protocol.PollGatewayCallsRequest) (*protocol.PollGatewayCallsResponse, error) {
	id := protocol.NodeID(request.NodeId)
	if r.recordAnswers(id, request.Answers); len(request.Answers) > 0 && r.router.IsLargeCluster() {
		timeutil.Sleep(ctx, time.Duration(r.router.CountGateways())*pollPausePerGateway)
	}
	response := &protocol.PollGatewayCallsResponse{}
	return response, r.arrivals.WaitUntil(ctx, func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, call := range r.calls {
			if _, isAwaited := call.awaited[id]; isAwaited {
				response.Calls = append(response.Calls, call.GatewayCall)
			}
		}
		return len(response.Calls) > 0
	})
}

// recordAnswers ignores duplicates, and the answers to calls that have timed out.
func (r *callRelay) recordAnswers(id protocol.NodeID, answers []*protocol.GatewayAnswer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, answer := range answers {
		call := r.calls[answer.CallId]
		if call == nil {
			continue
		}
		if name, isAwaited := call.awaited[id]; isAwaited {
			answer.GatewayName, call.answers = name, append(call.answers, answer)
			if delete(call.awaited, id); len(call.awaited) == 0 {
				close(call.isAnswered)
			}
		}
	}
}
