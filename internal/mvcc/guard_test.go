package mvcc_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

func (s *testStore) newGuardedIncrement(key string, amount int64) mvcc.Mutation {
	return mvcc.Mutation{Key: keys.Key(key), Value: s.codec.EncodeGuardedDeltas(amount), Kind: mvcc.KindIncrement}
}

func TestGuardCountsPendingDebitsAndNoPendingCredit(t *testing.T) {
	s, credit, debit := openSplitStore(t), newTransaction(10, "a"), newTransaction(11, "a")
	s.write(5, s.newPut("a", 100))
	s.lockEach(credit, s.newIncrement("a", 50))
	s.lockEach(debit, s.newGuardedIncrement("a", -60))
	for range 2 {
		require.Equal(t, mvcc.StatusContended, s.apply(keys.Key("a"), s.newCheckedPrewrite(newTransaction(12, "a"), s.newGuardedIncrement("a", -41))).Status)
		require.Equal(t, mvcc.StatusContended, s.prewrite(newTransaction(13, "a"), s.newIncrement("a", -41)), "it could violate the pending guard")
		s.restart()
		s.lockEach(newTransaction(14, "a"), s.newIncrement("a", 1))
	}
	s.commit(credit, 20)
	require.Equal(t, mvcc.StatusContended, s.prewrite(newTransaction(21, "a"), s.newGuardedIncrement("a", -91)))
	s.commit(debit, 22)
	require.Equal(t, mvcc.StatusGuardFailed, s.prewrite(newTransaction(23, "a"), s.newGuardedIncrement("a", -91)))
	s.lockEach(newTransaction(24, "a"), s.newIncrement("a", -91))
	require.Equal(t, []testRow{{"a", 90}}, s.readAll(22))
}

func TestGuardRefusesOnlyItsMemberInEveryDelivery(t *testing.T) {
	s, batch := openSplitStore(t), newTransaction(10, "a")
	s.write(5, s.newPut("a", 100))
	members := []mvcc.Mutation{s.newIncrement("a", 500)}
	for i, amount := range []int64{-70, -31, -30, -1} {
		members = append(members, s.newGuardedIncrement("a", amount))
		members[i+1].Member = uint32(i + 1)
	}
	combined, err := mvcc.CombineIncrements(members)
	require.NoError(t, err)
	prewrite := newPrewrite(batch, combined)
	prewrite.GetPrewrite().IsPartial = true
	newMemberSet := func(members ...int) mvcc.MemberSet {
		return mvcc.NewMemberSet(5, func(member int) bool { return slices.Contains(members, member) })
	}
	for range 2 {
		expected := []mvcc.KeyFailure{{Key: keys.Key("a"), Status: mvcc.StatusContended, Members: newMemberSet(2, 4)}}
		require.Equal(t, mvcc.Result{Failures: expected}, s.apply(keys.Key("a"), prewrite))
		s.restart()
	}
	commit := newCommit(batch, 20)
	commit.Operation.(*protocol.Command_Commit).Commit.ExcludedMembers = []byte(newMemberSet(0, 2, 4))
	s.apply(keys.Key("a"), commit)
	require.Equal(t, []testRow{{"a", 0}}, s.readAll(20))
}

func TestRefusalTellsEachMemberWhetherItCanPassLater(t *testing.T) {
	s := openSplitStore(t)
	s.write(5, s.newPut("a", 100))
	members := []mvcc.Mutation{
		s.newGuardedIncrement("a", -101), s.newIncrement("a", math.MaxInt64), s.newGuardedIncrement("a", -70), s.newGuardedIncrement("a", -31),
	}
	for i := range members {
		members[i].Member = uint32(i)
	}
	combined, err := mvcc.CombineIncrements(members)
	require.NoError(t, err)
	batch := newTransaction(10, "a")
	prewrite := newPrewrite(batch, combined)
	prewrite.GetPrewrite().IsPartial = true
	newFailure := func(status mvcc.Status, refusedMember int) mvcc.KeyFailure {
		return mvcc.KeyFailure{Key: keys.Key("a"), Status: status, Members: mvcc.NewMemberSet(4, func(member int) bool { return member == refusedMember })}
	}
	expected := []mvcc.KeyFailure{newFailure(mvcc.StatusGuardFailed, 0), newFailure(mvcc.StatusOverflow, 1), newFailure(mvcc.StatusContended, 3)}
	require.Equal(t, expected, s.apply(keys.Key("a"), prewrite).Failures)
	s.commit(batch, 20)
	require.Equal(t, []testRow{{"a", 30}}, s.readAll(20))
}
