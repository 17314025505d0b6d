package commit

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/routing"
)

const primaryCandidateCount = 4

// ChoosePrimaryKey spreads the primaries, whose regions answer all outcome look-ups, away from hot keys.
// Of a few random inserted keys, it returns the one whose region has the fewest of the sorted mutations.
// Without an insert it returns the first key.
func ChoosePrimaryKey(routes *routing.Table, mutations []mvcc.Mutation) keys.Key {
	var insertIndexes []int
	for i, mutation := range mutations {
		if mutation.MustNotExist {
			insertIndexes = append(insertIndexes, i)
		}
	}
	primaryKey, lowestCount := mutations[0].Key, len(mutations)+1
	for range min(len(insertIndexes), primaryCandidateCount) {
		key := mutations[insertIndexes[rand.N(len(insertIndexes))]].Key
		count := len(mutations)
		if region := routes.Find(key); region != nil {
			count = SearchMutations(mutations, region.Span.End) - SearchMutations(mutations, region.Span.Start)
		}
		if count < lowestCount {
			primaryKey, lowestCount = key, count
		}
	}
	return primaryKey
}

// SearchMutations returns the index of the first of the sorted mutations at or after key.
func SearchMutations(mutations []mvcc.Mutation, key keys.Key) int {
	index, _ := slices.BinarySearchFunc(mutations, key, func(mutation mvcc.Mutation, key keys.Key) int { return bytes.Compare(mutation.Key, key) })
	return index
}
