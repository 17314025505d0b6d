package mvcc_test

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// listHistoryKeys returns sorted keys of which several are prefixes of others, or end like a timestamp suffix.
func listHistoryKeys() []string {
	return []string{"a", "a\x00", "a\x00\xff\xff\xff\xff\xff\xff\xff\xf0\x09", "a\xff", "b"}
}

type historyTransaction struct {
	mvcc.Transaction
	mutations  []mvcc.Mutation
	amounts    map[string]int64
	lockedKeys map[string]bool
	// oracleCommitTS is 0 until all keys are locked, and commitTS until the transaction has committed.
	oracleCommitTS, commitTS timestamp
	// run is nil unless the transaction stages its puts and deletions, except that of its primary key.
	run *protocol.StagedRun
	// ownIncrements follow some of the staged puts, whose amounts include them.
	ownIncrements []mvcc.Mutation
	// incrementedKeys has the keys of the ownIncrements that are locked.
	incrementedKeys map[string]bool
}

func (h *historyTransaction) isStaged(mutation mvcc.Mutation) bool {
	return h.run != nil && mutation.Kind != mvcc.KindIncrement && string(mutation.Key) != string(h.PrimaryKey)
}

func (h *historyTransaction) hasOwnIncrement(key keys.Key) bool {
	return slices.ContainsFunc(h.ownIncrements, func(increment mvcc.Mutation) bool { return string(increment.Key) == string(key) })
}

// checkedPrewrite has passed the leader's check and may enter the log at any later time, repeatedly.
type checkedPrewrite struct {
	transaction *historyTransaction
	mutations   []mvcc.Mutation
	command     *protocol.Command
	region      *protocol.RegionDescriptor
}

// versionRecorder is an observer that keeps every reported version.
type versionRecorder map[string]map[timestamp][]byte

// invalidatedKey is in a versionRecorder that has missed versions.
const invalidatedKey = ""

func (r versionRecorder) ObserveChanges(report *mvcc.Report) {
	if len(report.InvalidSpans) > 0 {
		r[invalidatedKey] = nil
	}
	for _, version := range report.Versions {
		key := string(version.Key)
		if r[key] == nil {
			r[key] = map[timestamp][]byte{}
		}
		if r[key][version.CommitTS] = nil; !version.IsDeleted {
			r[key][version.CommitTS] = slices.Clone(version.Value)
		}
	}
}

func (versionRecorder) ObserveLoad(keys.Span) {}

func (versionRecorder) PrepareChanges(*pebble.Batch, *mvcc.Report) error { return nil }

// history runs random transactions on three replicas and compares their reads with the list of commits.
// The leader trusts its own prewrite checks; the follower repeats them, and restarts.
type history struct {
	leader, follower *testStore
	// lazyFollower trusts the checks too, and applies the unappliedEntries of a region in one batch.
	lazyFollower     *testStore
	unappliedEntries map[protocol.RegionID][]testEntry
	observed         versionRecorder
	clock, safePoint timestamp
	// snapshotTimestamps is ascending.
	snapshotTimestamps   []uint64
	droppedSnapshotCount uint64
	transactions         []*historyTransaction
	prewrites            []checkedPrewrite
}

func (h *history) apply(t *rapid.T, key keys.Key, commands ...*protocol.Command) []mvcc.Result {
	results, regionID := h.leader.applyAll(key, commands...), h.leader.findRegion(key).descriptor.ID()
	h.unappliedEntries[regionID] = append(h.unappliedEntries[regionID], testEntry{h.leader.index, commands, results})
	for i, command := range commands {
		if prewrite := command.GetPrewrite(); prewrite != nil {
			command = &protocol.Command{Operation: &protocol.Command_Prewrite{Prewrite: &protocol.Prewrite{
				StartTs: prewrite.GetStartTs(), PrimaryKey: prewrite.GetPrimaryKey(), Mutations: prewrite.GetMutations(), StagedRun: prewrite.GetStagedRun(),
			}}}
		}
		require.Equal(t, results[i].Status, h.follower.apply(key, command).Status)
	}
	return results
}

