package mvcc_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// stageRow stages one row of importer at versionTS. The staging's ID is importer's start_ts.
func (s *testStore) stageRow(importer mvcc.Transaction, versionTS timestamp, row mvcc.Mutation) {
	row.MustNotExist, row.ReadTS = true, versionTS
	command := newPrewrite(importer, row)
	command.GetPrewrite().StagedRun = &protocol.StagedRun{StagingId: uint64(importer.StartTS)}
	require.Equal(s.t, mvcc.StatusOK, s.apply(row.Key, command).Status)
}

// stageChange stages one change of writer, 5 above its start_ts.
func (s *testStore) stageChange(writer mvcc.Transaction, change mvcc.Mutation) {
	change.ReadTS = writer.StartTS
	command := newPrewrite(writer, change)
	command.GetPrewrite().StagedRun = &protocol.StagedRun{StagingId: uint64(writer.StartTS + 1), VersionTs: uint64(writer.StartTS + 5)}
	require.Equal(s.t, mvcc.StatusOK, s.apply(change.Key, command).Status)
}

// commitStaging commits importer, and seals its staging in the region of key without resolving it.
func (s *testStore) commitStaging(importer mvcc.Transaction, key string, commitTS timestamp) {
	s.lockEach(importer, mvcc.Mutation{Key: importer.PrimaryKey, Kind: mvcc.KindLock})
	s.apply(keys.Key(key), &protocol.Command{Operation: &protocol.Command_EndStaging{EndStaging: &protocol.EndStaging{SealedStartTs: uint64(importer.StartTS)}}})
	require.Equal(s.t, mvcc.StatusCommitted, s.commit(importer, commitTS).Status)
}

func (s *testStore) listHistory(history protocol.History) (writes []string) {
	snapshot := s.takeSnapshot(100, keys.FullSpan())
	view := &snapshot.Views[1]
	_, err := view.BuildPatches(s.readOutcomes(view))
	require.NoError(s.t, err)
	require.NoError(s.t, view.VisitHistory(context.Background(), history, s.readOutcomes(view), func(key keys.Key, commitTS timestamp) {
		writes = append(writes, fmt.Sprintf("%s@%d", key, uint64(commitTS)))
	}))
	require.NoError(s.t, snapshot.Close())
	return writes
}

// verify compares replicas that differ in the staged rows, resolutions and collections that they have applied.
func TestHistoryDoesNotDependOnTheProgressOfAStaging(t *testing.T) {
	s, importer := openSplitStore(t), newTransaction(31, "a")
	s.write(10, s.newPut("n", 1))
	s.write(20, mvcc.Mutation{Key: keys.Key("n"), Kind: mvcc.KindDelete})
	collect := func(safePoint timestamp) {
		for _, command := range s.listGarbage(keys.Key("n"), mvcc.Collection{SafePoint: safePoint, OutcomeHorizon: safePoint - 5, SnapshotTimestamps: []uint64{15}}) {
			s.apply(keys.Key("n"), command)
		}
	}
	during, after := protocol.History{SafePoint: 35, SnapshotTimestamps: []uint64{15}}, protocol.History{SafePoint: 50, SnapshotTimestamps: []uint64{15}}
	require.Equal(t, []string{"n@10"}, s.listHistory(during))
	s.stageRow(importer, 30, s.newPut("n", 2))
	require.Equal(t, []string{"n@10"}, s.listHistory(during), "open")

	s.commitStaging(importer, "n", 40)
	require.Equal(t, []string{"n@40", "n@10"}, s.listHistory(during), "sealed")
	s.apply(keys.Key("n"), newResolve(newResolution(importer, 40)))
	require.Equal(t, []string{"n@40", "n@10"}, s.listHistory(during), "committed")
	collect(35)
	require.Equal(t, []string{"n@40", "n@10"}, s.listHistory(during), "without the deletion")
	require.Empty(t, s.readAll(39))

	expected := s.listHistory(after)
	collect(50)
	require.Equal(t, expected, s.listHistory(after), "without the entry")
	require.Equal(t, []testRow{{"n", 2}}, s.readAll(50))
	require.Equal(t, []testRow{{"n", 1}}, s.readAll(15))
}

