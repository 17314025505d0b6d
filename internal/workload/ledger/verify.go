package ledger

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// verifiedAnswerCount is the number of parameter sets with which each query is compared with the model.
const verifiedAnswerCount = 2

// verifyExactly checks, in one snapshot, the outcome of every transfer of this run and the exact answers
// of all queries. It returns the number of answers that it compared with the model.
func verifyExactly(ctx context.Context, conn *pgx.Conn, h *history, g *generator) (answerCount int, err error) {
	options := pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly}
	err = pgx.BeginTxFunc(ctx, conn, options, func(tx pgx.Tx) error {
		added, err := readAddedTransfers(ctx, tx, g.Dataset)
		if err != nil {
			return err
		}
		if err := h.checkOutcomes(added); err != nil {
			return fmt.Errorf("%w: %w", ErrWrongAnswer, err)
		}
		m := &model{generator: g, addedTransfers: added}
		var comparisons errgroup.Group
		comparisons.SetLimit(runtime.GOMAXPROCS(0))
		for _, q := range slices.Repeat(queries, verifiedAnswerCount) {
			p := g.drawParameters()
			actual, err := fetchRows(ctx, tx, q.sql, q.getArguments(p)...)
			if err != nil {
				return errors.Join(fmt.Errorf("%s: %w", q.name, err), comparisons.Wait())
			}
			answerCount++
			comparisons.Go(func() error {
				expected := slices.SortedFunc(slices.Values(q.evaluate(m, p)), q.order.compare)
				if err := compareResults(expected, actual); err != nil {
					return q.describeWrongAnswer(p, err)
				}
				return nil
			})
		}
		return comparisons.Wait()
	})
	return answerCount, err
}

// readAddedTransfers returns the transfers that are not part of the loaded dataset.
func readAddedTransfers(ctx context.Context, tx pgx.Tx, dataset Dataset) (added []transfer, err error) {
	err = forEachRow(ctx, tx, func(r row) {
		t := transfer{
			ID: r[0].number, MerchantID: r[1].number, CreatedAt: r[2].number, DebitAccountID: r[3].number,
			Amount: r[4].number, Fee: r[5].number, Currency: r[6].text, Channel: r[7].text, Status: r[8].text,
			CardCountry: r[9].text, RiskScore: r[10].number,
		}
		copy(t.Reference[:], r[11].text)
		added = append(added, t)
	}, `SELECT transfer_id, merchant_id, created_at, debit_account_id, amount, fee, currency, channel, status,
			card_country, risk_score, reference
		FROM transfers WHERE transfer_id > $1`, dataset.TransferCount)
	return added, err
}

// checkOutcomes checks that stored holds every acknowledged transfer of this run once and unchanged, and no failed one.
func (h *history) checkOutcomes(stored []transfer) error {
	isStored := make([]bool, len(h.attempts))
	for _, t := range stored {
		index := t.ID - h.firstTransferID
		if index < 0 || index >= int64(len(h.attempts)) {
			continue // The transfer belongs to another run.
		}
		switch expected := h.generateTransfer(index, h.attempts[index].createdAt); {
		case isStored[index]:
			return fmt.Errorf("transfer %d appears twice", t.ID)
		case h.attempts[index].outcome == outcomeFailed:
			return fmt.Errorf("transfer %d was reported as failed, but is stored", t.ID)
		case t != expected:
			return fmt.Errorf("transfer %d is stored as %+v, expected %+v", t.ID, t, expected)
		}
		isStored[index] = true
	}
	for index, attempt := range h.attempts {
		if attempt.outcome == outcomeCommitted && !isStored[index] {
			return fmt.Errorf("transfer %d was acknowledged, but is not stored", h.firstTransferID+int64(index))
		}
	}
	return nil
}
