package meta

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tessel/internal/keys"
	"tessel/internal/meta/oracle"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeutil"
)

const (
	// maxGCInterval bounds the pause between two rounds, which is otherwise a quarter of the retention.
	maxGCInterval = time.Minute
	// A round sends gcRequestRate requests a second after the first gcRequestBurst. Requests to thousands
	// of stores at once would delay timestamps and the group's heartbeats.
	gcRequestRate, gcRequestBurst = 400, 32
)

// garbageCollector raises the safe point, and serves what holds it back.
type garbageCollector struct {
	*term
	timestamps *timestampService
}

func (s *state) getDroppedSpans() keys.SpanSet {
	return keys.NewSpanSet(protocol.KeySpans(s.gc.DroppedSpans)...)
}

func (s *state) applyDrop(drop *protocol.DropSpanRequest) {
	s.gc.PendingDrops = append(s.gc.PendingDrops, drop)
	s.writer.extend(gcRecord, 0, &protocol.GCRecord{PendingDrops: []*protocol.DropSpanRequest{drop}})
}

// forgetDrops follows a loss of catalog changes, after which a dropped span may hold a table again. The catalog
// repeats the drops that it has, when they are due.
func (s *state) forgetDrops() {
	s.gc.PendingDrops, s.gc.DroppedSpans = nil, nil
	s.scheduler.SetDroppedSpans(keys.SpanSet{}, time.Now())
	s.writer.put(gcRecord, 0, s.gc)
}

// applySafePoint raises the safe point to limit, or as far as the nodes' holds and the history holds allow.
func (s *state) applySafePoint(limit uint64) {
	limit = s.lowerToHistoryHolds(limit)
	for _, record := range s.nodes {
		if record.HeldTimestamp != 0 && !record.IsDown {
			// One below, because a round resolves the locks at the safe point too.
			limit = min(limit, record.HeldTimestamp-1)
		}
	}
	s.gc.SafePoint, s.gcRoundTime = max(s.gc.SafePoint, limit), time.Now()

	spans := protocol.KeySpans(s.gc.DroppedSpans)
	s.gc.PendingDrops = slices.DeleteFunc(s.gc.PendingDrops, func(drop *protocol.DropSpanRequest) bool {
		isDue := drop.DropTimestamp <= s.gc.SafePoint && !s.isInSnapshot(drop)
		if isDue {
			spans = append(spans, drop.Span.KeySpan())
		}
		return isDue
	})
	dropped := keys.NewSpanSet(spans...)
	s.gc.DroppedSpans = protocol.NewSpans(dropped.Spans())
	s.scheduler.SetDroppedSpans(dropped, time.Now())
	s.writer.put(gcRecord, 0, s.gc)
}

func (c *garbageCollector) dropSpan(ctx context.Context, request *protocol.DropSpanRequest) (*protocol.MetaAck, error) {
	return c.acknowledge(ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_DropSpan{DropSpan: request}})
}

func (c *garbageCollector) runGC() {
	// A new cluster has no safe point yet. After an error, the first round takes the first sample.
	if now, err := c.timestamps.getTimestamps(c.ctx, &protocol.GetTimestampsRequest{Count: 1}); err == nil {
		c.timestamps.retentionWindow.addSample(protocol.Timestamp(now.FirstTimestamp))
	}
	getInterval := func() time.Duration { return min(c.timestamps.retentionWindow.getRetention()/4, maxGCInterval) }
	var delay time.Duration
	c.state.inspect(func() { delay = getInterval() - time.Since(c.state.gcRoundTime) })
	for ; timeutil.Sleep(c.ctx, delay); delay = getInterval() {
		c.logFailure("complete a round of garbage collection", c.collectGarbage())
	}
}

// addUnreportedHolds lowers the hold of a gateway's heartbeat to the oldest one that the gateway can take without another heartbeat.
// The gateway has built request after the response with KnownTimestampLimit, so this also covers a late or repeated request.
func addUnreportedHolds(request *protocol.HeartbeatRequest, retention time.Duration) {
	oldest := uint64(protocol.Timestamp(request.KnownTimestampLimit).Add(-oracle.ReservationWindow - metaclient.GetMaxUnreportedAge(retention)))
	if request.Node.Role == protocol.NodeRole_NODE_ROLE_GATEWAY && oldest != 0 {
		request.HeldTimestamp = min(cmp.Or(request.HeldTimestamp, oldest), oldest)
	}
}