// applyLazily brings the lazy follower up to date, and compares its results and records with the leader's.
func (h *history) applyLazily(t *rapid.T) {
	for _, region := range h.lazyFollower.regions {
		expected := h.unappliedEntries[region.descriptor.ID()]
		entries := slices.Clone(expected)
		h.lazyFollower.applyEntries(region, entries)
		for i, entry := range entries {
			for j, result := range entry.results {
				// Which of several locked keys a result names depends on the layout of the lock table.
				require.Equal(t, expected[i].results[j].GetOutcome(), result.GetOutcome(), "command %d of entry %d", j, entry.index)
			}
		}
	}
	clear(h.unappliedEntries)
	h.lazyFollower.index = h.leader.index
	require.Equal(t, h.leader.listRecords(), h.lazyFollower.listRecords())
	require.Equal(t, h.leader.countLocks(), h.lazyFollower.countLocks())
}

func (h *history) drawTransaction(t *rapid.T) *historyTransaction {
	if len(h.transactions) == 0 {
		h.begin(t)
	}
	return rapid.SampledFrom(h.transactions[max(len(h.transactions)-4, 0):]).Draw(t, "transaction")
}

func (h *history) begin(t *rapid.T) {
	h.addTransaction(t, rapid.IntRange(0, 2).Draw(t, "staging") == 2)
}

func (h *history) addTransaction(t *rapid.T, hasStaging bool) *historyTransaction {
	h.clock++
	transaction := &historyTransaction{amounts: map[string]int64{}, lockedKeys: map[string]bool{}, incrementedKeys: map[string]bool{}}
	rowKeys := rapid.SliceOfNDistinct(rapid.SampledFrom(listHistoryKeys()), 1, 3, rapid.ID).Draw(t, "keys")
	transaction.Transaction = mvcc.Transaction{StartTS: h.clock, PrimaryKey: keys.Key(rowKeys[0])}
	slices.Sort(rowKeys)
	rows := h.getExpectedRows(h.clock)
	if hasStaging {
		transaction.run = &protocol.StagedRun{StagingId: uint64(h.clock + 1), VersionTs: uint64(h.clock + 2)}
		h.clock += 2
	}
	for _, key := range rowKeys {
		// Two or three of the large amounts overflow together.
		amount := rapid.Int64Range(-100, 100).Draw(t, "amount") * rapid.SampledFrom([]int64{1, math.MaxInt64 / 150}).Draw(t, "scale")
		mutation := mvcc.Mutation{Key: keys.Key(key), Value: h.leader.codec.EncodeRow(amount)}
		_, hasRow := rows[key]
		switch choice := rapid.IntRange(0, 9).Draw(t, "kind"); {
		case choice == 9:
			mutation.Kind, mutation.Value = mvcc.KindDelete, nil
		case choice == 8 || !hasRow && choice < 4:
			mutation.MustNotExist = true
		case choice == 7 || hasRow && choice < 6:
			mutation.Kind, mutation.Value = mvcc.KindIncrement, h.leader.codec.EncodeDeltas(amount)
		}
		if transaction.isStaged(mutation) {
			mutation.ReadTS = transaction.StartTS
			if mutation.Kind == mvcc.KindPut && rapid.Bool().Draw(t, "has_own_increment") {
				increment := mvcc.Mutation{Key: mutation.Key, Kind: mvcc.KindIncrement, Value: h.leader.codec.EncodeDeltas(7)}
				transaction.ownIncrements, amount = append(transaction.ownIncrements, increment), amount+7
			}
		}
		transaction.mutations, transaction.amounts[key] = append(transaction.mutations, mutation), amount
	}
	h.transactions = append(h.transactions, transaction)
	return transaction
}

// failBesideIncrement rolls back a new transaction with a staging after its prewrites, while another increments one of its rows.
func (h *history) failBesideIncrement(t *rapid.T) {
	failed := h.addTransaction(t, true)
	h.checkAllPrewrites(t, failed)
	h.apply(t, failed.PrimaryKey, newRollback(failed.Transaction, 0))
	key := slices.Concat(failed.ownIncrements, failed.mutations)[0].Key
	h.resolveKey(t, key, drawHistoryKey(t), newResolution(failed.Transaction, 0))
	h.clock++
	incrementer := &historyTransaction{
		Transaction: mvcc.Transaction{StartTS: h.clock, PrimaryKey: key}, amounts: map[string]int64{string(key): 1}, lockedKeys: map[string]bool{},
		mutations: []mvcc.Mutation{{Key: key, Kind: mvcc.KindIncrement, Value: h.leader.codec.EncodeDeltas(1)}},
	}
	h.transactions = append(h.transactions, incrementer)
	h.checkAllPrewrites(t, incrementer)
}

