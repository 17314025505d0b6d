package advisory

import (
	"context"
	"slices"
	"sync"

	"tessel/internal/txn"
)

// Client commits the changes of lock rows for the sessions of one gateway. The changes that wait for the same
// row commit together, so its sharers do not conflict with each other. It is safe for concurrent use.
type Client struct {
	transactions *txn.Client
	// ctx ends goroutines, which run the batches and the renewals.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// mutex guards the fields below.
	mutex sync.Mutex
	// busyKeys has the keys of the running batches.
	busyKeys map[Key]bool
	// pending is in order of arrival.
	pending []*leaseChange
}

// NewClient returns a client, which the caller must close after its holders. It starts no goroutine.
func NewClient(transactions *txn.Client) *Client {
	ctx, cancel := context.WithCancel(context.Background())
	return &Client{transactions: transactions, ctx: ctx, cancel: cancel, busyKeys: map[Key]bool{}}
}

// Close abandons the uncommitted changes, and waits for the client's goroutines.
func (c *Client) Close() {
	c.cancel()
	c.goroutines.Wait()
}

// submit calls change.finish after the transaction of change, on another goroutine.
func (c *Client) submit(change *leaseChange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pending = append(c.pending, change)
	c.startBatchLocked()
}

// startBatchLocked starts the pending changes that share no key with a running batch, or with an earlier change that remains pending.
func (c *Client) startBatchLocked() {
	var batch []*leaseChange
	reservedKeys := map[Key]bool{}
	c.pending = slices.DeleteFunc(c.pending, func(change *leaseChange) bool {
		if !slices.ContainsFunc(change.keys, func(key Key) bool { return c.busyKeys[key] || reservedKeys[key] }) {
			batch = append(batch, change)
			return true
		}
		for _, key := range change.keys {
			reservedKeys[key] = true
		}
		return false
	})
	if len(batch) == 0 {
		return
	}
	var batchKeys []Key
	for _, change := range batch {
		for _, key := range change.keys {
			if !c.busyKeys[key] {
				c.busyKeys[key], batchKeys = true, append(batchKeys, key)
			}
		}
	}
	c.goroutines.Go(func() { c.runBatch(batch, batchKeys) })
}

func (c *Client) runBatch(batch []*leaseChange, batchKeys []Key) {
	err := c.transactions.RunTransaction(c.ctx, func(transaction *txn.Transaction) error {
		return writeBatch(newTable(c.ctx, transaction), batch, batchKeys)
	})
	for _, change := range batch {
		change.finish(txn.HideUnknownOutcome(err))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range batchKeys {
		delete(c.busyKeys, key)
	}
	c.startBatchLocked()
}

// writeBatch reads each row of batch once, and writes those that have changed.
func writeBatch(rows table, batch []*leaseChange, batchKeys []Key) error {
	var ids []leaseID
	for _, change := range batch {
		if change.previousID != 0 {
			ids = append(ids, change.previousID)
		}
	}
	if err := rows.loadLeases(ids...); err != nil {
		return err
	}
	lockRows, err := rows.readLocks(batchKeys...)
	if err != nil {
		return err
	}
	rowsByKey := make(map[Key]*lockRow, len(lockRows))
	for i := range lockRows {
		rowsByKey[lockRows[i].Key] = &lockRows[i]
	}
	for i := 0; i < len(batch) && err == nil; i++ {
		err = batch[i].write(rows, rowsByKey)
	}
	if err != nil {
		return err
	}
	return rows.writeChangedLocks(lockRows)
}
