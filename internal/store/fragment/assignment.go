package fragment

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tessel/internal/exec"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sqlerror"
	"tessel/internal/txn/outcome"
)

// assignmentReader reads the assignments of one request to a coordinator.
type assignmentReader struct {
	*Service
	request *protocol.FragmentRequest
	pruner  *exec.Pruner
	relay   *outcome.Relay
	// mayDefer lets the stores defer rows.
	mayDefer bool
}

// assignmentResult has pages and remainders that cover the spans of an assignment exactly once, unless err is set.
type assignmentResult struct {
	index     uint32
	responses []*protocol.FragmentResponse
	// deferredPages have the output of the deferred rows of responses.
	deferredPages [][]byte
	isHedged      bool
	err           error
}

func (r assignmentResult) sumPageSizes() (sizeBytes int64) {
	for _, response := range r.responses {
		sizeBytes += int64(len(response.Page))
	}
	for _, page := range r.deferredPages {
		sizeBytes += int64(len(page))
	}
	return sizeBytes
}

func (r assignmentReader) readAssignment(ctx context.Context, index int, round *routing.Round) (result assignmentResult) {
	result.index = uint32(index)
	assignment := r.request.Assignments[index]
	spans, err := keys.UnpackSpans(assignment.Spans)
	if result.err = err; err != nil {
		return result
	}
	defer func(startTime time.Time) {
		var totals protocol.FragmentStatistics
		for _, response := range result.responses {
			totals.Add(response.GetStatistics())
		}
		if totals.Slowest != nil {
			totals.Slowest.TotalNanoseconds = int64(time.Since(startTime))
		}
	}(time.Now())
	batch := routing.SpanBatch{Store: r.router.GetStore(protocol.NodeID(assignment.StoreId)), Spans: spans}
	r.readBatch(ctx, batch, round, &result)
	for _, response := range result.responses {
		if result.err != nil || response.DeferredRows == nil {
			continue
		}
		page, err := r.runDeferredRows(ctx, r.newRequest(spans, false), response)
		if err != nil {
			// The store can cut its output into pages and notice resolved locks, and reports an error of the query.
			r.mayDefer, result.deferredPages = false, nil
			r.readBatch(ctx, batch, nil, &result)
			break
		} else if page != nil {
			result.deferredPages = append(result.deferredPages, page)
		}
	}
	return result
}

// readBatch sets the responses of result, or its error.
func (r assignmentReader) readBatch(ctx context.Context, batch routing.SpanBatch, round *routing.Round, result *assignmentResult) {
	child := batch.Store
	result.responses, result.isHedged, result.err = routing.Hedger[*protocol.FragmentResponse]{
		Router: r.router, ReplicaRead: r.request.ReplicaRead, IsDirect: true,
		Request: func(ctx context.Context, group routing.SpanGroup) (*protocol.FragmentResponse, error) {
			return r.requestPage(ctx, group.Batches[0], group.Store == child, group.IsHedge)
		},
		IsRefusal: func(response *protocol.FragmentResponse) bool {
			return response.Error != nil ||
				slices.ContainsFunc(response.Remainders, func(rest *protocol.Remainder) bool { return len(rest.Declined) > 0 || rest.Rejection != nil })
		},
	}.Call(ctx, routing.SpanGroup{Store: child, Batches: []routing.SpanBatch{batch}, Round: round})
	if result.err == nil && !result.isHedged {
		for _, remainder := range result.responses[0].Remainders {
			result.responses = append(result.responses, r.followRejection(ctx, child, remainder)...)
		}
	}
}

// followRejection reads the spans that source has rejected at their leaders, while other stores still work on
// their pages. After a split or a merge, that is usually source again. It makes one attempt, and leaves in remainder what it has not read.
func (r assignmentReader) followRejection(ctx context.Context, source *routing.Store, remainder *protocol.Remainder) (responses []*protocol.FragmentResponse) {
	if remainder.Rejection == nil {
		return nil
	}
	r.router.UpdateRoutes(remainder.Rejection.Routes)
	batches, rejected := r.router.GroupSpans(protocol.KeySpans(remainder.Rejection.Spans), r.request.ReplicaRead, 0)
	responses = make([]*protocol.FragmentResponse, len(batches))
	ctx, cancel := context.WithTimeout(ctx, routing.StragglerMargin)
	defer cancel()
	var calls sync.WaitGroup
	for i, batch := range batches {
		calls.Go(func() { responses[i], _ = r.requestPage(ctx, batch, batch.Store == source, false) })
	}
	calls.Wait()
	for i, batch := range batches {
		if responses[i] == nil {
			rejected = append(rejected, batch.Spans...)
		}
	}
	remainder.Rejection.Spans = protocol.NewSpans(keys.NewSpanSet(rejected...).Spans())
	return slices.DeleteFunc(responses, func(response *protocol.FragmentResponse) bool { return response == nil })
}

// requestPage returns nil and an error if the store does not answer, or if its disk has failed.
func (r assignmentReader) requestPage(ctx context.Context, batch routing.SpanBatch, isAssigned, isHedge bool) (*protocol.FragmentResponse, error) {
	call := routing.Call[protocol.FragmentRequest, protocol.FragmentResponse]
	if isAssigned {
		call = routing.CallDirectly[protocol.FragmentRequest, protocol.FragmentResponse]
	}
	response, err := call(ctx, batch.Store, protocol.StoreRunFragment, r.newRequest(batch.Spans, isHedge))
	if err != nil {
		return nil, err
	} else if sqlerror.Code(response.Error.GetCode()).IsDiskFailure() {
		return nil, errors.New(response.Error.Message)
	}
	return response, nil
}

func (r assignmentReader) newRequest(spans []keys.Span, isHedge bool) *protocol.FragmentRequest {
	request := r.request
	child := &protocol.FragmentRequest{
		ReadTs: request.ReadTs, ReplicaRead: request.ReplicaRead, Spans: keys.PackSpans(spans), Fragment: r.pruner.Prune(spans),
		MemoryLimit: request.MemoryLimit, BypassesSegments: request.BypassesSegments, BypassesResultCache: request.BypassesResultCache, MayDecline: request.MayDecline,
		PageSize: getChildPageSize(request), HasLargeOutput: request.HasLargeOutput, StagingIds: request.StagingIds, IsHedge: isHedge,
	}
	if r.mayDefer && len(child.Fragment) <= maxDeferringFragmentBytes {
		child.MaxDeferredBytes = min(child.PageSize, maxDeferredBytes)
	}
	return child
}
