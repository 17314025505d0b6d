package mvcc_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
)

func TestLargeRegionCollectsDenseOrOldGarbage(t *testing.T) {
	const rowCount = 40_000
	s, clock := newTestStore(t, nil), timestamp(0).Add(time.Hour)
	defer s.close()
	s.engine.Files = nil // The test counts the keys of the commands.
	write := func(from, to int, kind mvcc.MutationKind) {
		var mutations []mvcc.Mutation
		for i := from; i < to; i++ {
			mutation := s.newPut(fmt.Sprintf("k%06d", i), 1)
			if mutation.Kind, mutation.MustNotExist = kind, kind == mvcc.KindPut; kind == mvcc.KindDelete {
				mutation.Value = nil
			}
			mutations = append(mutations, mutation)
		}
		clock = clock.Add(time.Second)
		s.write(clock, mutations...)
	}
	collect := func(isUrgent bool) (recordCount int) {
		for _, command := range s.listGarbage(keys.Key("k"), mvcc.Collection{SafePoint: clock, IsUrgent: isUrgent}) {
			s.apply(keys.Key("k"), command)
			recordCount += len(command.GetCollect().GetStorageKeys())
		}
		return recordCount
	}
	write(0, rowCount, mvcc.KindPut)
	require.Zero(t, collect(false))

	write(0, 100, mvcc.KindDelete)
	require.Zero(t, collect(false), "sparse")
	require.Equal(t, 200, collect(true), "on a full disk")

	write(100, 200, mvcc.KindDelete)
	clock = clock.Add(6 * time.Minute)
	require.Zero(t, collect(false), "recent")
	clock = clock.Add(time.Minute)
	require.Equal(t, 200, collect(false), "old")

	write(200, 9000, mvcc.KindDelete)
	require.Zero(t, collect(false), "below a quarter")
	write(9000, 10_200, mvcc.KindDelete)
	require.Equal(t, 20_000, collect(false), "dense")
}

func TestTombstonesOfManyDeletedRowsAreIngested(t *testing.T) {
	const rowCount = 12_000
	s := newTestStore(t, nil)
	defer s.close()
	var puts, deletions []mvcc.Mutation
	for i := range rowCount {
		if puts = append(puts, s.newPut(fmt.Sprintf("k%06d", i), 1)); i%2 == 0 {
			deletions = append(deletions, mvcc.Mutation{Key: puts[i].Key, Kind: mvcc.KindDelete})
		}
	}
	s.write(10, puts...)
	s.write(20, deletions...)
	s.write(40, s.newPut("k000000", 2))
	expected, commands := s.readAll(30), s.listGarbage(keys.Key("k"), mvcc.Collection{SafePoint: 30})
	require.Len(t, commands, 2)
	require.Equal(t, mvcc.StatusInvalid, s.apply(keys.Key("k"), commands[1]).Status, "before the safe point is raised")
	for _, command := range append(commands, commands[1]) {
		require.Equal(t, mvcc.StatusOK, s.apply(keys.Key("k"), command).Status)
		require.Equal(t, expected, s.readAll(30))
	}
	const outcomeCount = 3
	require.Len(t, s.listRecords(), rowCount/2+1+outcomeCount)
	s.split(keys.Key("k006000"))
	require.Equal(t, mvcc.StatusInvalid, s.apply(keys.Key("k"), commands[1]).Status, "beyond the region")
}
