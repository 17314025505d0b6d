package mvcc_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

func makeNumberedKey(number int) keys.Key { return fmt.Appendf(nil, "k%05d", number) }

// commitChecked runs one transaction with the leader's check, and returns the status of its prewrite.
func (s *testStore) commitChecked(startTS timestamp, mutation mvcc.Mutation) mvcc.Status {
	transaction := mvcc.Transaction{StartTS: startTS, PrimaryKey: keys.Min}
	command := newPrewrite(transaction, mutation)
	_, err := s.engine.CheckPrewrite(s.findRegion(mutation.Key).descriptor.ID(), command.GetPrewrite())
	require.NoError(s.t, err)
	status := s.apply(mutation.Key, command).Status
	s.apply(mutation.Key, newResolve(newResolution(transaction, startTS+1)))
	return status
}

// TestCheckCachesChangeNoResult fills, grows, evicts and drops filters and cached versions under random writes.
func TestCheckCachesChangeNoResult(t *testing.T) {
	s, random, counters := newTestStore(t, nil), rand.New(rand.NewPCG(1, 2)), map[string]int64{}
	defer s.close()
	for step := range 20_000 {
		startTS, key := timestamp(2*step+1), makeNumberedKey(random.IntN(1+random.IntN(4000)))
		mutation, expected := mvcc.Mutation{Key: key, Value: s.codec.EncodeRow(int64(step))}, mvcc.StatusOK
		_, hasRow := counters[string(key)]
		switch choice := random.IntN(10); {
		case choice < 4:
			if mutation.MustNotExist = true; hasRow {
				expected = mvcc.StatusDuplicateKey
			} else {
				counters[string(key)] = int64(step)
			}
		case choice < 8:
			if mutation.Kind, mutation.Value = mvcc.KindIncrement, s.codec.EncodeDeltas(1); hasRow {
				counters[string(key)]++
			} else {
				expected = mvcc.StatusMissingRow
			}
		case choice < 9:
			counters[string(key)] = int64(step)
		default:
			mutation.Kind, mutation.Value = mvcc.KindDelete, nil
			delete(counters, string(key))
		}
		require.Equal(t, expected, s.commitChecked(startTS, mutation), "step %d", step)
		if step >= 5000 && step%1000 == 0 && len(s.regions) > 8 {
			s.merge(random.IntN(len(s.regions) - 1))
		} else if step >= 5000 && step%1000 == 0 {
			s.split(append(key, fmt.Sprint(step)...))
		}
	}
	rows := s.readAll(protocol.MaxTimestamp)
	require.Len(t, rows, len(counters))
	for _, row := range rows {
		require.Equal(t, counters[row.key], row.counter, row.key)
	}
}

func TestViewRulesOutOnlyKeysWithoutVersions(t *testing.T) {
	s, startTS := newTestStore(t, nil), timestamp(1)
	defer s.close()
	const keyCount = 600
	for i := 0; i < keyCount; i += 2 {
		mutation := mvcc.Mutation{Key: makeNumberedKey(i), Value: s.codec.EncodeRow(0), MustNotExist: true}
		if i%4 == 0 {
			mutation = mvcc.Mutation{Key: mutation.Key, Kind: mvcc.KindDelete}
		}
		startTS += 2
		require.Equal(t, mvcc.StatusOK, s.commitChecked(startTS, mutation))
	}
	ruledOutCount := 0
	for i := range keyCount {
		snapshot := s.takeSnapshot(protocol.MaxTimestamp, keys.PointSpan(makeNumberedKey(i)))
		if snapshot.Views[0].RulesOutPoint() {
			require.Equal(t, 1, i%2, "key %d has a version", i)
			ruledOutCount++
		}
		require.NoError(t, snapshot.Close())
	}
	require.Greater(t, ruledOutCount, keyCount/2*8/10)

	snapshot := s.takeSnapshot(protocol.MaxTimestamp, keys.PointSpan(makeNumberedKey(1)))
	s.split(makeNumberedKey(keyCount / 2))
	require.False(t, snapshot.Views[0].RulesOutPoint(), "the region of the view has retired")
	require.NoError(t, snapshot.Close())
}

func TestChecksOfNewKeysAndHotRowsStopReadingFiles(t *testing.T) {
	s, startTS := newTestStore(t, nil), timestamp(1)
	defer s.close()
	commit := func(mutation mvcc.Mutation) mvcc.Status {
		startTS += 2
		return s.commitChecked(startTS, mutation)
	}
	for i := range 300 {
		require.Equal(t, mvcc.StatusOK, commit(mvcc.Mutation{Key: makeNumberedKey(2 * i), Value: s.codec.EncodeRow(0), MustNotExist: true}))
	}
	increment := mvcc.Mutation{Key: makeNumberedKey(0), Kind: mvcc.KindIncrement, Value: s.codec.EncodeDeltas(1)}
	require.Equal(t, mvcc.StatusOK, commit(increment))
	require.NoError(t, s.db.Flush())
	var readingCount int
	for i := range 100 {
		before := s.db.Metrics().Filter
		require.Equal(t, mvcc.StatusOK, commit(mvcc.Mutation{Key: makeNumberedKey(2*i + 1), Value: s.codec.EncodeRow(0), MustNotExist: true}))
		require.Equal(t, mvcc.StatusOK, commit(increment))
		if s.db.Metrics().Filter != before {
			readingCount++
		}
	}
	require.Less(t, readingCount, 20, "rounds that have probed a file, after a false positive of about 1%")

	// As a follower, the replica drops its caches. It must not use them when it leads again.
	var puts []mvcc.Mutation
	for i := range 20_000 {
		puts = append(puts, mvcc.Mutation{Key: makeNumberedKey(1000 + i), Value: s.codec.EncodeRow(0)})
	}
	bulk := mvcc.Transaction{StartTS: startTS + 2, PrimaryKey: keys.Min}
	s.applyAll(keys.Min, newPrewrite(bulk, puts...), newResolve(newResolution(bulk, startTS+3)))
	startTS += 2
	require.Equal(t, mvcc.StatusDuplicateKey, commit(mvcc.Mutation{Key: puts[0].Key, Value: puts[0].Value, MustNotExist: true}))
	require.Equal(t, mvcc.StatusOK, commit(increment))
	require.Equal(t, mvcc.StatusOK, commit(increment))

	// A delayed duplicate is recognized behind a cached version, and a dropped row is not incremented.
	require.Equal(t, mvcc.StatusCommitted, s.commitChecked(startTS-2, increment))
	s.applyAll(keys.Min, s.listGarbage(keys.Min, mvcc.Collection{DroppedSpans: []keys.Span{keys.PointSpan(increment.Key)}})...)
	require.Equal(t, mvcc.StatusMissingRow, commit(increment))
	require.False(t, slices.ContainsFunc(s.readAll(protocol.MaxTimestamp), func(row testRow) bool { return row.key == string(increment.Key) }))
}
