package store_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
	"tessel/internal/txn"
	"tessel/internal/txn/txntest"
)

// lockResolutionBound is the time within which the locks of a crashed writer must be gone.
const lockResolutionBound = 5 * time.Second

// sendCommands runs commands in the region of row, as a gateway that then crashes would.
func sendCommands(f *txntest.Fixture, row int, commands ...*protocol.Command) (results []*protocol.CommandResult) {
	err := routing.DispatchKeys(f.T.Context(), f.Router, protocol.ReplicaRead_REPLICA_READ_LEADER, []int{row}, txntest.EncodeKey,
		func(ctx context.Context, batch routing.KeyBatch[int]) ([]int, error) {
			region, request := batch.Regions[0].Region, &protocol.WriteRequest{}
			for _, command := range commands {
				request.Commands = append(request.Commands, &protocol.RegionCommand{
					RegionId: uint64(region.ID), Epoch: uint64(region.Epoch), Span: protocol.NewSpan(region.Span), Command: command,
				})
			}
			response, err := routing.Call(ctx, batch.Store, protocol.StoreWrite, request)
			results = response.GetResults()
			for _, result := range results {
				if result.GetRegionError() != nil {
					f.Router.UpdateRoutes(result.GetRegionError().GetRoutes())
					return []int{row}, nil
				}
			}
			return nil, err
		})
	require.NoError(f.T, err)
	return results
}

// orphanLocks starts count transactions that each put the counter 1 into a row after firstPrimaryRow
// and a row after firstSecondaryRow, and commits the primaries of the first committedCount.
func orphanLocks(f *txntest.Fixture, firstPrimaryRow, firstSecondaryRow, count, committedCount int, ttl time.Duration) []mvcc.Transaction {
	transactions := make([]mvcc.Transaction, count)
	for i := range transactions {
		transactions[i] = mvcc.Transaction{StartTS: f.GetTimestamp(), PrimaryKey: txntest.EncodeKey(firstPrimaryRow + i)}
	}
	expiryTS := f.GetTimestamp().Add(ttl)
	for _, firstRow := range []int{firstPrimaryRow, firstSecondaryRow} {
		var prewrites []*protocol.Command
		for i, transaction := range transactions {
			prewrites = append(prewrites, &protocol.Command{Operation: &protocol.Command_Prewrite{Prewrite: &protocol.Prewrite{
				StartTs: uint64(transaction.StartTS), Priority: uint64(transaction.StartTS), PrimaryKey: transaction.PrimaryKey,
				ExpiryTs:  uint64(expiryTS),
				Mutations: mvcc.AppendMutation(nil, mvcc.Mutation{Key: txntest.EncodeKey(firstRow + i), Value: f.EncodeRow(1)}),
			}}})
		}
		for _, result := range sendCommands(f, firstRow, prewrites...) {
			require.Equal(f.T, mvcc.StatusOK, result.GetStatus())
		}
	}
	var commits []*protocol.Command
	commitTS := f.GetTimestamp()
	for _, transaction := range transactions[:committedCount] {
		commits = append(commits, &protocol.Command{Operation: &protocol.Command_Commit{
			Commit: &protocol.Commit{Transaction: transaction.Ref(), CommitTs: uint64(commitTS)},
		}})
	}
	for _, result := range sendCommands(f, firstPrimaryRow, commits...) {
		require.Equal(f.T, mvcc.StatusCommitted, result.GetStatus())
	}
	return transactions
}

