package fragment

import (
	"context"
	"sync"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/syncutil"
)

// A coordinator's page may be coordinatedPageFactor times the size of a store's own, and retainedPageFactor times in an exchange, where it
// stays with the coordinator. It is shared evenly among its stores, whose pages cross the network and so have at most maxChildPageSize bytes.
const coordinatedPageFactor, retainedPageFactor, maxChildPageSize = 2, 4, 4 << 20

func getChildPageSize(request *protocol.FragmentRequest) int64 {
	factor := int64(coordinatedPageFactor)
	if request.ExchangeId != 0 {
		factor = retainedPageFactor
	}
	return min(factor*request.PageSize/int64(len(request.Assignments)), maxChildPageSize)
}

// coordinate sends a request on to its assigned stores, and combines their pages. It hedges stragglers and follows
// regions that have moved, once each. The caller retries the rest.
func (s *Service) coordinate(ctx context.Context, request *protocol.FragmentRequest) (_ *protocol.FragmentResponse, err error) {
	defer syncutil.RecoverError(&err)
	relay := s.transactions.Outcomes.NewRelay(ctx, protocol.Timestamp(request.ReadTs))
	defer relay.Close()
	prunerMemory := &admission.MemoryAccount{Pool: s.memory, Limit: exec.MaxPrunerBytes}
	defer prunerMemory.Clear()
	var calls sync.WaitGroup
	defer calls.Wait()
	callCtx, cancelCalls := context.WithCancel(relay.Offer(ctx))
	defer cancelCalls()

	reader := assignmentReader{
		Service: s, request: request, pruner: exec.NewPruner(request.Fragment, exec.MinPrunedInputBytes, prunerMemory), relay: relay, mayDefer: !request.HasLargeOutput,
	}
	results, round := make(chan assignmentResult, len(request.Assignments)), routing.NewRound(len(request.Assignments))
	for i := range request.Assignments {
		calls.Go(func() { results <- reader.readAssignment(callCtx, i, round) })
	}
	return s.combineResults(ctx, request, results)
}

func (s *Service) combineResults(ctx context.Context, request *protocol.FragmentRequest, results <-chan assignmentResult) (*protocol.FragmentResponse, error) {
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
		if result.err != nil {
			combined.Remainders = append(combined.Remainders, &protocol.Remainder{AssignmentIndex: result.index, IsUnanswered: true})
			continue
		} else if addedSize > 0 && addedSize+result.sumPageSizes() > s.getMaxPageSize(false) {
			// Each store may exceed its share, and their sum must fit in one response.
			combined.Remainders = append(combined.Remainders, &protocol.Remainder{AssignmentIndex: result.index, Unread: request.Assignments[result.index].Spans})
			continue
		} else if result.isHedged {
			combined.HedgedAssignmentIndexes = append(combined.HedgedAssignmentIndexes, result.index)
		}
		pages := result.deferredPages
		for _, response := range result.responses {
			if response.Error != nil {
				return response, nil
			}
			for _, remainder := range response.Remainders {
				remainder.AssignmentIndex = result.index
				combined.Remainders = append(combined.Remainders, remainder)
			}
			combined.Statistics.Add(response.Statistics)
			combined.HasLargeOutput = combined.HasLargeOutput || response.HasLargeOutput
			if combined.CoveredChecksum += response.CoveredChecksum; response.CoveredChecksum != 0 {
				pages = append(pages, response.Page)
			}
		}
		for _, page := range pages {
			addedSize += int64(len(page))
			if err := combiner.AddPage(page); err != nil {
				return nil, err
			}
		}
	}
	return combined, s.finishPage(request, combiner.Fragment, combined)
}
