package mvcc_test

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/mvcc/mvcctest"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/storage"
)

// testCheckCacheBytes holds a few small filters and versions.
const testCheckCacheBytes = 4 << 10

type timestamp = protocol.Timestamp

// testRegion is what a replication host keeps for a replica.
type testRegion struct {
	descriptor *protocol.RegionDescriptor
	machine    replication.RegionMachine
	attributes replication.Attributes
}

// testStore drives an engine's state machines as a replication host does, without Raft.
type testStore struct {
	t        require.TestingT
	codec    mvcctest.CounterCodec
	disk     *vfs.MemFS
	db       *storage.Engine
	engine   *mvcc.Engine
	observer mvcc.Observer
	regions  []*testRegion // In key order.
	index    uint64
}

func newTestStore(t require.TestingT, observer mvcc.Observer) *testStore {
	s := &testStore{t: t, codec: mvcctest.NewCounterCodec(), observer: observer, index: 10}
	s.regions = []*testRegion{{descriptor: newDescriptor(1, keys.FullSpan())}}
	s.openDisk(vfs.NewCrashableMem())
	return s
}

func (s *testStore) openDisk(disk *vfs.MemFS) {
	db, err := storage.Open(storage.Config{
		FS: disk, Directory: "store", Comparer: mvcc.NewComparer(), Logger: slog.New(slog.DiscardHandler),
		Collectors: []func() pebble.BlockPropertyCollector{mvcc.NewCommitTSCollector},
	})
	require.NoError(s.t, err)
	s.disk, s.db = disk, db
	s.restart()
}

func newDescriptor(id uint64, span keys.Span) *protocol.RegionDescriptor {
	return &protocol.RegionDescriptor{RegionId: id, StartKey: span.Start, EndKey: span.End}
}

func (s *testStore) close() { require.NoError(s.t, s.db.Close()) }

// restart discards the in-memory state and loads it from Pebble.
func (s *testStore) restart() {
	s.engine = mvcc.NewEngine(s.db.DB, s.observer)
	s.engine.CheckCacheBytes, s.engine.Files = testCheckCacheBytes, s.db
	for _, region := range s.regions {
		var err error
		region.machine, err = s.engine.Load(region.descriptor, region.attributes.MachineState)
		require.NoError(s.t, err)
	}
}

func (s *testStore) findRegionIndex(key keys.Key) int {
	return slices.IndexFunc(s.regions, func(region *testRegion) bool { return region.descriptor.Span().ContainsKey(key) })
}

func (s *testStore) findRegion(key keys.Key) *testRegion { return s.regions[s.findRegionIndex(key)] }

func (s *testStore) runBatch(region *testRegion, fill func(*replication.ApplyBatch)) {
	batch := &replication.ApplyBatch{Batch: s.db.NewIndexedBatch(), Region: region.descriptor, Attributes: region.attributes}
	fill(batch)
	require.NoError(s.t, batch.Commit(nil))
	require.NoError(s.t, batch.Close())
	region.attributes = batch.Attributes
	region.machine.Publish()
}

// testEntry is a log entry, with the results of its commands once it is applied.
type testEntry struct {
	index    uint64
	commands []*protocol.Command
	results  []mvcc.Result
}

// applyEntries applies the entries of a region in one batch, and sets their results. As in a replica, a command with a file has a batch of its own.
func (s *testStore) applyEntries(region *testRegion, entries []testEntry) {
	type pendingCommand struct {
		replication.Command
		entry *testEntry
	}
	var pending []pendingCommand
	applyPending := func() {
		s.runBatch(region, func(batch *replication.ApplyBatch) {
			for _, command := range pending {
				result, err := region.machine.Apply(batch, command.Command)
				require.NoError(s.t, err)
				command.entry.results = append(command.entry.results, result.(mvcc.Result))
			}
			if len(pending) > 0 {
				require.NoError(s.t, region.machine.FinishBatch(batch))
			}
		})
		pending = nil
	}
	for i, entry := range entries {
		entries[i].results = nil
		for _, command := range entry.commands {
			data, err := command.MarshalVT()
			require.NoError(s.t, err)
			file := storage.DurableFile{Content: command.GetCollect().GetDeletionFile()}
			if file.Content != nil {
				applyPending()
			}
			if pending = append(pending, pendingCommand{replication.Command{Data: data, File: file, Index: entry.index}, &entries[i]}); file.Content != nil {
				applyPending()
			}
		}
	}
	applyPending()
}

