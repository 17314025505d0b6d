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
