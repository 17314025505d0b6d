package mvcc_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

func TestConcurrentCheckKeepsEachKeysVersionAndFailure(t *testing.T) {
	const keyCount, deletedNumber = 200, 150
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	s := newTestStore(t, nil)
	defer s.close()
	increments := make([]mvcc.Mutation, keyCount)
	for i := range increments {
		s.commitChecked(timestamp(2*i+1), mvcc.Mutation{Key: makeNumberedKey(i), Value: s.codec.EncodeRow(int64(10 * i))})
		increments[i] = mvcc.Mutation{Key: makeNumberedKey(i), Kind: mvcc.KindIncrement, Value: s.codec.EncodeDeltas(1)}
	}
	commitBatch := func(startTS timestamp) (*protocol.Prewrite, []mvcc.KeyFailure) {
		transaction := mvcc.Transaction{StartTS: startTS, PrimaryKey: keys.Min}
		command, firstKey := newPrewrite(transaction, increments...), increments[0].Key
		command.GetPrewrite().IsPartial = true
		_, err := s.engine.CheckPrewrite(s.findRegion(firstKey).descriptor.ID(), command.GetPrewrite())
		require.NoError(t, err)
		failures := s.apply(firstKey, command).Failures
		s.apply(firstKey, newResolve(newResolution(transaction, startTS+1)))
		return command.GetPrewrite(), failures
	}

	prewrite, failures := commitBatch(1000)
	require.Empty(t, failures)
	require.Len(t, prewrite.CheckedVersions, keyCount)
	for i, row := range s.readAll(protocol.MaxTimestamp) {
		require.EqualValues(t, 10*i+1, row.counter, row.key)
	}

	s.commitChecked(2000, mvcc.Mutation{Key: makeNumberedKey(deletedNumber), Kind: mvcc.KindDelete})
	_, failures = commitBatch(3000)
	require.Equal(t, []mvcc.KeyFailure{{Key: makeNumberedKey(deletedNumber), Status: mvcc.StatusMissingRow}}, failures)
}