// After an index build, each key that it has skipped has a later version. A new entry would count as rolled back, also in a merge.
func TestDelayedPartialPrewriteAddsNoStaging(t *testing.T) {
	s, builder, row := openSplitStore(t), newTransaction(31, "a"), mvcc.Mutation{Key: keys.Key("n"), Kind: mvcc.KindDelete}
	requireNoStaging := func() {
		entry := s.newPut("n", 2)
		entry.MustNotExist, entry.ReadTS = true, 20
		command := newPrewrite(builder, entry)
		command.GetPrewrite().StagedRun, command.GetPrewrite().IsPartial = &protocol.StagedRun{StagingId: uint64(builder.StartTS)}, true
		require.Len(t, s.apply(entry.Key, command).Failures, 1)
		require.False(t, s.engine.HasLocks(s.regions[1].descriptor.ID(), builder.StartTS))
	}
	s.write(25, row)
	requireNoStaging()
	commands := s.listGarbage(row.Key, mvcc.Collection{SafePoint: 26})
	require.NotEmpty(t, commands)
	for _, command := range commands {
		s.apply(row.Key, command)
	}
	requireNoStaging()
}

func TestStagedRowIsAVersionFromItsCommit(t *testing.T) {
	s, importer := openSplitStore(t), newTransaction(31, "a")
	hasVersion := func(afterTS, readTS timestamp) bool {
		snapshot := s.takeSnapshot(readTS, keys.FullSpan())
		isFound, err := snapshot.Views[1].HasVersionAfter(t.Context(), afterTS)
		require.NoError(t, err)
		require.NoError(t, snapshot.Close())
		return isFound
	}
	s.stageRow(importer, 30, s.newPut("n", 2))
	require.NoError(t, s.db.Flush()) // The file's timestamps are below the commit_ts.
	require.False(t, hasVersion(20, 50))
	s.commitStaging(importer, "n", 40)
	require.True(t, s.engine.HasLocks(s.regions[1].descriptor.ID(), importer.StartTS))
	s.apply(keys.Key("n"), newResolve(newResolution(importer, 40)))
	require.True(t, hasVersion(35, 50))
	require.False(t, hasVersion(20, 39))
	require.False(t, hasVersion(40, 50))
}

// A scan reads adjacent views as one only if they share their rows. The entry of an import stays for the whole retention.
func TestViewsShareTheirRowsFromTheCommitOfAnImport(t *testing.T) {
	s, importer := openSplitStore(t), newTransaction(31, "a")
	sharesRows := func(readTS timestamp) bool {
		snapshot := s.takeSnapshot(readTS, keys.FullSpan())
		defer func() { require.NoError(t, snapshot.Close()) }()
		require.Equal(t, snapshot.Views[0].SharesRowsWith(&snapshot.Views[1]), snapshot.Views[1].SharesRowsWith(&snapshot.Views[0]))
		return snapshot.Views[0].SharesRowsWith(&snapshot.Views[1])
	}
	s.stageRow(importer, 30, s.newPut("n", 2))
	require.False(t, sharesRows(50), "open")
	s.commitStaging(importer, "n", 40)
	require.False(t, sharesRows(50), "sealed")
	s.apply(keys.Key("n"), newResolve(newResolution(importer, 40)))
	require.False(t, sharesRows(39))
	require.True(t, sharesRows(40))

	failed := newTransaction(51, "a")
	s.stageRow(failed, 50, s.newPut("o", 3))
	s.apply(keys.Key("o"), newResolve(newResolution(failed, 0)))
	require.False(t, sharesRows(60), "rolled back")
}

func TestUncommittedChangeHidesNoRowFromCollectionOrIncrements(t *testing.T) {
	s, writer, key := openSplitStore(t), newTransaction(15, "a"), keys.Key("n")
	s.write(10, s.newPut("n", 1))
	s.stageChange(writer, s.newPut("n", 100))
	// The prewrite of a gateway that counts as down can arrive after a round has found the region without locks.
	for _, collect := range s.listGarbage(key, mvcc.Collection{SafePoint: 30}) {
		s.apply(key, collect)
	}
	s.apply(key, newResolve(newResolution(writer, 0)))
	require.Equal(t, []testRow{{"n", 1}}, s.readAll(35))

	incrementer := newTransaction(40, "n")
	s.lockEach(incrementer, s.newIncrement("n", 5))
	s.restart() // This discards the cached version of the row.
	s.commit(incrementer, 50)
	require.Equal(t, []testRow{{"n", 6}}, s.readAll(50))
}

