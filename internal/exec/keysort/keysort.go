// Package keysort sorts any number of keys with values, in bounded memory.
//
// Each producer fills its own Buffer. A full one is sorted and written to a temporary file as a run, and Merge then
// visits the pairs of all runs and buffers in key order:
//
//	buffer.Add(key, value)
//	buffer.Sort()
//	err := runs.Add(&buffer)
//	err = runs.Merge(sortedBuffers, visit)
package keysort

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"tessel/internal/keys"
)

// A pair is encoded as the lengths of its key and its value, and then both.
const pairHeaderBytes = 8

func cutPair(data []byte) (key keys.Key, value, rest []byte) {
	keyEnd := pairHeaderBytes + int(binary.LittleEndian.Uint32(data))
	valueEnd := keyEnd + int(binary.LittleEndian.Uint32(data[4:]))
	return data[pairHeaderBytes:keyEnd], data[keyEnd:valueEnd], data[valueEnd:]
}

// Buffer holds pairs in memory. The zero value is empty.
type Buffer struct {
	data  []byte
	items []item
}

// item locates a pair. Its abbreviation decides most comparisons without a cache miss.
type item struct {
	abbreviation uint64
	offset       int
}

const itemBytes = 16

// Add copies key and value.
func (b *Buffer) Add(key keys.Key, value []byte) {
	b.items = append(b.items, item{offset: len(b.data)})
	b.data = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b.data, uint32(len(key))), uint32(len(value)))
	b.data = append(append(b.data, key...), value...)
}

// GetSizeBytes returns the memory of the pairs.
func (b *Buffer) GetSizeBytes() int { return len(b.data) + len(b.items)*itemBytes }

// Reset removes all pairs, and keeps their memory.
func (b *Buffer) Reset() { b.data, b.items = b.data[:0], b.items[:0] }

func (b *Buffer) getKey(located item) keys.Key {
	key, _, _ := cutPair(b.data[located.offset:])
	return key
}

// Sort orders the pairs by key.
func (b *Buffer) Sort() { b.sortItems(b.items, 0) }

// sortItems sorts by the first 8 bytes that the keys do not all share, and then each group of ties by its next ones. The
// first depth bytes of the keys are equal, if zeros extend the shorter ones.
func (b *Buffer) sortItems(items []item, depth int) {
	const minAbbreviatedCount, maxDepth = 16, 256
	if len(items) < minAbbreviatedCount || depth > maxDepth {
		slices.SortFunc(items, func(x, y item) int { return bytes.Compare(b.getKey(x), b.getKey(y)) })
		return
	}
	getSuffix := func(located item) []byte {
		key := b.getKey(located)
		return key[min(depth, len(key)):]
	}
	shared := getSuffix(items[0])
	for i := 1; i < len(items) && len(shared) > 0; i++ {
		for suffix := getSuffix(items[i]); !bytes.HasPrefix(suffix, shared); {
			shared = shared[:len(shared)-1]
		}
	}
	depth += len(shared)
	for i := range items {
		var abbreviation [8]byte
		copy(abbreviation[:], getSuffix(items[i]))
		items[i].abbreviation = binary.BigEndian.Uint64(abbreviation[:])
	}
	slices.SortFunc(items, func(x, y item) int { return cmp.Compare(x.abbreviation, y.abbreviation) })
	for start, end := 0, 0; start < len(items); start = end {
		for end < len(items) && items[end].abbreviation == items[start].abbreviation {
			end++
		}
		if end-start > 1 {
			b.sortItems(items[start:end], depth+8)
		}
	}
}

// appendBlock appends the pairs from index on, until block has blockBytes. It returns the index of the next pair.
func (b *Buffer) appendBlock(block []byte, index int) (_ []byte, nextIndex int) {
	for ; index < len(b.items) && len(block) < blockBytes; index++ {
		data := b.data[b.items[index].offset:]
		_, _, rest := cutPair(data)
		block = append(block, data[:len(data)-len(rest)]...)
	}
	return block, index
}
