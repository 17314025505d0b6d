package distributor

import (
	"context"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// requestWithinPool is requestHedged, with the pages charged to the pool. The size of a page is unknown until it
// arrives. If the query then gets no admission or no room, the page is dropped, and requested again after a wait.
// Stores keep no state between pages, so a query that waits holds nothing, and a small page never waits.
//
// The answers share memory, which is clear after an error.
func (g *gather) requestWithinPool(ctx context.Context, group routing.SpanGroup, mayDecline bool) ([]*answer, error) {
	memory := &admission.MemoryAccount{Pool: g.MemoryPool}
	for {
		answers, err := g.requestHedged(ctx, group, mayDecline)
		if err != nil {
			memory.Clear()
			return nil, err
		}
		var size int64
		for _, result := range answers {
			result.memory, size = memory, size+exec.MeasurePage(result.response.Page)
		}
		isAdmitted := g.request.Budget == nil || g.request.Budget.TryAdmit(size)
		if isAdmitted && memory.Add(size) == nil {
			memory.EndReservation()
			return answers, nil
		}
		if memory.Clear(); !isAdmitted {
			_ = g.request.Budget.Admit(ctx, 0) // Reserve reports the end of ctx, or a stall that lasts.
		}
		if err := memory.Reserve(ctx, admission.Demand{SizeBytes: size, StartTime: g.startTime}); err != nil {
			return nil, err
		}
		group.Round = nil // It has counted the first response.
	}
}

// runTaskWithinPool is requestWithinPool for a task, whose inputs stay on the stores until the exchange ends. memory is clear after an error.
func (s *stage) runTaskWithinPool(ctx context.Context, store *routing.Store, request *protocol.TaskRequest, memory *admission.MemoryAccount) (*protocol.TaskResponse, error) {
	for {
		response, err := routing.Call(ctx, store, protocol.StoreRunTask, request)
		if request.IsUnrepeatable {
			s.recordUnrepeatableCall(ctx, store, response.GetOutput(), err)
		}
		size := exec.MeasurePage(response.GetPage())
		if memory.Add(size) == nil {
			memory.EndReservation()
			return response, err
		}
		memory.Clear()
		if err := memory.Reserve(ctx, admission.Demand{SizeBytes: size, StartTime: s.Transaction.ReadTS().Time()}); err != nil {
			return nil, err
		}
	}
}

// releasePage returns the memory of a page that has been consumed or dropped.
func releasePage(response *protocol.FragmentResponse, memory *admission.MemoryAccount) {
	_ = memory.Add(-exec.MeasurePage(response.Page)) // Only growth fails.
	response.Page = nil
}
