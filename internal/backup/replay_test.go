package backup

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/backup/archive"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

func TestPartitionedRunsKeepTheLastChangeOfEachKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	expected := map[string]protocol.Timestamp{}
	runs := make([][]archive.Change, 7)
	for i := range runs {
		for range random.IntN(5000) {
			change := archive.Change{Key: binary.BigEndian.AppendUint32(nil, random.Uint32N(8000)), CommitTS: protocol.Timestamp(random.Uint64())}
			// Some rows exceed a chunk.
			change.Value = make([]byte, []int{2000, 3 * replayChunkBytes}[random.IntN(3001)/3000])
			runs[i], expected[string(change.Key)] = append(runs[i], change), max(expected[string(change.Key)], change.CommitTS)
		}
		runs[i] = keepLastChanges(runs[i])
	}
	actual, ranges := map[string]protocol.Timestamp{}, partitionRuns(runs)
	for _, parts := range ranges {
		for _, change := range keepLastChanges(slices.Concat(parts...)) {
			require.Zero(t, actual[string(change.Key)])
			actual[string(change.Key)] = change.CommitTS
		}
	}
	require.Equal(t, expected, actual)
	require.Greater(t, len(ranges), 5)
}

func TestKeyIsNewIfItsFirstChangeInsertsIt(t *testing.T) {
	inserted, replaced, row := []byte{1}, []byte{2}, []byte("row")
	require.Equal(t, []archive.Change{{Key: inserted, CommitTS: 2, IsNewKey: true}, {Key: replaced, CommitTS: 2, Value: row}},
		keepLastChanges([]archive.Change{
			{Key: replaced, CommitTS: 2, Value: row, IsNewKey: true}, {Key: inserted, CommitTS: 1, Value: row, IsNewKey: true},
			{Key: inserted, CommitTS: 2}, {Key: replaced, CommitTS: 1},
		}))
}

func TestOnlyRegionsThatGetManyNewKeysAreSplit(t *testing.T) {
	var routes routing.Table
	for i := range byte(2) {
		routes.Insert(&protocol.RegionRoute{Region: &protocol.RegionDescriptor{RegionId: uint64(1 + i), StartKey: []byte{i}, EndKey: []byte{i + 1}}})
	}
	var chunks [][]archive.Change
	row := make([]byte, initialRegionBytes/2)
	for i := range byte(10) {
		chunks = append(chunks, []archive.Change{{Key: []byte{i / 5, i}, Value: row, IsNewKey: i >= 5}})
	}
	require.Equal(t, [][]keys.Key{{{1, 7}, {1, 9}}}, planSplits(chunks, &routes, func(_ []byte, key keys.Key) keys.Key { return key }))
}
