package tablelock

import (
	"context"
	"math"
	"slices"
	"time"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

const (
	// drainTimeout is how long a schema change waits for the next open writer of its tables to end. New writers wait meanwhile.
	drainTimeout = time.Second
	// wideningDelay is the time in which a drain usually ends if none of its writers waits for a row of a stopped one.
	wideningDelay = 50 * time.Millisecond
)

// drainBackoff replaces drainTimeout for a writer that schema changes have failed.
var drainBackoff = timeutil.Backoff{Min: drainTimeout, Max: drainTimeout << 12}

// drainAndLock follows the intent of added. It locks its tables once their open writers have ended or wait for p, or after their timeout.
//
// An open writer may need a row, in another table, of a writer that the intent has stopped. So a drain that lasts puts an intent on
// such tables too. That lets the stopped writer finish, and stops later ones before they lock any row.
func (p *Participant) drainAndLock(ctx context.Context, added *grant, limit WaitLimit) (err error) {
	m := p.manager
	drain, addedIDs, timer := &protocol.TableDrain{HolderTs: uint64(p.holderTS)}, added.tableIDs, limit.start()
	for len(addedIDs) > 0 {
		if len(drain.TableIds) > 0 {
			intent, err := p.widenIntent(ctx, addedIDs)
			if err != nil {
				return err
			} else if intent != nil {
				defer intent.release()
			}
		}
		intentTS, err := m.meta.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		drain.IntentTs = uint64(intentTS)
		for _, id := range addedIDs {
			drain.TableIds = append(drain.TableIds, uint32(id))
		}
		if addedIDs, err = m.waitForWriters(ctx, drain, timer, &added.allowsRebase); err != nil {
			return err
		}
	}
	added.lock, err = p.holdKeys(ctx, func(protocol.Timestamp) []keys.Key { return listKeys(added.tableIDs, catalog.GetTableLockKey) })
	return err
}

// widenIntent returns nil if other holders have intents on tableIDs, which serve as well.
func (p *Participant) widenIntent(ctx context.Context, tableIDs []keys.TableID) (*heldPrewrite, error) {
	observed, err := p.manager.catalog.LoadLockSnapshot(ctx, protocol.Timestamp(p.manager.intentTS.Load()))
	if err != nil {
		return nil, err
	}
	tableIDs = slices.DeleteFunc(slices.Clone(tableIDs), func(id keys.TableID) bool { return observed.HasIntentOn([]keys.TableID{id}) })
	if len(tableIDs) == 0 {
		return nil, nil
	}
	intent, err := p.holdIntents(ctx, tableIDs)
	if clustererror.HasType[*txn.ConflictError](err) {
		return nil, nil
	}
	return intent, err
}

// waitForWriters returns at the end of drain, or with the sorted tables by which it must be widened.
// It sets *allowsRebase if all gateways allow concurrent holders.
func (m *Manager) waitForWriters(ctx context.Context, drain *protocol.TableDrain, timer waitTimer, allowsRebase *bool) (blockingIDs []keys.TableID, _ error) {
	minCount, progressTime := uint32(math.MaxUint32), time.Now()
	for {
		status := m.requestDrainStatus(ctx, drain)
		if *allowsRebase = *allowsRebase || status.AllowsConcurrentHolders; status.WriterCount < minCount {
			minCount, progressTime = status.WriterCount, time.Now()
		}
		if status.WriterCount > 0 && len(status.BlockingTableIds) > 0 && time.Since(timer.startTime) >= wideningDelay {
			for _, id := range slices.Compact(slices.Sorted(slices.Values(status.BlockingTableIds))) {
				blockingIDs = append(blockingIDs, keys.TableID(id))
			}
			return blockingIDs, nil
		}
		if time.Since(progressTime) >= time.Duration(status.TimeoutMs)*time.Millisecond {
			return nil, ctx.Err()
		}
		if err := timer.sleep(ctx); err != nil {
			return nil, err
		}
	}
}

// requestDrainStatus combines the results of GetDrainStatus. A gateway that does not answer only risks the reruns of its writers.
func (m *Manager) requestDrainStatus(ctx context.Context, drain *protocol.TableDrain) *protocol.TableDrainStatus {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	response, _ := metaclient.Call(ctx, m.meta, protocol.CallGateways, &protocol.GatewayCall{Drain: drain})
	total := &protocol.TableDrainStatus{AllowsConcurrentHolders: response != nil}
	for _, answer := range response.GetAnswers() {
		status := answer.GetDrainStatus()
		total.WriterCount, total.TimeoutMs = total.WriterCount+status.GetWriterCount(), max(total.TimeoutMs, status.GetTimeoutMs())
		total.AllowsConcurrentHolders = total.AllowsConcurrentHolders && status.GetAllowsConcurrentHolders()
		total.BlockingTableIds = append(total.BlockingTableIds, status.GetBlockingTableIds()...)
	}
	return total
}

// waitForCheckedCommits follows the raise of the watermark. It returns a timestamp at or below which every writer commits that has missed it.
func (m *Manager) waitForCheckedCommits(ctx context.Context) (protocol.Timestamp, error) {
	raisedTS, err := m.meta.GetTimestamp(ctx)
	if err != nil {
		return 0, err
	}
	locksCtx, cancel := context.WithTimeout(ctx, timeouts.CommitCheckValidity)
	defer cancel()
	isDrained := m.waitForResolutions(locksCtx, keys.Span{Start: keys.TablePrefix(keys.FirstUserTableID), End: keys.Max}, raisedTS) == nil
	for {
		now, err := m.meta.GetTimestamp(ctx)
		if err != nil || isDrained || now > raisedTS.Add(timeouts.CommitCheckValidity) {
			return now, err
		}
		timeutil.Sleep(ctx, pollInterval)
	}
}

// waitForResolutions returns once span has no lock of a transaction that started by startTS.
func (m *Manager) waitForResolutions(ctx context.Context, span keys.Span, startTS protocol.Timestamp) error {
	for {
		if hasLocks, err := m.transactions.HasLocks(ctx, []keys.Span{span}, startTS); err != nil || !hasLocks {
			return err
		}
		if !timeutil.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}
