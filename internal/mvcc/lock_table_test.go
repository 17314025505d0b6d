package mvcc

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

type testLock struct {
	key     string
	startTS protocol.Timestamp
}

func TestLockTableAgreesWithAListOfGroups(t *testing.T) {
	const keyCount = 4000
	random := rand.New(rand.NewPCG(1, 1))
	encodeKey := func(index int) keys.Key { return binary.BigEndian.AppendUint16(nil, uint16(index)) }
	var table lockTable
	var held []*lockGroup
	hasHashed := false
	for _, number := range random.Perm(400) {
		startTS := protocol.Timestamp(number + 1)
		sizes := []int{1, maxTreeGroupSize, maxTreeGroupSize + 1, 30, maxHashedGroupSize + 1}
		prewrite, kinds := &protocol.Prewrite{StartTs: uint64(startTS)}, map[string]MutationKind{}
		incrementPercent := 50 * random.IntN(3)
		for _, index := range slices.Sorted(slices.Values(random.Perm(keyCount)[:sizes[random.IntN(len(sizes))]])) {
			mutation := Mutation{Key: encodeKey(index)}
			if random.IntN(100) < incrementPercent {
				mutation.Kind = KindIncrement
			}
			prewrite.Mutations, kinds[string(mutation.Key)] = AppendMutation(prewrite.Mutations, mutation), mutation.Kind
		}
		group, err := newLockGroup(prewrite)
		require.NoError(t, err)
		start := random.IntN(keyCount)
		span := keys.Span{Start: encodeKey(start), End: encodeKey(start + 100)}

		var expectedBlockers, expectedLocks, blockers, locks []testLock
		for _, holder := range held {
			for i := range holder.mutations.Len() {
				lock := holder.mutations.Get(i)
				if kind, isFound := kinds[string(lock.Key)]; isFound && (kind != KindIncrement || lock.Kind != KindIncrement) {
					expectedBlockers = append(expectedBlockers, testLock{string(lock.Key), holder.StartTS})
				}
				if span.ContainsKey(lock.Key) {
					expectedLocks = append(expectedLocks, testLock{string(lock.Key), holder.StartTS})
				}
			}
		}
		for _, blocker := range table.findBlockers(group) {
			blockers = append(blockers, testLock{string(blocker.Key), blocker.StartTS})
		}
		for pageSize := 1 + int(startTS)%20; span.Start != nil; {
			view, firstIndex := View{locks: table.appendRuns(nil, span, protocol.MaxTimestamp)}, len(locks)
			span.Start = view.VisitFirstLocks(pageSize, func(key keys.Key, holder Transaction) { locks = append(locks, testLock{string(key), holder.StartTS}) })
			if page := locks[firstIndex:]; span.Start != nil || len(page) > pageSize {
				require.Equal(t, page[pageSize-1].key, page[len(page)-1].key, "a page ends with the locks of its last key")
			}
		}
		require.ElementsMatch(t, expectedBlockers, blockers)
		require.ElementsMatch(t, expectedLocks, locks)

		table.add(group)
		require.Equal(t, []*lockGroup{group}, table.findGroups(startTS))
		hasHashed = hasHashed || len(table.hashedGroups) > 0
		if held = append(held, group); len(held) > 3*minUnindexedSmallGroupCount {
			index := random.IntN(len(held))
			table.remove(held[index])
			held = slices.Delete(held, index, index+1)
		}
	}
	require.True(t, hasHashed && table.entries != nil)
	for _, group := range held {
		table.remove(group)
	}
	require.Zero(t, table)
}
