package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
)

// outcome is what the client knows about a transfer.
type outcome uint8

const (
	outcomeUnknown outcome = iota
	outcomeCommitted
	outcomeFailed
)

// logIDShift is the position of a log's ID in the IDs of its transfers.
const logIDShift = 32

// TransferLog determines a sequence of transfers that a run has sent, and holds their outcomes.
type TransferLog struct {
	// ID is random, so that runs with one seed insert different keys. It is at least 1.
	ID   int64 `json:"id"`
	Seed int64 `json:"seed"`
	// The transfers are created at equal intervals, at RatePerSecond from StartTime (Unix microseconds).
	StartTime     int64   `json:"start_time"`
	RatePerSecond float64 `json:"rate_per_second"`
	Count         int64   `json:"count"`
	// HotMerchantCount, if not 0, makes the transfers credit that many of the hottest merchants in turn.
	HotMerchantCount int64 `json:"hot_merchant_count,omitempty"`
	// HasPayments is set if each transfer has a row in payments.
	HasPayments bool `json:"has_payments,omitempty"`
	// The index lists are sorted. All other transfers were acknowledged.
	FailedIndexes  []int64 `json:"failed_indexes"`
	UnknownIndexes []int64 `json:"unknown_indexes"`
}

func (l *TransferLog) getTransferID(index int64) int64 { return l.ID<<logIDShift + index }

func getTransferIndex(transferID int64) int64 { return transferID & (1<<logIDShift - 1) }

func (l *TransferLog) generateTransfer(g *generator, index int64) transfer {
	t := g.generateTransfer(l.Seed, index)
	if l.HotMerchantCount > 0 {
		t.MerchantID = index%min(l.HotMerchantCount, g.MerchantCount) + 1
		t.DebitAccountID, t.Currency = g.drawCustomerID(t.MerchantID), getCurrency(t.MerchantID)
	}
	t.ID, t.CreatedAt = l.getTransferID(index), l.StartTime+int64(float64(index)*1e6/l.RatePerSecond)
	return t
}

func (l *TransferLog) getOutcome(index int64) outcome {
	if _, isFailed := slices.BinarySearch(l.FailedIndexes, index); isFailed {
		return outcomeFailed
	}
	if _, isUnknown := slices.BinarySearch(l.UnknownIndexes, index); isUnknown {
		return outcomeUnknown
	}
	return outcomeCommitted
}

func (l *TransferLog) validate() error {
	if l.ID < 1 || l.Count < 0 || l.Count >= 1<<logIDShift {
		return fmt.Errorf("the transfer log has the ID %d and the count %d, expected a positive ID and a count below 2^%d", l.ID, l.Count, logIDShift)
	}
	return nil
}

// transferSource issues the transfers of one log. It is safe for concurrent use.
type transferSource struct {
	mutex     sync.Mutex
	generator *generator
	log       TransferLog
}

func newTransferSource(g *generator, seed, startTime int64, ratePerSecond float64) *transferSource {
	return &transferSource{generator: g.fork(0), log: TransferLog{
		ID: rand.Int64N(1<<30) + 1, Seed: seed, StartTime: max(startTime, g.EndTime.UnixMicro()), RatePerSecond: ratePerSecond,
	}}
}

func (s *transferSource) startTransfer() transfer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.log.Count++
	return s.log.generateTransfer(s.generator, s.log.Count-1)
}

func (s *transferSource) recordOutcome(t transfer, result outcome) {
	if result == outcomeCommitted {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	indexes := &s.log.UnknownIndexes
	if result == outcomeFailed {
		indexes = &s.log.FailedIndexes
	}
	*indexes = append(*indexes, getTransferIndex(t.ID))
}

// finishLog returns the log. Every transfer must have its outcome recorded.
func (s *transferSource) finishLog() TransferLog {
	slices.Sort(s.log.FailedIndexes)
	slices.Sort(s.log.UnknownIndexes)
	return s.log
}