// resolveKey ends the stagings of resolution in the region of regionKey, and there resolves only the group that locks lockedKey.
func (h *history) resolveKey(t *rapid.T, regionKey, lockedKey keys.Key, resolution *protocol.Resolution) {
	command := newResolve(resolution)
	command.GetResolve().Keys = [][]byte{lockedKey}
	h.apply(t, regionKey, command)
}

func (h *history) checkPrewrites(t *rapid.T) { h.checkAllPrewrites(t, h.drawTransaction(t)) }

func (h *history) checkAllPrewrites(t *rapid.T, transaction *historyTransaction) {
	h.checkPrewritesOf(t, transaction, nil, slices.DeleteFunc(slices.Clone(transaction.mutations), transaction.isStaged))
	h.checkPrewritesOf(t, transaction, transaction.run, slices.DeleteFunc(slices.Clone(transaction.mutations), func(mutation mvcc.Mutation) bool {
		return !transaction.isStaged(mutation)
	}))
	h.checkPrewritesOf(t, transaction, nil, slices.DeleteFunc(slices.Clone(transaction.ownIncrements), func(increment mvcc.Mutation) bool {
		return !transaction.lockedKeys[string(increment.Key)]
	}))
}

// checkPrewritesOf sends allMutations as a part of run, which may be nil.
func (h *history) checkPrewritesOf(t *rapid.T, transaction *historyTransaction, run *protocol.StagedRun, allMutations []mvcc.Mutation) {
	for _, region := range h.leader.regions {
		mutations := slices.DeleteFunc(slices.Clone(allMutations), func(mutation mvcc.Mutation) bool { return !region.descriptor.Span().ContainsKey(mutation.Key) })
		if len(mutations) == 0 {
			continue
		}
		command := newPrewrite(transaction.Transaction, mutations...)
		command.GetPrewrite().StagedRun = run
		_, err := h.leader.engine.CheckPrewrite(region.descriptor.ID(), command.GetPrewrite())
		require.NoError(t, err)
		h.prewrites = append(h.prewrites, checkedPrewrite{transaction, mutations, command, region.descriptor})
		if rapid.IntRange(0, 3).Draw(t, "delay") < 3 {
			h.applyPrewrite(t, h.prewrites[len(h.prewrites)-1])
		}
	}
}

func (h *history) applyPrewrite(t *rapid.T, prewrite checkedPrewrite) {
	key := prewrite.mutations[0].Key
	if h.leader.findRegion(key).descriptor == prewrite.region && h.apply(t, key, prewrite.command)[0].Status == mvcc.StatusOK {
		for _, mutation := range prewrite.mutations {
			prewrite.transaction.lockedKeys[string(mutation.Key)] = true
			if mutation.Kind == mvcc.KindIncrement && prewrite.transaction.hasOwnIncrement(mutation.Key) {
				prewrite.transaction.incrementedKeys[string(mutation.Key)] = true
			}
		}
	}
}

func (h *history) commit(t *rapid.T) {
	transaction := h.drawTransaction(t)
	if len(transaction.lockedKeys) < len(transaction.mutations) || len(transaction.incrementedKeys) < len(transaction.ownIncrements) {
		return
	}
	if transaction.oracleCommitTS == 0 {
		seal := &protocol.EndStaging{SealedStartTs: uint64(transaction.StartTS)}
		for i := 0; i < len(h.leader.regions) && transaction.run != nil; i++ {
			h.apply(t, h.leader.regions[i].descriptor.GetStartKey(), &protocol.Command{Operation: &protocol.Command_EndStaging{EndStaging: seal}})
		}
		h.clock++
		transaction.oracleCommitTS = h.clock
	}
	// A reader may have pushed the commit, which is how two transactions come to share a commit_ts.
	commitTS := rapid.SampledFrom([]timestamp{transaction.oracleCommitTS, h.clock + 1}).Draw(t, "commit_ts")
	result := h.apply(t, transaction.PrimaryKey, newCommit(transaction.Transaction, max(commitTS, h.safePoint+1)))[0]
	if transaction.commitTS == 0 && result.Status == mvcc.StatusCommitted {
		h.requireIsolation(t, transaction, result.CommitTS)
		transaction.commitTS = result.CommitTS
	}
}

