package advisory

import (
	"context"
	"maps"
	"slices"

	"tessel/internal/txn"
)

// HeldLock is one holder of a lock.
type HeldLock struct {
	Lock
	ProcessID uint32
}

// ListLocks returns the locks whose leases are valid.
func ListLocks(ctx context.Context, transactions *txn.Client) (locks []HeldLock, _ error) {
	transaction, err := transactions.Begin(ctx)
	if err != nil {
		return nil, err
	}
	defer transaction.Close()
	rows := newTable(ctx, transaction)
	lockRows, err := rows.scanLocks()
	for _, row := range lockRows {
		for _, id := range slices.Sorted(maps.Keys(row.Holders)) {
			lease, err := rows.readLease(id)
			if err != nil {
				return nil, err
			} else if lease != nil && lease.getEndTS() >= transaction.ReadTS() {
				locks = append(locks, HeldLock{Lock{row.Key, row.Holders[id]}, lease.ProcessID})
			}
		}
	}
	return locks, err
}

// RemoveExpired deletes what the sessions of failed gateways have left.
func RemoveExpired(ctx context.Context, transactions *txn.Client) error {
	return transactions.RunTransaction(ctx, func(transaction *txn.Transaction) error {
		rows := newTable(ctx, transaction)
		lockRows, err := rows.scanLocks()
		if err != nil {
			return err
		}
		for i := range lockRows {
			for id := range lockRows[i].Holders {
				if _, err := rows.removeIfExpired(&lockRows[i], id); err != nil {
					return err
				}
			}
		}
		return rows.writeChangedLocks(lockRows)
	})
}