func TestSkippedLockCommitsAboveTheReader(t *testing.T) {
	changes := map[string]func(f *txntest.Fixture, primaryRegion *routing.Region) error{
		"no change": func(*txntest.Fixture, *routing.Region) error { return nil },
		"split": func(f *txntest.Fixture, _ *routing.Region) error {
			return f.Meta.SplitAt(f.T.Context(), txntest.EncodeKey(txntest.LeftRow))
		},
		"merge": func(f *txntest.Fixture, region *routing.Region) error {
			return f.Meta.MergeRegion(f.T.Context(), region.ID)
		},
		"leader transfer": func(f *txntest.Fixture, region *routing.Region) error {
			follower := slices.IndexFunc(region.Voters, func(id protocol.NodeID) bool { return id != region.Leader })
			return f.Meta.TransferLeader(f.T.Context(), region.ID, f.GetStoreName(region.Voters[follower]))
		},
		"leader crash": func(f *txntest.Fixture, region *routing.Region) error {
			f.Crash(f.GetStoreName(region.Leader))
			return nil
		},
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
				commit := f.StartCommit(f.BeginPut(f.Transactions, 1, txntest.LeftRow, txntest.RightRow)).WaitUntilPaused()
				// The reader meets only the secondary, so only its look-up can push the commit.
				reader := f.Begin(f.Transactions)
				reader.ReplicaRead = protocol.ReplicaRead_REPLICA_READ_FOLLOWER
				value, err := reader.Get(f.T.Context(), txntest.EncodeKey(txntest.RightRow))
				require.NoError(f.T, err)
				require.Equal(f.T, f.EncodeRow(100), value)
				require.Len(f.T, f.ListLocks(), 2)

				require.NoError(f.T, change(f, f.FindRegionWithLeader(txntest.EncodeKey(txntest.LeftRow))))
				commitTS, err := commit.Resume(nil)
				require.NoError(f.T, err)
				require.Greater(f.T, commitTS, reader.ReadTS())
				f.RequireCounters(f.GetTimestamp(), 1, 1)
				f.RequireCounters(reader.ReadTS(), 100, 100)
			})
		})
	}
}

func TestReaderUsesCommittedLockWithoutResolvingIt(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		beforeTS := f.GetTimestamp()
		orphanLocks(f, txntest.LeftRow, txntest.RightRow, 1, 1, time.Hour)
		f.RequireCounters(f.GetTimestamp(), 1, 1)
		f.RequireCounters(beforeTS, 100, 100)
		require.Len(f.T, f.ListLocks(), 1)

		f.Commit(f.BeginPut(f.Transactions, 2, txntest.RightRow))
		f.RequireCounters(f.GetTimestamp(), 1, 2)
	})
}

func TestPendingOutcomeIsNotReusedByALaterReader(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		transaction := orphanLocks(f, txntest.LeftRow, txntest.RightRow, 1, 0, time.Hour)[0]
		f.RequireCounters(f.GetTimestamp(), 100, 100)
		commit := &protocol.Commit{Transaction: transaction.Ref(), CommitTs: uint64(f.GetTimestamp())}
		sendCommands(f, txntest.LeftRow, &protocol.Command{Operation: &protocol.Command_Commit{Commit: commit}})
		f.RequireCounters(f.GetTimestamp(), 1, 1)
	})
}

func TestLiveWriterOutlastsItsTTLAndIsolatedWriterDoesNot(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		writer := f.NewClient("writer").Transactions
		commit := f.StartCommit(f.BeginPut(writer, 1, txntest.LeftRow, txntest.RightRow)).WaitUntilPaused()
		time.Sleep(4 * timeouts.LockTTL)
		_, err := commit.Resume(nil)
		require.NoError(f.T, err)

		commit = f.StartCommit(f.BeginPut(writer, 2, txntest.LeftRow, txntest.RightRow)).WaitUntilPaused()
		f.Isolate("writer")
		time.Sleep(lockResolutionBound)
		require.Empty(f.T, f.ListLocks())
		f.Network.Heal()
		_, err = commit.Resume(nil)
		_, isConflict := errors.AsType[*txn.ConflictError](err)
		require.True(f.T, isConflict, err)
		f.RequireCounters(f.GetTimestamp(), 1, 1)
	})
}

func TestThousandsOfOrphanedLocksAreReadAndThenSwept(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		const count, committedCount = 5000, 2000
		orphanLocks(f, txntest.LeftRow+1, txntest.BoundaryRow, count, committedCount, timeouts.LockTTL)
		crashTime := time.Now()
		expected := slices.Concat([]int64{100}, slices.Repeat([]int64{1}, 2*committedCount), []int64{100})
		f.RequireCounters(f.GetTimestamp(), expected...)
		require.Len(f.T, f.ListLocks(), 2*count-committedCount)

		time.Sleep(time.Until(crashTime.Add(lockResolutionBound)))
		require.Empty(f.T, f.ListLocks())
		f.RequireCounters(f.GetTimestamp(), expected...)
	})
}

