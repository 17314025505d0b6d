package keytable

import "math/bits"

// minPrefetchedSlotCount is the size from which an index is unlikely to be in the L2 cache.
const minPrefetchedSlotCount = 1 << 16

// hashedIndex is open addressing with linear probing. A slot is 0, or has the low
// bits of a packed key as its tag, above a reference.
type hashedIndex struct {
	// slots has the length 1<<referenceBitCount.
	slots             []uint64
	referenceBitCount uint
}

// reset empties the index and sizes it for at least capacity keys.
func (h *hashedIndex) reset(capacity int) {
	h.referenceBitCount = uint(bits.Len(uint(2 * capacity)))
	h.slots = resizeAndClear(h.slots, 1<<h.referenceBitCount)
}

func (h *hashedIndex) getCapacity() int { return len(h.slots) / 2 }

// getTagBitCount returns the size up to which a tag identifies its packed key. One
// bit is reserved for outOfRange.
func (h *hashedIndex) getTagBitCount() int { return maxPackedBits - int(h.referenceBitCount) }

// locate returns the first slot to probe for a packed key, and its tag in position.
func locate(key uint64, referenceBitCount uint) (index, tag uint64) {
	// The second round keeps probe lengths independent of the strides of packed keys.
	hash := key * 0x9E3779B97F4A7C15
	hash = (hash ^ hash>>32) * 0xD6E8FEB86659FD93
	return hash >> (-referenceBitCount & 63), key<<(referenceBitCount&63) | key&outOfRange
}

// prefetch loads the first slot of each key. The loop has no branch on what it loads,
// so its cache misses overlap, unlike those of a probe loop.
func (h *hashedIndex) prefetch(packed []uint64) (sum uint64) {
	slots, referenceBitCount := h.slots, h.referenceBitCount
	if len(slots) < minPrefetchedSlotCount {
		return 0
	}
	for _, key := range packed {
		index, _ := locate(key, referenceBitCount)
		sum += slots[index]
	}
	return sum
}

// insertDistinct adds keys that are absent, with consecutive references.
func (h *hashedIndex) insertDistinct(packed []uint64, firstReference uint64) {
	slots, mask := h.slots, uint64(len(h.slots)-1)
	for i, key := range packed {
		index, tag := locate(key, h.referenceBitCount)
		for slots[index] != 0 {
			index = (index + 1) & mask
		}
		slots[index] = tag | (firstReference + uint64(i))
	}
}

func (t *Table) insertHashed() {
	p := t.inserter
	p.prefetched = t.hashed.prefetch(p.packed)
	slots, mask, referenceBitCount := t.hashed.slots, uint64(len(t.hashed.slots)-1), t.hashed.referenceBitCount
	ids, isWide := p.ids, t.isWide
	for row, key := range p.packed[:len(ids)] {
		for index, tag := locate(key, referenceBitCount); ; index = (index + 1) & mask {
			// reference is at most mask exactly if the tags are equal.
			reference := slots[index] ^ tag
			if reference == tag {
				reference = uint64(t.addKey(row))
				slots[index] = tag | reference
			} else if reference > mask || isWide && !p.isEqual(row, uint32(reference-1)) {
				continue
			}
			ids[row] = uint32(reference - 1)
			break
		}
	}
}
