package agent

import (
	"bytes"
	"context"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/timeutil"
)

const (
	// forkSplitTimeout bounds the time for which a moved region waits for a resumed one, whose stores may be down.
	forkSplitTimeout = 5 * time.Second
	// forkSplitKeyCount is below the number of keys from which meta also spreads the new regions.
	forkSplitKeyCount = 32
)

// splitForks separates the keys that the local replicas take over from the other keys of the resumed regions. A region
// is superseded as a whole, and those keys may have no other replica.
func (a *Agent) splitForks(ctx context.Context) error {
	var bounds []keys.Key
	for _, replica := range a.Host.FindReplicas(keys.FullSpan()) {
		if region := replica.Region(); replica.HasFork() {
			bounds = append(bounds, region.StartKey, region.EndKey)
		}
	}
	bounds = slices.DeleteFunc(bounds, func(key keys.Key) bool { return bytes.Equal(key, keys.Min) || bytes.Equal(key, keys.Max) })
	for splitKeys := range slices.Chunk(bounds, forkSplitKeyCount) {
		splitCtx, cancel := context.WithTimeout(ctx, forkSplitTimeout)
		err := a.Meta.SplitAt(splitCtx, splitKeys...)
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}

// runCatalogRenewals makes the gateways read the catalog again after a resumed replica of it has been removed or replaced.
// If it was superseded, it has answered them until then, also after meta has raised the watermark.
func (a *Agent) runCatalogRenewals(ctx context.Context) {
	for a.catalogRenewals.Wait(ctx) {
		timestamp, err := a.Meta.GetTimestamp(ctx)
		if err == nil {
			err = a.Meta.RaiseCatalogWatermark(ctx, timestamp)
		}
		if err != nil && timeutil.Sleep(ctx, reportInterval) {
			a.catalogRenewals.Notify()
		}
	}
}
