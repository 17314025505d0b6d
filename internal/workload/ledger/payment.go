package ledger

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// A payment is a transfer as an application sends it: one statement at a time, with a row in the table payments,
// whose idempotency key makes a repeated request harmless, and with a check of the payer's locked balance.

const (
	// minPayerBalance is far below all loaded balances, so that the model need not predict which payments are declined.
	minPayerBalance = -1_000_000_000_000_000
	// repeatedPaymentInterval is the number of payments for each that is sent again after its commit.
	repeatedPaymentInterval = 100
	maxPaymentRegionCount   = 4096

	paymentSchemaSQL = `CREATE TABLE payments (
			payment_id uuid PRIMARY KEY, idempotency_key text NOT NULL UNIQUE, transfer_id bigint NOT NULL,
			debit_account_id bigint NOT NULL, amount bigint NOT NULL, created_at timestamptz NOT NULL);
		CREATE INDEX ON payments (debit_account_id, created_at)`
)

// payment is a row of payments.
type payment struct {
	id                                 [16]byte
	idempotencyKey                     string
	transferID, debitAccountID, amount int64
	createdAt                          int64
}

// newPayment returns the row of the request for t with requestIndex. All its requests have one idempotency key.
func newPayment(t transfer, requestIndex int) payment {
	id, key := sha256.Sum256(fmt.Appendf(nil, "%d/%d", t.ID, requestIndex)), sha256.Sum256(fmt.Append(nil, t.ID))
	return payment{[16]byte(id[:]), hex.EncodeToString(key[:16]), t.ID, t.DebitAccountID, t.Amount, t.CreatedAt}
}

// createPaymentTable does nothing if the table exists. Its indexes spread over the stores under load.
func createPaymentTable(ctx context.Context, conn *pgxpool.Conn, isTessel bool) error {
	if _, createErr := conn.Exec(ctx, paymentSchemaSQL); createErr != nil {
		if _, err := conn.Exec(ctx, "SELECT FROM payments LIMIT 0"); err != nil {
			return fmt.Errorf("create the table payments: %w", createErr)
		}
		return nil
	} else if !isTessel {
		return nil
	}
	var regionCount int
	err := conn.QueryRow(ctx, "SELECT least(greatest(count(*), $1), $2) FROM tessel.nodes WHERE role = 'store'", maxScatteredRegionCount, maxPaymentRegionCount).Scan(&regionCount)
	if err == nil {
		_, err = conn.Exec(ctx, "CALL tessel.presplit('payments', $1, '00000000-0000-0000-0000-000000000000', 'ffffffff-ffff-ffff-ffff-ffffffffffff')", regionCount)
	}
	return err
}

// sendPayment sends the first request for t. Its key must be unused, because each earlier attempt has failed.
func sendPayment(ctx context.Context, conn *pgx.Conn, t transfer) error {
	isNew, err := beginPayment(ctx, conn, newPayment(t, 0))
	if err != nil {
		return err
	} else if !isNew {
		return fmt.Errorf("%w: the new idempotency key of transfer %d was reported as used", ErrWrongAnswer, t.ID)
	}
	var balance int64
	if err := conn.QueryRow(ctx, "SELECT balance FROM accounts WHERE account_id = $1 FOR UPDATE", t.DebitAccountID).Scan(&balance); err != nil {
		return err
	} else if balance-t.Amount < minPayerBalance {
		return &pgconn.PgError{Code: sqlStateCheckViolation, Message: fmt.Sprintf("account %d has the balance %d, too little for %d", t.DebitAccountID, balance, t.Amount)}
	}
	// The debit writes the value that was read, so the exact check finds any update that the lock has failed to exclude.
	statements := []pgx.QueuedQuery{
		{SQL: "UPDATE accounts SET balance = $1 WHERE account_id = $2", Arguments: []any{balance - t.Amount, t.DebitAccountID}},
		{SQL: insertTransferSQL, Arguments: t.listTransferArguments()}, {SQL: insertEntriesSQL, Arguments: t.listEntryArguments()},
		{SQL: creditSQL, Arguments: []any{t.Amount, t.MerchantID}}, {SQL: "COMMIT"},
	}
	for _, statement := range statements {
		if _, err := conn.Exec(ctx, statement.SQL, statement.Arguments...); err != nil {
			return err
		}
	}
	return nil
}

// beginPayment starts a transaction, and reports whether it has won the idempotency key of p.
func beginPayment(ctx context.Context, conn *pgx.Conn, p payment) (isNew bool, err error) {
	if _, err := conn.Exec(ctx, "BEGIN"); err != nil {
		return false, err
	}
	tag, err := conn.Exec(ctx, "INSERT INTO payments VALUES ($1, $2, $3, $4, $5, $6) ON CONFLICT (idempotency_key) DO NOTHING",
		p.id, p.idempotencyKey, p.transferID, p.debitAccountID, p.amount, time.UnixMicro(p.createdAt))
	return tag.RowsAffected() == 1, err
}

// repeatPayment sends a second request for t, which has committed, and fails if that wins the idempotency key.
func repeatPayment(ctx context.Context, conn *pgx.Conn, t transfer) error {
	isNew, err := beginPayment(ctx, conn, newPayment(t, 1))
	if _, rollbackErr := conn.Exec(ctx, "ROLLBACK"); isNew {
		return fmt.Errorf("%w: a second request has won the idempotency key of transfer %d", ErrWrongAnswer, t.ID)
	} else if err == nil {
		return rollbackErr
	}
	return err
}

// checkPayments fails unless payments has one unchanged row for each stored transfer of a log with HasPayments, and no other for that log.
func (a *addedTransfers) checkPayments(ctx context.Context, conn querier, g *generator) error {
	missingCounts := map[int64]int{}
	for id, log := range a.logsByID {
		for index := 0; log.HasPayments && index < len(log.isStored); index++ {
			if log.isStored[index] {
				missingCounts[id]++
			}
		}
	}
	if len(missingCounts) == 0 {
		return nil
	}
	// pgx reports the error of Query again when the rows are read.
	rows, _ := conn.Query(ctx, "SELECT payment_id, idempotency_key, transfer_id, debit_account_id, amount, created_at FROM payments")
	var p payment
	var createdAt time.Time
	_, err := pgx.ForEachRow(rows, []any{&p.id, &p.idempotencyKey, &p.transferID, &p.debitAccountID, &p.amount, &createdAt}, func() error {
		log, isLogged := a.logsByID[p.transferID>>logIDShift]
		if !isLogged {
			return nil
		}
		index := getTransferIndex(p.transferID)
		t := log.generateTransfer(g, index)
		if p.createdAt = createdAt.UnixMicro(); index >= log.Count || p != newPayment(t, 0) || log.getOutcome(index) == outcomeFailed {
			return fmt.Errorf("%w: the payment %+v is not that of a transfer that may have committed", ErrWrongAnswer, p)
		} else if !log.isStored[index] {
			return fmt.Errorf("%w: the payment of transfer %d is stored without it", ErrWrongAnswer, p.transferID)
		}
		missingCounts[log.ID]--
		return nil
	})
	for id, count := range missingCounts {
		if err == nil && count != 0 {
			return fmt.Errorf("%w: the transfer log %d has %d more stored transfers than payments", ErrWrongAnswer, id, count)
		}
	}
	return err
}