// collectGarbage runs one round. Only after stores have resolved the locks below its safe point in
// the whole key space may the next round delete the outcomes that those locks needed. Coverage is
// by key range, since a list of regions misses one that merges into a region that is done.
func (c *garbageCollector) collectGarbage() error {
	now, err := c.timestamps.getTimestamps(c.ctx, &protocol.GetTimestampsRequest{Count: 1})
	if err != nil {
		return err
	}
	c.timestamps.retentionWindow.addSample(protocol.Timestamp(now.FirstTimestamp))
	limit := uint64(c.timestamps.retentionWindow.getStart(protocol.Timestamp(now.FirstTimestamp)))
	c.state.inspect(func() { limit = c.state.lowerToHoldsBeforeClockGaps(limit) })
	if _, err := c.propose(c.ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_RaiseSafePoint{RaiseSafePoint: limit}}); err != nil {
		return err
	}
	var round *protocol.GCRecord
	var table *routing.Table
	var snapshotTimestamps []uint64
	c.state.inspect(func() {
		gc := c.state.gc
		round = &protocol.GCRecord{SafePoint: gc.SafePoint, OutcomeHorizon: gc.OutcomeHorizon, DroppedSpans: gc.DroppedSpans}
		round.DroppedSnapshotCount, snapshotTimestamps = gc.DroppedSnapshotCount, c.state.listSnapshotTimestamps()
		table = c.state.table.Clone()
	})
	if table.Len() == 0 {
		return nil
	}
	c.router.ReplaceRoutes(table.Clone())
	var mutex sync.Mutex
	horizon := round.SafePoint
	limiter := rate.NewLimiter(gcRequestRate, gcRequestBurst)
	err = c.router.DispatchSpans(c.ctx, protocol.ReplicaRead_REPLICA_READ_LEADER, []keys.Span{keys.FullSpan()},
		func(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
			if err := limiter.Wait(ctx); err != nil {
				return nil, err
			}
			response, err := callStore(ctx, c.term, batch.Store, protocol.StoreCollectGarbage, &protocol.CollectGarbageRequest{
				Spans: protocol.NewSpans(batch.Spans), SafePoint: round.SafePoint, OutcomeHorizon: round.OutcomeHorizon, DroppedSpans: round.DroppedSpans,
				SnapshotTimestamps: snapshotTimestamps, DroppedSnapshotCount: round.DroppedSnapshotCount,
			})
			c.router.UpdateRoutes(response.GetRejection().GetRoutes())
			mutex.Lock()
			defer mutex.Unlock()
			horizon = limitOutcomeHorizon(horizon, table, response.GetAcceptedRegions())
			return protocol.KeySpans(response.GetRejection().GetSpans()), err
		})
	if err == nil {
		_, err = c.propose(c.ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_RaiseOutcomeHorizon{RaiseOutcomeHorizon: horizon}})
	}
	return err
}

// limitOutcomeHorizon lowers horizon so that it keeps the outcome of each staging that may still be pending. A lock stays
// on its key, but a merge and a split can copy a pending staging to keys that the round has already accepted. The keys
// that it came from are then accepted with a committed entry, and at a later epoch than in table, the routes at the round's start.
func limitOutcomeHorizon(horizon uint64, table *routing.Table, acceptedRegions []*protocol.AcceptedRegion) uint64 {
	for _, accepted := range acceptedRegions {
		var startEpoch uint64
		if region := table.Find(accepted.StartKey); region != nil {
			startEpoch = uint64(region.Epoch)
		}
		if accepted.Epoch < startEpoch {
			return 0 // A deposed leader has answered, and may have missed a merge before the round.
		} else if accepted.Epoch > startEpoch && accepted.StagingCommitTs != 0 {
			horizon = min(horizon, accepted.StagingCommitTs-1)
		}
	}
	return horizon
}
