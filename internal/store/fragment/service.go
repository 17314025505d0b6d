// Package fragment runs query fragments on a store.
//
// A request passes the read barrier for its spans, cuts the resulting views into morsels, and runs
// them on several workers. The response is one page, with exactly the spans whose rows are in it. The
// store keeps no scan state between pages, so the gateway may ask any replica for the next one.
//
// In a large cluster, gateways run the service too. They coordinate the stores that they own, and take their place in an exchange.
//
// In an exchange, the store retains the rows of a large page instead of returning them,
// and stores fetch hash partitions of them from each other. Losing them only repeats their work.
package fragment

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"tessel/internal/admission"
	"tessel/internal/clustererror"
	"tessel/internal/exec"
	"tessel/internal/exec/spill"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/scan"
	"tessel/internal/segment"
	"tessel/internal/store"
	"tessel/internal/syncutil"
	"tessel/internal/transport"
	"tessel/internal/txn"
)

// Config holds the dependencies of a Service.
type Config struct {
	NodeID protocol.NodeID
	Server *transport.Server
	// A store has Store, Segments and Announcer, and a gateway has Transactions.
	Store        *store.Store
	Segments     *segment.Store
	Announcer    *Announcer
	Transactions *txn.Client
	// Router reaches the stores of an exchange, and those that this one coordinates.
	Router *routing.Router
	// Scheduler runs all but the smallest requests.
	Scheduler *admission.Scheduler
	// Memory is charged for all running fragments.
	Memory *admission.MemoryPool
	// OutputMemoryLimit bounds the bytes that the store retains for exchanges.
	OutputMemoryLimit int64
	// SpillDirectory holds what exceeds those limits.
	SpillDirectory *spill.Directory
}

// Service serves protocol.StoreRunFragment and the methods of an exchange.
type Service struct {
	nodeID       protocol.NodeID
	store        *store.Store
	segments     *segment.Store
	announcer    *Announcer
	router       *routing.Router
	transactions *txn.Client
	outputs      outputRegistry
	memory       *admission.MemoryPool
	scheduler    *admission.Scheduler
	// rowStoreScanCount is the number of unfinished requests that found a large range without segments.
	rowStoreScanCount atomic.Int64
}

// Register serves fragments from a store's replicas, or from a gateway's stores.
func Register(config Config) *Service {
	service := &Service{
		nodeID: config.NodeID, store: config.Store, segments: config.Segments, router: config.Router, transactions: config.Transactions,
		announcer: config.Announcer,
		scheduler: config.Scheduler,
		memory:    config.Memory,
		outputs: outputRegistry{
			budget: exec.NewBudget(config.OutputMemoryLimit, nil), byID: map[uint64]*retainedOutput{}, releasedExchanges: map[uint64]struct{}{},
			removals: syncutil.NewSignal(),
		},
	}
	service.outputs.budget.SpillDirectory = config.SpillDirectory
	protocol.StoreRunFragment.Handle(config.Server, service.handleRequest)
	protocol.StorePrepareSegments.Handle(config.Server, service.handlePrepareSegments)
	protocol.StoreRunTask.Handle(config.Server, service.handleTask)
	protocol.StoreFetchPartitions.Handle(config.Server, service.handleFetch)
	protocol.StoreRenewOutputs.Handle(config.Server, service.outputs.handleRenewal)
	protocol.StoreReleaseOutputs.Handle(config.Server, service.outputs.handleRelease)
	return service
}

func (s *Service) handleRequest(ctx context.Context, request *protocol.FragmentRequest) (*protocol.FragmentResponse, error) {
	run := s.servePage
	if s.store == nil {
		run = s.coordinate
	}
	startTime := time.Now()
	response, err := run(ctx, request)
	if timing := response.GetStatistics().GetSlowest(); timing != nil && s.store != nil {
		timing.TotalNanoseconds = int64(time.Since(startTime))
		timing.RunNanoseconds = timing.TotalNanoseconds - timing.BarrierNanoseconds - timing.OutcomeNanoseconds
	} else if timing != nil {
		timing.CoordinatorNanoseconds = int64(time.Since(startTime))
	}
	switch {
	case ctx.Err() != nil:
		// The caller has stopped waiting, or the store is closing and has closed the connection.
		return nil, ctx.Err()
	case errors.Is(err, errIsDrained):
		<-ctx.Done() // The caller asks another replica once the connection is closed.
		return nil, ctx.Err()
	case err != nil:
		return &protocol.FragmentResponse{Error: newQueryError(err)}, nil
	}
	s.holdPage(ctx, response.Page)
	return response, nil
}

