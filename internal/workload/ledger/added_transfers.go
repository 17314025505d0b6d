package ledger

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
)

// addedTransfers is the set of stored transfers that are not part of the loaded dataset. It takes one
// byte for a transfer that a log determines.
type addedTransfers struct {
	logsByID map[int64]storedLog
	// unlogged holds the transfers of the runs whose logs are not available.
	unlogged []transfer
}

type storedLog struct {
	*TransferLog
	isStored []bool
}

func newAddedTransfers(logs []TransferLog) (*addedTransfers, error) {
	added := &addedTransfers{logsByID: map[int64]storedLog{}}
	for i := range logs {
		log := &logs[i]
		if err := log.validate(); err != nil {
			return nil, err
		}
		if _, isKnown := added.logsByID[log.ID]; isKnown {
			return nil, fmt.Errorf("the transfer log %d occurs twice in the reports", log.ID)
		}
		added.logsByID[log.ID] = storedLog{log, make([]bool, log.Count)}
	}
	return added, nil
}

// read adds the stored transfers from firstID through lastID, and checks that those of the logs are stored once and
// unchanged, and have not failed.
func (a *addedTransfers) read(ctx context.Context, conn querier, g *generator, firstID, lastID int64) error {
	// pgx reports the error of Query again when the rows are read.
	rows, _ := conn.Query(ctx, `SELECT transfer_id, merchant_id, created_at, debit_account_id, amount, fee, currency, channel, status,
			coalesce(card_country, ''), risk_score, reference
		FROM transfers WHERE transfer_id BETWEEN $1 AND $2`, firstID, lastID)
	var t transfer
	var createdAt time.Time
	var fee pgtype.Numeric
	var reference string
	_, err := pgx.ForEachRow(rows, []any{
		&t.ID, &t.MerchantID, &createdAt, &t.DebitAccountID, &t.Amount, &fee, &t.Currency, &t.Channel, &t.Status,
		&t.CardCountry, &t.RiskScore, &reference,
	}, func() error {
		feeCell, err := convertValue(fee)
		if err != nil {
			return err
		}
		t.CreatedAt, t.Fee, t.Reference = createdAt.UnixMicro(), feeCell.number, [referenceLength]byte{}
		copy(t.Reference[:], reference)
		return a.add(g, t)
	})
	return err
}

func (a *addedTransfers) add(g *generator, t transfer) error {
	log, isLogged := a.logsByID[t.ID>>logIDShift]
	if !isLogged {
		a.unlogged = append(a.unlogged, t)
		return nil
	}
	index := getTransferIndex(t.ID)
	switch expected := log.generateTransfer(g, index); {
	case index >= log.Count:
		return fmt.Errorf("%w: transfer %d is stored, but was never sent", ErrWrongAnswer, t.ID)
	case log.isStored[index]:
		return fmt.Errorf("%w: transfer %d appears twice", ErrWrongAnswer, t.ID)
	case log.getOutcome(index) == outcomeFailed:
		return fmt.Errorf("%w: transfer %d was reported as failed, but is stored", ErrWrongAnswer, t.ID)
	case t != expected:
		return fmt.Errorf("%w: transfer %d is stored as %+v, expected %+v", ErrWrongAnswer, t.ID, t, expected)
	}
	log.isStored[index] = true
	return nil
}

func (a *addedTransfers) checkCompleteness(g *generator) error {
	for _, log := range a.logsByID {
		for index := range log.Count {
			if !log.isStored[index] && log.getOutcome(index) == outcomeCommitted && log.generateTransfer(g, index).CreatedAt >= g.ExpiryTime {
				return fmt.Errorf("%w: transfer %d was acknowledged, but is not stored", ErrWrongAnswer, log.getTransferID(index))
			}
		}
	}
	return nil
}

// generateAll yields the transfers in no particular order.
func (a *addedTransfers) generateAll(g *generator) iter.Seq[transfer] {
	return func(yield func(transfer) bool) {
		for _, log := range a.logsByID {
			for index := range log.Count {
				if log.isStored[index] && !yield(log.generateTransfer(g, index)) {
					return
				}
			}
		}
		slices.Values(a.unlogged)(yield)
	}
}
