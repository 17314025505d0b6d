package link

import (
	"context"
	"slices"
	"sync"
	"time"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// AcceptFunc receives a result for the store at index of a batch. A store may have several, in any order, or none. It must not block.
type AcceptFunc func(index int, result *protocol.PrewriteResult)

// prewriteCall is a batch of this gateway that waits for results.
type prewriteCall struct {
	links  *Links
	batch  *protocol.ForwardedBatch
	accept AcceptFunc
	// deadline ends the calls to owners.
	deadline time.Time
	sendTime time.Time
	// heardOwners has the protocol.NodeID of each owner that has reported on the batch.
	heardOwners sync.Map
}

// Prewrite sends a batch without waiting, and passes the results to accept as they arrive. stop frees the call's memory.
func (l *Links) Prewrite(batch *protocol.ForwardedBatch, accept AcceptFunc) (stop func()) {
	call := &prewriteCall{links: l, batch: batch, accept: accept, sendTime: time.Now()}
	call.deadline = call.sendTime.Add(time.Duration(batch.TimeoutNanoseconds))
	l.prewrites.Store(batch.Header.GetStartTs(), call)
	for owner, indexes := range l.groupByOwner(batch.StoreIds) {
		call.send(owner, indexes, true)
	}
	return func() { l.prewrites.Delete(batch.Header.GetStartTs()) }
}

// send has gateway, or this node if that is nil, deliver the prewrites at indexes.
func (c *prewriteCall) send(gateway *routing.Store, indexes []int, isOwner bool) {
	part := &protocol.ForwardedBatch{
		Header: c.batch.Header, StoreIds: selectItems(c.batch.StoreIds, indexes), Mutations: selectItems(c.batch.Mutations, indexes),
		EarlierOutcomes: c.batch.EarlierOutcomes, TimeoutNanoseconds: int64(time.Until(c.deadline)), TickNanoseconds: c.batch.TickNanoseconds,
		GatewayId: uint64(c.links.gatewayID), IsAligned: c.batch.IsAligned,
	}
	if gateway == nil {
		c.links.queuePrewrites(part, func(index int, result *protocol.PrewriteResult, _ bool) { c.accept(indexes[index], result) })
		return
	}
	c.links.startTask(func() {
		// The indexes that no standby has taken over fail with the call.
		sendToStandbys := func() []int { return nil }
		if isOwner {
			sendToStandbys = sync.OnceValue(func() []int { return c.sendToStandbys(gateway, indexes) })
			defer time.AfterFunc(c.links.ownerSilence.getTimeout(), func() {
				if _, isHeard := c.heardOwners.Load(gateway.ID); !isHeard {
					sendToStandbys()
				}
			}).Stop()
		}
		ctx, cancel := context.WithDeadline(c.links.ctx, c.deadline)
		defer cancel()
		response, err := routing.Call(ctx, gateway, protocol.OwnerForwardBatch, part)
		if err == nil && len(response.Results) == len(indexes) {
			if isOwner {
				c.markHeard(gateway.ID)
			}
			for i, result := range response.Results {
				c.accept(indexes[i], result)
			}
		} else if ctx.Err() == nil {
			resentIndexes := sendToStandbys()
			for _, index := range indexes {
				if !slices.Contains(resentIndexes, index) {
					c.accept(index, &protocol.PrewriteResult{Status: mvcc.StatusUnavailable})
				}
			}
		}
	})
}

func (c *prewriteCall) markHeard(ownerID protocol.NodeID) {
	if _, isHeard := c.heardOwners.LoadOrStore(ownerID, nil); !isHeard {
		c.links.ownerSilence.recordDelay(time.Since(c.sendTime))
	}
}

// sendToStandbys returns those of indexes whose stores have a standby. Their prewrites may arrive twice.
func (c *prewriteCall) sendToStandbys(owner *routing.Store, indexes []int) (resentIndexes []int) {
	byStandby := map[*routing.Store][]int{}
	for _, index := range indexes {
		if standby := c.links.config.Router.GetStore(protocol.NodeID(c.batch.StoreIds[index])).FindStandby(owner); standby != nil {
			if standby.ID == c.links.gatewayID {
				standby = nil
			}
			byStandby[standby], resentIndexes = append(byStandby[standby], index), append(resentIndexes, index)
		}
	}
	for standby, indexes := range byStandby {
		c.send(standby, indexes, false)
	}
	c.links.config.StandbyPrewrites.Add(float64(len(resentIndexes)))
	return resentIndexes
}

// acceptReport takes an owner's results for the batches of this gateway.
func (l *Links) acceptReport(report *protocol.OwnerReport) {
	for _, progress := range report.Batches {
		value, isRunning := l.prewrites.Load(progress.StartTs)
		if !isRunning || len(progress.StoreIds) != len(progress.Results) {
			continue
		}
		call := value.(*prewriteCall)
		call.markHeard(protocol.NodeID(report.OwnerId))
		for i, storeID := range progress.StoreIds {
			if index := slices.Index(call.batch.StoreIds, storeID); index >= 0 {
				call.accept(index, progress.Results[i])
			}
		}
	}
}
