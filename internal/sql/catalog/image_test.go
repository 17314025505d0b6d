package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
)

func TestImageWithManyRelationsDecodes(t *testing.T) {
	const count = 1<<17 + 1
	image := &Image{Relations: make([]Relation, count), Counters: map[keys.TableID]uint64{}}
	for id := range keys.TableID(count) {
		image.Counters[id] = 1
	}
	encoded, err := image.Encode()
	require.NoError(t, err)
	decoded, err := DecodeImage(encoded)
	require.NoError(t, err)
	require.Len(t, decoded.Relations, count)
	require.Len(t, decoded.Counters, count)
}
