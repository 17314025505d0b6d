package txn

import (
	"context"
	"errors"
)

// maxRunCount bounds the attempts of RunTransaction.
const maxRunCount = 200

// RunTransaction commits what body writes, and runs it again after a conflict.
func (c *Client) RunTransaction(ctx context.Context, body func(*Transaction) error) error {
	transaction, err := c.Begin(ctx)
	for attempt := 1; err == nil; attempt++ {
		if err = body(transaction); err == nil {
			_, err = transaction.Commit(ctx, nil)
		}
		transaction.Close()
		conflict, isConflict := errors.AsType[*ConflictError](err)
		if !isConflict || attempt == maxRunCount {
			break
		}
		transaction, err = c.BeginRerun(ctx, conflict)
	}
	return err
}