func TestGarbageCollectionResolvesLocksBeforeItDeletesOutcomes(t *testing.T) {
	txntest.Run(t, testcluster.Options{Retention: 2 * time.Second}, func(f *txntest.Fixture) {
		oldReader := f.Begin(f.Transactions)
		transactions := orphanLocks(f, txntest.LeftRow, txntest.RightRow, 2, 1, time.Hour)
		require.NoError(f.T, f.Meta.MergeRegion(f.T.Context(), f.FindRegion(txntest.EncodeKey(txntest.LeftRow)).ID))
		require.NoError(f.T, f.Meta.SplitAt(f.T.Context(), txntest.EncodeKey(txntest.RightRow)))
		rollback := &protocol.Command{Operation: &protocol.Command_Rollback{Rollback: &protocol.Rollback{Transaction: transactions[0].Ref()}}}
		f.WaitUntil("the outcome record is deleted", func() bool {
			status := sendCommands(f, txntest.LeftRow, rollback)[0].GetStatus()
			require.NotEqual(f.T, mvcc.StatusRolledBack, status)
			return status == mvcc.StatusBelowSafePoint
		})
		require.Empty(f.T, f.ListLocks())
		f.RequireCounters(f.GetTimestamp(), 1, 1)

		_, err := oldReader.Get(f.T.Context(), txntest.EncodeKey(txntest.RightRow))
		_, isTooOld := errors.AsType[*txn.SnapshotTooOldError](err)
		require.True(f.T, isTooOld, err)
	})
}

func TestRegionIsAcceptedOnlyOnceItHasNoOldLock(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		orphanLocks(f, txntest.LeftRow, txntest.RightRow, 1, 1, time.Hour)
		key, safePoint := txntest.EncodeKey(txntest.RightRow), f.GetTimestamp()
		request := &protocol.CollectGarbageRequest{Spans: protocol.NewSpans([]keys.Span{keys.PointSpan(key)}), SafePoint: uint64(safePoint)}
		f.WaitUntil("the region's leader accepts the request", func() bool {
			hadLock := len(f.ListLocks()) > 0
			response, err := routing.Call(f.T.Context(), f.Router.GetStore(f.FindRegion(key).Leader), protocol.StoreCollectGarbage, request)
			isAccepted := err == nil && response.GetRejection() == nil
			require.False(f.T, hadLock && isAccepted)
			return isAccepted
		})
		require.Empty(f.T, f.ListLocks())
		f.RequireCounters(f.GetTimestamp(), 1, 1)
	})
}

func TestQueuedCollectionSkipsRegionThatHasMerged(t *testing.T) {
	for _, merges := range []bool{false, true} {
		txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
			rows := make([]int, 2000)
			for i := range rows {
				rows[i] = txntest.LeftRow + i
			}
			var commitTimestamps []protocol.Timestamp
			for counter := range int64(5) {
				commitTimestamps = append(commitTimestamps, f.Commit(f.BeginPut(f.Transactions, counter, rows...)))
			}
			f.WaitUntil("the locks are resolved", func() bool { return len(f.ListLocks()) == 0 })
			// A store drops the jobs of a region that it no longer leads, so placement must have balanced the leaders.
			time.Sleep(10 * time.Second)
			// The first collection pauses for seconds, during which the second is queued.
			region := f.FindRegionWithLeader(txntest.EncodeKey(txntest.LeftRow))
			for _, safePoint := range commitTimestamps[3:] {
				response, err := routing.Call(f.T.Context(), f.Router.GetStore(region.Leader), protocol.StoreCollectGarbage,
					&protocol.CollectGarbageRequest{Spans: protocol.NewSpans([]keys.Span{region.Span}), SafePoint: uint64(safePoint)})
				require.NoError(f.T, err)
				require.Nil(f.T, response.GetRejection())
			}
			if merges {
				require.NoError(f.T, f.Meta.MergeRegion(f.T.Context(), region.ID))
			}
			time.Sleep(10 * time.Second)
			reader, err := f.Transactions.BeginAt(commitTimestamps[3])
			require.NoError(f.T, err)
			defer reader.Close()
			_, err = reader.Get(f.T.Context(), txntest.EncodeKey(txntest.LeftRow))
			_, isTooOld := errors.AsType[*txn.SnapshotTooOldError](err)
			require.Equal(f.T, !merges, isTooOld, "merges %t, error %v, leader %d, expected %d",
				merges, err, f.FindRegion(txntest.EncodeKey(txntest.LeftRow)).Leader, region.Leader)
		})
	}
}

