package changefeed

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/admission"
	"tessel/internal/exec/spill"
)

func TestUniqueKeysOfALargeTransactionStayWithinThePool(t *testing.T) {
	const updateCount, batchSize, poolBytes = 200_000, 1000, 4 << 20
	pool := admission.NewMemoryPool(poolBytes, time.Second)
	w := &window{pool: pool, spillDirectory: &spill.Directory{FS: vfs.NewMem(), Path: "/", Limit: 1 << 30}, maxMemoryBytes: poolBytes / 8}
	tracker := &w.uniqueKeys
	tracker.entries, tracker.memory.Pool = w.newSorter(), pool
	defer tracker.close()
	encodeKey := func(value uint32) []byte { return binary.BigEndian.AppendUint32(nil, value) }
	for range updateCount / batchSize {
		var entries []record
		for range batchSize {
			// Each update takes the value of the one with twice its number.
			number := tracker.updateCount.Add(1)
			entries = appendEntries(entries, record{updateNumber: number}, []entryChange{{released: encodeKey(number), taken: encodeKey(2 * number)}}, splitAlways)
		}
		require.NoError(t, tracker.entries.add(entries))
	}
	require.Greater(t, tracker.entries.totalBytes, int64(2*poolBytes))
	require.NoError(t, tracker.resolve())
	for number := 1; number <= updateCount; number++ {
		require.Equal(t, number%2 == 0, tracker.isSplit[number], "update %d", number)
	}
}
