package fragment

import (
	"context"
	"errors"
	"sync"

	"tessel/internal/exec"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sqlerror"
	"tessel/internal/syncutil"
)

// A coordinator's page may be coordinatedPageFactor times the size of a store's own. It is shared evenly
// among its stores.
const coordinatedPageFactor = 2

// childResult is the response of a coordinator's store, or the error of its call.
type childResult struct {
	assignmentIndex uint32
	response        *protocol.FragmentResponse
	err             error
}

// coordinate sends a request on to its assigned stores, once each, and combines their pages. It does not
// wait for stragglers: it reports them, and the gateway, which has the routes, turns to other replicas.
func (s *Service) coordinate(ctx context.Context, request *protocol.FragmentRequest) (_ *protocol.FragmentResponse, err error) {
	defer syncutil.RecoverError(&err)
	relay := s.store.NewOutcomeRelay(ctx, protocol.Timestamp(request.ReadTs))
	defer relay.Close()
	var calls sync.WaitGroup
	defer calls.Wait()
	callCtx, cancelCalls := context.WithCancel(relay.Offer(ctx))
	defer cancelCalls()

	results, round := make(chan childResult, len(request.Assignments)), routing.NewRound(len(request.Assignments))
	if round == nil {
		return nil, errors.New("a coordinator needs at least two assignments")
	}
	s.router.EarnHedgeCredit(len(request.Assignments))
	for i, assignment := range request.Assignments {
		calls.Go(func() {
			child := s.router.GetStore(protocol.NodeID(assignment.StoreId))
			response, err := routing.Call(callCtx, child, protocol.StoreRunFragment, newChildRequest(request, assignment))
			if err == nil {
				round.RecordResponse()
			}
			results <- childResult{assignmentIndex: uint32(i), response: response, err: err}
		})
	}
	calls.Go(func() {
		if round.WaitForStragglers(callCtx, relay.GetLastBusyTime) && s.router.SpendHedgeCredit(round.CountUnanswered()) {
			cancelCalls()
		}
	})
	return s.combineResults(ctx, request, results)
}

func newChildRequest(request *protocol.FragmentRequest, assignment *protocol.Assignment) *protocol.FragmentRequest {
	return &protocol.FragmentRequest{
		ReadTs: request.ReadTs, ReplicaRead: request.ReplicaRead, OutcomeHints: request.OutcomeHints, Spans: assignment.Spans, Fragment: request.Fragment,
		MemoryLimit: request.MemoryLimit, BypassesSegments: request.BypassesSegments, MayDecline: request.MayDecline,
		PageSize: coordinatedPageFactor * request.PageSize / int64(len(request.Assignments)), HasLargeOutput: request.HasLargeOutput,
	}
}

func (s *Service) combineResults(ctx context.Context, request *protocol.FragmentRequest, results <-chan childResult) (*protocol.FragmentResponse, error) {
	budget := s.newBudget(request.MemoryLimit)
	defer budget.Close()
	budget.SkipAdmission()
	combiner, err := exec.NewCombiner(ctx, request.Fragment, budget)
	if err != nil {
		return nil, err
	}
	defer combiner.Close()
	combined := &protocol.FragmentResponse{Statistics: &protocol.FragmentStatistics{}}
	var addedSize int64
	for range request.Assignments {
		result := <-results
		switch response := result.response; {
		case result.err != nil || sqlerror.Code(response.Error.GetCode()).IsDiskFailure():
			combined.Remainders = append(combined.Remainders, &protocol.Remainder{AssignmentIndex: result.assignmentIndex, IsUnanswered: true})
		case response.Error != nil:
			return response, nil
		case addedSize > 0 && addedSize+int64(len(response.Page)) > s.getMaxPageSize(false):
			// Each store may exceed its share, and their sum must fit in one response.
			combined.Remainders = append(combined.Remainders, &protocol.Remainder{
				AssignmentIndex: result.assignmentIndex, Unread: request.Assignments[result.assignmentIndex].Spans,
			})
		default:
			combined.HasLargeOutput = combined.HasLargeOutput || response.HasLargeOutput
			for _, remainder := range response.Remainders {
				remainder.AssignmentIndex = result.assignmentIndex
				combined.Remainders = append(combined.Remainders, remainder)
			}
			combined.Statistics.Add(response.Statistics)
			if combined.CoveredChecksum += response.CoveredChecksum; response.CoveredChecksum != 0 {
				addedSize += int64(len(response.Page))
				err = combiner.AddPage(response.Page)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return combined, s.finishPage(request, combiner.Fragment, combined)
}