// applyAll applies the commands as one entry of the region that contains key.
func (s *testStore) applyAll(key keys.Key, commands ...*protocol.Command) []mvcc.Result {
	s.index++
	entries := []testEntry{{index: s.index, commands: commands}}
	s.applyEntries(s.findRegion(key), entries)
	return entries[0].results
}

// listRecords returns the keys and values of all versions and outcomes.
func (s *testStore) listRecords() (records []string) {
	for _, span := range s.engine.EngineSpans(keys.FullSpan())[1:] {
		require.NoError(s.t, storage.ScanSpan(s.db.DB, span, func(key, value []byte) error {
			records = append(records, fmt.Sprintf("%q: %q", key, value))
			return nil
		}))
	}
	return records
}

func (s *testStore) apply(key keys.Key, command *protocol.Command) mvcc.Result {
	return s.applyAll(key, command)[0]
}

func (s *testStore) split(key keys.Key) {
	s.index++
	index := s.findRegionIndex(key)
	left := s.regions[index]
	span := left.descriptor.Span()
	right := &testRegion{descriptor: newDescriptor(s.index, keys.Span{Start: key, End: span.End}), attributes: left.attributes}
	left.descriptor = newDescriptor(left.descriptor.GetRegionId(), keys.Span{Start: span.Start, End: key})
	s.runBatch(left, func(batch *replication.ApplyBatch) {
		machines, err := left.machine.Split(batch, []*protocol.RegionDescriptor{left.descriptor, right.descriptor})
		require.NoError(s.t, err)
		right.machine, right.attributes.SizeBytes = machines[0], 0
		batch.Attributes.MachineState, right.attributes.MachineState = nil, nil
	})
	s.regions = slices.Insert(s.regions, index+1, right)
}

func (s *testStore) merge(leftIndex int) {
	s.index++
	left, right := s.regions[leftIndex], s.regions[leftIndex+1]
	left.descriptor = newDescriptor(left.descriptor.GetRegionId(), keys.Span{Start: left.descriptor.GetStartKey(), End: right.descriptor.GetEndKey()})
	left.attributes.RestrictHistory(right.attributes.GetHistory())
	left.attributes.SizeBytes += right.attributes.SizeBytes
	s.runBatch(left, func(batch *replication.ApplyBatch) {
		require.NoError(s.t, left.machine.Merge(batch, left.descriptor, right.machine))
		batch.Attributes.MachineState = nil
	})
	s.regions = slices.Delete(s.regions, leftIndex+1, leftIndex+2)
}

// listGarbage returns the commands that would collect the garbage of the region that contains key.
func (s *testStore) listGarbage(key keys.Key, collection mvcc.Collection) (commands []*protocol.Command) {
	require.NoError(s.t, s.engine.CollectGarbage(s.findRegion(key).descriptor.ID(), collection, func(collect *protocol.Collect) error {
		copied := &protocol.Collect{
			SafePoint: collect.GetSafePoint(), SnapshotTimestamps: collect.GetSnapshotTimestamps(), StorageKeys: collect.GetStorageKeys(),
			DeletionFile: collect.GetDeletionFile(), DroppedSpans: collect.GetDroppedSpans(), FreedBytes: collect.GetFreedBytes(), ForgottenStagingIds: collect.GetForgottenStagingIds(),
		}
		commands = append(commands, &protocol.Command{Operation: &protocol.Command_Collect{Collect: copied}})
		return nil
	}))
	return commands
}

func (s *testStore) takeSnapshot(readTS timestamp, span keys.Span) *mvcc.Snapshot {
	var spans []mvcc.RegionSpan
	for _, region := range s.engine.ListRegions(span) {
		if region.Span = region.Span.Intersect(span); !region.Span.IsEmpty() {
			spans = append(spans, region)
		}
	}
	snapshot, err := s.engine.NewSnapshot(readTS, spans)
	require.NoError(s.t, err)
	return snapshot
}

