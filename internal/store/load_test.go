package store

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
)

func TestSplitKeysDivideOnlyALoadThatStaysInPlace(t *testing.T) {
	const sampleCount = 960
	encodeRow := func(row int) keys.Key { return binary.BigEndian.AppendUint32(nil, uint32(row)) }
	for name, test := range map[string]struct {
		// getRow ascends with index.
		getRow                   func(window, index int) int
		minKeyCount, maxKeyCount int
		isGrowing                bool
	}{
		"uniform keys":     {func(_, index int) int { return index }, 15, minPieceDivisor, false},
		"one row":          {func(_, _ int) int { return 7 }, 0, 0, false},
		"three rows":       {func(_, index int) int { return 3 * index / sampleCount }, 2, 2, false},
		"increasing keys":  {func(window, index int) int { return window*(sampleCount-100) + index }, 0, 0, true},
		"late keys":        {func(window, index int) int { return window*sampleCount/5 + index }, 0, 0, false},
		"two growing ends": {func(window, index int) int { return index/(sampleCount/2)<<20 + window*sampleCount + index }, 1, 1, true},
	} {
		var windows [2][]loadSample
		for window := range windows {
			for index := range sampleCount {
				windows[window] = append(windows[window], loadSample{key: encodeRow(test.getRow(window, index)), isWrite: true})
			}
		}
		keyCount := len(chooseSplitKeys(windows[1], windows[0]))
		require.True(t, keyCount >= test.minKeyCount && keyCount <= test.maxKeyCount, "%s: %d split keys", name, keyCount)
		endKey := chooseEndKey(windows[1], windows[0])
		require.Equal(t, test.isGrowing, endKey != nil, name)
		if test.isGrowing {
			require.Greater(t, countBelow(windows[1], endKey), sampleCount/2, name)
		}
	}
}

func TestSamplesAddUpToTheLoad(t *testing.T) {
	var tracker loadTracker
	const requestCount, load = 200_000, entryLoad + rowLoad
	for range requestCount {
		tracker.record(load, true, func() keys.Key { return keys.Min })
	}
	window, _ := tracker.takeWindow()
	require.Less(t, len(window.samples), maxSampleCount)
	require.InEpsilon(t, requestCount*load, window.getLoad(len(window.samples)), 0.15)
}
