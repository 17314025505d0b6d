package mvcc_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
)

const (
	fileRowCount            = 100
	fileVersionTS timestamp = 30
)

// newStagedRows returns the prewrite of the rows n000 to n099, as mutations or as a file.
func (s *testStore) newStagedRows(importer mvcc.Transaction, isFile bool) *protocol.Command {
	rows := make([]mvcc.Mutation, fileRowCount)
	for i := range rows {
		rows[i] = s.newPut(fmt.Sprintf("n%03d", i), int64(i))
		rows[i].MustNotExist, rows[i].ReadTS = true, fileVersionTS
	}
	command := newPrewrite(importer, rows...)
	prewrite := command.GetPrewrite()
	if prewrite.StagedRun = (&protocol.StagedRun{StagingId: uint64(importer.StartTS)}); isFile {
		mutations, err := mvcc.ParseMutationList(prewrite.Mutations)
		require.NoError(s.t, err)
		prewrite.Mutations = nil
		prewrite.StagedFile, err = s.engine.BuildStagedFile(prewrite.StagedRun, mutations)
		require.NoError(s.t, err)
	}
	return command
}

func TestStagedFileHasTheEffectOfItsMutations(t *testing.T) {
	const key = "n050"
	for name, test := range map[string]struct {
		prepare  func(*testStore)
		expected mvcc.Status
	}{
		"empty":         {func(*testStore) {}, mvcc.StatusOK},
		"row between":   {func(s *testStore) { s.write(10, s.newPut(key+"x", 1)) }, mvcc.StatusOK},
		"old deletion":  {func(s *testStore) { s.write(10, mvcc.Mutation{Key: keys.Key(key), Kind: mvcc.KindDelete}) }, mvcc.StatusOK},
		"new deletion":  {func(s *testStore) { s.write(40, mvcc.Mutation{Key: keys.Key(key), Kind: mvcc.KindDelete}) }, mvcc.StatusWriteConflict},
		"row":           {func(s *testStore) { s.write(10, s.newPut(key, 1)) }, mvcc.StatusDuplicateKey},
		"lock":          {func(s *testStore) { s.lockEach(newTransaction(20, key), s.newPut(key, 1)) }, mvcc.StatusLocked},
		"other staging": {func(s *testStore) { s.stageRow(newTransaction(21, "a"), 20, s.newPut(key, 1)) }, mvcc.StatusRowLocked},
	} {
		t.Run(name, func(t *testing.T) {
			reference, s := openSplitStore(t), openSplitStore(t)
			for _, store := range []*testStore{reference, s} {
				test.prepare(store)
				require.Equal(t, test.expected, store.apply(keys.Key(key), store.newStagedRows(newTransaction(31, "a"), store == s)).Status)
			}
			require.Equal(t, reference.listRecords(), s.listRecords())
			require.Equal(t, reference.regions[1].attributes.SizeBytes, s.regions[1].attributes.SizeBytes)
			require.Equal(t, test.expected == mvcc.StatusOK, s.engine.IngestedByteCount.Load() > 0)
		})
	}
}

func TestCheckFromBeforeAStagedFileIsRepeated(t *testing.T) {
	// The first run of a staging changes the region's list of stagings, which invalidates earlier checks by itself.
	for name, isFirstRun := range map[string]bool{"first run": true, "later run": false} {
		t.Run(name, func(t *testing.T) {
			s, importer := openSplitStore(t), newTransaction(31, "a")
			s.write(10, s.newPut("z", 1))
			if !isFirstRun {
				s.stageRow(importer, fileVersionTS, s.newPut("y", 1))
			}
			insert := newPrewrite(newTransaction(35, "n050"), s.newPut("n050", 1))
			_, err := s.engine.CheckPrewrite(s.regions[1].descriptor.ID(), insert.GetPrewrite())
			require.NoError(t, err)
			require.NotZero(t, insert.GetPrewrite().CheckedIndex)
			require.Equal(t, mvcc.StatusOK, s.apply(keys.Key("n"), s.newStagedRows(importer, true)).Status)
			require.NotZero(t, s.engine.IngestedByteCount.Load())
			require.Equal(t, mvcc.StatusWriteConflict, s.apply(keys.Key("n"), insert).Status)
		})
	}
}

func TestStagedFileIsAppliedAgainAfterAPowerLoss(t *testing.T) {
	for seed := range uint64(8) {
		s, importer := openSplitStore(t), newTransaction(31, "a")
		command := s.newStagedRows(importer, true)
		data, err := command.MarshalVT()
		require.NoError(t, err)
		region := s.regions[1]
		batch := &replication.ApplyBatch{Batch: s.db.NewIndexedBatch(), Region: region.descriptor, Attributes: region.attributes}
		_, err = region.machine.Apply(batch, replication.Command{Data: data, Index: s.index + 1})
		require.NoError(t, err)
		require.NoError(t, batch.Close())
		disk := s.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(seed) * 10, RNG: rand.New(rand.NewPCG(seed, 0))})
		s.close()
		s.openDisk(disk)

		require.Len(t, s.listRecords(), fileRowCount)
		require.Empty(t, s.readAll(50))
		require.Equal(t, mvcc.StatusOK, s.apply(keys.Key("n"), command).Status)
		s.commitStaging(importer, "n", 40)
		require.Empty(t, s.readAll(39))
		require.Len(t, s.readAll(40), fileRowCount)
	}
}
