package ledger

import (
	"context"
	"math/big"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"tessel/internal/workload/client"
)

const (
	sqlStateSerializationFailure = "40001"
	sqlStateCheckViolation       = "23514"
	sqlStateOutcomeUnknown       = "40003"
	maxTransferAttemptCount      = 10

	debitSQL          = "UPDATE accounts SET balance = balance - $1 WHERE account_id = $2"
	creditSQL         = "UPDATE accounts SET balance = balance + $1 WHERE account_id = $2"
	insertTransferSQL = "INSERT INTO transfers VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13)"
	insertEntriesSQL  = "INSERT INTO entries VALUES ($1, $2, $3, 0 - $4::bigint, $5), ($6, $2, $3, $4, $5)"
)

// commitTransfer calls send, and again after each serialization failure.
func commitTransfer(ctx context.Context, conn *pgx.Conn, t transfer, send func(context.Context, *pgx.Conn, transfer) error) (retryCount int, err error) {
	for {
		err := send(ctx, conn, t)
		if err == nil {
			return retryCount, nil
		}
		if _, rollbackErr := conn.Exec(ctx, "ROLLBACK"); rollbackErr != nil ||
			client.GetSQLState(err) != sqlStateSerializationFailure || retryCount+1 == maxTransferAttemptCount {
			return retryCount, err
		}
		retryCount++
	}
}

func newTransferPipeline() *client.Pipeline {
	return client.NewPipeline("BEGIN", debitSQL, creditSQL, insertTransferSQL, insertEntriesSQL, "COMMIT")
}

// sendPipeline sends the transaction of t as one pipeline.
func (r *runner) sendPipeline(ctx context.Context, conn *pgx.Conn, t transfer) error {
	return r.transferPipeline.Send(ctx, conn.PgConn(), nil, []any{t.Amount, t.DebitAccountID}, []any{t.Amount, t.MerchantID}, t.listTransferArguments(), t.listEntryArguments(), nil)
}

func (t *transfer) listTransferArguments() []any {
	fee := pgtype.Numeric{Int: big.NewInt(t.Fee), Exp: -numericScale, Valid: true}
	cardCountry := pgtype.Text{String: t.CardCountry, Valid: t.CardCountry != ""}
	return []any{
		t.MerchantID, time.UnixMicro(t.CreatedAt), t.ID, t.DebitAccountID, t.MerchantID, t.Amount, fee,
		t.Currency, t.Channel, t.Status, cardCountry, t.RiskScore, string(t.Reference[:]),
	}
}

func (t *transfer) listEntryArguments() []any {
	return []any{t.DebitAccountID, time.UnixMicro(t.CreatedAt), t.ID, t.Amount, t.Currency, t.MerchantID}
}

// classifyOutcome returns what the result of commitTransfer says about the transaction.
func classifyOutcome(err error) outcome {
	switch state := client.GetSQLState(err); {
	case err == nil:
		return outcomeCommitted
	case pgconn.SafeToRetry(err):
		return outcomeFailed
	// Class 57P reports a server that is shutting down, possibly after the commit.
	case state == "" || state == sqlStateOutcomeUnknown || strings.HasPrefix(state, "57P"):
		return outcomeUnknown
	default:
		return outcomeFailed
	}
}
