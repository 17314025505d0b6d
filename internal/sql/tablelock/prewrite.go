package tablelock

import (
	"cmp"
	"context"
	"slices"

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

// holdIntents prewrites the intents on tableIDs, whose primary key names p as their holder. The first of p sets holderTS.
func (p *Participant) holdIntents(ctx context.Context, tableIDs []keys.TableID) (*heldPrewrite, error) {
	held, err := p.holdKeys(ctx, func(startTS protocol.Timestamp) []keys.Key {
		return slices.Insert(listKeys(tableIDs, catalog.GetTableIntentKey), 0, catalog.GetHolderIDKey(cmp.Or(p.holderTS, startTS), startTS))
	})
	if err == nil {
		p.holderTS = cmp.Or(p.holderTS, held.startTS)
		p.recordSessionLocks(held, listKeys(tableIDs, catalog.GetTableLockKey)...)
	}
	return held, err
}

// recordSessionLocks records lockKeys until the release of held.
func (p *Participant) recordSessionLocks(held *heldPrewrite, lockKeys ...keys.Key) {
	transactions, rollBack := p.manager.transactions, held.release
	transactions.RecordSessionLocks(p.processID, protocol.RowLockExclusive, lockKeys...)
	held.release = func() {
		transactions.RecordSessionLocks(p.processID, protocol.RowLockNone, lockKeys...)
		rollBack()
	}
}

// holdKeys returns once the sorted result of listLockKeys is prewritten.
func (p *Participant) holdKeys(ctx context.Context, listLockKeys func(startTS protocol.Timestamp) []keys.Key) (*heldPrewrite, error) {
	holder, err := p.manager.transactions.Begin(ctx)
	if err != nil {
		return nil, err
	}
	lockKeys := listLockKeys(holder.ReadTS())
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
