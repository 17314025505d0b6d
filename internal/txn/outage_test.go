package txn_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
	"tessel/internal/txn"
	"tessel/internal/txn/txntest"
)

// beginPayment inserts row lostRow+offset, which becomes the primary key, and changes availableRow.
func beginPayment(f *txntest.Fixture, plan outagePlan, offset int, isWriteOnly bool) *txn.Transaction {
	payment := f.Begin(f.Transactions)
	require.NoError(f.T, payment.Insert(txntest.EncodeKey(plan.lostRow+offset), f.EncodeRow(5)))
	if isWriteOnly {
		require.NoError(f.T, payment.Increment(txntest.EncodeKey(plan.availableRow), f.EncodeDeltas(5)))
	} else {
		require.NoError(f.T, payment.Put(txntest.EncodeKey(plan.availableRow), f.EncodeRow(6)))
	}
	return payment
}

func assertRowIsRead(f *txntest.Fixture, row int, expectedCounter int64, timeout time.Duration, hasRelay bool) {
	ctx, cancel := context.WithTimeout(f.T.Context(), timeout)
	defer cancel()
	reader := f.Begin(f.Transactions)
	defer reader.Close()
	if hasRelay {
		relay := reader.NewOutcomeRelay(ctx)
		defer relay.Close()
		ctx = relay.Offer(ctx)
	}
	if value, err := reader.Get(ctx, txntest.EncodeKey(row)); assert.NoError(f.T, err) {
		assert.Equal(f.T, expectedCounter, f.DecodeRow(value))
	}
}

func TestWriterOfUnavailableRegionDoesNotBlockReadsOfOthers(t *testing.T) {
	for name, isWriteOnly := range map[string]bool{"write-only": true, "on a snapshot": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			txntest.Run(t, testcluster.Options{StoreCount: outageStoreCount}, func(f *txntest.Fixture) {
				plan := planOutage(f, true)
				f.Commit(f.BeginPut(f.Transactions, 1, plan.availableRow))
				for _, name := range plan.storeNames {
					f.Isolate(name)
				}
				var writers sync.WaitGroup
				defer writers.Wait()
				// The first payment discovers the outage, and holds its lock until then.
				for offset, timeout := range []time.Duration{4 * time.Second, 100 * time.Millisecond, 100 * time.Millisecond} {
					payment := beginPayment(f, plan, offset, isWriteOnly)
					writers.Go(func() { assertCommitIsUnavailable(f, plan, payment) })
					time.Sleep(100 * time.Millisecond)
					for _, hasRelay := range []bool{false, true} {
						writers.Go(func() { assertRowIsRead(f, plan.availableRow, 1, timeout, hasRelay) })
					}
					time.Sleep(8 * time.Second)
				}
			})
		})
	}
}

func assertCommitIsUnavailable(f *txntest.Fixture, plan outagePlan, transaction *txn.Transaction) {
	start := time.Now()
	_, err := transaction.Commit(f.T.Context(), nil)
	if unavailable, isUnavailable := errors.AsType[*routing.UnavailableError](err); assert.True(f.T, isUnavailable, err) {
		assert.True(f.T, unavailable.Span.ContainsKey(txntest.EncodeKey(plan.lostRow)), err)
	}
	assert.WithinRange(f.T, time.Now(), start.Add(timeouts.RegionUnavailableTimeout), start.Add(timeouts.RegionUnavailableTimeout+3*time.Second))
}

func TestCommitsOnUnavailableRegionFailInTime(t *testing.T) {
	t.Parallel()
	txntest.Run(t, testcluster.Options{StoreCount: outageStoreCount}, func(f *txntest.Fixture) {
		plan := planOutage(f, true)
		f.Commit(f.BeginPut(f.Transactions, 1, plan.availableRow))
		for _, name := range plan.storeNames {
			f.Crash(name)
		}
		var writers sync.WaitGroup
		defer writers.Wait()
		for offset := range 40 {
			payment := beginPayment(f, plan, offset, true)
			writers.Go(func() { assertCommitIsUnavailable(f, plan, payment) })
			time.Sleep(50 * time.Millisecond)
		}
	})
}

func TestCommitsThatWaitedForRegionApplyOnce(t *testing.T) {
	t.Parallel()
	txntest.Run(t, testcluster.Options{StoreCount: outageStoreCount}, func(f *txntest.Fixture) {
		const paymentCount = 40
		plan := planOutage(f, false)
		f.Commit(f.BeginPut(f.Transactions, 0, plan.availableRow))
		for _, name := range plan.storeNames {
			f.Isolate(name)
		}
		var writers sync.WaitGroup
		for offset := range paymentCount {
			payment := beginPayment(f, plan, offset, true)
			writers.Go(func() {
				_, err := payment.Commit(f.T.Context(), nil)
				assert.NoError(f.T, err)
			})
			time.Sleep(100 * time.Millisecond)
		}
		f.Network.Heal()
		writers.Wait()
		assertRowIsRead(f, plan.availableRow, 5*paymentCount, time.Minute, false)
	})
}

