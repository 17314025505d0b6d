package plan

import (
	"bytes"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	fragmentCacheLength = 256
	// maxCachedFragmentSize is in encoded bytes.
	maxCachedFragmentSize = 8 << 10
)

type decodedFragment struct {
	data []byte
	root *Node
}

// fragmentCache is direct-mapped by the hash of the encoding. Dashboards repeat a few
// statements, and decoding one costs a store more than reading a short key range.
var fragmentCache [fragmentCacheLength]atomic.Pointer[decodedFragment]

// DecodeFragment is the inverse of EncodeFragment. The result is shared, and must not be modified.
func DecodeFragment(data []byte) (*Node, error) {
	if len(data) > maxCachedFragmentSize {
		return decodeFragment(data)
	}
	slot := &fragmentCache[xxhash.Sum64(data)%fragmentCacheLength]
	if cached := slot.Load(); cached != nil && bytes.Equal(cached.data, data) {
		return cached.root, nil
	}
	root, err := decodeFragment(data)
	if err == nil {
		slot.Store(&decodedFragment{data: bytes.Clone(data), root: root})
	}
	return root, err
}