// K1100: a merge seals a committed staging again, also after a round of garbage collection has accepted its region.
func TestCollectionKeepsADeletionAboveAChangeThatIsSealedAgain(t *testing.T) {
	s, writer, key := openSplitStore(t), newTransaction(15, "z"), keys.Key("n")
	s.write(10, s.newPut("n", 1))
	s.stageChange(writer, s.newPut("b", 2))
	s.stageChange(writer, s.newPut("n", 2))
	s.commitStaging(writer, "b", 25)
	s.write(30, mvcc.Mutation{Key: key, Kind: mvcc.KindDelete})
	s.merge(0)
	s.split(keys.Key("m"))
	collect := func() {
		for _, command := range s.listGarbage(key, mvcc.Collection{SafePoint: 40}) {
			s.apply(key, command)
		}
	}
	collect()
	require.Equal(t, []testRow{{"b", 2}}, s.readAll(50))
	s.apply(key, newResolve(newResolution(writer, 25)))
	collect()
	require.Equal(t, []testRow{{"b", 2}}, s.readAll(50))
	firstKey, err := s.engine.FindFirstKey(keys.PointSpan(key))
	require.NoError(t, err)
	require.Nil(t, firstKey, "the deletion is garbage after the resolution")
}

// K1001: the increment of the staging's own transaction put the staged row into the cache of incremented rows.
func TestIncrementDoesNotBuildOnARolledBackChange(t *testing.T) {
	for name, isChecked := range map[string]bool{"checked by the leader": true, "checked at apply": false} {
		t.Run(name, func(t *testing.T) {
			s, writer, incrementer, key := openSplitStore(t), newTransaction(15, "a"), newTransaction(30, "n"), keys.Key("n")
			s.write(10, s.newPut("n", 1))
			s.stageChange(writer, s.newPut("n", 1000))
			ownIncrement := newPrewrite(writer, s.newIncrement("n", 7))
			if isChecked {
				ownIncrement = s.newCheckedPrewrite(writer, s.newIncrement("n", 7))
			}
			require.Equal(t, mvcc.StatusOK, s.apply(key, ownIncrement).Status)
			results := s.applyAll(key, newResolve(newResolution(writer, 0)), newPrewrite(incrementer, s.newIncrement("n", 5)))
			require.Equal(t, mvcc.StatusOK, results[1].Status)
			s.commit(incrementer, 40)
			require.Equal(t, []testRow{{"n", 6}}, s.readAll(40))
		})
	}
}

func TestOwnIncrementAdmitsNoOtherToAPendingChange(t *testing.T) {
	s, writer, key := openSplitStore(t), newTransaction(15, "a"), keys.Key("n")
	s.write(10, s.newPut("n", 1))
	delayed := s.newCheckedPrewrite(newTransaction(12, "n"), s.newIncrement("n", 5))
	s.stageChange(writer, s.newPut("n", 1000))
	s.lockEach(writer, s.newIncrement("n", 7))
	require.Equal(t, mvcc.StatusRowLocked, s.apply(key, delayed).Status)
}

// A replica that has restarted repeats the leader's check, and the others must reach its result.
func TestCheckFromBeforeTheEndOfAStagingIsRepeated(t *testing.T) {
	writer, key := newTransaction(15, "a"), keys.Key("n")
	discard := &protocol.Command{Operation: &protocol.Command_EndStaging{EndStaging: &protocol.EndStaging{DiscardedIds: []uint64{16}}}}
	for name, end := range map[string]*protocol.Command{"rollback": newResolve(newResolution(writer, 0)), "discard": discard} {
		t.Run(name, func(t *testing.T) {
			s := openSplitStore(t)
			s.write(10, s.newPut("n", 1))
			s.stageChange(writer, mvcc.Mutation{Key: key, Kind: mvcc.KindDelete})
			insert := s.newPut("n", 2)
			insert.MustNotExist = true
			delayed := s.newCheckedPrewrite(writer, insert)
			s.apply(key, end)
			require.Equal(t, mvcc.StatusDuplicateKey, s.apply(key, delayed).Status)
		})
	}
}
