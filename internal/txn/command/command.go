// Package command sends the commands of transactions to the leaders of their regions.
package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/transport"
)

// Client is a node's means to send commands. It is safe for concurrent use.
type Client struct {
	Router *routing.Router
	// RequestSeconds and Rejections may be nil. They receive the duration of each request, and count the region errors.
	RequestSeconds prometheus.Observer
	Rejections     prometheus.Counter
}

// Method is protocol.StoreWrite or protocol.StoreWriteBulk.
type Method = transport.Method[protocol.WriteRequest, protocol.WriteResponse]

// Sender sends commands to the leaders of their items' regions, with one request per store,
// until each has a result. Every command tolerates duplicates, so any failed attempt is repeated.
type Sender[Item any] struct {
	Method Method
	GetKey func(Item) keys.Key
	// Build returns the command for items of one region.
	Build func(region *routing.Region, items []Item) *protocol.Command
	// EarlierOutcomes is that of each protocol.RegionCommand.
	EarlierOutcomes []*protocol.Resolution
	// IsOnePerItem calls Build for each item instead of each region.
	IsOnePerItem bool
	// Accept, if not nil, receives each result, concurrently. Its error ends the sending.
	Accept func(region *routing.Region, items []Item, result *protocol.CommandResult) error
	// OnSend, if not nil, receives the store of each request, concurrently.
	OnSend func(*routing.Store)
	// OnStall, if not nil, receives each region whose command has failed without bringing a newer route, concurrently.
	// Its error ends the sending.
	OnStall func(ctx context.Context, region *routing.Region, items []Item) error
}

// Send returns once each of items has a result.
func (s Sender[Item]) Send(ctx context.Context, client *Client, items []Item) error {
	if len(items) == 0 {
		return nil
	}
	return routing.DispatchKeys(ctx, client.Router, protocol.ReplicaRead_REPLICA_READ_LEADER, items, s.GetKey, func(ctx context.Context, batch routing.KeyBatch[Item]) ([]Item, error) {
		if s.OnSend != nil {
			s.OnSend(batch.Store)
		}
		return s.sendBatch(ctx, client, batch)
	})
}

func (s Sender[Item]) sendBatch(ctx context.Context, client *Client, batch routing.KeyBatch[Item]) ([]Item, error) {
	groups := batch.Regions
	if s.IsOnePerItem {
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
			Command:  s.Build(group.Region, group.Items),

			EarlierOutcomes: s.EarlierOutcomes,
		}
	}
	start := time.Now()
	response, err := routing.Call(ctx, batch.Store, s.Method, request)
	if client.RequestSeconds != nil {
		client.RequestSeconds.Observe(time.Since(start).Seconds())
	}
	if _, isStoreError := errors.AsType[*routing.StoreError](err); isStoreError {
		return nil, cmp.Or(s.reportStalls(ctx, client, groups), err)
	} else if err != nil {
		return nil, err
	}
	if len(response.GetResults()) != len(groups) {
		return nil, fmt.Errorf("store %d returned %d results for %d commands", batch.Store.ID, len(response.GetResults()), len(groups))
	}
	var rejected []Item
	var rejectedGroups []routing.RegionItems[Item]
	for i, result := range response.GetResults() {
		switch {
		case result.GetRegionError() != nil:
			if client.Rejections != nil {
				client.Rejections.Inc()
			}
			client.Router.UpdateRoutes(result.GetRegionError().GetRoutes())
			rejected, rejectedGroups = append(rejected, groups[i].Items...), append(rejectedGroups, groups[i])
		case result.GetStatus() == mvcc.StatusInvalid:
			return nil, fmt.Errorf("region %d refused a command as invalid", groups[i].Region.ID)
		case s.Accept != nil:
			if err := s.Accept(groups[i].Region, groups[i].Items, result); err != nil {
				return nil, err
			}
		}
	}
	// Not before Accept: a store that fails one prewrite of a request rejects the others, which is no stall.
	return rejected, s.reportStalls(ctx, client, rejectedGroups)
}

func (s Sender[Item]) reportStalls(ctx context.Context, client *Client, groups []routing.RegionItems[Item]) (err error) {
	for i := 0; i < len(groups) && s.OnStall != nil && err == nil; i++ {
		if region := groups[i].Region; client.Router.Snapshot().Find(region.Span.Start) == region {
			err = s.OnStall(ctx, region, groups[i].Items)
		}
	}
	return err
}

// GetPrimaryKey is the GetKey of a Sender of transactions.
func GetPrimaryKey(transaction mvcc.Transaction) keys.Key { return transaction.PrimaryKey }

// SendToPrimary runs a command in the region of the transaction's primary key, whose span it also returns. It calls buildCommand for each attempt.
func (c *Client) SendToPrimary(
	ctx context.Context, transaction mvcc.Transaction, buildCommand func() *protocol.Command,
) (outcome mvcc.Outcome, regionSpan keys.Span, err error) {
	err = Sender[mvcc.Transaction]{
		Method: protocol.StoreWrite,
		GetKey: GetPrimaryKey,
		Build:  func(*routing.Region, []mvcc.Transaction) *protocol.Command { return buildCommand() },
		Accept: func(region *routing.Region, _ []mvcc.Transaction, result *protocol.CommandResult) error {
			outcome, regionSpan = DecodeOutcome(result), region.Span
			return nil
		},
	}.Send(ctx, c, []mvcc.Transaction{transaction})
	return outcome, regionSpan, err
}

// NewRollback returns the command that rolls transaction back unless it has an outcome, or a primary lock that is live at currentTS.
func NewRollback(transaction mvcc.Transaction, currentTS protocol.Timestamp) *protocol.Command {
	rollback := &protocol.Rollback{Transaction: transaction.Ref(), CurrentTs: uint64(currentTS)}
	return &protocol.Command{Operation: &protocol.Command_Rollback{Rollback: rollback}}
}

// NewResolve returns the command that applies resolutions to the locks of a region.
func NewResolve(resolutions ...*protocol.Resolution) *protocol.Command {
	return &protocol.Command{Operation: &protocol.Command_Resolve{Resolve: &protocol.Resolve{Resolutions: resolutions}}}
}

// DecodeOutcome returns the outcome in the result of a commit or a rollback.
func DecodeOutcome(result *protocol.CommandResult) mvcc.Outcome {
	return mvcc.Outcome{
		Status: result.GetStatus(), CommitTS: protocol.Timestamp(result.GetCommitTs()),
		Decisions: mvcc.DecisionList(result.GetDecisions()), Excluded: mvcc.MemberSet(result.GetExcludedMembers()),
	}
}