func newQueryError(err error) *protocol.QueryError {
	failure := clustererror.Convert(err)
	return &protocol.QueryError{Code: string(failure.Code), Message: failure.Message, Detail: failure.Detail, Hint: failure.Hint}
}

func (s *Service) servePage(ctx context.Context, request *protocol.FragmentRequest) (*protocol.FragmentResponse, error) {
	defer s.segments.RetainFiles().Release()
	return s.runPage(ctx, request, true)
}

// runPage runs request. loadsOnDemand is that of scan.Options. A page cannot end within a column segment, so if a join or an expression
// multiplies the size of one, the request runs again on a few rows of the row store at a time.
func (s *Service) runPage(ctx context.Context, request *protocol.FragmentRequest, loadsOnDemand bool) (response *protocol.FragmentResponse, err error) {
	err = s.runAdmitted(ctx, request.MemoryLimit, request.SizeVT(), func(memory *requestMemory) error {
		return s.withExecution(ctx, request, memory, loadsOnDemand, func(e *execution) (err error) {
			response, err = s.runFragment(ctx, request, e)
			return err
		})
	})
	if errors.Is(err, segment.ErrUnreadable) && loadsOnDemand {
		return s.runPage(ctx, request, false)
	}
	if errors.Is(err, exec.ErrOutputTooLarge) && !request.HasLargeOutput {
		request.HasLargeOutput = true
		return s.runPage(ctx, request, loadsOnDemand)
	}
	return response, err
}

// withExecution passes run an execution of the fragment of request that has neither spans nor morsels.
func (s *Service) withExecution(ctx context.Context, request *protocol.FragmentRequest, memory *requestMemory, loadsOnDemand bool, run func(*execution) error) (err error) {
	defer syncutil.RecoverError(&err)
	fragment, err := exec.PrepareFragment(ctx, request.Fragment, memory.budget)
	if err != nil {
		return err
	}
	defer fragment.Close()
	if request.ExchangeId == 0 {
		fragment.MaxOutputSize = s.getMaxPageSize(request.HasLargeOutput)
	}
	description, segments, rowCountHint := fragment.Scan(), s.segments, int(fragment.RowLimit())
	if request.BypassesSegments {
		segments = nil
	}
	if request.HasLargeOutput {
		segments, rowCountHint = nil, 1
	}
	options := scan.Options{
		Table: description.Table, Columns: description.Columns, Filter: description.Filter, Environment: fragment.Environment(),
		IsOrdered: description.IsOrdered, IsReverse: description.IsReverse, RowCountHint: rowCountHint, Segments: segments, LoadsOnDemand: loadsOnDemand,
	}
	if !request.BypassesResultCache {
		options.IdentifyResult = fragment.IdentifyResult
	}
	if err := addPartitions(&options, fragment); err != nil {
		return err
	}
	e := &execution{pageSize: request.PageSize, scheduler: s.scheduler, fragment: fragment, memory: memory, scan: scan.New(options)}
	e.isOrdered, e.isReverse = options.IsOrdered, options.IsReverse
	return run(e)
}

