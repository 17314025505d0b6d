package mvcc_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
)

// formatChange returns "key@commit_ts previous->row", with "none" for an absent row.
func formatChange(key string, commitTS timestamp, previous, current map[string]int64) string {
	format := func(rows map[string]int64) any {
		if counter, exists := rows[key]; exists {
			return counter
		}
		return "none"
	}
	return fmt.Sprintf("%s@%d %v->%v", key, uint64(commitTS), format(previous), format(current))
}

// listChanges reads all keys in steps of maxBytes.
func (s *testStore) listChanges(afterTS, throughTS timestamp, maxBytes int) (changes []string, scanCount int) {
	visit := func(visited mvcc.Change) {
		change, rest, err := mvcc.CutChange(mvcc.AppendChange(nil, visited))
		require.NoError(s.t, err)
		require.Empty(s.t, rest)
		key, previous, current := string(change.Key), map[string]int64{}, map[string]int64{}
		if change.Kind != mvcc.ChangeInsert {
			previous[key] = s.codec.DecodeRow(change.PreviousRow)
		}
		if change.Kind != mvcc.ChangeDelete {
			current[key] = s.codec.DecodeRow(change.Row)
		}
		changes = append(changes, formatChange(key, change.CommitTS, previous, current))
	}
	readPage := func(span keys.Span, afterTS timestamp) (endKey keys.Key, _ *mvcc.ChangeReader) {
		snapshot := s.takeSnapshot(throughTS, span)
		view := &snapshot.Views[0]
		reader := mvcc.ChangeReader{AfterTS: afterTS, Outcomes: s.readOutcomes(view), Visit: visit, MaxBytes: maxBytes}
		endKey, err := reader.Read(context.Background(), view)
		require.NoError(s.t, err)
		require.NoError(s.t, reader.Close())
		require.NoError(s.t, snapshot.Close())
		scanCount += reader.ScanCount
		return endKey, &reader
	}
	for rest := keys.FullSpan(); !rest.IsEmpty(); {
		var reader *mvcc.ChangeReader
		for rest.Start, reader = readPage(rest, afterTS); reader.CutKey != nil; {
			require.Greater(s.t, reader.CutTS, reader.AfterTS)
			_, reader = readPage(keys.PointSpan(reader.CutKey), reader.CutTS)
		}
	}
	return changes, scanCount
}

func (s *testStore) requireChanges(afterTS, throughTS timestamp, expected ...string) (scanCount int) {
	actual, scanCount := s.listChanges(afterTS, throughTS, math.MaxInt)
	require.Equal(s.t, expected, actual, "changes in (%d, %d]", afterTS, throughTS)
	return scanCount
}

// checkChanges compares the changes with the differences of successive reads. The leader has key logs, and the follower scans.
func (h *history) checkChanges(t *rapid.T, afterTS, throughTS timestamp) {
	var states []map[string]int64
	for ts := afterTS; ts <= throughTS; ts++ {
		states = append(states, h.getExpectedRows(ts))
	}
	var expected []string
	for _, key := range listHistoryKeys() {
		for i := 1; i < len(states); i++ {
			previous, existed := states[i-1][key]
			if current, exists := states[i][key]; exists != existed || current != previous {
				expected = append(expected, formatChange(key, afterTS+timestamp(i), states[i-1], states[i]))
			}
		}
	}
	h.leader.engine.MaxKeyLogBytes = math.MaxInt32
	for _, replica := range []*testStore{h.leader, h.follower} {
		actual, _ := replica.listChanges(afterTS, throughTS, rapid.SampledFrom([]int{1, 200, 600, math.MaxInt}).Draw(t, "max_bytes"))
		require.Equal(t, expected, actual, "changes in (%d, %d]", afterTS, throughTS)
	}
}

