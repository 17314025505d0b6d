package mvcc_test

import (
	"context"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// openSplitStore returns a store in which the keys "a" and "z" lie in different regions.
func openSplitStore(t *testing.T) *testStore {
	s := newTestStore(t, nil)
	t.Cleanup(s.close)
	s.split(keys.Key("m"))
	return s
}

func newTransaction(startTS timestamp, primaryKey string) mvcc.Transaction {
	return mvcc.Transaction{StartTS: startTS, PrimaryKey: keys.Key(primaryKey)}
}

func (s *testStore) newPut(key string, counter int64) mvcc.Mutation {
	return mvcc.Mutation{Key: keys.Key(key), Value: s.codec.EncodeRow(counter)}
}

func (s *testStore) newIncrement(key string, amount int64) mvcc.Mutation {
	return mvcc.Mutation{Key: keys.Key(key), Value: s.codec.EncodeDeltas(amount), Kind: mvcc.KindIncrement}
}

func (s *testStore) prewrite(transaction mvcc.Transaction, mutations ...mvcc.Mutation) mvcc.Status {
	return s.apply(mutations[0].Key, newPrewrite(transaction, mutations...)).Status
}

// lockEach prewrites each mutation by itself, and requires success.
func (s *testStore) lockEach(transaction mvcc.Transaction, mutations ...mvcc.Mutation) {
	for _, mutation := range mutations {
		require.Equal(s.t, mvcc.StatusOK, s.prewrite(transaction, mutation))
	}
}

func (s *testStore) commit(transaction mvcc.Transaction, commitTS timestamp) mvcc.Result {
	return s.apply(transaction.PrimaryKey, newCommit(transaction, commitTS))
}

// write commits a mutation at commitTS, in a transaction that starts just before.
func (s *testStore) write(commitTS timestamp, mutations ...mvcc.Mutation) {
	transaction := newTransaction(commitTS-1, string(mutations[0].Key))
	require.Equal(s.t, mvcc.StatusOK, s.prewrite(transaction, mutations...))
	require.Equal(s.t, mvcc.StatusCommitted, s.commit(transaction, commitTS).Status)
}

func TestExpiredSecondaryOfCommittedPrimaryRollsForward(t *testing.T) {
	s, transaction := openSplitStore(t), newTransaction(10, "a")
	s.lockEach(transaction, s.newPut("a", 1), s.newPut("z", 2))
	s.commit(transaction, 20)
	holders := s.engine.ListExpiredHolders(10+lockTTL, func(protocol.RegionID) bool { return true })
	require.Len(t, holders, 1)
	require.Equal(t, mvcc.Result{Status: mvcc.StatusCommitted, CommitTS: 20}, s.apply(keys.Key("a"), newRollback(holders[0].Transaction, 10+lockTTL)))
	require.Equal(t, []testRow{{"a", 1}, {"z", 2}}, s.readAll(20))
	require.Empty(t, s.readAll(19))
}

func TestExtendedPrimaryLockSurvivesRestartAndPreventsRollback(t *testing.T) {
	s, transaction := openSplitStore(t), newTransaction(10, "a")
	s.lockEach(transaction, s.newPut("a", 1))
	s.apply(keys.Key("a"), &protocol.Command{Operation: &protocol.Command_ExtendLock{
		ExtendLock: &protocol.ExtendLock{Transaction: transaction.Ref(), ExpiryTs: 500},
	}})
	s.restart()
	require.Equal(t, mvcc.StatusPending, s.apply(keys.Key("a"), newRollback(transaction, 499)).Status)
	require.Equal(t, mvcc.StatusRolledBack, s.apply(keys.Key("a"), newRollback(transaction, 500)).Status)
	require.Equal(t, mvcc.StatusRolledBack, s.commit(transaction, 600).Status)
}

func TestExtensionsOfALargeLockDoNotRewriteItsRows(t *testing.T) {
	const rowBytes, lastExpiryTS = 256 << 10, 700
	s, transaction := openSplitStore(t), newTransaction(10, "a")
	s.lockEach(transaction, mvcc.Mutation{Key: keys.Key("a"), Value: make([]byte, rowBytes)})
	startBytes := s.db.Metrics().WAL.BytesIn
	for expiryTS := uint64(500); expiryTS <= lastExpiryTS; expiryTS += 100 {
		s.apply(keys.Key("a"), &protocol.Command{Operation: &protocol.Command_ExtendLock{
			ExtendLock: &protocol.ExtendLock{Transaction: transaction.Ref(), ExpiryTs: expiryTS},
		}})
		require.NoError(t, s.db.Flush())
		s.restart()
		require.Equal(t, mvcc.StatusPending, s.apply(keys.Key("a"), newRollback(transaction, timestamp(expiryTS)-1)).Status)
	}
	require.Less(t, s.db.Metrics().WAL.BytesIn-startBytes, uint64(rowBytes))
	require.NoError(t, s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	s.restart()
	lockBytes, _ := s.engine.MeasureLocks(rowBytes)
	require.Greater(t, lockBytes, int64(rowBytes))
	require.Equal(t, mvcc.StatusRolledBack, s.apply(keys.Key("a"), newRollback(transaction, lastExpiryTS)).Status)
	s.restart()
	require.Zero(t, s.countLocks())
}

func TestRollbackRecordRefusesLatePrimaryPrewrite(t *testing.T) {
	s, transaction := openSplitStore(t), newTransaction(10, "a")
	s.write(5, s.newPut("a", 0))
	s.lockEach(transaction, s.newPut("z", 2))
	prewrite := s.newCheckedPrewrite(transaction, s.newPut("a", 1))

	require.Equal(t, mvcc.StatusRolledBack, s.apply(keys.Key("a"), newRollback(transaction, 10+lockTTL)).Status)
	require.Equal(t, mvcc.StatusRolledBack, s.apply(keys.Key("a"), prewrite).Status)
	require.Equal(t, mvcc.StatusRolledBack, s.commit(transaction, 20).Status)
	require.Equal(t, []testRow{{"a", 0}}, s.readAll(30))
}

func TestCommitWithoutPrimaryLockRollsBack(t *testing.T) {
	s, transaction := openSplitStore(t), newTransaction(10, "a")
	s.lockEach(transaction, s.newPut("z", 2))
	require.Equal(t, mvcc.StatusRolledBack, s.commit(transaction, 20).Status)
	require.Empty(t, s.readAll(30))
}

func TestDuplicatePrewriteAfterCommitLocksNothing(t *testing.T) {
	s, transaction := openSplitStore(t), newTransaction(10, "a")
	s.write(5, s.newPut("y", 100))
	mutations := []mvcc.Mutation{s.newPut("a", 1), s.newIncrement("y", 7), s.newPut("z", 2)}
	s.lockEach(transaction, mutations...)
	s.lockEach(transaction, mutations...)
	s.commit(transaction, 20)
	s.apply(keys.Key("z"), newResolve(newResolution(transaction, 20)))
	s.write(30, s.newPut("a", 3))
	s.write(40, s.newIncrement("y", 1))

	for _, mutation := range mutations {
		require.NotEqual(t, mvcc.StatusOK, s.prewrite(transaction, mutation))
	}
	require.Zero(t, s.countLocks())
	require.Equal(t, mvcc.Result{Status: mvcc.StatusCommitted, CommitTS: 20}, s.commit(transaction, 50))
	require.Equal(t, []testRow{{"a", 3}, {"y", 108}, {"z", 2}}, s.readAll(50))
}

func TestSnapshotKeepsLockThatIsResolvedDuringTheRead(t *testing.T) {
	s, transaction := openSplitStore(t), newTransaction(10, "a")
	s.write(5, s.newPut("y", 100))
	s.lockEach(transaction, s.newPut("a", 1), s.newIncrement("y", 7), s.newPut("z", 2))
	s.commit(transaction, 20)
	snapshot := s.takeSnapshot(20, keys.FullSpan())
	s.apply(keys.Key("z"), newResolve(newResolution(transaction, 20)))
	require.Equal(t, []testRow{{"a", 1}, {"y", 107}, {"z", 2}}, s.readSnapshot(snapshot, false))
}

func TestCollectedOutcomeIsNeverDecidedAgain(t *testing.T) {
	s, transaction := openSplitStore(t), newTransaction(10, "a")
	s.write(11, s.newPut("a", 1))
	s.applyAll(keys.Key("a"), s.listGarbage(keys.Key("a"), mvcc.Collection{SafePoint: 30, OutcomeHorizon: 20})...)
	require.Equal(t, mvcc.StatusPending, s.readOutcome(transaction).Status)
	require.Equal(t, mvcc.StatusBelowSafePoint, s.apply(keys.Key("a"), newRollback(transaction, 0)).Status)
	require.Equal(t, mvcc.StatusBelowSafePoint, s.commit(transaction, 40).Status)
	require.Equal(t, mvcc.StatusBelowSafePoint, s.prewrite(transaction, s.newPut("b", 1)))
}

func TestDeletedRowStaysDeletedAfterEachCollectCommand(t *testing.T) {
	s := openSplitStore(t)
	const versionCount = 3000
	for i := range timestamp(versionCount) {
		s.write(2*i+2, s.newPut("a", int64(i)))
	}
	s.write(10000, mvcc.Mutation{Key: keys.Key("a"), Kind: mvcc.KindDelete})
	s.write(10002, s.newPut("b", 1))
	collection := mvcc.Collection{SafePoint: 10002}
	commands := s.listGarbage(keys.Key("a"), collection)
	require.Greater(t, len(commands), 1)
	for _, command := range commands {
		s.apply(keys.Key("a"), command)
		require.Equal(t, []testRow{{"b", 1}}, s.readAll(10002))
	}
	sizeBytes, err := s.engine.MeasureSpan(keys.FullSpan())
	require.NoError(t, err)
	require.Less(t, sizeBytes, int64(30))
	require.Equal(t, sizeBytes, s.regions[0].attributes.SizeBytes)
	require.Empty(t, s.listGarbage(keys.Key("a"), collection))
}

func TestCollectionThatEndsInAPauseIsRepeatedCompletely(t *testing.T) {
	s := openSplitStore(t)
	// With three versions a row, the record limit of an iterator falls between the versions of one row.
	const rowCount, versionCount = 3000, 3
	for version := range timestamp(versionCount) {
		puts := make([]mvcc.Mutation, rowCount)
		for i := range puts {
			puts[i] = s.newPut(fmt.Sprintf("a%04d", i), int64(version))
		}
		s.write(2*version+2, puts...)
	}
	expectedRows := s.readAll(10)
	collection := mvcc.Collection{SafePoint: 10, Pause: func(mvcc.CollectionWork) error { return context.Canceled }}
	regionID := s.findRegion(keys.Key("a")).descriptor.ID()
	require.ErrorIs(t, s.engine.CollectGarbage(regionID, collection, func(*protocol.Collect) error { return nil }), context.Canceled)
	require.True(t, s.engine.MayHaveGarbage(regionID, collection))

	var visitedCount, deletedCount int
	collection.Pause = func(work mvcc.CollectionWork) error {
		visitedCount, deletedCount = visitedCount+work.VisitedRecordCount, deletedCount+work.DeletedRecordCount
		return nil
	}
	s.applyAll(keys.Key("a"), s.listGarbage(keys.Key("a"), collection)...)
	require.Equal(t, rowCount*(versionCount-1), deletedCount)
	require.Equal(t, (rowCount+1)*versionCount, visitedCount, "each version and each outcome is visited once")
	require.Equal(t, expectedRows, s.readAll(10))
	require.False(t, s.engine.MayHaveGarbage(regionID, collection))
	require.True(t, s.engine.MayHaveGarbage(regionID, mvcc.Collection{SafePoint: 10, OutcomeHorizon: 10}))
	require.True(t, s.engine.MayHaveGarbage(regionID, mvcc.Collection{SafePoint: 10, DroppedSpans: []keys.Span{keys.FullSpan()}}))
}

func TestDroppedSpanIsCleared(t *testing.T) {
	s := openSplitStore(t)
	s.write(2, s.newPut("a", 1))
	s.write(4, s.newPut("b", 2))
	collection := mvcc.Collection{SafePoint: 10, DroppedSpans: []keys.Span{{Start: keys.Key("b"), End: keys.Max}}}
	require.Empty(t, s.listGarbage(keys.Key("z"), collection))
	s.applyAll(keys.Key("a"), s.listGarbage(keys.Key("a"), collection)...)
	require.Equal(t, []testRow{{"a", 1}}, s.readAll(10))
	require.Equal(t, timestamp(10), s.regions[0].attributes.GCSafePoint)
}

func TestLateIncrementIsAddedToNewerVersions(t *testing.T) {
	s, late := openSplitStore(t), newTransaction(10, "a")
	s.write(5, s.newPut("z", 100))
	s.lockEach(late, s.newPut("a", 0), s.newIncrement("z", 1000))
	s.commit(late, 22)
	for commitTS := timestamp(20); commitTS < 60; commitTS += 2 {
		s.write(commitTS, s.newIncrement("z", 1))
	}
	for _, isResolved := range []bool{false, true} {
		for readTS, expected := range map[timestamp]int64{19: 100, 21: 101, 22: 1102, 24: 1103, 100: 1120} {
			for _, isReverse := range []bool{false, true} {
				rows := s.readSnapshot(s.takeSnapshot(readTS, keys.Span{Start: keys.Key("b"), End: keys.Max}), isReverse)
				require.Equal(t, []testRow{{"z", expected}}, rows, "read_ts %d, resolved %t", readTS, isResolved)
			}
		}
		s.apply(keys.Key("z"), newResolve(newResolution(late, 22)))
	}
}

// newCheckedPrewrite returns a prewrite that has passed the leader's check and has not been applied.
func (s *testStore) newCheckedPrewrite(transaction mvcc.Transaction, mutation mvcc.Mutation) *protocol.Command {
	command := newPrewrite(transaction, mutation)
	_, err := s.engine.CheckPrewrite(s.findRegion(mutation.Key).descriptor.ID(), command.GetPrewrite())
	require.NoError(s.t, err)
	require.NotZero(s.t, command.GetPrewrite().GetCheckedIndex())
	return command
}

func TestCheckedDuplicateOfAHotIncrementLocksNothing(t *testing.T) {
	s, transaction := openSplitStore(t), newTransaction(10, "a")
	s.write(5, s.newPut("z", 100))
	s.lockEach(newTransaction(9, "b"), s.newIncrement("z", 1))
	duplicate := s.newCheckedPrewrite(transaction, s.newIncrement("z", 7))
	s.lockEach(transaction, s.newPut("a", 0), s.newIncrement("z", 7))
	s.commit(transaction, 20)
	s.apply(keys.Key("z"), newResolve(newResolution(transaction, 20)))
	require.Equal(t, mvcc.StatusCommitted, s.apply(keys.Key("z"), duplicate).Status)
	require.Equal(t, []testRow{{"a", 0}, {"z", 107}}, s.readAll(20))
}

func TestPendingIncrementDoesNotRestoreADroppedRow(t *testing.T) {
	s, transaction := openSplitStore(t), newTransaction(20, "a")
	s.write(5, s.newPut("a", 100))
	s.apply(keys.Key("a"), s.newCheckedPrewrite(transaction, s.newIncrement("a", 1)))
	s.applyAll(keys.Key("a"), s.listGarbage(keys.Key("a"), mvcc.Collection{SafePoint: 10, DroppedSpans: []keys.Span{keys.FullSpan()}})...)
	require.Equal(t, mvcc.StatusCommitted, s.commit(transaction, 30).Status)
	require.Empty(t, s.readAll(30))
}

func TestIncrementFollowsAPutInTheSameBatch(t *testing.T) {
	s := openSplitStore(t)
	s.write(5, s.newPut("a", 100))
	first, writer, second := newTransaction(10, "a"), newTransaction(20, "a"), newTransaction(30, "a")
	s.lockEach(first, s.newIncrement("a", 1))
	prewrite := s.newCheckedPrewrite(second, s.newIncrement("a", 1))
	s.applyAll(keys.Key("a"), newCommit(first, 11), newPrewrite(writer, s.newPut("a", 500)), newCommit(writer, 21), prewrite, newCommit(second, 31))
	require.Equal(t, []testRow{{"a", 501}}, s.readAll(31))
}

func TestIncrementIsRefusedIfAnySubsetOfPendingOnesOverflows(t *testing.T) {
	s := openSplitStore(t)
	s.write(5, s.newPut("a", math.MaxInt64-10))
	s.lockEach(newTransaction(10, "z"), s.newIncrement("a", -100))
	s.lockEach(newTransaction(11, "z"), s.newIncrement("a", 6))
	require.Equal(t, mvcc.StatusContended, s.prewrite(newTransaction(12, "z"), s.newIncrement("a", 5)))
	require.Equal(t, mvcc.StatusOverflow, s.prewrite(newTransaction(12, "z"), s.newIncrement("a", 11)))
	require.Equal(t, mvcc.StatusOK, s.prewrite(newTransaction(13, "z"), s.newIncrement("a", 4)))
	require.Equal(t, mvcc.StatusLocked, s.prewrite(newTransaction(14, "z"), s.newPut("a", 0)))
	require.Equal(t, mvcc.StatusMissingRow, s.prewrite(newTransaction(15, "z"), s.newIncrement("b", 1)))
}

func (s *testStore) newInserts(from, to, step int) (mutations []mvcc.Mutation) {
	for i := from; i < to; i += step {
		mutation := s.newPut(fmt.Sprintf("b%08d", i), int64(i))
		mutation.MustNotExist = true
		mutations = append(mutations, mutation)
	}
	return mutations
}

func TestLargeTransactionIsResolvedInBoundedSteps(t *testing.T) {
	const rowCount, chunkRowCount = 100_000, 10_000
	s, transaction := openSplitStore(t), newTransaction(10, "b00000000")
	for from := 0; from < rowCount; from += chunkRowCount {
		require.Equal(t, mvcc.StatusOK, s.prewrite(transaction, s.newInserts(from, from+chunkRowCount, 1)...))
	}
	s.split(keys.Key("b00095000"))
	s.restart()
	require.Equal(t, rowCount, s.countLocks())
	require.Equal(t, mvcc.StatusLocked, s.prewrite(newTransaction(11, "z"), s.newPut("b00094999", 0)))
	require.Equal(t, mvcc.StatusLocked, s.prewrite(newTransaction(11, "z"), s.newInserts(99_999, 101_000, 1)...))

	s.commit(transaction, 20)
	require.Len(t, s.readAll(20), rowCount)
	lockCount := s.countLocks()
	require.Equal(t, mvcc.StatusIncomplete, s.apply(transaction.PrimaryKey, newResolve(newResolution(transaction, 20))).Status)
	require.Equal(t, lockCount-chunkRowCount, s.countLocks(), "narrow rows must count more than their bytes")
	ofLastRow := newResolve(newResolution(transaction, 20))
	ofLastRow.GetResolve().Keys = [][]byte{fmt.Appendf(nil, "b%08d", rowCount-5001)}
	require.Equal(t, mvcc.StatusOK, s.apply(transaction.PrimaryKey, ofLastRow).Status)
	require.Less(t, s.countLocks(), lockCount-chunkRowCount)
	require.Greater(t, s.countLocks(), 5000, "the locks of the other prewrites must stay")
	for s.apply(transaction.PrimaryKey, newResolve(newResolution(transaction, 20))).Status == mvcc.StatusIncomplete {
		require.Len(t, s.readAll(20), rowCount)
	}
	require.Equal(t, 5000, s.countLocks())
}

func TestLargePrewriteFindsEachDuplicateKey(t *testing.T) {
	for _, storedStep := range []int{2, 500} {
		s, loader := openSplitStore(t), newTransaction(10, "b00000000")
		s.prewrite(loader, s.newInserts(0, 2000, storedStep)...)
		s.commit(loader, 11)
		for _, duplicateIndex := range []int{0, 500, 1500} {
			mutations := append(s.newInserts(1, duplicateIndex, 2), s.newInserts(duplicateIndex, duplicateIndex+1, 1)...)
			mutations = append(mutations, s.newInserts(duplicateIndex+1, 3000, 2)...)
			result := s.apply(keys.Key("b"), newPrewrite(newTransaction(20, "z"), mutations...))
			require.Equal(t, mvcc.Result{Status: mvcc.StatusDuplicateKey, Key: fmt.Appendf(nil, "b%08d", duplicateIndex)}, result)
		}
		require.Equal(t, mvcc.StatusOK, s.prewrite(newTransaction(20, "z"), s.newInserts(1, 3000, 2)...))
	}
}

func TestMalformedCommandsAreInvalid(t *testing.T) {
	s, transaction := openSplitStore(t), newTransaction(10, "a")
	truncated := newPrewrite(transaction, s.newPut("a", 1))
	truncated.GetPrewrite().Mutations = truncated.GetPrewrite().GetMutations()[:3]
	for _, command := range []*protocol.Command{
		{},
		truncated,
		newPrewrite(transaction),
		newPrewrite(transaction, s.newPut("b", 1), s.newPut("a", 1)),
		newPrewrite(transaction, s.newPut("z", 1)),
		newCommit(transaction, 10),
		newCommit(newTransaction(10, "z"), 20),
		{Operation: &protocol.Command_Collect{Collect: &protocol.Collect{StorageKeys: [][]byte{{1, 2, 3}}}}},
	} {
		require.Equal(t, mvcc.StatusInvalid, s.apply(keys.Key("a"), command).Status)
	}
}

func TestCutSpanSeparatesTablesAndKeepsVersionsTogether(t *testing.T) {
	s := openSplitStore(t)
	commitTS := timestamp(0)
	for _, key := range []string{"aaaa1", "aaaa1", "aaaa1", "aaaa2", "aaaa2", "bbbb1"} {
		commitTS += 2
		s.write(commitTS, s.newPut(key, 1))
	}
	sizeBytes := s.regions[0].attributes.SizeBytes / 6
	pieces, err := s.engine.CutSpan(keys.FullSpan(), 2*sizeBytes)
	require.NoError(t, err)
	require.Equal(t, []mvcc.Piece{
		{StartKey: keys.Min, SizeBytes: 3 * sizeBytes},
		{StartKey: keys.Key("aaaa2"), SizeBytes: 2 * sizeBytes},
		{StartKey: keys.Key("bbbb"), SizeBytes: sizeBytes},
	}, pieces)
}

func TestComparerMeetsPebblesContract(t *testing.T) {
	comparer := mvcc.NewComparer()
	drawKey := rapid.Custom(func(t *rapid.T) []byte {
		return append([]byte{'v'}, rapid.SliceOfN(rapid.SampledFrom([]byte{0, 9, 0xff}), 0, 14).Draw(t, "bytes")...)
	})
	rapid.Check(t, func(t *rapid.T) {
		a, b := drawKey.Draw(t, "a"), drawKey.Draw(t, "b")
		require.Equal(t, comparer.Compare(a, b), -comparer.Compare(b, a))
		if comparer.Compare(a, b) < 0 {
			separator := comparer.Separator([]byte("buffer"), a, b)[len("buffer"):]
			require.LessOrEqual(t, comparer.Compare(a, separator), 0)
			require.Negative(t, comparer.Compare(separator, b))
			require.LessOrEqual(t, comparer.AbbreviatedKey(a), comparer.AbbreviatedKey(b))
		}
	})
}

func TestInlineLocksSurviveRestartSplitAndMerge(t *testing.T) {
	const lockCount = 60 // More than fit inline.
	s, expectedCount := openSplitStore(t), 0
	lockNext := func(prefix string) {
		key := fmt.Sprint(prefix, expectedCount)
		expectedCount++
		s.lockEach(newTransaction(timestamp(expectedCount), key), s.newPut(key, 1))
	}
	for range lockCount {
		lockNext("a")
	}
	for _, change := range []func(){func() {}, func() { s.split(keys.Key("a3")) }, func() { s.merge(1) }} {
		lockNext("b")
		lockNext("z")
		change()
		s.restart()
		require.Equal(t, expectedCount, s.countLocks())
	}
	var rollbacks []*protocol.Resolution
	for i := range expectedCount {
		rollbacks = append(rollbacks, &protocol.Resolution{StartTs: uint64(i + 1)})
	}
	s.apply(keys.Key("a"), newResolve(rollbacks...))
	s.apply(keys.Key("z"), newResolve(rollbacks...))
	s.restart()
	require.Zero(t, s.countLocks())
}

func TestPrewriteSeesIncrementResolvedInItsEntry(t *testing.T) {
	s, incrementer, writer := openSplitStore(t), newTransaction(10, "z"), newTransaction(15, "a")
	s.write(5, s.newPut("a", 0))
	s.lockEach(incrementer, s.newIncrement("a", 1))
	results := s.applyAll(keys.Key("a"), newResolve(newResolution(incrementer, 20)), newPrewrite(writer, s.newPut("a", 7)))
	require.Equal(t, mvcc.StatusWriteConflict, results[1].Status)
}
