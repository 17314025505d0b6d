package mvcc

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHashMultisetMatchesAList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	// The hashes collide in their low bits, and cluster at both ends of the slots.
	var hashes []uint64
	for high := range uint64(20) {
		for low := range uint64(12) {
			hashes = append(hashes, (high+1)<<16+low-6)
		}
	}
	var set hashMultiset
	var expected []uint64
	for step := range 6000 {
		if isGrowing := step/1000%2 == 0; len(expected) == 0 || isGrowing == (random.IntN(4) > 0) {
			expected = append(expected, hashes[random.IntN(len(hashes))])
			set.add(expected[len(expected)-1])
		} else {
			index := random.IntN(len(expected))
			set.remove(expected[index])
			expected = slices.Delete(expected, index, index+1)
		}
		for range 20 {
			if hash := hashes[random.IntN(len(hashes))]; set.mayContain(hash) != slices.Contains(expected, hash) {
				t.Fatalf("step %d: mayContain(%#x) is %t", step, hash, set.mayContain(hash))
			}
		}
	}
	set.add(0)
	require.True(t, set.mayContain(0))
}
