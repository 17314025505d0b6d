package txn_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
	"tessel/internal/txn/txntest"
)

func TestCommitRepeatsAnExpiredCheck(t *testing.T) {
	for name, secondResult := range map[string]error{"passes": nil, "fails": errors.New("the table is locked")} {
		t.Run(name, func(t *testing.T) {
			txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
				var checkedTimestamps []protocol.Timestamp
				transaction := f.BeginPut(f.Transactions, 1, txntest.LeftRow, txntest.RightRow)
				commitTS, err := transaction.Commit(f.T.Context(), func(_ context.Context, oracleCommitTS protocol.Timestamp) error {
					if checkedTimestamps = append(checkedTimestamps, oracleCommitTS); len(checkedTimestamps) > 1 {
						return secondResult
					}
					time.Sleep(timeouts.CommitCheckValidity + time.Second)
					f.RequireCounters(f.GetTimestamp(), 100, 100) // This raises max_read_ts.
					return nil
				})
				require.Len(f.T, checkedTimestamps, 2)
				require.ErrorIs(f.T, err, secondResult)
				if err != nil {
					f.RequireCounters(f.GetTimestamp(), 100, 100)
					return
				}
				require.LessOrEqual(f.T, commitTS, checkedTimestamps[1].Add(timeouts.CommitCheckValidity))
				f.RequireCounters(commitTS, 1, 1)
			})
		})
	}
}

func TestMemberThatFailsItsRepeatedCheckFailsAlone(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		const memberCount, refusedIndex = 100, 90
		errRefused, start := errors.New("the table is locked"), time.Now().Add(time.Second)
		var members sync.WaitGroup
		for index := range memberCount {
			member, checkCount := f.Begin(f.Transactions), 0
			require.NoError(f.T, member.Increment(txntest.EncodeKey(txntest.RightRow), f.EncodeDeltas(1)))
			members.Go(func() {
				time.Sleep(time.Until(start))
				_, err := member.Commit(f.T.Context(), func(context.Context, protocol.Timestamp) error {
					if checkCount++; index != refusedIndex {
						return nil
					} else if checkCount > 1 {
						return errRefused
					}
					time.Sleep(timeouts.CommitCheckValidity + time.Second)
					f.ListCounters(f.Begin(f.Transactions)) // This raises max_read_ts.
					return nil
				})
				if index == refusedIndex {
					assert.ErrorIs(f.T, err, errRefused)
				} else {
					assert.NoError(f.T, err)
				}
			})
		}
		members.Wait()
		f.RequireCounters(f.GetTimestamp(), 100, 100+memberCount-1)
	})
}

func TestCommitEndsIfEveryCheckExpires(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1386", "the commit still repeats its check") {
		return
	}
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		const maxCheckCount = 20
		errUnbounded, checkCount := errors.New("the commit still repeats its check"), 0
		transaction := f.BeginPut(f.Transactions, 1, txntest.LeftRow, txntest.RightRow)
		_, err := transaction.Commit(f.T.Context(), func(context.Context, protocol.Timestamp) error {
			if checkCount++; checkCount > maxCheckCount {
				return errUnbounded
			}
			time.Sleep(timeouts.CommitCheckValidity + time.Second)
			f.RequireCounters(f.GetTimestamp(), 100, 100) // This raises max_read_ts.
			return nil
		})
		require.NotErrorIs(f.T, err, errUnbounded)
	})
}
