package plan

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
)

func TestDecodeFragmentSharesOnlyEqualFragments(t *testing.T) {
	// More fragments than slots force collisions.
	for index := range 4 * fragmentCacheLength {
		data, err := cbor.Marshal(&Node{Kind: KindExchange, Index: index})
		require.NoError(t, err)
		first, err := DecodeFragment(data)
		require.NoError(t, err)
		require.Equal(t, index, first.Index)
		second, err := DecodeFragment(data)
		require.NoError(t, err)
		require.Same(t, first, second)
	}
}
