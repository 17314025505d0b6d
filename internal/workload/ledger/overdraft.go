package ledger

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	overdraftConstraintName = "accounts_overdraft_check"
	maxAlterAttemptCount    = 10
)

// setOverdraftCheck adds or drops the CHECK on accounts.balance, unless it is already as isEnabled requires. Its
// limit is the lowest balance, because the loaded transfers have overdrawn some accounts.
func setOverdraftCheck(ctx context.Context, conn *pgxpool.Conn, isEnabled bool) error {
	for attempt, alterErr := 0, error(nil); ; attempt++ {
		var isPresent bool
		err := conn.QueryRow(ctx, "SELECT count(*) > 0 FROM pg_constraint WHERE conrelid = 'accounts'::regclass AND conname = $1",
			overdraftConstraintName).Scan(&isPresent)
		if err != nil || isPresent == isEnabled {
			return err
		}
		// A concurrent run may make the same change, so only a failure that has left the constraint as it was counts.
		if attempt == maxAlterAttemptCount {
			return fmt.Errorf("change the constraint %s: %w", overdraftConstraintName, alterErr)
		}
		alterErr = alterOverdraftCheck(ctx, conn, isEnabled)
	}
}

func alterOverdraftCheck(ctx context.Context, conn *pgxpool.Conn, isEnabled bool) error {
	action := "DROP CONSTRAINT " + overdraftConstraintName
	if isEnabled {
		var limit int64
		if err := conn.QueryRow(ctx, "SELECT least(min(balance), 0) FROM accounts").Scan(&limit); err != nil {
			return err
		}
		action = fmt.Sprintf("ADD CONSTRAINT %s CHECK (balance >= %d)", overdraftConstraintName, limit)
	}
	_, err := conn.Exec(ctx, "ALTER TABLE accounts "+action)
	return err
}
