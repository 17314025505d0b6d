package tablelock

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/txn"
)

// heldPrewrite is a transaction that keeps its locks until release, and never commits.
type heldPrewrite struct {
	startTS protocol.Timestamp
	// primaryKey is the lowest key. Its lock is present until the transaction has an outcome, and the others are not removed before that.
	primaryKey keys.Key
	// release returns after the rollback.
	release func()
}

// holdIntents is holdKeys for the keys that make others wait. It records them as session locks until their release.
func (p *Participant) holdIntents(ctx context.Context, intentKeys []keys.Key) (*heldPrewrite, error) {
	held, err := p.holdKeys(ctx, intentKeys)
	if err != nil {
		return nil, err
	}
	lockKeys, transactions, rollBack := make([]keys.Key, len(intentKeys)), p.manager.transactions, held.release
	for i, key := range intentKeys {
		lockKeys[i] = key[:len(catalog.GetTableLockKey(0))]
	}
	transactions.RecordSessionLocks(p.processID, protocol.RowLockExclusive, lockKeys...)
	held.release = func() {
		transactions.RecordSessionLocks(p.processID, protocol.RowLockNone, lockKeys...)
		rollBack()
	}
	return held, nil
}

// holdKeys returns once the sorted lockKeys are prewritten.
func (p *Participant) holdKeys(ctx context.Context, lockKeys []keys.Key) (*heldPrewrite, error) {
	holder, err := p.manager.transactions.Begin(ctx)
	if err != nil {
		return nil, err
	}
	holder.ProcessID = txn.GetClientProcessID(p.processID)
	for _, key := range lockKeys {
		// A store accepts a deletion even if its disk is nearly full.
		if err := holder.Delete(key); err != nil {
			holder.Close()
			return nil, err
		}
	}
	prewritten, done := make(chan struct{}), make(chan struct{})
	released, signalRelease := context.WithCancel(context.Background())
	holder.HasLowestKeyAsPrimary = true
	holder.AfterPrewrite = func(context.Context) error {
		close(prewritten)
		<-released.Done()
		return released.Err()
	}
	holderCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	held := &heldPrewrite{startTS: holder.ReadTS(), primaryKey: lockKeys[0], release: func() {
		signalRelease()
		<-done
		cancel()
	}}
	var holderErr error
	go func() {
		defer close(done)
		_, holderErr = holder.Commit(holderCtx, nil)
	}()
	select {
	case <-prewritten:
		return held, nil
	case <-done:
		held.release()
		return nil, holderErr
	case <-ctx.Done():
		cancel()
		held.release()
		return nil, ctx.Err()
	}
}
