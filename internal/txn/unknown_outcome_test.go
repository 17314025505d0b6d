package txn_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
	"tessel/internal/txn"
	"tessel/internal/txn/txntest"
)

const paymentRow = txntest.RightRow + 1

// commitPath inserts the rows of one kind of commit.
type commitPath struct {
	name   string
	insert func(f *txntest.Fixture, payment *txn.Transaction)
}

func insertPayment(f *txntest.Fixture, payment *txn.Transaction) {
	require.NoError(f.T, payment.Insert(txntest.EncodeKey(paymentRow), f.EncodeRow(1)))
}

func listCommitPaths() []commitPath {
	return []commitPath{
		{"batch", insertPayment},
		{"catalog", func(f *txntest.Fixture, payment *txn.Transaction) {
			payment.HasLowestKeyAsPrimary = true
			insertPayment(f, payment)
		}},
		{"chunks", func(f *txntest.Fixture, payment *txn.Transaction) {
			insertPayment(f, payment)
			for row := range 3 {
				require.NoError(f.T, payment.Insert(txntest.EncodeKey(10+row), make([]byte, 300<<10)))
			}
		}},
		{"staged", func(f *txntest.Fixture, payment *txn.Transaction) {
			staging, err := payment.BeginStaging(f.T.Context(), 0)
			require.NoError(f.T, err)
			require.NoError(f.T, staging.Insert(txntest.EncodeKey(paymentRow), f.EncodeRow(1), 0))
			require.NoError(f.T, staging.Finish())
		}},
	}
}

// newDelayedWriter returns a client, and a function that sets the delay of its further messages to the stores.
func newDelayedWriter(f *txntest.Fixture) (writer *txn.Client, setDelay func(time.Duration)) {
	time.Sleep(2 * time.Second) // The scheduler finishes its leader transfers.
	var delay atomic.Int64
	f.Network.SetDelay(func(source, destination string) time.Duration {
		if source == "writer" && strings.HasPrefix(destination, "store") {
			return 200*time.Microsecond + time.Duration(delay.Load())
		}
		return 200 * time.Microsecond
	})
	return f.NewClient("writer").Transactions, func(added time.Duration) { delay.Store(int64(added)) }
}

func hasRow(f *txntest.Fixture, row int) bool {
	reader := f.Begin(f.Transactions)
	defer reader.Close()
	value, err := reader.Get(f.T.Context(), txntest.EncodeKey(row))
	assert.NoError(f.T, err)
	return value != nil
}

// K1003: the commit was applied after the read that followed its error.
func TestReadAfterACanceledCommitIsFinal(t *testing.T) {
	for _, path := range listCommitPaths() {
		for _, delay := range []time.Duration{1500 * time.Millisecond, 2300 * time.Millisecond} {
			t.Run(fmt.Sprint(path.name, " delayed by ", delay), func(t *testing.T) {
				t.Parallel()
				txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
					writer, setDelay := newDelayedWriter(f)
					payment := f.Begin(writer)
					path.insert(f, payment)
					ctx, cancel := context.WithCancel(f.T.Context())
					defer cancel()
					_, err := payment.Commit(ctx, func(context.Context, protocol.Timestamp) error {
						setDelay(delay)
						time.AfterFunc(100*time.Millisecond, cancel)
						return nil
					})
					require.ErrorAs(f.T, err, new(*txn.UnknownOutcomeError))
					isVisible := hasRow(f, paymentRow)
					setDelay(0)
					time.Sleep(timeouts.RegionUnavailableTimeout)
					require.Equal(f.T, isVisible, hasRow(f, paymentRow))
				})
			})
		}
	}
}

func TestCanceledMemberIsNotSentAgainAndFailsAlone(t *testing.T) {
	t.Parallel()
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		const memberCount, canceledIndex = 100, 90
		writer, _ := newDelayedWriter(f)
		startTime := time.Now().Add(time.Second)
		var members sync.WaitGroup
		for index := range memberCount {
			member := f.Begin(writer)
			require.NoError(f.T, member.Insert(txntest.EncodeKey(paymentRow+index), f.EncodeRow(1)))
			members.Go(func() {
				ctx, cancel := context.WithCancel(f.T.Context())
				defer cancel()
				time.Sleep(time.Until(startTime))
				_, err := member.Commit(ctx, func(context.Context, protocol.Timestamp) error {
					if index == canceledIndex {
						f.Network.Partition([]string{"writer"}, f.ListNames("store"))
						time.AfterFunc(100*time.Millisecond, cancel)
						time.AfterFunc(1500*time.Millisecond, func() {
							f.Network.Reset("writer") // The first commit is lost.
							f.Network.Heal()
						})
					}
					return nil
				})
				if index == canceledIndex {
					assert.ErrorIs(f.T, err, context.Canceled)
				} else {
					assert.NoError(f.T, err)
				}
			})
		}
		members.Wait()
		time.Sleep(timeouts.OrphanedLockLimit)
		for index := range memberCount {
			require.Equal(f.T, index != canceledIndex, hasRow(f, paymentRow+index), "member %d", index)
		}
	})
}

// K1101: the rollback had only commit.RollbackTimeout, and its failure became an unknown outcome with the text of the check's error.
func TestRefusedCommitWaitsForItsRollback(t *testing.T) {
	t.Parallel()
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		writer, _ := newDelayedWriter(f)
		payment, errRefused, checkCount := f.Begin(writer), errors.New("the table is locked"), 0
		insertPayment(f, payment)
		_, err := payment.Commit(f.T.Context(), func(context.Context, protocol.Timestamp) error {
			if checkCount++; checkCount == 1 {
				time.Sleep(timeouts.CommitCheckValidity + time.Second)
				assert.False(f.T, hasRow(f, paymentRow)) // This raises max_read_ts.
				return nil
			}
			f.Network.Partition([]string{"writer"}, f.ListNames("store"))
			time.AfterFunc(3*time.Second, f.Network.Heal)
			return errRefused
		})
		require.ErrorIs(f.T, err, errRefused)
		require.False(f.T, hasRow(f, paymentRow))
	})
}