func (s *testStore) readOutcome(transaction mvcc.Transaction) mvcc.Result {
	outcome, err := s.engine.ReadOutcome(s.findRegion(transaction.PrimaryKey).descriptor.ID(), transaction)
	require.NoError(s.t, err)
	return outcome
}

func (s *testStore) readOutcomes(view *mvcc.View) map[timestamp]mvcc.Outcome {
	outcomes := map[timestamp]mvcc.Outcome{}
	view.VisitLockHolders(func(holder mvcc.Transaction) { outcomes[holder.StartTS] = s.readOutcome(holder).GetOutcome() })
	return outcomes
}

type testRow struct {
	key     string
	counter int64
}

// readSnapshot returns the snapshot's rows in key order, having iterated in the given direction, and closes it.
func (s *testStore) readSnapshot(snapshot *mvcc.Snapshot, isReverse bool) (rows []testRow) {
	var iterator mvcc.Iterator
	for i := range snapshot.Views {
		view := &snapshot.Views[i]
		deferredResults := s.readWithDeferrals(view)
		patches, err := view.BuildPatches(s.readOutcomes(view))
		require.NoError(s.t, err)
		previousCount := len(rows)
		for iterator.Reset(view, view.Span, patches, isReverse); iterator.Next(); {
			rows = append(rows, testRow{key: string(iterator.Key()), counter: s.codec.DecodeRow(iterator.Value())})
		}
		require.NoError(s.t, iterator.Err())
		if isReverse {
			slices.Reverse(rows[previousCount:])
		}
		for _, deferred := range deferredResults {
			require.True(s.t, slices.Equal(rows[previousCount:], deferred), "the rows are %v, and with deferred rows %v", rows[previousCount:], deferred)
		}
	}
	require.NoError(s.t, iterator.Close())
	require.NoError(s.t, snapshot.Close())
	return rows
}

func (s *testStore) readAll(readTS timestamp) []testRow {
	return s.readSnapshot(s.takeSnapshot(readTS, keys.FullSpan()), false)
}

func (s *testStore) countLocks() (lockCount int) {
	snapshot := s.takeSnapshot(protocol.MaxTimestamp, keys.FullSpan())
	for i := range snapshot.Views {
		lockCount += snapshot.Views[i].CountLocks()
	}
	require.NoError(s.t, snapshot.Close())
	return lockCount
}

// lockTTL is the distance between the start_ts and the expiry of the tests' locks.
const lockTTL = 100

func newPrewrite(transaction mvcc.Transaction, mutations ...mvcc.Mutation) *protocol.Command {
	prewrite := &protocol.Prewrite{
		StartTs: uint64(transaction.StartTS), PrimaryKey: transaction.PrimaryKey, ExpiryTs: uint64(transaction.StartTS + lockTTL),
	}
	for _, mutation := range mutations {
		prewrite.Mutations = mvcc.AppendMutation(prewrite.Mutations, mutation)
	}
	return &protocol.Command{Operation: &protocol.Command_Prewrite{Prewrite: prewrite}}
}

func newCommit(transaction mvcc.Transaction, commitTS timestamp) *protocol.Command {
	return &protocol.Command{Operation: &protocol.Command_Commit{Commit: &protocol.Commit{Transaction: transaction.Ref(), CommitTs: uint64(commitTS)}}}
}

func newRollback(transaction mvcc.Transaction, currentTS timestamp) *protocol.Command {
	rollback := &protocol.Rollback{Transaction: transaction.Ref(), CurrentTs: uint64(currentTS)}
	return &protocol.Command{Operation: &protocol.Command_Rollback{Rollback: rollback}}
}

func newResolution(transaction mvcc.Transaction, commitTS timestamp) *protocol.Resolution {
	return &protocol.Resolution{StartTs: uint64(transaction.StartTS), CommitTs: uint64(commitTS)}
}

func newResolve(resolutions ...*protocol.Resolution) *protocol.Command {
	return &protocol.Command{Operation: &protocol.Command_Resolve{Resolve: &protocol.Resolve{Resolutions: resolutions}}}
}
