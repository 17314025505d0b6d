package batch

import (
	"bytes"
	"cmp"
	"slices"

	"tessel/internal/mvcc"
	"tessel/internal/txn/commit"
)

// memberMutation is a mutation of a Request, which the batch must not change.
type memberMutation struct {
	mutation    *mvcc.Mutation
	memberIndex uint32
}

func (m memberMutation) copyMutation() mvcc.Mutation {
	copied := *m.mutation
	copied.Member = m.memberIndex
	return copied
}

// mergeMutations returns the mutations of the members that have not been canceled, in key order, with the increments of
// each key combined. If two members write a key in any other way, the later one fails as if it had met a lock.
func mergeMutations(members []*member) []mvcc.Mutation {
	if len(members) == 1 {
		return members[0].Mutations
	}
	sorted := make([]memberMutation, 0, len(members)*len(members[0].Mutations))
	for index, candidate := range members {
		if candidate.err = candidate.ctx.Err(); candidate.err != nil {
			continue
		}
		for i := range candidate.Mutations {
			sorted = append(sorted, memberMutation{mutation: &candidate.Mutations[i], memberIndex: uint32(index)})
		}
	}
	slices.SortFunc(sorted, func(a, b memberMutation) int {
		if order := bytes.Compare(a.mutation.Key, b.mutation.Key); order != 0 {
			return order
		}
		return cmp.Compare(a.memberIndex, b.memberIndex)
	})
	// The extra capacity is for the primary lock.
	merged := make([]mvcc.Mutation, 0, len(sorted)+1)
	var increments []mvcc.Mutation
	for len(sorted) > 0 {
		first := sorted[0].copyMutation()
		increments, sorted = append(increments[:0], first), sorted[1:]
		for ; len(sorted) > 0 && bytes.Equal(sorted[0].mutation.Key, first.Key); sorted = sorted[1:] {
			if first.Kind == mvcc.KindIncrement && sorted[0].mutation.Kind == mvcc.KindIncrement {
				increments = append(increments, sorted[0].copyMutation())
			} else {
				members[sorted[0].memberIndex].fail(&commit.KeyFailure{Key: first.Key, Status: mvcc.StatusLocked})
			}
		}
		if len(increments) == 1 {
			merged = append(merged, first)
		} else if combined, err := mvcc.CombineIncrements(increments); err == nil {
			merged = append(merged, combined)
		} else {
			for _, increment := range increments {
				members[increment.Member].fail(err)
			}
		}
	}
	return merged
}
