package mvcc_test

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// readWithDeferrals reads view as a store that lacks the outcomes of all holders, and as one that lacks every second. Every test that reads rows compares those results.
func (s *testStore) readWithDeferrals(view *mvcc.View) (results [][]testRow) {
	for modulus := timestamp(1); modulus <= 2; modulus++ {
		known, deferred := s.readOutcomes(view), &mvcc.DeferredRows{MaxSizeBytes: math.MaxInt}
		for startTS := range known {
			if startTS%modulus == 0 {
				delete(known, startTS)
			}
		}
		var undecided mvcc.TransactionSet
		view.VisitUndecidedHolders(func(startTS timestamp) mvcc.Outcome { return known[startTS] }, undecided.Add)
		patches, err := view.DeferRows(known, &undecided, deferred)
		if errors.Is(err, mvcc.ErrNotDeferrable) {
			return nil
		}
		require.NoError(s.t, err)
		rows := s.resolveRows(deferred.Encode([]keys.Span{view.Span}), view.ReadTS)
		var iterator mvcc.Iterator
		for iterator.Reset(view, view.Span, patches, false); iterator.Next(); {
			rows = append(rows, testRow{string(iterator.Key()), s.codec.DecodeRow(iterator.Value())})
		}
		require.NoError(s.t, errors.Join(iterator.Err(), iterator.Close()))
		slices.SortFunc(rows, func(a, b testRow) int { return strings.Compare(a.key, b.key) })
		results = append(results, rows)
	}
	return results
}

func (s *testStore) resolveRows(message *protocol.DeferredRows, readTS timestamp) (rows []testRow) {
	if message == nil {
		return nil
	}
	holders, err := mvcc.ParseTransactions(message.Holders)
	require.NoError(s.t, err)
	outcomes := map[timestamp]mvcc.Outcome{}
	for _, holder := range holders {
		outcomes[holder.StartTS] = s.readOutcome(holder).GetOutcome()
	}
	resolved, err := mvcc.ResolveDeferredRows(message, readTS, mvcc.OutcomeSource{
		// No last decision is known.
		FindKnown: func(startTS timestamp) mvcc.Outcome {
			return mvcc.Outcome{Status: mvcc.StatusPending, Decisions: outcomes[startTS].Decisions}
		},
		LookUp: func(undecided []mvcc.Transaction) (found []mvcc.Outcome, _ error) {
			for _, holder := range undecided {
				found = append(found, outcomes[holder.StartTS])
			}
			return found, nil
		},
	})
	require.NoError(s.t, err)
	for _, row := range resolved {
		rows = append(rows, testRow{string(row.Key), s.codec.DecodeRow(row.Value)})
	}
	return rows
}

func (s *testStore) newInsert(key string, counter int64, readTS timestamp) mvcc.Mutation {
	insert := s.newPut(key, counter)
	insert.MustNotExist, insert.ReadTS = true, readTS
	return insert
}

func TestDeferredInsertHidesNoEarlierRow(t *testing.T) {
	t.Run("deleted after the read", func(t *testing.T) {
		s := openSplitStore(t)
		s.write(10, s.newPut("n", 1))
		s.write(30, mvcc.Mutation{Key: keys.Key("n"), Kind: mvcc.KindDelete})
		s.lockEach(newTransaction(15, "n"), s.newInsert("n", 2, 35))
		require.Equal(t, []testRow{{"n", 1}}, s.readAll(20))
	})
	t.Run("deleted by the writer's open staging", func(t *testing.T) {
		s, writer, key := openSplitStore(t), newTransaction(15, "n"), keys.Key("n")
		s.write(10, s.newPut("n", 1))
		command := newPrewrite(writer, mvcc.Mutation{Key: key, Kind: mvcc.KindDelete, ReadTS: writer.StartTS})
		command.GetPrewrite().StagedRun = &protocol.StagedRun{StagingId: 16, VersionTs: 20}
		require.Equal(t, mvcc.StatusOK, s.apply(key, command).Status)
		s.lockEach(writer, s.newInsert("n", 2, 0))
		require.Equal(t, []testRow{{"n", 1}}, s.readAll(25))
	})
}

func TestDeferredRowsAreBoundedAndLimitedToTheCoveredSpans(t *testing.T) {
	s, writer := openSplitStore(t), newTransaction(15, "a")
	s.lockEach(writer, s.newInsert("a", 1, 0), s.newInsert("n", 2, 0), s.newInsert("p", 3, 0))
	s.commit(writer, 18)
	snapshot := s.takeSnapshot(20, keys.FullSpan())
	defer func() { require.NoError(t, snapshot.Close()) }()
	var undecided mvcc.TransactionSet
	undecided.Add(writer)
	_, err := snapshot.Views[1].DeferRows(nil, &undecided, &mvcc.DeferredRows{MaxSizeBytes: 1})
	require.ErrorIs(t, err, mvcc.ErrNotDeferrable)

	deferred := &mvcc.DeferredRows{MaxSizeBytes: 1000}
	patches, err := snapshot.Views[1].DeferRows(nil, &undecided, deferred)
	require.NoError(t, err)
	require.Equal(t, []mvcc.Patch{{Key: keys.Key("n"), IsDeleted: true}, {Key: keys.Key("p"), IsDeleted: true}}, patches)
	require.Nil(t, deferred.Encode(nil))
	message := deferred.Encode([]keys.Span{{Start: keys.Key("o"), End: keys.Key("q")}})
	require.Equal(t, []testRow{{"p", 3}}, s.resolveRows(message, 20))

	message.Entries = message.Entries[:len(message.Entries)-1]
	_, err = mvcc.ResolveDeferredRows(message, 20, mvcc.OutcomeSource{})
	require.ErrorContains(t, err, "malformed")
}
