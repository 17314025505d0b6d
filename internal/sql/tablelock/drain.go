package tablelock

import (
	"context"
	"time"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

// drainTimeout is how long a schema change waits for the open writers of its tables. New writers wait meanwhile.
const drainTimeout = time.Second

// drainWriters follows the intent of holder on tableIDs. It returns once their open writers have ended or wait for holder, or after their timeout.
func (m *Manager) drainWriters(ctx context.Context, holder protocol.Timestamp, tableIDs []keys.TableID, limit WaitLimit) error {
	intentTS, err := m.meta.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	drain := &protocol.TableDrain{HolderTs: uint64(holder), IntentTs: uint64(intentTS)}
	for _, id := range tableIDs {
		drain.TableIds = append(drain.TableIds, uint32(id))
	}
	for timer := limit.start(); ; {
		if time.Since(timer.startTime) >= m.requestDrainTimeout(ctx, drain) {
			return ctx.Err()
		}
		if err := timer.sleep(ctx); err != nil {
			return err
		}
	}
}

// requestDrainTimeout returns the highest result of GetDrainTimeout. A gateway that does not answer only risks the reruns of its writers.
func (m *Manager) requestDrainTimeout(ctx context.Context, drain *protocol.TableDrain) (timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	response, _ := metaclient.Call(ctx, m.meta, protocol.CallGateways, &protocol.GatewayCall{Drain: drain})
	for _, answer := range response.GetAnswers() {
		timeout = max(timeout, time.Duration(answer.DrainTimeoutMs)*time.Millisecond)
	}
	return timeout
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
