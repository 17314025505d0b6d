package mvcc

import "tessel/internal/protocol"

// TransactionSet collects transactions without duplicates. The zero value is empty.
type TransactionSet struct {
	// List is in the order of the first additions.
	List []Transaction
	// indexes maps each start_ts to its index in List.
	indexes map[protocol.Timestamp]int
}

// Contains reports whether the set has the transaction with startTS.
func (s *TransactionSet) Contains(startTS protocol.Timestamp) bool {
	_, isKnown := s.indexes[startTS]
	return isKnown
}

// Add does nothing if the set has transaction.
func (s *TransactionSet) Add(transaction Transaction) {
	if s.Contains(transaction.StartTS) {
		return
	}
	if s.indexes == nil {
		s.indexes = map[protocol.Timestamp]int{}
	}
	s.indexes[transaction.StartTS] = len(s.List)
	s.List = append(s.List, transaction)
}

// GetIndex returns the index in List of the transaction with startTS, which the set must have.
func (s *TransactionSet) GetIndex(startTS protocol.Timestamp) int { return s.indexes[startTS] }
