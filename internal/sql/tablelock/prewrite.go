package tablelock

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// heldPrewrite is a transaction that keeps its locks until release, and never commits.
type heldPrewrite struct {
	startTS protocol.Timestamp
	// primaryKey is the lowest key. Its lock is present until the transaction has an outcome, and the others are not removed before that.
	primaryKey keys.Key
	// release does nothing after its first call.
	release func()
}

// holdKeys returns once the sorted lockKeys are prewritten.
func (m *Manager) holdKeys(ctx context.Context, lockKeys []keys.Key) (*heldPrewrite, error) {
	holder, err := m.transactions.Begin(ctx)
	if err != nil {
		return nil, err
	}
	for _, key := range lockKeys {
		// A store accepts a deletion even if its disk is nearly full.
		if err := holder.Delete(key); err != nil {
			holder.Close()
			return nil, err
		}
	}
	prewritten, done := make(chan struct{}), make(chan struct{})
	holder.HasLowestKeyAsPrimary = true
	holder.AfterPrewrite = func(ctx context.Context) error {
		close(prewritten)
		<-ctx.Done()
		return ctx.Err()
	}
	holderCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	held := &heldPrewrite{startTS: holder.ReadTS(), primaryKey: lockKeys[0], release: func() {
		cancel()
		<-done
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
		held.release()
		return nil, ctx.Err()
	}
}
