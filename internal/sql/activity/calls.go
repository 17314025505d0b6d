package activity

import (
	"context"
	"time"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
)

const (
	// maxForwardRate bounds the cancel requests per second that go to meta. Their senders have not authenticated.
	maxForwardRate = 1000
	// forwardTimeout keeps a delayed cancel request from reaching a much later statement.
	forwardTimeout = 3 * time.Second
)

// CallGateways returns the answers of the gateways that call selects, sorted by name.
func (t *Tracker) CallGateways(ctx context.Context, call *protocol.GatewayCall) ([]*protocol.GatewayAnswer, error) {
	response, err := metaclient.Call(ctx, t.config.Meta, protocol.CallGateways, call)
	return response.GetAnswers(), err
}

// SendSignal delivers signal on whichever gateway has the session. It needs no other node for a session of this one.
func (t *Tracker) SendSignal(ctx context.Context, signal *protocol.SessionSignal) (result protocol.SignalResult, err error) {
	index := signal.ProcessId >> sessionNumberBits
	if index == 0 || index == t.config.Node.GatewayIndex {
		return t.deliverSignal(signal), nil
	}
	answers, err := t.CallGateways(ctx, &protocol.GatewayCall{GatewayIndex: index, Signal: signal})
	for _, answer := range answers {
		if result = max(result, answer.SignalResult); answer.IsMissing {
			err = sqlerror.New(sqlerror.SystemError, "gateway %q, which has process ID %d, has not answered", answer.GatewayName, signal.ProcessId)
		}
	}
	return result, err
}

// HandleCancelRequest cancels the running statement of the session with the key. The protocol reports no result.
func (t *Tracker) HandleCancelRequest(ctx context.Context, processID uint32, secretKey []byte) {
	if len(secretKey) != len(Key{}.Secret) || (processID>>sessionNumberBits != t.config.Node.GatewayIndex && !t.forwardLimiter.Allow()) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	_, _ = t.SendSignal(ctx, &protocol.SessionSignal{ProcessId: processID, SecretKey: secretKey})
}

// answerCalls sends the answers to each poll's calls with the next poll.
func (t *Tracker) answerCalls(ctx context.Context) {
	for request := (&protocol.PollGatewayCallsRequest{NodeId: t.config.Node.NodeId}); ctx.Err() == nil; {
		// After an error, Call has waited between its attempts.
		response, _ := metaclient.Call(ctx, t.config.Meta, protocol.PollGatewayCalls, request)
		request = &protocol.PollGatewayCallsRequest{NodeId: request.NodeId}
		for _, call := range response.GetCalls() {
			request.Answers = append(request.Answers, t.answerCall(call))
		}
	}
}

func (t *Tracker) answerCall(call *protocol.GatewayCall) *protocol.GatewayAnswer {
	answer := &protocol.GatewayAnswer{CallId: call.CallId, SignalResult: t.deliverSignal(call.Signal), LockClaims: t.claimLocks(call.LockOwners)}
	if call.ListsSessions {
		answer.Sessions = t.describeSessions()
	}
	if call.Drain != nil {
		answer.DrainStatus = t.config.GetDrainStatus(call.Drain)
	}
	if call.RowLockRecovery != nil {
		answer.RowLocks = t.config.ReportRowLocks(call.RowLockRecovery)
	}
	if call.ListsSessionLocks {
		answer.SessionLocks = t.describeSessionLocks()
	} else if call.ListsWaitingSessions {
		answer.SessionLocks, answer.HasWaitingSessions = t.config.ReportSessionLocks(true), true
	}
	if call.ListsStatements {
		answer.Statements, answer.WindowSeconds = t.statements.summarize()
	}
	return answer
}
