package txn_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
	"tessel/internal/txn"
	"tessel/internal/txn/commit"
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
		require.ErrorAs(f.T, err, new(*txn.ConflictError))
		f.RequireCounters(f.GetTimestamp(), 100, 100)
	})
}

// beginSharer returns a transaction with a shared lock on RightRow, and an increment of LeftRow.
func beginSharer(f *txntest.Fixture, client *txn.Client) *txn.Transaction {
	sharer := f.Begin(client)
	sharer.LocksRows = true
	_, err := sharer.LockRows(f.T.Context(), []keys.Key{txntest.EncodeKey(txntest.RightRow)}, txn.LockOptions{Mode: protocol.RowLockShared})
	require.NoError(f.T, err)
	require.NoError(f.T, sharer.Increment(txntest.EncodeKey(txntest.LeftRow), f.EncodeDeltas(1)))
	return sharer
}

func TestEachAttemptVerifiesSharedLocksOnce(t *testing.T) {
	for name, isAlone := range map[string]bool{"batch": false, "alone": true} {
		t.Run(name, func(t *testing.T) {
			txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
				const requestDelay = 100 * time.Millisecond
				sharer := beginSharer(f, f.NewClient("sharer").Transactions)
				sharer.HasLowestKeyAsPrimary = isAlone
				f.Network.SetDelay(func(source, destination string) time.Duration {
					if source == "sharer" && strings.HasPrefix(destination, "store") {
						return requestDelay
					}
					return 200 * time.Microsecond
				})
				var followsVerification []bool
				commitTS, err := sharer.Commit(f.T.Context(), func(_ context.Context, oracleCommitTS protocol.Timestamp) error {
					followsVerification = append(followsVerification, f.GetTimestamp().Sub(oracleCommitTS) > requestDelay/2)
					if len(followsVerification) == 2 {
						return &commit.KeyFailure{Status: mvcc.StatusRolledBack} // This starts another attempt.
					} else if len(followsVerification)%2 == 1 {
						time.Sleep(timeouts.CommitCheckValidity + time.Second)
						f.RequireCounters(f.GetTimestamp(), 100, 100) // This raises max_read_ts.
					}
					return nil
				})
				require.NoError(f.T, err)
				require.Equal(f.T, []bool{true, false, true, false}, followsVerification)
				f.RequireCounters(commitTS, 101, 100)
			})
		})
	}
}

func TestNoWriterPassesALostSharedLockBeforeARepeatedCheck(t *testing.T) {
	for name, isIncrement := range map[string]bool{"put": false, "increment": true} {
		t.Run(name, func(t *testing.T) {
			txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
				sharedKey, checkCount := txntest.EncodeKey(txntest.RightRow), 0
				var writer sync.WaitGroup
				commitTS, err := beginSharer(f, f.Transactions).Commit(f.T.Context(), func(context.Context, protocol.Timestamp) error {
					if checkCount++; checkCount > 1 {
						return nil
					}
					leaderName := f.GetStoreName(f.FindRegionWithLeader(sharedKey).Leader)
					f.Crash(leaderName)
					f.Restart(leaderName)
					writer.Go(func() {
						assert.NoError(f.T, f.Transactions.RunTransaction(f.T.Context(), func(transaction *txn.Transaction) error {
							if isIncrement {
								return transaction.Increment(sharedKey, f.EncodeDeltas(1))
							}
							return transaction.Put(sharedKey, f.EncodeRow(101))
						}))
					})
					time.Sleep(timeouts.CommitCheckValidity + time.Second)
					f.RequireCounters(f.GetTimestamp(), 100, 100) // This raises max_read_ts.
					return nil
				})
				writer.Wait()
				require.NoError(f.T, err)
				require.Equal(f.T, 2, checkCount)
				f.RequireCounters(commitTS, 101, 100)
				f.RequireCounters(f.GetTimestamp(), 101, 101)
			})
		})
	}
}