func TestLockWithCollectedOutcomeIsReadAgainAfterItsRemoval(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		orphanLocks(f, txntest.LeftRow, txntest.RightRow, 1, 0, timeouts.LockTTL)
		safePoint := f.GetTimestamp()
		sendCommands(f, txntest.LeftRow, &protocol.Command{Operation: &protocol.Command_Collect{Collect: &protocol.Collect{SafePoint: uint64(safePoint)}}})
		f.RequireCounters(f.GetTimestamp(), 100, 100)
		require.Empty(f.T, f.ListLocks(), "the read skipped a lock whose outcome it could not know")
	})
}

func TestDroppedTableIsDeleted(t *testing.T) {
	txntest.Run(t, testcluster.Options{Retention: 2 * time.Second}, func(f *txntest.Fixture) {
		require.NoError(f.T, f.Meta.DropSpan(f.T.Context(), txntest.GetTableSpan(), f.GetTimestamp()))
		f.WaitUntil("the rows are deleted", func() bool { return len(f.ListCounters(f.Begin(f.Transactions))) == 0 })
	})
}

func TestUnsortedSpansAreRefused(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		spans := protocol.NewSpans([]keys.Span{keys.PointSpan(txntest.EncodeKey(2)), keys.PointSpan(txntest.EncodeKey(1))})
		_, err := routing.Call(f.T.Context(), f.Router.GetStore(f.FindRegion(txntest.EncodeKey(1)).Voters[0]), protocol.StoreReadRows,
			&protocol.RowsRequest{ReadTs: uint64(f.GetTimestamp()), Spans: spans})
		require.ErrorContains(f.T, err, "does not follow its predecessor")
	})
}

func TestOverlappingSlowCommitsDoNotDelayTheResolutionOfAnOrphan(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		const slowCommitCount, orphanRow = 40, txntest.LeftRow
		var writers sync.WaitGroup
		defer writers.Wait()
		for i := range slowCommitCount {
			writers.Go(func() {
				time.Sleep(time.Duration(i) * 200 * time.Millisecond)
				writer := f.BeginPut(f.Transactions, 1, orphanRow+1+i)
				writer.CommitFault.Pause = 6 * time.Second
				_, err := writer.Commit(f.T.Context(), nil)
				assert.NoError(f.T, err)
			})
		}
		time.Sleep(7 * time.Second)
		orphan := f.BeginPut(f.Transactions, 1, orphanRow)
		orphan.CommitFault.Abandonment = txn.AbandonBeforePrimary
		_, err := orphan.Commit(f.T.Context(), nil)
		require.ErrorIs(f.T, err, txn.ErrAbandoned)
		hasOrphanedLock := func() bool {
			return slices.ContainsFunc(f.ListLocks(), func(lock txn.Lock) bool { return bytes.Equal(lock.Key, txntest.EncodeKey(orphanRow)) })
		}
		require.True(f.T, hasOrphanedLock())
		time.Sleep(timeouts.LockTTL + 500*time.Millisecond)
		require.False(f.T, hasOrphanedLock())
	})
}

func TestLockResolversDoNotAskAboutALiveWriter(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		for i, row := range []int{txntest.LeftRow, txntest.RightRow} {
			require.NoError(f.T, f.Meta.TransferLeader(f.T.Context(), f.FindRegion(txntest.EncodeKey(row)).ID, f.ListNames("store")[i]))
		}
		// A change of leader can leave a lock of the fixture's own writes to a lock resolver.
		time.Sleep(lockResolutionBound)
		earlierCount := f.SumCounters()["tessel_store_sweeper_decisions_total"]
		commit := f.StartCommit(f.BeginPut(f.Transactions, 1, txntest.LeftRow, txntest.RightRow)).WaitUntilPaused()
		time.Sleep(4 * timeouts.LockTTL)
		require.Equal(f.T, earlierCount, f.SumCounters()["tessel_store_sweeper_decisions_total"])
		_, err := commit.Resume(nil)
		require.NoError(f.T, err)

		orphanLocks(f, txntest.LeftRow+1, txntest.BoundaryRow, 1, 0, timeouts.LockTTL)
		time.Sleep(lockResolutionBound)
		require.Greater(f.T, f.SumCounters()["tessel_store_sweeper_decisions_total"], earlierCount)
	})
}
