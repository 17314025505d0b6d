package batch

import (
	"bytes"
	"cmp"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/routing"
	"tessel/internal/txn/commit"
)

// A gateway writes the outcomes of its batches next to one key. Each of its commits, and each reader that meets a
// batch in its commit, waits for that key's region. So the key is on one of the fastest stores that the gateway
// reaches directly.

// maxOutcomeLatencyRatio is how many times slower than the fastest store the store of the outcomes may be.
const maxOutcomeLatencyRatio = 1.5

// addPrimaryLock adds a lock on a key of its own, in the range that holds the gateway's outcomes.
func (b *batch) addPrimaryLock() {
	prefix := b.queue.outcomeKeyPrefix.Load()
	if prefix == nil {
		prefix = new(slices.Clone(commit.ChoosePrimaryKey(b.Coordinator.Router.Snapshot(), b.mutations)))
		b.queue.outcomeKeyPrefix.Store(prefix)
	}
	b.PrimaryKey = keys.AppendBatchSuffix(*prefix, uint64(b.Coordinator.Outcomes.GetGatewayID()), uint64(b.StartTS))
	b.mutations = slices.Insert(b.mutations, commit.SearchMutations(b.mutations, b.PrimaryKey), mvcc.Mutation{Key: b.PrimaryKey, Kind: mvcc.KindLock})
}

// reviseOutcomeRange moves the later outcomes to the fastest store that has locked keys of this batch, if the
// primary's region has failed or its store is much slower.
func (b *batch) reviseOutcomeRange(hasPrimaryFailed bool) {
	current := b.queue.outcomeKeyPrefix.Load()
	if !b.hasOwnPrimary || current == nil || !bytes.HasPrefix(b.PrimaryKey, *current) {
		return
	}
	links, routes := b.Coordinator.Links, b.Coordinator.Router.Snapshot()
	var primaryStore *routing.Store
	if region := routes.Find(b.PrimaryKey); region != nil {
		primaryStore = b.Coordinator.Router.GetStore(region.Leader)
	}
	candidates := slices.DeleteFunc(slices.Clone(b.shares), func(share routing.KeyBatch[mvcc.Mutation]) bool {
		return share.Store == primaryStore || !hasPrimaryFailed && links.GetLatency(share.Store)*maxOutcomeLatencyRatio >= links.GetLatency(primaryStore)
	})
	slices.SortFunc(candidates, func(x, y routing.KeyBatch[mvcc.Mutation]) int {
		return cmp.Compare(links.GetLatency(x.Store), links.GetLatency(y.Store))
	})
	for _, share := range candidates {
		locked := slices.DeleteFunc(share.ListItems(), func(mutation mvcc.Mutation) bool {
			return mutation.Kind == mvcc.KindLock || mutation.Parts != nil || b.members[mutation.Member].err != nil
		})
		if len(locked) > 0 {
			b.queue.outcomeKeyPrefix.CompareAndSwap(current, new(slices.Clone(commit.ChoosePrimaryKey(routes, locked))))
			return
		}
	}
	if hasPrimaryFailed {
		b.queue.outcomeKeyPrefix.CompareAndSwap(current, nil)
	}
}
