package mvcc_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
)

func TestChangedKeysAreExactAndSkipOlderBlocks(t *testing.T) {
	s := newTestStore(t, nil)
	defer s.close()
	formatKey := func(index timestamp) string { return fmt.Sprintf("%05d", uint64(index)) }
	var rows []mvcc.Mutation
	for i := range timestamp(20_000) {
		rows = append(rows, s.newPut(formatKey(i), 0))
	}
	s.write(10, rows...)
	require.NoError(t, s.db.Flush())
	// The commit at each multiple of 1000 changes the key of that number. They end up in compacted files, newer ones and the memtable.
	const lastTS = 9000
	for commitTS := timestamp(1000); commitTS <= lastTS; commitTS += 1000 {
		mutation := s.newPut(formatKey(commitTS), 1)
		if commitTS%2000 == 0 {
			mutation = mvcc.Mutation{Key: mutation.Key, Kind: mvcc.KindDelete}
		}
		switch s.write(commitTS, mutation, s.newPut("hot", 1)); commitTS {
		case 3000:
			require.NoError(t, s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		case 6000:
			require.NoError(t, s.db.Flush())
		}
	}
	listChanges := func(afterTS, readTS timestamp) (changed []string, blockCount int64) {
		snapshot, before := s.takeSnapshot(readTS, keys.FullSpan()), s.db.Metrics().BlockCache
		view := &snapshot.Views[0]
		require.NoError(t, view.VisitChangedKeys(t.Context(), afterTS, s.readOutcomes(view), func(key keys.Key) bool {
			changed = append(changed, string(key))
			return true
		}))
		require.NoError(t, snapshot.Close())
		after := s.db.Metrics().BlockCache
		return changed, after.Hits + after.Misses - before.Hits - before.Misses
	}
	for afterTS := timestamp(1000); afterTS < lastTS; afterTS += 1000 {
		var expected []string
		for readTS := afterTS + 1000; readTS <= lastTS; readTS += 1000 {
			expected = append(expected, formatKey(readTS))
			changed, _ := listChanges(afterTS, readTS)
			require.Equal(t, slices.Concat(expected, []string{"hot"}), changed)
		}
	}
	_, totalBlockCount := listChanges(1, lastTS)
	_, blockCount := listChanges(5000, lastTS)
	require.Less(t, 4*blockCount, totalBlockCount)
}

func TestChangedKeysIncludeEachCommittedLockOnce(t *testing.T) {
	s, committed := openSplitStore(t), newTransaction(10, "a")
	// The key x has a version and two shared locks.
	s.write(8, s.newPut("x", 1))
	s.lockEach(committed, s.newPut("a", 1), s.newIncrement("x", 2), s.newPut("z", 2))
	s.lockEach(newTransaction(12, "c"), s.newPut("c", 1), s.newIncrement("x", 2))
	s.commit(newTransaction(12, "c"), 19)
	s.lockEach(newTransaction(11, "b"), s.newPut("b", 1), s.newPut("w", 2))
	s.commit(committed, 20)
	s.write(30, s.newPut("y", 1))
	snapshot := s.takeSnapshot(30, keys.FullSpan())
	view := &snapshot.Views[1]
	for afterTS, expected := range map[timestamp]string{7: "xyz", 18: "xyz", 19: "xyz", 20: "y"} {
		var changed []byte
		require.NoError(t, view.VisitChangedKeys(t.Context(), afterTS, s.readOutcomes(view), func(key keys.Key) bool {
			changed = append(changed, key...)
			return true
		}))
		require.Equal(t, expected, string(changed))
	}
	require.NoError(t, snapshot.Close())
}
