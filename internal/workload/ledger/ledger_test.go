package ledger

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/pgtest"
)

var testDataset = Dataset{Seed: 7, MerchantCount: 50, AccountCount: 1003, TransferCount: 20_000, EndTime: time.Now().Truncate(time.Second)}

// TestModelAgreesWithPostgreSQL also shows that the checks detect a damaged ledger.
func TestModelAgreesWithPostgreSQL(t *testing.T) {
	urls := []string{pgtest.Start(t).URL}
	conn, err := pgx.Connect(t.Context(), urls[0])
	require.NoError(t, err)
	defer func() { require.NoError(t, conn.Close(t.Context())) }()

	for _, damage := range []string{
		"",
		"UPDATE accounts SET balance = balance + 1 WHERE account_id = 900",
		"DELETE FROM entries WHERE transfer_id = 20000 AND amount < 0",
		"UPDATE transfers SET fee = fee + 0.0001 WHERE transfer_id > 19000",
	} {
		_, err := Load(t.Context(), LoadOptions{URLs: urls, Dataset: testDataset, ConnectionCount: 2, DropsExisting: true, Progress: io.Discard})
		require.NoError(t, err)
		_, err = conn.Exec(t.Context(), damage)
		require.NoError(t, err)
		report, err := Run(t.Context(), RunOptions{URLs: urls, Duration: time.Second, WriteRate: 100, QueryRate: 100, Progress: io.Discard})
		if damage != "" {
			require.ErrorIs(t, err, ErrWrongAnswer, damage)
			continue
		}
		require.NoError(t, err)
		require.Empty(t, report.Errors)
		require.Positive(t, report.Transfers.Count)
		require.Equal(t, verifiedAnswerCount*len(queries), report.VerifiedAnswerCount)
	}
}

func TestExactCheckFindsADamagedPayment(t *testing.T) {
	urls := []string{pgtest.Start(t).URL}
	conn, err := pgx.Connect(t.Context(), urls[0])
	require.NoError(t, err)
	defer func() { require.NoError(t, conn.Close(t.Context())) }()
	_, err = Load(t.Context(), LoadOptions{URLs: urls, Dataset: testDataset, ConnectionCount: 2, Progress: io.Discard})
	require.NoError(t, err)

	for _, damage := range []string{"DELETE FROM payments", "UPDATE payments SET amount = amount + 1"} {
		report, err := Run(t.Context(), RunOptions{URLs: urls, Duration: time.Second, WriteRate: 200, WriteConnectionCount: 8, SendsPayments: true, Progress: io.Discard})
		require.NoError(t, err)
		require.Empty(t, report.Errors)
		require.Positive(t, report.Transfers.Count)
		_, err = conn.Exec(t.Context(), damage+" WHERE transfer_id = $1", report.TransferLogs[0].getTransferID(0))
		require.NoError(t, err)
		require.ErrorIs(t, Verify(t.Context(), urls, report, 1), ErrWrongAnswer, damage)
	}
}

func TestOverdraftCheckDeclinesTransfers(t *testing.T) {
	server := pgtest.Start(t)
	urls, dataset := []string{server.URL}, Dataset{Seed: 7, MerchantCount: 1, AccountCount: 5, TransferCount: 5000, EndTime: testDataset.EndTime}
	_, err := Load(t.Context(), LoadOptions{URLs: urls, Dataset: dataset, ConnectionCount: 2, Progress: io.Discard})
	require.NoError(t, err)
	// The only customer in the merchant's currency has the lowest balance.
	options := RunOptions{URLs: urls, Duration: 300 * time.Millisecond, WriteRate: 100, WriteConnectionCount: 4, ChecksOverdrafts: true, Progress: io.Discard}
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Zero(t, report.Transfers.Count)
	require.Len(t, report.Errors, 1)
	require.Equal(t, "23514", report.Errors[0].SQLState)

	options.ChecksOverdrafts = false
	report, err = Run(t.Context(), options)
	require.NoError(t, err)
	require.Empty(t, report.Errors)
	require.Positive(t, report.Transfers.Count)
}

