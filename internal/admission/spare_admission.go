package admission

import (
	"sync/atomic"
	"time"
)

// spareAdmissions lets statements pass holders that may not end soon: streams, whose clients set their pace, and admissions
// that have outlasted the stall timeout. No holder loses its admission, and the statements pass one at a time, so they still queue.
type spareAdmissions struct {
	// Streams have a spare of their own, because one that waits for its client keeps it.
	isStatementSpareTaken, isStreamSpareTaken atomic.Bool
	// streamCount and lastAdmissionTime describe the admissions that are not spares.
	streamCount       atomic.Int64
	lastAdmissionTime atomic.Pointer[time.Time]
}

// takeSpare charges demand, an admission beyond the limit of admissions, and sets its spare.
func (p *MemoryPool) takeSpare(demand *Demand) bool {
	s := &p.spares
	lastTime := s.lastAdmissionTime.Load()
	isStalled := lastTime != nil && time.Since(*lastTime) > p.stallTimeout
	spare, isAllowed, sizeBytes := &s.isStatementSpareTaken, isStalled || s.streamCount.Load() > 0, demand.SizeBytes
	if demand.IsStream {
		spare, isAllowed, sizeBytes = &s.isStreamSpareTaken, isStalled, min(sizeBytes, MaxUnadmittedSize)
	}
	if !isAllowed || sizeBytes > p.getAdmissionSize() || spare.Swap(true) {
		return false
	}
	if !p.take(sizeBytes, sizeBytes) {
		spare.Store(false)
		return false
	}
	demand.spare, demand.SizeBytes = spare, sizeBytes
	return true
}

// recordStart follows the charge of a demand without a spare.
func (s *spareAdmissions) recordStart(demand Demand) {
	if demand.IsAdmission {
		s.lastAdmissionTime.Store(new(time.Now()))
	}
	if demand.IsStream {
		s.streamCount.Add(1)
	}
}

// recordEnd precedes the release of any demand.
func (s *spareAdmissions) recordEnd(demand Demand) {
	if demand.spare != nil {
		demand.spare.Store(false)
	} else if demand.IsStream {
		s.streamCount.Add(-1)
	}
}