// requireIsolation checks the first-committer-wins rule and the preconditions of a commit's mutations.
func (h *history) requireIsolation(t *rapid.T, transaction *historyTransaction, commitTS timestamp) {
	rows := h.getExpectedRows(commitTS)
	for _, mutation := range transaction.mutations {
		_, hasRow := rows[string(mutation.Key)]
		require.False(t, mutation.MustNotExist && hasRow)
		if mutation.Kind == mvcc.KindIncrement {
			require.True(t, hasRow)
			continue
		}
		for _, other := range h.transactions {
			_, isWritten := other.amounts[string(mutation.Key)]
			require.False(t, isWritten && other.commitTS > transaction.StartTS)
		}
	}
}

func (h *history) rollBack(t *rapid.T) {
	transaction := h.drawTransaction(t)
	result := h.apply(t, transaction.PrimaryKey, newRollback(transaction.Transaction, 0))[0]
	if result.Status != mvcc.StatusBelowSafePoint {
		require.Equal(t, transaction.commitTS, result.CommitTS)
	}
}

// resolve resolves, in one region and in one batch, a random subset of the decided transactions.
func (h *history) resolve(t *rapid.T) {
	var resolutions []*protocol.Resolution
	for _, holder := range h.listHolders(h.clock) {
		if outcome := h.leader.readOutcome(holder); outcome.Status != mvcc.StatusPending && rapid.Bool().Draw(t, "is_resolved") {
			resolutions = append(resolutions, newResolution(holder, outcome.CommitTS))
		}
	}
	cut := rapid.IntRange(0, len(resolutions)).Draw(t, "cut")
	if cut > 0 && rapid.Bool().Draw(t, "resolves_one_key") {
		h.resolveKey(t, drawHistoryKey(t), drawHistoryKey(t), resolutions[0])
	}
	h.apply(t, drawHistoryKey(t), newResolve(resolutions[:cut]...), newResolve(resolutions[cut:]...))
}

func drawHistoryKey(t *rapid.T) keys.Key {
	return keys.Key(rapid.SampledFrom(listHistoryKeys()).Draw(t, "key"))
}

func (h *history) listHolders(maxStartTS timestamp) (holders []mvcc.Transaction) {
	snapshot := h.leader.takeSnapshot(maxStartTS, keys.FullSpan())
	for i := range snapshot.Views {
		snapshot.Views[i].CountOpenStagingsAsLocks()
		snapshot.Views[i].VisitLockHolders(func(holder mvcc.Transaction) { holders = append(holders, holder) })
	}
	require.NoError(h.leader.t, snapshot.Close())
	return holders
}

func (h *history) reshape(t *rapid.T) {
	key := drawHistoryKey(t)
	index := h.leader.findRegionIndex(key)
	h.applyLazily(t)
	for _, store := range []*testStore{h.leader, h.follower, h.lazyFollower} {
		if string(store.regions[index].descriptor.GetStartKey()) == string(key) {
			store.merge(index - 1)
		} else {
			store.split(key)
		}
	}
}

func (h *history) collectGarbage(t *rapid.T) {
	collection := mvcc.Collection{OutcomeHorizon: h.safePoint, SafePoint: max(h.safePoint, h.clock-min(h.clock, 12))}
	collection.SnapshotTimestamps, collection.DroppedSnapshotCount = slices.Clone(h.snapshotTimestamps), h.droppedSnapshotCount
	for _, holder := range h.listHolders(collection.SafePoint) {
		outcome := h.apply(t, holder.PrimaryKey, newRollback(holder, 0))[0]
		for _, region := range h.leader.regions {
			h.apply(t, region.descriptor.GetStartKey(), newResolve(newResolution(holder, outcome.CommitTS)))
		}
	}
	for _, region := range h.leader.regions {
		h.apply(t, region.descriptor.GetStartKey(), h.leader.listGarbage(region.descriptor.GetStartKey(), collection)...)
	}
	h.safePoint = collection.SafePoint
}

func (h *history) createSnapshot(t *rapid.T) {
	h.snapshotTimestamps = append(h.snapshotTimestamps, rapid.Uint64Range(uint64(h.safePoint), uint64(h.clock)).Draw(t, "snapshot_ts"))
	slices.Sort(h.snapshotTimestamps)
}

