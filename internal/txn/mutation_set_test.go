package txn

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
)

func TestMutationSetAndItsClonesMatchAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawKey := func() keys.Key { return keys.Key{byte(random.IntN(2 * maxListLength))} }
	for range 50 {
		var set mutationSet
		var clones []mutationSet
		var expectedLists [][]mvcc.Mutation
		byKey := map[string]mvcc.Mutation{}
		for changeNumber := range uint32(3 * maxListLength) {
			mutation := mvcc.Mutation{Key: drawKey(), ChangeNumber: changeNumber}
			previous, isReplaced := set.set(mutation)
			require.Equal(t, byKey[string(mutation.Key)], previous)
			require.Equal(t, previous.Key != nil, isReplaced)
			byKey[string(mutation.Key)] = mutation
			clones = append(clones, set.clone())
			expectedLists = append(expectedLists, slices.SortedFunc(maps.Values(byKey), func(a, b mvcc.Mutation) int { return bytes.Compare(a.Key, b.Key) }))

			key := drawKey()
			found, isFound := set.get(key)
			require.Equal(t, byKey[string(key)], found)
			require.Equal(t, found.Key != nil, isFound)
		}
		for i, expected := range expectedLists {
			require.Equal(t, expected, clones[i].listAll())
			require.Equal(t, len(expected), clones[i].getLength())
			key := drawKey()
			var visited []mvcc.Mutation
			clones[i].descend(key, func(mutation mvcc.Mutation) bool {
				visited = slices.Insert(visited, 0, mutation)
				return true
			})
			if _, isFound := clones[i].get(key); isFound {
				visited = visited[:len(visited)-1] // Both directions start at key.
			}
			clones[i].ascend(key, func(mutation mvcc.Mutation) bool {
				visited = append(visited, mutation)
				return true
			})
			require.Equal(t, expected, visited)
		}
	}
}
