package mvcc_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
)

// newBatch returns a transaction whose primary key is in the left region of openSplitStore, and locks that key.
func (s *testStore) newBatch(startTS timestamp) mvcc.Transaction {
	batch := mvcc.Transaction{StartTS: startTS, PrimaryKey: keys.AppendBatchSuffix(keys.Key("a"), 1, uint64(startTS))}
	s.prewritePartially(batch, mvcc.Mutation{Key: batch.PrimaryKey, Kind: mvcc.KindLock})
	return batch
}

func selectMembers(members ...int) mvcc.MemberSet {
	return mvcc.NewMemberSet(16, func(member int) bool { return slices.Contains(members, member) })
}

func newDecision(batch mvcc.Transaction, commitTS timestamp, members ...int) *protocol.Command {
	command := newCommit(batch, commitTS)
	command.GetCommit().Members = []byte(selectMembers(members...))
	return command
}

// lockMembers has member i add 10^i to the row "n", and put the row "p" followed by i.
func (s *testStore) lockMembers(batch mvcc.Transaction, memberCount int) (prewrite *protocol.Command) {
	var increments, puts []mvcc.Mutation
	for member, amount := uint32(0), int64(1); int(member) < memberCount; member, amount = member+1, amount*10 {
		increments = append(increments, setMember(s.newIncrement("n", amount), member))
		puts = append(puts, setMember(s.newPut(fmt.Sprint("p", member, "-", batch.StartTS), amount), member))
	}
	combined, err := mvcc.CombineIncrements(increments)
	require.NoError(s.t, err)
	prewrite = newPrewrite(batch, append([]mvcc.Mutation{combined}, puts...)...)
	prewrite.GetPrewrite().IsPartial = true
	require.Equal(s.t, mvcc.Result{}, s.apply(combined.Key, prewrite))
	return prewrite
}

func TestRollbackKeepsTheDecisionsOfAnOpenOutcome(t *testing.T) {
	s := openSplitStore(t)
	s.write(10, s.newPut("n", 0))
	batch := s.newBatch(20)
	s.lockMembers(batch, 3)
	s.apply(batch.PrimaryKey, newDecision(batch, 30, 0))
	open := s.apply(batch.PrimaryKey, newDecision(batch, 40, 2)).GetOutcome()
	require.Equal(t, open, s.apply(batch.PrimaryKey, newDecision(batch, 50, 0)).GetOutcome(), "a duplicate must change nothing")
	require.Equal(t, open, s.apply(batch.PrimaryKey, newRollback(batch, 21)).GetOutcome(), "the primary lock has not expired")
	s.restart()
	require.Equal(t, open, s.readOutcome(batch).GetOutcome())

	closed := s.apply(batch.PrimaryKey, newRollback(batch, 0)).GetOutcome()
	require.Equal(t, open.Close(0), closed)
	require.Equal(t, closed, s.apply(batch.PrimaryKey, newDecision(batch, 60, 1)).GetOutcome())
	for range 2 {
		require.Equal(t, []testRow{{"n", 1}, {"p0-20", 1}}, s.readAll(39))
		require.Equal(t, []testRow{{"n", 101}, {"p0-20", 1}, {"p2-20", 100}}, s.readAll(70))
		s.apply(keys.Key("n"), newResolve(closed.NewResolution(batch.StartTS)))
	}
	require.Zero(t, s.countLocks())
	require.Empty(t, s.listGarbage(batch.PrimaryKey, mvcc.Collection{SafePoint: 39, OutcomeHorizon: 39}), "the record has a decision above the horizon")
}

func TestOpenOutcomeBelowTheSafePointKeepsItsDecisions(t *testing.T) {
	s := openSplitStore(t)
	batch := s.newBatch(20)
	open := s.apply(batch.PrimaryKey, newDecision(batch, 30, 0)).GetOutcome()
	s.apply(batch.PrimaryKey, &protocol.Command{Operation: &protocol.Command_Collect{Collect: &protocol.Collect{SafePoint: 25}}})
	require.Equal(t, open.Close(0), s.apply(batch.PrimaryKey, newDecision(batch, 40, 1)).GetOutcome())
}

func TestReaderSeesNoRemainderBeforeItsBatchIsPublished(t *testing.T) {
	s := openSplitStore(t)
	s.write(10, s.newPut("n", 0))
	// So many groups put the later ones into the lock table's B-tree.
	for startTS := timestamp(100); startTS < 120; startTS++ {
		s.lockEach(newTransaction(startTS, fmt.Sprint("q", startTS)), s.newPut(fmt.Sprint("q", startTS), 1))
	}
	batch := s.newBatch(20)
	s.lockMembers(batch, 2)
	first := s.apply(batch.PrimaryKey, newDecision(batch, 30, 0)).GetOutcome()
	s.apply(batch.PrimaryKey, newDecision(batch, 40, 1))
	data, err := newResolve(first.NewResolution(batch.StartTS)).MarshalVT()
	require.NoError(t, err)

	expected, region := []testRow{{"n", 11}, {"p0-20", 1}, {"p1-20", 10}}, s.findRegion(keys.Key("n"))
	s.runBatch(region, func(applied *replication.ApplyBatch) {
		s.index++
		_, err := region.machine.Apply(applied, replication.Command{Data: data, Index: s.index})
		require.NoError(t, err)
		require.NoError(t, region.machine.FinishBatch(applied))
		require.Equal(t, expected, s.readAll(50))
	})
	require.Equal(t, expected, s.readAll(50))
}

