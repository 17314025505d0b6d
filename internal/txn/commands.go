package txn

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/transport"
)

type writeMethod = transport.Method[protocol.WriteRequest, protocol.WriteResponse]

// commandSender sends commands to the leaders of their items' regions, with one request per store,
// until each has a result. Every command tolerates duplicates, so any failed attempt is repeated.
type commandSender[Item any] struct {
	method writeMethod
	getKey func(Item) keys.Key
	// build returns the command for items of one region.
	build func(region *routing.Region, items []Item) *protocol.Command
	// abortedStartTimestamps is that of each protocol.RegionCommand.
	abortedStartTimestamps []uint64
	// isOnePerItem calls build for each item instead of each region.
	isOnePerItem bool
	// accept, if not nil, receives each result, concurrently. Its error ends the sending.
	accept func(leader *routing.Store, region *routing.Region, items []Item, result *protocol.CommandResult) error
	// onStall, if not nil, receives each region whose command has failed without bringing a newer route, concurrently.
	onStall func(*routing.Region)
}

func (s commandSender[Item]) send(ctx context.Context, client *Client, items []Item) error {
	if len(items) == 0 {
		return nil
	}
	return routing.DispatchKeys(ctx, client.router, toLeader, items, s.getKey, func(ctx context.Context, batch routing.KeyBatch[Item]) ([]Item, error) {
		client.deferred.sendTo(batch.Store)
		return s.sendBatch(ctx, client, batch)
	})
}

func (s commandSender[Item]) sendBatch(ctx context.Context, client *Client, batch routing.KeyBatch[Item]) ([]Item, error) {
	groups := batch.Regions
	if s.isOnePerItem {
		groups = nil
		for _, group := range batch.Regions {
			for i := range group.Items {
				groups = append(groups, routing.RegionItems[Item]{Region: group.Region, Items: group.Items[i : i+1]})
			}
		}
	}
	request := &protocol.WriteRequest{Commands: make([]*protocol.RegionCommand, len(groups))}
	for i, group := range groups {
		request.Commands[i] = &protocol.RegionCommand{
			RegionId: uint64(group.Region.ID),
			Epoch:    uint64(group.Region.Epoch),
			Span:     protocol.NewSpan(group.Region.Span),
			Command:  s.build(group.Region, group.Items),

			AbortedStartTimestamps: s.abortedStartTimestamps,
		}
	}
	start := time.Now()
	response, err := routing.Call(ctx, batch.Store, s.method, request)
	observeSince(client.metrics.storeRequestSeconds, start)
	if _, isStoreError := errors.AsType[*routing.StoreError](err); isStoreError {
		for _, group := range groups {
			s.reportStall(client, group.Region)
		}
	}
	if err != nil {
		return nil, err
	}
	if len(response.GetResults()) != len(groups) {
		return nil, fmt.Errorf("store %d returned %d results for %d commands", batch.Store.ID, len(response.GetResults()), len(groups))
	}
	var rejected []Item
	for i, result := range response.GetResults() {
		switch {
		case result.GetRegionError() != nil:
			client.metrics.rejectedCommands.Inc()
			client.router.UpdateRoutes(result.GetRegionError().GetRoutes())
			rejected = append(rejected, groups[i].Items...)
		case result.GetStatus() == mvcc.StatusInvalid:
			return nil, fmt.Errorf("region %d refused a command as invalid", groups[i].Region.ID)
		case s.accept != nil:
			if err := s.accept(batch.Store, groups[i].Region, groups[i].Items, result); err != nil {
				return nil, err
			}
		}
	}
	// Not before accept: a store that fails one prewrite of a request rejects the others, which is no stall.
	for i, result := range response.GetResults() {
		if result.GetRegionError() != nil {
			s.reportStall(client, groups[i].Region)
		}
	}
	return rejected, nil
}

func (s commandSender[Item]) reportStall(client *Client, region *routing.Region) {
	if s.onStall != nil && client.router.Snapshot().Find(region.Span.Start) == region {
		s.onStall(region)
	}
}

func getPrimaryKey(transaction mvcc.Transaction) keys.Key { return transaction.PrimaryKey }

// sendToPrimary runs command in the region of the transaction's primary key, whose span it also returns.
func (c *committer) sendToPrimary(ctx context.Context, command *protocol.Command) (outcome Outcome, regionSpan keys.Span, err error) {
	err = commandSender[mvcc.Transaction]{
		method: protocol.StoreWrite,
		getKey: getPrimaryKey,
		build:  func(*routing.Region, []mvcc.Transaction) *protocol.Command { return command },
		accept: func(_ *routing.Store, region *routing.Region, _ []mvcc.Transaction, result *protocol.CommandResult) error {
			c.client.stalledRegions.remove(region)
			outcome, regionSpan = newOutcome(result), region.Span
			return nil
		},
		onStall: c.recordStall,
	}.send(ctx, c.client, []mvcc.Transaction{c.Transaction})
	return outcome, regionSpan, err
}

func newRollbackCommand(transaction mvcc.Transaction, currentTS protocol.Timestamp) *protocol.Command {
	rollback := &protocol.Rollback{Transaction: transaction.Ref(), CurrentTs: uint64(currentTS)}
	return &protocol.Command{Operation: &protocol.Command_Rollback{Rollback: rollback}}
}

// NewResolveCommand returns the command that applies resolutions to the locks of a region.
func NewResolveCommand(resolutions ...*protocol.Resolution) *protocol.Command {
	return &protocol.Command{Operation: &protocol.Command_Resolve{Resolve: &protocol.Resolve{Resolutions: resolutions}}}
}
