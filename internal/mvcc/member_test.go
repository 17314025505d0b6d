package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

func setMember(mutation mvcc.Mutation, member uint32) mvcc.Mutation {
	mutation.Member = member
	return mutation
}

func (s *testStore) prewritePartially(transaction mvcc.Transaction, mutations ...mvcc.Mutation) mvcc.Result {
	command := newPrewrite(transaction, mutations...)
	command.GetPrewrite().IsPartial = true
	return s.apply(mutations[0].Key, command)
}

func TestPartialPrewriteLocksTheKeysThatDoNotFail(t *testing.T) {
	s, batch := openSplitStore(t), newTransaction(20, "a")
	s.write(10, s.newPut("b", 1))
	s.lockEach(newTransaction(15, "c"), s.newPut("c", 2))
	duplicate := s.newPut("b", 3)
	duplicate.MustNotExist = true

	result := s.prewritePartially(batch, s.newPut("a", 4), setMember(duplicate, 1), setMember(s.newPut("c", 5), 2), setMember(s.newPut("d", 6), 3))
	require.Equal(t, mvcc.StatusOK, result.Status)
	require.ElementsMatch(t, []mvcc.KeyFailure{
		{Key: keys.Key("b"), Status: mvcc.StatusDuplicateKey}, {Key: keys.Key("c"), Status: mvcc.StatusLocked},
	}, result.Failures)
	s.commit(batch, 30)
	require.Equal(t, []testRow{{"a", 4}, {"b", 1}, {"d", 6}}, s.readAll(30))
}

func TestExcludedMembersHaveNoEffect(t *testing.T) {
	s, batch := openSplitStore(t), newTransaction(20, "a")
	s.write(10, s.newPut("n", 0), s.newPut("q", 7))
	combined, err := mvcc.CombineIncrements([]mvcc.Mutation{
		setMember(s.newIncrement("n", 1), 0), setMember(s.newIncrement("n", 10), 1), setMember(s.newIncrement("n", 100), 9),
	})
	require.NoError(t, err)
	s.prewritePartially(batch, mvcc.Mutation{Key: batch.PrimaryKey, Kind: mvcc.KindLock}, setMember(s.newPut("b", 1), 1), setMember(s.newPut("c", 2), 9))
	s.prewritePartially(batch, combined, s.newPut("p", 3), setMember(mvcc.Mutation{Key: keys.Key("q"), Kind: mvcc.KindDelete}, 1))
	excluded := mvcc.NewMemberSet(10, func(member int) bool { return member == 1 })
	commit := newCommit(batch, 30)
	commit.GetCommit().ExcludedMembers = []byte(excluded)
	require.Equal(t, mvcc.NewOutcome(30, excluded), s.apply(batch.PrimaryKey, commit).GetOutcome())

	expected := []testRow{{"c", 2}, {"n", 101}, {"p", 3}, {"q", 7}}
	require.Equal(t, expected, s.readAll(30), "through the locks")
	s.restart()
	s.split(keys.Key("o"))
	require.Equal(t, expected, s.readAll(30), "through stored locks and a stored outcome")
	require.Equal(t, mvcc.NewOutcome(30, excluded), s.commit(batch, 31).GetOutcome(), "a second commit must not change the members")
	for _, key := range []string{"n", "p"} {
		s.apply(keys.Key(key), newResolve(s.readOutcome(batch).GetOutcome().NewResolution(batch.StartTS)))
	}
	require.Zero(t, s.countLocks())
	require.Equal(t, expected, s.readAll(protocol.MaxTimestamp))
	require.Equal(t, []testRow{{"n", 0}, {"q", 7}}, s.readAll(29))
}

func TestResentIncrementsOfTwoBatchesCountOnceEach(t *testing.T) {
	s, first, second := openSplitStore(t), newTransaction(20, "a"), newTransaction(21, "b")
	s.write(10, s.newPut("n", 0))
	combined, err := mvcc.CombineIncrements([]mvcc.Mutation{setMember(s.newIncrement("n", 1), 0), setMember(s.newIncrement("n", 10), 1)})
	require.NoError(t, err)
	// Both batches have the same members, deltas and commit timestamp.
	for _, batch := range []mvcc.Transaction{first, second} {
		s.prewritePartially(batch, mvcc.Mutation{Key: batch.PrimaryKey, Kind: mvcc.KindLock})
		for range 2 {
			require.Equal(t, mvcc.Result{}, s.prewritePartially(batch, combined))
		}
		s.commit(batch, 30)
		s.apply(combined.Key, newResolve(mvcc.NewOutcome(30, "").NewResolution(batch.StartTS)))
	}
	s.prewritePartially(first, combined)
	s.prewritePartially(second, combined)
	require.Zero(t, s.countLocks())
	require.Equal(t, []testRow{{"n", 22}}, s.readAll(30))
}

// ON CONFLICT DO NOTHING is such a member.
func TestDelayedDuplicateDoesNotInsertTheRowOfARefusedMember(t *testing.T) {
	s, batch := openSplitStore(t), newTransaction(20, "a")
	s.write(10, s.newPut("n", 1))
	insert := setMember(s.newPut("n", 2), 1)
	insert.MustNotExist, insert.ReadTS = true, 30
	s.prewritePartially(batch, s.newPut("a", 0))
	require.Len(t, s.prewritePartially(batch, insert).Failures, 1)
	s.write(25, mvcc.Mutation{Key: insert.Key, Kind: mvcc.KindDelete})
	commit := newCommit(batch, 40)
	commit.GetCommit().ExcludedMembers = []byte(mvcc.NewMemberSet(2, func(member int) bool { return member == 1 }))
	outcome := s.apply(batch.PrimaryKey, commit).GetOutcome()

	require.Equal(t, mvcc.Result{}, s.prewritePartially(batch, insert))
	require.Equal(t, []testRow{{"a", 0}}, s.readAll(40), "through the lock")
	s.apply(insert.Key, newResolve(outcome.NewResolution(batch.StartTS)))
	require.Zero(t, s.countLocks())
	require.Equal(t, []testRow{{"a", 0}}, s.readAll(40))
}

// verify must not count a lock that will leave no version.
func TestExcludedMembersAndMereLocksAreNoChanges(t *testing.T) {
	s, batch := openSplitStore(t), newTransaction(20, "a")
	s.prewritePartially(batch, mvcc.Mutation{Key: batch.PrimaryKey, Kind: mvcc.KindLock})
	s.prewritePartially(batch, s.newPut("n", 1), setMember(s.newPut("o", 2), 1), mvcc.Mutation{Key: keys.Key("p"), Kind: mvcc.KindLock})
	commit := newCommit(batch, 30)
	commit.GetCommit().ExcludedMembers = []byte(mvcc.NewMemberSet(2, func(member int) bool { return member == 1 }))
	s.apply(batch.PrimaryKey, commit)

	snapshot := s.takeSnapshot(30, keys.FullSpan())
	view := &snapshot.Views[1]
	require.Equal(t, 3, view.CountLocks())
	var historyKeys []string
	require.NoError(t, view.VisitHistory(t.Context(), protocol.History{SafePoint: 10}, s.readOutcomes(view), func(key keys.Key, _ timestamp) { historyKeys = append(historyKeys, string(key)) }))
	require.Equal(t, []string{"n"}, historyKeys)
	require.NoError(t, snapshot.Close())
}