// randomBatch is a batch of TestRandomDecisionsMatchCommitOrder.
type randomBatch struct {
	mvcc.Transaction
	prewrite *protocol.Command
	// outcomes has each state of the gateway's knowledge. undecided has the members that are in none.
	outcomes  []mvcc.Outcome
	undecided []int
}

// Decisions, exclusions, stale resolutions and duplicate prewrites of several batches interleave on one row. A second
// replica applies the same log in larger batches.
func TestRandomDecisionsMatchCommitOrder(t *testing.T) {
	const memberCount = 4
	rapid.Check(t, func(t *rapid.T) {
		s, lazyFollower := newTestStore(t, nil), newTestStore(t, nil)
		for _, replica := range []*testStore{s, lazyFollower} {
			defer replica.close()
			replica.split(keys.Key("m"))
			replica.write(5, replica.newPut("n", 0))
		}
		clock, unapplied := timestamp(5), []testEntry(nil)
		applyToRow := func(command *protocol.Command) {
			results := s.applyAll(keys.Key("n"), command)
			unapplied = append(unapplied, testEntry{s.index, []*protocol.Command{command}, results})
		}
		var batches []*randomBatch
		for range 3 {
			clock++
			batch := &randomBatch{Transaction: s.newBatch(clock), outcomes: []mvcc.Outcome{{Status: mvcc.StatusPending}}, undecided: []int{0, 1, 2, 3}}
			batch.prewrite = s.lockMembers(batch.Transaction, memberCount)
			batches, unapplied = append(batches, batch), append(unapplied, testEntry{index: s.index, commands: []*protocol.Command{batch.prewrite}})
		}
		drawBatch := func() *randomBatch { return rapid.SampledFrom(batches).Draw(t, "batch") }
		listExpectedRows := func(readTS timestamp) []testRow {
			rows := []testRow{{"n", 0}}
			for member, amount := uint32(0), int64(1); member < memberCount; member, amount = member+1, amount*10 {
				for _, batch := range batches {
					if commitTS, _ := batch.outcomes[len(batch.outcomes)-1].FindMember(member); commitTS != 0 && commitTS <= readTS {
						rows[0].counter += amount
						rows = append(rows, testRow{fmt.Sprint("p", member, "-", batch.StartTS), amount})
					}
				}
			}
			return rows
		}
		t.Repeat(map[string]func(*rapid.T){
			"decide": func(t *rapid.T) {
				batch := drawBatch()
				count := min(rapid.IntRange(1, 2).Draw(t, "count"), len(batch.undecided))
				known, members := batch.outcomes[len(batch.outcomes)-1], batch.undecided[:count]
				clock += timestamp(rapid.IntRange(0, 1).Draw(t, "clock step"))
				command := newDecision(batch.Transaction, clock+1, members...)
				if batch.undecided = batch.undecided[count:]; count == 0 {
					command = newRollback(batch.Transaction, 0)
				} else if rapid.IntRange(0, 3).Draw(t, "exclusion") == 0 {
					batch.outcomes = append(batch.outcomes, known.Merge(mvcc.Outcome{Status: mvcc.StatusPending, Excluded: selectMembers(members...)}))
					return
				} else if len(batch.undecided) == 0 {
					command.GetCommit().Members, command.GetCommit().ExcludedMembers = nil, []byte(known.Excluded)
				}
				batch.outcomes = append(batch.outcomes, known.Merge(s.apply(batch.PrimaryKey, command).GetOutcome()))
			},
			"resolve": func(t *rapid.T) {
				batch := drawBatch()
				applyToRow(newResolve(rapid.SampledFrom(batch.outcomes).Draw(t, "outcome").NewResolution(batch.StartTS)))
			},
			"repeat a prewrite": func(*rapid.T) { applyToRow(drawBatch().prewrite) },
			"restart":           func(*rapid.T) { s.restart() },
			"": func(t *rapid.T) {
				readTS := timestamp(rapid.Uint64Range(8, uint64(clock)+1).Draw(t, "read_ts"))
				require.Equal(t, listExpectedRows(readTS), s.readAll(readTS))
			},
		})
		lazyFollower.applyEntries(lazyFollower.findRegion(keys.Key("n")), unapplied)
		isOutcome := func(record string) bool { return mvcc.IsOutcomeKey([]byte(record[1:])) }
		require.Equal(t, slices.DeleteFunc(s.listRecords(), isOutcome), slices.DeleteFunc(lazyFollower.listRecords(), isOutcome))
	})
}
