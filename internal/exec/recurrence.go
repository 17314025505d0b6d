package exec

import (
	"tessel/internal/exec/keytable"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// One key in keysPerSample is sampled, chosen by its hash.
	keysPerSample = 64
	// sampleWindow is the number of sampled keys per decision.
	sampleWindow = 32
	// minRecurringCount is how many keys of a window must recur for a hash table to pay.
	minRecurringCount = sampleWindow / 4
	// Once keys have not recurred for as many rows as the table would hold, only
	// one period of that length in periodsPerObservation is observed.
	periodsPerObservation = 8
)

// recurrenceSample estimates how often a table of maxPartialGroupCount keys would
// already hold a key, by keeping a table of a fixed share of all keys. Unlike the
// first rows of the input, it also detects keys that recur with a long period.
type recurrenceSample struct {
	recentHashes [maxPartialGroupCount / keysPerSample]uint64
	// sampledCount and recurringCount describe the current window.
	sampledCount, recurringCount int
	// isRare is the decision of the last complete window.
	isRare bool
	// rareRowCount is the number of rows since isRare was last false.
	rareRowCount int
	hashes       []uint64
}

// observe records keys, and reports whether keys recur often.
func (s *recurrenceSample) observe(keys *vector.Batch, monitor types.Monitor) (isFrequent bool, err error) {
	if s.rareRowCount += keys.RowCount; !s.isRare {
		s.rareRowCount = 0
	}
	if s.rareRowCount/maxPartialGroupCount%periodsPerObservation != 0 {
		return false, nil
	}
	s.hashes = vector.ResizeSlice(s.hashes, keys.RowCount)
	if err := keytable.HashKeys(s.hashes, keys.Columns, monitor); err != nil {
		return false, err
	}
	for _, hash := range s.hashes {
		if hash%keysPerSample != 0 {
			continue
		}
		recent := &s.recentHashes[hash/keysPerSample%uint64(len(s.recentHashes))]
		if *recent == hash {
			s.recurringCount++
		}
		*recent = hash
		s.sampledCount++
	}
	if s.sampledCount >= sampleWindow {
		s.isRare = s.recurringCount*sampleWindow < minRecurringCount*s.sampledCount
		s.sampledCount, s.recurringCount = 0, 0
	}
	return !s.isRare, nil
}
