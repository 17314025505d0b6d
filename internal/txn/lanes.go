package txn

import (
	"context"
	"iter"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/txn/batch"
	"tessel/internal/txn/command"
	"tessel/internal/txn/commit"
)

// The minimum windows of all gateways at one store. The store itself limits the bulk requests in its logs, so their window
// only bounds those that wait in its memory.
const smallLaneWindowBytes, mediumLaneWindowBytes, bulkLaneWindowBytes = 256 << 10, 1 << 20, 32 << 20

// mediumLaneQueueDelay is short, because each small commit passes that queue twice.
const mediumLaneQueueDelay = 60 * time.Millisecond

// laneSet has the credits for the prewrites outside batches, by size, so that no prewrite queues behind much larger ones.
type laneSet struct {
	// small and medium take the first chunk of a commit, up to and above maxMemberBytes. bulk takes the other chunks and staged rows.
	small, medium, bulk *batch.Lane
}

func newLaneSet(router *routing.Router) laneSet {
	return laneSet{
		small:  batch.NewLane(router, smallLaneWindowBytes, 0),
		medium: batch.NewLane(router, mediumLaneWindowBytes, mediumLaneQueueDelay),
		bulk:   batch.NewLane(router, bulkLaneWindowBytes, 0),
	}
}

func (s laneSet) chooseForChunk(firstChunk []mvcc.Mutation) *batch.Lane {
	sizeBytes := 0
	for _, mutation := range firstChunk {
		if sizeBytes += mutation.GetChargedSize(); sizeBytes > maxMemberBytes {
			return s.medium
		}
	}
	return s.small
}

// acquireFirstCredits precedes all locks of an attempt. It fails with an unanswered *commit.KeyFailure if a region has become unavailable meanwhile.
func (t *Transaction) acquireFirstCredits(ctx context.Context, firstChunk []mvcc.Mutation) (*batch.Credits, error) {
	c, startTime := t.client, time.Now()
	credits, err := c.lanes.chooseForChunk(firstChunk).Acquire(ctx, startTime, iterateRowSizes(firstChunk))
	if t.excusedDuration += time.Since(startTime); err != nil {
		return nil, c.batches.ExplainTimeout(firstChunk, err)
	}
	if region := c.unavailableRegions.findWrittenRegion(c.router, firstChunk); region != nil {
		credits.Release()
		return nil, &commit.KeyFailure{Key: firstChunk[commit.SearchMutations(firstChunk, region.Span.Start)].Key, Status: mvcc.StatusUnavailable, Region: region}
	}
	return credits, nil
}

// sendWithCredits returns credits as the regions answer, and releases the rest. A rejection is no answer, so the repetitions of a request keep its credits.
func sendWithCredits[Item any](ctx context.Context, client *command.Client, sender command.Sender[Item], items []Item, credits *batch.Credits) error {
	defer credits.Release()
	accept := sender.Accept
	sender.Accept = func(region *routing.Region, items []Item, result *protocol.CommandResult) error {
		credits.RecordAnswer(region)
		return accept(region, items, result)
	}
	return sender.Send(ctx, client, items)
}

func getValueSize(mutation mvcc.Mutation) int { return len(mutation.Value) }

func iterateRowSizes(mutations []mvcc.Mutation) iter.Seq2[keys.Key, int] {
	return iterateSizes(mutations, commit.GetMutationKey, getValueSize)
}

// iterateSizes returns the rows of batch.Lane.Acquire.
func iterateSizes[Item any](items []Item, getKey func(Item) keys.Key, getValueSize func(Item) int) iter.Seq2[keys.Key, int] {
	return func(yield func(keys.Key, int) bool) {
		for _, item := range items {
			if !yield(getKey(item), getValueSize(item)) {
				return
			}
		}
	}
}