func TestBatchMembersOnAvailableRegionsKnowTheirOutcome(t *testing.T) {
	if knownbug.AllowFailure(t, "K139", "the outcome of the commit is unknown") {
		return
	}
	txntest.Run(t, testcluster.Options{StoreCount: outageStoreCount}, func(f *txntest.Fixture) {
		plan := planOutage(f, true)
		var writers sync.WaitGroup
		defer writers.Wait()
		loseMajority := func() {
			for _, name := range plan.storeNames {
				f.Isolate(name)
			}
		}
		for offset := range 300 {
			// The primary key is in the region with the fewest rows of the first batch.
			if offset%3 != 0 {
				writers.Go(func() { assert.NoError(f.T, insertRow(f, txntest.EncodeKey(plan.availableRow+offset))) })
				continue
			}
			writers.Go(func() {
				member := f.Begin(f.Transactions)
				assert.NoError(f.T, member.Insert(txntest.EncodeKey(plan.lostRow+offset), f.EncodeRow(1)))
				// The result depends on whether the member commits before the fault.
				_, _ = member.Commit(f.T.Context(), func(context.Context, protocol.Timestamp) error {
					if offset == 150 {
						loseMajority()
					}
					return nil
				})
			})
		}
	})
}

// K35: the decisions that were queued behind those in flight waited for timeouts.BatchPrewriteTimeout.
func TestQueuedDecisionsLeaveARangeWithoutMajority(t *testing.T) {
	t.Parallel()
	txntest.Run(t, testcluster.Options{StoreCount: outageStoreCount}, func(f *txntest.Fixture) {
		const writerCount, interval, checkTime = 1200, time.Millisecond, 50 * time.Millisecond
		plan := planOutage(f, true)
		f.IsPlacementPaused.Store(true)
		var writers sync.WaitGroup
		defer writers.Wait()
		// The first batches have only rows of the lost region, which so gets the outcomes.
		for offset := range 100 {
			writers.Go(func() { assert.NoError(f.T, insertRow(f, txntest.EncodeKey(plan.lostRow+offset))) })
		}
		writers.Wait()
		for offset := range writerCount {
			if time.Sleep(interval); offset == writerCount/4 {
				for _, name := range plan.storeNames {
					f.Isolate(name)
				}
			}
			writers.Go(func() {
				member, startTime := f.Begin(f.Transactions), time.Now()
				assert.NoError(f.T, member.Insert(txntest.EncodeKey(plan.availableRow+offset), f.EncodeRow(1)))
				// During the check, many batches have their primary lock and have yet to send their decision.
				_, err := member.Commit(f.T.Context(), func(context.Context, protocol.Timestamp) error {
					time.Sleep(checkTime - time.Since(startTime))
					return nil
				})
				if _, isUnknown := errors.AsType[*txn.UnknownOutcomeError](err); !isUnknown && assert.NoError(f.T, err) { // That is K139.
					assert.Less(f.T, time.Since(startTime), time.Second)
				}
			})
		}
	})
}

func TestCanceledCommitDoesNotBlockReadsOfAvailableRegions(t *testing.T) {
	t.Parallel()
	txntest.Run(t, testcluster.Options{StoreCount: outageStoreCount}, func(f *txntest.Fixture) {
		plan := planOutage(f, true)
		f.Commit(f.BeginPut(f.Transactions, 1, plan.availableRow))
		payment := beginPayment(f, plan, 0, false)
		for _, name := range plan.storeNames {
			f.Crash(name)
		}
		ctx, cancel := context.WithCancel(f.T.Context())
		defer time.AfterFunc(2*time.Second, cancel).Stop()
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() {
			_, err := payment.Commit(ctx, nil)
			assert.ErrorIs(f.T, err, context.Canceled)
		})
		time.Sleep(100 * time.Millisecond)
		// The timeout covers the documented 2.5 s and the delay until the reader checks the lock again.
		assertRowIsRead(f, plan.availableRow, 1, 2800*time.Millisecond, false)
	})
}