func (h *history) dropSnapshot(t *rapid.T) {
	if count := len(h.snapshotTimestamps); count > 2 {
		index := rapid.IntRange(0, count-1).Draw(t, "snapshot_index")
		h.snapshotTimestamps = slices.Delete(h.snapshotTimestamps, index, index+1)
		h.droppedSnapshotCount++
	}
}

func (h *history) getExpectedRows(readTS timestamp) map[string]int64 {
	rows := map[string]int64{}
	type change struct {
		mvcc.Mutation
		commitTS timestamp
		amount   int64
	}
	var changes []change
	for _, transaction := range h.transactions {
		for _, mutation := range transaction.mutations {
			if transaction.commitTS != 0 && transaction.commitTS <= readTS {
				changes = append(changes, change{mutation, transaction.commitTS, transaction.amounts[string(mutation.Key)]})
			}
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.commitTS, b.commitTS), cmp.Compare(a.Kind, b.Kind)) })
	for _, change := range changes {
		switch key := string(change.Key); change.Kind {
		case mvcc.KindPut:
			rows[key] = change.amount
		case mvcc.KindDelete:
			delete(rows, key)
		case mvcc.KindIncrement:
			rows[key] += change.amount
		}
	}
	return rows
}

func (h *history) listExpectedRows(readTS timestamp, span keys.Span) (rows []testRow) {
	counters := h.getExpectedRows(readTS)
	for _, key := range slices.Sorted(maps.Keys(counters)) {
		if span.ContainsKey(keys.Key(key)) {
			rows = append(rows, testRow{key: key, counter: counters[key]})
		}
	}
	return rows
}

func (h *history) checkReads(t *rapid.T) {
	readTS := timestamp(rapid.Uint64Range(uint64(h.safePoint), uint64(h.clock)+1).Draw(t, "read_ts"))
	if len(h.snapshotTimestamps) > 0 && rapid.Bool().Draw(t, "reads_snapshot") {
		readTS = timestamp(rapid.SampledFrom(h.snapshotTimestamps).Draw(t, "snapshot_ts"))
	}
	for _, region := range slices.Concat(h.leader.regions, h.follower.regions) {
		require.True(t, region.attributes.GetHistory().Contains(readTS), "read_ts %d", readTS)
	}
	key := drawHistoryKey(t)
	for _, span := range []keys.Span{keys.FullSpan(), keys.PointSpan(key), {Start: keys.Next(key), End: keys.Max}} {
		expected := h.listExpectedRows(readTS, span)
		require.Equal(t, expected, h.leader.readSnapshot(h.leader.takeSnapshot(readTS, span), false))
		require.Equal(t, expected, h.follower.readSnapshot(h.follower.takeSnapshot(readTS, span), true))
		require.Equal(t, expected, h.follower.readSnapshot(h.follower.takeSnapshot(readTS, span), false))
	}
	if readTS >= h.safePoint {
		fromTS := timestamp(rapid.Uint64Range(uint64(h.safePoint), uint64(readTS)).Draw(t, "from_ts"))
		h.checkVisitedHistory(t, fromTS, readTS)
		h.checkChanges(t, fromTS, readTS)
	}
}

// getRowTimestamps returns the timestamp in the key of each row's version that is visible at readTS.
func (h *history) getRowTimestamps(readTS timestamp) map[string]timestamp {
	rows, versionTimestamps := h.getExpectedRows(readTS), map[string]timestamp{}
	for _, transaction := range h.transactions {
		for _, mutation := range transaction.mutations {
			key := string(mutation.Key)
			if _, exists := rows[key]; !exists || transaction.commitTS == 0 || transaction.commitTS > readTS {
				continue
			} else if transaction.isStaged(mutation) && !transaction.hasOwnIncrement(mutation.Key) {
				versionTimestamps[key] = max(versionTimestamps[key], timestamp(transaction.run.VersionTs))
			} else {
				versionTimestamps[key] = max(versionTimestamps[key], transaction.commitTS)
			}
		}
	}
	return versionTimestamps
}

