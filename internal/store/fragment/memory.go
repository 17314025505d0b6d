package fragment

import (
	"context"
	"errors"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/transport"
)

const (
	// workerMemorySize estimates the bytes of the batches of one worker and of its operators.
	workerMemorySize = 1 << 20
	minHeldPageSize  = 64 << 10
	// A page may take 1/pagesPerPool of the pool, and a page of column segments at most maxSegmentPageSize bytes.
	pagesPerPool, maxSegmentPageSize = 4, 64 << 20
)

var errWorkersNotReserved = errors.New("the request must wait for the memory of its workers")

// requestMemory is the memory of one attempt at a request.
type requestMemory struct {
	budget  *exec.Budget
	workers admission.MemoryAccount
	// workerDemand is that of the last call of reserveWorkers.
	workerDemand admission.Demand
	// hasWaited is set once the request has waited for its workers, or for an admission, which includes them.
	hasWaited bool
}

// reserveWorkers precedes the first step that the scheduler runs.
func (m *requestMemory) reserveWorkers(workerCount int) error {
	if m.hasWaited {
		return nil
	}
	m.workerDemand = admission.Demand{SizeBytes: min(int64(workerCount)*workerMemorySize, m.workers.Pool.GetLimit()/pagesPerPool), StartTime: m.budget.StartTime}
	if !m.workers.TryReserve(m.workerDemand) {
		return errWorkersNotReserved
	}
	return nil
}

// newBudget returns the budget of one request, which must be closed.
func (s *Service) newBudget(limit int64) *exec.Budget {
	budget := exec.NewBudget(limit, s.memory)
	budget.SpillDirectory = s.outputs.budget.SpillDirectory
	return budget
}

// holdPage charges the page of a response until the transport has taken it.
func (s *Service) holdPage(ctx context.Context, page []byte) {
	if len(page) >= minHeldPageSize {
		(&admission.MemoryAccount{Pool: s.memory}).HoldUntil(ctx, int64(len(page)))
	}
}

func (s *Service) getMaxPageSize(hasLargeOutput bool) int64 {
	if hasLargeOutput {
		return min(s.memory.GetLimit()/pagesPerPool, transport.MaxMessageSize*3/4)
	}
	return min(s.memory.GetLimit()/pagesPerPool, maxSegmentPageSize)
}

// runAdmitted calls run until the pool has had the memory for it. The first attempt waits for nothing, so
// a small request passes any queue. One that needs more is abandoned, which frees all that it holds, and is
// repeated once that memory is reserved. A request changes nothing on the store until it succeeds.
func (s *Service) runAdmitted(ctx context.Context, limit int64, requestSize int, run func(*requestMemory) error) error {
	request := admission.MemoryAccount{Pool: s.memory}
	defer request.Clear()
	if err := request.Add(int64(requestSize)); err != nil {
		return err
	}
	memory := &requestMemory{budget: s.newBudget(limit), workers: admission.MemoryAccount{Pool: s.memory}}
	for admittedSize := int64(0); ; {
		err := run(memory)
		memory.budget.Close()
		memory.workers.Clear()
		if err == nil {
			return nil
		}
		startTime := memory.budget.StartTime
		memory.budget = s.newBudget(limit)
		memory.budget.StartTime = startTime
		exhausted, isExhausted := errors.AsType[*admission.ExhaustedError](err)
		switch {
		case isExhausted && exhausted.SizeBytes > admittedSize:
			admittedSize = exhausted.SizeBytes + exhausted.SizeBytes/2
		case errors.Is(err, exec.ErrNotAdmitted):
			admittedSize = 1
		case !errors.Is(err, errWorkersNotReserved):
			return err
		}
		if memory.hasWaited = true; admittedSize > 0 {
			err = memory.budget.Admit(ctx, admittedSize)
		} else {
			err = memory.workers.Reserve(ctx, memory.workerDemand)
		}
		if err != nil {
			return err
		}
	}
}