func TestPageEndsWithinTheVersionsOfAKey(t *testing.T) {
	const versionCount, maxBytes = 300, 1000
	s := openSplitStore(t)
	var expected []string
	for i := range int64(versionCount) {
		s.write(timestamp(10+2*i), s.newPut("a", i))
		expected = append(expected, fmt.Sprintf("a@%d %d->%d", 10+2*i, i-1, i))
	}
	snapshot := s.takeSnapshot(1000, keys.FullSpan())
	visitedBytes := 0
	reader := mvcc.ChangeReader{AfterTS: 10, MaxBytes: maxBytes, Visit: func(change mvcc.Change) { visitedBytes += len(mvcc.AppendChange(nil, change)) }}
	_, err := reader.Read(t.Context(), &snapshot.Views[0])
	require.NoError(t, errors.Join(err, reader.Close(), snapshot.Close()))
	require.Less(t, visitedBytes, maxBytes)
	actual, _ := s.listChanges(10, 1000, maxBytes)
	require.Equal(t, expected[1:], actual)
}

func TestStagedRowIsAChangeAtItsCommit(t *testing.T) {
	s, importer := openSplitStore(t), newTransaction(31, "a")
	s.engine.MaxKeyLogBytes = math.MaxInt32
	s.write(10, s.newPut("n", 1))
	s.write(30, mvcc.Mutation{Key: keys.Key("n"), Kind: mvcc.KindDelete})
	s.stageRow(importer, 30, s.newPut("n", 2))
	s.stageRow(importer, 30, s.newPut("o", 3))
	require.NoError(t, s.db.Flush())
	s.requireChanges(20, 35, "n@30 1->none")
	s.commitStaging(importer, "n", 40)
	s.requireChanges(35, 45, "n@40 none->2", "o@40 none->3")
	s.apply(keys.Key("n"), newResolve(newResolution(importer, 40)))
	s.write(50, s.newIncrement("o", 4))
	s.requireChanges(20, 39, "n@30 1->none")
	s.requireChanges(20, 50, "n@30 1->none", "n@40 none->2", "o@40 none->3", "o@50 3->7")
	require.Zero(t, s.requireChanges(40, 50, "o@50 3->7"))
}

func TestLoggedInsertIsCombinedWithOtherWritesOfItsKey(t *testing.T) {
	s := openSplitStore(t)
	s.engine.MaxKeyLogBytes = math.MaxInt32
	s.requireChanges(5, 5)
	for _, key := range []string{"a", "b", "c"} {
		insert := s.newPut(key, 1)
		insert.MustNotExist = true
		s.write(10+timestamp(key[0]-'a')*2, insert)
	}
	s.write(20, s.newIncrement("b", 2))
	unresolved := newTransaction(21, "n")
	s.lockEach(unresolved, s.newPut("n", 9), s.newIncrement("c", 3))
	s.commit(unresolved, 30)
	require.Zero(t, s.requireChanges(5, 30, "a@10 none->1", "b@12 none->1", "b@20 1->3", "c@14 none->1", "c@30 1->4", "n@30 none->9"))
}

func TestKeyLogExistsOnlyWhileChangesAreRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestStore(t, nil)
		defer s.close()
		s.engine.MaxKeyLogBytes = 1000
		s.write(10, s.newPut("a", 1))
		require.Zero(t, s.engine.GetKeyLogBytes())
		require.Zero(t, s.requireChanges(5, 10, "a@10 none->1"))
		for commitTS := timestamp(20); commitTS < 200; commitTS += 10 {
			time.Sleep(3 * time.Second)
			s.write(commitTS, s.newIncrement("a", 1))
			require.Zero(t, s.requireChanges(commitTS-10, commitTS, fmt.Sprintf("a@%d %d->%d", commitTS, commitTS/10-1, commitTS/10)))
		}
		require.Equal(t, 1, s.requireChanges(5, 10, "a@10 none->1"), "the log has dropped that version")
		time.Sleep(time.Minute)
		s.write(200, s.newPut("b", 1))
		require.Zero(t, s.engine.GetKeyLogBytes())

		s.requireChanges(200, 200)
		s.write(210, s.newInserts(0, 100, 1)...)
		require.Zero(t, s.engine.GetKeyLogBytes(), "the log has exceeded MaxKeyLogBytes")
		changes, _ := s.listChanges(200, 210, 500)
		require.Len(t, changes, 100)
	})
}