func (s *Service) runFragment(ctx context.Context, request *protocol.FragmentRequest, e *execution) (_ *protocol.FragmentResponse, err error) {
	spans, err := keys.UnpackSpans(request.Spans)
	if err != nil {
		return nil, err
	}
	fragment := e.fragment
	e.spans = e.scan.SplitSpans(spans)
	result, views, err := s.loadMorsels(ctx, request, e)
	if err != nil {
		return nil, err
	}
	defer func() {
		if result != nil {
			err = errors.Join(err, result.Close())
		}
	}()
	if e.scan.UsesSegments() && request.ReplicaRead != protocol.ReplicaRead_REPLICA_READ_FOLLOWER {
		s.announcer.announceScan(request, fragment.Scan().Table.ID, e.scan.GetVersion(), views)
	}
	var declined []keys.Span
	if request.MayDecline {
		declined = e.declineRowStoreMorsels()
	} else if e.estimateRowStoreCost() >= minDeclinedBytes {
		defer s.rowStoreScanCount.Add(-1)
		// Several scans of the row store cost more than one build, and would starve the background builder.
		if s.rowStoreScanCount.Add(1) > 1 && e.scan.BuildSegments(ctx, spans, s.scheduler.ThreadCount()) {
			staleResult := result
			result, views, err = s.loadMorsels(ctx, request, e)
			if err := errors.Join(err, staleResult.Close()); err != nil {
				return nil, err
			}
		}
	}
	if err := e.run(ctx); err != nil {
		return nil, err
	}

	response := &protocol.FragmentResponse{HasLargeOutput: request.HasLargeOutput, Statistics: &protocol.FragmentStatistics{
		LockCount: int64(result.LockCount), BarrierWaitNanoseconds: int64(result.BarrierWait),
		SegmentRowCount: e.statistics.SegmentRowCount, RowStoreRowCount: e.statistics.RowStoreRowCount,
		Slowest: &protocol.FragmentTiming{StoreId: uint64(s.nodeID), BarrierNanoseconds: int64(result.BarrierWait), OutcomeNanoseconds: int64(result.OutcomeWait)},
	}}
	// The rows that a LIMIT cuts off cannot be part of the query's result.
	if fragment.IsSatisfied() {
		e.covered = spans
	}
	if response.CoveredChecksum = keys.ChecksumSpans(e.covered); response.CoveredChecksum != keys.ChecksumSpans(spans) {
		remainder := &protocol.Remainder{Declined: keys.PackSpans(declined), Rejection: result.Rejection}
		handled := keys.NewSpanSet(slices.Concat(e.covered, declined, protocol.KeySpans(result.Rejection.GetSpans()))...)
		remainder.Unread = keys.PackSpans(keys.NewSpanSet(spans...).Subtract(handled).Spans())
		response.Remainders = append(response.Remainders, remainder)
		// A region that takes several pages counts in the last one.
		covered := keys.NewSpanSet(e.covered...)
		views = slices.DeleteFunc(views, func(view store.ReadView) bool { return !covered.Contains(view.View.Span) })
	}
	response.Statistics.RegionCount, response.DeferredRows = countRegions(views), result.DeferredRows.Encode(e.covered)
	return response, s.finishPage(request, fragment, response)
}

// finishPage sets the page of response, whose rows the store may retain for an exchange.
func (s *Service) finishPage(request *protocol.FragmentRequest, fragment *exec.Fragment, response *protocol.FragmentResponse) (err error) {
	response.Page, response.Output, err = s.outputs.finishFragment(fragment, request)
	return err
}

// loadMorsels passes the read barrier and replaces the morsels of e with those of new views. It
// returns the views that the morsels cover. The caller closes the result, which is nil after an error.
func (s *Service) loadMorsels(ctx context.Context, request *protocol.FragmentRequest, e *execution) (*store.ReadResult, []store.ReadView, error) {
	read := store.ReadRequest{
		ReadTS: protocol.Timestamp(request.ReadTs), Spans: e.spans, ReplicaRead: request.ReplicaRead, StagingIDs: request.StagingIds, IsHedge: request.IsHedge,
	}
	if !e.isOrdered && !e.isReverse && len(request.Patches) == 0 {
		read.MaxDeferredBytes = int(request.MaxDeferredBytes)
	}
	result, err := s.store.Read(ctx, read)
	if err != nil {
		return nil, nil, err
	}
	views := result.Views
	if e.isOrdered {
		views = selectLeadingViews(views, protocol.KeySpans(result.Rejection.GetSpans()), e.isReverse)
	}
	ownWrites := make([]mvcc.Patch, len(request.Patches))
	for i, patch := range request.Patches {
		ownWrites[i] = mvcc.Patch{Key: patch.Key, Value: patch.Value, IsDeleted: patch.IsDeleted}
	}
	e.morsels = make([]scan.Morsel, 0, len(views))
	for _, view := range views {
		e.addView(view.View, mvcc.MergePatches(view.Patches, mvcc.SelectPatches(ownWrites, view.View.Span)))
	}
	e.scan.SortMorsels(e.morsels)
	return result, views, nil
}

// selectLeadingViews returns, in scan order, the views that no rejected span precedes in that order.
func selectLeadingViews(views []store.ReadView, rejected []keys.Span, isReverse bool) []store.ReadView {
	compareSpans := keys.CompareStarts
	if isReverse {
		compareSpans = func(a, b keys.Span) int { return keys.CompareStarts(b, a) }
	}
	views = slices.SortedFunc(slices.Values(views), func(a, b store.ReadView) int { return compareSpans(a.View.Span, b.View.Span) })
	if len(rejected) == 0 {
		return views
	}
	firstRejected := slices.MinFunc(rejected, compareSpans)
	return slices.DeleteFunc(views, func(view store.ReadView) bool { return compareSpans(view.View.Span, firstRejected) > 0 })
}

// countRegions counts the regions of the sorted views.
func countRegions(views []store.ReadView) (count int64) {
	var lastRegionID protocol.RegionID
	for _, view := range views {
		if view.View.RegionID != lastRegionID {
			lastRegionID = view.View.RegionID
			count++
		}
	}
	return count
}
