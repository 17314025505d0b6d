package mvcc_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/mvcc"
	"tessel/internal/txn/outcome"
)

// countingSource is a store's outcome cache that counts the calls of Find.
type countingSource struct {
	outcome.Cache
	lookupCount int
}

func (s *countingSource) Find(startTS timestamp) mvcc.Outcome {
	s.lookupCount++
	return s.Cache.Find(startTS)
}

func TestClaimAmongManyHoldersChecksOnlyNewOutcomes(t *testing.T) {
	const holderCount = 200
	s, source, claimedAfter := openSplitStore(t), &countingSource{}, time.Now().Add(-time.Second)
	for startTS := timestamp(1); startTS <= holderCount; startTS++ {
		key := fmt.Sprint("a", startTS)
		s.lockEach(newTransaction(startTS, key), s.newPut(key, 1))
	}
	recordCommit := func(startTS timestamp) { source.Record(newResolution(newTransaction(startTS, "a"), 9000)) }
	claimHolders := func() (claimed []uint64) {
		source.lookupCount = 0
		for _, resolution := range s.engine.ClaimResolutions(s.engine.ListLockedRegions()[0], claimedAfter, source) {
			claimed = append(claimed, resolution.StartTs)
		}
		return claimed
	}

	recordCommit(1)
	require.Equal(t, []uint64{1}, claimHolders())
	require.Equal(t, holderCount, source.lookupCount, "the first claim checks all holders")

	recordCommit(2)
	recordCommit(holderCount + 1)
	require.Equal(t, []uint64{2}, claimHolders())
	require.Equal(t, 1, source.lookupCount)
	require.Empty(t, claimHolders())

	recordCommit(3)
	for startTS := timestamp(1000); startTS < 3000; startTS++ {
		recordCommit(startTS)
	}
	require.Equal(t, []uint64{3}, claimHolders(), "an outcome that has left the ring buffer is found")

	claimedAfter = time.Now()
	require.ElementsMatch(t, []uint64{1, 2, 3}, claimHolders(), "void claims are repeated")
}
