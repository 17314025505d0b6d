package segment

import (
	"bytes"
	"hash/maphash"
)

const minSlotCount = 16

var keySeed = maphash.MakeSeed()

// keyIndex maps keys to indexes into a list of versions, with linear probing. Unlike a Go map, it
// holds no pointer, reads no key when it grows, and needs one search for a look-up and an update.
type keyIndex struct {
	// The length of slots is 0 or a power of two, and at least twice usedCount.
	slots     []keySlot
	usedCount int
}

type keySlot struct {
	// hash is 0 in an empty slot.
	hash  uint32
	index int32
}

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(keySeed, key)) | 1<<31 }

// probe returns the slot of key, or the empty one that it would take.
func (x *keyIndex) probe(key []byte, hash uint32, versions *versionList) *keySlot {
	for i := int(hash); ; i++ {
		slot := &x.slots[i&(len(x.slots)-1)]
		if slot.hash == 0 || slot.hash == hash && bytes.Equal(versions.getKey(int(slot.index)), key) {
			return slot
		}
	}
}

// findKey returns the index that key has, or noIndex.
func (x *keyIndex) findKey(key []byte, versions *versionList) int32 {
	if x.usedCount > 0 {
		if slot := x.probe(key, hashKey(key), versions); slot.hash != 0 {
			return slot.index
		}
	}
	return noIndex
}

// addKey returns a pointer to the index of key, which is valid until the next call. If
// that index is noIndex, the key is new, and the caller must set it before any other call.
func (x *keyIndex) addKey(key []byte, versions *versionList) *int32 {
	if 2*(x.usedCount+1) > len(x.slots) {
		x.growSlots()
	}
	hash := hashKey(key)
	slot := x.probe(key, hash, versions)
	if slot.hash == 0 {
		*slot = keySlot{hash, noIndex}
		x.usedCount++
	}
	return &slot.index
}

func (x *keyIndex) growSlots() {
	old := x.slots
	x.slots = make([]keySlot, max(2*len(old), minSlotCount))
	for _, slot := range old {
		if slot.hash != 0 {
			i, mask := int(slot.hash), len(x.slots)-1
			for x.slots[i&mask].hash != 0 {
				i++
			}
			x.slots[i&mask] = slot
		}
	}
}
