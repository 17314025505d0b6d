package ledger

import (
	"io"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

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

func newTestHistory() *history {
	return &history{generator: newGenerator(testDataset), firstTransferID: 1 << runIDShift, accounts: make([]accountState, testDataset.AccountCount+1)}
}

func TestLiveChecksDetectStaleAnswers(t *testing.T) {
	h := newTestHistory()
	acknowledged := h.startTransfer(testDataset.EndTime.UnixMicro())
	h.recordOutcome(acknowledged, outcomeCommitted)
	p := parameters{AccountID: acknowledged.MerchantID, MerchantID: acknowledged.MerchantID, Since: acknowledged.CreatedAt, MinRiskTier: 1}
	before := h.getAcknowledgedState(p)
	current := &model{generator: h.generator, addedTransfers: []transfer{acknowledged}}
	stale := &model{generator: h.generator}
	before.account.balance = current.evaluateAccountBalance(p)[0][0].number

	checked, err := selectQueries([]string{"lookup", "merchant_hourly_volume", "trial_balance", "largest_risky_transfers", "fees_by_category"})
	require.NoError(t, err)
	for _, q := range checked {
		require.NoError(t, q.checkAnswer(q.evaluate(current, p), p, before))
		require.ErrorIs(t, q.checkAnswer(q.evaluate(stale, p), p, before), ErrWrongAnswer, q.name)
	}
}

func TestCheckOutcomes(t *testing.T) {
	h := newTestHistory()
	committed, failed, unknown := h.startTransfer(1), h.startTransfer(2), h.startTransfer(3)
	h.recordOutcome(committed, outcomeCommitted)
	h.recordOutcome(failed, outcomeFailed)
	changed := committed
	changed.Amount++

	require.NoError(t, h.checkOutcomes([]transfer{committed}))
	require.NoError(t, h.checkOutcomes([]transfer{committed, unknown}))
	require.ErrorContains(t, h.checkOutcomes(nil), "not stored")
	require.ErrorContains(t, h.checkOutcomes([]transfer{committed, failed}), "reported as failed")
	require.ErrorContains(t, h.checkOutcomes([]transfer{committed, committed}), "twice")
	require.ErrorContains(t, h.checkOutcomes([]transfer{changed}), "is stored as")
}