func (h *history) checkVisitedHistory(t *rapid.T, fromTS, readTS timestamp) {
	expected, actual := map[string][]timestamp{}, map[string][]timestamp{}
	for _, transaction := range h.transactions {
		for _, mutation := range transaction.mutations {
			if key := string(mutation.Key); fromTS < transaction.commitTS && transaction.commitTS <= readTS {
				expected[key] = append(expected[key], transaction.commitTS)
			}
		}
	}
	for key, commitTS := range h.getRowTimestamps(fromTS) {
		expected[key] = append(expected[key], commitTS)
	}
	for key, list := range expected {
		expected[key] = slices.Compact(slices.Sorted(slices.Values(list)))
	}
	history := protocol.History{SafePoint: fromTS, SnapshotTimestamps: h.snapshotTimestamps}
	for _, snapshotTS := range h.snapshotTimestamps {
		if timestamp(snapshotTS) < fromTS {
			for key, commitTS := range h.getRowTimestamps(timestamp(snapshotTS)) {
				expected[key] = slices.Sorted(slices.Values(append(expected[key], commitTS)))
			}
		}
	}
	snapshot := h.follower.takeSnapshot(readTS, keys.FullSpan())
	for i := range snapshot.Views {
		view := &snapshot.Views[i]
		_, err := view.BuildPatches(h.follower.readOutcomes(view))
		require.NoError(t, err)
		require.NoError(t, view.VisitHistory(t.Context(), history, h.follower.readOutcomes(view), func(key keys.Key, commitTS timestamp) {
			actual[string(key)] = slices.Insert(actual[string(key)], 0, commitTS)
		}))
	}
	require.NoError(t, snapshot.Close())
	require.Equal(t, expected, actual)
}

// checkFinalState resolves all locks, and then checks the observed versions and the regions' sizes.
func (h *history) checkFinalState(t *rapid.T) {
	lastTS := h.clock + 1
	h.clock += 14
	h.collectGarbage(t)
	h.snapshotTimestamps, h.droppedSnapshotCount = nil, h.droppedSnapshotCount+1
	h.collectGarbage(t)
	h.applyLazily(t)
	require.Zero(t, h.leader.countLocks()+h.follower.countLocks())
	_, isInvalidated := h.observed[invalidatedKey]
	for readTS := timestamp(0); readTS <= lastTS && !isInvalidated; readTS++ {
		observedRows := map[string]int64{}
		for key, versions := range h.observed {
			for ts := readTS; ts > 0; ts-- {
				if value, isObserved := versions[ts]; isObserved {
					if value != nil {
						observedRows[key] = h.leader.codec.DecodeRow(value)
					}
					break
				}
			}
		}
		require.Equal(t, h.getExpectedRows(readTS), observedRows, "read_ts %d", readTS)
	}
	pieces, err := h.follower.engine.CutSpan(keys.FullSpan(), 1)
	require.NoError(t, err)
	require.LessOrEqual(t, len(pieces), len(h.getExpectedRows(lastTS))+1, "GC left versions of deleted rows")
}

func TestRandomHistoriesMatchCommitOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := &history{observed: versionRecorder{}, unappliedEntries: map[protocol.RegionID][]testEntry{}}
		h.leader, h.follower, h.lazyFollower = newTestStore(t, nil), newTestStore(t, nil), newTestStore(t, h.observed)
		h.leader.db.Hooks.MinDeletionFileRowCount = rapid.IntRange(0, 2).Draw(t, "min_deletion_file_row_count")
		defer h.lazyFollower.close()
		defer h.leader.close()
		defer h.follower.close()
		runTransaction := func(t *rapid.T) {
			h.begin(t)
			h.checkPrewrites(t)
			h.commit(t)
		}
		actions := []func(*rapid.T){
			runTransaction, h.checkPrewrites, h.commit, h.resolve, runTransaction, h.checkPrewrites, h.commit, h.resolve,
			h.failBesideIncrement, h.checkReads, h.rollBack, h.reshape, h.collectGarbage, h.createSnapshot, h.dropSnapshot,
			func(t *rapid.T) {
				if len(h.prewrites) > 0 {
					h.applyPrewrite(t, rapid.SampledFrom(h.prewrites).Draw(t, "prewrite"))
				}
			},
			func(t *rapid.T) {
				h.follower.restart()
				require.NoError(t, h.follower.db.Flush())
				if rapid.Bool().Draw(t, "restarts_lazy_follower") {
					h.applyLazily(t)
					h.lazyFollower.restart()
				}
			},
		}
		for range 120 {
			rapid.SampledFrom(actions).Draw(t, "action")(t)
			h.checkReads(t)
		}
		h.checkFinalState(t)
	})
}