func TestConcurrentRunsWithRetention(t *testing.T) {
	urls := []string{pgtest.Start(t).URL}
	_, err := Load(t.Context(), LoadOptions{URLs: urls, Dataset: testDataset, ConnectionCount: 2, Progress: io.Discard})
	require.NoError(t, err)
	runs := []RunOptions{{WriteRate: 50}, {WriteRate: 50, DeleteRate: 3000}, {QueryRate: 200, QueryNames: []string{"lookup", "trial_balance", "heavy"}}}
	reports := make([]Report, len(runs))
	var group errgroup.Group
	for i, options := range runs {
		options.URLs, options.Duration, options.Seed, options.SkipsVerification, options.Progress = urls, 3*time.Second, int64(i), true, io.Discard
		options.WriteConnectionCount, options.QueryConnectionCount = 4, 4
		group.Go(func() error {
			report, err := Run(t.Context(), options)
			if err == nil {
				reports[i] = *report
			}
			return err
		})
	}
	require.NoError(t, group.Wait())

	merged, err := MergeReports(reports)
	require.NoError(t, err)
	require.NoError(t, Verify(t.Context(), urls, merged, 1))
	require.Empty(t, merged.Errors)
	require.Positive(t, merged.DeletedTransferCount)
	require.Equal(t, reports[0].Transfers.Count+reports[1].Transfers.Count, merged.Transfers.Count)
	require.Equal(t, max(reports[0].Transfers.Max, reports[1].Transfers.Max), merged.Transfers.Max)
	require.Equal(t, reports[2].AllQueries, merged.AllQueries)
	var operationCount int64
	for _, interval := range merged.TimeSeries {
		for _, class := range interval.Classes {
			operationCount += class.Count
		}
	}
	require.Equal(t, merged.Transfers.Count+merged.AllQueries.Count, operationCount)

	require.NoError(t, Verify(t.Context(), urls, &reports[0], 2), "the transfers of runs without a report are read from the ledger")
	require.NoError(t, VerifyTransfers(t.Context(), urls, &reports[1]))
	merged.TransferLogs[0].Count++
	require.ErrorContains(t, VerifyTransfers(t.Context(), urls, merged), "acknowledged, but is not stored")
	require.ErrorContains(t, Verify(t.Context(), urls, merged, 1), "acknowledged, but is not stored")
	merged, err = MergeReports([]Report{reports[0], reports[0]})
	require.NoError(t, err)
	require.ErrorContains(t, Verify(t.Context(), urls, merged, 1), "occurs twice")
}

func TestLiveChecksDetectStaleAnswers(t *testing.T) {
	g, h := newGenerator(testDataset), newHistory(testDataset)
	acknowledged := newTransferSource(g, 1, 0, 1).startTransfer()
	h.recordCommit(acknowledged)
	p := parameters{AccountID: acknowledged.MerchantID, MerchantID: acknowledged.MerchantID, Since: acknowledged.CreatedAt, MinRiskTier: 1}
	before := h.getAcknowledgedState(p)
	current := &model{generator: g, added: &addedTransfers{unlogged: []transfer{acknowledged}}}
	stale := &model{generator: g, added: &addedTransfers{}}
	before.account.balance = current.evaluateAccountBalance(p)[0][0].number

	checked, err := selectQueries([]string{"lookup", "merchant_hourly_volume", "trial_balance", "largest_risky_transfers", "fees_by_category"})
	require.NoError(t, err)
	for _, q := range checked {
		require.NoError(t, q.checkAnswer(q.evaluate(current, p), p, before))
		require.ErrorIs(t, q.checkAnswer(q.evaluate(stale, p), p, before), ErrWrongAnswer, q.name)
	}
}

func TestStoredTransfersAreCheckedAgainstTheirLog(t *testing.T) {
	g := newGenerator(testDataset)
	source := newTransferSource(g, 1, 0, 1)
	committed, failed, unknown := source.startTransfer(), source.startTransfer(), source.startTransfer()
	source.recordOutcome(failed, outcomeFailed)
	source.recordOutcome(unknown, outcomeUnknown)
	changed, unsent := committed, committed
	changed.Amount++
	unsent.ID += 3
	check := func(stored ...transfer) error {
		added, err := newAddedTransfers([]TransferLog{source.finishLog()})
		for _, row := range stored {
			err = errors.Join(err, added.add(g, row))
		}
		return errors.Join(err, added.checkCompleteness(g))
	}

	require.NoError(t, check(committed))
	require.NoError(t, check(committed, unknown))
	require.ErrorContains(t, check(), "not stored")
	require.ErrorContains(t, check(committed, failed), "reported as failed")
	require.ErrorContains(t, check(committed, committed), "twice")
	require.ErrorContains(t, check(changed), "is stored as")
	require.ErrorContains(t, check(committed, unsent), "never sent")
}