// K442: the outage used up timeouts.ConflictRetryTimeout, so the first lock that the commit then met failed it.
func TestCommitThatOutlastsAnOutageWaitsForALock(t *testing.T) {
	t.Parallel()
	txntest.Run(t, testcluster.Options{StoreCount: outageStoreCount}, func(f *txntest.Fixture) {
		plan := planOutage(f, true)
		abandoned := f.BeginPut(f.Transactions, -1, plan.lostRow)
		abandoned.CommitFault.Abandonment = txn.AbandonBeforePrimary
		_, err := abandoned.Commit(f.T.Context(), nil)
		require.ErrorIs(f.T, err, txn.ErrAbandoned)
		for _, name := range plan.storeNames {
			f.Crash(name)
		}
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() {
			payment := f.Begin(f.Transactions)
			assert.NoError(f.T, payment.Insert(txntest.EncodeKey(plan.lostRow), f.EncodeRow(5)))
			_, err := payment.Commit(f.T.Context(), nil)
			assert.NoError(f.T, err)
		})
		time.Sleep(timeouts.ConflictRetryTimeout + time.Second)
		for _, name := range plan.storeNames {
			f.Restart(name)
		}
	})
}

// K1286: only the outage that a batch met was excused.
func TestOutageDoesNotUseUpTheRetriesOfConflicts(t *testing.T) {
	for name, isAlone := range map[string]bool{"before a lone commit": true, "during the wait for a lock": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			txntest.Run(t, testcluster.Options{StoreCount: outageStoreCount}, func(f *txntest.Fixture) {
				plan := planOutage(f, true)
				f.IsPlacementPaused.Store(true)
				f.Commit(f.BeginPut(f.Transactions, 0, plan.lostRow))
				other := f.NewClient("other")
				first, second := f.BeginPut(other.Transactions, 1, plan.lostRow), f.BeginPut(other.Transactions, 1, plan.lostRow+1)
				holders := []*txntest.PausedCommit{f.StartCommit(first).WaitUntilPaused(), f.StartCommit(second).WaitUntilPaused()}
				var writer sync.WaitGroup
				defer writer.Wait()
				payment := f.Begin(f.Transactions)
				payment.HasLowestKeyAsPrimary = isAlone
				require.NoError(f.T, payment.Increment(txntest.EncodeKey(plan.lostRow), f.EncodeDeltas(5)))
				require.NoError(f.T, payment.Insert(txntest.EncodeKey(plan.lostRow+1), f.EncodeRow(5)))
				if !isAlone {
					startCommits(f, &writer, []*txn.Transaction{payment})
					time.Sleep(100 * time.Millisecond)
				}
				for _, name := range plan.storeNames {
					f.Crash(name)
				}
				if isAlone {
					startCommits(f, &writer, []*txn.Transaction{payment})
				}
				time.Sleep(timeouts.ConflictRetryTimeout + time.Second)
				for _, name := range plan.storeNames {
					f.Restart(name)
				}
				for _, holder := range holders {
					time.Sleep(2 * time.Second)
					_, err := holder.Resume(context.Canceled)
					require.ErrorIs(f.T, err, context.Canceled)
				}
			})
		})
	}
}

// K139, when the two stores fail one after the other.
func TestOutcomesLeaveARegionThatLacksAVoter(t *testing.T) {
	t.Parallel()
	txntest.Run(t, testcluster.Options{StoreCount: outageStoreCount}, func(f *txntest.Fixture) {
		const burstSize, burstInterval = 40, 100 * time.Millisecond
		plan := planOutage(f, true)
		f.IsPlacementPaused.Store(true)
		isFirstStore := func(id protocol.NodeID) bool { return f.GetStoreName(id) == plan.storeNames[0] }
		if slices.ContainsFunc(f.FindRegion(txntest.EncodeKey(plan.availableRow)).Voters, isFirstStore) {
			slices.Reverse(plan.storeNames)
		}
		offset := 0
		insertBurst := func(firstRow int, check txn.BeforeCommit) {
			var writers sync.WaitGroup
			defer writers.Wait()
			for range burstSize {
				offset++
				member := f.Begin(f.Transactions)
				require.NoError(f.T, member.Insert(txntest.EncodeKey(firstRow+offset), f.EncodeRow(1)))
				writers.Go(func() {
					time.Sleep(burstInterval - time.Duration(time.Now().UnixNano())%burstInterval)
					_, err := member.Commit(f.T.Context(), check)
					assert.NoError(f.T, err)
				})
			}
		}
		insertBurst(plan.lostRow, nil) // That region gets the outcomes.
		f.Crash(plan.storeNames[0])
		time.Sleep(5 * time.Second)
		insertBurst(plan.availableRow, nil)
		var checkCount atomic.Int64
		insertBurst(plan.availableRow, func(context.Context, protocol.Timestamp) error {
			if checkCount.Add(1) == burstSize/2 {
				f.Isolate(plan.storeNames[1])
			}
			return nil
		})
	})
}
